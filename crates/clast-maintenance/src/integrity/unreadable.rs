//! Names the files that have a chunk in an undecodable range.
//!
//! That includes keys that a failed write has left pending. No listing shows them, but they keep their
//! ranges from being released until they are uploaded again.

use std::ops::Range;
use std::time::Duration;

use clast_metadata::{ClusterView, FileName, MAX_PAGE_LENGTH, MetadataError};
use clast_planner::VolumeId;
use clast_runtime::cluster::MAX_CONCURRENT_LOOKUP_COUNT;
use clast_waveform::ChannelReport;
use clast_waveform::ingest::load_index;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, timeout};

use super::IntegrityCommands;
use super::acknowledgement::{VolumeLoss, find_file_losses, find_manifest};
use super::lost_ranges::{LostSymbols, find_time_ranges, is_lost};

/// A page ends early after a file that takes it beyond this many ranges, or beyond this duration.
const MAX_PAGE_RANGE_COUNT: usize = 50_000;
const MAX_PAGE_DURATION: Duration = Duration::from_secs(10);
const INDEX_TIMEOUT: Duration = Duration::from_secs(10);

/// A file whose content or waveform index cannot be decoded in full.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnreadableFile {
    /// The bucket and the key.
    #[serde(flatten)]
    pub name: FileName,
    /// The lowest ID of a volume that cannot decode one of the file's chunks.
    pub volume: u64,
    /// Whether an operator has acknowledged the loss of all those chunks.
    #[serde(default)]
    pub is_acknowledged: bool,
    /// The bytes of the file that the usable slots cannot supply.
    #[serde(default)]
    pub byte_ranges: Vec<Range<u64>>,
    /// The times of each channel for which a query needs those bytes. `None` if the time index is
    /// unreadable.
    #[serde(default)]
    pub time_ranges: Option<Vec<ChannelReport>>,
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

impl IntegrityCommands {
    /// Examines one page of the files of the next undecodable volume after the position `start_after`.
    pub async fn list_unreadable_files(
        &self,
        start_after: UnreadableFileCursor,
    ) -> Result<UnreadableFilePage, MetadataError> {
        let cluster = &self.cluster;
        let view = &cluster.refresh_view().await?;
        let find_ranges = |id: VolumeId| VolumeLoss::new(cluster.profile, view, id).undecodable;
        for id in view.volumes().map(|volume| volume.id) {
            consume_budget().await;
            if id.0 < start_after.volume || find_ranges(id).is_empty() {
                continue;
            }
            let previous = (id.0 == start_after.volume).then_some(start_after.name);
            let previous = previous.unwrap_or_default();
            let mut names = (cluster.metadata.list_volume_files(id, previous.clone())).await?;
            for shard in 0..cluster.metadata.raft().get_catalog_shard_count() {
                let pending_names = cluster.metadata.list_pending_keys(shard).await?;
                names.extend(pending_names.into_iter().filter(|name| *name > previous));
            }
            names.sort_unstable();
            names.dedup();
            names.truncate(MAX_PAGE_LENGTH);
            let mut next = match names.get(MAX_PAGE_LENGTH - 1).cloned() {
                Some(name) => UnreadableFileCursor { name, volume: id.0 },
                None => UnreadableFileCursor {
                    name: FileName::default(),
                    volume: id.0 + 1,
                },
            };
            let symbols = &Mutex::new(LostSymbols::new(cluster.profile, view));
            let mut results = stream::iter(names)
                .map(|name| self.describe_loss(view, symbols, id, name))
                .buffered(MAX_CONCURRENT_LOOKUP_COUNT);
            let (mut files, mut range_count, start_time) = (Vec::new(), 0, Instant::now());
            while let Some(result) = results.try_next().await? {
                let Some(file) = result else { continue };
                range_count +=
                    file.byte_ranges.len() + file.time_ranges.as_ref().map_or(0, Vec::len);
                let name = file.name.clone();
                files.push(file);
                if range_count > MAX_PAGE_RANGE_COUNT || start_time.elapsed() > MAX_PAGE_DURATION {
                    next = UnreadableFileCursor { name, volume: id.0 };
                    break;
                }
            }
            return Ok(UnreadableFilePage {
                files,
                next: Some(next),
            });
        }
        Ok(UnreadableFilePage::default())
    }

    /// Reports the file `name` if `volume` is the first that cannot decode one of its chunks.
    async fn describe_loss(
        &self,
        view: &ClusterView,
        symbols: &Mutex<LostSymbols<'_>>,
        volume: VolumeId,
        name: FileName,
    ) -> Result<Option<UnreadableFile>, MetadataError> {
        let profile = self.cluster.profile;
        let Some(manifest) = find_manifest(&self.cluster, &name).await? else {
            return Ok(None);
        };
        let losses = find_file_losses(profile, view, &manifest);
        if losses.keys().next() != Some(&volume) {
            return Ok(None);
        }
        let byte_ranges = symbols.lock().find_byte_ranges(&manifest, &losses);
        let is_index_lost =
            (manifest.iter_attachment_chunks()).any(|chunk| is_lost(profile, &losses, &chunk));
        let index = if is_index_lost {
            None
        } else {
            let loading = load_index(&self.reader, &manifest.attachments, manifest.size);
            timeout(INDEX_TIMEOUT, loading)
                .await
                .ok()
                .and_then(Result::ok)
        };
        Ok(Some(UnreadableFile {
            name,
            volume: volume.0,
            is_acknowledged: losses.values().all(VolumeLoss::is_acknowledged),
            time_ranges: index.map(|index| find_time_ranges(&index, &byte_ranges)),
            byte_ranges: byte_ranges.iter().collect(),
        }))
    }
}
