//! The methods by which a gateway checks metadata disks. An earlier program has neither.

use std::time::Duration;

use clast_rpc::{Lane, Method, Role};
use serde::{Deserialize, Serialize};

use crate::GroupId;
use crate::protocol::Refusal;

/// A voter whose test write takes longer does not count.
pub(crate) const DISK_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Keeps a leader that does not answer from delaying a health check.
pub(crate) const WRITE_SPACE_TIMEOUT: Duration = Duration::from_secs(1);

/// Fails with [`Refusal::Storage`] unless the node can sync a write to its metadata disk, or only
/// lacks the space.
#[derive(Serialize, Deserialize)]
pub(crate) struct ProbeMetadataDisk {}

/// Fails with [`Refusal::Storage`] if the node leads `group`, and full disks make it refuse commands.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckWriteSpace {
    pub group: GroupId,
    /// Whether the node is a follower that should ask its leader.
    #[serde(default)]
    pub is_relayed: bool,
}

impl Method for ProbeMetadataDisk {
    const ID: u16 = 145;
    const LANE: Lane = Lane::Control;
    const CALLERS: &'static [Role] = &[Role::Gateway];
    type Response = ();
    type Error = Refusal;
}

impl Method for CheckWriteSpace {
    const ID: u16 = 146;
    const LANE: Lane = Lane::Control;
    const CALLERS: &'static [Role] = &[Role::Node, Role::Gateway];
    type Response = ();
    type Error = Refusal;
}
