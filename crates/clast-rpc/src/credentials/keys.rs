//! The keys that only gateways hold, and the tickets that they sign.
//!
//! Every key derives from the authority file, so there is one thing to back up. Tickets use Ed25519
//! and not a MAC, because the nodes that verify them must be unable to forge them.

use std::{fmt, marker::PhantomData, sync::Arc};

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::encoding::{DecodeError, decode, encode};

/// The number of consecutive tag key IDs that derive from one secret.
pub const TAG_KEYS_PER_SECRET: u32 = 1 << 16;

/// Returns the generation of the secret from which the tag key `key_id` derives. Generation 0 is
/// the master secret. Later ones derive from the CA key, so no earlier bundle reveals them.
pub fn get_secret_generation(key_id: u32) -> u16 {
    (key_id / TAG_KEYS_PER_SECRET) as u16
}

#[derive(Clone, Serialize, Deserialize)]
pub struct MasterSecret(#[serde(with = "hex")] [u8; 32]);

impl MasterSecret {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    pub fn derive_tag_secret(authority_seed: &[u8], generation: u16) -> Self {
        let material = [authority_seed, &generation.to_le_bytes()].concat();
        Self(blake3::derive_key("clast v1 tag secret", &material))
    }

    /// Returns the checksum of a nonempty list.
    pub fn hash_secrets(secrets: &[Self]) -> Option<String> {
        let bytes: Vec<_> = secrets.iter().flat_map(|secret| secret.0).collect();
        (!bytes.is_empty()).then(|| blake3::hash(&bytes).to_string())
    }

    /// The contexts and this construction are part of the stored format.
    fn derive_key(&self, context: &str, key_id: u32) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key(context);
        hasher
            .update(&self.0)
            .update(&key_id.to_le_bytes())
            .finalize()
            .into()
    }
}

/// Selects one of the independent keys that derive from the master secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyPurpose {
    /// MACs of manifests and part records.
    ManifestMac,
    /// Encryption of the S3 secret keys in the cluster state.
    SecretEncryption,
    /// MACs of the grants of anonymous reads.
    AnonymousGrant,
}

/// The secret keys of a gateway.
#[derive(Clone)]
pub struct GatewayKeys {
    master_secret: MasterSecret,
    /// The secrets of generation 1 and later.
    tag_secrets: Vec<MasterSecret>,
    ticket_key: Arc<Ed25519KeyPair>,
}

impl GatewayKeys {
    pub fn new(master_secret: MasterSecret, tag_secrets: Vec<MasterSecret>) -> Self {
        let seed = master_secret.derive_key("clast v1 ticket signature", 0);
        let ticket_key = Ed25519KeyPair::from_seed_unchecked(&seed).expect("seed has 32 bytes");
        Self {
            master_secret,
            tag_secrets,
            ticket_key: Arc::new(ticket_key),
        }
    }

    /// Returns the key for `purpose`. All gateways of a cluster derive the same one.
    pub fn derive_key(&self, purpose: KeyPurpose) -> [u8; 32] {
        let context = match purpose {
            KeyPurpose::ManifestMac => "clast v1 manifest MAC",
            KeyPurpose::SecretEncryption => "clast v1 secret encryption",
            KeyPurpose::AnonymousGrant => "clast v1 anonymous grant",
        };
        self.master_secret.derive_key(context, 0)
    }

    /// Returns the homomorphic tag key `key_id`, if the bundle has its secret generation.
    pub fn derive_tag_key(&self, key_id: u32) -> Option<[u8; 32]> {
        let mut secrets = std::iter::once(&self.master_secret).chain(&self.tag_secrets);
        let secret = secrets.nth(get_secret_generation(key_id).into())?;
        Some(secret.derive_key("clast v1 fragment tag", key_id))
    }

    /// Returns the newest secret generation in the bundle.
    pub fn secret_generation(&self) -> u16 {
        self.tag_secrets.len() as u16
    }

    /// Signs `claims`, which must themselves limit the ticket's scope and lifetime.
    pub fn sign_ticket<T: Serialize>(&self, claims: &T) -> Ticket<T> {
        let claims = Bytes::from(encode(claims));
        let signature = Bytes::copy_from_slice(self.ticket_key.sign(&claims).as_ref());
        Ticket {
            claims,
            signature,
            claims_type: PhantomData,
        }
    }

    pub fn get_verification_key(&self) -> TicketVerificationKey {
        let public_key = self.ticket_key.public_key().as_ref();
        TicketVerificationKey(public_key.try_into().expect("public key has 32 bytes"))
    }
}

impl fmt::Debug for GatewayKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("GatewayKeys")
            .finish_non_exhaustive()
    }
}

#[derive(Clone, Serialize, Deserialize, PartialEq, Eq)]
pub struct TicketVerificationKey(#[serde(with = "hex")] [u8; 32]);

impl TicketVerificationKey {
    pub fn verify_ticket<T: DeserializeOwned>(&self, ticket: &Ticket<T>) -> Result<T, TicketError> {
        UnparsedPublicKey::new(&ED25519, &self.0)
            .verify(&ticket.claims, &ticket.signature)
            .map_err(|_| TicketError::InvalidSignature)?;
        Ok(decode(&ticket.claims)?)
    }
}

/// Claims of type `T` that a gateway signed. Only [`crate::Bundle::verify_ticket`] returns them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Ticket<T> {
    claims: Bytes,
    signature: Bytes,
    #[serde(skip)]
    claims_type: PhantomData<fn() -> T>,
}

/// A ticket was refused.
#[derive(Debug, thiserror::Error)]
pub enum TicketError {
    /// No gateway of this cluster signed these claims.
    #[error("ticket signature is invalid")]
    InvalidSignature,
    /// The signed claims are not of the expected type.
    #[error("ticket claims have an unexpected type")]
    InvalidClaims(#[from] DecodeError),
}
