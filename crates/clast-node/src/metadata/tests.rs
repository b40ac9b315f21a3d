use std::fs;
use std::path::PathBuf;

use tempfile::TempDir;

use super::location::{Location, LocationError, RECORD_FILE_NAME, STORE_NAME};
use super::relocation::{MOVED_NAME, PARTIAL_NAME};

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
        let location = Location::choose(configured.as_deref(), directories)?;
        location.move_store()?;
        location.write_records();
        Ok(location)
    }

    fn assert_store(&self, configured: Option<&str>, parent: &str, expected: &[u8]) {
        let location = self.open_location(configured).unwrap();
        assert_eq!(location.parent, self.get_path(parent));
        assert!(fs::read(location.parent.join("raft/replicas/journal")).unwrap() == expected);
        let parents = self.0.path().read_dir().unwrap().flatten();
        let copies = parents.flat_map(|parent| {
            [STORE_NAME, MOVED_NAME, PARTIAL_NAME].map(|name| parent.path().join(name))
        });
        assert_eq!(copies.filter(|path| path.exists()).count(), 1);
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
    for (source, target) in [
        ((STORE_NAME, "whole"), (PARTIAL_NAME, "who")),
        ((MOVED_NAME, "whole"), (PARTIAL_NAME, "whole")),
        ((MOVED_NAME, "who"), (STORE_NAME, "whole")),
    ] {
        let node = Node::new();
        node.create_store("first", source.0, source.1.as_bytes());
        node.create_store("ssd", target.0, target.1.as_bytes());
        node.assert_store(Some("ssd"), "ssd", b"whole");
    }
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
