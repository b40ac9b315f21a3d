//! References to chunks. They are most of the catalog's bytes, so lists of them are packed.

use clast_codec::Hash;
use clast_planner::ChunkAddress;
use serde::{Deserialize, Serialize};

/// The location of a chunk and the hash that its bytes must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChunkRef {
    /// Where the chunk is stored.
    pub address: ChunkAddress,
    /// The chunk's node in the hash tree.
    pub hash: Hash,
}

impl ChunkRef {
    /// The length of the fixed-size encoding.
    pub const ENCODED_LENGTH: usize = ChunkAddress::ENCODED_LENGTH + Hash::LENGTH;

    /// Encodes the address followed by the hash.
    pub fn to_bytes(self) -> [u8; Self::ENCODED_LENGTH] {
        let mut bytes = [0; Self::ENCODED_LENGTH];
        let (address, hash) = bytes.split_at_mut(ChunkAddress::ENCODED_LENGTH);
        address.copy_from_slice(&self.address.to_bytes());
        hash.copy_from_slice(&self.hash.0);
        bytes
    }

    fn from_bytes(bytes: &[u8; Self::ENCODED_LENGTH]) -> Self {
        let (address, hash) = bytes.split_at(ChunkAddress::ENCODED_LENGTH);
        Self {
            address: ChunkAddress::from_bytes(&std::array::from_fn(|index| address[index])),
            hash: Hash(std::array::from_fn(|index| hash[index])),
        }
    }
}

/// Serializes a list of references as one byte string.
pub(super) mod packed {
    use std::sync::Arc;

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};
    use serde_bytes::ByteBuf;

    use super::ChunkRef;

    pub fn serialize<S: Serializer>(chunks: &[ChunkRef], serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = Vec::from_iter(chunks.iter().map(|chunk| chunk.to_bytes()));
        serializer.serialize_bytes(encoded.as_flattened())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Arc<[ChunkRef]>, D::Error> {
        let bytes = ByteBuf::deserialize(deserializer)?;
        match bytes.as_chunks() {
            (encoded, []) => Ok(encoded.iter().map(ChunkRef::from_bytes).collect()),
            _ => Err(D::Error::invalid_length(
                bytes.len(),
                &"a whole number of chunk references",
            )),
        }
    }
}
