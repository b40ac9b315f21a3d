//! Homomorphic message authentication codes, after Agrawal and Boneh.
//!
//! # Construction
//!
//! The tag of symbol `i` is `U(symbol) + mask[i]`. The masks are keyed BLAKE3 output for the chunk's
//! *context*, and `U` is a secret GF(2^8)-linear map to 16 bytes. A fragment with row `c` is valid
//! when `tag = U(payload) + sum(c[i] * mask[i])`. Both sides are linear, so anyone can combine valid
//! fragments into a valid fragment without the key.
//!
//! `U` has three stages with independent, uniformly random keys:
//!
//! 1. The payload, as rows of 256 bytes, is multiplied by a matrix of 16 rows: 4,096 bytes remain.
//! 2. Those, as 64 rows of 64 bytes, are multiplied by a 16 x 64 matrix: 1,024 bytes remain.
//! 3. Those, as one vector, are multiplied by a 16 x 1,024 matrix.
//!
//! Trailing zeros do not change `U`, which lets an audit fold payloads of different lengths. The
//! payload length is an input of the masks instead, so a tag is valid for only one length.
//!
//! # Security
//!
//! Assume that BLAKE3 is a pseudorandom function, and that **one context is never used for two
//! different chunks** (include the chunk hash in it). Each mask then hides one value of `U` as a
//! one-time pad, so all tags together are independent of `U`. A forgery for row `c` differs from
//! the true fragment of that row by some payload `d != 0` and tag `e`, and is accepted exactly when
//! `U(d) = e`. Stages 1 and 2 each map a nonzero input to zero with probability at most 2^-128,
//! because a nonzero column becomes 16 uniform bytes. Stage 3 maps a nonzero input to a uniform
//! output. So `q` attempts succeed with probability at most `3q / 2^128`. For a context or length
//! that was never tagged, the masks are unknown and the bound is `q / 2^128`.
//!
//! The zero row is always rejected, because its fragment is zero in every context. Tags do not hide
//! payloads. Tags and masks are combined by table lookups, and kernels other than GFNI also index
//! tables by key bytes, so the argument excludes an adversary who can observe the key holder's CPU
//! cache.

use std::fmt;

use subtle::ConstantTimeEq;

use crate::kernel::{Aligned, Compression};
use crate::{Kernel, Matrix, Profile, field};

const FIRST_ROW_LENGTH: usize = 256;
const SECOND_ROW_LENGTH: usize = 64;
const SECOND_OUTPUT_LENGTH: usize = Tag::LENGTH * SECOND_ROW_LENGTH;
/// Stages 1 and 2 multiply blocks of this many rows.
const BLOCK_ROW_COUNT: usize = 64;
const BLOCK_LENGTH: usize = BLOCK_ROW_COUNT * FIRST_ROW_LENGTH;
/// Stage 3 stores this many 16-byte key columns side by side, to fill a 64-byte vector.
const LANE_COUNT: usize = 4;
const THIRD_ROW_LENGTH: usize = LANE_COUNT * Tag::LENGTH;

type BlockKey = [[u8; BLOCK_ROW_COUNT]; Tag::LENGTH];

/// The authenticator of one fragment. Tags combine with the same weights as payloads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tag(pub [u8; Tag::LENGTH]);

impl Tag {
    /// The length of a tag in bytes.
    pub const LENGTH: usize = 16;

    /// Computes `self += weight * other`.
    pub(crate) fn add_scaled(&mut self, weight: u8, other: Tag) {
        field::add_scaled_row(&mut self.0, weight, &other.0);
    }
}

/// Returns `sum(weights[i] * tags[i])`, the tag of the same combination of the payloads.
///
/// # Panics
/// If there is not one weight per tag.
pub fn combine_tags(weights: &[u8], tags: &[Tag]) -> Tag {
    assert_eq!(weights.len(), tags.len(), "expected one weight per tag");
    let mut sum = Tag::default();
    for (&weight, &tag) in weights.iter().zip(tags) {
        sum.add_scaled(weight, tag);
    }
    sum
}

/// The secret key that creates and verifies [`Tag`]s.
///
/// A forgery is accepted with probability below 2^-126, provided that one `context` is never used
/// for two different chunks.
#[derive(Clone)]
pub struct TagKey {
    profile: Profile,
    mask_key: [u8; blake3::KEY_LEN],
    first_keys: Vec<BlockKey>,
    second_key: Box<BlockKey>,
    third_key: Vec<u8>,
}

impl TagKey {
    /// Expands `secret` into a key for the fragments of `profile`.
    pub fn new(profile: Profile, secret: &[u8; 32]) -> Self {
        let zero_key = [[0; BLOCK_ROW_COUNT]; Tag::LENGTH];
        let mut key = Self {
            profile,
            mask_key: [0; blake3::KEY_LEN],
            first_keys: vec![zero_key; profile.max_symbol_length().div_ceil(BLOCK_LENGTH)],
            second_key: Box::new(zero_key),
            third_key: vec![0; SECOND_OUTPUT_LENGTH * Tag::LENGTH],
        };
        let mut stream = blake3::Hasher::new_derive_key("clast v1 tag key")
            .update(secret)
            .finalize_xof();
        stream.fill(&mut key.mask_key);
        stream.fill(&mut key.third_key);
        stream.fill(key.second_key.as_flattened_mut());
        stream.fill(key.first_keys.as_flattened_mut().as_flattened_mut());
        key
    }

    /// Returns the tag of each row's fragment of the chunk that consists of `symbols`.
    ///
    /// `context` must determine the chunk's content, for example by including its hash.
    ///
    /// # Panics
    /// If the symbols' count or lengths do not fit the profile.
    pub fn tag_fragments(
        &self,
        context: &[u8],
        matrix: &Matrix,
        symbols: &[impl AsRef<[u8]>],
    ) -> Vec<Tag> {
        assert_eq!(
            symbols.len(),
            self.profile.symbol_count(),
            "expected symbol_count symbols"
        );
        let length = symbols[0].as_ref().len();
        assert!(
            self.accepts_length(length),
            "symbol length {length} exceeds max_symbol_length"
        );
        let mut tags = self.derive_masks(context, length);
        for (tag, symbol) in tags.iter_mut().zip(symbols) {
            assert_eq!(
                symbol.as_ref().len(),
                length,
                "symbol lengths must be equal"
            );
            tag.add_scaled(1, self.hash_payload(symbol.as_ref()));
        }
        matrix.rows().map(|row| combine_tags(row, &tags)).collect()
    }

    /// Whether `payload` is the fragment with coefficients `row` of the chunk tagged under `context`.
    #[must_use]
    pub fn verify_fragment(&self, context: &[u8], row: &[u8], payload: &[u8], tag: Tag) -> bool {
        self.derive_row_mask(context, row, payload.len())
            .is_some_and(|mask| self.verify_masked(mask, payload, tag))
    }

    /// Returns `sum(row[i] * mask[i])`, or `None` if no valid fragment has this row and length.
    pub(crate) fn derive_row_mask(
        &self,
        context: &[u8],
        row: &[u8],
        payload_length: usize,
    ) -> Option<Tag> {
        let is_valid = row.len() == self.profile.symbol_count()
            && row.iter().any(|&element| element != 0)
            && self.accepts_length(payload_length);
        is_valid.then(|| combine_tags(row, &self.derive_masks(context, payload_length)))
    }

    /// Tests `tag == U(payload) + mask` with a constant-time comparison.
    pub(crate) fn verify_masked(&self, mask: Tag, payload: &[u8], tag: Tag) -> bool {
        let mut expected = self.hash_payload(payload);
        expected.add_scaled(1, mask);
        expected.0.ct_eq(&tag.0).into()
    }

    fn accepts_length(&self, payload_length: usize) -> bool {
        payload_length <= self.profile.max_symbol_length()
    }

    fn derive_masks(&self, context: &[u8], payload_length: usize) -> Vec<Tag> {
        let mut masks = vec![[0; Tag::LENGTH]; self.profile.symbol_count()];
        blake3::Hasher::new_keyed(&self.mask_key)
            .update(&(payload_length as u64).to_le_bytes())
            .update(context)
            .finalize_xof()
            .fill(masks.as_flattened_mut());
        masks.into_iter().map(Tag).collect()
    }

    /// Computes `U(payload)`.
    fn hash_payload(&self, payload: &[u8]) -> Tag {
        let mut first_output = Aligned([[0; FIRST_ROW_LENGTH]; Tag::LENGTH]);
        for (index, block) in payload.chunks(BLOCK_LENGTH).enumerate() {
            compress_block(&self.first_keys[index], block, &mut first_output.0);
        }
        let mut second_output = Aligned([[0; SECOND_ROW_LENGTH]; Tag::LENGTH]);
        compress_block(
            &self.second_key,
            first_output.0.as_flattened(),
            &mut second_output.0,
        );
        self.apply_third_key(second_output.0.as_flattened())
    }

    /// Multiplies `vector` by the stage 3 matrix. Quarter `i` of `vector` weights the key columns in
    /// lane `i`; the products in the other lanes are discarded.
    fn apply_third_key(&self, vector: &[u8]) -> Tag {
        let mut products = [[0; THIRD_ROW_LENGTH]; LANE_COUNT];
        Kernel::selected().execute(Compression {
            weights: vector,
            stride: vector.len() / LANE_COUNT,
            inputs: self.third_key.as_chunks().0,
            outputs: &mut products,
        });
        let diagonal: [Tag; LANE_COUNT] =
            std::array::from_fn(|lane| Tag(products[lane].as_chunks().0[lane]));
        combine_tags(&[1; LANE_COUNT], &diagonal)
    }
}

impl fmt::Debug for TagKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TagKey").finish_non_exhaustive()
    }
}

/// Computes `output += key * block`, where `block` is zero-extended to rows of `ROW_LENGTH` bytes.
fn compress_block<const ROW_LENGTH: usize>(
    key: &BlockKey,
    block: &[u8],
    output: &mut [[u8; ROW_LENGTH]; Tag::LENGTH],
) {
    let (full_rows, remainder) = block.as_chunks::<ROW_LENGTH>();
    let mut add_rows = |first_column: usize, inputs: &[[u8; ROW_LENGTH]]| {
        Kernel::selected().execute(Compression {
            weights: &key.as_flattened()[first_column..],
            stride: BLOCK_ROW_COUNT,
            inputs,
            outputs: output,
        });
    };
    add_rows(0, full_rows);
    if !remainder.is_empty() {
        let mut partial_row = [0; ROW_LENGTH];
        partial_row[..remainder.len()].copy_from_slice(remainder);
        add_rows(full_rows.len(), &[partial_row]);
    }
}
