//! Steim frames: decompression, and the removal of leading and trailing samples.

use std::ops::Range;

pub(crate) const FRAME_LENGTH: usize = 64;
/// The words of a frame that follow its control word.
const FRAME_WORD_COUNT: usize = 15;

/// How a word holds differences.
#[derive(Clone, Copy)]
struct Layout {
    /// The word's two bits in the control word.
    code: u32,
    /// The top two bits of the word, unless they belong to a difference.
    subcode: Option<u32>,
    difference_count: usize,
    bit_count: usize,
}

impl Layout {
    const fn new(code: u32, subcode: Option<u32>, shape: (usize, usize)) -> Self {
        Self {
            code,
            subcode,
            difference_count: shape.0,
            bit_count: shape.1,
        }
    }
}

const NO_DIFFERENCES: Layout = Layout::new(0, None, (0, 0));
/// Both lists are by descending `difference_count`.
const STEIM1_LAYOUTS: [Layout; 4] = [
    Layout::new(1, None, (4, 8)),
    Layout::new(2, None, (2, 16)),
    Layout::new(3, None, (1, 32)),
    NO_DIFFERENCES,
];
const STEIM2_LAYOUTS: [Layout; 8] = [
    Layout::new(3, Some(2), (7, 4)),
    Layout::new(3, Some(1), (6, 5)),
    Layout::new(3, Some(0), (5, 6)),
    Layout::new(1, None, (4, 8)),
    Layout::new(2, Some(3), (3, 10)),
    Layout::new(2, Some(2), (2, 15)),
    Layout::new(2, Some(1), (1, 30)),
    NO_DIFFERENCES,
];

#[derive(Clone, Copy)]
struct Word {
    layout: Layout,
    bits: u32,
}

impl Word {
    fn from_differences(layout: Layout, differences: &[i32]) -> Self {
        let mask = u32::MAX >> (32 - layout.bit_count);
        let fields = (differences.iter().rev().enumerate())
            .map(|(index, &difference)| (difference as u32 & mask) << (index * layout.bit_count));
        let bits = (layout.subcode.unwrap_or(0) << 30) | fields.sum::<u32>();
        Self { layout, bits }
    }

    fn iter_differences(self) -> impl Iterator<Item = i32> {
        let bit_count = self.layout.bit_count;
        let positions = (1..=self.layout.difference_count).rev();
        positions.map(move |position| {
            (self.bits << (32 - position * bit_count)) as i32 >> (32 - bit_count)
        })
    }
}

/// A frame, and the index of its first sample.
#[derive(Default)]
pub(crate) struct FrameCursor {
    frame_index: usize,
    sample_index: usize,
}

/// The variant and the byte order of a Steim payload.
#[derive(Clone, Copy)]
pub(crate) struct Steim {
    pub is_steim2: bool,
    pub is_big_endian: bool,
}

impl Steim {
    pub fn from_big_endian(is_steim2: bool) -> Self {
        Self {
            is_steim2,
            is_big_endian: true,
        }
    }

    /// Decodes `sample_count` samples, or returns `None` if the frames do not hold them.
    pub fn decode_samples(self, payload: &[u8], sample_count: usize) -> Option<Vec<i32>> {
        let mut words = self.iter_words(payload, 0);
        let [first_sample, last_sample] =
            [words.next()?, words.next()?].map(|word| word.bits as i32);
        let mut samples: Vec<i32> = Vec::new();
        while samples.len() < sample_count {
            for difference in words.next()?.iter_differences() {
                // The first difference refers to the previous record.
                let sample = samples.last().map(|last| last.wrapping_add(difference));
                samples.push(sample.unwrap_or(first_sample));
            }
        }
        samples.truncate(sample_count);
        (samples.last() == Some(&last_sample)).then_some(samples)
    }

    /// Returns frames with the nonempty `range` of the `samples` that `payload` decodes to.
    ///
    /// The search starts at `cursor`, and advances it for a later range.
    pub fn trim_frames(
        self,
        payload: &[u8],
        samples: &[i32],
        range: Range<usize>,
        cursor: &mut FrameCursor,
    ) -> Vec<u8> {
        let mut words = Vec::from([range.start, range.end - 1].map(|index| Word {
            layout: NO_DIFFERENCES,
            bits: samples[index] as u32,
        }));
        let (first_frame_index, mut start) = (cursor.frame_index, cursor.sample_index);
        for (index, word) in self.iter_words(payload, first_frame_index).enumerate() {
            if index % FRAME_WORD_COUNT == 0 {
                *cursor = FrameCursor {
                    frame_index: first_frame_index + index / FRAME_WORD_COUNT,
                    sample_index: start,
                };
            }
            let end = start + word.layout.difference_count;
            let retained = range.start.clamp(start, end) - start..range.end.min(end) - start;
            if retained.len() == word.layout.difference_count {
                words.extend((!retained.is_empty()).then_some(word));
            } else if !retained.is_empty() {
                let differences = Vec::from_iter(word.iter_differences());
                self.append_differences(&mut words, &differences[retained]);
            }
            if end >= range.end {
                break;
            }
            start = end;
        }
        self.encode_frames(&words)
    }

    /// Appends a part of one word's `differences`. They fit, because a layout with fewer
    /// differences has more bits for each.
    fn append_differences(self, words: &mut Vec<Word>, mut differences: &[i32]) {
        for &layout in self.get_layouts() {
            if let Some(first @ [_, ..]) = differences.split_off(..layout.difference_count) {
                words.push(Word::from_differences(layout, first));
            }
        }
    }

    fn get_layouts(self) -> &'static [Layout] {
        match self.is_steim2 {
            true => &STEIM2_LAYOUTS,
            false => &STEIM1_LAYOUTS,
        }
    }

    /// Converts a word with `code` between the payload's byte order and big-endian. Differences of
    /// whole bytes are in the same sequence in both orders.
    fn convert_order(self, code: u32, bytes @ [a, b, c, d]: [u8; 4]) -> [u8; 4] {
        match (self.is_big_endian, self.is_steim2, code) {
            (true, ..) | (_, _, 1) => bytes,
            (_, false, 2) => [b, a, d, c],
            _ => [d, c, b, a],
        }
    }

    /// Iterates over all but the control words from the frame `frame_index` on, up to the first invalid one.
    fn iter_words(self, payload: &[u8], frame_index: usize) -> impl Iterator<Item = Word> {
        let frames = payload.as_chunks::<FRAME_LENGTH>().0[frame_index..].iter();
        let words = frames.flat_map(move |frame| {
            let words = frame.as_chunks().0;
            let control = u32::from_be_bytes(self.convert_order(0, words[0]));
            (1..=FRAME_WORD_COUNT)
                .map(move |index| ((control >> (30 - 2 * index)) & 3, words[index]))
        });
        words.enumerate().map_while(move |(index, (code, bytes))| {
            // Two words are the first and last sample, whatever their codes.
            let code = if frame_index == 0 && index < 2 {
                0
            } else {
                code
            };
            let bits = u32::from_be_bytes(self.convert_order(code, bytes));
            let &layout = self.get_layouts().iter().find(|layout| {
                layout.code == code && layout.subcode.is_none_or(|subcode| subcode == bits >> 30)
            })?;
            Some(Word { layout, bits })
        })
    }

    fn encode_frames(self, words: &[Word]) -> Vec<u8> {
        let mut payload = Vec::new();
        for frame in words.chunks(FRAME_WORD_COUNT) {
            let codes = (1..).zip(frame);
            let control: u32 = codes
                .map(|(index, word)| word.layout.code << (30 - 2 * index))
                .sum();
            payload.extend(self.convert_order(0, control.to_be_bytes()));
            for word in frame {
                payload.extend(self.convert_order(word.layout.code, word.bits.to_be_bytes()));
            }
        }
        payload.resize(payload.len().next_multiple_of(FRAME_LENGTH), 0);
        payload
    }
}
