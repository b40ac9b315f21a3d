//! Joins the parts of a completion into the stripes of one manifest.
//!
//! A copied part shares every stripe of its source that it touches, and a short part shares one with its
//! group. A manifest has only whole stripes, and none in a staging volume. So it shares the archived stripes
//! that consecutive parts cover. The bytes between those are written again, in the stripes that one body
//! with those bytes would have.

use std::ops::Range;

use clast_codec::Profile;
use clast_metadata::{Part, Stripe, StripeList};
use clast_planner::stripe::split_stripes;
use clast_protocol::record::ChunkKind;
use clast_stripes::pending::PendingChunk;
use clast_stripes::write::{FileId, StripeData};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{ObjectError, Objects};

/// The stripes of one completion that are being read, encoded, appended or committed.
const MAX_CONCURRENT_STRIPES: usize = 10;

type StripeRange = (Stripe, Range<u64>);

/// The origin of one stripe of the manifest.
enum StripeSource {
    Shared(Stripe),
    Rewritten(Vec<StripeRange>),
}

impl Objects {
    /// Returns stripes that hold the bytes of `parts`, and the chunks that were written for them.
    pub(crate) async fn concatenate_parts(
        &self,
        parts: &[Part],
        file_id: FileId,
    ) -> Result<(StripeList, Vec<PendingChunk>), ObjectError> {
        let sources = plan_stripes(self.cluster.profile, parts, self.writer.get_max_depth());
        let mut results = stream::iter(sources.into_iter().enumerate())
            .map(|(index, source)| self.resolve_stripe(index, source, file_id))
            .buffered(MAX_CONCURRENT_STRIPES);
        let (mut stripes, mut pending_chunks) = (Vec::new(), Vec::new());
        while let Some((stripe, chunks)) = results.try_next().await? {
            stripes.push(stripe);
            pending_chunks.extend(chunks);
        }
        Ok((StripeList::from_iter(stripes), pending_chunks))
    }

    #[cfg_attr(not(feature = "fault-injection"), expect(unused_variables))]
    async fn resolve_stripe(
        &self,
        index: usize,
        source: StripeSource,
        file_id: FileId,
    ) -> Result<(Stripe, Vec<PendingChunk>), ObjectError> {
        let ranges = match source {
            StripeSource::Shared(stripe) => return Ok((stripe, Vec::new())),
            StripeSource::Rewritten(ranges) => ranges,
        };
        #[cfg(feature = "fault-injection")]
        if index > 0 {
            crate::faults::wait_while_set("pause_rewrite").await;
        }
        let mut data = match self.join_retained_data(&ranges) {
            Some(data) => data,
            None => {
                let to_list = |(stripe, range)| (StripeList::from_iter([stripe]), range);
                (self.read_stripe(ranges.into_iter().map(to_list).collect(), None)).await?
            }
        };
        data.file_id = Some(file_id);
        let copy = self.writer.store_stripe(ChunkKind::FileData, data).await?;
        Ok((copy.stripe, copy.chunks))
    }

    /// Returns the concatenated `ranges` if this gateway still has all of them in memory.
    fn join_retained_data(&self, ranges: &[StripeRange]) -> Option<StripeData> {
        let find_data = |(stripe, range): &StripeRange| {
            Some((self.writer.find_retained_data(stripe)?, range.clone()))
        };
        let sources: Option<Vec<_>> = ranges.iter().map(find_data).collect();
        Some(StripeData::concatenate(&sources?))
    }
}

fn plan_stripes(profile: Profile, parts: &[Part], max_depth: usize) -> Vec<StripeSource> {
    let is_sharable = |(stripe, range): &StripeRange| {
        !stripe.chunks()[0].address.volume.is_staging() && *range == (0..stripe.length())
    };
    let mut sources = Vec::new();
    for sequence in list_stripe_ranges(parts)
        .chunk_by_mut(|left, right| !is_sharable(left) && !is_sharable(right))
    {
        if is_sharable(&sequence[0]) {
            sources.push(StripeSource::Shared(sequence[0].0.clone()));
            continue;
        }
        let length = sequence
            .iter()
            .map(|(_, range)| range.end - range.start)
            .sum();
        let mut index = 0;
        for output in split_stripes(profile, length, max_depth) {
            let (mut ranges, mut missing_length) = (Vec::new(), output.end - output.start);
            while missing_length > 0 {
                let (stripe, unused) = &mut sequence[index];
                let end = unused.end.min(unused.start + missing_length);
                ranges.push((stripe.clone(), unused.start..end));
                missing_length -= end - unused.start;
                unused.start = end;
                index += usize::from(unused.is_empty());
            }
            sources.push(StripeSource::Rewritten(ranges));
        }
    }
    sources
}

/// Returns the longest ranges of stripes whose concatenation is that of `parts`.
fn list_stripe_ranges(parts: &[Part]) -> Vec<StripeRange> {
    let mut ranges: Vec<StripeRange> = Vec::new();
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
