//! The credentials of an S3 client.

use std::fmt;

use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};

/// An access key ID with its secret in plain text.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKeyPair {
    /// The public identifier.
    pub access_key: String,
    /// The secret that signs requests.
    pub secret_key: String,
}

impl AccessKeyPair {
    /// Generates a random pair with the lengths that AWS uses: 20 and 40 characters.
    pub fn generate() -> Self {
        let mut rng = rand::rng();
        let suffix = Alphanumeric.sample_string(&mut rng, 15).to_uppercase();
        Self {
            access_key: format!("CLAST{suffix}"),
            secret_key: Alphanumeric.sample_string(&mut rng, 40),
        }
    }
}

impl fmt::Debug for AccessKeyPair {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("AccessKeyPair")
            .field("access_key", &self.access_key)
            .finish_non_exhaustive()
    }
}
