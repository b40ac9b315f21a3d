//! The file that ties a data directory to its node, its cluster and the cluster's format version.

use std::path::{Path, PathBuf};
use std::{fs, io};

use clast_rpc::{Activation, Bundle, FormatVersion};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{DirectoryError, disk};

pub(super) const FILE_NAME: &str = "identity.toml";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Stamp {
    /// A program refuses a directory whose version it does not support.
    format_version: FormatVersion,
    cluster_id: String,
    node_name: String,
    activation: Option<Activation>,
}

impl Stamp {
    fn write_file(&self, path: &Path) -> io::Result<()> {
        let text = toml::to_string(self).map_err(io::Error::other)?;
        disk::create_file(path, text.as_bytes())
    }
}

pub(super) struct StampFile {
    path: PathBuf,
    stored: Mutex<Stamp>,
}

impl StampFile {
    /// Creates the stamp of `directory`, or checks it and applies its activation. Blocks.
    pub fn open(directory: &Path, bundle: &Bundle) -> Result<Self, DirectoryError> {
        let path = directory.join(FILE_NAME);
        let expected = Stamp {
            format_version: FormatVersion::V1,
            cluster_id: bundle.identity().cluster_id.to_string(),
            node_name: bundle.identity().name.clone(),
            activation: None,
        };
        let stamp = match read_stamp(&path)? {
            Some(stamp) => stamp,
            None => {
                let result = expected.write_file(&path);
                result.map_err(DirectoryError::from_io(&path))?;
                expected.clone()
            }
        };
        if !(FormatVersion::V1..=FormatVersion::LATEST).contains(&stamp.format_version) {
            let FormatVersion(version) = stamp.format_version;
            return Err(DirectoryError::Version { path, version });
        }
        let [owner, expected] = [&stamp, &expected]
            .map(|stamp| format!("node {} of cluster {}", stamp.node_name, stamp.cluster_id));
        if owner != expected {
            return Err(DirectoryError::Foreign {
                path: directory.to_owned(),
                owner,
                expected,
            });
        }
        if let Some(activation) = stamp.activation.clone()
            && let Err(error) = bundle.active_format().apply_activation(activation)
        {
            tracing::warn!(path = %path.display(), %error, "waiting for a peer's activation");
        }
        Ok(Self {
            path,
            stored: Mutex::new(stamp),
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Durably records that `version` is active, unless a later one is recorded. Blocks.
    pub fn store_activation(
        &self,
        version: FormatVersion,
        activation: &Activation,
    ) -> io::Result<()> {
        let mut stored = self.stored.lock();
        let stamp = Stamp {
            format_version: version,
            activation: Some(activation.clone()),
            ..stored.clone()
        };
        if version >= stored.format_version && stamp != *stored {
            stamp.write_file(&self.path)?;
            *stored = stamp;
        }
        Ok(())
    }
}

fn read_stamp(path: &Path) -> Result<Option<Stamp>, DirectoryError> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(DirectoryError::from_io(path))?,
    };
    let stamp = toml::from_str(&text).map_err(|error| DirectoryError::InvalidStamp {
        path: path.to_owned(),
        message: error.message().to_owned(),
    })?;
    Ok(Some(stamp))
}
