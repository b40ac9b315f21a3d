//! Yields the segments of a read in order, and reads ahead of the client.
//!
//! The read-ahead window grows while the client waits for the nodes and shrinks while fetched
//! segments wait for the client, so a slow download holds little memory. Each segment that is read
//! ahead has its own task, which spreads the hashing of one download over several cores.
//!
//! A client that names no end for its range may close the connection at any time, as a file-like
//! reader does at each seek. Its segments and its window start small, and grow with what it has taken.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use clast_runtime::admission::{
    Admission, Demand, INTERNAL_ACCESS_KEY, Permit, Resource, get_attempt_number,
};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio_util::task::AbortOnDropHandle;

use super::{
    ReadError, ReadStream, Reader,
    attempt::ReadOrigin,
    fetch::Fetcher,
    segment::{Segment, SegmentCursor},
    send_buffer::SendBuffer,
};

/// The shortest segment of an open range. A hard disk reads it in a third of the time of its seek.
const MIN_SEGMENT_LENGTH: usize = 512 << 10;
const MIN_WINDOW: usize = 4 << 20;
const INITIAL_WINDOW: usize = 8 << 20;
const MAX_WINDOW: usize = 64 << 20;

/// What a client has said about the length that it will read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RangeEnd {
    /// It has asked for a whole file, or for a range with an end.
    Closed,
    /// It has named only the start.
    Open,
}

/// Returns the stream of `segments`, which have `length` bytes, and its send buffer, unless it is empty.
pub(super) async fn open_stream(
    reader: &Reader,
    segments: SegmentCursor,
    length: u64,
    range_end: RangeEnd,
    caller: Arc<str>,
) -> Result<Option<(ReadStream, SendBuffer)>, ReadError> {
    let mut read_ahead = ReadAhead::new(reader, segments, range_end, caller.clone());
    let Some(first_segment) = read_ahead.take_segment() else {
        return Ok(None);
    };
    let demand = (first_segment.compute_demand())
        .with_bytes(Resource::SendBuffers, SendBuffer::compute_cost(length));
    let permit = reader.admission.admit_request(&caller, demand).await;
    let mut permit = permit.ok_or(ReadError::SlowDown)?;
    let send_buffer = SendBuffer::new(permit.split_off(Resource::SendBuffers), length);
    let later_segments = read_ahead.segments.clone();
    read_ahead.fill_window();
    read_ahead.record_consumption(first_segment.get_memory_cost());
    let origin = read_ahead.get_origin(match get_attempt_number() {
        ..=1 => ReadOrigin::NewRequest,
        _ => ReadOrigin::RepeatedRequest,
    });
    let fetch_permit = permit.split_off(Resource::Fetches);
    let first_read = (reader.fetcher.clone()).read_segment(first_segment, origin, fetch_permit);
    let mut received = vec![(first_read.await?, permit)];
    received.extend(
        read_ahead
            .check_degraded_volumes(later_segments, origin)
            .await?,
    );
    let first_buffers =
        stream::iter(received).flat_map(|(buffers, permit)| stream_buffers(buffers, permit));
    let stream = Box::pin(first_buffers.chain(read_ahead.into_stream()));
    Ok(Some((stream, send_buffer)))
}

/// Continues a read whose response has begun, and which therefore cannot be refused.
pub(super) fn resume_stream(
    reader: &Reader,
    segments: SegmentCursor,
    caller: Arc<str>,
) -> ReadStream {
    Box::pin(ReadAhead::new(reader, segments, RangeEnd::Closed, caller).into_stream())
}

/// Releases `permit` in step with the buffers that the client takes.
fn stream_buffers(
    buffers: Vec<Bytes>,
    mut permit: Permit,
) -> impl Stream<Item = Result<Bytes, ReadError>> {
    stream::iter(buffers)
        .inspect(move |buffer| permit.release_bytes(buffer.len()))
        .map(Ok)
}

/// Returns the window after the client has asked for a segment of `memory_cost` bytes.
///
/// Over a long round trip, a whole window arrives at once. Its finished segments must then shrink the
/// window by less than the one wait before them has grown it.
fn adjust_window(window: usize, memory_cost: usize, is_finished: bool) -> usize {
    if is_finished {
        window.saturating_sub(memory_cost / 4).max(MIN_WINDOW)
    } else {
        (window * 2).min(MAX_WINDOW)
    }
}

struct ReadAhead {
    fetcher: Arc<Fetcher>,
    segments: SegmentCursor,
    admission: Admission,
    caller: Arc<str>,
    pending: VecDeque<PendingSegment>,
    /// No segment starts while this many bytes are pending.
    window: usize,
    /// The bytes that the client will have taken when it asks for the next segment, if its range is
    /// open, and otherwise `usize::MAX`. It limits the window, and half of it limits a segment.
    consumed_length: usize,
}

struct PendingSegment {
    task: AbortOnDropHandle<Result<Vec<Bytes>, ReadError>>,
    memory_cost: usize,
    permit: Permit,
}

impl ReadAhead {
    fn new(
        reader: &Reader,
        segments: SegmentCursor,
        range_end: RangeEnd,
        caller: Arc<str>,
    ) -> Self {
        Self {
            fetcher: reader.fetcher.clone(),
            segments,
            admission: reader.admission.clone(),
            caller,
            pending: VecDeque::new(),
            window: INITIAL_WINDOW,
            consumed_length: match range_end {
                RangeEnd::Closed => usize::MAX,
                RangeEnd::Open => 0,
            },
        }
    }

    fn record_consumption(&mut self, length: usize) {
        self.consumed_length = self.consumed_length.saturating_add(length);
    }

    fn peek_segment(&self) -> Option<(Segment, SegmentCursor)> {
        let max_length = (self.consumed_length / 2).max(MIN_SEGMENT_LENGTH);
        (self.segments).peek_segment(max_length.min(self.admission.get_max_fetch_length()))
    }

    fn take_segment(&mut self) -> Option<Segment> {
        let segment;
        (segment, self.segments) = self.peek_segment()?;
        Some(segment)
    }

    /// Returns `client_origin`, unless the gateway reads for itself.
    fn get_origin(&self, client_origin: ReadOrigin) -> ReadOrigin {
        if &*self.caller == INTERNAL_ACCESS_KEY {
            ReadOrigin::Internal
        } else {
            client_origin
        }
    }

    fn spawn_read(&self, segment: Segment, mut permit: Permit) -> PendingSegment {
        let (memory_cost, origin) = (
            segment.get_memory_cost(),
            self.get_origin(ReadOrigin::Continuation),
        );
        let fetch_permit = permit.split_off(Resource::Fetches);
        let task = tokio::spawn((self.fetcher.clone()).read_segment(segment, origin, fetch_permit));
        PendingSegment {
            task: AbortOnDropHandle::new(task),
            memory_cost,
            permit,
        }
    }

    /// Returns, for each volume of `segments` with suspect slots, its first segment and whether the
    /// suspects outnumber the losses that the volume is certified for.
    fn find_degraded_volumes(&self, segments: &SegmentCursor) -> Vec<(Segment, bool)> {
        let (mut visited, mut degraded) = (HashSet::new(), Vec::new());
        for (offset, stripe) in segments.iter_stripes() {
            let volume = stripe.chunks()[0].address.volume;
            if visited.insert(volume)
                && let suspect_count @ 1.. = self.fetcher.count_suspect_slots(volume)
                && let Some(segment) = segments.find_segment(offset)
            {
                degraded.push((
                    segment,
                    suspect_count > self.fetcher.cluster.profile.tolerance(),
                ));
            }
        }
        degraded
    }

    fn into_stream(self) -> impl Stream<Item = Result<Bytes, ReadError>> {
        let segments = stream::try_unfold(self, |mut read_ahead| async {
            let segment = read_ahead.receive_segment().await?;
            Ok::<_, ReadError>(
                segment.map(|(buffers, permit)| (stream_buffers(buffers, permit), read_ahead)),
            )
        });
        segments.try_flatten()
    }

    fn fill_window(&mut self) {
        while self
            .pending
            .iter()
            .map(|segment| segment.memory_cost)
            .sum::<usize>()
            < self.window.min(self.consumed_length)
            && let Some((segment, later_segments)) = self.peek_segment()
            && let demand = segment.compute_demand()
            && let Some(permit) = self.admission.try_admit_read_ahead(&self.caller, demand)
        {
            self.segments = later_segments;
            self.pending.push_back(self.spawn_read(segment, permit));
        }
    }

    /// Fails if a volume of `segments` turns out to be unreadable, so that the client gets an error
    /// status and not an aborted response. Returns the segments that it received meanwhile.
    ///
    /// Any degraded volume makes it wait for the current read-ahead. A volume beyond its tolerance
    /// also gets a trial read, if there is memory for one.
    async fn check_degraded_volumes(
        &mut self,
        segments: SegmentCursor,
        origin: ReadOrigin,
    ) -> Result<Vec<(Vec<Bytes>, Permit)>, ReadError> {
        let degraded = self.find_degraded_volumes(&segments);
        let awaited_count = if degraded.is_empty() {
            0
        } else {
            self.pending.len()
        };
        for (segment, is_beyond_tolerance) in degraded {
            if is_beyond_tolerance
                && let demand = Demand::new(Resource::ReadData, segment.get_memory_cost())
                && let Some(mut permit) = self.admission.try_admit_growth(&self.caller, demand)
            {
                let fetch_permit = permit.split_off(Resource::Fetches);
                (self
                    .fetcher
                    .clone()
                    .read_segment(segment, origin, fetch_permit))
                .await?;
            }
        }
        let mut received = Vec::new();
        for _ in 0..awaited_count {
            received.extend(self.receive_segment().await?);
        }
        Ok(received)
    }

    async fn receive_segment(&mut self) -> Result<Option<(Vec<Bytes>, Permit)>, ReadError> {
        let current = match self.pending.pop_front() {
            Some(current) => current,
            None => {
                let Some(segment) = self.take_segment() else {
                    return Ok(None);
                };
                let demand = segment.compute_demand();
                let permit = self
                    .admission
                    .admit_continuation(&self.caller, demand)
                    .await;
                self.spawn_read(segment, permit)
            }
        };
        self.window = adjust_window(self.window, current.memory_cost, current.task.is_finished());
        self.fill_window();
        self.record_consumption(current.memory_cost);
        let result = current.task.await;
        let buffers = result.map_err(|error| ReadError::Unavailable(error.to_string()))??;
        Ok(Some((buffers, current.permit)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_grows_under_bursts_and_shrinks_for_a_slow_client() {
        let consume_segments = |window, count| {
            (0..count).fold(window, |window, _| adjust_window(window, MIN_WINDOW, true))
        };
        let mut window = INITIAL_WINDOW;
        for _ in 0..8 {
            window = consume_segments(window, window / MIN_WINDOW);
            window = adjust_window(window, MIN_WINDOW, false);
        }
        assert_eq!(window, MAX_WINDOW);
        assert_eq!(consume_segments(window, 64), MIN_WINDOW);
    }
}
