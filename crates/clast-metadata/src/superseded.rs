//! Which slot files the cluster no longer needs.

use std::collections::BTreeSet;

use clast_codec::Matrix;
use clast_planner::epochs::VOLUME_IDS_PER_EPOCH;
use clast_planner::{Generation, NodeId, SlotFileId, VolumeId};

use crate::ClusterView;

/// The slot files that were superseded between two views.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct SupersededFiles {
    /// The nodes of the files that were current in the older view.
    pub nodes: BTreeSet<NodeId>,
    /// Whether a file was also issued between the views, so that neither names its node.
    pub has_unknown_nodes: bool,
}

/// Returns the number after which the generations of a cluster start, if it was created in format 2
/// and drew `template`. It is random, so that two clusters do not issue the same file names.
pub(crate) fn derive_generation_base(template: &Matrix) -> Generation {
    let [first, second, third, fourth, ..] = *template.compute_hash().as_bytes();
    Generation((1 << 32) + (u64::from(u32::from_le_bytes([first, second, third, fourth])) << 7))
}

impl ClusterView {
    /// Returns whether this history issued `generation`, or took it over in a recovery.
    pub fn has_issued(&self, generation: Generation) -> bool {
        let next = self.next_generation();
        let base = self
            .template_matrix()
            .map(|matrix| derive_generation_base(matrix));
        let base = base.filter(|&base| base < next && next.get_recovery_epoch() == 0);
        Some(generation) > base && generation < next
    }

    /// Returns whether `file` has been issued, and is not a slot, a transfer or a retained file.
    ///
    /// A file of an unknown volume or an unissued generation is not superseded: the metadata was
    /// recovered from an old replica, and the file may be the evidence of what that replica missed.
    /// The exception is an unknown staging volume, which has been deleted and holds no file's data.
    pub fn is_superseded(&self, file: SlotFileId) -> bool {
        self.get_volume(file.volume)
            .map_or(file.volume.is_staging(), |volume| {
                volume.iter_files().all(|(current, _)| current != file)
            })
            && self.has_issued(file.generation)
    }

    /// Returns whether `file` is superseded and its deletion cannot reduce redundancy.
    ///
    /// A recovery marks a slot as lost if its file was on an unreachable node. That file is kept
    /// until the slot has been repaired. Every file of an unreconciled volume is kept.
    pub fn is_deletable(&self, file: SlotFileId) -> bool {
        let Some(volume) = self.get_volume(file.volume) else {
            return self.is_superseded(file);
        };
        let precedes_recovery =
            file.generation.get_recovery_epoch() < self.next_generation().get_recovery_epoch();
        let slot = volume.slots.get(file.slot.as_usize());
        self.is_superseded(file)
            && !volume.is_unreconciled()
            && (!precedes_recovery
                || slot.is_none_or(|slot| slot.is_intact() && slot.is_available(self.topology())))
    }

    /// Returns the lowest volume ID to which no key can refer that may return with written-off files,
    /// or with a volume of which a recovery found no trace. Nothing can rule out such a volume.
    pub fn find_min_releasable_volume(&self) -> VolumeId {
        let recovery_epoch = u64::from(self.next_generation().get_recovery_epoch());
        let volumes = self.volumes().filter(|volume| volume.is_unreconciled());
        let ids = volumes.filter_map(|volume| Some(volume.finalization?.next_volume));
        ids.fold(VolumeId(recovery_epoch * VOLUME_IDS_PER_EPOCH), Ord::max)
    }

    /// Returns what has been superseded since `older`.
    pub fn find_superseded_files(&self, older: &Self) -> SupersededFiles {
        let issued = older.next_generation().0..self.next_generation().0;
        let (mut nodes, mut new_file_count) = (BTreeSet::new(), 0);
        for id in self.diff_volumes(older) {
            let [older_files, current_files] = [older, self].map(|view| {
                view.get_volume(id)
                    .into_iter()
                    .flat_map(|volume| volume.iter_files())
            });
            nodes.extend(
                older_files.filter_map(|(file, node)| self.is_superseded(file).then_some(node)),
            );
            new_file_count += current_files
                .filter(|(file, _)| issued.contains(&file.generation.0))
                .count();
        }
        SupersededFiles {
            nodes,
            has_unknown_nodes: issued.start + (new_file_count as u64) < issued.end,
        }
    }
}
