//! Direct access to the slot files of a test cluster.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use clast_gateway::status::VolumeReport;
use clast_harness::TestCluster;

pub const SLOT_HEADER_LENGTH: usize = 4096;

pub fn get_slot_path(cluster: &TestCluster, volume: &VolumeReport, index: usize) -> PathBuf {
    let slot = &volume.slots[index];
    let relative_path = format!("volumes/{}-{index}-{}.slot", volume.id, slot.generation);
    cluster.get_data_directory(&slot.node).join(relative_path)
}

pub fn read_records(path: &Path) -> Bytes {
    Bytes::from(fs::read(path).unwrap()).slice(SLOT_HEADER_LENGTH..)
}

#[cfg(feature = "fault-injection")]
pub fn overwrite_records(path: &Path, offset: usize, bytes: &[u8]) {
    use std::os::unix::fs::FileExt;

    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(bytes, (SLOT_HEADER_LENGTH + offset) as u64)
        .unwrap();
}
