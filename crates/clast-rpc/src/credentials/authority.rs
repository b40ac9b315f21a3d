//! The root of a cluster's trust: its CA key and master secret.
//!
//! Certificates do not expire, so that neither a clock error nor a missed renewal can make an
//! archive unreadable.

use std::{fmt, path::Path};

use clast_codec::Profile;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ED25519, SanType,
};
use serde::{Deserialize, Serialize};

use super::{
    Bundle, ClusterId, ClusterParameters, CredentialError, GatewayKeys, Identity, Role,
    bundle::BundleFile,
    file::{load_file, save_file},
    keys::MasterSecret,
};
use crate::handshake::NODE_SERVER_NAME;

const FILE_FORMAT: &str = "clast-authority/1";

/// Issues bundles. No running process needs it.
pub struct Authority(AuthorityFile);

#[derive(Serialize, Deserialize)]
struct AuthorityFile {
    certificate: String,
    private_key: String,
    master_secret: MasterSecret,
    parameters: ClusterParameters,
}

impl Authority {
    /// Creates a cluster: a new ID, CA key and master secret.
    pub fn generate(profile: Profile, catalog_shard_count: u32) -> Result<Self, CredentialError> {
        if catalog_shard_count == 0 {
            return Err(CredentialError::for_field(
                "catalog_shard_count",
                "must be at least 1",
            ));
        }
        let cluster_id = ClusterId(rand::random());
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let mut template = CertificateParams::default();
        template
            .distinguished_name
            .push(DnType::CommonName, format!("Clast cluster {cluster_id}"));
        template.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        template.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Ok(Self(AuthorityFile {
            certificate: template.self_signed(&key)?.pem(),
            private_key: key.serialize_pem(),
            master_secret: MasterSecret::generate(),
            parameters: ClusterParameters {
                cluster_id,
                profile,
                catalog_shard_count,
            },
        }))
    }

    /// Writes a new file with mode 0600. Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<(), CredentialError> {
        save_file(path, FILE_FORMAT, &self.0)
    }

    /// Reads a file that [`Self::save`] wrote.
    pub fn load(path: &Path) -> Result<Self, CredentialError> {
        load_file(path, FILE_FORMAT).map(Self)
    }

    /// Returns the cluster's fixed settings.
    pub fn parameters(&self) -> &ClusterParameters {
        &self.0.parameters
    }

    /// Creates a key and certificate for the process `name` in `site`. Only a gateway's bundle
    /// contains the master secret.
    pub fn issue(&self, role: Role, name: &str, site: &str) -> Result<Bundle, CredentialError> {
        let authority = &self.0;
        let identity = Identity::new(authority.parameters.cluster_id, role, name, site)?;
        let authority_key = KeyPair::from_pem(&authority.private_key)?;
        let issuer = Issuer::from_ca_cert_pem(&authority.certificate, authority_key)?;
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let gateway_keys = GatewayKeys::new(authority.master_secret.clone());
        Bundle::new(BundleFile {
            authority_certificate: authority.certificate.clone(),
            certificate: build_template(&identity)?.signed_by(&key, &issuer)?.pem(),
            private_key: key.serialize_pem(),
            ticket_verification_key: gateway_keys.get_verification_key(),
            master_secret: (role == Role::Gateway).then(|| authority.master_secret.clone()),
            parameters: authority.parameters,
        })
    }
}

impl fmt::Debug for Authority {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("Authority")
            .field(self.parameters())
            .finish()
    }
}

/// Every process may be a TLS client, and only a node may be a server.
fn build_template(identity: &Identity) -> Result<CertificateParams, rcgen::Error> {
    let mut template = CertificateParams::default();
    template
        .distinguished_name
        .push(DnType::CommonName, identity.name.as_str());
    template.subject_alt_names = vec![SanType::URI(identity.to_uri().try_into()?)];
    template.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    template.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    if identity.role == Role::Node {
        template
            .subject_alt_names
            .push(SanType::DnsName(NODE_SERVER_NAME.try_into()?));
        template
            .extended_key_usages
            .push(ExtendedKeyUsagePurpose::ServerAuth);
    }
    Ok(template)
}
