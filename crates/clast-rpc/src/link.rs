//! The two directions of a connection, which relay the active format and close the connection if the
//! peer does not support it.

use std::{io, sync::Arc};

use clast_common::task::spawn_blocking;

use crate::{
    Activation, ActiveFormat, FormatVersion,
    frame::{FrameKind, IncomingFrame, OutgoingFrame},
    hashing::HashRequests,
    receive_clock::ReceiveClock,
    socket::{Socket, SocketReader, SocketWriter},
};

pub(crate) struct Link {
    pub reader: LinkReader,
    pub writer: LinkWriter,
}

impl Link {
    /// `negotiated_version` is the highest format version that both ends support.
    pub fn new(
        socket: Socket,
        negotiated_version: FormatVersion,
        format: Arc<ActiveFormat>,
    ) -> Self {
        let check = FormatCheck {
            format,
            negotiated_version,
        };
        Self {
            reader: LinkReader {
                socket: socket.reader,
                check: check.clone(),
            },
            writer: LinkWriter {
                socket: socket.writer,
                check,
                announced_version: FormatVersion::V1,
            },
        }
    }
}

#[derive(Clone)]
struct FormatCheck {
    format: Arc<ActiveFormat>,
    negotiated_version: FormatVersion,
}

impl FormatCheck {
    /// Returns the active version if the peer supports it.
    fn check_peer(&self) -> io::Result<FormatVersion> {
        let (active, negotiated) = (self.format.get_version(), self.negotiated_version);
        if active > negotiated {
            return Err(io::Error::other(format!(
                "format version {active} is active, but the peer supports only {negotiated}"
            )));
        }
        Ok(active)
    }
}

pub(crate) struct LinkReader {
    socket: SocketReader,
    check: FormatCheck,
}

impl LinkReader {
    pub fn get_receive_clock(&self) -> &ReceiveClock {
        &self.socket.receive_clock
    }

    pub fn get_hash_requests(&self) -> &HashRequests {
        &self.socket.hash_requests
    }

    /// Reads the next frame of a call. Not cancel-safe.
    pub async fn read_frame(&mut self) -> io::Result<IncomingFrame> {
        loop {
            let frame = self.socket.read_frame().await?;
            self.check.check_peer()?;
            if frame.kind != FrameKind::Activation {
                return Ok(frame);
            }
            let (activation, format) = (Activation(frame.message.into()), &self.check.format);
            // Ed25519 is deterministic, so all gateways produce the same bytes for one version.
            if format.get_activation().as_ref() != Some(&activation) {
                let format = Arc::clone(format);
                let task = spawn_blocking(move || format.apply_activation(activation));
                task.await?.map_err(io::Error::other)?;
            }
        }
    }
}

pub(crate) struct LinkWriter {
    pub socket: SocketWriter,
    check: FormatCheck,
    announced_version: FormatVersion,
}

impl LinkWriter {
    /// Writes `frames` in order.
    pub async fn write_frames(&mut self, frames: &[OutgoingFrame]) -> io::Result<()> {
        let version = self.check.check_peer()?;
        if version > self.announced_version
            && let Some(Activation(message)) = self.check.format.get_activation()
        {
            let frame = OutgoingFrame::from_message(FrameKind::Activation, 0, message);
            self.socket.write_frames(&[frame]).await?;
            self.announced_version = version;
        }
        self.socket.write_frames(frames).await
    }
}
