//! Reads single fragments for `clast fragment export`.

use std::time::Duration;

use clast_codec::hash_file;
use clast_metadata::{MetadataError, Stripe, StripeList};
use clast_planner::SlotIndex;
use clast_protocol::fragment::{Fragment, FragmentFileError, StripeDescriptor, StripePosition};
use clast_protocol::record::get_record_length;
use clast_protocol::{IoClass, Read, SlotError};
use clast_rpc::{CallError, Payload};
use clast_runtime::cluster::get_peer;

use super::Reader;

const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// Why a slot supplied no valid fragment.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// The object has too few chunks.
    #[error("chunk is {index}, but the object has {count} chunks")]
    NoSuchChunk {
        /// The requested index.
        index: usize,
        /// The number of chunks.
        count: usize,
    },
    /// The volume table could not be read.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
    /// The chunk's volume has too few slots.
    #[error("slot is {slot}, but the volume has {count} slots")]
    NoSuchSlot {
        /// The requested slot.
        slot: SlotIndex,
        /// The number of slots.
        count: usize,
    },
    /// The slot is not active on a readable node.
    #[error("the slot is not active on a live node")]
    Unavailable,
    /// The holder returned no bytes.
    #[error(transparent)]
    Call(#[from] CallError<SlotError>),
    /// The holder returned a corrupt record.
    #[error(transparent)]
    Corrupt(#[from] FragmentFileError),
    /// The record is intact but is not the slot's fragment of the chunk.
    #[error("the record has the wrong chunk, coefficient vector or tag")]
    Forged,
}

impl Reader {
    /// Returns the fragment in `slot` of the chunk at `chunk_index` of `stripes`, verified by its tag.
    pub async fn export_fragment(
        &self,
        stripes: &StripeList,
        chunk_index: usize,
        slot: SlotIndex,
    ) -> Result<Fragment, ExportError> {
        let (stripe, position) = locate_chunk(stripes, chunk_index)?;
        let chunk = stripe.chunks()[usize::from(position.chunk_index)];
        let (cluster, address) = (&self.fetcher.cluster, chunk.address);
        let view = cluster.refresh_view().await?;
        let volume = view
            .get_volume(address.volume)
            .ok_or(ExportError::Unavailable)?;
        let count = volume.slots.len();
        let entry =
            (volume.slots.get(slot.as_usize())).ok_or(ExportError::NoSuchSlot { slot, count })?;
        let holder = Some(entry)
            .filter(|slot| slot.is_available(view.topology()))
            .and_then(|slot| view.topology().get_node(slot.node))
            .ok_or(ExportError::Unavailable)?;
        let request = Read {
            slot_file: volume.get_slot_file(slot),
            offset: address.offset,
            length: get_record_length(&cluster.profile, address.length as usize) as u64,
            class: IoClass::ClientRead,
        };
        let (_, bytes) = (cluster.rpc)
            .call(&get_peer(holder), &request, Payload::empty(), READ_TIMEOUT)
            .await?;
        let fragment = Fragment::parse_record(cluster.profile, &bytes)?;
        let (record, row) = (fragment.record(), volume.matrix.row(slot.as_usize()));
        let identity = record.identity();
        let is_authentic = (identity.address, identity.chunk_hash) == (address, chunk.hash)
            && record.coefficients() == row
            && cluster.has_valid_tag(record, row);
        if !is_authentic {
            return Err(ExportError::Forged);
        }
        if stripe.geometry().is_plain() {
            return Ok(fragment);
        }
        Ok(fragment.with_position(position)?)
    }
}

fn locate_chunk(
    stripes: &StripeList,
    index: usize,
) -> Result<(&Stripe, StripePosition), ExportError> {
    let mut count = 0;
    for (file_offset, stripe) in stripes.iter_range(0..stripes.size()) {
        if index < count + stripe.chunks().len() {
            let position = StripePosition {
                stripe: StripeDescriptor {
                    file_offset,
                    geometry: stripe.geometry(),
                    hash: hash_file(stripe.chunks().iter().map(|chunk| chunk.hash)),
                },
                chunk_index: (index - count) as u8,
            };
            return Ok((stripe, position));
        }
        count += stripe.chunks().len();
    }
    Err(ExportError::NoSuchChunk { index, count })
}
