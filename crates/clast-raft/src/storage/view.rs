//! Consistent reads and buffered writes on a group's state keyspace.
//!
//! The first byte of a stored key separates the Raft layer's rows from the machine's, so that a
//! dump of the keyspace is a complete snapshot.

use std::collections::BTreeMap;
use std::ops::{Bound, Deref};

use clast_rpc::FormatVersion;
use clast_rpc::encoding::encode;
use fjall::{Keyspace, Readable, Slice, Snapshot};
use itertools::{EitherOrBoth, Itertools};
use serde::de::DeserializeOwned;

use super::StoreError;
use super::error::decode_value;

const SYSTEM_KEY_PREFIX: u8 = 0;
const MACHINE_KEY_PREFIX: u8 = 1;
pub(super) const ACTIVE_FORMAT_KEY: &str = "active-format";

type Row = Result<(Slice, Slice), StoreError>;

fn build_system_key(key: &str) -> Slice {
    [&[SYSTEM_KEY_PREFIX], key.as_bytes()].concat().into()
}

fn build_machine_key(key: &[u8]) -> Slice {
    [&[MACHINE_KEY_PREFIX], key].concat().into()
}

/// A consistent view of one group's ordered key-value store. Keys are at most 60,000 bytes.
#[derive(Clone)]
pub struct ReadView {
    pub(super) snapshot: Snapshot,
    pub(super) keyspace: Keyspace,
    pub(super) applied_index: u64,
    pub(super) format_version: FormatVersion,
    /// Uncommitted writes of a transaction; `None` is a deletion.
    pub(super) writes: BTreeMap<Slice, Option<Slice>>,
}

impl ReadView {
    /// Returns the value of `key`.
    pub fn get(&self, key: &[u8]) -> Result<Option<Slice>, StoreError> {
        self.get_row(build_machine_key(key))
    }

    /// Iterates in ascending order from `start` (inclusive) to `end` (exclusive).
    pub fn scan_range<'a>(
        &'a self,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> impl Iterator<Item = Row> + use<'a> {
        let end = end.map_or(Bound::Unbounded, |end| {
            Bound::Excluded(build_machine_key(end.max(start)))
        });
        self.scan_bounds((Bound::Included(build_machine_key(start)), end))
    }

    /// Iterates in ascending order over the keys that start with `prefix`.
    pub fn scan_prefix<'a>(&'a self, prefix: &[u8]) -> impl Iterator<Item = Row> + use<'a> {
        self.scan_bounds(fjall::util::prefix_to_range(&build_machine_key(prefix)))
    }

    /// Returns the log index of the last applied entry, or of the command being applied.
    pub fn get_applied_index(&self) -> u64 {
        self.applied_index
    }

    /// Returns the format version of the group. A log entry raises it, so it is the same on every
    /// replica for a given command.
    pub fn get_format_version(&self) -> FormatVersion {
        self.format_version
    }

    /// Returns the Raft layer's value for `key`.
    pub(crate) fn get_system_value<T: DeserializeOwned>(
        &self,
        key: &str,
    ) -> Result<Option<T>, StoreError> {
        self.get_row(build_system_key(key))?
            .map(|bytes| decode_value(key, &bytes))
            .transpose()
    }

    /// Returns the Raft layer's values whose keys start with `prefix`.
    pub(crate) fn list_system_values<T: DeserializeOwned>(
        &self,
        prefix: &str,
    ) -> Result<Vec<T>, StoreError> {
        self.scan_bounds(fjall::util::prefix_to_range(&build_system_key(prefix)))
            .map(|row| decode_value(prefix, &row?.1))
            .collect()
    }

    fn get_row(&self, key: Slice) -> Result<Option<Slice>, StoreError> {
        match self.writes.get(&key) {
            Some(value) => Ok(value.clone()),
            None => Ok(self.snapshot.get(&self.keyspace, key)?),
        }
    }

    fn scan_bounds(&self, bounds: (Bound<Slice>, Bound<Slice>)) -> impl Iterator<Item = Row> {
        let written_rows = self.writes.range(bounds.clone());
        self.snapshot
            .range(&self.keyspace, bounds)
            .map(|guard| guard.into_inner())
            .merge_join_by(written_rows, |stored, (written_key, _)| match stored {
                Ok((stored_key, _)) => stored_key.cmp(written_key),
                Err(_) => std::cmp::Ordering::Less,
            })
            .filter_map(|row| match row {
                EitherOrBoth::Left(stored) => Some(stored.map_err(StoreError::from)),
                EitherOrBoth::Right((key, value)) | EitherOrBoth::Both(_, (key, value)) => {
                    Some(Ok((key.clone(), value.clone()?)))
                }
            })
            .map_ok(|(key, value)| (Slice::from(&key[1..]), value))
    }
}

/// Buffered writes on top of a [`ReadView`]. Reads see the transaction's own writes.
pub struct Transaction {
    pub(super) view: ReadView,
    /// The entries of `view.writes` that the current command replaced, oldest first.
    undo_log: Vec<(Slice, Option<Option<Slice>>)>,
}

impl Transaction {
    pub(crate) fn new(view: ReadView) -> Self {
        Self {
            view,
            undo_log: Vec::new(),
        }
    }

    /// Sets `key` to `value`.
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.record_write(key, Some(value.into()));
    }

    /// Removes `key`.
    pub fn delete(&mut self, key: &[u8]) {
        self.record_write(key, None);
    }

    /// Discards the writes of the current command.
    pub fn roll_back(&mut self) {
        for (key, previous) in self.undo_log.drain(..).rev() {
            match previous {
                Some(value) => self.view.writes.insert(key, value),
                None => self.view.writes.remove(&key),
            };
        }
    }

    /// Keeps the writes so far and starts the command at log index `index`.
    pub fn begin_command(&mut self, index: u64) {
        self.undo_log.clear();
        self.view.applied_index = index;
    }

    /// Sets the Raft layer's value for `key`. `roll_back` does not undo it.
    pub(crate) fn put_system_value(&mut self, key: &str, value: Vec<u8>) {
        self.view
            .writes
            .insert(build_system_key(key), Some(value.into()));
    }

    /// Raises the format version of the group to `version`.
    pub(crate) fn activate_format(&mut self, version: FormatVersion) -> Result<(), StoreError> {
        if version > FormatVersion::LATEST {
            return Err(StoreError::UnknownCommand {
                index: self.applied_index,
                reason: format!("it activates format version {version}"),
            });
        }
        self.raise_format_version(version);
        Ok(())
    }

    /// Like [`Self::activate_format`], but accepts a `version` that is not supported yet.
    pub(crate) fn raise_format_version(&mut self, version: FormatVersion) {
        if version > self.format_version {
            self.view.format_version = version;
            self.put_system_value(ACTIVE_FORMAT_KEY, encode(&version));
        }
    }

    fn record_write(&mut self, key: &[u8], value: Option<Slice>) {
        let key = build_machine_key(key);
        let previous = self.view.writes.insert(key.clone(), value);
        self.undo_log.push((key, previous));
    }
}

impl Deref for Transaction {
    type Target = ReadView;

    fn deref(&self) -> &ReadView {
        &self.view
    }
}
