//! Stores the short parts of one upload that arrive together as one stripe.

use std::sync::Arc;

use clast_metadata::Stripe;
use clast_planner::VolumeClass;
use clast_protocol::record::ChunkKind;

use super::retention::RetentionGuard;
use super::stripe::{PendingStripe, StripeData};
use super::{StagedCopy, WriteError, Writer};

/// A short part that is only in memory.
pub struct BufferedPart {
    pub(super) data: StripeData,
    pub(super) access_key: Arc<str>,
}

impl std::fmt::Debug for BufferedPart {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("BufferedPart")
    }
}

/// A committed stripe, and how its request keeps the bytes.
pub struct StoredStripe {
    pub pending: PendingStripe,
    /// Lets [`Writer::find_retained_data`] succeed until another stripe needs the memory.
    pub retention_guard: RetentionGuard,
    /// Present if the stripe is in a staging volume.
    pub staged_copy: Option<StagedCopy>,
}

impl Writer {
    /// Stores the concatenated `parts`, which must fit in one stripe, in a volume of `class`.
    pub async fn store_parts(
        self: &Arc<Self>,
        parts: Vec<BufferedPart>,
        class: VolumeClass,
    ) -> Result<StoredStripe, WriteError> {
        let (file_id, access_key) = (parts[0].data.file_id, Arc::clone(&parts[0].access_key));
        let mut data = StripeData::concatenate(&Vec::from_iter(parts.into_iter().map(|part| {
            let range = 0..part.data.geometry().length();
            (part.data, range)
        })));
        data.file_id = file_id;
        self.store_and_retain_stripe(data, class, access_key).await
    }

    pub(super) async fn store_and_retain_stripe(
        self: &Arc<Self>,
        data: StripeData,
        class: VolumeClass,
        access_key: Arc<str>,
    ) -> Result<StoredStripe, WriteError> {
        let store = self.store_stripe_in_class(class, ChunkKind::FileData, data.clone());
        let pending = store.await?;
        Ok(StoredStripe {
            staged_copy: (class == VolumeClass::Staging)
                .then(|| StagedCopy::new(Arc::clone(self), data.clone(), access_key)),
            retention_guard: self.memory.retain_stripe(pending.stripe.clone(), data),
            pending,
        })
    }

    /// Returns the bytes of `stripe` if the request or upload that wrote it still has them in memory.
    pub fn find_retained_data(&self, stripe: &Stripe) -> Option<StripeData> {
        let mut data = self.memory.retained.find_data(stripe)?;
        data.is_awaited = true;
        Some(data)
    }

    /// Returns whether a stripe is waiting for memory.
    pub fn has_memory_waiters(&self) -> bool {
        self.memory.has_waiters()
    }
}
