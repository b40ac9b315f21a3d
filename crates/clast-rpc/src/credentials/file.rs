//! Credential files: versioned TOML with mode 0600, written atomically.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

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
    create_private_file(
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

/// Durably creates a file with mode 0600. Readers never see a part of `contents`.
pub fn create_private_file(path: &Path, contents: &[u8], may_overwrite: bool) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    if may_overwrite {
        file.persist(&path)?;
    } else {
        file.persist_noclobber(&path)?;
    }
    File::open(directory)?.sync_all()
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
