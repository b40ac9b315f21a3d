//! Joins the parts of a completion into the stripes of one manifest.
//!
//! A copied part shares every stripe of its source that it touches. A manifest has only whole
//! stripes, so it shares those that consecutive parts cover, and the other bytes are written again.
//! A manifest never refers to a staging volume, so consecutive staged parts are written again too, in
//! the stripes that one body with their bytes would have.

use std::ops::Range;

use clast_codec::Profile;
use clast_metadata::{Part, Stripe, StripeList};
use clast_planner::stripe::split_stripes;
use clast_protocol::record::ChunkKind;
use clast_stripes::pending::PendingChunk;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{ObjectError, Objects};

/// The stripes of one completion that are being read, encoded, appended or committed.
const MAX_CONCURRENT_STRIPES: usize = 10;

/// The origin of one stripe of the manifest.
enum StripeSource {
    Shared(Stripe),
    Rewritten(StripeList, Range<u64>),
}

impl Objects {
    /// Returns stripes that hold the bytes of `parts`, and the chunks that were written for them.
    pub(crate) async fn concatenate_parts(
        &self,
        parts: &[Part],
    ) -> Result<(StripeList, Vec<PendingChunk>), ObjectError> {
        let sources = plan_stripes(self.cluster.profile, parts, self.writer.get_max_depth());
        let mut results = stream::iter(sources)
            .map(|source| self.resolve_stripe(source))
            .buffered(MAX_CONCURRENT_STRIPES);
        let (mut stripes, mut pending_chunks) = (Vec::new(), Vec::new());
        while let Some((stripe, chunks)) = results.try_next().await? {
            stripes.push(stripe);
            pending_chunks.extend(chunks);
        }
        Ok((StripeList::from_iter(stripes), pending_chunks))
    }

    async fn resolve_stripe(
        &self,
        source: StripeSource,
    ) -> Result<(Stripe, Vec<PendingChunk>), ObjectError> {
        match source {
            StripeSource::Shared(stripe) => Ok((stripe, Vec::new())),
            StripeSource::Rewritten(content, range) => {
                #[cfg(feature = "fault-injection")]
                if range.start > 0 {
                    crate::faults::wait_while_set("pause_rewrite").await;
                }
                let copy = self
                    .copy_stripe(&content, range, ChunkKind::FileData, None)
                    .await?;
                Ok((copy.stripe, copy.chunks))
            }
        }
    }
}

fn plan_stripes(profile: Profile, parts: &[Part], max_depth: usize) -> Vec<StripeSource> {
    let is_staged = |stripe: &Stripe| stripe.chunks()[0].address.volume.is_staging();
    let mut sources = Vec::new();
    // A staged stripe is never shared, so its range is always the whole stripe.
    for group in
        list_stripe_ranges(parts).chunk_by(|left, right| is_staged(&left.0) && is_staged(&right.0))
    {
        let (first_stripe, first_range) = &group[0];
        if !is_staged(first_stripe) && *first_range == (0..first_stripe.length()) {
            sources.push(StripeSource::Shared(first_stripe.clone()));
            continue;
        }
        let content = StripeList::from_iter(group.iter().map(|(stripe, _)| stripe.clone()));
        let length = group.iter().map(|(_, range)| range.end - range.start).sum();
        let offset = first_range.start;
        sources.extend(split_stripes(profile, length, max_depth).map(|range| {
            StripeSource::Rewritten(content.clone(), offset + range.start..offset + range.end)
        }));
    }
    sources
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
