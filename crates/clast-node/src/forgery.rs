//! Dishonest behavior, and a log of received rows, for the `fault-injection` build.
//!
//! | Fault | Parameters | Effect |
//! |---|---|---|
//! | `forgery` | a [`Behavior`] and a [`Forgery`] | Records the event `injection` for each false message |
//! | `lose_slots` | a list of generations | The node reports those slot files as lost |
//! | `log_rows` | `true` | Records the events `received_row` and `served_read` |

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use clast_codec::{Profile, Tag, combine_rows, combine_tags, hash_chunk};
use clast_faults::{get_fault, is_fault_set, record_event};
use clast_planner::Generation;
use clast_protocol::record::{RECORD_ALIGNMENT, Record, RecordBuilder, parse_records};
use clast_protocol::{ChainError, ChainPlan, ChainReport, SlotError, SourceError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::store::{Condition, SlotFile, Store};

/// Where a node lies. It answers audits of its slot files honestly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Behavior {
    /// Sends forged records in chains, and retains the true ones for a trace.
    ForgeSentOutput,
    /// Sends forged records in chains, and retains those.
    ForgeComputedOutput,
    /// Sends forged records in chains, except in traced runs.
    ForgeUntracedOutput,
    /// Forges what it received, to frame the previous hop.
    ForgeInput,
    /// As the last hop, claims that the edge between the first two hops is bad.
    AccuseOtherHops,
    /// As the last hop, claims that the run ended inside a record.
    MisreportEnd,
    /// As a newcomer, acknowledges records and stores zeros.
    DiscardDeliveries,
    /// As a newcomer, stores forged records.
    ForgeDeliveries,
    /// As a newcomer, stalls and reports its staged file lost, which aborts the volume's repair.
    AbortTransfers,
    /// Sends forged records to readers.
    ForgeReads,
    /// Answers every read with `Overloaded`.
    RefuseReads,
    /// Sends forged records to combiners, and true ones to gateways.
    ForgeCombinerInput,
    /// As a combiner, sends forged sums.
    ForgeSums,
    /// As a combiner, claims that the other sources have unreadable sectors.
    AccuseSources,
    /// As a combiner, never answers.
    WithholdSums,
}

/// How a record is forged. The result always has a valid CRC and the expected address and row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Forgery {
    FlipPayloadBit,
    ZeroPayloadAndTag,
    /// The valid payload and tag of another chunk.
    SubstituteChunk,
    /// The valid payload and tag of another row.
    SubstituteRow,
    /// A changed symbol hash, with the chunk hash that it produces.
    AlterHeader,
}

impl Forgery {
    /// Forges each of `records`. Returns `None` if they are not whole records or nothing changed.
    pub fn forge_records(self, profile: Profile, records: &Bytes) -> Option<Bytes> {
        let mut parts = Vec::new();
        for record in parse_records(&profile, records.clone()) {
            parts.extend(self.forge_record(profile, &record.ok()?));
        }
        Some(Bytes::from(parts.concat())).filter(|forged| forged != records)
    }

    fn forge_record(self, profile: Profile, record: &Record) -> [Bytes; 3] {
        /// The last record of each payload length.
        static PREVIOUS_RECORDS: Mutex<BTreeMap<usize, Record>> = Mutex::new(BTreeMap::new());
        let (mut identity, mut hashes) = (*record.identity(), record.get_symbol_hashes());
        let (mut payload, mut tag) = (record.payload().to_vec(), record.tag());
        match self {
            Self::FlipPayloadBit => payload.iter_mut().take(1).for_each(|byte| *byte ^= 1),
            Self::ZeroPayloadAndTag => (payload, tag) = (vec![0; payload.len()], Tag::default()),
            Self::SubstituteChunk => {
                if let Some(other) = PREVIOUS_RECORDS
                    .lock()
                    .insert(payload.len(), record.clone())
                {
                    (payload, tag) = (other.payload().to_vec(), other.tag());
                }
            }
            Self::SubstituteRow => {
                (payload, tag) = (combine_rows(&[2], &[&payload]), combine_tags(&[2], &[tag]));
            }
            Self::AlterHeader => {
                hashes[0].0[0] ^= 1;
                identity.chunk_hash = hash_chunk(identity.address.length as usize, &hashes);
            }
        }
        let builder = RecordBuilder::new(&profile, &identity, &hashes);
        builder.build_record(record.coefficients(), &tag, payload.into())
    }
}

/// If this node has `behavior`, returns the result of `falsify` and records the injection.
fn inject_fault<T>(behavior: Behavior, falsify: impl FnOnce(Forgery) -> Option<T>) -> Option<T> {
    let fault = get_fault::<(Behavior, Forgery)>("forgery").filter(|fault| fault.0 == behavior)?;
    falsify(fault.1).inspect(|_| record_event("injection", &fault))
}

fn apply_forgery(behavior: Behavior, profile: Profile, records: Bytes) -> Bytes {
    inject_fault(behavior, |forgery| forgery.forge_records(profile, &records)).unwrap_or(records)
}

fn log_received_rows(profile: Profile, records: &Bytes) {
    if is_fault_set("log_rows") {
        for record in parse_records(&profile, records.clone()).flatten() {
            let address = record.identity().address;
            record_event(
                "received_row",
                &(address.volume, address.offset, record.coefficients()),
            );
        }
    }
}

pub(crate) fn intercept_input(profile: Profile, records: Bytes) -> Bytes {
    log_received_rows(profile, &records);
    apply_forgery(Behavior::ForgeInput, profile, records)
}

pub(crate) fn intercept_computed_output(profile: Profile, records: Bytes) -> Bytes {
    apply_forgery(Behavior::ForgeComputedOutput, profile, records)
}

pub(crate) fn intercept_sent_output(profile: Profile, plan: &ChainPlan, records: Bytes) -> Bytes {
    let records = apply_forgery(Behavior::ForgeSentOutput, profile, records);
    match plan.trace {
        Some(_) => records,
        None => apply_forgery(Behavior::ForgeUntracedOutput, profile, records),
    }
}

pub(crate) async fn intercept_transfer(slot: &SlotFile) {
    if inject_fault(Behavior::AbortTransfers, |_| Some(())).is_some() {
        slot.degrade_condition(Condition::Invalid, &"injected abort");
        tokio::time::sleep(Duration::from_secs(10)).await;
    }
}

pub(crate) fn intercept_delivery(profile: Profile, records: Bytes) -> Bytes {
    log_received_rows(profile, &records);
    apply_forgery(Behavior::ForgeDeliveries, profile, records)
}

pub(crate) fn intercept_staged_write(records: Bytes) -> Bytes {
    inject_fault(Behavior::DiscardDeliveries, |_| {
        Some(vec![0; records.len()].into())
    })
    .unwrap_or(records)
}

pub(crate) fn intercept_report(
    plan: &ChainPlan,
    report: ChainReport,
) -> Result<ChainReport, ChainError> {
    if let Some(sender) = inject_fault(Behavior::AccuseOtherHops, |_| {
        (plan.hops.len() > 1).then_some(0)
    }) {
        let message = "injected accusation".to_owned();
        return Err(ChainError::BadEdge { sender, message });
    }
    let end = inject_fault(Behavior::MisreportEnd, |_| {
        report.end.checked_sub(RECORD_ALIGNMENT as u64)
    });
    Ok(end.map_or(report, |end| ChainReport { end, ..report }))
}

pub(crate) fn intercept_read(profile: Profile, records: Bytes) -> Result<Bytes, SlotError> {
    if let Some(queue_delay) = inject_fault(Behavior::RefuseReads, |_| Some(Duration::ZERO)) {
        return Err(SlotError::Overloaded { queue_delay });
    }
    if is_fault_set("log_rows") {
        record_event("served_read", &records.len());
    }
    Ok(apply_forgery(Behavior::ForgeReads, profile, records))
}

pub(crate) fn intercept_combiner_input(profile: Profile, records: Bytes) -> Bytes {
    apply_forgery(Behavior::ForgeCombinerInput, profile, records)
}

pub(crate) fn intercept_sums(profile: Profile, records: Bytes) -> Bytes {
    apply_forgery(Behavior::ForgeSums, profile, records)
}

pub(crate) fn intercept_source_call() -> Result<(), SourceError> {
    let error = inject_fault(Behavior::AccuseSources, |_| Some(SlotError::Unreadable));
    error.map_or(Ok(()), |error| Err(error.into()))
}

pub(crate) async fn intercept_combine() {
    if inject_fault(Behavior::WithholdSums, |_| Some(())).is_some() {
        std::future::pending().await
    }
}

/// A source is never traced and computes nothing, so all three ways to forge an output are alike.
pub(crate) fn intercept_source(profile: Profile, records: Bytes) -> Bytes {
    [
        Behavior::ForgeSentOutput,
        Behavior::ForgeComputedOutput,
        Behavior::ForgeUntracedOutput,
    ]
    .into_iter()
    .fold(records, |records, behavior| {
        apply_forgery(behavior, profile, records)
    })
}

pub(crate) fn lose_slots(store: &Store) {
    let Some(generations) = get_fault::<Vec<Generation>>("lose_slots") else {
        return;
    };
    for summary in store.list_slots() {
        if generations.contains(&summary.slot_file.generation)
            && let Ok(slot) = store.get_slot(summary.slot_file)
        {
            slot.degrade_condition(Condition::Invalid, &"injected loss");
        }
    }
}
