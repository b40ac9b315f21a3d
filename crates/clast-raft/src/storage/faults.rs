//! A switch of the `fault-injection` build that gives a small store tables and compactions.

use fjall::{AbstractTree, Keyspace};

/// With the fault `raft_memtable_size`, starts a flush of each of `keyspaces` whose memtable has more bytes.
pub(super) fn flush_memtables(keyspaces: [&Keyspace; 2]) -> fjall::Result<()> {
    let max_size = clast_faults::get_fault("raft_memtable_size").unwrap_or(u64::MAX);
    for keyspace in keyspaces {
        if keyspace.tree.active_memtable().size() > max_size {
            keyspace.rotate_memtable()?;
        }
    }
    Ok(())
}
