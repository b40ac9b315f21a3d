//! Credential files: versioned TOML with mode 0600, written atomically and never overwritten.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

use super::CredentialError;

#[derive(Deserialize)]
struct FileHeader {
    format: String,
}

pub(super) fn save_file(
    path: &Path,
    format: &str,
    content: &impl Serialize,
) -> Result<(), CredentialError> {
    let body = toml::to_string(content).map_err(|error| CredentialError::for_file(path, error))?;
    create_private_file(path, &format!("format = \"{format}\"\n{body}")).map_err(|cause| {
        CredentialError::Io {
            action: "write",
            path: path.into(),
            cause,
        }
    })
}

fn create_private_file(path: &Path, text: &str) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist_noclobber(&path)?;
    File::open(directory)?.sync_all()
}

pub(super) fn load_file<T: DeserializeOwned>(
    path: &Path,
    expected_format: &str,
) -> Result<T, CredentialError> {
    let text = fs::read_to_string(path).map_err(|cause| CredentialError::Io {
        action: "read",
        path: path.into(),
        cause,
    })?;
    // The error's `Display` quotes the source line, which may hold a secret.
    let convert_error = |error: toml::de::Error| CredentialError::for_file(path, error.message());
    let FileHeader { format } = toml::from_str(&text).map_err(convert_error)?;
    if format != expected_format {
        let reason = format!("format is {format:?}, expected {expected_format:?}");
        return Err(CredentialError::for_file(path, reason));
    }
    toml::from_str(&text).map_err(convert_error)
}
