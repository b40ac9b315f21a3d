//! Determines which ranges of an active slot are bad.
//!
//! Chains start and end at the edges of damaged ranges, and an honest helper reports a partial
//! record as damage. A false edge would therefore spread to every slot of the volume. So a damaged
//! range ends only where a record with a valid tag starts, or at the end of the requested range.
//!
//! A call that fails says nothing about the bytes, so it only ends the inspection.

use std::ops::{ControlFlow, Range};
use std::time::Duration;

use clast_metadata::{FindingKind, MetadataError};
use clast_planner::RangeSet;
use clast_protocol::{AuditReport, MAX_DAMAGE_SEARCH_LENGTH, SlotError};
use clast_rpc::CallError;
use clast_runtime::audit::{
    AUDIT_TIMEOUT, AuditError, AuditSubject, audit_batch, get_batch_length,
};
use clast_runtime::cluster::ClusterHandle;
use tokio::time::Instant;

use super::ObservedSlot;

/// After this many invalid proofs an inspection ends.
const MAX_INVALID_PROOF_COUNT: usize = 64;
/// Lets a hard disk search a whole slot for the end of one run of damage.
const SEARCH_TIMEOUT: Duration = Duration::from_hours(4);
/// The timeout restarts after this much progress, because a run of damage can have any length.
const TIMEOUT_RENEWAL_LENGTH: u64 = MAX_DAMAGE_SEARCH_LENGTH / 2;

/// The condition of a prefix of a range.
#[derive(Debug, Default)]
pub(crate) struct Inspection {
    /// The end of the prefix. It is a record boundary unless `failure` is set.
    pub end: u64,
    /// The parts of the prefix without a valid proof.
    pub damaged: RangeSet,
    /// Whether the node's disk failed to read a part of `damaged`.
    has_read_errors: bool,
    /// The number of answers in which the node vouched for invalid records.
    invalid_proof_count: usize,
    /// Why the inspection ended early. Nothing is known about the bytes from `end` on.
    failure: Option<AuditError>,
}

impl Inspection {
    /// Applies the audit of the bytes from `self.end` on, and returns the highest length limit of
    /// the next audit.
    fn apply_audit(&mut self, result: Result<AuditReport, AuditError>) -> u64 {
        self.invalid_proof_count +=
            usize::from(!matches!(result, Ok(_) | Err(AuditError::Call(_))));
        match result {
            Ok(report) => {
                self.damaged.extend(report.damaged);
                self.has_read_errors |= report.has_read_errors;
                self.end = report.end;
                u64::MAX
            }
            Err(AuditError::InvalidProof {
                range,
                record_count,
            }) if self.invalid_proof_count < MAX_INVALID_PROOF_COUNT => {
                if record_count > 1 {
                    return (range.end - range.start) / 2;
                }
                self.end = range.end;
                self.damaged.insert(range);
                // Invalid records come in runs, and each would otherwise need a bisection.
                0
            }
            Err(error) => {
                self.failure = Some(error);
                0
            }
        }
    }

    /// Makes the prefix of an active slot end at a record boundary. Returns whether the node gave
    /// every answer that the inspection needed.
    ///
    /// The rest of the range counts as damaged only if the node has denied having the file, or has
    /// lied about it. Such a mark destroys nothing, and a repair that needs the range audits it again.
    fn resolve_failure(&mut self, range_end: u64) -> bool {
        match self.failure.take() {
            None => true,
            Some(AuditError::Call(error)) if error != CallError::Remote(SlotError::NotFound) => {
                tracing::debug!(%error, "audit failed");
                let last_range = self.damaged.iter().next_back();
                if let Some(range) = last_range.filter(|range| range.end == self.end) {
                    self.end = range.start;
                    self.damaged.remove(range);
                }
                false
            }
            Some(_) => {
                self.damaged.insert(self.end..range_end);
                self.end = range_end;
                true
            }
        }
    }

    /// Ends the prefix before the first damaged range that overlaps `released`.
    ///
    /// A holder reports deallocated records as damage, and one of version 0.2.0 after a long run of
    /// them also the rest of the requested range. No part of such a range is evidence of damage.
    fn truncate_at_release(&mut self, released: &RangeSet) {
        let overlapping = self.damaged.iter().find(|range| released.overlaps(range));
        if let Some(range) = overlapping {
            self.damaged.remove(range.start..self.end);
            self.end = range.start;
        }
    }

    fn is_complete(&self, stop_offset: u64, range_end: u64) -> bool {
        self.end >= range_end || (self.end >= stop_offset && !self.damaged.contains(self.end - 1))
    }
}

/// Inspects at least the first `min_length` bytes of `range` through `audit`, which takes a range,
/// a length limit and a timeout.
async fn inspect_records<F: Future<Output = Result<AuditReport, AuditError>>>(
    range: Range<u64>,
    min_length: u64,
    timeout: Duration,
    audit: impl Fn(Range<u64>, u64, Duration) -> F,
) -> Inspection {
    let stop_offset = range.start.saturating_add(min_length.max(1));
    let mut inspection = Inspection {
        end: range.start,
        ..Inspection::default()
    };
    let (mut deadline, mut renewal_offset) = (Instant::now() + timeout, range.start);
    let mut length_limit = min_length;
    while inspection.failure.is_none() && !inspection.is_complete(stop_offset, range.end) {
        let start = inspection.end;
        if start - renewal_offset >= TIMEOUT_RENEWAL_LENGTH {
            (deadline, renewal_offset) = (Instant::now() + timeout, start);
        }
        let call_timeout = AUDIT_TIMEOUT.min(deadline - Instant::now());
        let result = audit(start..range.end, length_limit, call_timeout).await;
        let max_length = inspection.apply_audit(result);
        length_limit = max_length.min(if inspection.end == start {
            length_limit / 2
        } else {
            stop_offset.saturating_sub(inspection.end)
        });
    }
    inspection
}

/// Passes the valid parts of `ranges` to `visit` in ascending order, until it returns `Break`. After
/// an error, nothing is known about the rest.
async fn visit_valid_records<F: Future<Output = Result<AuditReport, AuditError>>>(
    ranges: &RangeSet,
    batch_length: u64,
    audit: impl Fn(Range<u64>, u64, Duration) -> F,
    mut visit: impl FnMut(Range<u64>) -> ControlFlow<()>,
) -> Result<(), AuditError> {
    let mut result = Ok(());
    for mut range in ranges.iter() {
        while !range.is_empty() {
            let inspection =
                inspect_records(range.clone(), batch_length, SEARCH_TIMEOUT, &audit).await;
            let valid_ranges = inspection.damaged.find_gaps(range.start..inspection.end);
            if valid_ranges.into_iter().try_for_each(&mut visit).is_break() {
                return Ok(());
            }
            match inspection.failure {
                // Valid records may follow any number of invalid ones.
                Some(AuditError::InvalidProof { .. }) if inspection.end > range.start => {}
                Some(error) => return Err(error),
                None => {}
            }
            // The sectors may be readable later, and valid records may follow them.
            if inspection.has_read_errors {
                result = Err(CallError::Remote(SlotError::Unreadable).into());
            }
            range.start = inspection.end;
        }
    }
    result
}

async fn request_report(
    cluster: &ClusterHandle,
    subject: &AuditSubject<'_>,
    range: Range<u64>,
    length_limit: u64,
    timeout: Duration,
) -> Result<AuditReport, AuditError> {
    let result = audit_batch(cluster, subject, range, length_limit, timeout).await;
    result.map(|(report, _)| report)
}

/// Audits `ranges` of any file, and commits nothing. Passes their valid parts to `visit` in ascending
/// order, until it returns `Break`. After an error, nothing is known about the rest.
pub(crate) async fn visit_valid_ranges(
    cluster: &ClusterHandle,
    subject: &AuditSubject<'_>,
    ranges: &RangeSet,
    visit: impl FnMut(Range<u64>) -> ControlFlow<()>,
) -> Result<(), AuditError> {
    let audit = |range, limit, timeout| request_report(cluster, subject, range, limit, timeout);
    visit_valid_records(ranges, get_batch_length(cluster.profile), audit, visit).await
}

impl ObservedSlot<'_> {
    /// Audits at least the first `min_length` bytes of `range`, both ends of which must be record
    /// boundaries, and commits any damage and finding. Returns `None` if a call failed.
    ///
    /// A concurrent release shortens the inspected prefix, possibly to nothing.
    pub async fn inspect_range(
        self,
        range: Range<u64>,
        min_length: u64,
        timeout: Duration,
    ) -> Result<Option<Inspection>, MetadataError> {
        let index = self.slot.as_usize();
        let Some(node) = self.view.topology().get_node(self.volume.slots[index].node) else {
            return Ok(None);
        };
        let subject = &AuditSubject {
            class: self.class,
            ..AuditSubject::for_slot(self.volume, self.slot, node)
        };
        let audit =
            |range, limit, timeout| request_report(self.cluster, subject, range, limit, timeout);
        let mut inspection = inspect_records(range.clone(), min_length, timeout, audit).await;
        let is_answered = inspection.resolve_failure(range.end);
        self.commit_inspection(&mut inspection, range).await?;
        Ok(is_answered.then_some(inspection))
    }

    /// Like [`Self::inspect_range`], but does not read what the volume table lists as damaged. The
    /// prefix ends at the first edge of such a range.
    pub async fn inspect_unmarked_range(
        self,
        range: Range<u64>,
        min_length: u64,
        timeout: Duration,
    ) -> Result<Option<Inspection>, MetadataError> {
        let gaps = self.volume.slots[self.slot.as_usize()]
            .damaged
            .find_gaps(range.clone());
        let unmarked = gaps.into_iter().next().unwrap_or(range.end..range.end);
        if unmarked.start == range.start {
            return self.inspect_range(unmarked, min_length, timeout).await;
        }
        let mut inspection = Inspection {
            end: unmarked.start,
            ..Inspection::default()
        };
        inspection.damaged.insert(range.start..unmarked.start);
        Ok(Some(inspection))
    }

    async fn commit_inspection(
        &self,
        inspection: &mut Inspection,
        range: Range<u64>,
    ) -> Result<(), MetadataError> {
        let damaged = &inspection.damaged;
        let hull = match damaged.iter().next().zip(damaged.iter().next_back()) {
            Some((first, last)) => first.start..last.end,
            None if inspection.invalid_proof_count > 0 => range,
            None => return Ok(()),
        };
        // A file that was replaced or deleted, or a range that was released, during the audit is
        // not damage.
        let file = self.volume.get_slot_file(self.slot);
        let view = self.cluster.refresh_view().await?;
        let current = view.get_volume(file.volume);
        if let Some(current) = current {
            inspection.truncate_at_release(&current.released);
        }
        let is_current = current.is_some_and(|current| current.get_slot_file(self.slot) == file);
        let known_damage = &self.volume.slots[self.slot.as_usize()].damaged;
        let mut new_ranges = Vec::from_iter(inspection.damaged.iter());
        new_ranges.retain(|range| is_current && !known_damage.covers(range));
        let kind = match inspection.invalid_proof_count {
            0 if new_ranges.is_empty() => return Ok(()),
            0 => FindingKind::Damage,
            _ => FindingKind::ForgedProof,
        };
        self.record_finding(self.build_finding(kind, hull)).await;
        for range in new_ranges {
            self.cluster
                .metadata
                .mark_range_damaged(file, range)
                .await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
