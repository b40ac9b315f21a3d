//! TLS 1.3 records (RFC 8446, section 5) for a connection whose handshake rustls has performed.
//!
//! The streams of rustls copy each sent byte once and each received byte three times. This module
//! encrypts from the caller's buffer and decrypts into it. rustls still derives every key, through
//! its interface for kernel TLS. journal/read-cpu.md has the measurements.

mod reader;
mod session;
#[cfg(test)]
mod tests;
mod writer;

use std::io;

use aws_lc_rs::aead::{self, LessSafeKey, Nonce, UnboundKey};
use rustls::{ConnectionTrafficSecrets, crypto::cipher::Iv};

pub(crate) use self::{
    reader::RecordReader,
    session::{TlsConnection, accept_connection, initiate_connection},
    writer::RecordWriter,
};

const HEADER_LENGTH: usize = 5;
const TAG_LENGTH: usize = 16;
const MAX_CONTENT_LENGTH: usize = 1 << 14;
/// The header, the content type and the tag.
const RECORD_OVERHEAD: usize = HEADER_LENGTH + 1 + TAG_LENGTH;
const MAX_RECORD_LENGTH: usize = MAX_CONTENT_LENGTH + RECORD_OVERHEAD;
/// The ciphertext of one system call: more than a fragment, and well within the L2 cache.
const BATCH_LENGTH: usize = 144 << 10;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// A `KeyUpdate` message without its last byte, `request_update`.
const KEY_UPDATE_PREFIX: [u8; 4] = [24, 0, 0, 1];

/// Returns the header of an encrypted record of `record_length` bytes in all.
fn build_header(record_length: usize) -> [u8; HEADER_LENGTH] {
    let [high, low] = ((record_length - HEADER_LENGTH) as u16).to_be_bytes();
    [APPLICATION_DATA, 3, 3, high, low]
}

fn get_record_length(&[.., high, low]: &[u8; HEADER_LENGTH]) -> usize {
    HEADER_LENGTH + usize::from(u16::from_be_bytes([high, low]))
}

/// The key of one direction, and the sequence number of its next record.
struct TrafficKey {
    cipher: LessSafeKey,
    iv: Iv,
    sequence_number: u64,
}

impl TrafficKey {
    fn new((sequence_number, secrets): (u64, ConnectionTrafficSecrets)) -> io::Result<Self> {
        use ConnectionTrafficSecrets::*;
        let (algorithm, key, iv) = match secrets {
            Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => return Err(io::Error::other("the negotiated cipher is not supported")),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).map_err(io::Error::other)?;
        Ok(Self {
            cipher: LessSafeKey::new(key),
            iv,
            sequence_number,
        })
    }

    fn take_nonce(&mut self) -> Nonce {
        let nonce = rustls::crypto::cipher::Nonce::new(&self.iv, self.sequence_number);
        self.sequence_number += 1;
        Nonce::assume_unique_for_key(nonce.0)
    }
}
