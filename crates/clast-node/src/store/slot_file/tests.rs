//! Disk errors, produced by putting a device that always fails into the descriptor cache.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use clast_authority::Authority;
use clast_buffer::Buffer;
use clast_codec::Profile;
use clast_planner::{Generation, RangeSet, SlotIndex, VolumeId};
use clast_rpc::Role;
use tempfile::TempDir;

use super::*;
use crate::store::queue::Extent;

const DESCRIPTOR_LIMIT: usize = 4;

/// Returns open slot files of one directory that hold 4 bytes each.
async fn create_slots(path: &Path, count: u64) -> Vec<Arc<SlotFile>> {
    let authority = Authority::generate(Profile::SMALL.group_layout(), 1).unwrap();
    let bundle = authority.issue(Role::Node, "node", "site").unwrap();
    let directory = Arc::new(DataDirectory::open(path, &bundle, DiskQueue::new(path)).unwrap());
    let context = Arc::new(SlotContext::new(*bundle.parameters(), DESCRIPTOR_LIMIT));
    let mut slots = Vec::new();
    for volume in (0..count).map(VolumeId) {
        let id = SlotFileId {
            volume,
            slot: SlotIndex(0),
            generation: Generation(1),
        };
        let slot = Arc::new(SlotFile::new(id, directory.clone(), context.clone()));
        slot.open_write_epoch(WriteEpoch(1), 0, 0, Default::default())
            .await
            .unwrap();
        append_bytes(&slot, 1).await.unwrap();
        slots.push(slot);
    }
    slots
}

async fn append_bytes(slot: &Arc<SlotFile>, write_epoch: u32) -> Result<(), SlotError> {
    slot.append_records(
        WriteEpoch(write_epoch),
        slot.length(),
        Bytes::from("data"),
        IoClass::Append,
    )
    .await
    .map(drop)
}

fn replace_descriptor(slot: &SlotFile, device: &str) {
    let file = DiskFile::open(Path::new(device), slot.queue()).unwrap();
    slot.context.descriptors.insert(slot.descriptor_key, file);
}

#[tokio::test]
async fn appends_finish_in_order_while_the_background_class_is_blocked() {
    let directory = TempDir::new().unwrap();
    let slot = create_slots(directory.path(), 1).await.remove(0);
    let (mut senders, mut operations) = (Vec::new(), tokio::task::JoinSet::new());
    for _ in 0..16 {
        let ((sender, receiver), slot) = (std::sync::mpsc::channel::<()>(), slot.clone());
        senders.push(sender);
        operations.spawn(async move {
            (slot.run_operation(IoClass::Background, move |_| Ok(receiver.recv()))).await
        });
    }
    tokio::task::yield_now().await;
    let append_text = |offset, text: &'static str, class| {
        slot.append_records(WriteEpoch(1), offset, Bytes::from(text), class)
    };
    tokio::try_join!(append_text(4, "1", IoClass::Background), async {
        tokio::task::yield_now().await;
        append_text(5, "2", IoClass::Append).await
    })
    .unwrap();
    append_text(6, "3", IoClass::Background).await.unwrap();
    assert!(fs::read(slot.get_path()).unwrap().ends_with(b"data123"));
    drop(senders);
    operations.join_all().await;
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
    slot.open_write_epoch(WriteEpoch(2), 4, 0, Default::default())
        .await
        .unwrap();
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

/// Reads 16 MiB from a device that fails every request that touches the file offsets `bad`. Returns
/// the missing ranges in file offsets, and the number of errors.
fn read_with_bad_sectors(
    slot: &SlotFile,
    bad: &RangeSet,
) -> Result<(Vec<Range<u64>>, usize), SlotError> {
    let mut error_count = 0;
    slot.publish_length(16 << 20);
    let Extent { bytes, missing, .. } = slot.fill_extent(0..16 << 20, |sectors, range| {
        sectors.fill(1);
        if bad.overlaps(&range) {
            error_count += 1;
            return Err(rustix::io::Errno::IO.into());
        }
        Ok(range.count())
    })?;
    for offset in (0..16 << 20).step_by(512) {
        assert_eq!(bytes[offset], u8::from(!missing.contains(offset as u64)));
    }
    let to_file_range = |range: Range<u64>| range.start + HEADER_LENGTH..range.end + HEADER_LENGTH;
    Ok((missing.iter().map(to_file_range).collect(), error_count))
}

#[tokio::test]
async fn an_unreadable_block_costs_its_range_and_is_not_read_again() {
    let directory = TempDir::new().unwrap();
    let slot = create_slots(directory.path(), 1).await.remove(0);
    let bad = RangeSet::from(vec![(1024 << 10, 1152 << 10)]);
    let expected = Vec::from_iter(bad.iter());
    assert_eq!(
        read_with_bad_sectors(&slot, &bad),
        Ok((expected.clone(), 2))
    );
    assert_eq!(read_with_bad_sectors(&slot, &bad), Ok((expected, 0)));

    let result = slot.read_range(IoClass::ClientRead, 1 << 20..2 << 20).await;
    assert_eq!(result, Err(SlotError::Unreadable));
    assert_eq!(
        slot.queue().get_counters(IoClass::ClientRead).request_count,
        0
    );
    assert_eq!(
        slot.read_range(IoClass::ClientRead, 0..4).await.unwrap().0,
        "data"
    );
    assert_eq!(slot.queue().get_health().error_count, 2);
}

#[tokio::test]
async fn a_long_run_of_bad_sectors_takes_few_errors_and_many_runs_lose_the_slot() {
    let directory = TempDir::new().unwrap();
    let slots = create_slots(directory.path(), 2).await;
    let (missing, error_count) =
        read_with_bad_sectors(&slots[0], &vec![(1 << 20, 8 << 20)].into()).unwrap();
    assert_eq!(
        (missing.len(), &missing[0], error_count),
        (1, &(1 << 20..9 << 20), 8)
    );
    assert!(!slots[0].is_lost());

    let blocks = (0..128).filter(|index| index % 3 != 0);
    let scattered = Vec::from_iter(blocks.map(|index| (index << 17, (index << 17) + 512)));
    let result = read_with_bad_sectors(&slots[1], &scattered.into());
    assert!(matches!(result, Err(SlotError::Disk { .. })), "{result:?}");
    assert!(slots[1].is_lost() && !slots[0].is_lost());
}
