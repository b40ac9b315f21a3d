//! Derives the origin and the next recovery epoch from the claims of untrusted nodes. No I/O.

use itertools::Itertools;

use crate::types::BootstrapId;

/// The epochs that are skipped when no node has a fence or knows the origin. Slot files show neither
/// a recovery of catalog shards alone nor one that never finished.
pub(super) const UNRECORDED_EPOCH_COUNT: u32 = 8;

/// How far a claim may exceed what is proven. Epochs are finite, so a node must not use them up.
const MAX_UNCONFIRMED_EPOCH_COUNT: u32 = 32;

/// Returns the origin that most nodes claim. A rebuilt cluster continues the others, so it needs
/// only more claims than `tolerance` nodes can make.
pub(super) fn choose_origin(claims: impl Iterator<Item = u64>, tolerance: usize) -> Option<u64> {
    let counts = claims.counts().into_iter();
    let get_priority = |&(origin, count): &(u64, usize)| {
        let is_rebuilt = origin == BootstrapId::REBUILT_ORIGIN && count > tolerance;
        (is_rebuilt, count, origin)
    };
    counts.max_by_key(get_priority).map(|(origin, _)| origin)
}

/// Returns the latest of `fenced_epoch` and the epochs that nodes claim to have seen, or an error
/// that names a node whose claim is implausible.
pub(super) fn find_latest_epoch(
    fenced_epoch: u32,
    mut claims: Vec<(u32, &str)>,
    tolerance: usize,
) -> Result<u32, String> {
    claims.sort_unstable_by(|left, right| right.cmp(left));
    let get_epoch =
        |index| fenced_epoch.max(claims.get(index).map_or(0, |claim: &(u32, _)| claim.0));
    let (latest, confirmed) = (get_epoch(0), get_epoch(tolerance));
    if latest - confirmed > MAX_UNCONFIRMED_EPOCH_COUNT {
        return Err(format!(
            "node {} claims recovery epoch {latest}, but the other nodes confirm only {confirmed}; \
             start more nodes, or stop that one",
            claims[0].1
        ));
    }
    Ok(latest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_node_raises_the_epoch_but_cannot_exhaust_it() {
        assert_eq!(find_latest_epoch(2, vec![(1, "a"), (5, "b")], 1), Ok(5));
        assert_eq!(find_latest_epoch(7, vec![(5, "b")], 1), Ok(7));
        assert_eq!(find_latest_epoch(0, vec![(99, "a"), (90, "b")], 1), Ok(99));
        let error = find_latest_epoch(2, vec![(1, "a"), (999, "b")], 1).unwrap_err();
        assert!(error.contains("node b"), "{error}");
    }

    #[test]
    fn rebuilt_origin_needs_more_claims_than_the_tolerance() {
        let rebuilt = BootstrapId::REBUILT_ORIGIN;
        let claims = [7, 7, 7, rebuilt, rebuilt];
        assert_eq!(choose_origin(claims.into_iter(), 2), Some(7));
        assert_eq!(choose_origin(claims.into_iter(), 1), Some(rebuilt));
    }
}
