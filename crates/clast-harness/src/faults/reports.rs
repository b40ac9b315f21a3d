//! The parts of the admin API's reports that the checks use.

use std::ops::Range;

use clast_codec::Profile;
use serde::Deserialize;

#[derive(Deserialize)]
pub(super) struct Status {
    pub profile: Profile,
    pub is_current: bool,
    pub degraded_volume_count: usize,
    pub damaged_volume_count: usize,
    pub repair: Repair,
    pub raft_groups: Vec<RaftGroup>,
    pub nodes: Vec<Member>,
    pub gateways: Vec<Member>,
}

#[derive(Deserialize)]
pub(super) struct Repair {
    pub active_transfer_count: usize,
    pub fresh_slot_count: usize,
    pub exact_slot_count: usize,
}

#[derive(Clone, Debug, Deserialize)]
pub(super) struct RaftGroup {
    pub name: String,
    pub leader: Option<String>,
    pub voters: Vec<String>,
}

#[derive(Debug, Deserialize)]
pub(super) struct Member {
    pub name: String,
    pub is_up: bool,
    /// Empty for a gateway.
    #[serde(default)]
    pub address: String,
    #[serde(default)]
    pub is_quarantined: bool,
}

#[derive(Deserialize)]
pub(super) struct Volume {
    pub id: u64,
    pub committed_length: u64,
    pub released: Vec<Range<u64>>,
    pub owner: Option<String>,
    pub slots: Vec<Slot>,
}

#[derive(Deserialize)]
pub(super) struct Slot {
    pub node: String,
    pub site: String,
    pub generation: u64,
    #[serde(with = "hex")]
    pub coefficients: Vec<u8>,
}

#[derive(Deserialize)]
pub(super) struct Stat {
    pub volumes: Vec<u64>,
}
