//! Everything that one process needs to join its cluster, in one file.

use std::{fmt, path::Path, sync::Arc};

use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Certificate, ClusterParameters, CredentialError, GatewayKeys, Identity, RevocationList, Ticket,
    TicketError,
    file::{load_file, save_file},
    keys::{MasterSecret, TicketVerificationKey},
};
use crate::{ActiveFormat, handshake::TlsEndpoint};

const FILE_FORMAT: &str = "clast-bundle/1";

#[derive(Serialize, Deserialize)]
pub struct BundleFile {
    pub authority_certificate: String,
    pub certificate: String,
    pub private_key: String,
    pub ticket_verification_key: TicketVerificationKey,
    pub master_secret: Option<MasterSecret>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tag_secrets: Vec<MasterSecret>,
    pub tag_secrets_hash: Option<String>,
    pub parameters: ClusterParameters,
}

/// The credentials of one node or gateway. Clones share the same data.
#[derive(Clone)]
pub struct Bundle(Arc<ParsedBundle>);

struct ParsedBundle {
    file: BundleFile,
    certificate: Certificate,
    gateway_keys: Option<GatewayKeys>,
    tls_endpoint: TlsEndpoint,
}

impl Bundle {
    pub fn new(file: BundleFile) -> Result<Self, CredentialError> {
        let encoded_certificate = parse_pem("certificate", &file.certificate)?;
        let certificate = Certificate::parse(&encoded_certificate)?;
        let identity = &certificate.identity;
        if identity.cluster_id != file.parameters.cluster_id {
            let reason = format!("the certificate belongs to cluster {}", identity.cluster_id);
            return Err(CredentialError::for_field("cluster_id", reason));
        }
        // A gateway with a corrupt secret would write tags and MACs that no other gateway accepts.
        let gateway_keys = file
            .master_secret
            .clone()
            .map(|secret| GatewayKeys::new(secret, file.tag_secrets.clone()));
        if let Some(keys) = &gateway_keys
            && keys.get_verification_key() != file.ticket_verification_key
        {
            let reason = "it does not match ticket_verification_key";
            return Err(CredentialError::for_field("master_secret", reason));
        }
        if MasterSecret::hash_secrets(&file.tag_secrets) != file.tag_secrets_hash {
            let reason = "they do not match tag_secrets_hash";
            return Err(CredentialError::for_field("tag_secrets", reason));
        }
        let authority: CertificateDer =
            parse_pem("authority_certificate", &file.authority_certificate)?;
        let tls_endpoint = TlsEndpoint::new(
            RevocationList::new(&authority)?,
            ActiveFormat::new(file.ticket_verification_key.clone()),
            authority,
            encoded_certificate,
            parse_pem("private_key", &file.private_key)?,
        )
        .map_err(|error| CredentialError::for_field("certificate or private_key", error))?;
        Ok(Self(Arc::new(ParsedBundle {
            file,
            certificate,
            gateway_keys,
            tls_endpoint,
        })))
    }

    /// Writes a new file with mode 0600. Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<(), CredentialError> {
        save_file(path, FILE_FORMAT, &self.0.file)
    }

    /// Reads and validates a file that [`Self::save`] wrote.
    pub fn load(path: &Path) -> Result<Self, CredentialError> {
        let bundle = Self::new(load_file(path, FILE_FORMAT)?)
            .map_err(|error| CredentialError::for_file(path, error))?;
        if bundle.certificate().get_remaining_validity().is_zero() {
            let reason = "the certificate has expired; renew it with `clast cluster issue`";
            return Err(CredentialError::for_file(path, reason));
        }
        Ok(bundle)
    }

    /// Returns the identity in the certificate.
    pub fn identity(&self) -> &Identity {
        &self.0.certificate.identity
    }

    /// Returns this process's certificate.
    pub fn certificate(&self) -> &Certificate {
        &self.0.certificate
    }

    /// Returns the revocations that every client and server with this bundle enforces.
    pub fn revocations(&self) -> &RevocationList {
        &self.0.tls_endpoint.revocations
    }

    /// Returns the format version that every client and server with this bundle enforces.
    pub fn active_format(&self) -> &ActiveFormat {
        &self.0.tls_endpoint.format
    }

    /// Returns the cluster's fixed settings.
    pub fn parameters(&self) -> &ClusterParameters {
        &self.0.file.parameters
    }

    /// Returns the secret keys, or `None` for a node's bundle.
    pub fn gateway_keys(&self) -> Option<&GatewayKeys> {
        self.0.gateway_keys.as_ref()
    }

    /// Returns the claims of `ticket` if a gateway of this cluster signed them.
    pub fn verify_ticket<T: DeserializeOwned>(&self, ticket: &Ticket<T>) -> Result<T, TicketError> {
        self.0.file.ticket_verification_key.verify_ticket(ticket)
    }

    pub(crate) fn tls_endpoint(&self) -> &TlsEndpoint {
        &self.0.tls_endpoint
    }
}

impl fmt::Debug for Bundle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("Bundle")
            .field(self.identity())
            .finish()
    }
}

fn parse_pem<T: PemObject>(field: &'static str, text: &str) -> Result<T, CredentialError> {
    T::from_pem_slice(text.as_bytes())
        .map_err(|_| CredentialError::for_field(field, "malformed PEM"))
}
