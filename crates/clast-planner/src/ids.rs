//! Identifiers, fencing tokens and addresses.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// A storage node, numbered at the first registration of its name.
    NodeId(u32)
}
define_id! {
    /// A gateway, numbered at the first registration of its name.
    GatewayId(u32)
}
define_id! {
    /// A site, numbered when its first process registers.
    SiteId(u16)
}
define_id! {
    /// A disk of a node: the random number in the stamp of its data directory. A replacement has another.
    DiskId(u64)
}
define_id! {
    /// A volume. Never reused.
    VolumeId(u64)
}
define_id! {
    /// A slot of a volume, which is also the index of its matrix row.
    SlotIndex(u16)
}
define_id! {
    /// One version of a slot file. Issued only by committed commands and never reused.
    Generation(u64)
}
define_id! {
    /// The compare-and-swap token of a volume's owner, holders, matrix and transfers.
    VolumeEpoch(u64)
}
define_id! {
    /// The fencing token of a volume's writer. Starts at 1 and increases with each reopen.
    WriteEpoch(u32)
}

impl SlotIndex {
    /// Converts a row index.
    ///
    /// # Panics
    /// If `index` exceeds `u16::MAX`, which no profile allows.
    pub fn from_usize(index: usize) -> Self {
        Self(u16::try_from(index).expect("a slot index fits in 16 bits"))
    }

    /// Returns the row index.
    pub fn as_usize(self) -> usize {
        usize::from(self.0)
    }
}

/// One run of a gateway process. A restart starts a new session and fences the previous one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct GatewaySession {
    /// The gateway.
    pub gateway: GatewayId,
    /// Increases with each registration of the gateway.
    pub number: u64,
}

/// The location of a chunk's record, which is the same in every slot file of its volume.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ChunkAddress {
    /// The volume.
    pub volume: VolumeId,
    /// The write epoch in which the record was appended.
    pub write_epoch: WriteEpoch,
    /// The offset in record space: the first record of a volume is at 0.
    pub offset: u64,
    /// The length of the chunk's data, not of its record.
    pub length: u32,
}

impl ChunkAddress {
    /// The length of the fixed-size encoding.
    pub const ENCODED_LENGTH: usize = 24;

    /// Encodes the fields big-endian, so that byte order equals address order.
    pub fn to_bytes(self) -> [u8; Self::ENCODED_LENGTH] {
        let mut bytes = [0; Self::ENCODED_LENGTH];
        bytes[..8].copy_from_slice(&self.volume.0.to_be_bytes());
        bytes[8..12].copy_from_slice(&self.write_epoch.0.to_be_bytes());
        bytes[12..20].copy_from_slice(&self.offset.to_be_bytes());
        bytes[20..].copy_from_slice(&self.length.to_be_bytes());
        bytes
    }

    /// Decodes the result of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8; Self::ENCODED_LENGTH]) -> Self {
        fn read_field<const LENGTH: usize>(bytes: &[u8], offset: usize) -> [u8; LENGTH] {
            std::array::from_fn(|index| bytes[offset + index])
        }
        Self {
            volume: VolumeId(u64::from_be_bytes(read_field(bytes, 0))),
            write_epoch: WriteEpoch(u32::from_be_bytes(read_field(bytes, 8))),
            offset: u64::from_be_bytes(read_field(bytes, 12)),
            length: u32::from_be_bytes(read_field(bytes, 20)),
        }
    }
}

/// Names one slot file.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SlotFileId {
    /// The volume.
    pub volume: VolumeId,
    /// The slot.
    pub slot: SlotIndex,
    /// The version of the slot's file.
    pub generation: Generation,
}

impl fmt::Display for SlotFileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            volume,
            slot,
            generation,
        } = self;
        write!(
            formatter,
            "volume {volume} slot {slot} generation {generation}"
        )
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn address_encoding_round_trips_and_preserves_order(left: [u8; 24], right: [u8; 24]) {
            let address = ChunkAddress::from_bytes(&left);
            prop_assert_eq!(address.to_bytes(), left);
            prop_assert_eq!(address.cmp(&ChunkAddress::from_bytes(&right)), left.cmp(&right));
        }
    }
}
