//! Names the files that have a chunk in an undecodable range.
//!
//! That includes keys that a failed write has left pending. No listing shows them, but they keep their
//! ranges from being released until they are uploaded again.

use clast_metadata::{FileName, MAX_PAGE_LENGTH, Manifest, MetadataError};
use clast_planner::VolumeId;
use clast_planner::repair::find_undecodable_ranges;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::task::coop::consume_budget;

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
}

/// A part of the list of unreadable files, which is ordered by volume and name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnreadableFilePage {
    /// The files. There may be none although further pages follow.
    pub files: Vec<UnreadableFile>,
    /// The position after which the next page starts, or `None` at the end of the list.
    pub next: Option<UnreadableFile>,
}

impl Gateway {
    /// Examines one page of the files of the next undecodable volume after the position `start_after`.
    pub async fn list_unreadable_files(
        &self,
        start_after: UnreadableFile,
    ) -> Result<UnreadableFilePage, MetadataError> {
        let context = &self.context;
        let view = &context.cluster.refresh().await?;
        let find_ranges = |id: VolumeId| {
            let volume = view.get_volume(id);
            volume
                .map(|volume| find_undecodable_ranges(context.profile, view.topology(), volume))
                .unwrap_or_default()
        };
        let examine_file = |name: FileName| async move {
            let mut manifest = context.metadata.get_latest_manifest(name.clone()).await?;
            if manifest.is_none() {
                let state = context.metadata.get_key_state(name.clone()).await?;
                manifest = state.map(|state| state.manifest);
            }
            let chunks = manifest.iter().flat_map(Manifest::iter_chunks);
            let mut addresses = Vec::from_iter(chunks.map(|chunk| chunk.address));
            addresses.sort_unstable_by_key(|address| address.volume);
            let group = addresses
                .chunk_by(|left, right| left.volume == right.volume)
                .find(|group| {
                    let ranges = find_ranges(group[0].volume);
                    group.iter().any(|address| ranges.contains(address.offset))
                });
            Ok::<_, MetadataError>(group.map(|group| UnreadableFile {
                name,
                volume: group[0].volume.0,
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
                Some(name) => UnreadableFile { name, volume: id.0 },
                None => UnreadableFile {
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
