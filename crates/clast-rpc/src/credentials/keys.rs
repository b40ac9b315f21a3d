//! The keys that only gateways hold, and the tickets that they sign.
//!
//! Every key derives from one master secret, so there is one thing to back up. Tickets use Ed25519
//! and not a MAC, because the nodes that verify them must be unable to forge them.

use std::{fmt, marker::PhantomData, sync::Arc};

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::encoding::{DecodeError, decode, encode};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MasterSecret(#[serde(with = "hex")] [u8; 32]);

impl MasterSecret {
    pub fn generate() -> Self {
        Self(rand::random())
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
    /// Homomorphic tags of fragments.
    Tag {
        /// The key ID in the record header, which allows rotation.
        key_id: u32,
    },
    /// MACs of manifests and part records.
    ManifestMac,
    /// Encryption of the S3 secret keys in the cluster state.
    SecretEncryption,
}

/// The secret keys of a gateway.
#[derive(Clone)]
pub struct GatewayKeys {
    master_secret: MasterSecret,
    ticket_key: Arc<Ed25519KeyPair>,
}

impl GatewayKeys {
    pub(super) fn new(master_secret: MasterSecret) -> Self {
        let seed = master_secret.derive_key("clast v1 ticket signature", 0);
        let ticket_key = Ed25519KeyPair::from_seed_unchecked(&seed).expect("seed has 32 bytes");
        Self {
            master_secret,
            ticket_key: Arc::new(ticket_key),
        }
    }

    /// Returns the key for `purpose`. All gateways of a cluster derive the same one.
    pub fn derive_key(&self, purpose: KeyPurpose) -> [u8; 32] {
        let (context, key_id) = match purpose {
            KeyPurpose::Tag { key_id } => ("clast v1 fragment tag", key_id),
            KeyPurpose::ManifestMac => ("clast v1 manifest MAC", 0),
            KeyPurpose::SecretEncryption => ("clast v1 secret encryption", 0),
        };
        self.master_secret.derive_key(context, key_id)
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

    pub(super) fn get_verification_key(&self) -> TicketVerificationKey {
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

#[derive(Serialize, Deserialize, PartialEq, Eq)]
pub(super) struct TicketVerificationKey(#[serde(with = "hex")] [u8; 32]);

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
