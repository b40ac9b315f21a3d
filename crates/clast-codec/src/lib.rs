//! Random linear network coding over GF(2^8) with certified loss tolerance.

mod audit;
mod buffer;
mod certify;
mod decode;
mod draw;
mod encode;
mod field;
mod hash;
mod kernel;
mod matrix;
mod profile;
mod span;
mod tag;

pub use audit::{AuditProver, AuditSeed};
pub use buffer::{Buffer, BufferPool};
pub use certify::{CertifyError, certify, certify_update};
pub use decode::{DecodeError, DecodePlan};
pub use draw::{draw_certified_matrix, draw_combination, draw_matrix};
pub use encode::{Encoder, split_chunk};
pub use hash::{Hash, hash_chunk, hash_chunk_bytes, hash_file, hash_symbol};
pub use kernel::{Kernel, KernelError, multiply, multiply_add};
pub use matrix::Matrix;
pub use profile::{Profile, ProfileError};
pub use span::{RankTracker, combine_rows, solve_weights};
pub use tag::{Tag, TagKey, combine_tags};
