use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use clast_authority::Authority;
use clast_codec::Profile;
use clast_planner::{Generation, SlotFileId, SlotIndex, VolumeId, WriteEpoch};
use clast_protocol::IoClass;
use clast_rpc::{Bundle, Role};
use tempfile::TempDir;

use super::super::directory::DataDirectory;
use super::super::queue::DiskQueue;
use super::super::{SlotRequirement, Store};
use super::*;

const ID: SlotFileId = SlotFileId {
    volume: VolumeId(1),
    slot: SlotIndex(0),
    generation: Generation(1),
};
const RECORDS: &str = "committed records";
const REQUIREMENT: SlotRequirement = SlotRequirement {
    slot_file: ID,
    length: RECORDS.len() as u64,
    write_epoch: WriteEpoch(2),
    committed_length: RECORDS.len() as u64,
    is_optional: false,
};

/// A store without open directories, and an outdated and a complete file of `ID` on two disks.
struct Fixture {
    store: Store,
    outdated: Arc<SlotFile>,
    complete: Arc<SlotFile>,
    _directory: TempDir,
}

impl Fixture {
    async fn new(outdated_records: &'static str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let authority = Authority::generate(Profile::SMALL.group_layout(), 1).unwrap();
        let bundle = authority.issue(Role::Node, "node", "site").unwrap();
        let paths = ["outdated", "complete"].map(|name| directory.path().join(name));
        let store = Store::new(&bundle, &paths).unwrap();
        let [outdated, complete] = paths;
        Self {
            outdated: create_file(&store, &bundle, outdated, 1, outdated_records).await,
            complete: create_file(&store, &bundle, complete, 2, RECORDS).await,
            store,
            _directory: directory,
        }
    }

    /// Asserts that the complete file is the only one in use, with `condition`.
    fn assert_complete_file_is_used(&self, condition: Condition) {
        let used = self.store.find_slot(ID, Condition::Invalid).unwrap();
        assert_eq!(used.get_path(), self.complete.get_path());
        assert_eq!(used.get_condition(), condition);
        assert!(used.get_path().exists());
    }

    async fn wait_for_deletion(&self) {
        let deletion = async {
            while fs::exists(self.outdated.get_path()).unwrap() {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        let result = tokio::time::timeout(Duration::from_secs(60), deletion).await;
        result.expect("the outdated file still exists");
    }
}

async fn create_file(
    store: &Store,
    bundle: &Bundle,
    path: PathBuf,
    write_epoch: u32,
    records: &'static str,
) -> Arc<SlotFile> {
    let directory = Arc::new(DataDirectory::open(&path, bundle, DiskQueue::new(&path)).unwrap());
    let file = Arc::new(SlotFile::new(ID, directory, Arc::clone(&store.context)));
    let write_epoch = WriteEpoch(write_epoch);
    file.open_write_epoch(write_epoch, 0, 0, Default::default())
        .await
        .unwrap();
    let append = file.append_records(write_epoch, 0, Bytes::from(records), IoClass::Append);
    append.await.unwrap();
    file
}

#[tokio::test]
async fn start_uses_the_complete_file_and_deletes_an_empty_one_in_either_order() {
    for is_reversed in [false, true] {
        let fixture = Fixture::new("").await;
        let mut files = [&fixture.outdated, &fixture.complete].map(Arc::clone);
        files.rotate_left(is_reversed.into());
        for file in files {
            fixture.store.add_initial_file(file);
        }
        fixture.store.check_slots(&[REQUIREMENT]).await;
        fixture.wait_for_deletion().await;
        fixture.assert_complete_file_is_used(Condition::Intact);
    }
}

#[tokio::test]
async fn empty_file_of_a_returning_disk_is_deleted() {
    let fixture = Fixture::new("").await;
    let store = &fixture.store;
    store.add_initial_file(Arc::clone(&fixture.complete));
    store.check_slots(&[REQUIREMENT]).await;
    store.add_returned_file(Arc::clone(&fixture.outdated)).await;
    fixture.wait_for_deletion().await;
    fixture.assert_complete_file_is_used(Condition::Intact);
}

#[tokio::test]
async fn complete_file_of_a_returning_disk_replaces_an_outdated_one_for_repairs() {
    let fixture = Fixture::new("uncommitted").await;
    let store = &fixture.store;
    store.add_initial_file(Arc::clone(&fixture.outdated));
    store.check_slots(&[REQUIREMENT]).await;
    assert!(store.get_slot(ID).is_err());
    store.add_returned_file(Arc::clone(&fixture.complete)).await;
    fixture.assert_complete_file_is_used(Condition::Invalid);
    assert_eq!(store.list_lost_slots(), [ID]);
}

#[tokio::test]
async fn outdated_file_with_records_is_kept() {
    let fixture = Fixture::new("uncommitted").await;
    let (mut current, outdated) = (Arc::clone(&fixture.complete), &fixture.outdated);
    merge_initial_file(&mut current, Arc::clone(outdated));
    merge_returned_file(&mut current, Arc::clone(outdated));
    assert!(Arc::ptr_eq(&current, &fixture.complete));
    // A queued deletion would keep its reference until the file is gone.
    while Arc::strong_count(outdated) > 1 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    assert!(outdated.get_path().exists());
}
