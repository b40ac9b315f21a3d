//! AES-128-GCM for HTTPS, without the copy that rustls makes before it encrypts a record.

use std::sync::{Arc, LazyLock};

use aws_lc_rs::aead::{self, AES_128_GCM, Aad, TlsProtocolId, TlsRecordSealingKey};
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::crypto::cipher::{
    AeadKey, Iv, MessageDecrypter, MessageEncrypter, Nonce, OutboundChunks, OutboundOpaqueMessage,
    OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm, UnsupportedOperationError,
    make_tls13_aad,
};
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::{ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion, Tls13CipherSuite};

static ZEROS: [u8; 17 << 10] = [0; 17 << 10];
static SUITE: LazyLock<Tls13CipherSuite> = LazyLock::new(|| Tls13CipherSuite {
    common: CipherSuiteCommon {
        ..get_standard_suite().common
    },
    aead_alg: &Algorithm,
    ..*get_standard_suite()
});

fn get_standard_suite() -> &'static Tls13CipherSuite {
    TLS13_AES_128_GCM_SHA256
        .tls13()
        .expect("the suite belongs to TLS 1.3")
}

pub(crate) fn create_crypto_provider() -> Arc<CryptoProvider> {
    let mut provider = Arc::unwrap_or_clone(clast_rpc::create_crypto_provider());
    provider.cipher_suites[0] = (&*SUITE).into();
    Arc::new(provider)
}

struct Algorithm;

impl Tls13AeadAlgorithm for Algorithm {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        let key = TlsRecordSealingKey::new(&AES_128_GCM, TlsProtocolId::TLS13, key.as_ref());
        Box::new(Encrypter {
            key: key.expect("rustls passes key_len bytes"),
            iv,
        })
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        get_standard_suite().aead_alg.decrypter(key, iv)
    }

    fn key_len(&self) -> usize {
        AES_128_GCM.key_len()
    }

    fn extract_keys(
        &self,
        key: AeadKey,
        iv: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        get_standard_suite().aead_alg.extract_keys(key, iv)
    }
}

struct Encrypter {
    key: TlsRecordSealingKey,
    iv: Iv,
}

impl MessageEncrypter for Encrypter {
    fn encrypt(
        &mut self,
        message: OutboundPlainMessage<'_>,
        sequence_number: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let content = match find_contiguous_slice(&message.payload) {
            Some(content) => content,
            None => &message.payload.to_vec(),
        };
        let length = self.encrypted_payload_len(content.len());
        let mut payload = PrefixedPayload::from(&ZEROS[..length]);
        let (ciphertext, trailer) = payload.as_mut().split_at_mut(content.len());
        let nonce = aead::Nonce::assume_unique_for_key(Nonce::new(&self.iv, sequence_number).0);
        let (aad, content_type) = (Aad::from(make_tls13_aad(length)), message.typ.to_array());
        (self.key)
            .seal_out_of_place_scatter(nonce, aad, content, ciphertext, &content_type, trailer)
            .map_err(|_| Error::EncryptError)?;
        Ok(OutboundOpaqueMessage::new(
            ContentType::ApplicationData,
            ProtocolVersion::TLSv1_2,
            payload,
        ))
    }

    fn encrypted_payload_len(&self, content_length: usize) -> usize {
        content_length + 1 + AES_128_GCM.tag_len()
    }
}

fn find_contiguous_slice<'a>(content: &OutboundChunks<'a>) -> Option<&'a [u8]> {
    match *content {
        OutboundChunks::Single(bytes) => Some(bytes),
        OutboundChunks::Multiple {
            chunks, mut start, ..
        } => {
            for chunk in chunks {
                if start < chunk.len() {
                    return chunk[start..].get(..content.len());
                }
                start -= chunk.len();
            }
            None
        }
    }
}
