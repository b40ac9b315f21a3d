//! The space that a node offers to new data.

use crate::Node;

const MAX_RESERVE_BYTES: u64 = 1 << 30;

/// A node keeps this fraction of its capacity free for metadata and appends in flight.
const RESERVE_DIVISOR: u64 = 50;

/// Returns whether `node` is writable and has more free space than its reserve.
pub fn accepts_data(node: &Node) -> bool {
    can_store(node, 0)
}

/// Returns whether `node` is writable and has room for `length` bytes besides its reserve.
pub fn can_store(node: &Node, length: u64) -> bool {
    let reserve_bytes = compute_reserve_bytes(node.capacity_bytes);
    node.is_writable() && node.free_bytes >= reserve_bytes.saturating_add(length)
}

/// Returns the part of `capacity_bytes` that placement leaves free.
pub fn compute_reserve_bytes(capacity_bytes: u64) -> u64 {
    (capacity_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES)
}

/// Returns the disks of `node` that serve their slots, but at least 1.
pub fn count_disks(node: &Node) -> usize {
    let disks = node.disks.entries.iter();
    disks.filter(|disk| disk.state.is_serving()).count().max(1)
}

/// Returns the weight by which slots are divided among the nodes.
pub(crate) fn get_capacity(node: &Node) -> f64 {
    node.capacity_bytes.max(1) as f64
}
