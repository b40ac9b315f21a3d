//! Determines which ranges of an active slot are bad.
//!
//! Chains start and end at the edges of damaged ranges, and an honest helper reports a partial
//! record as damage. A false edge would therefore spread to every slot of the volume. So a damaged
//! range ends only where a record with a valid tag starts, or at the end of the requested range.

use std::ops::Range;
use std::time::Duration;

use clast_metadata::{FindingKind, MetadataError};
use clast_planner::RangeSet;
use clast_protocol::{AuditReport, MAX_DAMAGE_SEARCH_LENGTH, SlotError};
use clast_rpc::CallError;
use clast_runtime::audit::{AUDIT_TIMEOUT, AuditError, AuditSubject, audit_batch};
use clast_runtime::cluster::ClusterHandle;
use tokio::time::Instant;

use super::ObservedSlot;

/// After this many invalid proofs the bisection stops, and the rest of the range counts as damaged.
const MAX_INVALID_PROOF_COUNT: usize = 64;

/// The condition of a prefix of a range.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Inspection {
    /// The end of the prefix, which is a record boundary.
    pub end: u64,
    /// The parts of the prefix without a valid proof.
    pub damaged: RangeSet,
    /// The number of answers in which the node vouched for invalid records.
    invalid_proof_count: usize,
}

impl Inspection {
    /// Applies the audit of a prefix of `self.end..range_end`, and returns the length limit of the
    /// next audit.
    fn apply_audit(
        &mut self,
        result: Result<AuditReport, AuditError>,
        range_end: u64,
    ) -> Result<u64, AuditError> {
        self.invalid_proof_count +=
            usize::from(!matches!(result, Ok(_) | Err(AuditError::Call(_))));
        let bad_range = match result {
            Ok(report) => {
                report
                    .damaged
                    .into_iter()
                    .for_each(|range| self.damaged.insert(range));
                self.end = report.end;
                return Ok(u64::MAX);
            }
            Err(AuditError::InvalidProof {
                range,
                record_count,
            }) if self.invalid_proof_count < MAX_INVALID_PROOF_COUNT => {
                if record_count > 1 {
                    return Ok((range.end - range.start) / 2);
                }
                range
            }
            Err(AuditError::Call(error))
                if self.invalid_proof_count == 0
                    && !self.ends_in_long_damage()
                    && error != CallError::Remote(SlotError::NotFound) =>
            {
                return Err(error.into());
            }
            Err(_) => self.end..range_end,
        };
        self.end = bad_range.end;
        self.damaged.insert(bad_range);
        Ok(u64::MAX)
    }

    /// The search for the end of such a run can exceed any timeout. The rest of the range is then
    /// marked too, and a repair that needs it audits it again.
    fn ends_in_long_damage(&self) -> bool {
        let start = self.end.checked_sub(MAX_DAMAGE_SEARCH_LENGTH);
        start.is_some_and(|start| self.damaged.covers(&(start..self.end)))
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

/// Inspects at least the first `min_length` bytes of `range` through `audit`, which takes a range
/// and a length limit.
async fn inspect_records<F: Future<Output = Result<AuditReport, AuditError>>>(
    range: Range<u64>,
    min_length: u64,
    audit: impl Fn(Range<u64>, u64) -> F,
) -> Result<Inspection, AuditError> {
    let stop_offset = range.start.saturating_add(min_length.max(1));
    let mut inspection = Inspection {
        end: range.start,
        ..Inspection::default()
    };
    let mut length_limit = min_length;
    while !inspection.is_complete(stop_offset, range.end) {
        let start = inspection.end;
        let result = audit(start..range.end, length_limit).await;
        let max_length = inspection.apply_audit(result, range.end)?;
        length_limit = if inspection.end == start {
            max_length.min(length_limit / 2)
        } else {
            stop_offset.saturating_sub(inspection.end)
        };
    }
    Ok(inspection)
}

/// Audits at least the first `min_length` bytes of `range` within `timeout`, and commits nothing.
pub(crate) async fn inspect_file(
    cluster: &ClusterHandle,
    subject: &AuditSubject<'_>,
    range: Range<u64>,
    min_length: u64,
    timeout: Duration,
) -> Result<Inspection, AuditError> {
    let deadline = Instant::now() + timeout;
    let audit = |range, length_limit| async move {
        let timeout = AUDIT_TIMEOUT.min(deadline - Instant::now());
        let result = audit_batch(cluster, subject, range, length_limit, timeout).await;
        result.map(|(report, _)| report)
    };
    inspect_records(range, min_length, audit).await
}

impl ObservedSlot<'_> {
    /// Audits at least the first `min_length` bytes of `range`, both ends of which must be record
    /// boundaries, and commits any damage and finding. Returns `None` if the node gave no proof.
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
        let mut inspection = inspect_file(self.cluster, subject, range, min_length, timeout)
            .await
            .inspect_err(|error| tracing::debug!(node = node.name, %error, "audit failed"))
            .ok();
        if let Some(inspection) = &mut inspection {
            self.commit_inspection(inspection).await?;
        }
        Ok(inspection)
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

    async fn commit_inspection(&self, inspection: &mut Inspection) -> Result<(), MetadataError> {
        let (Some(first), Some(last)) = (
            inspection.damaged.iter().next(),
            inspection.damaged.iter().next_back(),
        ) else {
            return Ok(());
        };
        // A file that was replaced, or a range that was released, during the audit is not damage.
        let file = self.volume.get_slot_file(self.slot);
        let view = self.cluster.refresh_view().await?;
        let current = view
            .get_volume(file.volume)
            .map_or(self.volume, |volume| volume);
        inspection.truncate_at_release(&current.released);
        let known_damage = &self.volume.slots[self.slot.as_usize()].damaged;
        let mut new_ranges = Vec::from_iter(inspection.damaged.iter());
        new_ranges.retain(|range| {
            current.get_slot_file(self.slot) == file && !known_damage.covers(range)
        });
        let kind = match inspection.invalid_proof_count {
            0 if new_ranges.is_empty() => return Ok(()),
            0 => FindingKind::Damage,
            _ => FindingKind::ForgedProof,
        };
        self.record_finding(self.build_finding(kind, first.start..last.end))
            .await;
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
mod tests {
    use super::*;

    const RECORD_LENGTH: u64 = 1000;
    const SLOT_LENGTH: u64 = 1024 * RECORD_LENGTH;

    /// Inspects the first half of a slot in which `is_forged` selects the records with a bad tag.
    async fn inspect_forged_slot(is_forged: fn(u64) -> bool) -> Inspection {
        let audit = |range: Range<u64>, length_limit: u64| async move {
            let record_count = length_limit.max(1).div_ceil(RECORD_LENGTH);
            let range = range.start..range.start + record_count * RECORD_LENGTH;
            if (range.start / RECORD_LENGTH..range.end / RECORD_LENGTH).any(is_forged) {
                let record_count = record_count as usize;
                return Err(AuditError::InvalidProof {
                    range,
                    record_count,
                });
            }
            Ok(AuditReport {
                end: range.end,
                records: Vec::new(),
                damaged: Vec::new(),
            })
        };
        inspect_records(0..SLOT_LENGTH, SLOT_LENGTH / 2, audit)
            .await
            .unwrap()
    }

    #[tokio::test]
    async fn bisection_isolates_forged_records_within_its_budget() {
        let inspection = inspect_forged_slot(|index| [7, 8, 511].contains(&index)).await;
        assert_eq!(
            inspection.damaged,
            vec![(7000, 9000), (511_000, 512_000)].into()
        );
        assert_eq!(inspection.end, 513_000);

        let inspection = inspect_forged_slot(|index| index >= 100).await;
        assert_eq!(inspection.damaged, vec![(100_000, SLOT_LENGTH)].into());
        assert_eq!(inspection.invalid_proof_count, MAX_INVALID_PROOF_COUNT);
    }

    #[tokio::test]
    async fn a_damaged_range_cannot_end_inside_a_record() {
        let audit = |range: Range<u64>, _| async move {
            let damaged = 0..1500;
            match range.start {
                0 => Ok(AuditReport {
                    end: damaged.end,
                    records: Vec::new(),
                    damaged: vec![damaged],
                }),
                offset => Err(AuditError::InvalidLayout { offset }),
            }
        };
        let inspection = inspect_records(0..SLOT_LENGTH, RECORD_LENGTH, audit)
            .await
            .unwrap();
        assert_eq!(inspection.damaged, vec![(0, SLOT_LENGTH)].into());
    }

    #[test]
    fn live_records_after_a_concurrent_release_are_not_damage() {
        let mut inspection = Inspection {
            end: SLOT_LENGTH,
            damaged: vec![(1000, 2000), (5000, SLOT_LENGTH)].into(),
            invalid_proof_count: 0,
        };
        inspection.truncate_at_release(&vec![(2000, 3000), (5000, 9000)].into());
        assert_eq!(inspection.damaged, vec![(1000, 2000)].into());
        assert_eq!(inspection.end, 5000);
    }
}
