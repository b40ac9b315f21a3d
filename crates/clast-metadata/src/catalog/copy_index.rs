//! An index of the manifest copies in each volume, so that an undecodable one can be stored again.

use std::ops::Range;

use clast_planner::VolumeId;
use clast_raft::{ReadView, Transaction};
use clast_rpc::Identity;
use serde::{Deserialize, Serialize};

use super::schema::VOLUME_COPIES;
use crate::error::Outcome;
use crate::request::Query;
use crate::{ChunkRef, FileName, MAX_PAGE_LENGTH};

/// Indexes `chunks` as the copy of the key `name`, instead of its `previous_chunks`.
pub(super) fn index_copy(
    transaction: &mut Transaction,
    name: &FileName,
    previous_chunks: &[ChunkRef],
    chunks: &[ChunkRef],
) -> Outcome<()> {
    for ChunkRef { address, .. } in previous_chunks {
        VOLUME_COPIES.delete(transaction, (address.volume, address.offset))?;
    }
    for ChunkRef { address, .. } in chunks {
        VOLUME_COPIES.put(
            transaction,
            (address.volume, address.offset),
            &(address.offset, name.clone()),
        )?;
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListVolumeCopies {
    pub volume: VolumeId,
    pub range: Range<u64>,
}

impl Query for ListVolumeCopies {
    type Response = Vec<(u64, FileName)>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Self::Response> {
        let mut copies =
            VOLUME_COPIES.scan_page(view, self.volume, self.range.start, MAX_PAGE_LENGTH)?;
        copies.retain(|(offset, _)| self.range.contains(offset));
        Ok(copies)
    }
}
