//! Examines and keeps the records that slot files have beyond the committed length of their volume.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use clast_codec::Matrix;
use clast_metadata::MetadataError;
use clast_objects::ManifestAssembler;
use clast_planner::{Node, NodeId, RangeSet, SlotFileId, Volume};
use clast_protocol::fragment::{Fragment, FragmentBasis};
use clast_protocol::record::{ChunkIdentity, ChunkKind};
use clast_protocol::{AuditReport, IoClass, Read, SlotHeader};
use clast_raft::GroupId;
use clast_rpc::{FormatVersion, Payload};
use clast_runtime::audit::{AuditError, AuditSubject, audit_batch, get_batch_length};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use crate::objects::get_record_range;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The part of a volume's files that follows its committed length.
pub(crate) struct Tail<'a> {
    pub volume: &'a Volume,
    /// The listed files that have such a part; at least as many as a chunk has symbols.
    pub files: Vec<(&'a Node, SlotHeader)>,
}

impl Tail<'_> {
    /// Returns whether the tail has the manifest copy of a key or a correction that its shard does not know.
    /// Each is reserved before it is copied (I8), and only a recovery of the shard withdraws a reservation.
    pub(super) async fn has_unknown_change(
        &self,
        cluster: &ClusterHandle,
    ) -> Result<bool, MetadataError> {
        let metadata = &cluster.metadata;
        let mut assembler = ManifestAssembler::new(cluster.keys.manifest_mac);
        let mut range = self.get_common_range(cluster.profile.symbol_count());
        while !range.is_empty() {
            let report = self.list_records(cluster, range.clone()).await?;
            range.start = report.end;
            for record in report.records {
                if record.kind != ChunkKind::ManifestCopy {
                    continue;
                }
                let chunk = self.read_chunk(cluster, &record).await.unwrap_or_default();
                for copy in assembler.add_chunk(&chunk).into_iter().flatten() {
                    let shard = metadata.compute_shard(&copy.manifest.bucket, &copy.manifest.key);
                    let shard_epoch = metadata.raft().get_recovery_epoch(GroupId::Catalog(shard));
                    let is_unknown = match metadata.get_key_state(copy.manifest.get_name()).await? {
                        None => copy.manifest.recovery_epoch >= shard_epoch,
                        Some(state) => {
                            state.manifest.content_hash == copy.manifest.content_hash
                                && state.lacks_exclusion(&copy.exclusion.unwrap_or_default())
                        }
                    };
                    if is_unknown {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }

    /// Commits the tail as unreferenced, if it precedes a cold start, after which the metadata may be
    /// an old copy. The sign of one is that more holders have restarted than failures explain.
    ///
    /// The kept range ends with the last decodable record that every holder may have received. Each
    /// slot lists the part that its file does not prove as damage (I2). Returns the holders that did
    /// not answer, without which nothing is kept and the tail must not be truncated.
    pub(super) async fn keep_records(
        &self,
        cluster: &ClusterHandle,
    ) -> Result<Vec<NodeId>, MetadataError> {
        let (profile, volume) = (cluster.profile, self.volume);
        let restart_count = self
            .files
            .iter()
            .filter(|(_, header)| !header.was_opened)
            .count();
        if restart_count <= profile.tolerance()
            || volume.owner.is_some()
            || cluster.rpc.get_active_format() < FormatVersion::KEPT_TAILS
        {
            return Ok(Vec::new());
        }
        let range = self.get_common_range(profile.slot_count() - self.count_later_files());
        let mut audits = Vec::new();
        for (node, header) in &self.files {
            let subject = AuditSubject::for_slot(volume, header.slot_file.slot, node);
            audits.push(find_proven_ranges(cluster, subject, range.clone()));
        }
        let mut proven = vec![RangeSet::default(); profile.slot_count()];
        let mut silent_holders = Vec::new();
        for (result, (node, header)) in join_all(audits).await.into_iter().zip(&self.files) {
            match result {
                Some(ranges) => proven[header.slot_file.slot.as_usize()] = ranges,
                None => silent_holders.push(node.id),
            }
        }
        if silent_holders.is_empty()
            && let Some(length) = find_decodable_end(&volume.matrix, &proven)
        {
            let kept = RangeSet::from(vec![(range.start, length)]);
            let damaged = (volume.iter_slots())
                .map(|(index, _)| (index, kept.difference(&proven[index.as_usize()])))
                .filter(|(_, ranges)| !ranges.is_empty());
            let damaged = BTreeMap::from_iter(damaged);
            let (byte_count, damaged_slot_count) = (kept.total_length(), damaged.len());
            cluster.metadata.keep_tail(volume, length, damaged).await?;
            tracing::info!(volume = %volume.id, byte_count, damaged_slot_count,
                "kept an uncommitted tail as unreferenced");
        }
        Ok(silent_holders)
    }

    /// Counts the current files that a repair or a move created after all that have the tail. A
    /// transfer ends at the committed length, so they do not show that the tail was unacknowledged.
    fn count_later_files(&self) -> usize {
        let ids = self.files.iter().map(|(_, header)| header.slot_file);
        // The files of a new volume have consecutive generations in slot order.
        let get_base = |id: SlotFileId| id.generation.0.wrapping_sub(id.slot.0.into());
        let oldest_base = ids.clone().min_by_key(|id| id.generation).map(get_base);
        let max_generation = ids.map(|id| id.generation).max();
        (self.volume.iter_slots())
            .map(|(index, _)| self.volume.get_slot_file(index))
            .filter(|&id| Some(id.generation) > max_generation && Some(get_base(id)) != oldest_base)
            .count()
    }

    /// Returns the part of the tail that at least `file_count` files cover.
    fn get_common_range(&self, file_count: usize) -> Range<u64> {
        let mut lengths = Vec::from_iter(self.files.iter().map(|(_, header)| header.length));
        lengths.sort_unstable();
        self.volume.committed_length..lengths.into_iter().nth_back(file_count - 1).unwrap_or(0)
    }

    /// Audits a prefix of `range` in one file after another, until one proves a record there or more
    /// than the tolerance have none.
    async fn list_records(
        &self,
        cluster: &ClusterHandle,
        range: Range<u64>,
    ) -> Result<AuditReport, MetadataError> {
        let id = self.volume.id;
        let mut result = Err(MetadataError::Unavailable(format!(
            "no holder of volume {id} answered the audit of range {range:?}"
        )));
        let (batch_length, mut empty_count) = (get_batch_length(cluster.profile), 0);
        for (node, header) in &self.files {
            let subject = AuditSubject::for_slot(self.volume, header.slot_file.slot, node);
            if header.length >= range.end
                && let Ok((report, _)) = audit_batch(
                    cluster,
                    &subject,
                    range.clone(),
                    batch_length,
                    REQUEST_TIMEOUT,
                )
                .await
            {
                if !report.records.is_empty() || empty_count == cluster.profile.tolerance() {
                    return Ok(report);
                }
                (result, empty_count) = (Ok(report), empty_count + 1);
            }
        }
        result
    }

    /// Decodes the chunk of `record`. The read path refuses a range that is not committed.
    async fn read_chunk(&self, cluster: &ClusterHandle, record: &ChunkIdentity) -> Option<Vec<u8>> {
        let range = get_record_range(cluster.profile, record.address);
        let mut reads = FuturesUnordered::new();
        for (node, header) in &self.files {
            let peer = get_peer(node);
            let request = Read {
                slot_file: header.slot_file,
                offset: range.start,
                length: range.end - range.start,
                class: IoClass::Repair,
            };
            reads.push(async move {
                let call = (cluster.rpc).call(&peer, &request, Payload::empty(), REQUEST_TIMEOUT);
                let fragment = Fragment::parse_record(cluster.profile, &call.await.ok()?.1).ok()?;
                let row = self.volume.matrix.row(request.slot_file.slot.as_usize());
                (fragment.record().identity() == record
                    && fragment.record().coefficients() == row
                    && cluster.has_valid_tag(fragment.record(), row))
                .then_some(fragment)
            });
        }
        let mut basis = None;
        while let Some(result) = reads.next().await {
            let Some(fragment) = result else { continue };
            let basis = basis.get_or_insert_with(|| FragmentBasis::new(fragment.clone()));
            basis.insert_fragment(fragment).ok()?;
            if basis.records().len() == cluster.profile.symbol_count() {
                return basis.decode_chunk().ok();
            }
        }
        None
    }
}

/// Returns the parts of `range` in which `subject` proves records, or `None` if an audit gets no answer.
async fn find_proven_ranges(
    cluster: &ClusterHandle,
    subject: AuditSubject<'_>,
    mut range: Range<u64>,
) -> Option<RangeSet> {
    let (profile, mut proven) = (cluster.profile, RangeSet::default());
    let length_limit = get_batch_length(profile);
    while !range.is_empty() {
        let audit = audit_batch(
            cluster,
            &subject,
            range.clone(),
            length_limit,
            REQUEST_TIMEOUT,
        );
        range.start = match audit.await {
            Ok((report, _)) => {
                let records = report.records.iter();
                proven.extend(records.map(|record| get_record_range(profile, record.address)));
                report.end
            }
            Err(AuditError::InvalidProof { range, .. }) => range.end,
            Err(AuditError::InvalidLayout { .. }) => break,
            Err(AuditError::Call(_)) => return None,
        };
    }
    Some(proven)
}

/// Returns the end of the last record for which the rows that have `proven` it have full rank.
fn find_decodable_end(matrix: &Matrix, proven: &[RangeSet]) -> Option<u64> {
    let ranges = proven.iter().flat_map(RangeSet::iter);
    let ends = BTreeSet::from_iter(ranges.map(|range| range.end));
    ends.into_iter().rfind(|&end| {
        let rows = (0..proven.len()).filter(|&row| proven[row].overlaps(&(end - 1..end)));
        matrix.is_decodable_from(rows)
    })
}
