//! Damages each file of a store that has sealed journals and flushed tables. The store must then
//! report damage, or return exactly what was written.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fjall::KvPair;
use itertools::Itertools;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::storage::log_writer::{LogWrite, commit_writes};
use crate::storage::snapshot::{StagedState, scan_rows};
use crate::storage::*;
use crate::types::{Command, Entry, LogId, ReplicaId, Vote};

const ENTRY_COUNT: u64 = 400;
const BATCH_END: &[u8] = b"FJL\x03";

/// The files of a closed store, by relative path, and its rows.
struct Fixture {
    files: Vec<(PathBuf, Vec<u8>)>,
    rows: Vec<KvPair>,
}

/// The state is last flushed at index 200 and the log at 300, so the sealed journals have state
/// batches that no table has, and log batches that one has.
fn write_history(store: &Arc<Store>, rng: &mut impl Rng) {
    let write_log = |write| commit_writes(store, &Default::default(), &[write]).unwrap();
    let build_log_id = |index| LogId::new(Vote::new(1, ReplicaId::RESERVED).leader_id, index);
    for index in 0..ENTRY_COUNT {
        let value: [u8; 200] = rng.random();
        write_log(LogWrite::Append(vec![Entry {
            log_id: build_log_id(index),
            payload: openraft::EntryPayload::Normal(Command::Machine(value.to_vec().into())),
        }]));
        let mut transaction = Transaction::new(store.get_view());
        transaction.begin_command(index);
        transaction.delete(&rng.random_range(0..=index).to_be_bytes());
        transaction.put(&rng.random_range(0..=index).to_be_bytes(), &value[..9]);
        transaction.put(&index.to_be_bytes(), &value);
        store.commit_transaction(transaction).unwrap();
        match index {
            100 => {
                let rows = scan_rows(&store.get_view(), &[]);
                StagedState::ingest(store.clone(), rows)
                    .unwrap()
                    .install()
                    .unwrap();
            }
            200 => store
                .get_view()
                .keyspace
                .rotate_memtable_and_wait()
                .unwrap(),
            280 => write_log(LogWrite::Purge(build_log_id(220))),
            300 => store.log.rotate_memtable_and_wait().unwrap(),
            _ => {}
        }
    }
    write_log(LogWrite::SaveVote(Vote::new(7, ReplicaId::RESERVED)));
}

/// Scans the state and the log, and reads each row by its key, which uses other blocks.
fn read_rows(store: &Store) -> Result<Vec<KvPair>, StoreError> {
    let mut rows = Vec::new();
    for keyspace in [&store.get_view().keyspace, &store.log] {
        for row in keyspace.iter() {
            let (key, value) = row.into_inner()?;
            assert_eq!(keyspace.get(&key)?.as_ref(), Some(&value));
            rows.extend((!key.starts_with(sequence::LOG_RING_PREFIX)).then_some((key, value)));
        }
    }
    Ok(rows)
}

fn list_files(path: PathBuf) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path];
    }
    let paths = list_directory(&path).unwrap().into_iter();
    paths.sorted().flat_map(list_files).collect()
}

fn list_batch_ends(journal: &[u8]) -> Vec<usize> {
    let starts = journal
        .windows(BATCH_END.len())
        .positions(|bytes| bytes == BATCH_END);
    starts.map(|start| start + BATCH_END.len()).collect()
}

impl Fixture {
    fn create(rng: &mut impl Rng) -> Self {
        let directory = TempDir::new().unwrap();
        let root = directory.path();
        let store = Arc::new(Store::open(root).unwrap());
        write_history(&store, rng);
        verify_files(root, &|_| Ok(())).unwrap();
        let rows = read_rows(&store).unwrap();
        drop(store);
        // Opening deletes obsolete files.
        drop(Store::open(root).unwrap());
        // fjall seals a journal only at 64 MB. Splitting one between two batches has the same result.
        let journal = fs::read(root.join("0.jnl")).unwrap();
        let ends = list_batch_ends(&journal);
        let offsets = [0, ends[480], ends[640], journal.len()];
        for (id, (start, end)) in offsets.into_iter().tuple_windows().enumerate() {
            fs::write(root.join(format!("{id}.jnl")), &journal[start..end]).unwrap();
        }
        let files = (list_files(root.to_owned()).iter())
            .map(|path| {
                (
                    path.strip_prefix(root).unwrap().into(),
                    fs::read(path).unwrap(),
                )
            })
            .collect();
        let fixture = Self { files, rows };
        assert!(!fixture.is_detected(Path::new("lock"), Some(&[])));
        fixture
    }

    fn get_file(&self, name: &str) -> &[u8] {
        &self.files.iter().find(|(path, _)| path == name).unwrap().1
    }

    /// Opens a copy whose file `damaged_path` has `contents` or is absent. Returns whether the damage
    /// is detected, and panics if a read returns other rows.
    fn is_detected(&self, damaged_path: &Path, contents: Option<&[u8]>) -> bool {
        let directory = TempDir::new().unwrap();
        for (path, original) in &self.files {
            let target = directory.path().join(path);
            fs::create_dir_all(target.parent().unwrap()).unwrap();
            if let Some(bytes) = if path == damaged_path {
                contents
            } else {
                Some(&original[..])
            } {
                fs::write(target, bytes).unwrap();
            }
        }
        let name = damaged_path.display();
        let result = Store::open(directory.path()).and_then(|store| {
            assert!(read_rows(&store)? == self.rows, "{name} changed the rows");
            verify_files(directory.path(), &|_| Ok(()))
        });
        (result.inspect_err(|error| assert!(error.is_damage(), "{name}: {error}"))).is_err()
    }
}

#[test]
fn damage_to_any_file_is_detected_or_harmless() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let fixture = Fixture::create(&mut rng);
    for (path, original) in fixture.files.iter().filter(|(_, bytes)| !bytes.is_empty()) {
        // The others have bytes that nothing depends on.
        let is_fully_checked = path.starts_with("keyspaces") && !path.ends_with("current");
        fixture.is_detected(path, None);
        for trial in 0..24 {
            let (mut bytes, offset) = (original.clone(), rng.random_range(0..original.len()));
            let bit = 1 << rng.random_range(0..8);
            match trial % 4 {
                0 => bytes[offset] ^= bit,
                // The index and the trailer of a table are at its end.
                1 => bytes[original.len() - 1 - offset % 1024] ^= bit,
                2 => bytes.chunks_mut(512).nth(offset / 512).unwrap().fill(0),
                _ => bytes.truncate(offset),
            }
            let is_detected = fixture.is_detected(path, Some(&bytes));
            assert!(
                is_detected || !is_fully_checked || bytes == *original,
                "trial {trial} at offset {offset} of {} was not detected",
                path.display()
            );
        }
    }
}

#[test]
fn damage_between_journal_batches_is_detected_or_harmless() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let fixture = Fixture::create(&mut rng);
    for name in ["0.jnl", "1.jnl", "2.jnl"] {
        let (path, original) = (Path::new(name), fixture.get_file(name));
        let boundary = *list_batch_ends(original).iter().nth_back(3).unwrap();
        assert!(
            fixture.is_detected(path, Some(&original[..boundary])),
            "{name}"
        );
        assert!(fixture.is_detected(path, Some(&[])), "{name}");
        // The end of one batch, the start of the next, and the header of its first item.
        for offset in boundary - 13..boundary + 34 {
            let mut bytes = original.to_vec();
            bytes[offset] ^= 1 << rng.random_range(0..8);
            assert!(
                fixture.is_detected(path, Some(&bytes)),
                "offset {offset} of {name}"
            );
        }
    }
}

#[test]
fn a_torn_write_above_the_watermark_is_not_damage() {
    let fixture = Fixture::create(&mut ChaCha8Rng::seed_from_u64(3));
    let journal = fixture.get_file("2.jnl");
    let mut torn_batches = journal[..2000].to_vec();
    torn_batches[60..572].fill(0);
    for suffix in [&journal[..40], &torn_batches] {
        assert!(!fixture.is_detected(Path::new("2.jnl"), Some(&[journal, suffix].concat())));
    }
}

#[test]
fn a_journal_that_is_deleted_during_a_scrub_is_not_damage() {
    let fixture = Fixture::create(&mut ChaCha8Rng::seed_from_u64(4));
    let directory = TempDir::new().unwrap();
    let root = directory.path();
    for name in ["version", "watermark", "1.jnl", "2.jnl"] {
        fs::write(root.join(name), fixture.get_file(name)).unwrap();
    }
    fs::write(root.join("3.jnl"), []).unwrap();
    let sealed_names = std::cell::Cell::new(vec!["1.jnl", "2.jnl"]);
    let delete_journals =
        |_| (sealed_names.take().iter()).try_for_each(|name| fs::remove_file(root.join(name)));
    verify_files(root, &delete_journals).unwrap();
}

#[tokio::test]
async fn a_small_file_gains_a_checksum_that_detects_every_bit_flip() {
    let directory = TempDir::new().unwrap();
    let (path, value) = (directory.path().join("owner"), (7_u64, "node-1".to_owned()));
    fs::write(
        &path,
        [vec![1], clast_rpc::encoding::encode(&value)].concat(),
    )
    .unwrap();
    assert_eq!(read_file(&path).unwrap(), Some(value.clone()));
    add_missing_checksum(&path).await.unwrap();
    assert_eq!(read_file(&path).unwrap(), Some(value));
    let original = fs::read(&path).unwrap();
    for bit in 0..8 * original.len() {
        let mut bytes = original.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        fs::write(&path, bytes).unwrap();
        assert!(read_file::<(u64, String)>(&path).unwrap_err().is_damage());
    }
}
