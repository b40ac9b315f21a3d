//! The root of a cluster's trust: its CA key and master secret.
//!
//! By default certificates do not expire, so that neither a clock error nor a missed renewal can
//! make an archive unreadable.

use std::{fmt, path::Path, time::SystemTime};

use aws_lc_rs::{encoding::AsBigEndian, signature::Ed25519KeyPair};
use clast_codec::Layout;
use clast_rpc::credential_format::{
    BundleFile, MasterSecret, NODE_SERVER_NAME, load_file, save_file, validate_name,
};
use clast_rpc::{
    Bundle, ClusterId, ClusterParameters, CredentialError, GatewayKeys, Identity, Revocation, Role,
};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ED25519, SanType, SigningKey,
};
use serde::{Deserialize, Serialize};

const FILE_FORMAT: &str = "clast-authority/1";

/// The authority could not create a credential.
#[derive(Debug, thiserror::Error)]
pub enum AuthorityError {
    /// A parameter or a stored key is invalid.
    #[error(transparent)]
    Credential(#[from] CredentialError),
    /// Key generation or signing failed.
    #[error("cannot create a certificate")]
    Certificate(#[from] rcgen::Error),
}

/// Issues bundles. No running process needs it.
pub struct Authority(AuthorityFile);

#[derive(Serialize, Deserialize)]
struct AuthorityFile {
    certificate: String,
    private_key: String,
    master_secret: MasterSecret,
    parameters: ClusterParameters,
}

/// The optional contents of a bundle.
#[derive(Clone, Copy, Debug, Default)]
pub struct IssueOptions {
    /// Excludes a node from all Raft groups.
    pub no_vote: bool,
    /// The end of the certificate's validity, before the year 10000.
    pub expires_at: Option<SystemTime>,
    /// The newest generation of tag secrets that a gateway gets.
    pub secret_generation: u16,
}

impl Authority {
    /// Creates a cluster: a new ID, CA key and master secret.
    pub fn generate(layout: Layout, catalog_shard_count: u32) -> Result<Self, AuthorityError> {
        if catalog_shard_count == 0 {
            return Err(
                CredentialError::for_field("catalog_shard_count", "must be at least 1").into(),
            );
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
                profile: layout.profile(),
                initial_layout: layout.kind(),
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
    pub fn issue(&self, role: Role, name: &str, site: &str) -> Result<Bundle, AuthorityError> {
        self.issue_with_options(role, name, site, IssueOptions::default())
    }

    /// Does what [`Self::issue`] does, with `options`.
    pub fn issue_with_options(
        &self,
        role: Role,
        name: &str,
        site: &str,
        options: IssueOptions,
    ) -> Result<Bundle, AuthorityError> {
        let authority = &self.0;
        let cluster_id = authority.parameters.cluster_id;
        let identity = Identity::new(cluster_id, role, name, site, !options.no_vote)?;
        let mut template = build_template(&identity)?;
        template.serial_number = Some(get_current_serial_number().into());
        template.not_after = options.expires_at.map_or(template.not_after, Into::into);
        let authority_key = KeyPair::from_pem(&authority.private_key)?;
        let tag_secrets = match role {
            Role::Gateway => derive_tag_secrets(&authority_key, options.secret_generation)
                .map_err(|_| CredentialError::for_field("private_key", "not an Ed25519 key"))?,
            Role::Node => Vec::new(),
        };
        let issuer = Issuer::from_ca_cert_pem(&authority.certificate, authority_key)?;
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let gateway_keys = GatewayKeys::new(authority.master_secret.clone(), Vec::new());
        Ok(Bundle::new(BundleFile {
            authority_certificate: authority.certificate.clone(),
            certificate: template.signed_by(&key, &issuer)?.pem(),
            private_key: key.serialize_pem(),
            ticket_verification_key: gateway_keys.get_verification_key(),
            master_secret: (role == Role::Gateway).then(|| authority.master_secret.clone()),
            tag_secrets_hash: MasterSecret::hash_secrets(&tag_secrets),
            tag_secrets,
            parameters: authority.parameters,
        })?)
    }

    /// Signs the revocation of every certificate issued so far for the process `name`.
    pub fn revoke_certificates(&self, name: &str) -> Result<Revocation, AuthorityError> {
        validate_name("name", name)?;
        let key = KeyPair::from_pem(&self.0.private_key)?;
        let sign = |statement: &[u8]| key.sign(statement);
        Ok(Revocation::sign(name, get_current_serial_number(), sign)?)
    }
}

fn derive_tag_secrets(
    authority_key: &KeyPair,
    last_generation: u16,
) -> Result<Vec<MasterSecret>, aws_lc_rs::error::Unspecified> {
    let key = Ed25519KeyPair::from_pkcs8(authority_key.serialized_der())?;
    let seed = key.seed()?.as_be_bytes()?;
    let derive_secret = |generation| MasterSecret::derive_tag_secret(seed.as_ref(), generation);
    Ok((1..=last_generation).map(derive_secret).collect())
}

impl fmt::Debug for Authority {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("Authority")
            .field(self.parameters())
            .finish()
    }
}

/// Every process may be a TLS client, and only a node is accepted where a node is expected as the server.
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

/// Returns the serial number of a certificate that is issued now.
fn get_current_serial_number() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_micros() as u64
}
