//! The `cluster.json` file, which tells clients where a cluster is.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::ClientConfig;

/// The contents of a `cluster.json`.
#[derive(Clone, Deserialize, Serialize)]
pub struct ClusterFile {
    pub access_key: String,
    pub secret_key: String,
    pub region: String,
    /// PEM file of the CA of the HTTPS endpoints, unless the operating system trusts it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_bundle: Option<PathBuf>,
    pub gateways: Vec<GatewayEntry>,
    #[serde(default)]
    pub nodes: Vec<NodeEntry>,
}

/// A gateway process. `pid` is `None` after `clast dev` has stopped it.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct GatewayEntry {
    pub name: String,
    pub site: String,
    pub pid: Option<i32>,
    pub endpoint: String,
    pub admin_endpoint: String,
}

/// A storage node process. `pid` is `None` after `clast dev` has stopped it.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct NodeEntry {
    pub name: String,
    pub site: String,
    pub pid: Option<i32>,
    pub data_directory: PathBuf,
}

/// A cluster file is unreadable or malformed.
#[derive(Debug, thiserror::Error)]
#[error("cannot read cluster file {}: {reason}", path.display())]
pub struct ClusterFileError {
    path: PathBuf,
    reason: String,
}

impl ClusterFile {
    /// Reads the file at `path`, which must list at least one gateway.
    pub fn load(path: &Path) -> Result<Self, ClusterFileError> {
        let create_error = |reason| ClusterFileError {
            path: path.to_owned(),
            reason,
        };
        let text =
            std::fs::read_to_string(path).map_err(|error| create_error(error.to_string()))?;
        let file: Self = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| create_error(error.to_string()))?;
        if file.gateways.is_empty() {
            return Err(create_error("`gateways` is empty".to_owned()));
        }
        Ok(file)
    }

    /// Returns a client configuration for `endpoint` with this file's credentials.
    pub fn get_client_config(&self, endpoint: &str) -> ClientConfig {
        ClientConfig {
            region: self.region.clone(),
            ca_bundle: self.ca_bundle.clone(),
            ..ClientConfig::new(endpoint, &self.access_key, &self.secret_key)
        }
    }

    /// Iterates over the name and process ID of every gateway and node that has one.
    pub fn iter_pids(&self) -> impl Iterator<Item = (&str, i32)> {
        let gateways = self
            .gateways
            .iter()
            .map(|gateway| (&gateway.name, gateway.pid));
        let nodes = self.nodes.iter().map(|node| (&node.name, node.pid));
        gateways
            .chain(nodes)
            .filter_map(|(name, pid)| Some((name.as_str(), pid?)))
    }
}
