//! The repair traffic of each class of losses.

use std::ops::AddAssign;

use serde::Serialize;

/// The slots that one failure took from one volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LossClass {
    /// One slot.
    Single,
    /// Several slots, each in another group.
    MultipleInDistinctGroups,
    /// Several slots, at least two of them in one group.
    MultipleInOneGroup,
}

/// The cost of some repairs, for one chunk per volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Traffic {
    /// The number of repairs, each of all slots that a volume lost in one failure.
    pub repair_count: usize,
    /// The distinct helpers of each repair, summed.
    pub helper_count: usize,
    /// The number of fragments that helpers read from their disks.
    pub read_fragment_count: usize,
    /// The number of fragments stored on newcomers.
    pub restored_fragment_count: usize,
    /// The number of fragments sent between nodes.
    pub transferred_fragment_count: usize,
    /// The number of fragments sent between sites.
    pub cross_site_fragment_count: usize,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        self.repair_count += other.repair_count;
        self.helper_count += other.helper_count;
        self.read_fragment_count += other.read_fragment_count;
        self.restored_fragment_count += other.restored_fragment_count;
        self.transferred_fragment_count += other.transferred_fragment_count;
        self.cross_site_fragment_count += other.cross_site_fragment_count;
    }
}
