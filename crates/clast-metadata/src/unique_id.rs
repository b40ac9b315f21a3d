//! Identifiers that a client generates without coordination.

use std::fmt;
use std::str::FromStr;

use clast_planner::Timestamp;
use serde::{Deserialize, Serialize};

/// Identifies an upload, a part or a request: 48 bits of creation time, then 80 random bits.
///
/// The time comes first because S3 lists the uploads of one key in order of creation.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct UniqueId(#[serde(with = "serde_bytes")] [u8; 16]);

impl UniqueId {
    /// Generates an identifier from the clock and the random number generator.
    pub fn generate() -> Self {
        let time = u128::from(Timestamp::now().0) << 80;
        Self((time | rand::random::<u128>() >> 48).to_be_bytes())
    }

    /// Returns the bitwise complement, which no clock before the year 6400 generates.
    pub(crate) fn invert_bits(self) -> Self {
        Self(self.0.map(|byte| !byte))
    }

    /// Returns the binary form.
    pub fn as_bytes(&self) -> &[u8; 16] {
        &self.0
    }
}

impl fmt::Display for UniqueId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl FromStr for UniqueId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}
