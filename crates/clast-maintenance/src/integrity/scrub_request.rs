//! Starts and cancels the scrubs that operators request.

use std::collections::BTreeMap;
use std::ops::Range;

use clast_metadata::{
    FileName, ListRequest, MAX_PAGE_LENGTH, MetadataError, ScrubRequest, ScrubScope,
};
use clast_objects::ObjectError;
use clast_planner::{RangeSet, VolumeId};
use clast_stripes::read::get_record_range;
use futures::{StreamExt, TryStreamExt, stream};

use super::report::ScrubTarget;
use super::{IntegrityCommands, ScrubReport, describe_scrub};

/// Bounds the duration of a request, which looks up every key under its prefix.
const MAX_PREFIX_KEY_COUNT: usize = 100_000;
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 64;
/// Bounds the log entry of a request. Beyond it, the closest ranges of each volume are joined.
const MAX_RANGE_COUNT: usize = 20_000;

/// Why a scrub was not started or cancelled.
#[derive(Debug, thiserror::Error)]
pub enum ScrubError {
    /// There is no such node or volume, or no key under the prefix.
    #[error("{0} does not exist")]
    NoSuchTarget(ScrubTarget),
    /// The prefix has too many keys.
    #[error(
        "more than {MAX_PREFIX_KEY_COUNT} keys start with {0}; give a longer prefix, or scrub all volumes"
    )]
    TooManyKeys(ScrubTarget),
    /// The request would end one with this other target.
    #[error("a scrub of {0} is running; wait for it, or run `clast scrub --cancel`")]
    OtherTarget(ScrubTarget),
    /// The catalog or the `cluster` group did not answer.
    #[error(transparent)]
    Object(#[from] ObjectError),
}

impl From<MetadataError> for ScrubError {
    fn from(error: MetadataError) -> Self {
        Self::Object(error.into())
    }
}

impl IntegrityCommands {
    /// Reports the progress of the scrub. The result is linearizable.
    pub async fn get_scrub_report(&self) -> Result<ScrubReport, MetadataError> {
        Ok(describe_scrub(
            &self.cluster,
            self.default_scrub_interval,
            &*self.cluster.refresh_view().await?,
        ))
    }

    /// Makes the gateways audit `target` from its start, without pacing. Only a request for all volumes
    /// replaces an unfinished one with another target.
    pub async fn request_scrub(&self, target: ScrubTarget) -> Result<ScrubReport, ScrubError> {
        let view = self.cluster.refresh_view().await?;
        let describe_absence = || ScrubError::NoSuchTarget(target.clone());
        let scope = match &target {
            ScrubTarget::All => None,
            ScrubTarget::Node(name) => Some(ScrubScope::Node {
                node: view
                    .topology()
                    .find_node(name)
                    .ok_or_else(describe_absence)?
                    .id,
                next_generation: view.next_generation(),
            }),
            ScrubTarget::Volume(id) => {
                let volume = view
                    .get_volume(VolumeId(*id))
                    .ok_or_else(describe_absence)?;
                Some(ScrubScope::Volume(volume.id))
            }
            ScrubTarget::Prefix(name) => Some(ScrubScope::Prefix {
                bucket: name.bucket.clone(),
                prefix: name.key.clone(),
                ranges: self.find_prefix_records(name).await?,
                recovery_epoch: view.next_generation().get_recovery_epoch(),
            }),
        };
        self.commit_scrub_request(&target, scope).await
    }

    /// Ends the unfinished request, if there is one. Unless `target` is all volumes, it must be that of
    /// the request. The periodic scrub continues.
    pub async fn cancel_scrub(&self, target: ScrubTarget) -> Result<ScrubReport, ScrubError> {
        self.commit_scrub_request(&target, Some(ScrubScope::Cancelled))
            .await
    }

    async fn commit_scrub_request(
        &self,
        target: &ScrubTarget,
        scope: Option<ScrubScope>,
    ) -> Result<ScrubReport, ScrubError> {
        let cluster = &self.cluster;
        let mut view = cluster.refresh_view().await?;
        loop {
            let report = describe_scrub(cluster, self.default_scrub_interval, &view);
            match report
                .target
                .clone()
                .filter(|_| report.pending_volume_count > 0)
            {
                Some(running) if ![&running, &ScrubTarget::All].contains(&target) => {
                    return Err(ScrubError::OtherTarget(running));
                }
                None if scope == Some(ScrubScope::Cancelled) => return Ok(report),
                _ => {}
            }
            let ids = view.volumes().map(|volume| volume.id);
            let request = ScrubRequest {
                number: view.scrub_request().number + 1,
                last_volume: ids
                    .max_by_key(|id| id.get_sequence_number())
                    .unwrap_or_default(),
                scope: scope.clone(),
            };
            cluster.metadata.request_scrub(request).await?;
            view = cluster.refresh_view().await?;
            // A concurrent request may have taken the number.
            if view.scrub_request().scope == scope {
                return Ok(describe_scrub(cluster, self.default_scrub_interval, &view));
            }
        }
    }

    /// Returns ranges that cover the content, time index and manifest copy of each file under `prefix`.
    async fn find_prefix_records(
        &self,
        prefix: &FileName,
    ) -> Result<BTreeMap<VolumeId, RangeSet>, ScrubError> {
        let (cluster, target) = (&self.cluster, ScrubTarget::Prefix(prefix.clone()));
        let mut request = ListRequest {
            bucket: prefix.bucket.clone(),
            prefix: prefix.key.clone(),
            limit: MAX_PAGE_LENGTH,
            ..ListRequest::default()
        };
        let mut names = Vec::new();
        loop {
            let listing = self.objects.list_objects(&request).await?;
            names.extend(
                (listing.items.iter()).map(|item| FileName::new(&prefix.bucket, &item.key)),
            );
            if names.len() > MAX_PREFIX_KEY_COUNT {
                return Err(ScrubError::TooManyKeys(target));
            }
            request.start_after = listing.next_marker;
            if request.start_after.is_none() {
                break;
            }
        }
        if names.is_empty() {
            return Err(ScrubError::NoSuchTarget(target));
        }
        cluster.refresh_view().await?;
        let mut states = stream::iter(names)
            .map(|name| async move { self.objects.load_state(&name).await })
            .buffered(MAX_CONCURRENT_LOOKUP_COUNT);
        let mut records = RecordRanges::default();
        while let Some(state) = states.try_next().await? {
            let view = cluster.get_view();
            for chunk in state.iter_chunks() {
                let (address, range) = (chunk.address, get_record_range(cluster.profile, &chunk));
                // After a recovery, an address beyond its write epoch may not be a record boundary.
                let committed = (view.get_volume(address.volume))
                    .and_then(|volume| volume.get_committed_range(address.write_epoch));
                if committed.is_some_and(|committed| committed.contains(&address.offset)) {
                    records.add_record(address.volume, range);
                }
            }
        }
        Ok(records.ranges)
    }
}

/// Covers records with a bounded number of ranges, whose ends are those of records.
#[derive(Default)]
struct RecordRanges {
    ranges: BTreeMap<VolumeId, RangeSet>,
    range_count: usize,
    /// Gaps up to this length have been filled.
    gap_length: u64,
}

impl RecordRanges {
    fn add_record(&mut self, volume: VolumeId, record: Range<u64>) {
        let ranges = self.ranges.entry(volume).or_default();
        self.range_count -= ranges.iter().count();
        ranges.insert(record);
        self.range_count += ranges.iter().count();
        while self.range_count > MAX_RANGE_COUNT + self.ranges.len() {
            self.range_count = 0;
            for ranges in self.ranges.values_mut() {
                let gaps = (ranges.iter().zip(ranges.iter().skip(1)))
                    .map(|(left, right)| left.end..right.start);
                let short_gaps =
                    Vec::from_iter(gaps.filter(|gap| gap.end - gap.start <= self.gap_length));
                ranges.extend(short_gaps);
                self.range_count += ranges.iter().count();
            }
            if self.range_count > MAX_RANGE_COUNT / 2 + self.ranges.len() {
                self.gap_length = 2 * self.gap_length + 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn excess_ranges_are_joined_across_the_shortest_gaps() {
        let mut records = RecordRanges::default();
        let volumes = (1..=MAX_RANGE_COUNT as u64 / 2).map(VolumeId);
        for offset in [0, 1_000_000, 20, 40] {
            for volume in volumes.clone() {
                records.add_record(volume, offset..offset + 10);
            }
        }
        let counts = records
            .ranges
            .values()
            .map(|ranges| ranges.iter().count() - 1);
        assert!(counts.sum::<usize>() <= MAX_RANGE_COUNT);
        for ranges in records.ranges.values() {
            assert!(ranges.covers(&(0..30)) && ranges.covers(&(40..50)));
            assert_eq!(ranges.iter().next_back(), Some(1_000_000..1_000_010));
        }
    }
}
