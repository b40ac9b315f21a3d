//! Limits the disk requests that the large queries of a gateway have in flight together.
//!
//! One such query needs hundreds of them to keep the disks busy over long links. Many queries with
//! hundreds each would fill the disks' queues, in which small queries and downloads wait too.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_codec::Profile;
use clast_metadata::StripeList;
use clast_runtime::admission::{Admission, AdmissionLimits};
use clast_stripes::read::ReadError;

use crate::Waveforms;

/// Reading this many unselected bytes costs about as much as a further read.
pub(crate) const MAX_READ_GAP: u64 = 32 << 10;

/// A disk request counts as this many bytes, in addition to its own.
const REQUEST_COST: usize = 256 << 10;
/// About 400 short requests.
const MAX_TOTAL_COST: usize = 128 << 20;
/// A read counts once more for each multiple of this by which requests to nodes are delayed.
const CONGESTION_STEP: Duration = Duration::from_millis(25);

pub(crate) fn create_read_queue() -> Arc<Admission> {
    Arc::new(Admission::new(AdmissionLimits {
        total_bytes: MAX_TOTAL_COST,
        bytes_per_key: MAX_TOTAL_COST,
        // These do not apply to continuations.
        waiters_per_key: 0,
        queue_timeout: Duration::ZERO,
    }))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadMode {
    /// Starts at once, and is queued only if the cluster is overloaded.
    Immediate,
    /// Waits in the queue, which is fair between access keys, and is never refused.
    Queued,
}

impl Waveforms {
    pub(crate) async fn read_for_query(
        &self,
        stripes: StripeList,
        range: Range<u64>,
        access_key: &Arc<str>,
        mode: ReadMode,
    ) -> Result<Bytes, ReadError> {
        if mode == ReadMode::Immediate {
            match self
                .reader
                .read_bytes(stripes.clone(), range.clone(), access_key)
                .await
            {
                Err(ReadError::SlowDown) => {}
                result => return result,
            }
        }
        let delay = self.peer_health.get_congestion_delay();
        let cost = estimate_cost(self.cluster.profile, &stripes, &range) as f64
            * (1.0 + delay.div_duration_f64(CONGESTION_STEP));
        let _permit = self
            .read_queue
            .admit_continuation(access_key, cost as usize)
            .await;
        self.reader
            .read_continuation(stripes, range, access_key)
            .await
    }
}

fn estimate_cost(profile: Profile, stripes: &StripeList, range: &Range<u64>) -> usize {
    let costs = stripes.iter_range(range.clone()).map(|(offset, stripe)| {
        let run_length = stripe.chunks().len() * stripe.get_layout(profile).block_length();
        let start = range.start.saturating_sub(offset) as usize;
        let end = (range.end - offset).min(stripe.length()) as usize;
        (end.div_ceil(run_length) - start / run_length) * REQUEST_COST + end - start
    });
    costs.sum()
}
