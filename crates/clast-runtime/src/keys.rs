//! The keys that only gateways hold, all derived from the secrets in the bundle.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use clast_codec::{Hash, Profile, TagKey};
use clast_metadata::{AccessKey, KeyScope, Permission};
use clast_planner::Timestamp;
use clast_rpc::{GatewayKeys, KeyPurpose};
use quick_cache::sync::Cache;

const TAG_KEY_CACHE_CAPACITY: usize = 64;
const SECRET_FORMAT_VERSION: u8 = 2;

/// The keys that only gateways hold.
pub struct Keys {
    profile: Profile,
    tag_keys: Cache<u32, Arc<TagKey>>,
    anonymous_grant: [u8; 32],
    /// The BLAKE3 key that authenticates manifests and part records.
    pub manifest_mac: [u8; 32],
    /// Signs recode chain tickets.
    pub gateway: GatewayKeys,
    pub secret_cipher: SecretCipher,
}

impl Keys {
    pub fn new(profile: Profile, gateway: &GatewayKeys) -> Self {
        Self {
            profile,
            tag_keys: Cache::new(TAG_KEY_CACHE_CAPACITY),
            anonymous_grant: gateway.derive_key(KeyPurpose::AnonymousGrant),
            manifest_mac: gateway.derive_key(KeyPurpose::ManifestMac),
            gateway: gateway.clone(),
            secret_cipher: SecretCipher::new(&gateway.derive_key(KeyPurpose::SecretEncryption)),
        }
    }

    /// Returns the homomorphic tag key `key_id`, if the bundle has its secret.
    pub fn get_tag_key(&self, key_id: u32) -> Option<Arc<TagKey>> {
        let expand_key = || match self.gateway.derive_tag_key(key_id) {
            Some(secret) => Ok(Arc::new(TagKey::new(self.profile, &secret))),
            None => Err(()),
        };
        self.tag_keys.get_or_insert_with(&key_id, expand_key).ok()
    }

    /// Returns the value that opens `bucket` to anonymous reads at `public_from`, or at once. No voter
    /// can compute it.
    pub fn compute_anonymous_grant(&self, bucket: &str, public_from: Option<Timestamp>) -> Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.anonymous_grant);
        hasher.update(bucket.as_bytes());
        if let Some(time) = public_from {
            // UTF-8 never has the byte 0xFF.
            hasher.update(&[0xFF]).update(&time.0.to_le_bytes());
        }
        Hash(hasher.finalize().into())
    }
}

/// Encrypts S3 secrets for the `cluster` group, whose voters are storage nodes.
///
/// The format is a version byte, a random nonce and the AES-256-GCM ciphertext. The key's ID, identity,
/// expiry, scope and limit are the associated data, so a voter can neither move a secret to another
/// key nor widen a key.
pub struct SecretCipher(LessSafeKey);

impl SecretCipher {
    fn new(key: &[u8; 32]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, key).expect("AES-256 accepts every 32-byte key");
        Self(LessSafeKey::new(key))
    }

    pub fn encrypt_secret(&self, key: &AccessKey, secret_key: &str) -> Bytes {
        let nonce: [u8; NONCE_LEN] = rand::random();
        let mut ciphertext = secret_key.as_bytes().to_vec();
        self.0
            .seal_in_place_append_tag(
                Nonce::from(&nonce),
                Aad::from(encode_grants(key)),
                &mut ciphertext,
            )
            .expect("secret_key is below the AES-GCM length limit");
        [&[SECRET_FORMAT_VERSION][..], &nonce, &ciphertext]
            .concat()
            .into()
    }

    /// Returns `None` unless a gateway encrypted the secret for exactly this `key`.
    pub fn decrypt_secret(&self, key: &AccessKey) -> Option<String> {
        let (nonce, ciphertext) = key
            .encrypted_secret
            .strip_prefix(&[SECRET_FORMAT_VERSION])?
            .split_first_chunk::<NONCE_LEN>()?;
        let mut buffer = ciphertext.to_vec();
        let plaintext = self
            .0
            .open_in_place(
                Nonce::from(nonce),
                Aad::from(encode_grants(key)),
                &mut buffer,
            )
            .ok()?;
        String::from_utf8(plaintext.to_vec()).ok()
    }
}

/// Encodes the authenticated fields. It is part of the stored format, so it does not use serde.
fn encode_grants(key: &AccessKey) -> Vec<u8> {
    let expiry = key.expires_at.map_or(u64::MAX, |time| time.0);
    let mut encoded = expiry.to_le_bytes().to_vec();
    let mut append_field = |field_type: u8, text: &str| {
        encoded.push(field_type);
        encoded.extend((text.len() as u64).to_le_bytes());
        encoded.extend(text.as_bytes());
    };
    append_field(b'i', &key.id);
    match &key.scope {
        KeyScope::Admin => append_field(b'a', ""),
        KeyScope::Monitor => append_field(b'm', ""),
        KeyScope::Buckets(grants) => grants.iter().for_each(|(bucket, grant)| match grant {
            Permission::Read => append_field(b'r', bucket),
            Permission::ReadWrite => append_field(b'w', bucket),
        }),
    }
    if let Some(identity) = &key.identity {
        append_field(b'o', identity);
    }
    if let Some(max_rate) = key.max_rate {
        append_field(b'l', &max_rate.to_string());
    }
    encoded
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_scope(bucket: &str, permission: Permission) -> KeyScope {
        KeyScope::Buckets([(bucket.to_owned(), permission)].into())
    }

    fn create_key(cipher: &SecretCipher) -> AccessKey {
        let scope = create_scope("first", Permission::Read);
        let mut key = AccessKey {
            expires_at: Some(Timestamp(2)),
            max_rate: std::num::NonZeroU64::new(3),
            ..AccessKey::new("FIRST".to_owned(), scope, Timestamp(1))
        };
        key.encrypted_secret = cipher.encrypt_secret(&key, "secret");
        key
    }

    #[test]
    fn secret_decrypts_only_with_its_cipher_id_scope_and_expiry() {
        let cipher = SecretCipher::new(&[1; 32]);
        let key = create_key(&cipher);
        assert!(
            !key.encrypted_secret
                .windows(6)
                .any(|window| window == b"secret")
        );
        assert_eq!(cipher.decrypt_secret(&key).as_deref(), Some("secret"));
        assert_eq!(SecretCipher::new(&[2; 32]).decrypt_secret(&key), None);
        let modifications: [fn(&mut AccessKey); 7] = [
            |key| key.id = "SECOND".to_owned(),
            |key| key.scope = KeyScope::Admin,
            |key| key.scope = create_scope("first", Permission::ReadWrite),
            |key| key.scope = create_scope("other", Permission::Read),
            |key| key.expires_at = None,
            |key| key.max_rate = None,
            |key| key.identity = Some("SECOND".to_owned()),
        ];
        for modify in modifications {
            let mut modified = key.clone();
            modify(&mut modified);
            assert_eq!(cipher.decrypt_secret(&modified), None, "{modified:?}");
        }
    }

    #[test]
    fn modified_or_truncated_secret_is_rejected() {
        let cipher = SecretCipher::new(&[1; 32]);
        let mut key = create_key(&cipher);
        let encrypted = key.encrypted_secret.clone();
        for index in 0..encrypted.len() {
            let mut modified = encrypted.to_vec();
            modified[index] ^= 1;
            for encrypted_secret in [modified.into(), encrypted.slice(..index)] {
                key.encrypted_secret = encrypted_secret;
                assert_eq!(cipher.decrypt_secret(&key), None);
            }
        }
    }
}
