//! Disk errors, produced by putting a device that always fails into the descriptor cache.

use std::fs;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use clast_codec::{Buffer, Profile};
use clast_planner::{Generation, SlotIndex, VolumeId};
use clast_rpc::{Authority, Role};
use tempfile::TempDir;

use super::*;

const DESCRIPTOR_LIMIT: usize = 4;

/// Returns open slot files of one directory that hold 4 bytes each.
async fn create_slots(path: &Path, count: u64) -> Vec<Arc<SlotFile>> {
    let authority = Authority::generate(Profile::SMALL, 1).unwrap();
    let bundle = authority.issue(Role::Node, "node", "site").unwrap();
    let directory = Arc::new(DataDirectory::open(path, &bundle).unwrap());
    let context = Arc::new(SlotContext::new(*bundle.parameters(), DESCRIPTOR_LIMIT));
    let mut slots = Vec::new();
    for volume in (0..count).map(VolumeId) {
        let id = SlotFileId {
            volume,
            slot: SlotIndex(0),
            generation: Generation(1),
        };
        let slot = Arc::new(SlotFile::new(id, directory.clone(), context.clone()));
        slot.open_write_epoch(WriteEpoch(1), 0).await.unwrap();
        append_bytes(&slot, 1).await.unwrap();
        slots.push(slot);
    }
    slots
}

async fn append_bytes(slot: &Arc<SlotFile>, write_epoch: u32) -> Result<(), SlotError> {
    slot.append_records(WriteEpoch(write_epoch), slot.length(), Bytes::from("data"))
        .await
        .map(drop)
}

fn replace_descriptor(slot: &SlotFile, device: &str) {
    let file = DiskFile::open(Path::new(device), slot.queue()).unwrap();
    slot.context.descriptors.insert(slot.descriptor_key, file);
}

#[tokio::test]
async fn direct_and_buffered_writes_can_share_pages() {
    let directory = TempDir::new().unwrap();
    let slot = create_slots(directory.path(), 1).await.remove(0);
    let file = slot.open_file().unwrap();
    let mut source = Buffer::acquire(MIN_DIRECT_WRITE_LENGTH + 1024);
    rand::fill(&mut source[..]);
    let (large, small) = (&source[512..], &source[..512]);
    let unaligned = &source[1..][..large.len()];
    let mut expected = Vec::new();
    for records in [
        [large, large, small],
        [small, large, small],
        [large, unaligned, large],
        [large; 3],
    ] {
        slot.write_records(&file, &records, expected.len() as u64)
            .unwrap();
        expected.extend(records.concat());
        assert!(fs::read(slot.get_path()).unwrap()[HEADER_LENGTH as usize..] == expected);
    }
}

#[tokio::test]
async fn a_full_disk_ends_the_write_epoch_and_keeps_the_data() {
    let directory = TempDir::new().unwrap();
    let slot = create_slots(directory.path(), 1).await.remove(0);
    replace_descriptor(&slot, "/dev/full");
    assert_eq!(append_bytes(&slot, 1).await, Err(SlotError::DiskFull));
    assert_eq!((slot.is_lost(), slot.length()), (false, 4));

    slot.reopen_file().unwrap();
    assert_eq!(append_bytes(&slot, 1).await, Err(SlotError::NotOpen));
    slot.open_write_epoch(WriteEpoch(2), 4).await.unwrap();
    append_bytes(&slot, 2).await.unwrap();
}

#[tokio::test]
async fn a_failed_sync_loses_only_that_slot_and_is_not_retried() {
    let directory = TempDir::new().unwrap();
    let slots = create_slots(directory.path(), 2).await;
    // This device accepts writes and fails syncs.
    replace_descriptor(&slots[0], "/dev/null");
    let result = append_bytes(&slots[0], 1).await;
    assert!(matches!(result, Err(SlotError::Disk { .. })), "{result:?}");
    assert_eq!((slots[0].is_lost(), slots[0].length()), (true, 4));
    assert_eq!(append_bytes(&slots[0], 1).await, Err(SlotError::NotFound));
    append_bytes(&slots[1], 1).await.unwrap();
}

#[tokio::test]
async fn descriptor_count_is_bounded() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().canonicalize().unwrap();
    let slots = create_slots(&path, 12).await;
    for slot in &slots {
        append_bytes(slot, 1).await.unwrap();
    }
    let count_descriptors = || {
        fs::read_dir("/proc/self/fd")
            .unwrap()
            .filter_map(|entry| fs::read_link(entry.ok()?.path()).ok())
            .filter(|target| target.starts_with(path.join("volumes")))
            .count()
    };
    let closing = async {
        while !(1..=DESCRIPTOR_LIMIT).contains(&count_descriptors()) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), closing)
        .await
        .unwrap();
}
