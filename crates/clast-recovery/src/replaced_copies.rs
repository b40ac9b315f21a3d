//! Distinguishes manifest copies that the lost history of `cluster` released from lost ones.
//!
//! A holder that missed the release still proves the record, which then cannot be decoded. A copy
//! is stored again before its release, so another record with the same hash shows that nothing is lost.

use std::collections::HashMap;

use clast_codec::Hash;
use clast_metadata::{ChunkRef, ClusterView};
use clast_planner::{ChunkAddress, Volume};
use clast_protocol::record::ChunkKind;
use clast_runtime::audit::{AUDIT_TIMEOUT, AuditSubject, audit_batch, get_batch_length};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::catalog::Rebuild;
use crate::report::VolumeRange;
use crate::runs::get_record_range;

/// The reported ranges of unreadable copies, by chunk hash.
type UnreadableCopies = HashMap<Hash, Vec<VolumeRange>>;

impl Rebuild<'_> {
    /// Turns each unreadable copy that has a readable duplicate from a loss into a hole.
    ///
    /// This audits the volumes again if there are such copies, because the hashes of all copies
    /// would not fit in memory during the first scan.
    pub(crate) async fn resolve_replaced_copies(&self, view: &ClusterView, concurrency: usize) {
        let mut unreadable = UnreadableCopies::new();
        for ChunkRef { address, hash } in self.unreadable_copies.lock().drain(..) {
            let range = self.get_volume_range(address);
            unreadable.entry(hash).or_default().push(range);
        }
        let unreadable = Mutex::new(unreadable);
        stream::iter(view.archive_volumes())
            .for_each_concurrent(concurrency, |volume| {
                self.find_duplicates(view, volume, &unreadable)
            })
            .await;
    }

    fn get_volume_range(&self, address: ChunkAddress) -> VolumeRange {
        let record = get_record_range(self.cluster.profile, address);
        VolumeRange {
            volume: address.volume,
            start: record.start,
            end: record.end,
        }
    }

    async fn find_duplicates(
        &self,
        view: &ClusterView,
        volume: &Volume,
        unreadable: &Mutex<UnreadableCopies>,
    ) {
        let profile = self.cluster.profile;
        let batch_length = get_batch_length(profile);
        let mut scanned = volume.released.clone();
        for (index, slot) in volume.iter_slots() {
            let node = view.topology().get_node(slot.node);
            let Some(node) = node.filter(|_| slot.is_available(view.topology())) else {
                continue;
            };
            let subject = AuditSubject::for_slot(volume, index, node);
            let audit_range =
                |range| audit_batch(self.cluster, &subject, range, batch_length, AUDIT_TIMEOUT);
            for mut range in scanned.find_gaps(0..volume.committed_length) {
                while !range.is_empty() && !unreadable.lock().is_empty() {
                    let Ok((outcome, _)) = audit_range(range.clone()).await else {
                        break;
                    };
                    range.start = outcome.end;
                    for record in outcome.records {
                        let (address, hash) = (record.address, record.chunk_hash);
                        scanned.insert(get_record_range(profile, address));
                        if record.kind == ChunkKind::ManifestCopy {
                            self.mark_duplicates(ChunkRef { address, hash }, unreadable)
                                .await;
                        }
                    }
                }
            }
        }
    }

    /// Records the `unreadable` duplicates of `copy` as unreferenced, if `copy` itself can be read.
    async fn mark_duplicates(&self, copy: ChunkRef, unreadable: &Mutex<UnreadableCopies>) {
        // A copy that has become readable since the scan is not its own duplicate. No key was
        // restored from it, so it must remain a reported range.
        let own_range = self.get_volume_range(copy.address);
        let is_duplicate =
            (unreadable.lock().get(&copy.hash)).is_some_and(|ranges| !ranges.contains(&own_range));
        if !is_duplicate || self.reader.read_chunk(&copy).await.is_err() {
            return;
        }
        for range in unreadable.lock().remove(&copy.hash).unwrap_or_default() {
            self.report.lock().losses.unreadable_ranges.remove(&range);
            let mut holes = self.holes.lock();
            let holes = holes.entry(range.volume).or_default();
            holes.undecodable.insert(range.start..range.end);
            holes.unreferenced.insert(range.start..range.end);
        }
    }
}
