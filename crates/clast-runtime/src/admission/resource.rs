//! What requests wait for, and how much of it a gateway has.

use std::ops::{Index, IndexMut};
use std::time::Duration;

/// Each is counted in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// The reads that nodes and caches have yet to answer. Its limit follows their latency.
    Fetches,
    /// The segments that are being fetched or await their client.
    ReadData,
    /// The bytes that connections have taken but not sent.
    SendBuffers,
    /// The stripes between their first byte and their commit.
    WriteData,
    /// The responses that list keys.
    Listings,
    /// The bodies and selectors of time queries.
    QueryRequests,
    /// The plans and records of time queries that need little memory.
    SmallQueries,
    /// Those of all other time queries.
    LargeQueries,
}

impl Resource {
    pub(super) const ALL: [Self; 8] = [
        Self::Fetches,
        Self::ReadData,
        Self::SendBuffers,
        Self::WriteData,
        Self::Listings,
        Self::QueryRequests,
        Self::SmallQueries,
        Self::LargeQueries,
    ];

    /// Returns the first resource of its *group*. Requests of different groups never wait for each other.
    pub(super) fn get_group(self) -> Self {
        match self {
            Self::ReadData | Self::SendBuffers => Self::Fetches,
            resource => resource,
        }
    }

    pub(super) fn get_wait_limits(self) -> WaitLimits {
        let (burst_seconds, min_seconds, max_waiter_count) = match self.get_group() {
            // Longer than the time for which a stalled holder blocks the memory. A waiting upload
            // holds the input buffer of its connection.
            Self::WriteData => (10, 10, 256),
            // ObsPy never retries, and has a timeout of 120 s.
            Self::QueryRequests | Self::SmallQueries | Self::LargeQueries => (100, 100, usize::MAX),
            _ => (5, 1, usize::MAX),
        };
        WaitLimits {
            burst_timeout: Duration::from_secs(burst_seconds),
            min_timeout: Duration::from_secs(min_seconds),
            max_waiter_count,
        }
    }
}

/// Limits the first attempts of one caller in one group.
pub(super) struct WaitLimits {
    /// The time in which a burst must have been admitted.
    pub burst_timeout: Duration,
    /// The wait of a request that is part of a flood which has outlasted `burst_timeout`.
    pub min_timeout: Duration,
    pub max_waiter_count: usize,
}

/// A number of bytes for each resource.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Amounts([usize; Resource::ALL.len()]);

impl Index<Resource> for Amounts {
    type Output = usize;

    fn index(&self, resource: Resource) -> &usize {
        &self.0[resource as usize]
    }
}

impl IndexMut<Resource> for Amounts {
    fn index_mut(&mut self, resource: Resource) -> &mut usize {
        &mut self.0[resource as usize]
    }
}

/// Bytes of the resources of one group, which are granted together.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub(super) group: Resource,
    pub(super) amounts: Amounts,
}

impl Demand {
    pub fn new(resource: Resource, byte_count: usize) -> Self {
        let (group, amounts) = (resource.get_group(), Amounts::default());
        Self { group, amounts }.with_bytes(resource, byte_count)
    }

    pub fn with_bytes(mut self, resource: Resource, byte_count: usize) -> Self {
        debug_assert_eq!(resource.get_group(), self.group);
        self.amounts[resource] = byte_count;
        self
    }

    pub(super) fn iter_resources(&self) -> impl Iterator<Item = Resource> {
        (Resource::ALL.into_iter()).filter(|&resource| self.amounts[resource] > 0)
    }
}

/// The capacity of one resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limit {
    pub total_bytes: usize,
    pub bytes_per_caller: usize,
}

impl Limit {
    /// Holds back a quarter of `total_bytes` from any one caller.
    pub const fn new(total_bytes: usize) -> Self {
        Self {
            total_bytes,
            bytes_per_caller: total_bytes / 4 * 3,
        }
    }
}
