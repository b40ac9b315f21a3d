//! The format versions that the values inside commands require.

use clast_codec::LayoutKind;
use clast_planner::{Volume, VolumeClass};
use clast_rpc::FormatVersion;

use crate::catalog::release::ChunkSet;
use crate::{AccessKey, Manifest, ObjectAttributes, Part, StoredCopy};

/// A value that only some format versions can store. Every command that carries one includes its
/// version in [`crate::request::Command::get_required_format`].
pub(crate) trait Versioned {
    /// Returns the earliest format version that can store the value.
    fn get_required_format(&self) -> FormatVersion;
}

impl Versioned for VolumeClass {
    fn get_required_format(&self) -> FormatVersion {
        match self {
            Self::Archive => FormatVersion::V1,
            Self::Staging => FormatVersion::STAGING_VOLUMES,
        }
    }
}

impl Versioned for Volume {
    fn get_required_format(&self) -> FormatVersion {
        let field_format = match self.unreconciled || !self.unreferenced.is_empty() {
            _ if self.finalization.is_some() => FormatVersion::FINALIZED_VOLUMES,
            true => FormatVersion::UNREFERENCED_MARKS,
            false => FormatVersion::V1,
        };
        field_format
            .max(self.id.get_class().get_required_format())
            .max(self.layout.get_required_format())
    }
}

impl Versioned for LayoutKind {
    fn get_required_format(&self) -> FormatVersion {
        match self {
            Self::Groups => FormatVersion::V1,
            Self::Grid => FormatVersion::GRID_LAYOUT,
        }
    }
}

impl ObjectAttributes {
    /// Returns the earliest format version in which every gateway can serve these attributes.
    pub fn get_required_format(&self) -> FormatVersion {
        match self.tags.is_empty() && self.headers.values().all(|value| value.is_ascii()) {
            _ if self.time_range.is_some() => FormatVersion::TIME_RANGES,
            true => FormatVersion::V1,
            false => FormatVersion::EXTENDED_ATTRIBUTES,
        }
    }
}

impl Versioned for Manifest {
    fn get_required_format(&self) -> FormatVersion {
        let revision_format = match self.revision {
            0 => FormatVersion::V1,
            _ => FormatVersion::V2,
        };
        revision_format
            .max(self.attributes.get_required_format())
            .max(self.stripes.get_required_format())
            .max(get_address_format(self))
    }
}

impl Versioned for AccessKey {
    fn get_required_format(&self) -> FormatVersion {
        match (
            self.revision,
            &self.identity,
            &self.successor,
            self.max_rate,
        ) {
            (0, None, None, None) => FormatVersion::V1,
            _ => FormatVersion::ACCOUNTING,
        }
    }
}

impl Versioned for StoredCopy {
    fn get_required_format(&self) -> FormatVersion {
        match self.is_shared {
            true => FormatVersion::SHARED_COPIES,
            false => FormatVersion::V2,
        }
    }
}

impl Versioned for Part {
    fn get_required_format(&self) -> FormatVersion {
        let field_format = match self.section_hashes.is_empty() && self.stripe_offset.is_none() {
            true => FormatVersion::V1,
            false => FormatVersion::INTERLEAVED_STRIPES,
        };
        field_format
            .max(self.stripes.get_required_format())
            .max(get_address_format(self))
    }
}

/// Returns the earliest format version that has the volume classes of all `chunks`.
fn get_address_format(chunks: &impl ChunkSet) -> FormatVersion {
    (chunks.iter_addresses())
        .map(|address| address.volume.get_class().get_required_format())
        .fold(FormatVersion::V1, Ord::max)
}
