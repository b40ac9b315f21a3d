//! The BLAKE3 tree over symbols, chunks and files.
//!
//! The levels use different BLAKE3 modes or contexts, so a hash of one level is never valid at
//! another. A symbol hash is plain BLAKE3, which `b3sum` reproduces.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Profile;
use crate::profile::extract_symbol;

const CHUNK_CONTEXT: &str = "clast v1 chunk hash";
const FILE_CONTEXT: &str = "clast v1 file hash";

/// A BLAKE3 digest. It serializes as hexadecimal in text formats and as bytes in binary ones.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hash(pub [u8; Hash::LENGTH]);

impl Hash {
    /// The length of a digest in bytes.
    pub const LENGTH: usize = 32;

    /// The bytes of the digest.
    pub const fn as_bytes(&self) -> &[u8; Self::LENGTH] {
        &self.0
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Hash({self})")
    }
}

impl FromStr for Hash {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

impl Serialize for Hash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            serializer.serialize_bytes(&self.0)
        }
    }
}

impl<'de> Deserialize<'de> for Hash {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // `is_human_readable` is unreliable inside flattened structs and internally tagged enums,
        // so it is only a hint, and the visitor accepts both forms.
        if deserializer.is_human_readable() {
            deserializer.deserialize_str(HashVisitor)
        } else {
            deserializer.deserialize_bytes(HashVisitor)
        }
    }
}

struct HashVisitor;

impl de::Visitor<'_> for HashVisitor {
    type Value = Hash;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a hash of 32 bytes or 64 hexadecimal digits")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Hash, E> {
        text.parse()
            .map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Hash, E> {
        bytes
            .try_into()
            .map(Hash)
            .map_err(|_| E::invalid_length(bytes.len(), &self))
    }
}

/// Hashes one symbol, including its zero padding.
pub fn hash_symbol(symbol: &[u8]) -> Hash {
    Hash(blake3::hash(symbol).into())
}

/// Hashes a chunk, given its unpadded length and the hashes of all its symbols.
pub fn hash_chunk(chunk_length: usize, symbol_hashes: &[Hash]) -> Hash {
    let mut hasher = blake3::Hasher::new_derive_key(CHUNK_CONTEXT);
    hasher.update(&(chunk_length as u64).to_le_bytes());
    finalize_with_children(hasher, symbol_hashes.iter().copied())
}

/// Hashes a chunk from its bytes: [`hash_symbol`] for each symbol, then [`hash_chunk`].
pub fn hash_chunk_bytes(profile: Profile, chunk: &[u8]) -> Hash {
    let symbol_length = profile.symbol_length(chunk.len());
    let symbol_hashes: Vec<Hash> = (0..profile.symbol_count())
        .map(|index| hash_symbol(&extract_symbol(chunk, symbol_length, index)))
        .collect();
    hash_chunk(chunk.len(), &symbol_hashes)
}

/// Hashes a file, given the hashes of its chunks in order.
pub fn hash_file(chunk_hashes: impl IntoIterator<Item = Hash>) -> Hash {
    finalize_with_children(blake3::Hasher::new_derive_key(FILE_CONTEXT), chunk_hashes)
}

fn finalize_with_children(
    mut hasher: blake3::Hasher,
    children: impl IntoIterator<Item = Hash>,
) -> Hash {
    for child in children {
        hasher.update(&child.0);
    }
    Hash(hasher.finalize().into())
}
