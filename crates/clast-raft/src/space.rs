//! How much free space the replicas of one node need.

use serde::{Deserialize, Serialize};

/// The journals of one replica at their largest, and the flushes that let fjall delete them.
const JOURNAL_HEADROOM: u64 = 160 << 20;
const MAX_FULL_THRESHOLD: u64 = 256 << 20;
const MIN_BALLAST_SIZE: u64 = 2 << 20;
const MAX_BALLAST_SIZE: u64 = 256 << 20;
/// The size of a flushed memtable.
pub(crate) const MAX_FLUSH_SIZE: u64 = 8 << 20;
/// The space in which a replica can vote and replicate a change of membership.
const VOTING_SIZE: u64 = 256 << 10;

/// Returns the free bytes that a replica of `size` bytes needs to be reopened, which flushes the
/// memtable that it recovers from its journal.
pub(crate) fn compute_opening_size(size: u64) -> u64 {
    size.min(MAX_FLUSH_SIZE) + VOTING_SIZE
}

/// The free space on a node's metadata disk, in ascending order of severity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum SpaceLevel {
    #[default]
    Sufficient,
    /// The node's replicas go to nodes of its site that have more.
    Low,
    /// The remaining space is kept for elections, membership changes and the cluster group.
    Full,
}

/// The sizes, in bytes, of a Raft directory and its file system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpaceUsage {
    /// Identifies the file system.
    pub device: u64,
    pub(crate) capacity: u64,
    /// Includes the ballast file.
    pub(crate) available_size: u64,
    /// The free blocks that the file system keeps for root, which are not available.
    pub(crate) reserved_size: u64,
    pub(crate) replica_count: u64,
    pub(crate) total_replica_size: u64,
    pub(crate) max_replica_size: u64,
}

impl SpaceUsage {
    /// Returns the bytes that other files must leave free: room for every journal, and for a
    /// snapshot or a full compaction of the largest replica.
    pub fn compute_reserve(&self) -> u64 {
        self.compute_journal_headroom() + self.max_replica_size
    }

    /// Whether catalog shards must stop growing on this disk.
    pub fn is_full(&self) -> bool {
        self.compute_free_size() < (self.compute_journal_headroom() / 4).min(MAX_FULL_THRESHOLD)
    }

    /// Whether the replicas that `source` describes would have sufficient space on this disk.
    pub fn can_hold(&self, source: &Self) -> bool {
        let moved = Self {
            capacity: self.capacity,
            available_size: (self.available_size).saturating_sub(source.total_replica_size),
            ..*source
        };
        moved.get_level() == SpaceLevel::Sufficient
    }

    pub(crate) fn get_level(&self) -> SpaceLevel {
        if self.is_full() {
            SpaceLevel::Full
        } else if self.compute_free_size() < self.compute_reserve() / 2 {
            SpaceLevel::Low
        } else {
            SpaceLevel::Sufficient
        }
    }

    /// Whether a further replica of `size` bytes would leave the disk well above the low level.
    pub(crate) fn can_add_replica(&self, size: u64) -> bool {
        let grown = Self {
            available_size: self.available_size.saturating_sub(size),
            replica_count: self.replica_count + 1,
            max_replica_size: self.max_replica_size.max(size.min(self.capacity)),
            ..*self
        };
        grown.compute_free_size() >= grown.compute_reserve() / 4 * 3
    }

    pub(crate) fn compute_ballast_size(&self) -> u64 {
        if self.replica_count == 0 {
            return 0;
        }
        let opening_size = compute_opening_size(self.max_replica_size);
        (self.total_replica_size.next_power_of_two())
            .clamp(MIN_BALLAST_SIZE, MAX_BALLAST_SIZE)
            .min(self.capacity / 32)
            .max(
                opening_size
                    .next_multiple_of(MIN_BALLAST_SIZE)
                    .min(self.capacity / 8),
            )
    }

    /// Does not depend on whether the ballast is allocated, so releasing it changes no level.
    fn compute_free_size(&self) -> u64 {
        (self.available_size).saturating_sub(self.compute_ballast_size())
    }

    fn compute_journal_headroom(&self) -> u64 {
        (self.replica_count.max(1) * JOURNAL_HEADROOM).min(self.capacity / 4)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_usage(available_size: u64) -> SpaceUsage {
        SpaceUsage {
            device: 0,
            capacity: 20 << 40,
            available_size,
            reserved_size: 0,
            replica_count: 2,
            total_replica_size: 101 << 30,
            max_replica_size: 100 << 30,
        }
    }

    #[test]
    fn a_voter_is_replaced_long_before_its_disk_is_full() {
        let reserve = build_usage(0).compute_reserve();
        assert_eq!(reserve, (100 << 30) + 2 * JOURNAL_HEADROOM);
        assert_eq!(build_usage(reserve).get_level(), SpaceLevel::Sufficient);
        assert_eq!(build_usage(reserve / 2).get_level(), SpaceLevel::Low);
        assert_eq!(build_usage(MAX_BALLAST_SIZE).get_level(), SpaceLevel::Full);
    }

    #[test]
    fn the_ballast_of_a_small_disk_lets_a_replica_reopen() {
        for size in [0, 2 << 20, 8 << 20, 30 << 20] {
            let usage = SpaceUsage {
                capacity: 100 << 20,
                total_replica_size: size,
                max_replica_size: size,
                ..build_usage(0)
            };
            assert!(usage.compute_ballast_size() >= compute_opening_size(size));
        }
    }

    #[test]
    fn a_new_replica_needs_room_for_itself_and_a_snapshot() {
        assert!(build_usage(200 << 30).can_add_replica(100 << 30));
        assert!(!build_usage(150 << 30).can_add_replica(100 << 30));
        assert!(!build_usage(1 << 40).can_add_replica(u64::MAX));
    }
}
