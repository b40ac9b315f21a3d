//! Verifies that a node stores valid fragments, without reading them.
//!
//! The node answers a fresh seed with its records' identities and a few seeded combinations of
//! their payloads and tags. The gateway checks that the records tile the requested range, and that
//! the combinations are valid for the row in the volume table. Tags cover the identities, so a
//! node can neither invent a record nor substitute one from another address.

use std::ops::Range;
use std::time::Duration;

use clast_codec::{AuditSeed, Profile};
use clast_planner::{Node, SlotFileId, SlotIndex, Volume};
use clast_protocol::record::{ChunkIdentity, get_record_length};
use clast_protocol::{Audit, AuditReport, IoClass, RecordSpan, SlotError};
use clast_rpc::{CallError, Payload, Peer};

use crate::cluster::{ClusterHandle, get_peer};

/// How long a node may take for the proof of one batch.
pub const AUDIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the length of a batch of 1,024 full records, whose proof is under 1% of its data.
pub fn get_batch_length(profile: Profile) -> u64 {
    1024 * profile.max_symbol_length() as u64
}

/// A slot file and what it should contain.
pub struct AuditSubject<'a> {
    /// The node that stores the file.
    pub peer: Peer,
    /// A committed or staged generation.
    pub slot_file: SlotFileId,
    /// The coefficient row of its fragments.
    pub row: &'a [u8],
    /// The volume that the file belongs to.
    pub volume: &'a Volume,
    /// The class in which the node reads the file.
    pub class: IoClass,
}

impl<'a> AuditSubject<'a> {
    /// Describes the committed file of `slot`, which is on `holder`, in the class of repair.
    pub fn for_slot(volume: &'a Volume, slot: SlotIndex, holder: &Node) -> Self {
        Self {
            peer: get_peer(holder),
            slot_file: volume.get_slot_file(slot),
            row: volume.matrix.row(slot.as_usize()),
            volume,
            class: IoClass::Repair,
        }
    }
}

/// The result of an audit in which everything that the node vouched for is valid.
#[derive(Debug)]
pub struct AuditOutcome {
    /// The record boundary at which the audit ended.
    pub end: u64,
    /// The ranges that the node itself reported as damaged.
    pub damaged: Vec<Range<u64>>,
    /// The total length of the proofs.
    pub proof_bytes: u64,
}

/// Why an audit proved nothing.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    /// The node gave no proof.
    #[error(transparent)]
    Call(#[from] CallError<SlotError>),
    /// The node listed records that cannot be those of the range.
    #[error("the reported records do not tile the audited range at offset {offset}")]
    InvalidLayout {
        /// The end of the prefix that they do tile.
        offset: u64,
    },
    /// The node vouched for at least one invalid fragment.
    #[error("the proof for range {range:?} is invalid")]
    InvalidProof {
        /// The range that the proof claimed to cover.
        range: Range<u64>,
        /// The number of records that it claimed to cover.
        record_count: usize,
    },
}

/// Audits at least the first `min_length` bytes of `range`, both ends of which must be record
/// boundaries.
pub async fn audit_range(
    cluster: &ClusterHandle,
    subject: &AuditSubject<'_>,
    range: Range<u64>,
    min_length: u64,
) -> Result<AuditOutcome, AuditError> {
    let stop_offset = range.start.saturating_add(min_length).min(range.end);
    let mut outcome = AuditOutcome {
        end: range.start,
        damaged: Vec::new(),
        proof_bytes: 0,
    };
    while outcome.end < stop_offset {
        let length_limit = stop_offset - outcome.end;
        let (report, proof_length) = audit_batch(
            cluster,
            subject,
            outcome.end..range.end,
            length_limit,
            AUDIT_TIMEOUT,
        )
        .await?;
        outcome.end = report.end;
        outcome.damaged.extend(report.damaged);
        outcome.proof_bytes += proof_length as u64;
    }
    Ok(outcome)
}

/// Requests one proof of a prefix of `range`, and returns the verified report and the proof's length.
pub async fn audit_batch(
    cluster: &ClusterHandle,
    subject: &AuditSubject<'_>,
    range: Range<u64>,
    length_limit: u64,
    timeout: Duration,
) -> Result<(AuditReport, usize), AuditError> {
    let request = Audit {
        slot_file: subject.slot_file,
        row: subject.row.to_vec(),
        span: RecordSpan {
            range: range.clone(),
            length_limit,
            write_epochs: subject.volume.write_epochs.clone(),
        },
        seed: AuditSeed::generate(),
        omits_proof: false,
        class: subject.class,
    };
    let (report, proof) = cluster
        .rpc
        .call(&subject.peer, &request, Payload::empty(), timeout)
        .await?;
    check_layout(cluster.profile, subject.volume, &range, &report)?;
    if !verify_proof(cluster, &request.seed, subject.row, &report.records, &proof) {
        return Err(AuditError::InvalidProof {
            range: range.start..report.end,
            record_count: report.records.len(),
        });
    }
    Ok((report, proof.len()))
}

/// Returns whether `proof` shows that each of `records` is the valid fragment for `row`.
pub fn verify_proof(
    cluster: &ClusterHandle,
    seed: &AuditSeed,
    row: &[u8],
    records: &[ChunkIdentity],
    proof: &[u8],
) -> bool {
    let fragments = records.iter().map(|record| {
        let payload_length = cluster
            .profile
            .symbol_length(record.address.length as usize);
        (record.get_tag_context(), payload_length)
    });
    records.is_empty()
        || cluster
            .find_tag_key(&records[0])
            .is_some_and(|key| key.verify_audit(seed, row, fragments, proof))
}

/// Checks that the records and damaged ranges of `report` tile a nonempty prefix of `range`, and
/// that each record has the write epoch that `volume` lists for its offset.
fn check_layout(
    profile: Profile,
    volume: &Volume,
    range: &Range<u64>,
    report: &AuditReport,
) -> Result<(), AuditError> {
    let mut addresses = report
        .records
        .iter()
        .map(|record| record.address)
        .peekable();
    let mut damaged_ranges = report.damaged.iter().peekable();
    let mut offset = range.start;
    while offset < report.end.min(range.end) {
        if let Some(address) = addresses.next_if(|address| {
            address.offset == offset
                && address.volume == volume.id
                && Some(address.write_epoch) == volume.get_write_epoch_at(offset)
                && address.length as usize <= profile.chunk_size()
        }) {
            offset += get_record_length(&profile, address.length as usize) as u64;
        } else if let Some(damaged) =
            damaged_ranges.next_if(|damaged| damaged.start == offset && !damaged.is_empty())
        {
            offset = damaged.end;
        } else {
            break;
        }
    }
    let has_extra_entries = addresses.next().is_some() || damaged_ranges.next().is_some();
    if has_extra_entries || offset != report.end || offset == range.start || offset > range.end {
        return Err(AuditError::InvalidLayout { offset });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use clast_codec::{Hash, Matrix};
    use clast_planner::{ChunkAddress, VolumeId, WriteEpoch};
    use clast_protocol::record::{ChunkIdentity, ChunkKind};

    use super::*;

    /// Returns whether a report of a record, a damaged range and a record passes after `modify`.
    fn is_layout_accepted(modify: impl FnOnce(&mut AuditReport)) -> bool {
        let profile = Profile::SMALL;
        let record_length = get_record_length(&profile, 1000) as u64;
        let mut volume = Volume::new(VolumeId(1), Arc::new(Matrix::zero(9, 4)), Vec::new());
        volume.committed_length = 3 * record_length;
        let records = [0, 2 * record_length].map(|offset| ChunkIdentity {
            kind: ChunkKind::FileData,
            key_id: 0,
            address: ChunkAddress {
                volume: volume.id,
                write_epoch: WriteEpoch(1),
                offset,
                length: 1000,
            },
            chunk_hash: Hash::default(),
        });
        let damaged = record_length..2 * record_length;
        let mut report = AuditReport {
            end: volume.committed_length,
            records: records.into(),
            damaged: vec![damaged],
            has_read_errors: false,
        };
        modify(&mut report);
        check_layout(profile, &volume, &(0..volume.committed_length), &report).is_ok()
    }

    #[test]
    fn only_an_exact_tiling_is_accepted() {
        assert!(is_layout_accepted(|_| {}));
        let modifications: [fn(&mut AuditReport); 9] = [
            |report| report.records.truncate(1),
            |report| report.damaged.clear(),
            |report| report.records.push(report.records[1]),
            |report| report.records[1].address.volume = VolumeId(2),
            |report| report.records[1].address.write_epoch = WriteEpoch(2),
            |report| report.records[1].address.length = u32::MAX,
            |report| report.damaged[0].end = 0,
            |report| (report.end, report.records, report.damaged) = Default::default(),
            |report| {
                report.records.truncate(1);
                (report.end, report.damaged[0].end) = (u64::MAX, u64::MAX);
            },
        ];
        for (index, modify) in modifications.into_iter().enumerate() {
            assert!(
                !is_layout_accepted(modify),
                "modification {index} was accepted"
            );
        }
    }
}
