//! Examines and keeps the records that slot files have beyond the committed length of their volume.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use clast_codec::Matrix;
use clast_metadata::{ClusterView, Manifest, MetadataError};
use clast_objects::ManifestAssembler;
use clast_planner::{Node, NodeId, RangeSet, SlotFileId, Volume};
use clast_protocol::fragment::{Fragment, FragmentBasis};
use clast_protocol::record::{ChunkIdentity, ChunkKind};
use clast_protocol::{IoClass, Read, SlotHeader};
use clast_rpc::Payload;
use clast_runtime::audit::{AuditError, AuditSubject, audit_batch, get_batch_length};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use super::copies::{compare_with_shard, compare_with_volumes};
use crate::runs::get_record_range;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The part of a volume's files that follows its committed length.
pub(super) struct Tail<'a> {
    pub volume: &'a Volume,
    /// The listed slots that have such a part.
    pub files: Vec<(&'a Node, SlotHeader)>,
    /// Other files that have it, with which a lost history may have replaced slots, or which a repair has
    /// replaced since a finalization. Their rows are unknown.
    pub replacements: Vec<(&'a Node, SlotHeader)>,
}

/// What the manifest copies in a [`Tail`] show.
pub(super) enum TailVerdict {
    Consistent,
    /// One belongs to a closed shard, so it may be the only record of an acknowledged change.
    NeededByClosedShard,
    /// Has a description of the proof.
    LostHistory(String),
}

impl Tail<'_> {
    pub(super) fn iter_all_files(&self) -> impl Iterator<Item = &(&Node, SlotHeader)> {
        self.files.iter().chain(&self.replacements)
    }

    /// Compares the manifest copies in the tail with `view`, and with their shards unless those are
    /// among `closed_shards`.
    pub(super) async fn examine_copies(
        &self,
        cluster: &ClusterHandle,
        view: &ClusterView,
        closed_shards: &BTreeSet<u32>,
    ) -> Result<TailVerdict, MetadataError> {
        let mut assembler = ManifestAssembler::new(cluster.keys.manifest_mac);
        let decodable_length =
            find_common_length(self.iter_all_files(), cluster.profile.symbol_count());
        let mut range = self.volume.committed_length..decodable_length;
        let mut verdict = TailVerdict::Consistent;
        while !range.is_empty() {
            let (records, end) = self.list_records(cluster, range.clone()).await?;
            range.start = end;
            for record in records {
                if record.kind != ChunkKind::ManifestCopy {
                    continue;
                }
                let chunk = self.read_chunk(cluster, &record).await?.unwrap_or_default();
                for copy in assembler.add_chunk(&chunk).into_iter().flatten() {
                    let Manifest { bucket, key, .. } = &copy.manifest;
                    let mut proof = compare_with_volumes(cluster, view, &copy.manifest);
                    if proof.is_some() {
                        // The volume may have been reopened, and this copy written, after `view`.
                        let later_view = cluster.refresh_view().await?;
                        proof = compare_with_volumes(cluster, &later_view, &copy.manifest);
                    }
                    if closed_shards.contains(&cluster.metadata.compute_shard(bucket, key)) {
                        verdict = TailVerdict::NeededByClosedShard;
                    } else if proof.is_none() {
                        proof = compare_with_shard(cluster, &copy).await?;
                    }
                    if let Some(proof) = proof {
                        return Ok(TailVerdict::LostHistory(proof));
                    }
                }
            }
        }
        Ok(verdict)
    }

    /// Returns whether the files, of which there must be one, have a manifest copy in the tail or fail
    /// their audit.
    pub(super) async fn may_have_copy(&self, cluster: &ClusterHandle) -> bool {
        let mut range = self.get_common_range(1);
        while !range.is_empty() {
            let Ok((records, end)) = self.list_records(cluster, range.clone()).await else {
                return true;
            };
            if (records.iter()).any(|record| record.kind == ChunkKind::ManifestCopy) {
                return true;
            }
            range.start = end;
        }
        false
    }

    /// Commits the tail as unreferenced, if it precedes a cold start, after which the metadata may be
    /// an old copy. The sign of one is that more holders have restarted than failures explain.
    ///
    /// Only the records that every holder may have received are kept. See [`Self::commit_records`].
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
        if restart_count <= profile.tolerance() || volume.owner.is_some() {
            return Ok(Vec::new());
        }
        self.commit_records(cluster, volume.slots.len() - self.count_later_files())
            .await
    }

    /// Commits the tail as unreferenced, up to the last decodable record that `file_count` files cover.
    ///
    /// Each slot lists the part that its file does not prove as damage (I2). Returns the holders that
    /// did not answer, without which nothing is kept and the tail must not be truncated.
    pub(super) async fn commit_records(
        &self,
        cluster: &ClusterHandle,
        file_count: usize,
    ) -> Result<Vec<NodeId>, MetadataError> {
        let volume = self.volume;
        let range = self.get_common_range(file_count);
        let mut audits = Vec::new();
        for (node, header) in &self.files {
            let subject = AuditSubject::for_slot(volume, header.slot_file.slot, node);
            audits.push(find_proven_ranges(cluster, subject, range.clone()));
        }
        let mut proven = vec![RangeSet::default(); volume.slots.len()];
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
        self.volume.committed_length..find_common_length(self.files.iter(), file_count)
    }

    /// Returns the records in a prefix of `range`, and the end of that prefix. Audits one file after
    /// another, until every offset has a proven record or more files than the tolerance lack one.
    async fn list_records(
        &self,
        cluster: &ClusterHandle,
        range: Range<u64>,
    ) -> Result<(Vec<ChunkIdentity>, u64), MetadataError> {
        let profile = cluster.profile;
        let mut files = Vec::from_iter(
            (self.iter_all_files()).filter(|(_, header)| header.length > range.start),
        );
        files.sort_by_key(|(_, header)| Reverse(header.length.min(range.end)));
        let (mut records, mut proven) = (BTreeMap::new(), RangeSet::default());
        let (mut end, mut answer_count, mut has_silent_holder) = (range.end, 0, false);
        let mut is_complete = false;
        for (node, header) in files {
            // The audit of a replacement passes only if it has the row of its slot.
            let subject = AuditSubject {
                slot_file: header.slot_file,
                ..AuditSubject::for_slot(self.volume, header.slot_file.slot, node)
            };
            let audited_range = range.start..range.end.min(header.length);
            let audit = audit_batch(
                cluster,
                &subject,
                audited_range,
                get_batch_length(profile),
                REQUEST_TIMEOUT,
            );
            let report = match audit.await {
                Ok((report, _)) => report,
                Err(error) => {
                    has_silent_holder |= matches!(error, AuditError::Call(_));
                    continue;
                }
            };
            (end, answer_count) = (end.min(report.end), answer_count + 1);
            for record in report.records {
                proven.insert(get_record_range(profile, record.address));
                records.entry(record.address.offset).or_insert(record);
            }
            is_complete = proven.covers(&(range.start..end)) || answer_count > profile.tolerance();
            if is_complete {
                break;
            }
        }
        if !is_complete && (answer_count == 0 || has_silent_holder) {
            return Err(MetadataError::Unavailable(format!(
                "too few holders of volume {} answered the audit of range {range:?}",
                self.volume.id
            )));
        }
        records.retain(|&offset, _| offset < end);
        // A damaged range can end inside a record that another file has proven.
        let record_ends = records
            .values()
            .map(|record| get_record_range(profile, record.address).end);
        let end = record_ends.fold(end, u64::max);
        Ok((records.into_values().collect(), end))
    }

    /// Decodes the chunk of `record`, or returns `None` if the files have too few of its fragments.
    /// Fails if that depends on a failed read. The read path refuses a range that is not committed.
    async fn read_chunk(
        &self,
        cluster: &ClusterHandle,
        record: &ChunkIdentity,
    ) -> Result<Option<Vec<u8>>, MetadataError> {
        let (range, matrix) = (
            get_record_range(cluster.profile, record.address),
            &self.volume.matrix,
        );
        let mut reads = FuturesUnordered::new();
        for (position, (node, header)) in self.iter_all_files().enumerate() {
            let is_replacement = position >= self.files.len();
            if header.length < range.end {
                continue;
            }
            let peer = get_peer(node);
            let request = Read {
                slot_file: header.slot_file,
                offset: range.start,
                length: range.end - range.start,
                class: IoClass::Repair,
            };
            reads.push(async move {
                let call = (cluster.rpc).call(&peer, &request, Payload::empty(), REQUEST_TIMEOUT);
                (
                    request.slot_file.slot.as_usize(),
                    is_replacement,
                    call.await,
                )
            });
        }
        // The rows that the files have shown or may have. That of an unread replacement is unknown.
        let (mut basis, mut possible_rows) = (None, Vec::new());
        while let Some((index, is_replacement, result)) = reads.next().await {
            let Ok((_, bytes)) = result else {
                possible_rows.push((!is_replacement).then(|| matrix.row(index).to_vec()));
                continue;
            };
            if let Ok(fragment) = Fragment::parse_record(cluster.profile, &bytes)
                && fragment.record().identity() == record
                && let row = fragment.record().coefficients()
                // Zero payloads and tags are valid for the zero row.
                && (row == matrix.row(index) || (is_replacement && row.iter().any(|&weight| weight != 0)))
                && cluster.has_valid_tag(fragment.record(), row)
            {
                possible_rows.push(Some(row.to_vec()));
                let basis = basis.get_or_insert_with(|| FragmentBasis::new(fragment.clone()));
                if basis.insert_fragment(fragment).is_ok()
                    && basis.records().len() == cluster.profile.symbol_count()
                {
                    return Ok(basis.decode_chunk().ok());
                }
            }
        }
        if may_have_full_rank(&possible_rows, cluster.profile.symbol_count()) {
            return Err(MetadataError::Unavailable(format!(
                "too few holders of volume {} answered the read of range {range:?}",
                self.volume.id
            )));
        }
        Ok(None)
    }
}

/// Returns whether `rows` can have the rank `column_count`, where `None` stands for any row.
fn may_have_full_rank(rows: &[Option<Vec<u8>>], column_count: usize) -> bool {
    let known_rank = Matrix::from_rows(column_count, rows.iter().flatten()).compute_rank();
    known_rank + rows.iter().filter(|row| row.is_none()).count() >= column_count
}

/// Returns the greatest length that at least `file_count` of `files` have, or 0.
fn find_common_length<'a>(
    files: impl Iterator<Item = &'a (&'a Node, SlotHeader)>,
    file_count: usize,
) -> u64 {
    let mut lengths = Vec::from_iter(files.map(|(_, header)| header.length));
    lengths.sort_unstable();
    lengths.into_iter().nth_back(file_count - 1).unwrap_or(0)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_row_may_add_one_to_the_rank() {
        let (first, second) = (Some(vec![1, 0, 0]), Some(vec![7, 1, 0]));
        for (rows, expected) in [
            (
                vec![first.clone(), second.clone(), Some(vec![0, 0, 1])],
                true,
            ),
            (vec![first.clone(), second.clone(), None], true),
            (vec![first.clone(), second, Some(vec![0, 1, 0])], false),
            (vec![first.clone(), first, None], false),
            (Vec::new(), false),
        ] {
            assert_eq!(may_have_full_rank(&rows, 3), expected, "{rows:?}");
        }
    }
}
