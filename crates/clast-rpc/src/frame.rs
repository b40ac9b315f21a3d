//! The frame format and its parser.
//!
//! | Bytes | Field (big-endian) |
//! |---|---|
//! | 1 | [`FrameKind`] |
//! | 2 | method ID |
//! | 8 | call ID, unique within the connection |
//! | 4 | message length |
//! | 4 | payload length |
//!
//! The message and then the payload follow the header.

use std::{io, ops::Range};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use clast_buffer::Buffer;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::{
    hashing::{HashRequests, HashedPayload, hash_received_ranges},
    payload::Payload,
    receive_clock::ReceiveClock,
};

/// The largest encoded request or response.
pub const MAX_MESSAGE_LENGTH: usize = 64 << 20;
/// The largest payload of one request or response.
pub const MAX_PAYLOAD_LENGTH: usize = 64 << 20;

const HEADER_LENGTH: usize = 19;
/// Small frames arrive in one system call, and at most this much of a payload is copied.
const READ_AHEAD_LENGTH: usize = 1024;
/// A payload of at least this length is received into a pooled, page-aligned buffer.
const MIN_POOLED_LENGTH: usize = READ_AHEAD_LENGTH;
/// The bytes of one read stay in the L2 cache until they are hashed.
const MAX_READ_LENGTH: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    Request = 1,
    /// The caller no longer waits for the response.
    Cancel = 2,
    /// The message is the handler's response.
    Response = 3,
    /// The message is the handler's error.
    HandlerError = 4,
    /// The handler did not run. The message is the reason in UTF-8.
    Rejected = 5,
    /// The handler ran but produced nothing that could be sent. The message is the reason in UTF-8.
    Failed = 6,
    /// The message is an [`Activation`](crate::Activation). Needs format version 2.
    Activation = 7,
}

impl TryFrom<u8> for FrameKind {
    type Error = io::Error;

    fn try_from(code: u8) -> io::Result<Self> {
        use FrameKind::*;
        [
            Request,
            Cancel,
            Response,
            HandlerError,
            Rejected,
            Failed,
            Activation,
        ]
        .into_iter()
        .find(|kind| *kind as u8 == code)
        .ok_or_else(|| io::Error::other(format!("unknown frame kind {code}")))
    }
}

#[derive(Debug)]
pub struct IncomingFrame {
    pub kind: FrameKind,
    pub method_id: u16,
    pub call_id: u64,
    pub message: Bytes,
    pub payload: HashedPayload,
}

impl IncomingFrame {
    pub fn wire_length(&self) -> usize {
        HEADER_LENGTH + self.message.len() + self.payload.bytes.len()
    }
}

pub(crate) struct OutgoingFrame {
    pub kind: FrameKind,
    pub call_id: u64,
    /// The ranges of the response's payload that are hashed on arrival.
    pub hashed_ranges: Vec<Range<usize>>,
    header: [u8; HEADER_LENGTH],
    message: Vec<u8>,
    payload: Payload,
}

impl OutgoingFrame {
    pub fn new(
        kind: FrameKind,
        method_id: u16,
        call_id: u64,
        message: Vec<u8>,
        payload: Payload,
    ) -> Self {
        let mut header = [0; HEADER_LENGTH];
        let mut writer = &mut header[..];
        writer.put_u8(kind as u8);
        writer.put_u16(method_id);
        writer.put_u64(call_id);
        writer.put_u32(message.len() as u32);
        writer.put_u32(payload.len() as u32);
        Self {
            kind,
            call_id,
            hashed_ranges: Vec::new(),
            header,
            message,
            payload,
        }
    }

    /// Returns a frame with no method ID and no payload.
    pub fn from_message(kind: FrameKind, call_id: u64, message: impl Into<Vec<u8>>) -> Self {
        Self::new(kind, 0, call_id, message.into(), Payload::empty())
    }

    pub fn wire_length(&self) -> usize {
        HEADER_LENGTH + self.message.len() + self.payload.len()
    }

    /// Fails if the receiver would close the connection because of this frame's size.
    pub fn check_lengths(&self) -> io::Result<()> {
        check_lengths(self.message.len(), self.payload.len())
    }

    /// Returns the header and the message, and the segments of the payload.
    pub fn as_parts(&self) -> ([&[u8]; 2], &[Bytes]) {
        ([&self.header, &self.message], &self.payload.segments)
    }
}

fn check_lengths(message_length: usize, payload_length: usize) -> io::Result<()> {
    for (part, length, limit) in [
        ("message", message_length, MAX_MESSAGE_LENGTH),
        ("payload", payload_length, MAX_PAYLOAD_LENGTH),
    ] {
        if length > limit {
            return Err(io::Error::other(format!(
                "{part} length {length} exceeds the limit of {limit} bytes"
            )));
        }
    }
    Ok(())
}

/// Parses the frames of one connection.
pub struct FrameReader<R> {
    source: R,
    buffered: BytesMut,
    /// Records each part of a long frame.
    pub(crate) receive_clock: ReceiveClock,
    pub(crate) hash_requests: HashRequests,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(source: R) -> Self {
        Self {
            source,
            buffered: BytesMut::new(),
            receive_clock: ReceiveClock::default(),
            hash_requests: HashRequests::default(),
        }
    }

    /// Reads the next frame. The end of the stream is an error. Not cancel-safe.
    pub async fn read_frame(&mut self) -> io::Result<IncomingFrame> {
        self.fill_buffer(HEADER_LENGTH).await?;
        let kind = FrameKind::try_from(self.buffered.get_u8())?;
        let method_id = self.buffered.get_u16();
        let call_id = self.buffered.get_u64();
        let message_length = self.buffered.get_u32() as usize;
        let payload_length = self.buffered.get_u32() as usize;
        check_lengths(message_length, payload_length)?;
        let message = self.read_bytes(message_length, &[]).await?.bytes;
        let hashed_ranges = self.hash_requests.take_ranges(call_id);
        let payload = self.read_bytes(payload_length, &hashed_ranges).await?;
        Ok(IncomingFrame {
            kind,
            method_id,
            call_id,
            message,
            payload,
        })
    }

    async fn fill_buffer(&mut self, min_length: usize) -> io::Result<()> {
        while self.buffered.len() < min_length {
            let limit = READ_AHEAD_LENGTH - self.buffered.len();
            self.buffered.reserve(limit);
            let mut free_space = (&mut self.buffered).limit(limit);
            check_not_closed(self.source.read_buf(&mut free_space).await?)?;
        }
        Ok(())
    }

    async fn read_bytes(
        &mut self,
        length: usize,
        hashed_ranges: &[Range<usize>],
    ) -> io::Result<HashedPayload> {
        if length == 0 {
            return Ok(HashedPayload::default());
        }
        if length < MIN_POOLED_LENGTH {
            self.fill_buffer(length).await?;
            return Ok(self.buffered.split_to(length).freeze().into());
        }
        // Reading past the end either fetches the next header or ends in a short read, which
        // tells Tokio that the socket is drained. Both save a system call.
        let mut buffer = Buffer::acquire(length + READ_AHEAD_LENGTH);
        let mut filled_length = self.buffered.len();
        self.buffered.copy_to_slice(&mut buffer[..filled_length]);
        let mut hashes = Vec::with_capacity(hashed_ranges.len());
        while filled_length < length {
            let end = buffer.len().min(filled_length + MAX_READ_LENGTH);
            let read_length = self.source.read(&mut buffer[filled_length..end]).await?;
            check_not_closed(read_length)?;
            filled_length += read_length;
            self.receive_clock.record_receipt();
            let received = &buffer[..filled_length.min(length)];
            hash_received_ranges(received, hashed_ranges, &mut hashes);
        }
        self.buffered
            .extend_from_slice(&buffer[length..filled_length]);
        buffer.truncate(length);
        let bytes = buffer.into_bytes();
        Ok(HashedPayload { bytes, hashes })
    }
}

fn check_not_closed(read_length: usize) -> io::Result<()> {
    if read_length == 0 {
        return Err(io::Error::new(
            io::ErrorKind::UnexpectedEof,
            "closed by the peer",
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn frames_round_trip_across_any_read_boundary(
            bodies in vec((vec(any::<u8>(), 0..1500), vec(any::<u8>(), 0..3000)), 1..5),
            boundary: prop::sample::Index,
        ) {
            let mut wire = Vec::new();
            for (message, payload) in &bodies {
                let frame = OutgoingFrame::new(FrameKind::Response, 0, 7, message.clone(), payload.clone().into());
                wire.extend([&frame.header[..], message, payload].concat());
            }
            let (first, second) = wire.split_at(boundary.index(wire.len()));
            let mut reader = FrameReader::new(AsyncReadExt::chain(first, second));
            for (message, payload) in bodies {
                let frame = block_on(reader.read_frame()).unwrap();
                prop_assert_eq!((frame.kind, frame.call_id), (FrameKind::Response, 7));
                prop_assert_eq!(frame.message, message);
                if payload.len() >= MIN_POOLED_LENGTH {
                    prop_assert_eq!(frame.payload.bytes.as_ptr().addr() % 4096, 0);
                }
                prop_assert_eq!(frame.payload.bytes, payload);
            }
            let error = block_on(reader.read_frame()).unwrap_err();
            prop_assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
        }

        #[test]
        fn arbitrary_input_yields_an_error_or_a_frame_within_it(
            wire in vec(prop_oneof![4 => Just(0), 2 => 0..8u8, 1 => any::<u8>()], 0..64),
        ) {
            if let Ok(frame) = block_on(FrameReader::new(&wire[..]).read_frame()) {
                prop_assert!(frame.wire_length() <= wire.len());
            }
        }
    }

    #[test]
    fn only_complete_ranges_of_the_matching_call_are_hashed_on_arrival() {
        let payload = Vec::from_iter((0..700_000).map(|index| (index % 251) as u8));
        let encode_frame = |call_id| {
            let body = payload.clone().into();
            let frame = OutgoingFrame::new(FrameKind::Response, 0, call_id, vec![1], body);
            [&frame.header[..], &frame.message, &payload].concat()
        };
        let wire = [encode_frame(6), encode_frame(7), encode_frame(7)].concat();
        let mut reader = FrameReader::new(&wire[..]);
        let ranges = [5..100, 100..600_000, 600_000..700_000, 699_000..700_001];
        reader.hash_requests.insert_ranges(7, ranges.to_vec());
        for expected_count in [0, 3, 0] {
            let received = block_on(reader.read_frame()).unwrap().payload;
            assert_eq!(received.hashes.len(), expected_count);
            for range in ranges[..3].iter().cloned().chain([5..99, 6..100]) {
                let expected = clast_codec::hash_symbol(&payload[range.clone()]);
                assert_eq!(received.hash_range(range), expected);
            }
        }
    }

    #[test]
    fn oversized_length_is_refused_from_the_header_alone() {
        let mut wire = OutgoingFrame::from_message(FrameKind::Request, 1, "").header;
        wire[HEADER_LENGTH - 4..].fill(0xff);
        let error = block_on(FrameReader::new(&wire[..]).read_frame()).unwrap_err();
        assert!(
            error
                .to_string()
                .contains("payload length 4294967295 exceeds"),
            "{error}"
        );
    }
}
