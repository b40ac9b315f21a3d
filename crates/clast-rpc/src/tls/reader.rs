//! Receives and decrypts records.

use std::{
    cell::RefCell,
    io,
    pin::Pin,
    sync::{Arc, atomic::Ordering},
    task::{Context, Poll},
};

use aws_lc_rs::aead::Aad;
use bytes::Bytes;
use rustls::AlertDescription;
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::tcp::OwnedReadHalf,
};

use super::{
    ALERT, APPLICATION_DATA, BATCH_LENGTH, HANDSHAKE, HEADER_LENGTH, KEY_UPDATE_PREFIX,
    MAX_CONTENT_LENGTH, MAX_RECORD_LENGTH, RECORD_OVERHEAD, TAG_LENGTH, TrafficKey, build_header,
    get_record_length, session::Session,
};

thread_local! {
    /// Shared by the connections of a thread, so that it is cached and idle connections need none.
    static BATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// The application data of a connection. A read that fails leaves unauthenticated bytes in its buffer.
pub(crate) struct RecordReader {
    pub socket: OwnedReadHalf,
    key: TrafficKey,
    session: Arc<Session>,
    /// Received, but not yet decrypted.
    ciphertext: Vec<u8>,
    /// The rest of a record that was longer than the caller's buffer.
    plaintext: Bytes,
    /// The peer has sent `close_notify`, or a read has failed.
    is_closed: bool,
}

impl RecordReader {
    pub(super) fn new(socket: OwnedReadHalf, key: TrafficKey, session: Arc<Session>) -> Self {
        Self {
            socket,
            key,
            session,
            ciphertext: Vec::new(),
            plaintext: Bytes::new(),
            is_closed: false,
        }
    }

    fn poll_records(
        &mut self,
        context: &mut Context<'_>,
        batch: &mut Vec<u8>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (capacity, mut end) = (output.remaining(), self.ciphertext.len());
        // Whatever `output` cannot take is copied to `self.ciphertext`, so little more is received.
        let expected_length = capacity + (capacity / MAX_CONTENT_LENGTH + 2) * RECORD_OVERHEAD;
        let expected_length = expected_length.min(BATCH_LENGTH);
        batch.resize(
            batch
                .len()
                .max(end)
                .max(expected_length)
                .max(MAX_RECORD_LENGTH),
            0,
        );
        batch[..end].copy_from_slice(&self.ciphertext);
        loop {
            let start = self.decrypt_records(&batch[..end], output)?;
            if output.remaining() < capacity || self.is_closed {
                self.ciphertext = batch[start..end].to_vec();
                return Poll::Ready(Ok(()));
            }
            batch.copy_within(start..end, 0);
            end -= start;
            let record_length = batch[..end].first_chunk().map_or(0, get_record_length);
            let mut input = ReadBuf::new(&mut batch[end..expected_length.max(record_length)]);
            let poll = Pin::new(&mut self.socket).poll_read(context, &mut input);
            if input.filled().is_empty() {
                self.ciphertext = batch[..end].to_vec();
                return poll;
            }
            end += input.filled().len();
        }
    }

    /// Decrypts complete records from the start of `input`, and returns their total length.
    fn decrypt_records(&mut self, input: &[u8], output: &mut ReadBuf<'_>) -> io::Result<usize> {
        let (capacity, mut start) = (output.remaining(), 0);
        while !self.is_closed
            && let Some(record) = find_record(&input[start..])?
        {
            let length = record.len() - HEADER_LENGTH - TAG_LENGTH;
            if length <= output.remaining() {
                let data_length =
                    self.decrypt_record(record, output.initialize_unfilled_to(length))?;
                output.advance(data_length);
            } else if output.remaining() == capacity {
                let mut plaintext = vec![0; length];
                let data_length = self.decrypt_record(record, &mut plaintext)?;
                plaintext.truncate(data_length);
                self.plaintext = plaintext.into();
                self.copy_plaintext(output);
            } else {
                break;
            }
            start += record.len();
        }
        Ok(start)
    }

    /// Decrypts `record` into `output`, and returns the length of its application data.
    fn decrypt_record(&mut self, record: &[u8], output: &mut [u8]) -> io::Result<usize> {
        let (header, body) = record.split_at(HEADER_LENGTH);
        let ((ciphertext, tag), nonce) = (body.split_at(output.len()), self.key.take_nonce());
        (self.key.cipher)
            .open_separate_gather(nonce, Aad::from(header), ciphertext, tag, output)
            .map_err(|_| io::Error::other(rustls::Error::DecryptError))?;
        // The content type is the last byte before the zero padding.
        let length = output.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        match (output[length], &output[..length]) {
            (APPLICATION_DATA, _) => return Ok(length),
            (ALERT, &[_, code]) => match AlertDescription::from(code) {
                AlertDescription::CloseNotify => self.is_closed = true,
                alert => return Err(io::Error::other(rustls::Error::AlertReceived(alert))),
            },
            (HANDSHAKE, [prefix @ .., request @ (0 | 1)]) if *prefix == KEY_UPDATE_PREFIX => {
                self.key = self.session.derive_receiving_key()?;
                (self.session.is_update_requested).fetch_or(*request == 1, Ordering::Relaxed);
            }
            (content_type, _) => {
                return Err(io::Error::other(format!(
                    "unexpected TLS record of content type {content_type}"
                )));
            }
        }
        Ok(0)
    }

    fn copy_plaintext(&mut self, output: &mut ReadBuf<'_>) {
        let length = self.plaintext.len().min(output.remaining());
        output.put_slice(&self.plaintext.split_to(length));
    }
}

/// Returns the record at the start of `input`, if it is complete.
fn find_record(input: &[u8]) -> io::Result<Option<&[u8]>> {
    let Some(header) = input.first_chunk() else {
        return Ok(None);
    };
    let length = get_record_length(header);
    if !(RECORD_OVERHEAD..=MAX_RECORD_LENGTH).contains(&length) || *header != build_header(length) {
        return Err(io::Error::other(format!(
            "invalid TLS record header {header:?}"
        )));
    }
    Ok(input.get(..length))
}

impl AsyncRead for RecordReader {
    /// The end of the TCP stream is not an error, because frames carry their own lengths.
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.plaintext.is_empty() || self.is_closed || output.remaining() == 0 {
            self.copy_plaintext(output);
            return Poll::Ready(Ok(()));
        }
        let filled_length = output.filled().len();
        let poll = BATCH.with_borrow_mut(|batch| self.poll_records(context, batch, output));
        if let Poll::Ready(Err(_)) = poll {
            output.set_filled(filled_length);
            self.is_closed = true;
        }
        poll
    }
}
