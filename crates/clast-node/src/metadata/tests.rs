use std::fs;
use std::path::PathBuf;

use tempfile::TempDir;

use super::location::{Location, LocationError, RECORD_FILE_NAME, STORE_NAME, SearchOptions};
use super::relocation::{MOVED_PREFIX, PARTIAL_PREFIX, PendingMove};

/// A node with the data directories `first` and `second`.
struct Node(TempDir);

impl Node {
    fn new() -> Self {
        let node = Self(TempDir::new().unwrap());
        for name in ["first", "second"] {
            fs::create_dir(node.get_path(name)).unwrap();
        }
        node
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().canonicalize().unwrap().join(name)
    }

    fn create_store(&self, parent: &str, name: &str, contents: &[u8]) {
        let directory = self.get_path(parent).join(name).join("replicas");
        fs::create_dir_all(&directory).unwrap();
        fs::write(directory.join("journal"), contents).unwrap();
    }

    fn open_location(&self, configured: Option<&str>) -> Result<Location, LocationError> {
        let directories = vec![self.get_path("first"), self.get_path("second")];
        let configured = configured.map(|name| self.get_path(name));
        let location = Location::choose(
            configured.as_deref(),
            directories,
            &SearchOptions::default(),
        )?;
        location.move_store()?;
        location.write_records();
        Ok(location)
    }

    fn assert_store(&self, configured: Option<&str>, parent: &str, expected: &[u8]) {
        let location = self.open_location(configured).unwrap();
        assert_eq!(location.parent, self.get_path(parent));
        assert!(fs::read(location.parent.join("raft/replicas/journal")).unwrap() == expected);
        assert_eq!(self.count_copies(), 1);
    }

    fn count_copies(&self) -> usize {
        let parents = self.0.path().read_dir().unwrap().flatten();
        (parents.flat_map(|parent| parent.path().read_dir().unwrap().flatten()))
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(STORE_NAME))
            .count()
    }

    fn read_store(&self, path: &str) -> Vec<u8> {
        fs::read(self.get_path(path).join("replicas/journal")).unwrap()
    }
}

#[test]
fn the_store_follows_the_option_when_it_is_added_changed_and_removed() {
    let node = Node::new();
    let contents = [vec![0; 600_000], vec![1; 10], vec![0; 600_000]].concat();
    node.create_store("second", STORE_NAME, &contents);
    node.assert_store(None, "second", &contents);
    node.assert_store(Some("ssd"), "ssd", &contents);
    node.assert_store(Some("first/../ssd"), "ssd", &contents);
    node.assert_store(Some("other"), "other", &contents);
    node.assert_store(None, "first", &contents);
    node.assert_store(Some("second"), "second", &contents);
    assert!(!node.get_path("first").join(RECORD_FILE_NAME).exists());
}

#[test]
fn a_move_is_completed_after_a_crash_at_any_step() {
    for step_count in 0..4 {
        for (configured, expected_parent) in [(Some("second"), "second"), (Some("ssd"), "ssd")] {
            let node = Node::new();
            node.create_store("first", STORE_NAME, b"whole");
            let pending = PendingMove::begin_move(&node.get_path("first")).unwrap();
            if step_count >= 1 {
                pending.copy_source(&node.get_path("second")).unwrap();
            }
            if step_count >= 2 {
                pending.commit_copy(&node.get_path("second")).unwrap();
            }
            if step_count >= 3 {
                fs::remove_file(pending.get_source_path().join("replicas/journal")).unwrap();
            }
            node.assert_store(configured, expected_parent, b"whole");
        }
    }
}

#[test]
fn two_stores_are_named_and_kept() {
    for name in [STORE_NAME, MOVED_PREFIX, "raft.moved-01"] {
        let node = Node::new();
        node.create_store("ssd", STORE_NAME, b"current");
        node.assert_store(Some("ssd"), "ssd", b"current");
        let current = format!("ssd/{name}");
        fs::rename(node.get_path("ssd/raft"), node.get_path(&current)).unwrap();
        node.create_store("first", STORE_NAME, b"old");
        for configured in [None, None, Some("ssd"), Some("other")] {
            let error = node.open_location(configured).err().unwrap();
            assert!(!error.is_disk_failure());
            for (path, expected) in [(&*current, "current"), ("first/raft", "old")] {
                let absolute_path = node.get_path(path).display().to_string();
                assert!(error.to_string().contains(&absolute_path), "{error}");
                assert_eq!(node.read_store(path), expected.as_bytes());
            }
        }
    }
}

#[test]
fn an_empty_directory_or_a_symbolic_link_is_no_second_store() {
    let node = Node::new();
    node.create_store("first", STORE_NAME, b"whole");
    fs::create_dir_all(node.get_path("ssd/raft")).unwrap();
    node.assert_store(Some("ssd"), "ssd", b"whole");
    std::os::unix::fs::symlink(node.get_path("ssd/raft"), node.get_path("first/raft")).unwrap();
    node.open_location(Some("ssd")).unwrap();
    assert_eq!(node.read_store("ssd/raft"), b"whole");
}

#[test]
fn a_target_inside_the_source_is_refused() {
    let node = Node::new();
    node.create_store("first", STORE_NAME, b"whole");
    for configured in ["first/raft", "first/raft/new"] {
        let error = node.open_location(Some(configured)).err().unwrap();
        assert!(matches!(error, LocationError::InsideStore { .. }) && !error.is_disk_failure());
    }
    assert!(!node.get_path("first/raft/new").exists());
    node.assert_store(None, "first", b"whole");
}

#[test]
fn a_failed_move_restores_its_source() {
    let node = Node::new();
    node.create_store("first", STORE_NAME, b"whole");
    fs::create_dir_all(node.get_path("ssd/raft/lost+found")).unwrap();
    let error = node.open_location(Some("ssd")).err().unwrap();
    assert!(matches!(error, LocationError::Move { .. }));
    assert_eq!(node.read_store("first/raft"), b"whole");
    assert_eq!(node.count_copies(), 2);
}

#[test]
fn a_copy_whose_source_is_absent_is_kept() {
    let node = Node::new();
    node.create_store("ssd", PARTIAL_PREFIX, b"whole");
    node.open_location(Some("ssd")).unwrap();
    node.create_store("ssd", STORE_NAME, b"new");
    for configured in [None, Some("ssd")] {
        node.open_location(configured).unwrap();
    }
    assert_eq!(node.read_store("ssd/raft.partial"), b"whole");
}

#[test]
fn nothing_is_created_below_an_unmounted_metadata_disk() {
    let node = Node::new();
    let (mount_point, directory) = (node.get_path("ssd"), node.get_path("ssd/clast"));
    fs::create_dir(&mount_point).unwrap();
    let record = format!("directory = {directory:?}\nmount_point = {mount_point:?}");
    fs::write(node.get_path("second").join(RECORD_FILE_NAME), record).unwrap();
    let error = node.open_location(Some("ssd/clast")).err().unwrap();
    assert!(matches!(error, LocationError::Unmounted(_)) && error.is_disk_failure());
    assert!(!directory.exists());
}

#[test]
fn two_processes_cannot_share_a_metadata_directory() {
    let node = Node::new();
    let _first = node.open_location(Some("ssd")).unwrap();
    let error = node.open_location(Some("ssd")).err().unwrap();
    assert!(matches!(error, LocationError::Locked(_)) && !error.is_disk_failure());
}

#[test]
fn a_store_that_has_never_had_a_replica_gives_way_to_the_other() {
    for (used, unused) in [("first", "second"), ("second", "first")] {
        let node = Node::new();
        node.create_store(used, STORE_NAME, b"whole");
        fs::create_dir_all(node.get_path(unused).join("raft/replicas")).unwrap();
        // A tombstone shows that the store has had a replica.
        let tombstones_path = node.get_path(unused).join("raft/tombstones");
        fs::write(&tombstones_path, "").unwrap();
        let error = node.open_location(None).err().unwrap();
        assert!(matches!(error, LocationError::TwoStores { .. }));

        fs::remove_file(tombstones_path).unwrap();
        let location = node.open_location(None).unwrap();
        assert_eq!(location.parent, node.get_path(used));
        assert_eq!(node.read_store(&format!("{used}/raft")), b"whole");
        assert!(!node.get_path(unused).join(STORE_NAME).exists());
    }
}

#[test]
fn a_move_is_found_after_a_crash_whatever_the_setting_is_then() {
    for (configured, expected_parent) in [(None, "first"), (Some("ssd"), "ssd")] {
        let node = Node::new();
        node.create_store("first", STORE_NAME, b"whole");
        let directories = vec![node.get_path("first"), node.get_path("second")];
        let target = node.get_path("ssd");
        let location = Location::choose(Some(&target), directories, &SearchOptions::default());
        location.unwrap().move_store().unwrap();
        // The process has died during the deletion of the source, before `write_records`.
        node.create_store("first", "raft.moved-01.obsolete", b"partial");
        node.assert_store(configured, expected_parent, b"whole");
    }
}

#[test]
fn no_store_is_created_while_no_record_can_be_read() {
    let node = Node::new();
    let (mount_point, directory) = (node.get_path("ssd"), node.get_path("ssd/clast"));
    let options = SearchOptions {
        record_path: Some(node.get_path("node.metadata")),
        has_closed_directory: true,
        ..SearchOptions::default()
    };
    let get_error = || Location::choose(Some(&directory), Vec::new(), &options).err();
    assert!(matches!(get_error(), Some(LocationError::AbsentDirectory)));
    let record = format!("directory = {directory:?}\nmount_point = {mount_point:?}");
    fs::write(node.get_path("node.metadata"), record).unwrap();
    assert!(matches!(get_error(), Some(LocationError::Unmounted(_))));
    assert!(!mount_point.exists());
}

#[test]
fn no_store_is_created_in_a_configured_data_directory_that_is_absent() {
    let node = Node::new();
    let directory = node.get_path("first");
    let options = SearchOptions {
        closed_directories: vec![directory.clone()],
        ..SearchOptions::default()
    };
    let result = Location::choose(Some(&directory), vec![node.get_path("second")], &options);
    assert!(matches!(result, Err(LocationError::AbsentDirectory)));
}

#[test]
fn a_link_to_an_unmounted_disk_is_no_error_of_the_configuration() {
    let node = Node::new();
    let (mount_point, directory) = (node.get_path("ssd"), node.get_path("ssd/metadata"));
    fs::create_dir(&mount_point).unwrap();
    std::os::unix::fs::symlink("ssd/metadata", node.get_path("link")).unwrap();
    let record = format!("directory = {directory:?}\nmount_point = {mount_point:?}");
    fs::write(node.get_path("first").join(RECORD_FILE_NAME), record).unwrap();
    let result = node.open_location(Some("link"));
    assert!(matches!(result, Err(LocationError::Unmounted(_))));
}
