//! An index of the manifest copies in each volume, so that an undecodable one can be stored again.

use std::ops::Range;

use clast_planner::VolumeId;
use clast_raft::{ReadView, Transaction};
use clast_rpc::Identity;
use serde::{Deserialize, Serialize};

use super::schema::VOLUME_COPIES;
use crate::error::Outcome;
use crate::request::Query;
use crate::{ChunkRef, FileName, MAX_PAGE_LENGTH, StoredCopy};

/// Indexes `copy` as that of the key `name`, instead of its `previous_chunks`.
///
/// A shared chunk has a row for each key, so it stays referenced until the last has another copy (I10).
pub(super) fn index_copy(
    transaction: &mut Transaction,
    name: &FileName,
    previous_chunks: &[ChunkRef],
    copy: &StoredCopy,
) -> Outcome<()> {
    for ChunkRef { address, .. } in previous_chunks {
        let position = (address.volume, address.offset);
        if VOLUME_COPIES.contains(transaction, (position, name))? {
            VOLUME_COPIES.delete(transaction, (position, name))?;
        } else {
            VOLUME_COPIES.delete(transaction, position)?;
        }
    }
    for ChunkRef { address, .. } in copy.chunks.iter() {
        let (position, row) = (
            (address.volume, address.offset),
            (address.offset, name.clone()),
        );
        if copy.is_shared {
            VOLUME_COPIES.put(transaction, (position, name), &row)?;
        } else {
            VOLUME_COPIES.put(transaction, position, &row)?;
        }
    }
    Ok(())
}

/// A page ends only between two offsets, so it has all keys of a shared chunk or none.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListVolumeCopies {
    pub volume: VolumeId,
    pub range: Range<u64>,
}

impl Query for ListVolumeCopies {
    type Response = Vec<(u64, FileName)>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Self::Response> {
        let mut copies: Self::Response = Vec::new();
        for row in VOLUME_COPIES.scan_prefix(view, self.volume, (self.volume, self.range.start))? {
            let (offset, name) = row?;
            let last_offset = copies.get(MAX_PAGE_LENGTH - 1).map(|(offset, _)| *offset);
            if offset >= self.range.end || last_offset.is_some_and(|last| last < offset) {
                break;
            }
            copies.push((offset, name));
        }
        Ok(copies)
    }
}
