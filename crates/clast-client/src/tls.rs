//! Decides which HTTPS servers are trusted.

use std::path::Path;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};

use crate::ClientError;

/// Returns the certificates in `ca_bundle`, or else those of the operating system.
pub(crate) fn load_certificates(
    ca_bundle: Option<&Path>,
) -> Result<Vec<CertificateDer<'static>>, ClientError> {
    let Some(path) = ca_bundle else {
        return Ok(rustls_native_certs::load_native_certs().certs);
    };
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| {
            ClientError::InvalidInput(format!("cannot read CA bundle {}: {error}", path.display()))
        })
}

/// Creates a configuration that trusts the servers that have, or are certified by, any of `certificates`.
pub(crate) fn create_tls_config(certificates: Vec<CertificateDer<'static>>) -> ClientConfig {
    let provider = Arc::new(aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default protocol versions");
    match BundleVerifier::new(certificates, provider) {
        Some(verifier) => {
            (builder.dangerous()).with_custom_certificate_verifier(Arc::new(verifier))
        }
        None => builder.with_root_certificates(RootCertStore::empty()),
    }
    .with_no_client_auth()
}

/// Like OpenSSL, also accepts a server whose own certificate is trusted and has `CA:TRUE`.
#[derive(Debug)]
struct BundleVerifier {
    certificates: Vec<CertificateDer<'static>>,
    inner: Arc<WebPkiServerVerifier>,
}

impl BundleVerifier {
    /// Returns `None` if none of `certificates` can be parsed.
    fn new(
        certificates: Vec<CertificateDer<'static>>,
        provider: Arc<CryptoProvider>,
    ) -> Option<Self> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates.iter().cloned());
        let builder = WebPkiServerVerifier::builder_with_provider(roots.into(), provider);
        Some(Self {
            certificates,
            inner: builder.build().ok()?,
        })
    }
}

impl ServerCertVerifier for BundleVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match (self.inner).verify_server_cert(
            end_entity,
            intermediates,
            server_name,
            ocsp_response,
            now,
        ) {
            // webpki has checked the period of validity before it reports this error.
            Err(Error::InvalidCertificate(CertificateError::Other(error)))
                if matches!(
                    error.0.downcast_ref(),
                    Some(webpki::Error::CaUsedAsEndEntity)
                ) && self.certificates.contains(end_entity) =>
            {
                verify_server_name(&ParsedCertificate::try_from(end_entity)?, server_name)?;
                Ok(ServerCertVerified::assertion())
            }
            result => result,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner
            .verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner
            .verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair, date_time_ymd};

    use super::*;

    fn create_certificate(expiry_year: i32) -> CertificateDer<'static> {
        let mut parameters = CertificateParams::new(["server".to_owned()]).unwrap();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.not_after = date_time_ymd(expiry_year, 1, 1);
        let key = KeyPair::generate().unwrap();
        parameters.self_signed(&key).unwrap().into()
    }

    #[test]
    fn authority_is_a_server_only_if_it_is_trusted_current_and_named() {
        let [trusted, expired, untrusted] = [3000, 2001, 3000].map(create_certificate);
        let provider = Arc::new(aws_lc_rs::default_provider());
        let verifier =
            BundleVerifier::new(vec![trusted.clone(), expired.clone()], provider).unwrap();
        for (certificate, name, expected) in [
            (&trusted, "server", true),
            (&trusted, "other", false),
            (&expired, "server", false),
            (&untrusted, "server", false),
        ] {
            let name = ServerName::try_from(name).unwrap();
            let result = verifier.verify_server_cert(certificate, &[], &name, &[], UnixTime::now());
            assert_eq!(result.is_ok(), expected, "{result:?}");
        }
    }
}
