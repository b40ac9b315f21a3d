//! Ranges of volumes to which a shard accepts no new reference.
//!
//! A writer can stall for any time between the last check of its chunks and the command that refers to
//! them. Once every shard has fenced a range, a search that finds no reference to it stays valid.

use clast_codec::Profile;
use clast_planner::{ChunkAddress, RangeSet, VolumeId, WriteEpoch};
use clast_raft::{ReadView, Transaction};
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::schema::FENCED_RANGES;
use crate::error::Outcome;
use crate::request::Command;

/// Returns those of `addresses` that are in a fenced range.
pub(super) fn find_fenced(
    view: &ReadView,
    addresses: impl Iterator<Item = ChunkAddress>,
) -> Outcome<Vec<ChunkAddress>> {
    let (mut fenced, mut loaded_key, mut ranges) = (Vec::new(), None, RangeSet::default());
    for address in addresses {
        let key = (address.volume, address.write_epoch.0);
        if loaded_key.replace(key) != Some(key) {
            ranges = FENCED_RANGES.get(view, key)?.unwrap_or_default();
        }
        if ranges.contains(address.offset) {
            fenced.push(address);
        }
    }
    Ok(fenced)
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FenceRanges {
    pub volume: VolumeId,
    /// By write epoch, because a later one can use the same offsets after a recovery.
    pub ranges: Vec<(WriteEpoch, RangeSet)>,
}

impl Command for FenceRanges {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::RANGE_FENCES
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        for (write_epoch, ranges) in self.ranges {
            let key = (self.volume, write_epoch.0);
            let mut fenced = FENCED_RANGES.get(transaction, key)?.unwrap_or_default();
            fenced.extend(ranges.iter());
            FENCED_RANGES.put(transaction, key, &fenced)?;
        }
        Ok(())
    }
}
