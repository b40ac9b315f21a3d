//! A list of the node's disks that is stored on none of them.
//!
//! It identifies their empty mount points if all are missing, so that no stamp can be read, while
//! the cluster has no quorum.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use clast_planner::{Disk, DiskIdentity};

use super::disk::create_file;

/// The last disk of each data directory, by path.
pub type DiskList = BTreeMap<String, DiskIdentity>;

/// Returns the disks in the file at `path`, or none if it does not exist. Blocks.
pub fn read_disk_list(path: &Path) -> io::Result<Vec<Disk>> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let list: DiskList = toml::from_str(&text).map_err(io::Error::other)?;
    let records = list.into_iter().map(|(directory, identity)| Disk {
        directory,
        identity: Some(identity),
        ..Default::default()
    });
    Ok(records.collect())
}

/// Durably replaces the file at `path`. Blocks.
pub fn write_disk_list(path: &Path, list: &DiskList) -> io::Result<()> {
    let text = toml::to_string(list).map_err(io::Error::other)?;
    create_file(&std::path::absolute(path)?, text.as_bytes())
}
