//! Volume and topology types, and the decisions made from them: placement, repair and read plans.
//!
//! Every decision is a pure function of state, time and a seed, so a simulation runs the same
//! planner as the cluster.

pub mod capacity;
mod disks;
pub mod epochs;
mod ids;
pub mod layout_fit;
pub mod placement;
mod range_set;
pub mod read;
pub mod recoded_read;
pub mod rendezvous;
pub mod repair;
mod retained;
pub mod simulation;
mod site_limit;
pub mod spread;
pub mod stripe;
mod timestamp;
mod topology;
mod volume;
mod volume_class;

pub use volume::{Finalization, RetainedFile, SalvagedFile, Slot, SlotState, Transfer, Volume};

pub use disks::{
    BlockDevice, Disk, DiskDrain, DiskDrainState, DiskIdentity, DiskState, MAX_DISK_COUNT,
    MAX_DISK_TEXT_LENGTH, NodeDisks,
};
pub use ids::{
    ChunkAddress, DiskId, GatewayId, GatewaySession, Generation, NodeId, SiteId, SlotFileId,
    SlotIndex, VolumeEpoch, VolumeId, WriteEpoch,
};
pub use range_set::{RangeSet, split_range};
pub use site_limit::{get_site_slot_limit, has_site_limit_slack, preserves_spare_nodes};
pub use timestamp::Timestamp;
pub use topology::{Liveness, Membership, Node, Topology};
pub use volume_class::VolumeClass;
