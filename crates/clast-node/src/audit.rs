//! The prover's side of an audit.

use std::time::{Duration, Instant};

use clast_codec::{AuditProver, AuditSeed};
use clast_common::task::run_blocking;
use clast_protocol::record::Record;
use clast_protocol::{AuditReport, MAX_AUDIT_ENTRY_COUNT, SlotError};

use crate::store::{RecordScanner, ScanEntry};

/// The kernel is several times faster with this many inputs than with one.
const FOLD_RECORD_COUNT: usize = 8;
/// After this time an audit answers with its prefix, so that a busy disk does not cause a timeout.
const MAX_AUDIT_DURATION: Duration = Duration::from_secs(15);

/// Folds the valid records that start before `stop_offset`, and returns the report and the proof.
/// Without a `seed` the proof is empty.
pub async fn build_proof(
    mut scanner: RecordScanner,
    stop_offset: u64,
    seed: Option<&AuditSeed>,
) -> Result<(AuditReport, Vec<u8>), SlotError> {
    let start_time = Instant::now();
    let mut prover = seed.map(AuditProver::new);
    let mut report = AuditReport {
        end: scanner.position(),
        records: Vec::new(),
        damaged: Vec::new(),
        has_read_errors: false,
    };
    while report.end == scanner.position() && report.end < stop_offset {
        let records = extend_report(&mut report, scanner.read_entries(stop_offset).await?);
        if let Some(mut current) = prover {
            let folding = run_blocking(move || {
                for group in records.chunks(FOLD_RECORD_COUNT) {
                    fold_records(&mut current, group);
                }
                current
            });
            prover = Some(folding.await);
        }
        if start_time.elapsed() > MAX_AUDIT_DURATION {
            break;
        }
    }
    report.has_read_errors = (report.damaged.iter()).any(|range| scanner.has_read_errors(range));
    let proof = run_blocking(move || prover.map(AuditProver::finish)).await;
    Ok((report, proof.unwrap_or_default()))
}

/// Adds the longest prefix of `entries` that fits into `report`, and returns its records.
fn extend_report(report: &mut AuditReport, entries: Vec<ScanEntry>) -> Vec<Record> {
    let free_count = MAX_AUDIT_ENTRY_COUNT - report.records.len() - report.damaged.len();
    let mut records = Vec::new();
    for entry in entries.into_iter().take(free_count) {
        match entry {
            ScanEntry::Damaged(range) => {
                report.end = range.end;
                report.damaged.push(range);
            }
            ScanEntry::Record(record) => {
                // One proof cannot cover two tag keys.
                let identity = *record.identity();
                if report.records.first().unwrap_or(&identity).key_id != identity.key_id {
                    break;
                }
                report.end += record.length() as u64;
                report.records.push(identity);
                records.push(record);
            }
        }
    }
    records
}

pub fn fold_records(prover: &mut AuditProver, records: &[Record]) {
    let fragments = records
        .iter()
        .map(|record| (record.payload(), record.tag()));
    prover.add_records(&fragments.collect::<Vec<_>>());
}
