//! The HTTPS certificate of a development cluster.
//!
//! It has its own CA with a P-256 key, because browsers refuse the cluster CA's Ed25519. The CA
//! key is discarded, so a client that trusts the CA trusts this one certificate.

use std::fs;
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use crate::private_file::write_private_file;

pub const CA_FILE: &str = "credentials/https-ca.pem";
pub const CERTIFICATE_FILE: &str = "credentials/https-certificate.pem";
pub const KEY_FILE: &str = "credentials/https-key.pem";

/// Writes the three files under the cluster's `directory`, unless they exist.
pub fn create_certificate(directory: &Path) -> anyhow::Result<()> {
    if directory.join(CA_FILE).exists() {
        return Ok(());
    }
    let mut authority = CertificateParams::default();
    authority
        .distinguished_name
        .push(DnType::CommonName, "Clast development CA");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority_key = KeyPair::generate()?;
    let authority_pem = authority.self_signed(&authority_key)?.pem();

    let mut template = CertificateParams::new(
        [
            "localhost",
            "s3.localhost",
            "*.s3.localhost",
            "127.0.0.1",
            "::1",
        ]
        .map(String::from),
    )?;
    template
        .distinguished_name
        .push(DnType::CommonName, "localhost");
    template.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    template.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate()?;
    let certificate = template.signed_by(&key, &Issuer::new(authority, authority_key))?;

    write_private_file(&directory.join(KEY_FILE), &key.serialize_pem())?;
    fs::write(directory.join(CERTIFICATE_FILE), certificate.pem())?;
    Ok(fs::write(directory.join(CA_FILE), authority_pem)?)
}
