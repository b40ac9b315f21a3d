//! The prover's side of an audit.

use clast_codec::{AuditProver, AuditSeed};

use crate::protocol::{AuditReport, MAX_AUDIT_ENTRY_COUNT, SlotError};
use crate::record::Record;
use crate::store::{RecordScanner, ScanEntry};

/// The kernel is several times faster with this many inputs than with one.
const FOLD_RECORD_COUNT: usize = 8;

/// Folds the valid records that start before `stop_offset`, and returns the report and the proof.
/// Without a `seed` the proof is empty. Blocks.
pub fn build_proof(
    mut scanner: RecordScanner,
    stop_offset: u64,
    seed: Option<&AuditSeed>,
) -> Result<(AuditReport, Vec<u8>), SlotError> {
    let mut prover = seed.map(AuditProver::new);
    let (mut records, mut damaged, mut unfolded) = (Vec::new(), Vec::new(), Vec::new());
    let (mut key_id, mut key_change_offset) = (None, None);
    while records.len() + damaged.len() < MAX_AUDIT_ENTRY_COUNT
        && let Some(entry) = scanner.read_entry(stop_offset)?
    {
        match entry {
            ScanEntry::Damaged(range) => damaged.push(range),
            ScanEntry::Record(record) => {
                // One proof cannot cover two tag keys.
                let identity = record.identity();
                if *key_id.get_or_insert(identity.key_id) != identity.key_id {
                    key_change_offset = Some(identity.address.offset);
                    break;
                }
                records.push(*record.identity());
                unfolded.extend(prover.is_some().then_some(record));
            }
        }
        if let Some(prover) = &mut prover
            && unfolded.len() == FOLD_RECORD_COUNT
        {
            fold_records(prover, &unfolded);
            unfolded.clear();
        }
    }
    let proof = prover.map(|mut prover| {
        fold_records(&mut prover, &unfolded);
        prover.finish()
    });
    let end = key_change_offset.unwrap_or(scanner.position());
    Ok((
        AuditReport {
            end,
            records,
            damaged,
        },
        proof.unwrap_or_default(),
    ))
}

pub fn fold_records(prover: &mut AuditProver, records: &[Record]) {
    let fragments = records
        .iter()
        .map(|record| (record.payload(), record.tag()));
    prover.add_records(&fragments.collect::<Vec<_>>());
}
