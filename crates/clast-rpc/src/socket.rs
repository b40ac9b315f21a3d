//! An authenticated connection, split into a frame reader and a frame writer.

use std::{
    io::{self, IoSlice},
    sync::Arc,
    time::Duration,
};

use clast_tls::TlsStream;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg, sockopt};
use smallvec::SmallVec;
use tokio::{
    io::{AsyncWriteExt, Interest, ReadHalf, WriteHalf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};
use tokio_util::either::Either;

use crate::{congestion::configure_congestion_control, frame::OutgoingFrame, pacer::Pacer};

const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(15);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// The kernel closes a connection whose peer acknowledges or accepts nothing for this long. That
/// also bounds the retransmission backoff which a healed partition leaves behind.
pub(crate) const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(20);

/// `sendmsg` fails above `IOV_MAX`.
const MAX_IO_SLICE_COUNT: usize = 1024;

pub(crate) fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE_IDLE_TIME)?;
    sockopt::set_tcp_keepintvl(stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_user_timeout(stream, DEAD_PEER_TIMEOUT.as_millis() as u32)?;
    configure_congestion_control(stream)
}

pub(crate) type ByteSource = Either<OwnedReadHalf, ReadHalf<TlsStream>>;
#[cfg(feature = "fault-injection")]
pub(crate) type SocketReader = crate::faults::FaultyReader;
#[cfg(not(feature = "fault-injection"))]
pub(crate) type SocketReader = crate::frame::FrameReader<ByteSource>;

pub(crate) struct Socket {
    pub reader: SocketReader,
    pub writer: SocketWriter,
}

impl Socket {
    pub fn from_plain(stream: TcpStream) -> Self {
        let (reader, writer) = stream.into_split();
        Self {
            reader: SocketReader::new(Either::Left(reader)),
            writer: SocketWriter::Plain(writer),
        }
    }

    pub fn from_encrypted(stream: TlsStream) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self {
            reader: SocketReader::new(Either::Right(reader)),
            writer: SocketWriter::Encrypted(writer, None),
        }
    }
}

pub(crate) enum SocketWriter {
    Plain(OwnedWriteHalf),
    Encrypted(WriteHalf<TlsStream>, Option<Arc<Pacer>>),
}

impl SocketWriter {
    /// Limits the later writes, unless the connection is plain and therefore stays on this machine.
    pub fn attach_pacer(&mut self, pacer: Arc<Pacer>) {
        if let Self::Encrypted(_, attached) = self {
            *attached = Some(pacer);
        }
    }

    /// Ends the outgoing stream, which makes the peer close the connection.
    pub async fn shut_down(&mut self) -> io::Result<()> {
        match self {
            Self::Plain(writer) => writer.shutdown().await,
            Self::Encrypted(writer, _) => writer.shutdown().await,
        }
    }

    /// Writes `frames` in order, with vectored writes.
    pub async fn write_frames(&mut self, frames: &[OutgoingFrame]) -> io::Result<()> {
        let mut buffers = SmallVec::<[IoSlice; 4]>::new();
        for frame in frames {
            let (prefix, segments) = frame.as_parts();
            buffers.extend(prefix.map(IoSlice::new));
            buffers.extend(segments.iter().map(|bytes| IoSlice::new(bytes)));
        }
        match self {
            Self::Plain(writer) => send_buffers(writer.as_ref(), &mut buffers).await,
            Self::Encrypted(writer, pacer) => {
                write_encrypted(writer, pacer.as_deref(), &mut buffers).await
            }
        }
    }
}

async fn write_encrypted(
    writer: &mut WriteHalf<TlsStream>,
    pacer: Option<&Pacer>,
    mut remaining: &mut [IoSlice<'_>],
) -> io::Result<()> {
    while !remaining.is_empty() {
        let length = writer.write_vectored(remaining).await?;
        if length == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut remaining, length);
        if let Some(pacer) = pacer {
            pacer.wait_after_sending(length).await;
        }
    }
    writer.flush().await
}

async fn send_buffers(stream: &TcpStream, mut remaining: &mut [IoSlice<'_>]) -> io::Result<()> {
    while !remaining.is_empty() {
        let send = || {
            Ok(sendmsg(
                stream,
                &remaining[..remaining.len().min(MAX_IO_SLICE_COUNT)],
                &mut SendAncillaryBuffer::default(),
                SendFlags::empty(),
            )?)
        };
        let length = stream.async_io(Interest::WRITABLE, send).await?;
        IoSlice::advance_slices(&mut remaining, length);
    }
    Ok(())
}
