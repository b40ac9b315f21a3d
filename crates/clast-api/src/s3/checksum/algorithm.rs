//! The checksum algorithms of S3. Digests are big-endian.

use aws_lc_rs::digest;
use crc_fast::CrcAlgorithm;
use md5::{Digest, Md5};
use s3s::{S3Result, s3_error};
use xxhash_rust::xxh3::Xxh3;
use xxhash_rust::xxh64::Xxh64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Md5,
    Sha1,
    Sha256,
    Sha512,
    XxHash64,
    XxHash3,
    XxHash128,
}

impl Algorithm {
    const ALL: [Self; 10] = [
        Self::Crc32,
        Self::Crc32c,
        Self::Crc64Nvme,
        Self::Md5,
        Self::Sha1,
        Self::Sha256,
        Self::Sha512,
        Self::XxHash64,
        Self::XxHash3,
        Self::XxHash128,
    ];

    pub(crate) fn parse(name: &str) -> S3Result<Self> {
        Self::ALL
            .into_iter()
            .find(|algorithm| algorithm.name().eq_ignore_ascii_case(name))
            .ok_or_else(|| {
                s3_error!(
                    InvalidRequest,
                    "the checksum algorithm {name:?} is not supported"
                )
            })
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Crc32 => "CRC32",
            Self::Crc32c => "CRC32C",
            Self::Crc64Nvme => "CRC64NVME",
            Self::Md5 => "MD5",
            Self::Sha1 => "SHA1",
            Self::Sha256 => "SHA256",
            Self::Sha512 => "SHA512",
            Self::XxHash64 => "XXHASH64",
            Self::XxHash3 => "XXHASH3",
            Self::XxHash128 => "XXHASH128",
        }
    }

    /// Returns the parameters of a CRC, whose values for parts can be combined.
    pub(super) fn as_crc(self) -> Option<Crc> {
        match self {
            Self::Crc32 => Some(Crc::CRC32),
            Self::Crc32c => Some(Crc::CRC32C),
            Self::Crc64Nvme => Some(Crc::CRC64NVME),
            _ => None,
        }
    }

    pub(super) fn create_hasher(self) -> Hasher {
        let create_sha = |algorithm| Hasher::Sha(digest::Context::new(algorithm));
        match self {
            Self::Crc32 => Crc::CRC32.create_hasher(),
            Self::Crc32c => Crc::CRC32C.create_hasher(),
            Self::Crc64Nvme => Crc::CRC64NVME.create_hasher(),
            Self::Md5 => Hasher::Md5(Md5::new()),
            Self::Sha1 => create_sha(&digest::SHA1_FOR_LEGACY_USE_ONLY),
            Self::Sha256 => create_sha(&digest::SHA256),
            Self::Sha512 => create_sha(&digest::SHA512),
            Self::XxHash64 => Hasher::XxHash64(Xxh64::new(0)),
            Self::XxHash3 => Hasher::XxHash3(Box::default()),
            Self::XxHash128 => Hasher::XxHash128(Box::default()),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Crc {
    algorithm: CrcAlgorithm,
    digest_length: usize,
}

impl Crc {
    const CRC32: Self = Self::new(CrcAlgorithm::Crc32IsoHdlc, 4);
    const CRC32C: Self = Self::new(CrcAlgorithm::Crc32Iscsi, 4);
    const CRC64NVME: Self = Self::new(CrcAlgorithm::Crc64Nvme, 8);

    const fn new(algorithm: CrcAlgorithm, digest_length: usize) -> Self {
        Self {
            algorithm,
            digest_length,
        }
    }

    fn create_hasher(self) -> Hasher {
        Hasher::Crc(self, Box::new(crc_fast::Digest::new(self.algorithm)))
    }

    fn encode_digest(self, value: u64) -> Vec<u8> {
        value.to_be_bytes()[size_of::<u64>() - self.digest_length..].to_vec()
    }

    /// Returns the digest of a concatenation, given the digest and size of each part.
    pub(super) fn combine_digests(
        self,
        parts: impl IntoIterator<Item = (Vec<u8>, u64)>,
    ) -> Vec<u8> {
        let combined = parts.into_iter().fold(0, |combined, (digest, size)| {
            let value = digest
                .iter()
                .fold(0, |value, &byte| value << 8 | u64::from(byte));
            crc_fast::checksum_combine(self.algorithm, combined, value, size)
        });
        self.encode_digest(combined)
    }
}

pub(super) enum Hasher {
    Crc(Crc, Box<crc_fast::Digest>),
    Md5(Md5),
    Sha(digest::Context),
    XxHash64(Xxh64),
    XxHash3(Box<Xxh3>),
    XxHash128(Box<Xxh3>),
}

impl Hasher {
    pub(super) fn update(&mut self, bytes: &[u8]) {
        match self {
            Self::Crc(_, state) => crc_fast::Digest::update(state, bytes),
            Self::Md5(state) => state.update(bytes),
            Self::Sha(state) => state.update(bytes),
            Self::XxHash64(state) => state.update(bytes),
            Self::XxHash3(state) | Self::XxHash128(state) => state.update(bytes),
        }
    }

    pub(super) fn finish(self) -> Vec<u8> {
        match self {
            Self::Crc(crc, state) => crc.encode_digest(crc_fast::Digest::finalize(&state)),
            Self::Md5(state) => state.finalize().to_vec(),
            Self::Sha(state) => state.finish().as_ref().to_vec(),
            Self::XxHash64(state) => state.digest().to_be_bytes().to_vec(),
            Self::XxHash3(state) => state.digest().to_be_bytes().to_vec(),
            Self::XxHash128(state) => state.digest128().to_be_bytes().to_vec(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_digest(algorithm: Algorithm, bytes: &[u8]) -> Vec<u8> {
        let mut hasher = algorithm.create_hasher();
        hasher.update(bytes);
        hasher.finish()
    }

    #[test]
    fn combined_crc_equals_the_check_value() {
        for (algorithm, check_value) in [
            (Algorithm::Crc32, "cbf43926"),
            (Algorithm::Crc32c, "e3069283"),
            (Algorithm::Crc64Nvme, "ae8b14860a799888"),
        ] {
            let parts = ["1234", "56789", ""].map(|part| {
                (
                    compute_digest(algorithm, part.as_bytes()),
                    part.len() as u64,
                )
            });
            let combined = algorithm.as_crc().unwrap().combine_digests(parts);
            assert_eq!(hex::encode(combined), check_value);
        }
    }
}
