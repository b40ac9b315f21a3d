//! The file that ties a data directory to its disk, its node, its cluster and the format version.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use clast_planner::DiskIdentity;
use clast_rpc::{Activation, Bundle, FormatVersion};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{DirectoryError, disk};

pub(super) const FILE_NAME: &str = "identity.toml";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Stamp {
    /// A program refuses a directory whose version it does not support.
    format_version: FormatVersion,
    cluster_id: String,
    node_name: String,
    activation: Option<Activation>,
    /// Random. A stamp of an earlier release has none.
    pub disk_id: Option<u64>,
    /// The disks of all the node's directories, by path. They identify an empty mount point while
    /// the cluster cannot be asked.
    #[serde(default)]
    disks: BTreeMap<String, DiskIdentity>,
}

/// A change of a stamp. A field that is `None` is left unchanged.
#[derive(Clone)]
pub(super) struct StampUpdate {
    pub activation: Option<(FormatVersion, Activation)>,
    pub disks: Option<BTreeMap<String, DiskIdentity>>,
}

impl Stamp {
    fn write_file(&self, path: &Path) -> io::Result<()> {
        let text = toml::to_string(self).map_err(io::Error::other)?;
        disk::create_file(path, text.as_bytes())
    }
}

pub(super) struct StampFile {
    path: PathBuf,
    pub disk_id: u64,
    /// The disks that the stamp listed when it was opened.
    pub initial_disks: BTreeMap<String, DiskIdentity>,
    /// Held across I/O, so only the threads of the directory's queue lock it.
    stored: Mutex<Stamp>,
}

impl StampFile {
    /// Creates the stamp of `directory`, or checks it and applies its activation. Blocks.
    pub fn open(directory: &Path, bundle: &Bundle) -> Result<Self, DirectoryError> {
        let path = directory.join(FILE_NAME);
        // An integer of TOML is signed.
        let new_disk_id = rand::random::<u64>() >> 1;
        let expected = Stamp {
            format_version: FormatVersion::V1,
            cluster_id: bundle.identity().cluster_id.to_string(),
            node_name: bundle.identity().name.clone(),
            activation: None,
            disk_id: Some(new_disk_id),
            disks: BTreeMap::new(),
        };
        let stamp = match read_stamp(directory)? {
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
            disk_id: stamp.disk_id.unwrap_or(new_disk_id),
            initial_disks: stamp.disks.clone(),
            stored: Mutex::new(stamp),
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the durable format version. Blocks.
    pub fn get_format_version(&self) -> FormatVersion {
        self.stored.lock().format_version
    }

    /// Durably applies `update`, but never lowers the format version. Blocks.
    pub fn apply_update(&self, update: &StampUpdate) -> io::Result<()> {
        let mut stored = self.stored.lock();
        let mut stamp = stored.clone();
        stamp.disk_id = Some(self.disk_id);
        if let Some((version, activation)) = &update.activation
            && *version >= stamp.format_version
        {
            (stamp.format_version, stamp.activation) = (*version, Some(activation.clone()));
        }
        if let Some(disks) = &update.disks {
            stamp.disks.clone_from(disks);
        }
        if stamp != *stored {
            stamp.write_file(&self.path)?;
            *stored = stamp;
        }
        Ok(())
    }
}

/// Returns the stamp of `directory`, if it has one. Blocks.
pub(super) fn read_stamp(directory: &Path) -> Result<Option<Stamp>, DirectoryError> {
    let path = &directory.join(FILE_NAME);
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
