//! Names the files that have a chunk in an undecodable range.
//!
//! That includes keys that a failed write has left pending. No listing shows them, but they keep their
//! ranges from being released until they are uploaded again.

use clast_metadata::{FileName, MAX_PAGE_LENGTH, MetadataError};
use clast_planner::VolumeId;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::task::coop::consume_budget;

use super::acknowledgement::{VolumeLoss, find_file_losses, find_manifest};
use crate::Gateway;

/// The number of manifests that one scan holds in memory.
pub(crate) const MAX_CONCURRENT_LOOKUP_COUNT: usize = 16;

/// A file whose content or waveform index cannot be decoded in full.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreadableFile {
    /// The bucket and the key.
    #[serde(flatten)]
    pub name: FileName,
    /// The lowest ID of a volume that cannot decode one of the file's chunks.
    pub volume: u64,
    /// Whether an operator has acknowledged the loss of all those chunks.
    #[serde(default)]
    pub is_acknowledged: bool,
}

/// A position in the list of unreadable files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnreadableFileCursor {
    /// The last examined file of `volume`.
    #[serde(flatten)]
    pub name: FileName,
    /// The volume ID.
    pub volume: u64,
}

/// A part of the list of unreadable files, which is ordered by volume and name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnreadableFilePage {
    /// The files. There may be none although further pages follow.
    pub files: Vec<UnreadableFile>,
    /// The position after which the next page starts, or `None` at the end of the list.
    pub next: Option<UnreadableFileCursor>,
}

impl Gateway {
    /// Examines one page of the files of the next undecodable volume after the position `start_after`.
    pub async fn list_unreadable_files(
        &self,
        start_after: UnreadableFileCursor,
    ) -> Result<UnreadableFilePage, MetadataError> {
        let context = &self.context;
        let view = &context.cluster.refresh().await?;
        let find_ranges = |id: VolumeId| VolumeLoss::new(context.profile, view, id).undecodable;
        let examine_file = |name: FileName| async move {
            let losses = (find_manifest(context, &name).await?)
                .map(|manifest| find_file_losses(context.profile, view, &manifest))
                .unwrap_or_default();
            Ok::<_, MetadataError>(losses.keys().next().map(|id| UnreadableFile {
                name,
                volume: id.0,
                is_acknowledged: losses.values().all(VolumeLoss::is_acknowledged),
            }))
        };
        for id in view.volumes().map(|volume| volume.id) {
            consume_budget().await;
            if id.0 < start_after.volume || find_ranges(id).is_empty() {
                continue;
            }
            let previous = (id.0 == start_after.volume).then_some(start_after.name);
            let previous = previous.unwrap_or_default();
            let mut names = (context.metadata.list_volume_files(id, previous.clone())).await?;
            for shard in 0..context.metadata.raft().get_catalog_shard_count() {
                let pending_names = context.metadata.list_pending_keys(shard).await?;
                names.extend(pending_names.into_iter().filter(|name| *name > previous));
            }
            names.sort_unstable();
            names.dedup();
            names.truncate(MAX_PAGE_LENGTH);
            let next = match names.get(MAX_PAGE_LENGTH - 1).cloned() {
                Some(name) => UnreadableFileCursor { name, volume: id.0 },
                None => UnreadableFileCursor {
                    name: FileName::default(),
                    volume: id.0 + 1,
                },
            };
            let files: Vec<_> = stream::iter(names)
                .map(examine_file)
                .buffered(MAX_CONCURRENT_LOOKUP_COUNT)
                .try_collect()
                .await?;
            let files = files
                .into_iter()
                .flatten()
                .filter(|file| file.volume == id.0);
            return Ok(UnreadableFilePage {
                files: files.collect(),
                next: Some(next),
            });
        }
        Ok(UnreadableFilePage::default())
    }
}
