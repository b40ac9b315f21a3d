//! The fjall database of one replica.
//!
//! The log and the state share one journal, so a crash leaves a prefix of their combined writes:
//! the state is never ahead of the log, and a purge is never ahead of the state. State commits
//! therefore need no fsync.

use std::collections::BTreeMap;
use std::path::Path;

use clast_rpc::encoding::{decode, encode};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use parking_lot::RwLock;
use serde::de::DeserializeOwned;

use super::{ReadView, Transaction};

const FORMAT_VERSION: u32 = 1;
const CACHE_SIZE: u64 = 16 << 20;
const MEMTABLE_SIZE: u64 = 8 << 20;
const MAX_JOURNAL_SIZE: u64 = 128 << 20;

const FORMAT_VERSION_KEY: &str = "format-version";
const STATE_KEYSPACE_KEY: &str = "state-keyspace";
const INITIAL_STATE_KEYSPACE: &str = "state";
const APPLIED_INDEX_KEY: &str = "\0applied-index";

/// A failure of a replica's key-value store.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The storage engine reported an error.
    #[error("storage engine failed: {0}")]
    Engine(#[from] fjall::Error),
    /// A stored value cannot be decoded.
    #[error("stored data is corrupt: {0}")]
    Corrupt(String),
}

/// The keyspaces of one replica. All methods except `get_view` block.
pub(crate) struct Store {
    current_view: RwLock<ReadView>,
    pub(super) database: Database,
}

impl Store {
    /// Opens or creates the database in `directory`, and syncs whatever it recovered.
    pub(crate) fn open(directory: &Path) -> Result<Self, StoreError> {
        let database = Database::builder(directory)
            .cache_size(CACHE_SIZE)
            .max_journaling_size(MAX_JOURNAL_SIZE)
            .worker_threads(2)
            .open()?;
        let log = open_keyspace(&database, "log")?;
        match read_value(&log, FORMAT_VERSION_KEY)? {
            None => log.insert(FORMAT_VERSION_KEY, encode(&FORMAT_VERSION))?,
            Some(FORMAT_VERSION) => {}
            Some(version) => {
                return Err(StoreError::Corrupt(format!(
                    "{} has format version {version}, expected {FORMAT_VERSION}",
                    directory.display()
                )));
            }
        }
        let state_name: Option<String> = read_value(&log, STATE_KEYSPACE_KEY)?;
        let state = open_keyspace(
            &database,
            state_name.as_deref().unwrap_or(INITIAL_STATE_KEYSPACE),
        )?;
        database.persist(PersistMode::SyncData)?;
        let current_view = RwLock::new(load_view(&database, state)?);
        Ok(Self {
            current_view,
            database,
        })
    }

    /// Returns a view of the last committed state.
    pub(crate) fn get_view(&self) -> ReadView {
        self.current_view.read().clone()
    }

    /// Writes `transaction` and its applied index atomically.
    pub(crate) fn commit_transaction(&self, transaction: Transaction) -> Result<(), StoreError> {
        let ReadView {
            keyspace,
            applied_index,
            writes,
            ..
        } = transaction.view;
        let mut batch = self.database.batch();
        for (key, value) in writes {
            match value {
                Some(value) => batch.insert(&keyspace, key, value),
                None => batch.remove(&keyspace, key),
            }
        }
        batch.insert(&keyspace, APPLIED_INDEX_KEY, encode(&applied_index));
        batch.commit()?;
        *self.current_view.write() = load_view(&self.database, keyspace)?;
        Ok(())
    }
}

fn open_keyspace(database: &Database, name: &str) -> Result<Keyspace, StoreError> {
    Ok(database.keyspace(name, || {
        KeyspaceCreateOptions::default().max_memtable_size(MEMTABLE_SIZE)
    })?)
}

fn load_view(database: &Database, keyspace: Keyspace) -> Result<ReadView, StoreError> {
    Ok(ReadView {
        applied_index: read_value(&keyspace, APPLIED_INDEX_KEY)?.unwrap_or(0),
        snapshot: database.snapshot(),
        keyspace,
        writes: BTreeMap::new(),
    })
}

pub(super) fn read_value<T: DeserializeOwned>(
    keyspace: &Keyspace,
    key: &str,
) -> Result<Option<T>, StoreError> {
    keyspace
        .get(key)?
        .map(|bytes| decode_value(key, &bytes))
        .transpose()
}

pub(super) fn decode_value<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T, StoreError> {
    decode(bytes).map_err(|error| StoreError::Corrupt(format!("{name:?}: {error}")))
}
