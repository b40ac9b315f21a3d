//! An index of the files that have a chunk in each volume, so that naming the files at risk does
//! not scan the catalog.

use std::collections::BTreeSet;

use clast_planner::VolumeId;
use clast_raft::{ReadView, Transaction};
use clast_rpc::Identity;
use serde::{Deserialize, Serialize};

use super::release::ChunkSet;
use super::schema::VOLUME_FILES;
use crate::error::Outcome;
use crate::request::Query;
use crate::{MAX_PAGE_LENGTH, Manifest};

/// The name of a file. Names sort as the index does.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileName {
    /// The bucket's name.
    pub bucket: String,
    /// The object's key.
    pub key: String,
}

impl FileName {
    /// Names `key` in `bucket`.
    pub fn new(bucket: &str, key: &str) -> Self {
        Self {
            bucket: bucket.to_owned(),
            key: key.to_owned(),
        }
    }
}

/// Indexes `manifest` instead of the key's `previous` one.
pub(super) fn index_volumes(
    transaction: &mut Transaction,
    previous: Option<&Manifest>,
    manifest: &Manifest,
) -> Outcome<()> {
    let name = manifest.get_name();
    let collect_volumes = |manifest: &Manifest| {
        BTreeSet::from_iter(manifest.iter_addresses().map(|address| address.volume))
    };
    for volume in previous.into_iter().flat_map(collect_volumes) {
        VOLUME_FILES.delete(transaction, (volume, &name))?;
    }
    for volume in collect_volumes(manifest) {
        VOLUME_FILES.put(transaction, (volume, &name), &name)?;
    }
    Ok(())
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListVolumeFiles {
    pub volume: VolumeId,
    pub start_after: FileName,
}

impl Query for ListVolumeFiles {
    type Response = Vec<FileName>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<FileName>> {
        let FileName { bucket, key } = self.start_after;
        VOLUME_FILES.scan_page(view, self.volume, ((bucket, key), 0_u8), MAX_PAGE_LENGTH)
    }
}
