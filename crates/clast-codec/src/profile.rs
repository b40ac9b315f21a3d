//! The parameters of a code.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// Symbol lengths are multiples of this many bytes: one cache line, and one AVX-512 vector.
const SYMBOL_ALIGNMENT: usize = 64;
/// The certifier holds a set of slots in a `u64`.
pub(crate) const MAX_SLOT_COUNT: usize = 64;
const MAX_GROUP_SIZE: usize = 16;
const MAX_CHUNK_SIZE: usize = 64 << 20;
/// With this many fatal losses on average, about one random matrix in 150 has none.
const MAX_EXPECTED_FATAL_LOSSES: f64 = 5.0;
/// Limits the slot sets that the certifier covers. The default profile has 6 x 10^8.
const MAX_LOSS_COUNT: f64 = 2e10;
/// Limits the distinct counts per group of those sets, each of which the certifier plans for.
const MAX_SHAPE_COUNT: f64 = 5e4;

/// The validated parameters of a code.
///
/// A chunk of at most `chunk_size` bytes is split into `symbol_count` symbols and stored in the slots
/// of a [`Layout`](crate::Layout), which has `group_count` groups of at least `group_size` slots.
/// The chunk survives the loss of any `tolerance` slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Parameters")]
pub struct Profile(Parameters);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Parameters {
    symbol_count: usize,
    group_count: usize,
    group_size: usize,
    tolerance: usize,
    chunk_size: usize,
}

/// The reason why parameters do not form a [`Profile`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProfileError {
    /// A parameter is outside the range that the other parameters allow.
    #[error("{parameter} is {value}, but must be from {} to {}", range.start(), range.end())]
    OutOfRange {
        /// The parameter's name.
        parameter: &'static str,
        /// The rejected value.
        value: usize,
        /// The allowed values.
        range: RangeInclusive<usize>,
    },
    /// A full chunk does not divide into aligned symbols.
    #[error("chunk_size is {chunk_size}, but must be a multiple of {multiple} (64 x symbol_count)")]
    UnalignedChunkSize {
        /// The rejected value.
        chunk_size: usize,
        /// The required divisor.
        multiple: usize,
    },
}

impl Default for Profile {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl Profile {
    /// The smallest `chunk_size`. It leaves room for the header of a manifest copy.
    pub const MIN_CHUNK_SIZE: usize = 256;

    /// The length of the result of [`Self::to_bytes`].
    pub const ENCODED_LENGTH: usize = 20;

    /// 32 symbols in 6 groups of 8 slots; any 10 slots may be lost; 4 MiB chunks.
    pub const DEFAULT: Self = Self(Parameters {
        symbol_count: 32,
        group_count: 6,
        group_size: 8,
        tolerance: 10,
        chunk_size: 4 << 20,
    });

    /// 4 symbols in 3 groups of 3 slots; any 3 slots may be lost; 256 KiB chunks.
    pub const SMALL: Self = Self(Parameters {
        symbol_count: 4,
        group_count: 3,
        group_size: 3,
        tolerance: 3,
        chunk_size: 256 << 10,
    });

    /// Validates the parameters.
    ///
    /// A code has at most 64 slots, in groups of 2 to 16. `tolerance` must be low enough that a
    /// random matrix is likely to meet it, and that [`certify`](crate::certify) stays fast.
    pub fn new(
        symbol_count: usize,
        group_count: usize,
        group_size: usize,
        tolerance: usize,
        chunk_size: usize,
    ) -> Result<Self, ProfileError> {
        Parameters {
            symbol_count,
            group_count,
            group_size,
            tolerance,
            chunk_size,
        }
        .try_into()
    }

    /// Encodes the parameters of [`Self::new`], in order, as little-endian 32-bit integers.
    pub fn to_bytes(self) -> [u8; Self::ENCODED_LENGTH] {
        let fields = [
            self.symbol_count(),
            self.group_count(),
            self.min_group_size(),
            self.tolerance(),
            self.chunk_size(),
        ]
        .map(|value| (value as u32).to_le_bytes());
        std::array::from_fn(|index| fields.as_flattened()[index])
    }

    /// Decodes and validates the result of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8; Self::ENCODED_LENGTH]) -> Result<Self, ProfileError> {
        let [symbol_count, group_count, group_size, tolerance, chunk_size] =
            std::array::from_fn(|index| u32::from_le_bytes(bytes.as_chunks().0[index]) as usize);
        Self::new(symbol_count, group_count, group_size, tolerance, chunk_size)
    }

    /// The number of source symbols in a chunk (k).
    pub const fn symbol_count(self) -> usize {
        self.0.symbol_count
    }

    /// The number of repair groups.
    pub const fn group_count(self) -> usize {
        self.0.group_count
    }

    /// The slot count of the smallest group of any layout.
    pub const fn min_group_size(self) -> usize {
        self.0.group_size
    }

    /// The number of arbitrary slot losses that a certified matrix survives.
    pub const fn tolerance(self) -> usize {
        self.0.tolerance
    }

    /// The maximum length of a chunk in bytes.
    pub const fn chunk_size(self) -> usize {
        self.0.chunk_size
    }

    /// The size of a consensus group that keeps its quorum after `tolerance` losses and one restart.
    pub const fn voter_count(self) -> usize {
        2 * self.tolerance() + 3
    }

    /// Returns whether the profiles differ at most in `chunk_size`.
    pub(crate) fn has_code_of(self, other: Self) -> bool {
        let chunk_size = self.chunk_size();
        self.0
            == Parameters {
                chunk_size,
                ..other.0
            }
    }

    /// The length of each symbol and fragment of a chunk of `chunk_length` bytes: a multiple of 64.
    pub const fn symbol_length(self, chunk_length: usize) -> usize {
        chunk_length
            .div_ceil(self.symbol_count())
            .next_multiple_of(SYMBOL_ALIGNMENT)
    }

    /// The symbol length of a full chunk.
    pub const fn max_symbol_length(self) -> usize {
        self.symbol_length(self.chunk_size())
    }
}

impl TryFrom<Parameters> for Profile {
    type Error = ProfileError;

    fn try_from(parameters: Parameters) -> Result<Self, ProfileError> {
        let Parameters {
            symbol_count,
            group_count,
            group_size,
            tolerance,
            chunk_size,
        } = parameters;
        check_range("group_size", group_size, 2..=MAX_GROUP_SIZE)?;
        check_range("group_count", group_count, 1..=MAX_SLOT_COUNT / group_size)?;
        let dimension_sum = group_count * (group_size - 1);
        check_range("symbol_count", symbol_count, group_size - 1..=dimension_sum)?;
        check_range(
            "tolerance",
            tolerance,
            1..=parameters.compute_max_tolerance(),
        )?;
        let multiple = symbol_count * SYMBOL_ALIGNMENT;
        let min_chunk_size = Self::MIN_CHUNK_SIZE.next_multiple_of(multiple);
        check_range("chunk_size", chunk_size, min_chunk_size..=MAX_CHUNK_SIZE)?;
        if !chunk_size.is_multiple_of(multiple) {
            return Err(ProfileError::UnalignedChunkSize {
                chunk_size,
                multiple,
            });
        }
        Ok(Self(parameters))
    }
}

impl Parameters {
    /// Computes the highest tolerance for which a certified matrix can be drawn in practice.
    ///
    /// Only losses with no slot or at least two in each group matter. Such a loss of `w` slots in
    /// `m` groups leaves `w - m` unknowns for the `h` checks that span several groups, so it is
    /// fatal for a random matrix with probability about `256^(w - m - h - 1)`.
    fn compute_max_tolerance(self) -> usize {
        let slot_count = self.group_count * self.group_size;
        let check_count = slot_count - self.group_count - self.symbol_count;
        let losses = self.count_losses(|count| count_subsets(self.group_size, count) as f64);
        let shapes = self.count_losses(|_| 1.0);
        let (mut loss_count, mut shape_count, mut fatal_count) = (0.0, 0.0, 0.0);
        let is_within_limits = |&weight: &usize| {
            for groups in 1..=self.group_count {
                let exponent = weight as i32 - (groups + check_count + 1) as i32;
                fatal_count += losses[weight][groups] * 256f64.powi(exponent);
                loss_count += losses[weight][groups];
                shape_count += shapes[weight][groups];
            }
            fatal_count <= MAX_EXPECTED_FATAL_LOSSES
                && loss_count <= MAX_LOSS_COUNT
                && shape_count <= MAX_SHAPE_COUNT
                && weight - weight.div_ceil(self.group_size) <= check_count
        };
        (1..slot_count).take_while(is_within_limits).count()
    }

    /// Returns `counts[w][m]`, the number of losses of `w` slots in `m` groups, given the number of
    /// ways to lose each count of slots from one group.
    fn count_losses(self, count_choices: impl Fn(usize) -> f64) -> Vec<Vec<f64>> {
        let mut counts =
            vec![vec![0.0; self.group_count + 1]; self.group_count * self.group_size + 1];
        counts[0][0] = 1.0;
        for group in 0..self.group_count {
            for weight in (0..=group * self.group_size).rev() {
                for lost in 2..=self.group_size {
                    let choices = count_choices(lost);
                    for groups in 0..=group {
                        counts[weight + lost][groups + 1] += counts[weight][groups] * choices;
                    }
                }
            }
        }
        counts
    }
}

/// Returns the binomial coefficient for `subset_size <= set_size`.
pub(crate) fn count_subsets(set_size: usize, subset_size: usize) -> u64 {
    (0..subset_size as u64).fold(1, |count, index| {
        count * (set_size as u64 - index) / (index + 1)
    })
}

fn check_range(
    parameter: &'static str,
    value: usize,
    range: RangeInclusive<usize>,
) -> Result<(), ProfileError> {
    if range.contains(&value) {
        Ok(())
    } else {
        Err(ProfileError::OutOfRange {
            parameter,
            value,
            range,
        })
    }
}

/// Returns the symbol at `index`, padded with zeros to `symbol_length`.
pub fn extract_symbol(chunk: &[u8], symbol_length: usize, index: usize) -> Cow<'_, [u8]> {
    let remainder = chunk.get(index * symbol_length..).unwrap_or_default();
    remainder
        .get(..symbol_length)
        .map(Cow::Borrowed)
        .unwrap_or_else(|| {
            let mut padded = vec![0; symbol_length];
            padded[..remainder.len()].copy_from_slice(remainder);
            Cow::Owned(padded)
        })
}
