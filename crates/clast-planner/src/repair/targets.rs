//! Selects the coefficient rows that repair will produce.
//!
//! A fresh row is a combination of the other rows of its group with all weights nonzero. That
//! keeps the group's span, and keeps every subset of all rows but one a basis of it, so repair
//! cannot lose rank. The rows of lost neighbours take part too: the volume table knows them.
//!
//! A slot of a cross group keeps its row, because the other slots of that group fix it.

use std::fmt;
use std::str::FromStr;

use clast_codec::{Layout, LayoutKind, Matrix, Profile, draw_fresh_row};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::Newcomer;
use crate::{NodeId, SlotIndex, Topology, Transfer, Volume};

/// The number of rejected draws after which the rows are restored exactly.
pub const MAX_DRAW_COUNT: u64 = 16;

/// Which lost rows of a volume without cross groups are replaced by fresh random combinations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RepairMode {
    /// Coded rows only. Unit rows are restored exactly, so healthy reads never decode.
    #[default]
    Systematic,
    /// All rows. After enough churn no unit row is left, and every read decodes.
    Fresh,
}

impl fmt::Display for RepairMode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Systematic => "systematic",
            Self::Fresh => "fresh",
        })
    }
}

/// The text names no [`RepairMode`].
#[derive(Debug, thiserror::Error)]
#[error("repair mode {0:?} is not \"systematic\" or \"fresh\"")]
pub struct ParseRepairModeError(String);

impl FromStr for RepairMode {
    type Err = ParseRepairModeError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        [Self::Systematic, Self::Fresh]
            .into_iter()
            .find(|mode| text.trim().eq_ignore_ascii_case(&mode.to_string()))
            .ok_or_else(|| ParseRepairModeError(text.to_owned()))
    }
}

/// A slot to produce: where it will be stored, and with which row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// The slot to fill.
    pub slot: SlotIndex,
    /// Its next holder.
    pub node: NodeId,
    /// Its next coefficient row.
    pub row: Vec<u8>,
}

impl From<&Transfer> for Target {
    fn from(transfer: &Transfer) -> Self {
        Self {
            slot: transfer.slot,
            node: transfer.node,
            row: transfer.row.clone(),
        }
    }
}

/// Draws a row for each newcomer. The result is not certified.
///
/// With `mode` set to `None` every row stays as it is, which needs no certification: the fallback
/// for a critical volume whose certification takes too long. A slot that is only damaged also
/// keeps its row, because its intact ranges can then be copied.
///
/// Half or more of a grid's fresh rows are rejected. A grid therefore gets one at most, and no new one
/// while several slots are unavailable, so that such a repair never waits for the certifier.
///
/// A fresh row depends only on the matrix, the slots and `draw_index`, so volumes with one history
/// share one draw and one certification. Draw 0 keeps the rows of the transfers under way.
pub fn draw_targets(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    newcomers: &[Newcomer],
    mode: Option<RepairMode>,
    draw_index: u64,
) -> Vec<Target> {
    let layout = volume.get_layout(profile);
    let find_transfer = |newcomer: &Newcomer| {
        let mut transfers = volume.transfers.iter();
        transfers.find(|transfer| (transfer.slot, transfer.node) == (newcomer.slot, newcomer.node))
    };
    let mut fresh = newcomers.to_vec();
    fresh.retain(|newcomer| {
        let index = newcomer.slot.as_usize();
        let current = &volume.slots[index];
        let is_only_damaged = current.is_available(topology) && !current.damaged.is_empty();
        let is_coded = volume.matrix.unit_symbol(index).is_none();
        !is_only_damaged
            && layout.cross_group_of(index).is_none()
            && mode.is_some_and(|mode| mode == RepairMode::Fresh || is_coded)
    });
    if layout.kind() == LayoutKind::Grid {
        let has_fresh_transfer = |newcomer: &Newcomer| {
            find_transfer(newcomer)
                .is_some_and(|transfer| transfer.row != volume.matrix.row(transfer.slot.as_usize()))
        };
        let may_draw = volume.find_unavailable_slots(topology).len() <= 1;
        fresh.retain(|newcomer| may_draw || (draw_index == 0 && has_fresh_transfer(newcomer)));
        fresh.sort_by_key(|newcomer| !has_fresh_transfer(newcomer));
        fresh.truncate(1);
    }
    let mut matrix = Matrix::clone(&volume.matrix);
    let mut targets = Vec::with_capacity(newcomers.len());
    for newcomer @ &Newcomer { slot, node } in newcomers {
        let index = slot.as_usize();
        if fresh.contains(newcomer) {
            let row = match find_transfer(newcomer) {
                Some(transfer) if draw_index == 0 => transfer.row.clone(),
                _ => draw_seeded_row(layout, &matrix, slot, draw_index),
            };
            matrix.set_row(index, &row);
        }
        targets.push(Target {
            slot,
            node,
            row: matrix.row(index).to_vec(),
        });
    }
    targets
}

fn draw_seeded_row(layout: Layout, matrix: &Matrix, slot: SlotIndex, draw_index: u64) -> Vec<u8> {
    let seed = blake3::Hasher::new_derive_key("clast repair row v1")
        .update(matrix.as_bytes())
        .update(&slot.0.to_le_bytes())
        .update(&draw_index.to_le_bytes())
        .finalize();
    let rng = &mut ChaCha8Rng::from_seed(seed.into());
    draw_fresh_row(layout, matrix, slot.as_usize(), rng)
}

/// Returns `matrix` with the rows of `targets` in their slots.
pub fn apply_targets(matrix: &Matrix, targets: &[Target]) -> Matrix {
    let mut updated = matrix.clone();
    for target in targets {
        updated.set_row(target.slot.as_usize(), &target.row);
    }
    updated
}
