//! HTTPS for both endpoints.
//!
//! The files are read again periodically and on SIGHUP, so a renewed certificate needs no restart.

use std::path::PathBuf;
use std::sync::{Arc, RwLock};
use std::time::Duration;

use clast_tls::create_crypto_provider;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::signal::unix::{SignalKind, signal};

const RELOAD_INTERVAL: Duration = Duration::from_secs(10);

/// The PEM files of a gateway's HTTPS certificate.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The certificate chain, leaf first.
    pub certificate: PathBuf,
    /// The private key.
    pub private_key: PathBuf,
}

/// A certificate or key file is unusable.
#[derive(Debug, thiserror::Error)]
#[error("cannot load {}: {reason}", path.display())]
pub struct TlsError {
    path: PathBuf,
    reason: String,
}

impl TlsFiles {
    /// Loads the files, and reloads them for as long as the result exists.
    pub(crate) fn create_server_config(self) -> Result<Arc<ServerConfig>, TlsError> {
        let resolver = Arc::new(CurrentCertificate(RwLock::new(self.load_key()?)));
        let weak_resolver = Arc::downgrade(&resolver);
        let mut hangup = signal(SignalKind::hangup()).expect("SIGHUP can be handled");
        tokio::spawn(async move {
            loop {
                let is_requested = tokio::time::timeout(RELOAD_INTERVAL, hangup.recv())
                    .await
                    .is_ok();
                let Some(resolver) = weak_resolver.upgrade() else {
                    return;
                };
                match self.load_key() {
                    Ok(key) => {
                        *resolver.0.write().expect("no holder panics") = key;
                        if is_requested {
                            tracing::info!("reloaded the HTTPS certificate");
                        }
                    }
                    Err(error) => tracing::warn!(%error, "keeping the previous HTTPS certificate"),
                }
            }
        });
        let mut config = ServerConfig::builder_with_provider(create_crypto_provider())
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default protocol versions")
            .with_no_client_auth()
            .with_cert_resolver(resolver);
        config.ignore_client_order = true;
        config.alpn_protocols = vec![b"http/1.1".into(), b"http/1.0".into()];
        Ok(Arc::new(config))
    }

    /// Reads both files and checks that the key belongs to the certificate.
    pub fn load_key(&self) -> Result<Arc<CertifiedKey>, TlsError> {
        let create_error = |path: &PathBuf, reason: String| TlsError {
            path: path.clone(),
            reason,
        };
        let chain = CertificateDer::pem_file_iter(&self.certificate)
            .and_then(Iterator::collect)
            .map_err(|error| create_error(&self.certificate, error.to_string()))?;
        // A PEM error can quote a line of the key.
        let key = PrivateKeyDer::from_pem_file(&self.private_key)
            .map_err(|_| create_error(&self.private_key, "no readable PEM private key".into()))?;
        CertifiedKey::from_der(chain, key, &create_crypto_provider())
            .map(Arc::new)
            .map_err(|error| create_error(&self.certificate, error.to_string()))
    }
}

#[derive(Debug)]
struct CurrentCertificate(RwLock<Arc<CertifiedKey>>);

impl ResolvesServerCert for CurrentCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().ok()?.clone())
    }
}
