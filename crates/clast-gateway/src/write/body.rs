//! Cuts a request body into chunks.
//!
//! A chunk is copied once, from the connection's buffers into a pooled buffer whose slices go to
//! the holders' sockets. That buffer is reserved while the client fills it, so a few dozen slow
//! clients could hold the whole budget. A chunk that is still incomplete after `SPOOL_DELAY`
//! while the budget is exhausted therefore continues in an unlinked temporary file, and returns to
//! memory when it is complete.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use clast_codec::Buffer;
use futures::{Stream, StreamExt};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};
use tokio::time::timeout;

use super::memory::{ChunkData, MemoryAccount};
use super::{ReceiveError, WriteError};

const SPOOL_DELAY: Duration = Duration::from_secs(1);

/// A body that must have exactly its declared length.
pub(super) struct Body<S> {
    stream: S,
    /// The unconsumed rest of the latest frame.
    frame: Bytes,
    expected_length: u64,
    received_length: u64,
}

impl<E, S: Stream<Item = Result<Bytes, E>> + Unpin> Body<S> {
    pub(super) fn new(stream: S, expected_length: u64) -> Self {
        Self {
            stream,
            frame: Bytes::new(),
            expected_length,
            received_length: 0,
        }
    }

    /// Receives the next `length` bytes.
    pub(super) async fn receive_chunk(
        &mut self,
        length: usize,
        memory: &mut MemoryAccount<'_>,
    ) -> Result<ChunkData, ReceiveError<E>> {
        // A client that sends nothing reserves nothing.
        self.fill_frame().await?;
        let reservation = memory.reserve(length).await?;
        let mut buffer = Buffer::acquire(length);
        let mut filled_length = 0;
        loop {
            let filling = self.fill_buffer(&mut buffer, &mut filled_length);
            match timeout(SPOOL_DELAY, filling).await {
                Ok(result) => {
                    return result.map(|()| reservation.attach_bytes(buffer.into_bytes()));
                }
                Err(_) if memory.budget.is_exhausted() => break,
                Err(_) => {}
            }
        }
        let file = create_spool_file(&buffer[..filled_length]).await;
        drop((buffer, reservation));
        let file = file.map_err(convert_spool_error)?;
        self.spool_chunk(file, filled_length, length, memory).await
    }

    /// Reads to the end of the stream, which is where it reports a wrong signature or digest.
    pub(super) async fn finish(mut self) -> Result<(), ReceiveError<E>> {
        self.fill_frame().await
    }

    /// Cancel-safe: `filled_length` records the progress.
    async fn fill_buffer(
        &mut self,
        buffer: &mut [u8],
        filled_length: &mut usize,
    ) -> Result<(), ReceiveError<E>> {
        while *filled_length < buffer.len() {
            let bytes = self.take_bytes(buffer.len() - *filled_length).await?;
            buffer[*filled_length..][..bytes.len()].copy_from_slice(&bytes);
            *filled_length += bytes.len();
        }
        Ok(())
    }

    /// Completes a chunk of `length` bytes whose first `filled_length` bytes are in `file`.
    async fn spool_chunk(
        &mut self,
        mut file: File,
        mut filled_length: usize,
        length: usize,
        memory: &mut MemoryAccount<'_>,
    ) -> Result<ChunkData, ReceiveError<E>> {
        while filled_length < length {
            let bytes = self.take_bytes(length - filled_length).await?;
            file.write_all(&bytes).await.map_err(convert_spool_error)?;
            filled_length += bytes.len();
        }
        let reservation = memory.reserve(length).await?;
        let bytes = read_spool_file(file, Buffer::acquire(length)).await;
        Ok(reservation.attach_bytes(bytes.map_err(convert_spool_error)?))
    }

    async fn take_bytes(&mut self, max_length: usize) -> Result<Bytes, ReceiveError<E>> {
        self.fill_frame().await?;
        Ok(self.frame.split_to(max_length.min(self.frame.len())))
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

async fn create_spool_file(prefix: &[u8]) -> io::Result<File> {
    /// Bounds the buffer that tokio keeps for each file, which is outside the budget.
    const FILE_BUFFER_BYTES: usize = 128 << 10;

    let mut file = File::from_std(tokio::task::spawn_blocking(tempfile::tempfile).await??);
    file.set_max_buf_size(FILE_BUFFER_BYTES);
    file.write_all(prefix).await?;
    Ok(file)
}

async fn read_spool_file(mut file: File, mut buffer: Buffer) -> io::Result<Bytes> {
    file.flush().await?;
    file.rewind().await?;
    file.read_exact(&mut buffer).await?;
    Ok(buffer.into_bytes())
}

fn convert_spool_error(error: io::Error) -> WriteError {
    tracing::warn!(%error, "cannot spool a slow upload to the temporary directory");
    WriteError::Overloaded
}

#[cfg(test)]
mod tests {
    use clast_codec::Profile;
    use futures::channel::mpsc;
    use futures::stream;

    use super::super::memory::MemoryBudget;
    use super::*;

    type Frame = Result<Bytes, &'static str>;

    /// Any chunk takes all of this budget.
    fn create_minimal_budget() -> MemoryBudget {
        MemoryBudget::new(Profile::SMALL, 1)
    }

    /// Receives a body that is declared as two chunks of three bytes.
    async fn receive_body(
        frames: impl Stream<Item = Frame> + Unpin,
        memory: &MemoryBudget,
    ) -> Result<Vec<Bytes>, ReceiveError<&'static str>> {
        let mut body = Body::new(frames, 6);
        let mut account = memory.open_account("key");
        let mut chunks = Vec::new();
        for _ in 0..2 {
            chunks.push(body.receive_chunk(3, &mut account).await?.bytes);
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
            let chunks = receive_body(create_stream(frames), &create_minimal_budget()).await;
            assert_eq!(chunks.unwrap(), ["abc", "def"]);
        }
    }

    #[tokio::test]
    async fn wrong_length_is_rejected() {
        for frames in [&[][..], &["abc"], &["abcde"], &["abcdef", "g"]] {
            let result = receive_body(create_stream(frames), &create_minimal_budget()).await;
            assert!(matches!(result, Err(ReceiveError::LengthMismatch { .. })));
        }
    }

    #[tokio::test]
    async fn error_after_the_last_byte_is_reported() {
        let frames = create_stream(&["abcdef"]).chain(stream::iter([Err("wrong signature")]));
        let result = receive_body(frames, &create_minimal_budget()).await;
        assert!(matches!(result, Err(ReceiveError::Body("wrong signature"))));
    }

    #[tokio::test]
    async fn stalled_client_releases_its_memory_and_resumes() {
        let memory = create_minimal_budget();
        let (sender, receiver) = mpsc::unbounded();
        sender.unbounded_send(Ok(Bytes::from("uv"))).unwrap();
        let receive_other_body = async {
            assert!(memory.is_exhausted());
            let chunks = receive_body(create_stream(&["abcdef"]), &memory).await;
            assert_eq!(chunks.unwrap(), ["abc", "def"]);
            sender.unbounded_send(Ok(Bytes::from("wxyz"))).unwrap();
            sender.close_channel();
        };
        let (chunks, ()) = futures::join!(receive_body(receiver, &memory), receive_other_body);
        assert_eq!(chunks.unwrap(), ["uvw", "xyz"]);
    }
}
