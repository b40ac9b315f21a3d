//! What a volume stores. The class is part of the volume's ID, so a chunk address or the name of a
//! slot file shows it without the volume table.

use serde::{Deserialize, Serialize};

use crate::VolumeId;

/// Above the IDs of all recovery epochs, and low enough for a JSON number to be exact.
const STAGING_ID_OFFSET: u64 = 1_000_000_000_000_000;

/// What a volume stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VolumeClass {
    /// The chunks of files. The volume is never deleted.
    #[default]
    Archive,
    /// Short parts of open multipart uploads. No manifest refers to the volume, it is never
    /// reopened, and it is deleted when its uploads have closed.
    Staging,
}

impl VolumeClass {
    /// Returns whether this is the only class of format 1.
    pub fn is_archive(&self) -> bool {
        *self == Self::Archive
    }
}

impl VolumeId {
    /// Every staging volume has a higher ID, and every other volume a lower one.
    pub const STAGING_BASE: Self = Self(STAGING_ID_OFFSET);

    /// Returns the ID of the volume of `class` with `sequence_number`.
    pub fn new(class: VolumeClass, sequence_number: u64) -> Self {
        match class {
            VolumeClass::Archive => Self(sequence_number),
            VolumeClass::Staging => Self(STAGING_ID_OFFSET + sequence_number),
        }
    }

    /// Returns the class of the volume.
    pub fn get_class(self) -> VolumeClass {
        match self.is_staging() {
            true => VolumeClass::Staging,
            false => VolumeClass::Archive,
        }
    }

    /// Returns whether the volume has the class [`VolumeClass::Staging`].
    pub fn is_staging(self) -> bool {
        self >= Self::STAGING_BASE
    }

    /// Returns a number that orders the volumes of both classes by their creation.
    pub fn get_sequence_number(self) -> u64 {
        self.0.checked_sub(STAGING_ID_OFFSET).unwrap_or(self.0)
    }
}
