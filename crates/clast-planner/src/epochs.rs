//! The ranges of numbers that belong to each recovery epoch.
//!
//! A lost history issued numbers that nobody can list any more. Each recovery of the `cluster` group
//! therefore continues in a new range of every kind of number, above all earlier ranges.

use crate::{Generation, SlotFileId, Volume, VolumeId, WriteEpoch};

/// The number of volume IDs in each recovery epoch.
pub const VOLUME_IDS_PER_EPOCH: u64 = 1_000_000_000;
/// The number of write epochs that a volume has in each recovery epoch.
pub const WRITE_EPOCHS_PER_EPOCH: u32 = 1 << 22;
/// The number of generations, revisions and other 64-bit counter values in each recovery epoch.
pub const COUNTER_VALUES_PER_EPOCH: u64 = 1 << 40;
/// The last recovery epoch that has write epochs.
pub const MAX_RECOVERY_EPOCH: u32 = u32::MAX / WRITE_EPOCHS_PER_EPOCH;

/// Write epochs that are multiples of this number are reserved.
const RESERVED_WRITE_EPOCH_STRIDE: u32 = 1 << 12;

impl VolumeId {
    /// Returns the recovery epoch in which the volume was created.
    pub fn get_recovery_epoch(self) -> u32 {
        u32::try_from(self.get_sequence_number() / VOLUME_IDS_PER_EPOCH).unwrap_or(u32::MAX)
    }
}

impl Generation {
    /// Returns the recovery epoch in which the generation was issued.
    pub fn get_recovery_epoch(self) -> u32 {
        (self.0 / COUNTER_VALUES_PER_EPOCH) as u32
    }
}

impl WriteEpoch {
    /// In the header of a file that a transfer has not filled yet, whose length therefore says
    /// nothing about its volume. It precedes every write epoch that is issued.
    pub const UNFINISHED: Self = Self(0);

    /// Returns the recovery epoch in which the write epoch was issued.
    pub fn get_recovery_epoch(self) -> u32 {
        self.0 / WRITE_EPOCHS_PER_EPOCH
    }

    /// Returns whether this is a write epoch that only an unreconciled volume is given.
    pub fn is_reserved(self) -> bool {
        self.0 > 0 && self.0.is_multiple_of(RESERVED_WRITE_EPOCH_STRIDE)
    }

    /// Returns the last write epoch before the next reserved one.
    pub fn skip_unreserved(self) -> Self {
        Self(self.0 | (RESERVED_WRITE_EPOCH_STRIDE - 1))
    }

    /// Returns the next write epoch that is reserved or not, as `is_reserved` says, unless it would
    /// belong to a later recovery epoch.
    pub fn get_next(self, is_reserved: bool) -> Option<Self> {
        let later = (self.0.checked_add(1)?..=u32::MAX).map(Self);
        later
            .take_while(|epoch| epoch.get_recovery_epoch() == self.get_recovery_epoch())
            .find(|epoch| epoch.is_reserved() == is_reserved)
    }
}

impl SlotFileId {
    /// Returns the latest recovery epoch that this file shows, if its header has `write_epoch`.
    pub fn get_recovery_epoch(self, write_epoch: WriteEpoch) -> u32 {
        (self.generation.get_recovery_epoch()).max(write_epoch.get_recovery_epoch())
    }
}

impl<M> Volume<M> {
    /// Returns whether a recovery could not read all that the volume may hold, so that absent slot
    /// files may have records beyond `committed_length`, or manifest copies that no shard has. Such
    /// a volume is not reopened, none of its ranges is released, and none of its files is deleted.
    ///
    /// Its write epoch is a reserved one, so that the header of a file that a repair creates records
    /// the state. In formats 1 and 2, that write epoch is the only record of it.
    pub fn is_unreconciled(&self) -> bool {
        self.unreconciled || (self.owner.is_none() && self.current_write_epoch().is_reserved())
    }

    /// Returns whether the volume is unreconciled, and no operator has ended the wait for its files.
    pub fn is_awaiting_files(&self) -> bool {
        self.is_unreconciled() && self.finalization.is_none()
    }

    /// Returns whether the volume is unreconciled, and an operator has ended the wait for its files.
    pub fn has_written_off_files(&self) -> bool {
        self.is_unreconciled() && self.finalization.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_epochs_stay_within_their_recovery_epoch() {
        let reserved = WriteEpoch(RESERVED_WRITE_EPOCH_STRIDE);
        let last_unreserved = WriteEpoch(7).skip_unreserved();
        assert_eq!(WriteEpoch(7).get_next(true), Some(reserved));
        assert_eq!(last_unreserved.0 + 1, reserved.0);
        assert_eq!(last_unreserved.get_next(false), reserved.get_next(false));
        let last = WriteEpoch(WRITE_EPOCHS_PER_EPOCH - 1);
        assert_eq!((last.get_next(false), last.get_next(true)), (None, None));
    }
}
