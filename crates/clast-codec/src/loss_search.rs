//! A randomized search for a small fatal loss in a matrix of any structure.
//!
//! [`certify`](crate::certify) proves a lower bound on the tolerance, but needs the group
//! structure. This search gives an upper bound, and shares no reasoning with the certifier. It is
//! information set decoding: a loss is fatal when it covers a codeword, and each step examines the
//! codewords that have at most two nonzero elements in the current set of pivot slots.

use rand::Rng;
use rand::seq::SliceRandom;

use crate::{Matrix, field};

/// Returns the smallest set of slots found in `step_count` steps without which `matrix` lacks full
/// rank. It is empty if `matrix` already does. A smaller set may exist.
pub fn search_fatal_loss(matrix: &Matrix, step_count: usize, rng: &mut impl Rng) -> Vec<usize> {
    let mut slots = Vec::from_iter(0..matrix.row_count());
    slots.shuffle(rng);
    let Some(mut basis) = CodewordBasis::new(matrix, &slots) else {
        return Vec::new();
    };
    basis.find_smaller_loss(&mut slots);
    if basis.free_slots.is_empty() {
        return slots;
    }
    for _ in 0..step_count {
        basis.exchange_pivot(
            rng.random_range(0..basis.pivot_slots.len()),
            rng.random_range(0..basis.free_slots.len()),
        );
        basis.find_smaller_loss(&mut slots);
    }
    slots
}

/// Codeword `i` is 1 in `pivot_slots[i]` and 0 in the other pivot slots.
struct CodewordBasis {
    codewords: Vec<Vec<u8>>,
    pivot_slots: Vec<usize>,
    free_slots: Vec<usize>,
}

impl CodewordBasis {
    /// Takes pivots in the order of `slots`. Returns `None` if `matrix` lacks full rank.
    fn new(matrix: &Matrix, slots: &[usize]) -> Option<Self> {
        let symbol_count = matrix.column_count();
        let get_column = |symbol| matrix.rows().map(|row| row[symbol]).collect();
        let mut basis = Self {
            codewords: (0..symbol_count).map(get_column).collect(),
            pivot_slots: Vec::new(),
            free_slots: Vec::new(),
        };
        for &slot in slots {
            let rank = basis.pivot_slots.len();
            match (rank..symbol_count).find(|&index| basis.codewords[index][slot] != 0) {
                Some(index) => {
                    basis.codewords.swap(rank, index);
                    basis.eliminate_slot(rank, slot);
                    basis.pivot_slots.push(slot);
                }
                None => basis.free_slots.push(slot),
            }
        }
        (basis.pivot_slots.len() == symbol_count).then_some(basis)
    }

    fn eliminate_slot(&mut self, index: usize, slot: usize) {
        let mut pivot = self.codewords[index].clone();
        field::scale_row(&mut pivot, field::invert(self.codewords[index][slot]));
        for codeword in &mut self.codewords {
            let factor = codeword[slot];
            field::add_scaled_row(codeword, factor, &pivot);
        }
        self.codewords[index] = pivot;
    }

    fn exchange_pivot(&mut self, index: usize, free_index: usize) {
        let slot = self.free_slots[free_index];
        if self.codewords[index][slot] != 0 {
            self.eliminate_slot(index, slot);
            self.free_slots[free_index] = std::mem::replace(&mut self.pivot_slots[index], slot);
        }
    }

    /// Replaces `loss` by the support of any lighter combination of one or two basis codewords.
    fn find_smaller_loss(&self, loss: &mut Vec<usize>) {
        for (index, first) in self.codewords.iter().enumerate() {
            keep_smaller_support(first, loss);
            for second in &self.codewords[..index] {
                let (factor, weight) = self.find_lightest_combination(first, second);
                if weight < loss.len() {
                    let mut combination = first.clone();
                    field::add_scaled_row(&mut combination, factor, second);
                    keep_smaller_support(&combination, loss);
                }
            }
        }
    }

    /// Returns the nonzero factor that minimizes the weight of `first + factor * second`, and that
    /// weight.
    fn find_lightest_combination(&self, first: &[u8], second: &[u8]) -> (u8, usize) {
        let mut cancelled_counts = [0_u8; 256];
        let (mut weight, mut best) = (2, (0, 1));
        for &slot in &self.free_slots {
            weight += usize::from(first[slot] != 0 || second[slot] != 0);
            if first[slot] != 0 && second[slot] != 0 {
                let factor = field::multiply(first[slot], field::invert(second[slot]));
                let count = &mut cancelled_counts[usize::from(factor)];
                *count = count.saturating_add(1);
                best = best.max((*count, factor));
            }
        }
        (best.1, weight - usize::from(best.0))
    }
}

fn keep_smaller_support(codeword: &[u8], loss: &mut Vec<usize>) {
    let support = (0..codeword.len()).filter(|&slot| codeword[slot] != 0);
    if support.clone().count() < loss.len() {
        *loss = support.collect();
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::{Profile, certify, draw_matrix};

    #[test]
    fn found_losses_are_fatal_and_agree_with_the_certifier() {
        let profile = Profile::new(7, 3, 4, 3, 7 << 10).unwrap();
        let mut rng = StdRng::seed_from_u64(1);
        let mut rejected_count = 0;
        for _ in 0..200 {
            let matrix = draw_matrix(profile.group_layout(), &mut rng);
            let loss = search_fatal_loss(&matrix, 100, &mut rng);
            let survivors =
                (0..profile.group_layout().slot_count()).filter(|slot| !loss.contains(slot));
            assert!(matrix.select_rows(survivors).compute_rank() < profile.symbol_count());
            let is_rejected = certify(profile.group_layout(), &matrix).is_err();
            assert_eq!(loss.len() <= profile.tolerance(), is_rejected);
            rejected_count += usize::from(is_rejected);
        }
        assert!((1..200).contains(&rejected_count));
    }
}
