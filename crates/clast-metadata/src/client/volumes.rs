//! Calls about volumes: the write path, damage reports and repair.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use clast_codec::{LayoutKind, Matrix};
use clast_planner::{
    GatewaySession, Generation, NodeId, RangeSet, SalvagedFile, SlotFileId, Volume, VolumeClass,
    VolumeEpoch, VolumeId, WriteEpoch,
};

use super::{MetadataClient, Result, Transport};
use crate::cluster::repair::{AbortRepair, BeginRepair, CommitRepair, RecordRepairProgress};
use crate::cluster::slots::{AddSalvagedFile, MarkRangeDamaged, MarkSlotsLost};
use crate::cluster::unreferenced::{ReleaseUndecodableRanges, SetUnreferencedMarks};
use crate::cluster::volume_store::VolumeFence;
use crate::cluster::volumes::{
    AdvanceLengths, CreateVolume, GetVolume, ReleaseRanges, ReopenVolume, SealVolume,
    SetTemplateMatrix,
};
use crate::{LengthAdvance, MetadataError, Rejection, RepairCounters, TransferTarget, UniqueId};

/// Each lost file rewrites a volume entry, and appends wait behind the command.
const LOST_FILES_PER_COMMAND: usize = 256;

impl<T: Transport> MetadataClient<T> {
    /// Stores a certified matrix for new volumes unless there is one, and returns the stored one.
    pub async fn set_template_matrix(&self, matrix: Arc<Matrix>) -> Result<Arc<Matrix>> {
        self.propose_to_cluster(SetTemplateMatrix { matrix }).await
    }

    /// Creates a volume of `class` that `session` owns, with slot `i` on `holders[i]`.
    ///
    /// The caller has certified `matrix` (I1), and opens every slot before it appends.
    pub async fn create_volume(
        &self,
        session: GatewaySession,
        class: VolumeClass,
        layout: LayoutKind,
        matrix: Arc<Matrix>,
        holders: Vec<NodeId>,
    ) -> Result<Volume> {
        self.propose_to_cluster(CreateVolume {
            request: UniqueId::generate(),
            session,
            matrix,
            holders,
            class,
            layout,
        })
        .await
    }

    /// Gives a sealed, intact volume without transfers to `session`, under a new write epoch.
    ///
    /// The caller makes that write epoch durable on every holder before it appends (I9).
    pub async fn reopen_volume(
        &self,
        session: GatewaySession,
        volume: VolumeId,
        epoch: VolumeEpoch,
    ) -> Result<Volume> {
        self.propose_to_cluster(ReopenVolume {
            fence: VolumeFence::new(volume, epoch),
            session,
        })
        .await
    }

    /// Seals `write_epoch` if it is open, and returns the entry, in which its range is final.
    pub async fn seal_volume(&self, volume: VolumeId, write_epoch: WriteEpoch) -> Result<Volume> {
        self.propose_to_cluster(SealVolume {
            volume,
            write_epoch,
        })
        .await
    }

    /// Commits records that are durable on all holders (I8).
    ///
    /// Returns for each advance whether its length is committed. False means that the session was
    /// fenced first, and that the length will never be committed in that write epoch.
    pub async fn advance_committed_lengths(
        &self,
        session: GatewaySession,
        advances: Vec<LengthAdvance>,
    ) -> Result<Vec<bool>> {
        let positions = self.positions.list_unrecorded_positions();
        let command = AdvanceLengths {
            session,
            advances,
            shard_positions: positions.clone(),
        };
        let results = self.propose_to_cluster(command).await?;
        self.positions.add_recorded_positions(positions);
        Ok(results)
    }

    /// Releases committed ranges that no manifest does or ever can refer to.
    ///
    /// Fails with a conflict if the volume is unreconciled, or has left the write epoch of `volume`.
    pub async fn release_ranges(&self, volume: &Volume, ranges: RangeSet) -> Result<()> {
        if volume.is_unreconciled() {
            return Err(Rejection::Conflict.into());
        }
        self.propose_to_cluster(ReleaseRanges {
            volume: volume.id,
            ranges,
            write_epoch: Some(volume.current_write_epoch()),
        })
        .await
    }

    /// Sets or clears the `unreferenced` mark of `ranges`. Clearing a mark seals the volume.
    ///
    /// Fails with a conflict if the volume has left the write epoch of `volume`.
    pub async fn set_unreferenced_marks(
        &self,
        volume: &Volume,
        ranges: RangeSet,
        is_marked: bool,
    ) -> Result<()> {
        self.propose_to_cluster(SetUnreferencedMarks {
            volume: volume.id,
            write_epoch: volume.current_write_epoch(),
            ranges,
            is_marked,
        })
        .await
    }

    /// Like [`Self::release_ranges`], for the marked ranges of `volume`. Also fails with a conflict if
    /// the epoch of `volume` has changed.
    pub async fn release_unreferenced_ranges(&self, volume: &Volume) -> Result<()> {
        self.propose_to_cluster(ReleaseUndecodableRanges {
            release: ReleaseRanges {
                volume: volume.id,
                ranges: volume.unreferenced.clone(),
                write_epoch: Some(volume.current_write_epoch()),
            },
            epoch: volume.epoch,
            node_revisions: BTreeMap::new(),
        })
        .await
    }

    /// Returns a volume's entry.
    pub async fn get_volume(&self, volume: VolumeId) -> Result<Volume> {
        self.query_cluster(GetVolume { volume }).await
    }

    /// Marks current files lost and seals their volumes. A staged file aborts its repair, and a
    /// superseded one is ignored.
    pub async fn mark_slots_lost(&self, files: Vec<SlotFileId>) -> Result<()> {
        self.report_lost_files(None, &files).await
    }

    pub(super) async fn report_lost_files(
        &self,
        holder_name: Option<String>,
        files: &[SlotFileId],
    ) -> Result<()> {
        for batch in files.chunks(LOST_FILES_PER_COMMAND) {
            self.propose_to_cluster(MarkSlotsLost {
                holder_name: holder_name.clone(),
                files: batch.to_vec(),
            })
            .await?;
        }
        Ok(())
    }

    /// Marks the committed part of `range` damaged, if `file` is current, and seals its volume.
    pub async fn mark_range_damaged(&self, file: SlotFileId, range: Range<u64>) -> Result<()> {
        self.propose_to_cluster(MarkRangeDamaged { file, range })
            .await
    }

    /// Lists `file` in its volume, as a source for the repair of undecodable ranges.
    pub async fn add_salvaged_file(&self, file: SalvagedFile) -> Result<()> {
        self.propose_to_cluster(AddSalvagedFile { file }).await
    }

    /// Seals a volume and replaces its transfers with one for each of `targets`, in order.
    ///
    /// A target equal to an existing transfer keeps its generation and progress. The caller has
    /// certified the matrix that results from all targets together (I1).
    pub async fn begin_repair(
        &self,
        volume: VolumeId,
        epoch: VolumeEpoch,
        targets: Vec<TransferTarget>,
    ) -> Result<Volume> {
        self.propose_to_cluster(BeginRepair {
            fence: VolumeFence::new(volume, epoch),
            targets,
        })
        .await
    }

    /// Records that the first `audited_length` bytes of the staged `generations` passed an audit,
    /// except for their `omitted` ranges. Has no effect unless the volume is at `epoch`.
    pub async fn record_repair_progress(
        &self,
        volume: VolumeId,
        epoch: VolumeEpoch,
        generations: Vec<Generation>,
        audited_length: u64,
        omitted: BTreeMap<Generation, RangeSet>,
    ) -> Result<()> {
        self.propose_to_cluster(RecordRepairProgress {
            volume,
            epoch,
            generations,
            audited_length,
            omitted,
        })
        .await
    }

    /// Makes all transfers active slots. The caller has audited all of their records (I5), and has
    /// recorded their omitted ranges at `epoch`.
    ///
    /// An error does not show that the transfers were not committed: read the entry before
    /// deleting any file.
    pub async fn commit_repair(
        &self,
        volume: VolumeId,
        epoch: VolumeEpoch,
        counters: RepairCounters,
    ) -> Result<Volume> {
        self.propose_to_cluster(CommitRepair {
            fence: VolumeFence::new(volume, epoch),
            counters,
        })
        .await
    }

    /// Drops the transfers if the volume is still at `epoch`, and returns the current entry.
    pub async fn abort_repair(
        &self,
        volume: VolumeId,
        epoch: VolumeEpoch,
        counters: RepairCounters,
    ) -> Result<Volume> {
        let fence = VolumeFence::new(volume, epoch);
        match self
            .propose_to_cluster(AbortRepair { fence, counters })
            .await
        {
            Err(MetadataError::Rejected(Rejection::Conflict)) => self.get_volume(volume).await,
            result => result,
        }
    }
}
