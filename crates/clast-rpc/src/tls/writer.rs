//! Encrypts and sends records.

use std::{
    cell::RefCell,
    io::{self, IoSlice},
    sync::{Arc, atomic::Ordering},
};

use aws_lc_rs::aead::Aad;
use rustix::net::{SendFlags, send};
use tokio::{
    io::{AsyncWriteExt, Interest},
    net::{TcpStream, tcp::OwnedWriteHalf},
};

use super::{
    APPLICATION_DATA, BATCH_LENGTH, HANDSHAKE, KEY_UPDATE_PREFIX, MAX_CONTENT_LENGTH,
    MAX_RECORD_LENGTH, RECORD_OVERHEAD, TrafficKey, build_header, session::Session,
};

/// Below the limit of 2^24.5 for AES-GCM (RFC 8446, section 5.5).
const MAX_RECORDS_PER_KEY: u64 = if cfg!(test) { 50 } else { 1 << 23 };
/// Consecutive buffers below this length are copied into one record.
const MIN_UNCOPIED_LENGTH: usize = 2 << 10;

thread_local! {
    /// Shared by the connections of a thread, so that it is cached and idle connections need none.
    static BATCH: RefCell<Vec<u8>> = RefCell::new(Vec::with_capacity(BATCH_LENGTH + MAX_RECORD_LENGTH));
}

/// The sending direction of a connection.
pub(crate) struct RecordWriter {
    pub socket: OwnedWriteHalf,
    pub(super) key: TrafficKey,
    session: Arc<Session>,
}

impl RecordWriter {
    pub(super) fn new(socket: OwnedWriteHalf, key: TrafficKey, session: Arc<Session>) -> Self {
        Self {
            socket,
            key,
            session,
        }
    }

    /// Sends the concatenation of `buffers`. Not cancel-safe.
    pub async fn write_buffers(&mut self, mut buffers: &mut [IoSlice<'_>]) -> io::Result<()> {
        IoSlice::advance_slices(&mut buffers, 0);
        while !buffers.is_empty() {
            self.socket.writable().await?;
            let unsent = BATCH.with_borrow_mut(|batch| {
                batch.clear();
                while !buffers.is_empty() && batch.len() < BATCH_LENGTH {
                    self.update_key_if_due(batch)?;
                    let length = self.encrypt_prefix(buffers, batch)?;
                    IoSlice::advance_slices(&mut buffers, length);
                }
                let sent_length = try_send(self.socket.as_ref(), batch, !buffers.is_empty())?;
                io::Result::Ok(batch[sent_length..].to_vec())
            })?;
            self.socket.write_all(&unsent).await?;
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    fn update_key_if_due(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        if self
            .session
            .is_update_requested
            .swap(false, Ordering::Relaxed)
            || self.key.sequence_number >= MAX_RECORDS_PER_KEY
        {
            self.encrypt_record(HANDSHAKE, &[&KEY_UPDATE_PREFIX[..], &[0]].concat(), output)?;
            self.key = self.session.derive_sending_key()?;
        }
        Ok(())
    }

    /// Appends one record with the first bytes of `buffers` to `output`, and returns their number.
    fn encrypt_prefix(
        &mut self,
        buffers: &[IoSlice<'_>],
        output: &mut Vec<u8>,
    ) -> io::Result<usize> {
        let mut gathered = Vec::new();
        for buffer in buffers {
            if buffer.len() >= MIN_UNCOPIED_LENGTH || gathered.len() >= MAX_CONTENT_LENGTH {
                break;
            }
            gathered.extend_from_slice(buffer);
        }
        let content = if gathered.is_empty() {
            &buffers[0][..]
        } else {
            &gathered
        };
        let length = content.len().min(MAX_CONTENT_LENGTH);
        self.encrypt_record(APPLICATION_DATA, &content[..length], output)?;
        Ok(length)
    }

    pub(super) fn encrypt_record(
        &mut self,
        content_type: u8,
        content: &[u8],
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let (header, nonce) = (
            build_header(content.len() + RECORD_OVERHEAD),
            self.key.take_nonce(),
        );
        output.extend(header);
        (self.key.cipher)
            .seal_out_of_place_append(nonce, Aad::from(header), content, &[content_type], output)
            .map_err(|_| io::Error::other(rustls::Error::EncryptError))
    }
}

/// Returns the number of `bytes` that the socket accepts without waiting. With `has_more`, the kernel
/// delays a last partial packet until the next call.
fn try_send(stream: &TcpStream, bytes: &[u8], has_more: bool) -> io::Result<usize> {
    let flags = if has_more {
        SendFlags::MORE
    } else {
        SendFlags::empty()
    };
    match stream.try_io(Interest::WRITABLE, || Ok(send(stream, bytes, flags)?)) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}
