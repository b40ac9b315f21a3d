//! The storage switches of the `fault-injection` build.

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

/// With the fault `watermark_lacks_space`, fails as an overwrite does on a full copy-on-write file
/// system, and records an event of that name.
pub(super) fn check_watermark_write() -> std::io::Result<()> {
    const NAME: &str = "watermark_lacks_space";
    if clast_faults::is_fault_set(NAME) {
        clast_faults::record_event(NAME, &());
        return Err(rustix::io::Errno::NOSPC.into());
    }
    Ok(())
}
