//! The list of the checkpoints from which a catalog shard can be rebuilt.
//!
//! Gateways define and authenticate the content of an entry, so this machine only stores it.

use bytes::Bytes;
use clast_codec::{Hash, Profile};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use crate::error::Outcome;
use crate::request::{Command, Query};
use crate::table::Table;

/// By MAC.
const CHECKPOINTS: Table<CheckpointEntry> = Table::new(220);

/// A page ends with the entry that reaches this length.
const PAGE_BYTE_COUNT: usize = 1 << 20;

/// What the `cluster` group stores of a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointEntry {
    /// Authenticates `descriptor`, and identifies the entry.
    pub mac: Hash,
    /// The encoded addresses of the checkpoint's chunks, and the ranges that it covers.
    pub descriptor: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RecordCheckpoint {
    pub entry: CheckpointEntry,
}

impl Command for RecordCheckpoint {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::CHECKPOINTS
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        CHECKPOINTS.put(transaction, self.entry.mac, &self.entry)
    }
}

/// A late repeat of [`RecordCheckpoint`] can undo this command. Its reason then still applies.
#[derive(Serialize, Deserialize)]
pub(crate) struct DeleteCheckpoint {
    pub mac: Hash,
}

impl Command for DeleteCheckpoint {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::CHECKPOINTS
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        CHECKPOINTS.delete(transaction, self.mac)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListCheckpoints {
    pub start: Hash,
}

impl Query for ListCheckpoints {
    /// The entries, and the `start` of the next page.
    type Response = (Vec<CheckpointEntry>, Option<Hash>);

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Self::Response> {
        let (mut page, mut byte_count) = (Vec::new(), 0);
        for entry in CHECKPOINTS.scan_prefix(view, (), self.start)? {
            let entry = entry?;
            if byte_count >= PAGE_BYTE_COUNT {
                return Ok((page, Some(entry.mac)));
            }
            byte_count += Hash::LENGTH + entry.descriptor.len();
            page.push(entry);
        }
        Ok((page, None))
    }
}
