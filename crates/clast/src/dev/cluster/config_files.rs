//! Generates the configuration files of the servers, and `cluster.json` for clients.

use std::path::PathBuf;

use clast_client::{ClusterFile, GatewayEntry, NodeEntry};
use clast_rpc::Role;
use toml::Value;

use super::{ADMIN_KEY_FILE, DevCluster};
use crate::dev::https;
use crate::dev::state::Member;

impl DevCluster {
    pub(super) fn build_config(&self, member: &Member, seeds: &[String]) -> toml::Table {
        let convert_path = |path: PathBuf| Value::from(path.to_string_lossy().into_owned());
        let mut entries = vec![
            ("bundle", convert_path(self.get_bundle_path(member))),
            ("listen", member.address.to_string().into()),
            ("seeds", seeds.to_vec().into()),
        ];
        let mut config = if let Some(admin_address) = member.admin_address {
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            let thread_count = core_count.div_ceil(self.state.iter_role(Role::Gateway).count());
            entries.push(("threads", (thread_count.max(2) as i64).into()));
            entries.push(("admin_listen", admin_address.to_string().into()));
            entries.push((
                "admin_key_file",
                convert_path(self.directory.join(ADMIN_KEY_FILE)),
            ));
            entries.push((
                "peer_cache",
                convert_path(self.get_data_directory(member).with_extension("peers")),
            ));
            if self.state.settings.https {
                let files = [
                    ("tls_certificate", https::CERTIFICATE_FILE),
                    ("tls_key", https::KEY_FILE),
                ];
                entries.extend(
                    files.map(|(key, file)| (key, convert_path(self.directory.join(file)))),
                );
            }
            self.state.settings.gateway.clone()
        } else {
            entries.push((
                "data_directories",
                convert_path(self.get_data_directory(member)),
            ));
            entries.push(("may_bootstrap", (!self.state.is_bootstrapped).into()));
            self.state.settings.node.clone()
        };
        config.extend(
            entries
                .into_iter()
                .map(|(key, value)| (key.to_owned(), value)),
        );
        config
    }

    /// Returns the contents of `cluster.json`.
    pub fn build_cluster_file(&self) -> ClusterFile {
        let is_https = self.state.settings.https;
        let scheme = if is_https { "https" } else { "http" };
        let mut file = ClusterFile {
            access_key: self.state.admin_key.access_key.clone(),
            secret_key: self.state.admin_key.secret_key.clone(),
            region: "us-east-1".to_owned(),
            ca_bundle: is_https.then(|| self.directory.join(https::CA_FILE)),
            gateways: Vec::new(),
            nodes: Vec::new(),
        };
        for member in &self.state.members {
            let Member {
                name,
                site,
                address,
                admin_address,
                pid,
            } = member.clone();
            match admin_address {
                Some(admin_address) => file.gateways.push(GatewayEntry {
                    name,
                    site,
                    pid,
                    endpoint: format!("{scheme}://{address}"),
                    admin_endpoint: format!("{scheme}://{admin_address}"),
                }),
                None => file.nodes.push(NodeEntry {
                    name,
                    site,
                    pid,
                    data_directory: self.get_data_directory(member),
                }),
            }
        }
        file
    }
}
