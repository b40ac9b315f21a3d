//! Covering designs: a few blocks that together contain every small subset of a set.

/// Returns bit masks of `block_size` of `set_size` elements, such that each subset of
/// `subset_size` elements is within some block. Each block grows greedily from an uncovered subset.
pub(super) fn build_cover(set_size: usize, subset_size: usize, block_size: usize) -> Vec<usize> {
    let mut is_uncovered = Vec::from_iter(
        (0usize..1 << set_size).map(|mask| mask.count_ones() as usize == subset_size),
    );
    let mut blocks = Vec::new();
    for subset in 0..is_uncovered.len() {
        if !is_uncovered[subset] {
            continue;
        }
        let block = (subset_size..block_size).fold(subset, |block, _| {
            let extensions = (0..set_size)
                .rev()
                .map(|element| block | 1 << element)
                .filter(|&extended| extended != block);
            extensions
                .max_by_key(|&extended| {
                    list_submasks(extended)
                        .filter(|&mask| is_uncovered[mask])
                        .count()
                })
                .unwrap_or(block)
        });
        list_submasks(block).for_each(|mask| is_uncovered[mask] = false);
        blocks.push(block);
    }
    blocks
}

fn list_submasks(mask: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(mask), move |submask| {
        Some(submask.checked_sub(1)? & mask)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_subset_is_within_a_block() {
        for set_size in 2..=10 {
            for (subset_size, block_size) in (2..=set_size)
                .flat_map(|subset| (subset..=set_size).map(move |block| (subset, block)))
            {
                let blocks = build_cover(set_size, subset_size, block_size);
                assert!(
                    blocks
                        .iter()
                        .all(|block| block.count_ones() as usize == block_size)
                );
                for subset in
                    (0usize..1 << set_size).filter(|mask| mask.count_ones() as usize == subset_size)
                {
                    assert!(
                        blocks.iter().any(|block| block & subset == subset),
                        "{subset:b} of {set_size}"
                    );
                }
            }
        }
    }
}
