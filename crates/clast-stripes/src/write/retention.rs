//! Keeps committed stripes in memory until their request ends, unless another stripe needs it.
//!
//! If a holder fails before the acknowledgement, they are then stored again without a read from the
//! disks of the degraded volume. Staged stripes are kept longer, for the completion of their upload.

use std::collections::VecDeque;
use std::sync::Arc;

use clast_metadata::Stripe;
use parking_lot::Mutex;

use super::stripe::StripeData;

/// Oldest first. Clones share the list.
#[derive(Clone, Default)]
pub(super) struct RetainedStripes(Arc<Mutex<VecDeque<(Stripe, StripeData)>>>);

impl RetainedStripes {
    pub(super) fn insert_stripe(&self, stripe: Stripe, data: StripeData) -> RetentionGuard {
        self.0.lock().push_back((stripe.clone(), data));
        RetentionGuard(self.clone(), stripe)
    }

    pub(super) fn find_data(&self, stripe: &Stripe) -> Option<StripeData> {
        let entries = self.0.lock();
        let (_, data) = entries.iter().find(|(retained, _)| retained == stripe)?;
        Some(data.clone())
    }

    /// Drops the oldest stripes as long as `needs_memory` returns `true`.
    pub(super) fn evict_stripes(&self, needs_memory: impl Fn() -> bool) {
        while needs_memory() && self.0.lock().pop_front().is_some() {}
    }
}

/// Ends the retention of one stripe on drop.
pub struct RetentionGuard(RetainedStripes, Stripe);

impl Drop for RetentionGuard {
    fn drop(&mut self) {
        self.0.0.lock().retain(|(stripe, _)| *stripe != self.1);
    }
}

impl std::fmt::Debug for RetentionGuard {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.1.fmt(formatter)
    }
}
