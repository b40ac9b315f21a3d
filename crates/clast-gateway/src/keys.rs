//! The keys that only gateways hold, all derived from the master secret in the bundle.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use clast_codec::{Profile, TagKey};
use clast_rpc::{GatewayKeys, KeyPurpose};

/// The ID of the tag key under which new records are written.
pub const TAG_KEY_ID: u32 = 0;

const SECRET_FORMAT_VERSION: u8 = 1;

/// The keys that only gateways hold.
pub struct Keys {
    /// The homomorphic tag key with ID [`TAG_KEY_ID`].
    pub tag: TagKey,
    /// The BLAKE3 key that authenticates manifests and part records.
    pub manifest_mac: [u8; 32],
    /// Signs recode chain tickets.
    pub gateway: GatewayKeys,
    pub(crate) secret_cipher: SecretCipher,
}

impl Keys {
    pub(crate) fn new(profile: Profile, gateway: &GatewayKeys) -> Self {
        let tag_secret = gateway.derive_key(KeyPurpose::Tag { key_id: TAG_KEY_ID });
        Self {
            tag: TagKey::new(profile, &tag_secret),
            manifest_mac: gateway.derive_key(KeyPurpose::ManifestMac),
            gateway: gateway.clone(),
            secret_cipher: SecretCipher::new(&gateway.derive_key(KeyPurpose::SecretEncryption)),
        }
    }
}

/// Encrypts S3 secrets for the `cluster` group, whose voters are storage nodes.
///
/// The format is a version byte, a random nonce and the AES-256-GCM ciphertext. The access key ID
/// is the associated data, so a ciphertext cannot be moved to another access key.
pub(crate) struct SecretCipher(LessSafeKey);

impl SecretCipher {
    fn new(key: &[u8; 32]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, key).expect("AES-256 accepts every 32-byte key");
        Self(LessSafeKey::new(key))
    }

    pub(crate) fn encrypt_secret(&self, access_key: &str, secret_key: &str) -> Bytes {
        let nonce: [u8; NONCE_LEN] = rand::random();
        let mut ciphertext = secret_key.as_bytes().to_vec();
        self.0
            .seal_in_place_append_tag(Nonce::from(&nonce), Aad::from(access_key), &mut ciphertext)
            .expect("secret_key is below the AES-GCM length limit");
        [&[SECRET_FORMAT_VERSION][..], &nonce, &ciphertext]
            .concat()
            .into()
    }

    /// Returns `None` unless `encrypted_secret` was produced for `access_key` under this key.
    pub(crate) fn decrypt_secret(
        &self,
        access_key: &str,
        encrypted_secret: &[u8],
    ) -> Option<String> {
        let (nonce, ciphertext) = encrypted_secret
            .strip_prefix(&[SECRET_FORMAT_VERSION])?
            .split_first_chunk::<NONCE_LEN>()?;
        let mut buffer = ciphertext.to_vec();
        let plaintext = self
            .0
            .open_in_place(Nonce::from(nonce), Aad::from(access_key), &mut buffer)
            .ok()?;
        String::from_utf8(plaintext.to_vec()).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secret_decrypts_only_with_its_key_and_access_key() {
        let cipher = SecretCipher::new(&[1; 32]);
        let encrypted = cipher.encrypt_secret("FIRST", "secret");
        assert!(!encrypted.windows(6).any(|window| window == b"secret"));
        assert_eq!(
            cipher.decrypt_secret("FIRST", &encrypted).as_deref(),
            Some("secret")
        );
        assert_eq!(cipher.decrypt_secret("SECOND", &encrypted), None);
        assert_eq!(
            SecretCipher::new(&[2; 32]).decrypt_secret("FIRST", &encrypted),
            None
        );
    }

    #[test]
    fn modified_or_truncated_secret_is_rejected() {
        let cipher = SecretCipher::new(&[1; 32]);
        let encrypted = cipher.encrypt_secret("FIRST", "secret");
        for index in 0..encrypted.len() {
            let mut modified = encrypted.to_vec();
            modified[index] ^= 1;
            assert_eq!(cipher.decrypt_secret("FIRST", &modified), None);
            assert_eq!(cipher.decrypt_secret("FIRST", &encrypted[..index]), None);
        }
    }
}
