//! Which site stores which bytes of a file.

use std::ops::Range;

use clast_codec::Profile;
use clast_metadata::{ClusterView, StripeList};
use clast_planner::{SiteId, VolumeId};

/// In a stripe of fewer chunks, a site's share is too short to be worth a request of its own.
const MIN_STRIPE_DEPTH: usize = 2;
/// Bounds the time and the result of [`locate_ranges`]. These are 64 GiB at depth 16.
const MAX_STRIPE_COUNT: usize = 1024;

/// Returns the site of the node that holds the unit row of `symbol_index`, if `volume` has that row.
pub(super) fn find_symbol_site(
    view: &ClusterView,
    volume: VolumeId,
    symbol_index: usize,
) -> Option<SiteId> {
    let volume = view.get_volume(volume)?;
    let matrix = &volume.matrix;
    let row_index = (0..matrix.row_count()).find(|&index| {
        matrix.row(index)[symbol_index] == 1 && matrix.unit_symbol(index) == Some(symbol_index)
    })?;
    let holder = view.topology().get_node(volume.slots[row_index].node)?;
    Some(holder.site)
}

/// Returns the longest ranges of `stripes` that one site stores, in file order. Some bytes may be in none.
pub fn locate_ranges(
    view: &ClusterView,
    profile: Profile,
    stripes: &StripeList,
) -> Vec<(Range<u64>, SiteId)> {
    let mut ranges = Vec::<(Range<u64>, SiteId)>::new();
    let deep_stripes = (stripes.iter_range(0..u64::MAX).take(MAX_STRIPE_COUNT))
        .filter(|(_, stripe)| stripe.chunks().len() >= MIN_STRIPE_DEPTH);
    for (offset, stripe) in deep_stripes {
        let volume = stripe.chunks()[0].address.volume;
        for run in stripe.get_layout(profile).iter_runs(0..usize::MAX) {
            let Some(site) = find_symbol_site(view, volume, run.symbol) else {
                continue;
            };
            let bytes = offset + run.bytes.start as u64..offset + run.bytes.end as u64;
            match ranges.last_mut() {
                Some((last, last_site)) if last.end == bytes.start && *last_site == site => {
                    last.end = bytes.end;
                }
                _ => ranges.push((bytes, site)),
            }
        }
    }
    ranges
}
