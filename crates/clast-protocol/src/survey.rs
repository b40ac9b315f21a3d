//! Methods with which a recovery learns what slot files hold, when no volume entry can tell it.
//! Their answers are claims, which an [`Audit`](super::Audit) then proves.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use clast_codec::LayoutKind;
use clast_planner::{Generation, SlotFileId, VolumeId, WriteEpoch};
use serde::{Deserialize, Serialize};

use crate::SlotError;

/// Lists the slot files that are not lost.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListSlotHeaders;

define_method!(ListSlotHeaders => Result<Vec<SlotHeader>, SlotError>,
    id: 370, lane: Bulk, caller: Gateway, cancellable: true);

/// Lists those files of [`ListSlotHeaders`] that belong to `volumes` or have at least `min_generation`.
/// Every node has this method once format `KEPT_TAILS` is active.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindSlotHeaders {
    pub volumes: BTreeSet<VolumeId>,
    pub min_generation: Generation,
}

define_method!(FindSlotHeaders => Result<Vec<SlotHeader>, SlotError>,
    id: 373, lane: Control, caller: Gateway, cancellable: true);

impl FindSlotHeaders {
    pub fn matches_file(&self, id: SlotFileId) -> bool {
        id.generation >= self.min_generation || self.volumes.contains(&id.volume)
    }
}

/// One entry of the answer to [`ListSlotHeaders`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotHeader {
    pub slot_file: SlotFileId,
    pub length: u64,
    pub write_epoch: WriteEpoch,
    /// Whether the file has been opened for appends since the node started.
    #[serde(default)]
    pub was_opened: bool,
    /// Whether `write_epoch` is known to be [`WriteEpoch::UNFINISHED`] until the file's transfer has finished.
    #[serde(default)]
    pub marks_unfinished_transfer: bool,
    /// The layout of the file's volume.
    #[serde(default, skip_serializing_if = "LayoutKind::is_groups")]
    pub layout: LayoutKind,
}

/// Scans the records from `offset`, as far as the node chooses.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SurveySlot {
    pub slot_file: SlotFileId,
    pub offset: u64,
}

define_method!(SurveySlot => Result<SlotSurvey, SlotError>,
    id: 371, lane: Bulk, caller: Gateway, cancellable: true);

/// The least distance that a [`SurveySlot`] advances, unless the file ends first.
pub const SURVEY_WINDOW_LENGTH: u64 = 64 << 20;

/// The answer to a [`SurveySlot`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotSurvey {
    /// The `offset` of the next request.
    pub end: u64,
    /// The coefficient vector of the first record; empty if there is no record.
    #[serde(with = "serde_bytes")]
    pub row: Vec<u8>,
    /// The runs of consecutive valid records of one write epoch, ascending.
    pub runs: Vec<(WriteEpoch, Range<u64>)>,
    /// Whether the disk failed to read a range that may hold further records.
    #[serde(default)]
    pub has_read_errors: bool,
}

/// Counts the bytes of a slot file that the file system reports as holes. Reads no record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CountHoleBytes {
    pub slot_file: SlotFileId,
}

define_method!(CountHoleBytes => Result<u64, SlotError>,
    id: 372, lane: Bulk, caller: Gateway, cancellable: true);

/// Returns how long the node's process has been running or, with `slot_file`, how long ago it last opened
/// that file for appends. Every node has this method once format 18 is active.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetElapsedTime {
    pub slot_file: Option<SlotFileId>,
}

define_method!(GetElapsedTime => Result<Duration, SlotError>,
    id: 374, lane: Control, caller: Gateway, cancellable: true);
