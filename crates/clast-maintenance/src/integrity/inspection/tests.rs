use std::cell::Cell;

use clast_rpc::TransportError;

use super::*;

const RECORD_LENGTH: u64 = 1000;
const SLOT_LENGTH: u64 = 1024 * RECORD_LENGTH;

/// Answers an audit of a slot in which `is_forged` selects the records with a bad tag.
fn audit_forged_slot(
    is_forged: fn(u64) -> bool,
    range: Range<u64>,
    length_limit: u64,
) -> Result<AuditReport, AuditError> {
    let record_count = (length_limit.clamp(1, range.end - range.start)).div_ceil(RECORD_LENGTH);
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
        has_read_errors: false,
    })
}

fn report_damage(range: Range<u64>) -> Result<AuditReport, AuditError> {
    Ok(AuditReport {
        end: range.end,
        records: Vec::new(),
        damaged: vec![range],
        has_read_errors: false,
    })
}

fn report_timeout() -> Result<AuditReport, AuditError> {
    Err(CallError::OutcomeUnknown(TransportError::Timeout).into())
}

/// Inspects `min_length` bytes of an active slot of `length`. Also returns whether every call was answered.
async fn inspect_slot(
    length: u64,
    min_length: u64,
    audit: impl Fn(Range<u64>, u64) -> Result<AuditReport, AuditError>,
) -> (Inspection, bool) {
    let audit = |range, limit, _| std::future::ready(audit(range, limit));
    let mut inspection = inspect_records(0..length, min_length, AUDIT_TIMEOUT, audit).await;
    let is_answered = inspection.resolve_failure(length);
    (inspection, is_answered)
}

/// Returns the valid ranges of a whole file, and whether the rest is known to be invalid.
async fn find_valid_ranges(
    audit: impl Fn(Range<u64>, u64) -> Result<AuditReport, AuditError>,
) -> (RangeSet, bool) {
    let (ranges, mut valid_ranges) = (vec![(0, SLOT_LENGTH)].into(), RangeSet::default());
    let audit = |range, limit, _| std::future::ready(audit(range, limit));
    let result = visit_valid_records(&ranges, SLOT_LENGTH / 2, audit, |range| {
        valid_ranges.insert(range);
        ControlFlow::Continue(())
    });
    let is_complete = result.await.is_ok();
    (valid_ranges, is_complete)
}

#[tokio::test]
async fn bisection_isolates_forged_records_within_its_budget() {
    let inspect_forged_slot = async |is_forged: fn(u64) -> bool| {
        let audit = |range, limit| audit_forged_slot(is_forged, range, limit);
        inspect_slot(SLOT_LENGTH, SLOT_LENGTH / 2, audit).await.0
    };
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
    let audit = |range: Range<u64>, _| match range.start {
        0 => report_damage(0..1500),
        offset => Err(AuditError::InvalidLayout { offset }),
    };
    let (inspection, _) = inspect_slot(SLOT_LENGTH, RECORD_LENGTH, audit).await;
    assert_eq!(inspection.damaged, vec![(0, SLOT_LENGTH)].into());
}

#[tokio::test]
async fn a_failed_call_after_an_invalid_proof_condemns_no_other_record() {
    for failing_call_index in 0..12 {
        let call_count = Cell::new(0);
        let audit = |range, limit| {
            if call_count.replace(call_count.get() + 1) == failing_call_index {
                return report_timeout();
            }
            audit_forged_slot(|index| index == 0, range, limit)
        };
        let (inspection, is_answered) = inspect_slot(SLOT_LENGTH, SLOT_LENGTH / 2, audit).await;
        assert!(!inspection.damaged.overlaps(&(RECORD_LENGTH..SLOT_LENGTH)));
        assert!(!is_answered);

        call_count.set(0);
        let (_, is_complete) = find_valid_ranges(audit).await;
        assert!(!is_complete, "call {failing_call_index} was ignored");
    }
}

#[tokio::test]
async fn a_failed_call_after_long_damage_marks_nothing() {
    let audit = |range: Range<u64>, _| match range.start {
        0 => report_damage(0..MAX_DAMAGE_SEARCH_LENGTH),
        _ => report_timeout(),
    };
    let (inspection, is_answered) = inspect_slot(1 << 30, RECORD_LENGTH, audit).await;
    assert!(!is_answered && inspection.damaged.is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_search_for_the_end_of_long_damage_may_exceed_the_timeout() {
    let (damage_length, duration) = (16 * MAX_DAMAGE_SEARCH_LENGTH, AUDIT_TIMEOUT / 3);
    let audit = |range: Range<u64>, limit, timeout: Duration| async move {
        tokio::time::sleep(duration.min(timeout)).await;
        if timeout < duration {
            report_timeout()
        } else if range.start < damage_length {
            report_damage(range.start..range.start + MAX_DAMAGE_SEARCH_LENGTH)
        } else {
            audit_forged_slot(|_| false, range, limit)
        }
    };
    let inspection = inspect_records(0..2 * damage_length, 1, AUDIT_TIMEOUT, audit).await;
    assert!(inspection.failure.is_none());
    assert_eq!(inspection.damaged, vec![(0, damage_length)].into());
}

#[tokio::test]
async fn valid_records_after_any_number_of_forged_ones_are_found() {
    let is_forged = |index| index < 300 || (index < 600 && index % 2 == 0);
    let (valid_ranges, is_complete) =
        find_valid_ranges(|range, limit| audit_forged_slot(is_forged, range, limit)).await;
    let expected = (0..1024).filter(|&index| !is_forged(index));
    let expected = expected.map(|index| index * RECORD_LENGTH..(index + 1) * RECORD_LENGTH);
    assert_eq!((valid_ranges, is_complete), (expected.collect(), true));
}

#[test]
fn live_records_after_a_concurrent_release_are_not_damage() {
    let mut inspection = Inspection {
        end: SLOT_LENGTH,
        damaged: vec![(1000, 2000), (5000, SLOT_LENGTH)].into(),
        ..Inspection::default()
    };
    inspection.truncate_at_release(&vec![(2000, 3000), (5000, 9000)].into());
    assert_eq!(inspection.damaged, vec![(1000, 2000)].into());
    assert_eq!(inspection.end, 5000);
}
