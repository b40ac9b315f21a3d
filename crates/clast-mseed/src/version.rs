//! The versions of the rules by which records are indexed.

/// The rules by which the records of an index were parsed. All versions have the same layout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum IndexVersion {
    /// The rules of Clast 0.2, which differ from libmseed for some unusual records.
    V1 = 1,
    /// The rules of libmseed 3.
    #[default]
    V2 = 2,
}

impl IndexVersion {
    /// The version of the functions that take none.
    pub const LATEST: Self = Self::V2;
}
