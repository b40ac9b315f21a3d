//! Rendezvous hashing: gateways divide work without coordination, and a gateway that joins or
//! leaves moves only its own share.

use std::cmp::Reverse;

use crate::GatewayId;

/// Returns the `count` candidates with the highest score for `key`, best first.
pub fn select_gateways(
    key: u64,
    candidates: impl IntoIterator<Item = GatewayId>,
    count: usize,
) -> Vec<GatewayId> {
    let mut gateways = Vec::from_iter(candidates);
    gateways.sort_by_cached_key(|&gateway| Reverse(compute_score(key, gateway)));
    gateways.truncate(count);
    gateways
}

fn compute_score(key: u64, gateway: GatewayId) -> [u8; 32] {
    let input = u128::from(key) << 64 | u128::from(gateway.0);
    blake3::hash(&input.to_be_bytes()).into()
}

/// Returns a score for the path of each read. `key` must be a hash. This is SplitMix64.
pub fn compute_fast_score(key: u64, gateway: GatewayId) -> u64 {
    let mut score = key.wrapping_add(u64::from(gateway.0).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    score = (score ^ score >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    score = (score ^ score >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    score ^ score >> 31
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_gateway_takes_its_share_and_moves_no_other_key() {
        let mut moved_count = 0;
        for key in 0..4000 {
            let before = select_gateways(key, (0..3).map(GatewayId), 1);
            let after = select_gateways(key, (0..4).rev().map(GatewayId), 1);
            if after != before {
                assert_eq!(after, [GatewayId(3)]);
                moved_count += 1;
            }
        }
        assert!(
            (900..1100).contains(&moved_count),
            "moved {moved_count} of 4000 keys"
        );
    }
}
