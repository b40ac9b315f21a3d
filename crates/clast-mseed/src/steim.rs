//! Steim decompression, for splitting a long record and for detecting a truncated one.

pub(crate) const FRAME_LENGTH: usize = 64;

/// Decodes `sample_count` samples, or returns `None` if the frames do not hold them.
pub(crate) fn decode_samples(
    payload: &[u8],
    is_steim2: bool,
    sample_count: usize,
) -> Option<Vec<i32>> {
    let read_word =
        |frame: &[u8; FRAME_LENGTH], index: usize| u32::from_be_bytes(frame.as_chunks().0[index]);
    let frames = payload.as_chunks().0;
    let first_frame = frames.first()?;
    let [first_sample, last_sample] = [1, 2].map(|index| read_word(first_frame, index) as i32);
    let mut samples: Vec<i32> = Vec::new();
    for (frame, index) in frames
        .iter()
        .flat_map(|frame| (1..16).map(move |index| (frame, index)))
        // These two words are the first and last sample, whatever their codes.
        .skip(2)
    {
        if samples.len() >= sample_count {
            break;
        }
        let word = read_word(frame, index);
        let code = (read_word(frame, 0) >> (30 - 2 * index)) & 3;
        let (difference_count, bit_count) = get_layout(is_steim2, code, word >> 30)?;
        for position in (1..=difference_count).rev() {
            let difference = (word << (32 - position * bit_count)) as i32 >> (32 - bit_count);
            // The first difference refers to the previous record.
            samples.push(
                samples
                    .last()
                    .map_or(first_sample, |last| last.wrapping_add(difference)),
            );
        }
    }
    samples.truncate(sample_count);
    (samples.len() == sample_count && samples.last() == Some(&last_sample)).then_some(samples)
}

/// Returns the number of differences in a word, and the bits of each.
fn get_layout(is_steim2: bool, code: u32, subcode: u32) -> Option<(u32, u32)> {
    Some(match (is_steim2, code, subcode) {
        (_, 0, _) => (0, 0),
        (_, 1, _) => (4, 8),
        (false, 2, _) => (2, 16),
        (false, 3, _) => (1, 32),
        (true, 2, 1) => (1, 30),
        (true, 2, 2) => (2, 15),
        (true, 2, 3) => (3, 10),
        (true, 3, 0) => (5, 6),
        (true, 3, 1) => (6, 5),
        (true, 3, 2) => (7, 4),
        _ => return None,
    })
}
