//! Takes memory back from downloads whose client is slow or has stopped reading.
//!
//! Nothing polls the stream of a stalled download, so it cannot free its own buffers. Between two
//! polls it therefore rests in a shared cell, from which a periodic sweep drops it if other reads
//! are waiting for memory. The download then resumes at its offset, with short reads that double
//! in length up to what its client takes in [`RESUME_DURATION`].

use std::{
    ops::Range,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use clast_metadata::StripeList;
use clast_runtime::admission::Resource;
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    ReadError, ReadStream, Reader, client_rate::ClientRate, send_buffer::SendBuffer,
    stream::resume_stream,
};

const STALL_DURATION: Duration = Duration::from_millis(750);
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
const INITIAL_RESUME_LENGTH: u64 = 512 << 10;

/// A client is slow if it needs this long for the bytes that its stream may hold.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(1);
/// Below [`MAX_DRAIN_DURATION`], so that a client of constant rate is evicted only once.
const RESUME_DURATION: Duration = Duration::from_millis(500);
/// What a long stream holds: a full stripe of the default profile.
const TYPICAL_HELD_LENGTH: u64 = 32 << 20;

/// A stream between two polls.
struct IdleStream {
    stream: ReadStream,
    /// The time of the first of them.
    idle_since: Instant,
    /// The bytes that `stream` has yet to yield.
    length: u64,
    rate: ClientRate,
}

impl IdleStream {
    fn should_evict(&self) -> bool {
        let (pause, mut rate) = (self.idle_since.elapsed(), self.rate);
        rate.record_pause(pause);
        let max_length = (rate.estimate_length(MAX_DRAIN_DURATION)).max(2 * INITIAL_RESUME_LENGTH);
        pause >= STALL_DURATION
            || rate.client_time >= STALL_DURATION
                && self.length.min(TYPICAL_HELD_LENGTH) > max_length
    }
}

type StreamCell = Mutex<Option<IdleStream>>;

/// The cells of all downloads in progress.
#[derive(Default)]
pub(super) struct DownloadRegistry {
    cells: Mutex<Vec<Weak<StreamCell>>>,
}

impl Reader {
    /// Makes `stream`, which yields `range` of `stripes`, subject to eviction.
    pub(super) fn register_download(
        &self,
        stream: ReadStream,
        stripes: StripeList,
        range: Range<u64>,
        caller: Arc<str>,
        send_buffer: SendBuffer,
    ) -> ReadStream {
        let cell = Arc::new(Mutex::new(Some(IdleStream {
            stream,
            idle_since: Instant::now(),
            length: range.end - range.start,
            rate: ClientRate::default(),
        })));
        self.downloads.cells.lock().push(Arc::downgrade(&cell));
        let download = Download {
            reader: self.clone(),
            stripes,
            stream_end: range.end,
            remaining: range,
            rate: ClientRate::default(),
            idle_since: Instant::now(),
            caller,
            cell,
            send_buffer,
            resume_length: INITIAL_RESUME_LENGTH,
        };
        Box::pin(stream::try_unfold(download, |mut download| async {
            Ok(download
                .read_buffer()
                .await?
                .map(|buffer| (buffer, download)))
        }))
    }

    /// Also renews the limit of the fetches, in case that none of them finishes.
    pub(super) async fn evict_stalled_downloads(self) {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            self.downloads
                .cells
                .lock()
                .retain(|cell| cell.strong_count() > 0);
            (self.admission).update_fetch_limit(self.fetcher.peer_health.get_node_load());
            if !self.admission.is_awaited(Resource::ReadData) {
                continue;
            }
            let cells = self.downloads.cells.lock().clone();
            for cell in cells.iter().filter_map(Weak::upgrade) {
                let evicted = cell.lock().take_if(|idle| idle.should_evict());
                if evicted.is_some() {
                    self.fetcher.metrics.evictions.inc();
                }
            }
        }
    }
}

struct Download {
    reader: Reader,
    stripes: StripeList,
    remaining: Range<u64>,
    /// The offset at which the current stream ends.
    stream_end: u64,
    rate: ClientRate,
    idle_since: Instant,
    caller: Arc<str>,
    cell: Arc<StreamCell>,
    send_buffer: SendBuffer,
    resume_length: u64,
}

impl Download {
    async fn read_buffer(&mut self) -> Result<Option<Bytes>, ReadError> {
        if self.remaining.is_empty() {
            return Ok(None);
        }
        self.rate.record_pause(self.idle_since.elapsed());
        let retained = self.cell.lock().take();
        let mut stream = match retained {
            Some(idle) => idle.stream,
            None => self.resume_read(INITIAL_RESUME_LENGTH)?,
        };
        loop {
            if let Some(buffer) = stream.try_next().await? {
                self.remaining.start += buffer.len() as u64;
                self.rate.record_bytes(buffer.len());
                self.idle_since = Instant::now();
                *self.cell.lock() = Some(IdleStream {
                    stream,
                    idle_since: self.idle_since,
                    length: self.stream_end - self.remaining.start,
                    rate: self.rate,
                });
                return Ok(Some(self.send_buffer.prepare_buffer(buffer)));
            }
            let length = (2 * self.resume_length).min(self.rate.estimate_length(RESUME_DURATION));
            // A power of two ends at a symbol boundary, so that no symbol is fetched twice.
            stream = self.resume_read(1 << length.max(INITIAL_RESUME_LENGTH).ilog2())?;
        }
    }

    fn resume_read(&mut self, length: u64) -> Result<ReadStream, ReadError> {
        self.resume_length = length;
        let Range { start, end } = self.remaining;
        self.stream_end = end.min(start + length);
        let range = start..self.stream_end;
        let segments = self.reader.split_segments(self.stripes.clone(), range)?;
        Ok(resume_stream(&self.reader, segments, self.caller.clone()))
    }
}
