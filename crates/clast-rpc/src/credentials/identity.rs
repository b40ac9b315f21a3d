//! The identity of a process. Its certificate carries it as the subject alternative name
//! `clast://CLUSTER_ID/ROLE/SITE/NAME`, followed by `?no-vote` for a node that may not vote.

use std::{fmt, str::FromStr};

use hex::FromHex;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use super::CredentialError;

const URI_PREFIX: &str = "clast://";
const NO_VOTE_SUFFIX: &str = "?no-vote";
const MAX_NAME_LENGTH: usize = 63;

/// A random identifier, drawn when the cluster is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(#[serde(with = "hex")] pub [u8; 16]);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

/// The type of a process, which decides the methods that it may call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Stores fragments and may host Raft groups.
    Node,
    /// Serves clients and holds the cluster's secret keys.
    Gateway,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Node => "node",
            Self::Gateway => "gateway",
        })
    }
}

impl FromStr for Role {
    type Err = CredentialError;

    fn from_str(text: &str) -> Result<Self, CredentialError> {
        match text.to_ascii_lowercase().as_str() {
            "node" => Ok(Self::Node),
            "gateway" => Ok(Self::Gateway),
            _ => Err(CredentialError::for_field(
                "role",
                format!("{text:?} is not node or gateway"),
            )),
        }
    }
}

/// What the cluster's authority certifies about a process.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    /// The cluster that the process belongs to.
    pub cluster_id: ClusterId,
    /// The type of the process.
    pub role: Role,
    /// The name of the process, unique in the cluster.
    pub name: String,
    /// The failure domain in which the process runs.
    pub site: String,
    /// Whether the process may take part in Raft groups. False for every gateway.
    pub may_vote: bool,
}

impl Identity {
    pub fn new(
        cluster_id: ClusterId,
        role: Role,
        name: &str,
        site: &str,
        may_vote: bool,
    ) -> Result<Self, CredentialError> {
        validate_name("name", name)?;
        validate_name("site", site)?;
        Ok(Self {
            cluster_id,
            role,
            name: name.into(),
            site: site.into(),
            may_vote: may_vote && role == Role::Node,
        })
    }

    /// Extracts the identity. It does not verify `certificate`.
    pub(crate) fn from_certificate(certificate: &CertificateDer) -> Result<Self, CredentialError> {
        let certificate = webpki::EndEntityCert::try_from(certificate)
            .map_err(|error| CredentialError::for_field("certificate", error))?;
        let identity = certificate.valid_uri_names().find_map(Self::from_uri);
        identity.ok_or_else(|| CredentialError::for_field("certificate", "no identity URI"))
    }

    pub fn to_uri(&self) -> String {
        let is_restricted = self.role == Role::Node && !self.may_vote;
        let suffix = if is_restricted { NO_VOTE_SUFFIX } else { "" };
        format!(
            "{URI_PREFIX}{}/{}/{}/{}{suffix}",
            self.cluster_id, self.role, self.site, self.name
        )
    }

    fn from_uri(uri: &str) -> Option<Self> {
        let restricted_uri = uri.strip_suffix(NO_VOTE_SUFFIX);
        let segments: Vec<_> = restricted_uri
            .unwrap_or(uri)
            .strip_prefix(URI_PREFIX)?
            .split('/')
            .collect();
        let [cluster_id, role, site, name] = segments[..] else {
            return None;
        };
        let cluster_id = ClusterId(FromHex::from_hex(cluster_id).ok()?);
        Self::new(
            cluster_id,
            role.parse().ok()?,
            name,
            site,
            restricted_uri.is_none(),
        )
        .ok()
    }
}

/// Names appear in URIs, file names and logs, so they are limited to what is literal in all three.
pub fn validate_name(field: &'static str, value: &str) -> Result<(), CredentialError> {
    let is_valid = value.len() <= MAX_NAME_LENGTH
        && value.starts_with(|first: char| first.is_ascii_alphanumeric())
        && value
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    if is_valid {
        return Ok(());
    }
    let reason = format!(
        "{value:?} must be 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '.', '_' or '-', \
         starting with a letter or digit"
    );
    Err(CredentialError::for_field(field, reason))
}
