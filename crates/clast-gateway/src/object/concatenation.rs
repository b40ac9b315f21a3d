//! Joins the parts of a completion into the stripes of one manifest.
//!
//! A copied part shares every stripe of its source that it touches. A manifest has only whole
//! stripes, so it shares those that consecutive parts cover, and the other bytes are written again.

use std::ops::Range;

use clast_metadata::{Part, Stripe, StripeList};

use super::{ObjectError, Objects};
use crate::release::PendingChunk;

impl Objects {
    /// Returns stripes that hold the bytes of `parts`, and the chunks that were written for them.
    pub(super) async fn concatenate_parts(
        &self,
        parts: &[Part],
    ) -> Result<(StripeList, Vec<PendingChunk>), ObjectError> {
        let (mut stripes, mut pending_chunks) = (Vec::new(), Vec::new());
        for (stripe, range) in list_stripe_ranges(parts) {
            if range == (0..stripe.length()) {
                stripes.push(stripe);
                continue;
            }
            let content = StripeList::from_iter([stripe]);
            for copy in self.rewrite_range(&content, range).await? {
                stripes.push(copy.stripe);
                pending_chunks.extend(copy.chunks);
            }
        }
        Ok((StripeList::from_iter(stripes), pending_chunks))
    }
}

/// Returns the longest ranges of stripes whose concatenation is that of `parts`.
fn list_stripe_ranges(parts: &[Part]) -> Vec<(Stripe, Range<u64>)> {
    let mut ranges: Vec<(Stripe, Range<u64>)> = Vec::new();
    for part in parts {
        let Range { start, end } = part.get_range();
        for (offset, stripe) in part.stripes.iter_range(start..end) {
            let range = start.saturating_sub(offset)..stripe.length().min(end - offset);
            match ranges.last_mut() {
                Some((last, last_range)) if last == stripe && last_range.end == range.start => {
                    last_range.end = range.end;
                }
                _ => ranges.push((stripe.clone(), range)),
            }
        }
    }
    ranges
}
