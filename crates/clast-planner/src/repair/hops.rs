//! Divides the weighted sums of a chain among its hops.
//!
//! A hop that combines sends every row in transit. A *source* instead sends only its stored
//! fragment, to the next hop that combines, so the rows in transit pass one node of each site.
//! A chain within one cross group has one slot in each site, and all but the last are sources: that
//! sends as many rows between sites, in two steps instead of five. A hop shares a local check with its
//! sources, so no number of chains shows it the fragments of a slot outside its two checks (I4).

use clast_codec::{RankTracker, solve_weights};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::helper_order::Helper;
use crate::{NodeId, SlotIndex};

/// Shorter spans keep their order, and so reuse their connections and buffers.
const ROTATION_LENGTH: u64 = 8 << 20;

/// One helper's part in a chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hop {
    /// The slot that the helper reads.
    pub slot: SlotIndex,
    /// Its holder.
    pub node: NodeId,
    /// One weight vector per output row, over the outputs of the previous hop that combines, the
    /// fragments of the sources after it, and this hop's own fragment. Empty for a source.
    pub weights: Vec<Vec<u8>>,
}

impl Hop {
    /// Returns whether the helper sends its stored fragment unchanged, and receives nothing.
    pub fn is_source(&self) -> bool {
        self.weights.is_empty()
    }
}

/// Rotates the helpers of each site by a pseudorandom function of `offset`. The last one receives
/// from all others, so successive spans spread that load over the links and rate limits of all.
///
/// Chains across sites rank the nodes alike in every volume, and so reuse connections whose
/// congestion windows have grown already.
pub(super) fn rotate_sites(path: &[Helper], offset: u64) -> Vec<Helper> {
    let crosses_sites = path.iter().any(|helper| helper.site != path[0].site);
    let get_rank = |helper: &Helper| {
        let key = if crosses_sites {
            helper.node.0
        } else {
            helper.slot.0.into()
        };
        let seed = ((offset / ROTATION_LENGTH) << u32::BITS) | u64::from(key);
        ChaCha8Rng::seed_from_u64(seed).random::<u32>()
    };
    let mut path = path.to_vec();
    let get_class = |helper: &Helper| (helper.site, helper.group, helper.is_quarantined);
    for helpers in path.chunk_by_mut(|left, right| get_class(left) == get_class(right)) {
        let last_index = (0..helpers.len()).min_by_key(|&index| get_rank(&helpers[index]));
        helpers.rotate_left(last_index.expect("a chunk is not empty") + 1);
    }
    path
}

/// Factors `target_weights`, one vector per target over the helpers of `path`, into one matrix per
/// hop such that each hop sends the fewest rows possible. No source takes the number of rows that a
/// hop combines above `max_input_count`.
pub(super) fn build_hops(
    path: &[Helper],
    target_weights: &[Vec<u8>],
    max_input_count: usize,
) -> Vec<Hop> {
    // A row in transit is represented by its weights over the first `combined_count` helpers.
    let (mut inputs, mut combined_count): (Vec<&[u8]>, _) = (Vec::new(), 0);
    let is_one_cross_group = (path.iter())
        .all(|helper| helper.cross_group.is_some() && helper.cross_group == path[0].cross_group);
    let mut hops = Vec::with_capacity(path.len());
    for (position, helper) in path.iter().enumerate() {
        let next_helper = path.get(position + 1);
        let is_source = next_helper.is_some_and(|next| {
            is_one_cross_group || (next.site, next.group) == (helper.site, helper.group)
        }) && inputs.len() + position + 1 - combined_count < max_input_count;
        let mut weights = Vec::new();
        if !is_source {
            let mut basis = RankTracker::new(position + 1);
            let outputs: Vec<&[u8]> = target_weights
                .iter()
                .map(|weights| &weights[..=position])
                .filter(|partial_sum| next_helper.is_none() || basis.insert(partial_sum))
                .collect();
            for output in &outputs {
                let (combined, fragment_weights) = output.split_at(combined_count);
                let input_weights = solve_weights(&inputs, combined)
                    .expect("the previous hop's outputs span all partial sums");
                weights.push([&input_weights, fragment_weights].concat());
            }
            (inputs, combined_count) = (outputs, position + 1);
        }
        hops.push(Hop {
            slot: helper.slot,
            node: helper.node,
            weights,
        });
    }
    hops
}
