//! MD5 (RFC 1321) of several streams at once, for entity tags.
//!
//! Each step of MD5 depends on the one before, so one stream uses a third of a core's arithmetic
//! units. Interleaving the steps of independent streams, the *lanes*, uses the rest.

const BLOCK_LENGTH: usize = 64;
type Block = [u8; BLOCK_LENGTH];
type State = [u32; 4];

const ROTATIONS: [[u32; 4]; 4] = [
    [7, 12, 17, 22],
    [5, 9, 14, 20],
    [4, 11, 16, 23],
    [6, 10, 15, 21],
];

/// `floor(2^32 * abs(sin(step + 1)))`.
const STEP_CONSTANTS: [u32; 64] = [
    0xd76a_a478,
    0xe8c7_b756,
    0x2420_70db,
    0xc1bd_ceee,
    0xf57c_0faf,
    0x4787_c62a,
    0xa830_4613,
    0xfd46_9501,
    0x6980_98d8,
    0x8b44_f7af,
    0xffff_5bb1,
    0x895c_d7be,
    0x6b90_1122,
    0xfd98_7193,
    0xa679_438e,
    0x49b4_0821,
    0xf61e_2562,
    0xc040_b340,
    0x265e_5a51,
    0xe9b6_c7aa,
    0xd62f_105d,
    0x0244_1453,
    0xd8a1_e681,
    0xe7d3_fbc8,
    0x21e1_cde6,
    0xc337_07d6,
    0xf4d5_0d87,
    0x455a_14ed,
    0xa9e3_e905,
    0xfcef_a3f8,
    0x676f_02d9,
    0x8d2a_4c8a,
    0xfffa_3942,
    0x8771_f681,
    0x6d9d_6122,
    0xfde5_380c,
    0xa4be_ea44,
    0x4bde_cfa9,
    0xf6bb_4b60,
    0xbebf_bc70,
    0x289b_7ec6,
    0xeaa1_27fa,
    0xd4ef_3085,
    0x0488_1d05,
    0xd9d4_d039,
    0xe6db_99e5,
    0x1fa2_7cf8,
    0xc4ac_5665,
    0xf429_2244,
    0x432a_ff97,
    0xab94_23a7,
    0xfc93_a039,
    0x655b_59c3,
    0x8f0c_cc92,
    0xffef_f47d,
    0x8584_5dd1,
    0x6fa8_7e4f,
    0xfe2c_e6e0,
    0xa301_4314,
    0x4e08_11a1,
    0xf753_7e82,
    0xbd3a_f235,
    0x2ad7_d2bb,
    0xeb86_d391,
];

/// The state of one stream.
#[derive(Clone, Debug)]
pub struct Md5 {
    state: State,
    length: u64,
    /// The bytes after the last complete block.
    partial_block: Vec<u8>,
}

impl Default for Md5 {
    fn default() -> Self {
        Self {
            state: [0x6745_2301, 0xefcd_ab89, 0x98ba_dcfe, 0x1032_5476],
            length: 0,
            partial_block: Vec::new(),
        }
    }
}

impl Md5 {
    /// The states of more lanes do not fit in the registers of x86-64.
    pub const MAX_LANE_COUNT: usize = 3;

    /// Appends bytes to each stream of `lanes`. It is fastest when their lengths are equal.
    ///
    /// # Panics
    /// If there are more than [`Self::MAX_LANE_COUNT`] lanes.
    pub fn update_lanes<'lane>(lanes: impl IntoIterator<Item = (&'lane mut Self, &'lane [u8])>) {
        let mut lanes = Vec::from_iter(lanes.into_iter().map(|(md5, bytes)| {
            let blocks = md5.split_blocks(bytes);
            (&mut md5.state, blocks)
        }));
        loop {
            lanes.retain(|(_, blocks)| !blocks.is_empty());
            match lanes.len() {
                0 => return,
                1 => compress_blocks::<1>(&mut lanes),
                2 => compress_blocks::<2>(&mut lanes),
                Self::MAX_LANE_COUNT => compress_blocks::<{ Self::MAX_LANE_COUNT }>(&mut lanes),
                lane_count => panic!("lane count {lane_count} exceeds MAX_LANE_COUNT"),
            }
        }
    }

    /// Returns the digest.
    pub fn finish(mut self) -> [u8; 16] {
        let bit_count = self.length.wrapping_mul(8).to_le_bytes();
        let unpadded_length = self.partial_block.len() + 1 + bit_count.len();
        let zeros = &[0; BLOCK_LENGTH][..unpadded_length.wrapping_neg() % BLOCK_LENGTH];
        let padding = [&[0x80], zeros, &bit_count].concat();
        Self::update_lanes([(&mut self, &padding[..])]);
        std::array::from_fn(|index| self.state[index / 4].to_le_bytes()[index % 4])
    }

    /// Consumes the partial blocks at both ends of `bytes`, and returns the blocks between them.
    fn split_blocks<'bytes>(&mut self, bytes: &'bytes [u8]) -> &'bytes [Block] {
        self.length += bytes.len() as u64;
        let missing_length = self.partial_block.len().wrapping_neg() % BLOCK_LENGTH;
        let (head, rest) = bytes.split_at(missing_length.min(bytes.len()));
        self.partial_block.extend_from_slice(head);
        if self.partial_block.len() == BLOCK_LENGTH {
            compress_blocks::<1>(&mut [(&mut self.state, self.partial_block.as_chunks().0)]);
            self.partial_block.clear();
        }
        let (blocks, tail) = rest.as_chunks();
        self.partial_block.extend_from_slice(tail);
        blocks
    }
}

/// Consumes as many blocks of each of `LANE_COUNT` lanes as the shortest has.
#[inline(never)]
fn compress_blocks<const LANE_COUNT: usize>(lanes: &mut [(&mut State, &[Block])]) {
    let block_count = lanes.iter().map(|lane| lane.1.len()).min().unwrap_or(0);
    let mut states: [State; LANE_COUNT] = std::array::from_fn(|lane| *lanes[lane].0);
    let inputs: [&[Block]; LANE_COUNT] = std::array::from_fn(|lane| &lanes[lane].1[..block_count]);
    // The compiler adds a known constant last, which lengthens the dependency chain by a fifth.
    let constants = std::hint::black_box(&STEP_CONSTANTS);
    for index in 0..block_count {
        let blocks = inputs.map(|input| &input[index]);
        let mut registers = states;
        macro_rules! apply_steps {
            ($($step:literal)*) => {
                $(apply_step::<LANE_COUNT, $step>(&mut registers, &blocks, constants);)*
            };
        }
        apply_steps!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        apply_steps!(16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31);
        apply_steps!(32 33 34 35 36 37 38 39 40 41 42 43 44 45 46 47);
        apply_steps!(48 49 50 51 52 53 54 55 56 57 58 59 60 61 62 63);
        for (word, register) in states
            .as_flattened_mut()
            .iter_mut()
            .zip(registers.as_flattened())
        {
            *word = word.wrapping_add(*register);
        }
    }
    for ((state, blocks), result) in lanes.iter_mut().zip(states) {
        (**state, *blocks) = (result, &blocks[block_count..]);
    }
}

#[inline(always)]
fn apply_step<const LANE_COUNT: usize, const STEP: usize>(
    registers: &mut [State; LANE_COUNT],
    blocks: &[&Block; LANE_COUNT],
    constants: &[u32; 64],
) {
    let round = STEP / 16;
    let word_index = [STEP, 5 * STEP + 1, 3 * STEP + 5, 7 * STEP][round] % 16;
    for (state, block) in registers.iter_mut().zip(blocks) {
        let [a, b, c, d] = *state;
        let word = u32::from_le_bytes(block.as_chunks().0[word_index]);
        let sum = a.wrapping_add(constants[STEP]).wrapping_add(word);
        // `b` is the result of the previous step, so it enters last.
        let sum = match round {
            0 => sum.wrapping_add(d ^ (b & (c ^ d))),
            1 => sum.wrapping_add(c & !d).wrapping_add(b & d),
            2 => sum.wrapping_add(b ^ (c ^ d)),
            _ => sum.wrapping_add(c ^ (b | !d)),
        };
        let rotated = sum.rotate_left(ROTATIONS[round][STEP % 4]);
        *state = [d, b.wrapping_add(rotated), b, c];
    }
}

#[cfg(test)]
mod tests {
    use md5::Digest;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn lanes_of_any_lengths_match_the_reference() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for update_count in (0..5).cycle().take(500) {
            let mut streams: [(Md5, md5::Md5); Md5::MAX_LANE_COUNT] = Default::default();
            for _ in 0..update_count {
                let inputs = streams.each_mut().map(|(_, reference)| {
                    let mut bytes = vec![0; rng.random_range(0..400)];
                    rng.fill(&mut bytes[..]);
                    reference.update(&bytes);
                    bytes
                });
                let states = streams.iter_mut().map(|(md5, _)| md5);
                Md5::update_lanes(states.zip(inputs.iter().map(Vec::as_slice)));
            }
            for (md5, reference) in streams {
                assert_eq!(md5.finish(), reference.finalize()[..]);
            }
        }
    }
}
