//! Chooses how the reads of a query wait in the gateway's queue. Neither way refuses them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use clast_metadata::StripeList;
use clast_stripes::read::ReadError;

use crate::Waveforms;

/// Reading this many unselected bytes costs about as much as a further read.
pub(crate) const MAX_READ_GAP: u64 = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadMode {
    /// Waits like a new download, and so not behind the large queries of its caller.
    Immediate,
    /// Waits like the continuation of a download.
    Queued,
}

impl Waveforms {
    pub(crate) async fn read_for_query(
        &self,
        stripes: StripeList,
        range: Range<u64>,
        caller: &Arc<str>,
        mode: ReadMode,
    ) -> Result<Bytes, ReadError> {
        if mode == ReadMode::Immediate {
            match (self
                .reader
                .read_bytes(stripes.clone(), range.clone(), caller))
            .await
            {
                Err(ReadError::SlowDown) => {}
                result => return result,
            }
        }
        self.reader.read_continuation(stripes, range, caller).await
    }
}
