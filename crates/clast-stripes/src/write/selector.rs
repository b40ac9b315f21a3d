//! Chooses one of the active volumes for each stripe.
//!
//! New files go to the volumes in round-robin order, so the files of any few minutes cover all of
//! them. The later stripes of a file follow its first, so that it depends on few holders.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

use clast_metadata::StripeList;
use clast_planner::VolumeId;
use quick_cache::unsync::Cache;
use tokio::time::Instant;

/// Short files go to the same volume for at most this long, so that they share appends.
const MAX_BATCH_DURATION: Duration = Duration::from_secs(1);
const MAX_TRACKED_FILE_COUNT: usize = 1 << 16;

/// Identifies the stripes that should share a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FileId(u64);

impl FileId {
    /// Returns the same ID for equal values of `identity`.
    pub fn from_identity(identity: impl Hash) -> Self {
        Self(BuildHasherDefault::<DefaultHasher>::new().hash_one(identity))
    }

    /// Returns the ID for stripes that are copied from `source`.
    pub fn from_stripes(source: &StripeList) -> Self {
        let address = source
            .iter()
            .next()
            .map(|stripe| stripe.chunks()[0].address);
        Self::from_identity(address.map(|address| (address.volume, address.offset)))
    }

    pub(super) fn generate_random() -> Self {
        Self(rand::random())
    }
}

pub(super) struct VolumeSelector {
    /// The file bytes after which new files go to the next volume.
    max_batch_length: u64,
    current_index: usize,
    /// When the current volume got its first new file, and the length of those files' first stripes.
    batch: Option<(Instant, u64)>,
    file_volumes: Cache<FileId, VolumeId>,
}

impl VolumeSelector {
    pub fn new(max_batch_length: u64) -> Self {
        Self {
            max_batch_length,
            current_index: 0,
            batch: None,
            file_volumes: Cache::new(MAX_TRACKED_FILE_COUNT),
        }
    }

    /// Returns an index in the nonempty `volumes` for a stripe of `length` bytes. Short manifest
    /// copies and time indices have no `file_id`, and do not advance the round robin.
    pub fn select_volume(
        &mut self,
        volumes: &[VolumeId],
        file_id: Option<FileId>,
        length: u64,
    ) -> usize {
        let Some(file_id) = file_id else {
            return self.current_index % volumes.len();
        };
        let previous_volume = self.file_volumes.get(&file_id);
        if let Some(index) = volumes.iter().position(|id| Some(id) == previous_volume) {
            return index;
        }
        let finished_batch = self.batch.take_if(|(start_time, length)| {
            *length >= self.max_batch_length || start_time.elapsed() >= MAX_BATCH_DURATION
        });
        self.current_index += usize::from(finished_batch.is_some());
        self.current_index %= volumes.len();
        self.batch.get_or_insert((Instant::now(), 0)).1 += length;
        (self.file_volumes).insert(file_id, volumes[self.current_index]);
        self.current_index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOLUMES: [VolumeId; 3] = [VolumeId(1), VolumeId(2), VolumeId(3)];

    #[test]
    fn files_alternate_and_each_stays_in_its_volume_while_that_is_open() {
        let mut selector = VolumeSelector::new(100);
        let mut select_volume =
            |volumes, id: Option<u64>| selector.select_volume(volumes, id.map(FileId), 100);
        let ids = [Some(0), None, Some(1), Some(0), Some(2), None, Some(3)];
        let indices = ids.map(|id| select_volume(&VOLUMES[..], id));
        assert_eq!(indices, [0, 0, 1, 0, 2, 2, 0]);
        assert_eq!(
            [2, 2].map(|id| select_volume(&VOLUMES[..2], Some(id))),
            [1; 2]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn short_files_share_a_volume_until_either_limit() {
        let mut selector = VolumeSelector::new(100);
        let mut select_volume = |id| selector.select_volume(&VOLUMES, Some(FileId(id)), 40);
        assert_eq!([0, 1, 2, 3].map(&mut select_volume), [0, 0, 0, 1]);
        tokio::time::advance(MAX_BATCH_DURATION).await;
        assert_eq!(select_volume(4), 2);
    }
}
