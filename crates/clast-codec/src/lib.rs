//! Random linear network coding over GF(2^8) with certified loss tolerance.

mod hash;
mod matrix;
mod profile;

pub use hash::{Hash, hash_chunk, hash_chunk_bytes, hash_file, hash_symbol};
pub use matrix::Matrix;
pub use profile::{Profile, ProfileError};
