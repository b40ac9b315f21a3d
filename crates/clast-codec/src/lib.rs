//! Random linear network coding over GF(2^8) with certified loss tolerance.
//!
//! A *chunk* is split into `k` *symbols* and stored as `n` *fragments*, one per *slot*. Each
//! fragment is a linear combination of the symbols, given by its slot's row of a [`Matrix`]. Slots
//! form *groups* whose rows span one dimension fewer than their count, so a lost fragment is
//! recoded from the rest of its group, without decoding. A grid also has *cross groups*, which take one
//! slot from each group. The crate does no I/O.
//!
//! | Task | Items |
//! |---|---|
//! | Choose a code | [`Profile`], [`Layout`], [`draw_certified_matrix`] |
//! | Prove that it survives any `tolerance` losses | [`certify`], [`certify_update`] |
//! | Encode and decode | [`split_chunk`], [`Encoder`], [`DecodePlan`] |
//! | Recode | [`draw_combination`], [`solve_weights`], [`RankTracker`], [`multiply`], [`multiply_add`] |
//! | Detect forged fragments, even after recoding | [`TagKey`], [`combine_tags`], [`AuditProver`] |
//! | Verify content | [`hash_symbol`], [`hash_chunk`], [`hash_file`] |
//!
//! # Example
//!
//! ```
//! use bytes::Bytes;
//! use clast_codec::*;
//!
//! // 4 symbols in 3 groups of 3 slots. Any 3 slots may be lost.
//! let profile = Profile::SMALL;
//! let layout = profile.group_layout();
//! let mut rng = rand::rng();
//! let matrix = draw_certified_matrix(layout, &mut rng);
//!
//! // Encode and tag a chunk.
//! let chunk = Bytes::from("ground motion ".repeat(100));
//! let symbols = split_chunk(profile, &chunk);
//! let mut fragments = Encoder::new(layout, &matrix).encode(&symbols);
//! let key = TagKey::new(profile, &rand::random());
//! let context = hash_chunk_bytes(profile, &chunk).0;
//! let tags = key.tag_fragments(&context, &matrix, &symbols);
//!
//! // Slot 0 is lost. Draw a fresh row from its group that keeps the matrix certified.
//! let helper_rows = [matrix.row(1), matrix.row(2)];
//! let mut repaired = matrix.clone();
//! loop {
//!     repaired.set_row(0, &draw_combination(&helper_rows, &mut rng));
//!     if certify_update(layout, &matrix, &repaired).is_ok() {
//!         break;
//!     }
//! }
//!
//! // Recoding needs neither the chunk nor the key.
//! let weights = solve_weights(&helper_rows, repaired.row(0)).unwrap();
//! fragments[0] = combine_rows(&weights, &[&fragments[1], &fragments[2]]).into();
//! let tag = combine_tags(&weights, &tags[1..3]);
//! assert!(key.verify_fragment(&context, repaired.row(0), &fragments[0], tag));
//!
//! // Lose slots 1, 3 and 6, and decode from the others.
//! let plan = DecodePlan::new(&repaired, &[0, 2, 4, 5, 7, 8], &[0, 1, 2, 3])?;
//! let inputs = Vec::from_iter(plan.input_slots().iter().map(|&slot| &fragments[slot][..]));
//! assert_eq!(plan.decode(&inputs).concat()[..chunk.len()], chunk);
//! # Ok::<(), DecodeError>(())
//! ```
//!
//! # Kernels
//!
//! The field polynomial is 0x11B. Arithmetic uses the fastest [`Kernel`] that the CPU supports:
//! AVX-512 with GFNI, AVX2, NEON or portable code. For measurements, set `CLAST_KERNEL` to `gfni`,
//! `avx2`, `neon` or `portable`. `cargo bench -p clast-codec` prints the speed of each operation.
//!
//! # Panics
//!
//! Rows and buffers of mismatched lengths are bugs in the caller, and panic. Deserialization,
//! certification and the `verify_*` methods take untrusted input, and return an error or `false`.

mod audit;
mod certify;
mod decode;
mod draw;
mod encode;
mod field;
mod grid;
mod hash;
mod kernel;
mod layout;
mod loss_search;
mod matrix;
mod profile;
mod slot_set;
mod span;
mod tag;

pub use audit::{AuditProver, AuditSeed};
pub use certify::{CertifyError, certify, certify_update};
pub use decode::{DecodeError, DecodePlan};
pub use draw::{draw_certified_matrix, draw_combination, draw_fresh_row, draw_matrix};
pub use encode::{Encoder, split_chunk};
pub use hash::{Hash, hash_chunk, hash_chunk_bytes, hash_file, hash_symbol};
pub use kernel::{Kernel, KernelError, multiply, multiply_add};
pub use layout::{Layout, LayoutKind, ParseLayoutError};
pub use loss_search::search_fatal_loss;
pub use matrix::Matrix;
pub use profile::{Profile, ProfileError, extract_symbol};
pub use slot_set::SlotSet;
pub use span::{RankTracker, combine_rows, solve_weights};
pub use tag::{Tag, TagKey, combine_tags};
