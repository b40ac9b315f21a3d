//! Credential files: versioned TOML with mode 0600, written atomically.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use clast_common::file::write_atomically;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::CredentialError;

#[derive(Deserialize)]
struct FileHeader {
    format: String,
}

/// Fails if `path` exists.
pub fn save_file(
    path: &Path,
    format: &str,
    content: &impl Serialize,
) -> Result<(), CredentialError> {
    write_file(path, format, content, false)
}

pub(super) fn replace_file(
    path: &Path,
    format: &str,
    content: &impl Serialize,
) -> Result<(), CredentialError> {
    write_file(path, format, content, true)
}

fn write_file(
    path: &Path,
    format: &str,
    content: &impl Serialize,
    may_overwrite: bool,
) -> Result<(), CredentialError> {
    let body = toml::to_string(content).map_err(|error| CredentialError::for_file(path, error))?;
    write_atomically(
        path,
        format!("format = \"{format}\"\n{body}").as_bytes(),
        may_overwrite,
    )
    .map_err(|cause| CredentialError::Io {
        action: "write",
        path: path.into(),
        cause,
    })
}

/// Reads a text file, unless users other than its owner have access to it.
pub fn read_secret_file(path: &Path) -> Result<String, CredentialError> {
    let convert_error = |cause| CredentialError::Io {
        action: "read",
        path: path.into(),
        cause,
    };
    let text = fs::read_to_string(path).map_err(convert_error)?;
    let mode = fs::metadata(path)
        .map_err(convert_error)?
        .permissions()
        .mode()
        & 0o777;
    if mode & 0o077 != 0 {
        let reason = format!("mode {mode:04o} gives other users access; run chmod 600 on it");
        return Err(CredentialError::for_file(path, reason));
    }
    Ok(text)
}

pub fn load_file<T: DeserializeOwned>(
    path: &Path,
    expected_format: &str,
) -> Result<T, CredentialError> {
    let text = read_secret_file(path)?;
    // The error's `Display` quotes the source line, which may hold a secret.
    let convert_error = |error: toml::de::Error| CredentialError::for_file(path, error.message());
    let FileHeader { format } = toml::from_str(&text).map_err(convert_error)?;
    if format != expected_format {
        let reason = format!("format is {format:?}, expected {expected_format:?}");
        return Err(CredentialError::for_file(path, reason));
    }
    toml::from_str(&text).map_err(convert_error)
}
