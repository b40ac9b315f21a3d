//! Stores on a loop device, whose image is changed underneath the page cache.
//!
//! Mounting needs root.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::storage::log::read_log_state;
use crate::storage::log_writer::{LogWrite, commit_writes};
use crate::storage::{Store, read_acknowledged_log_id, verify_files};
use crate::types::{Command as LogCommand, Entry, LogId, ReplicaId, Vote};

const BLOCK_SIZE: usize = 4096;

/// An ext4 file system in the file `image`, mounted at `disk`.
struct LoopDisk(TempDir);

impl LoopDisk {
    fn create() -> Self {
        let disk = Self(TempDir::new().unwrap());
        let script = "mkdir disk && mkfs.ext4 -q -b 4096 image 16M && mount -o loop image disk";
        assert!(
            disk.run_script(script),
            "cannot mount a loop device; run as root, or pass `--skip storage::uncached`"
        );
        disk
    }

    fn run_script(&self, script: &str) -> bool {
        let mut command = Command::new("sh");
        let output = command.args(["-c", script]).current_dir(&self.0).output();
        output.unwrap().status.success()
    }

    fn get_store_directory(&self) -> PathBuf {
        self.0.path().join("disk/store")
    }

    fn open_store(&self) -> Store {
        Store::open(&self.get_store_directory()).unwrap()
    }

    /// Returns the first block of the file `name` of the store.
    fn read_block(&self, name: &str) -> Vec<u8> {
        let file = File::open(self.get_store_directory().join(name)).unwrap();
        let mut block = vec![0; BLOCK_SIZE];
        assert!(file.read_at(&mut block, 0).unwrap() > 0);
        block
    }

    /// Replaces the first block of the file `name` on the disk. Its cached page stays clean.
    fn replace_block(&self, name: &str, replacement: &[u8]) {
        assert!(self.run_script("sync --file-system disk"));
        let (block, path) = (self.read_block(name), self.0.path().join("image"));
        let image = File::options().write(true).open(&path).unwrap();
        let bytes = fs::read(path).unwrap();
        let index = bytes.chunks(BLOCK_SIZE).position(|stored| stored == block);
        let offset = (index.unwrap() * BLOCK_SIZE) as u64;
        image.write_all_at(replacement, offset).unwrap();
    }

    fn remount_disk(&self) {
        // The child process of a concurrent test holds this one's descriptors until its `exec`.
        assert!((0..1000).any(|_| self.run_script("umount disk")));
        assert!(self.run_script("mount -o loop image disk"));
    }
}

impl Drop for LoopDisk {
    fn drop(&mut self) {
        self.run_script("umount --lazy disk");
    }
}

fn append_entry(store: &Store, index: u64) {
    let value: [u8; 200] = ChaCha8Rng::seed_from_u64(index).random();
    let entry = Entry {
        log_id: LogId::new(Vote::new(u64::MAX, ReplicaId::generate()).leader_id, index),
        payload: openraft::EntryPayload::Normal(LogCommand::Machine(value.to_vec().into())),
    };
    commit_writes(store, &Default::default(), &[LogWrite::Append(vec![entry])]).unwrap();
}

fn read_last_index(store: &Store) -> u64 {
    let state = read_log_state(&store.log).unwrap();
    state.last_log_id.unwrap().index
}

#[test]
fn a_reopened_store_does_not_append_after_pages_that_the_disk_lacks() {
    let disk = LoopDisk::create();
    let store = disk.open_store();
    append_entry(&store, 0);
    let durable_block = disk.read_block("0.jnl");
    let watermark_path = disk.get_store_directory().join("watermark");
    let watermark = fs::read(&watermark_path).unwrap();
    append_entry(&store, 1);
    drop(store);
    // This is the state after the sync of entry 1 has failed.
    fs::write(watermark_path, watermark).unwrap();
    disk.replace_block("0.jnl", &durable_block);

    let store = disk.open_store();
    let acknowledged_index = read_last_index(&store) + 1;
    append_entry(&store, acknowledged_index);
    drop(store);
    disk.remount_disk();
    assert_eq!(acknowledged_index, 1);
    assert_eq!(read_last_index(&disk.open_store()), acknowledged_index);
}

#[test]
fn a_scrub_finds_damage_underneath_cached_pages() {
    for name in ["0.jnl", "keyspaces/1/tables/0", "version"] {
        let disk = LoopDisk::create();
        let store = disk.open_store();
        append_entry(&store, 0);
        store.log.rotate_memtable_and_wait().unwrap();
        let scrub_store = || verify_files(&store.directory, &|_| Ok(()));
        scrub_store().unwrap();
        let mut block = disk.read_block(name);
        *block.iter_mut().rfind(|byte| **byte != 0).unwrap() ^= 1;
        disk.replace_block(name, &block);
        assert!(
            scrub_store().is_err_and(|error| error.is_damage()),
            "{name}"
        );
    }
}

#[test]
fn only_a_final_watermark_is_exact_after_an_unmount() {
    let disk = LoopDisk::create();
    let read_bound = || read_acknowledged_log_id(&disk.get_store_directory()).map(|id| id.index);
    let store = disk.open_store();
    append_entry(&store, 0);
    store.finalize_watermark().unwrap();
    drop(store);
    disk.remount_disk();
    assert_eq!(read_bound(), Some(0));

    let store = disk.open_store();
    let synced_block = disk.read_block("watermark");
    append_entry(&store, 1);
    drop(store);
    // A shutdown of the file system discards the unsynced write.
    disk.replace_block("watermark", &synced_block);
    disk.remount_disk();
    assert_eq!(read_bound(), None);
}
