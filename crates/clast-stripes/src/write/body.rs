//! Cuts a request body into stripes.
//!
//! A stripe is copied once, from the connection's buffers into pooled buffers whose slices go to
//! the holders' sockets. Those are reserved while the client fills them, so a few slow clients could
//! hold the whole budget. While it is exhausted, a slow stripe therefore continues in the spool, and
//! returns to memory when it is complete. If the spool is full or hung, a stalled body is refused.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::memory::MemoryAccount;
use super::section::Section;
use super::spool::{Spool, SpoolFile};
use super::stripe::{StripeBuffer, StripeData};
use super::{IndexError, IndexTooLarge, WriteError};

/// The largest body of one request, as in S3.
pub const MAX_CONTENT_SIZE: u64 = 5 << 30;

/// A stripe is slow if its rate so far would not complete it within this time.
const MAX_FILL_DURATION: Duration = Duration::from_secs(1);
const RATE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A stripe that cannot be spooled needs this many bytes per second to keep contended memory.
const MIN_UNSPOOLED_RATE: f64 = (4 << 20) as f64;

/// A body that must have exactly its declared length.
pub(super) struct Body<S> {
    stream: S,
    /// The unconsumed rest of the latest frame.
    frame: Bytes,
    expected_length: u64,
    received_length: u64,
    /// Gets each section once, usually as soon as it is complete.
    section_sender: mpsc::Sender<Section>,
    /// How many sections of the current stripe it has got.
    sent_count: usize,
}

impl<E, S: Stream<Item = Result<Bytes, E>> + Unpin> Body<S> {
    pub(super) fn new(
        stream: S,
        expected_length: u64,
        section_sender: mpsc::Sender<Section>,
    ) -> Self {
        Self {
            stream,
            frame: Bytes::new(),
            expected_length,
            received_length: 0,
            section_sender,
            sent_count: 0,
        }
    }

    /// Receives the next `length` bytes.
    pub(super) async fn receive_stripe(
        &mut self,
        length: usize,
        memory: &mut MemoryAccount<'_>,
        spool: &Spool,
    ) -> Result<StripeData, ReceiveError<E>> {
        // A client that sends nothing reserves nothing.
        self.fill_frame().await?;
        let mut buffer = memory.reserve_buffer(length).await?;
        while let Some(mut file) = self.fill_or_spool(&mut buffer, memory, spool).await? {
            drop(buffer);
            self.fill_file(&mut file, length).await?;
            buffer = memory.reserve_buffer(length).await?;
            let result = file.restore_buffer(&mut buffer).await;
            result.map_err(convert_spool_error)?;
        }
        for section in &buffer.get_complete_sections()[std::mem::take(&mut self.sent_count)..] {
            // The receiver is dropped early only by an error that also cancels this future.
            let _ = self.section_sender.send(section.clone()).await;
        }
        Ok(buffer.into_stripe(None))
    }

    /// Reads to the end of the stream, which is where it reports a wrong signature or digest.
    pub(super) async fn finish(mut self) -> Result<(), ReceiveError<E>> {
        self.fill_frame().await
    }

    /// Completes `buffer`, or returns a file with its bytes if it must give up its memory.
    async fn fill_or_spool<'spool>(
        &mut self,
        buffer: &mut StripeBuffer,
        memory: &MemoryAccount<'_>,
        spool: &'spool Spool,
    ) -> Result<Option<SpoolFile<'spool>>, ReceiveError<E>> {
        let (start_time, missing_length) = (Instant::now(), buffer.get_missing_length() as f64);
        loop {
            if let Ok(result) = timeout(RATE_CHECK_INTERVAL, self.fill_buffer(buffer)).await {
                return result.map(|()| None);
            }
            let elapsed = start_time.elapsed();
            let rate =
                (missing_length - buffer.get_missing_length() as f64) / elapsed.as_secs_f64();
            let is_slow = rate * MAX_FILL_DURATION.as_secs_f64() < missing_length;
            let has_waiters = memory.budget.has_waiters();
            if is_slow
                && (has_waiters || memory.budget.is_exhausted())
                && let Ok(Some(file)) = spool
                    .create_file(buffer.iter_filled_slices().collect())
                    .await
                    .map_err(convert_spool_error)
            {
                return Ok(Some(file));
            }
            if has_waiters && elapsed >= MAX_FILL_DURATION && rate < MIN_UNSPOOLED_RATE {
                return Err(WriteError::Overloaded.into());
            }
        }
    }

    /// Cancel-safe.
    async fn fill_buffer(&mut self, buffer: &mut StripeBuffer) -> Result<(), ReceiveError<E>> {
        while buffer.get_missing_length() > 0 {
            self.fill_frame().await?;
            let length = self.frame.len().min(buffer.get_missing_length());
            buffer.append_bytes(&self.frame.split_to(length));
            // A wait for the receiver would make the client seem slow.
            while let Some(section) = buffer.get_complete_sections().get(self.sent_count)
                && self.section_sender.try_send(section.clone()).is_ok()
            {
                self.sent_count += 1;
            }
        }
        Ok(())
    }

    /// Appends to `file` until it has `stripe_length` bytes or the spool is full.
    async fn fill_file(
        &mut self,
        file: &mut SpoolFile<'_>,
        stripe_length: usize,
    ) -> Result<(), ReceiveError<E>> {
        while file.length() < stripe_length {
            self.fill_frame().await?;
            let length = self.frame.len().min(stripe_length - file.length());
            let result = file.try_append(self.frame.slice(..length)).await;
            if !result.map_err(convert_spool_error)? {
                break;
            }
            // Unlike `advance`, this frees the connection's buffer with the frame's last byte.
            self.frame = self.frame.slice(length..);
        }
        Ok(())
    }

    /// Waits until `frame` has bytes, or the stream has ended at the expected length.
    async fn fill_frame(&mut self) -> Result<(), ReceiveError<E>> {
        while self.frame.is_empty() {
            match self.stream.next().await {
                Some(frame) => self.frame = frame.map_err(ReceiveError::Body)?,
                None if self.received_length == self.expected_length => break,
                None => return Err(self.describe_length_mismatch()),
            }
            self.received_length += self.frame.len() as u64;
            if self.received_length > self.expected_length {
                return Err(self.describe_length_mismatch());
            }
        }
        Ok(())
    }

    fn describe_length_mismatch(&self) -> ReceiveError<E> {
        ReceiveError::LengthMismatch {
            expected: self.expected_length,
            received: self.received_length,
        }
    }
}

fn convert_spool_error(error: io::Error) -> WriteError {
    tracing::warn!(%error, "cannot spool a slow upload to the temporary directory");
    WriteError::Overloaded
}

/// Why a body was not stored.
#[derive(Debug, thiserror::Error)]
pub enum ReceiveError<E> {
    /// The body stream failed.
    #[error("cannot read the request body: {0}")]
    Body(E),
    /// The body is shorter or longer than declared.
    #[error("received {received} bytes of a body whose declared length is {expected}")]
    LengthMismatch {
        /// The declared length.
        expected: u64,
        /// The length received so far.
        received: u64,
    },
    /// The declared length exceeds [`MAX_CONTENT_SIZE`].
    #[error("the body has {size} bytes, but the limit for one request is {MAX_CONTENT_SIZE}")]
    TooLarge {
        /// The declared length.
        size: u64,
    },
    /// The time index of the body would exceed a limit.
    #[error(transparent)]
    IndexTooLarge(#[from] IndexTooLarge),
    /// The cluster did not accept a stripe.
    #[error(transparent)]
    Write(#[from] WriteError),
}

impl<E> From<IndexError> for ReceiveError<E> {
    fn from(error: IndexError) -> Self {
        match error {
            IndexError::TooLarge(error) => error.into(),
            IndexError::Overloaded => WriteError::Overloaded.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use clast_codec::Profile;
    use futures::stream;

    use super::super::memory::MemoryBudget;
    use super::*;

    type Frame = Result<Bytes, &'static str>;

    /// Any chunk takes all of this budget.
    fn create_minimal_budget() -> MemoryBudget {
        MemoryBudget::with_size(Profile::SMALL, 1)
    }

    fn create_spool(size: u64) -> Spool {
        Spool::new(Some(size), Default::default())
    }

    /// Receives a body that is declared as two chunks of three bytes.
    async fn receive_body(
        frames: impl Stream<Item = Frame> + Unpin,
        memory: &MemoryBudget,
        spool: Spool,
    ) -> Result<Vec<Bytes>, ReceiveError<&'static str>> {
        let (sender, mut sections) = mpsc::channel(1);
        let mut body = Body::new(frames, 6, sender);
        let mut account = memory.open_account("key");
        let mut chunks = Vec::new();
        for _ in 0..2 {
            let data = body.receive_stripe(3, &mut account, &spool).await?;
            let bytes = Bytes::from(data.list_slices().concat());
            assert_eq!(*sections.try_recv().unwrap().as_bytes(), bytes);
            chunks.push(bytes);
        }
        body.finish().await?;
        Ok(chunks)
    }

    fn create_stream(frames: &[&'static str]) -> impl Stream<Item = Frame> + Unpin {
        stream::iter(frames).map(|&frame| Ok(Bytes::from(frame)))
    }

    #[tokio::test]
    async fn chunks_do_not_depend_on_frame_boundaries() {
        for frames in [&["abcdef"][..], &["a", "", "bcde", "f", ""]] {
            let chunks = receive_body(
                create_stream(frames),
                &create_minimal_budget(),
                create_spool(3),
            )
            .await;
            assert_eq!(chunks.unwrap(), ["abc", "def"]);
        }
    }

    #[tokio::test]
    async fn wrong_length_is_rejected() {
        for frames in [&[][..], &["abc"], &["abcde"], &["abcdef", "g"]] {
            let result = receive_body(
                create_stream(frames),
                &create_minimal_budget(),
                create_spool(3),
            )
            .await;
            assert!(matches!(result, Err(ReceiveError::LengthMismatch { .. })));
        }
    }

    #[tokio::test]
    async fn error_after_the_last_byte_is_reported() {
        let frames = create_stream(&["abcdef"]).chain(stream::iter([Err("wrong signature")]));
        let result = receive_body(frames, &create_minimal_budget(), create_spool(3)).await;
        assert!(matches!(result, Err(ReceiveError::Body("wrong signature"))));
    }

    /// Receives a body that stalls after two bytes until another body has been received.
    async fn receive_stalled_body(spool: Spool) -> Result<Vec<Bytes>, ReceiveError<&'static str>> {
        let memory = create_minimal_budget();
        let (sender, receiver) = futures::channel::mpsc::unbounded();
        sender.unbounded_send(Ok(Bytes::from("uv"))).unwrap();
        let receive_other_body = async {
            assert!(memory.is_exhausted());
            let chunks = receive_body(create_stream(&["abcdef"]), &memory, create_spool(0)).await;
            assert_eq!(chunks.unwrap(), ["abc", "def"]);
            let _ = sender.unbounded_send(Ok(Bytes::from("wxyz")));
            sender.close_channel();
        };
        futures::join!(receive_body(receiver, &memory, spool), receive_other_body).0
    }

    #[tokio::test]
    async fn stalled_client_releases_its_memory_and_resumes() {
        // The smaller spool becomes full before the stripe is complete.
        for spool_size in [2, 3] {
            assert_eq!(
                receive_stalled_body(create_spool(spool_size))
                    .await
                    .unwrap(),
                ["uvw", "xyz"]
            );
        }
    }

    #[tokio::test]
    async fn each_section_of_a_spooled_stripe_is_sent_once() {
        let (memory, length) = (create_minimal_budget(), Profile::SMALL.chunk_size());
        let bytes = Bytes::from_iter((0..3 * length).map(|index| (index % 251) as u8));
        let (frame_sender, frames) = futures::channel::mpsc::unbounded::<Frame>();
        let (section_sender, mut sections) = mpsc::channel(3);
        let mut body = Body::new(frames, bytes.len() as u64, section_sender);
        let (mut account, spool) = (memory.open_account("key"), create_spool(u64::MAX));
        let send_frames = async {
            let _ = frame_sender.unbounded_send(Ok(bytes.slice(..length + 1)));
            let first_section = sections.recv().await.unwrap().as_ref().to_vec();
            // This succeeds once the stripe is in the spool.
            drop(memory.open_account("key").reserve_buffer(1).await.unwrap());
            let _ = frame_sender.unbounded_send(Ok(bytes.slice(length + 1..)));
            first_section
        };
        let reception = body.receive_stripe(bytes.len(), &mut account, &spool);
        let (data, mut sent_bytes) = futures::join!(reception, send_frames);
        while let Ok(section) = sections.try_recv() {
            sent_bytes.extend_from_slice(section.as_ref());
        }
        assert!(sent_bytes == bytes && data.unwrap().list_slices().concat() == bytes);
    }

    #[tokio::test]
    async fn stalled_client_is_refused_if_the_spool_is_full_or_hung() {
        let mut hung_spool = create_spool(3);
        let _blocker = hung_spool.block_operations();
        for spool in [create_spool(1), hung_spool] {
            let result = receive_stalled_body(spool).await;
            assert!(matches!(
                result,
                Err(ReceiveError::Write(WriteError::Overloaded))
            ));
        }
    }
}
