//! The fields of a process's certificate that Clast uses.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::pki_types::CertificateDer;
use x509_parser::certificate::X509Certificate;

use super::{CredentialError, Identity};

/// A parsed certificate.
#[derive(Clone, Debug)]
pub struct Certificate {
    /// The certified process.
    pub identity: Identity,
    /// The time of issue in microseconds since the Unix epoch, which orders renewals.
    pub serial_number: u64,
    /// The end of the validity period.
    pub expires_at: SystemTime,
}

impl Certificate {
    /// Parses `encoded` without verifying it.
    pub(crate) fn parse(encoded: &CertificateDer) -> Result<Self, CredentialError> {
        let parsed = parse_x509(encoded)?;
        let expiry_seconds = parsed.validity().not_after.timestamp().try_into();
        Ok(Self {
            identity: Identity::from_certificate(encoded)?,
            // Every revocation of the name covers a serial number that is not a time.
            serial_number: (&parsed.serial).try_into().unwrap_or(0),
            expires_at: UNIX_EPOCH + Duration::from_secs(expiry_seconds.unwrap_or(0)),
        })
    }

    /// Returns the time until the expiry, which is zero for an expired certificate.
    pub fn get_remaining_validity(&self) -> Duration {
        let remaining = self.expires_at.duration_since(SystemTime::now());
        remaining.unwrap_or_default()
    }
}

pub(super) fn parse_x509(encoded: &[u8]) -> Result<X509Certificate<'_>, CredentialError> {
    x509_parser::parse_x509_certificate(encoded)
        .map(|(_, certificate)| certificate)
        .map_err(|error| CredentialError::for_field("certificate", error))
}
