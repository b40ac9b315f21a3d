//! Deterministic file content that can be generated and checked at any offset at memory speed.
//!
//! Each block is one fixed pseudorandom table XORed with a word derived from the seed and the block index, so a byte
//! from another file or another offset does not match.

use bytes::Bytes;

const BLOCK_LENGTH: usize = 4096;
const WORD_COUNT: usize = BLOCK_LENGTH / 8;

static TABLE: [u64; WORD_COUNT] = {
    let mut table = [0; WORD_COUNT];
    let mut index = 0;
    while index < WORD_COUNT {
        table[index] = mix_bits(index as u64);
        index += 1;
    }
    table
};

/// The SplitMix64 output function.
const fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// An unbounded byte sequence determined by a seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Content {
    state: u64,
}

impl Content {
    /// Creates the sequence for `seed`.
    pub fn new(seed: u64) -> Self {
        Self {
            state: mix_bits(seed),
        }
    }

    /// Derives an unrelated sequence for each `index`.
    pub fn derive_child(self, index: u64) -> Self {
        Self::new(self.state ^ mix_bits(index).rotate_left(32))
    }

    /// Returns the first `length` bytes.
    pub fn generate_bytes(self, length: usize) -> Bytes {
        let mut buffer = vec![0; length];
        self.fill_buffer(&mut buffer);
        buffer.into()
    }

    /// Fills `buffer` with the start of the sequence.
    pub fn fill_buffer(self, buffer: &mut [u8]) {
        let (blocks, tail) = buffer.as_chunks_mut();
        for (block_index, block) in blocks.iter_mut().enumerate() {
            self.fill_block(block_index as u64, block);
        }
        let mut last_block = [0; BLOCK_LENGTH];
        self.fill_block(blocks.len() as u64, &mut last_block);
        tail.copy_from_slice(&last_block[..tail.len()]);
    }

    /// Counts the bytes of `actual` that differ from the sequence at `offset`.
    pub fn count_mismatches(self, mut offset: u64, mut actual: &[u8]) -> u64 {
        let mut block = [0; BLOCK_LENGTH];
        let mut mismatch_count = 0;
        while !actual.is_empty() {
            if offset.is_multiple_of(BLOCK_LENGTH as u64)
                && let Some((head, rest)) = actual.split_first_chunk()
                && self.matches_block(offset / BLOCK_LENGTH as u64, head)
            {
                (offset, actual) = (offset + BLOCK_LENGTH as u64, rest);
                continue;
            }
            self.fill_block(offset / BLOCK_LENGTH as u64, &mut block);
            let expected = &block[offset as usize % BLOCK_LENGTH..];
            let (head, rest) = actual.split_at(expected.len().min(actual.len()));
            if !expected.starts_with(head) {
                mismatch_count += head
                    .iter()
                    .zip(expected)
                    .filter(|(left, right)| left != right)
                    .count() as u64;
            }
            offset += head.len() as u64;
            actual = rest;
        }
        mismatch_count
    }

    /// Compares in one pass, without generating the block.
    fn matches_block(self, block_index: u64, block: &[u8; BLOCK_LENGTH]) -> bool {
        let mask = self.get_mask(block_index);
        let words = block.as_chunks().0.iter().zip(&TABLE);
        let difference = words.fold(0, |difference, (word, entry)| {
            difference | (u64::from_le_bytes(*word) ^ entry ^ mask)
        });
        difference == 0
    }

    fn get_mask(self, block_index: u64) -> u64 {
        mix_bits(self.state.wrapping_add(block_index))
    }

    fn fill_block(self, block_index: u64, block: &mut [u8; BLOCK_LENGTH]) {
        let mask = self.get_mask(block_index);
        for (word, entry) in block.as_chunks_mut().0.iter_mut().zip(&TABLE) {
            *word = (entry ^ mask).to_le_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_unaligned_ranges_and_counts_flipped_bytes() {
        let content = Content::new(1);
        let mut bytes = content.generate_bytes(20_001).to_vec();
        assert_eq!(content.count_mismatches(4_093, &bytes[4_093..]), 0);
        bytes[4_093] ^= 1;
        bytes[20_000] ^= 0x80;
        assert_eq!(content.count_mismatches(4_093, &bytes[4_093..]), 2);
    }

    #[test]
    fn rejects_bytes_of_another_offset_or_file() {
        let content = Content::new(1);
        let bytes = content.derive_child(0).generate_bytes(8 * BLOCK_LENGTH);
        let minimum_count = bytes.len() as u64 * 9 / 10;
        assert!(
            content
                .derive_child(0)
                .count_mismatches(BLOCK_LENGTH as u64, &bytes)
                > minimum_count
        );
        assert!(content.derive_child(1).count_mismatches(0, &bytes) > minimum_count);
    }
}
