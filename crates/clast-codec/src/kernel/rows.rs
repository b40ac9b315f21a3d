//! Operations on the certifier's short, aligned rows.

use super::Aligned;
use super::simd::{Operation, Simd};

pub(crate) const LINE_LENGTH: usize = 64;

/// One cache line of field elements.
pub(crate) type Line = Aligned<[u8; LINE_LENGTH]>;

/// Views `lines` as contiguous bytes.
pub(crate) fn flatten_lines(lines: &mut [Line]) -> &mut [u8] {
    const { assert!(size_of::<Line>() == LINE_LENGTH) };
    // SAFETY: a line consists of initialized bytes with no padding, and the borrow is exclusive.
    unsafe { std::slice::from_raw_parts_mut(lines.as_mut_ptr().cast(), size_of_val(lines)) }
}

/// One step of Gaussian elimination: `outputs[i] = rows[i] + factors[i] * pivot_row`.
///
/// `rows` and `outputs` are row-major, with rows as long as `pivot_row`.
pub(crate) struct Elimination<'a> {
    pub pivot_row: &'a [Line],
    pub factors: &'a [u8],
    pub rows: &'a [Line],
    pub outputs: &'a mut [Line],
}

impl Operation for Elimination<'_> {
    #[inline(always)]
    fn run<S: Simd>(self, simd: S) {
        let mut index = 0;
        for &factor in self.factors {
            let factor = simd.prepare_factor(factor);
            for pivot_line in self.pivot_row {
                let (line, output) = (&self.rows[index].0, &mut self.outputs[index].0);
                for offset in (0..LINE_LENGTH).step_by(S::WIDTH) {
                    let operand = simd.prepare_operand(simd.load(&pivot_line.0[offset..]));
                    let sum = simd.add(simd.load(&line[offset..]), simd.multiply(factor, operand));
                    simd.store(&mut output[offset..], sum);
                }
                index += 1;
            }
        }
    }
}

/// Packs `rows[1][i] / rows[0][i]` and `rows[2][i] / rows[0][i]` into `keys[i]`, which is 0 where
/// `rows[0][i]` is. Parallel columns get equal keys.
pub(crate) struct Ratios<'a> {
    pub rows: [&'a [Line]; 3],
    pub keys: &'a mut [[u16; LINE_LENGTH]],
}

impl Operation for Ratios<'_> {
    #[inline(always)]
    fn run<S: Simd>(self, simd: S) {
        for (index, keys) in self.keys.iter_mut().enumerate() {
            let mut quotients = [[0; LINE_LENGTH]; 2];
            for offset in (0..LINE_LENGTH).step_by(S::WIDTH) {
                let denominators = simd.load(&self.rows[0][index].0[offset..]);
                for (quotients, row) in quotients.iter_mut().zip(&self.rows[1..]) {
                    let numerators = simd.load(&row[index].0[offset..]);
                    simd.store(
                        &mut quotients[offset..],
                        simd.divide(numerators, denominators),
                    );
                }
            }
            for (column, key) in keys.iter_mut().enumerate() {
                *key = u16::from(quotients[0][column]) | u16::from(quotients[1][column]) << 8;
            }
        }
    }
}
