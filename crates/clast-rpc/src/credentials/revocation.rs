//! Certificate revocation.
//!
//! The CA key signs each revocation, so neither a voter nor a stolen gateway bundle can forge one.
//! A process merges what it receives by taking the maximum for each name. Order and repetition are
//! therefore irrelevant, and no message can undo a revocation.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{
    Certificate, CredentialError,
    certificate::parse_x509,
    file::{load_file, replace_file},
};

const FILE_FORMAT: &str = "clast-revocations/1";
/// Timers are monotonic, so a connection compares its peer's expiry with the clock this often.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(3600);

/// The authority's statement that the certificates issued so far for one name are invalid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// The name of the node or gateway.
    pub name: String,
    /// Certificates with this or a lower serial number are revoked.
    pub max_serial_number: u64,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

impl Revocation {
    /// Creates a revocation. `sign` signs its statement with the authority's key.
    pub fn sign<E>(
        name: &str,
        max_serial_number: u64,
        sign: impl FnOnce(&[u8]) -> Result<Vec<u8>, E>,
    ) -> Result<Self, E> {
        Ok(Self {
            name: name.into(),
            max_serial_number,
            signature: sign(&encode_statement(name, max_serial_number))?,
        })
    }

    /// Returns whether `revocations`, which is keyed by name, lacks the effect of this one.
    pub fn extends(&self, revocations: &BTreeMap<String, Self>) -> bool {
        let current = revocations.get(&self.name);
        current.is_none_or(|current| current.max_serial_number < self.max_serial_number)
    }
}

fn encode_statement(name: &str, max_serial_number: u64) -> Vec<u8> {
    format!("clast v1 revocation {max_serial_number} {name}").into()
}

#[derive(Serialize, Deserialize)]
struct RevocationFile {
    revocations: Vec<Revocation>,
}

fn store_revocations(path: &Path, revocations: Vec<Revocation>) -> Result<(), CredentialError> {
    replace_file(path, FILE_FORMAT, &RevocationFile { revocations })
}

/// The revocations that one process enforces on all its connections.
pub struct RevocationList {
    authority_key: UnparsedPublicKey<Vec<u8>>,
    entries: watch::Sender<BTreeMap<String, Revocation>>,
    file: Mutex<AttachedFile>,
}

#[derive(Default)]
struct AttachedFile {
    path: Option<PathBuf>,
    copy_path: Option<PathBuf>,
    is_outdated: bool,
}

impl RevocationList {
    pub(super) fn new(authority_certificate: &[u8]) -> Result<Self, CredentialError> {
        let authority = parse_x509(authority_certificate)?;
        let key = authority.public_key().subject_public_key.data.to_vec();
        Ok(Self {
            authority_key: UnparsedPublicKey::new(&ED25519, key),
            entries: watch::Sender::default(),
            file: Mutex::default(),
        })
    }

    /// Loads the file at `path` if it exists, and stores later additions there.
    pub fn attach_file(&self, path: PathBuf) -> Result<(), CredentialError> {
        self.load_revocations(&path)?;
        self.file.lock().path = Some(path);
        Ok(())
    }

    /// Like [`Self::attach_file`], but also keeps a copy at `copy_path`, which replaces a damaged
    /// file. A copy that cannot be read or written is ignored. Blocks.
    pub fn attach_file_with_copy(
        &self,
        path: Option<PathBuf>,
        copy_path: PathBuf,
    ) -> Result<(), CredentialError> {
        // A copy that cannot be written may have missed a revocation.
        let has_copy = matches!(self.load_revocations(&copy_path), Ok(true))
            && store_revocations(&copy_path, self.list_revocations()).is_ok();
        match path.as_deref().map(|path| self.load_revocations(path)) {
            Some(Err(error)) if !has_copy => return Err(error),
            Some(Err(error)) => tracing::warn!(%error, "replacing the revocations with their copy"),
            _ => {}
        }
        *self.file.lock() = AttachedFile {
            path,
            copy_path: Some(copy_path),
            is_outdated: !self.entries.borrow().is_empty(),
        };
        if let Err(error) = self.add_revocations(&[]) {
            tracing::warn!(%error, "cannot store the revocations");
        }
        Ok(())
    }

    /// Enforces the revocations in the file at `path`, and returns whether it exists.
    fn load_revocations(&self, path: &Path) -> Result<bool, CredentialError> {
        if !path.exists() {
            return Ok(false);
        }
        let file: RevocationFile = load_file(path, FILE_FORMAT)?;
        self.add_revocations(&file.revocations).map(|()| true)
    }

    /// Checks that this cluster's authority signed `revocation`.
    pub fn verify_revocation(&self, revocation: &Revocation) -> Result<(), CredentialError> {
        let statement = encode_statement(&revocation.name, revocation.max_serial_number);
        let result = self.authority_key.verify(&statement, &revocation.signature);
        result.map_err(|_| {
            let reason = format!(
                "this cluster's authority did not sign it for {:?}",
                revocation.name
            );
            CredentialError::for_field("revocation", reason)
        })
    }

    /// Enforces and stores the authentic ones of `revocations`, and fails if any other would have
    /// had an effect. Blocks.
    pub fn add_revocations(&self, revocations: &[Revocation]) -> Result<(), CredentialError> {
        let mut file = self.file.lock();
        let mut entries = self.entries.borrow().clone();
        let mut result = Ok(());
        for revocation in revocations {
            if revocation.extends(&entries) {
                match self.verify_revocation(revocation) {
                    Ok(()) => drop(entries.insert(revocation.name.clone(), revocation.clone())),
                    Err(error) => result = Err(error),
                }
            }
        }
        if entries != *self.entries.borrow() {
            self.entries.send_replace(entries.clone());
            file.is_outdated = true;
        }
        if let (Some(path), true) = (&file.copy_path, file.is_outdated)
            && let Err(error) = store_revocations(path, self.list_revocations())
        {
            tracing::warn!(%error, "cannot store the copy of the revocations");
            let _ = std::fs::remove_file(path);
        }
        if let (Some(path), true) = (&file.path, file.is_outdated) {
            store_revocations(path, self.list_revocations())?;
            file.is_outdated = false;
        }
        result
    }

    /// Lists the revocations that are enforced.
    pub fn list_revocations(&self) -> Vec<Revocation> {
        self.entries.borrow().values().cloned().collect()
    }

    /// Fails if `certificate` is revoked or has expired.
    pub(crate) fn check_certificate(&self, certificate: &Certificate) -> io::Result<()> {
        let name = &certificate.identity.name;
        let defect = match self.entries.borrow().get(name) {
            Some(entry) if certificate.serial_number <= entry.max_serial_number => "is revoked",
            _ if certificate.get_remaining_validity().is_zero() => "has expired",
            _ => return Ok(()),
        };
        Err(io::Error::other(format!(
            "the certificate of {name} {defect}"
        )))
    }

    /// Returns the error of [`Self::check_certificate`] as soon as there is one.
    pub(crate) async fn wait_until_invalid(&self, certificate: &Certificate) -> io::Error {
        let mut changes = self.entries.subscribe();
        loop {
            if let Err(error) = self.check_certificate(certificate) {
                return error;
            }
            let timeout = EXPIRY_CHECK_INTERVAL.min(certificate.get_remaining_validity());
            let _ = tokio::time::timeout(timeout, changes.changed()).await;
        }
    }
}
