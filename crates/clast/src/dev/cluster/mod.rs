//! The directory of a development cluster: its state, credentials and members.

mod config_files;
mod processes;

use std::collections::HashSet;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clast_authority::Authority;
use clast_codec::Profile;
use clast_rpc::Role;
use rustix::process::Signal;

use super::https;
use super::options::UpOptions;
use super::state::{DevState, Member};
use crate::private_file::write_private_file;

const STATE_FILE: &str = "dev.json";
const AUTHORITY_FILE: &str = "credentials/authority.toml";
const ADMIN_KEY_FILE: &str = "credentials/admin-key.toml";

/// A development cluster, locked against other `clast dev` commands.
pub struct DevCluster {
    directory: PathBuf,
    state: DevState,
    _lock: File,
}

impl DevCluster {
    /// Opens the existing cluster in `directory`.
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let state_path = directory.join(STATE_FILE);
        ensure!(
            state_path.exists(),
            "{} holds no cluster: create one with `clast dev up`",
            directory.display()
        );
        let mut cluster = Self::lock_directory(directory)?;
        cluster.state = DevState::from_json(&fs::read_to_string(&state_path)?)
            .with_context(|| format!("cannot read {}", state_path.display()))?;
        cluster.clear_exited_pids();
        Ok(cluster)
    }

    /// Opens the cluster in `directory`, or creates one if the directory is empty or absent, and applies `options`.
    pub fn open_or_create(directory: &Path, options: &UpOptions) -> anyhow::Result<Self> {
        let mut cluster = if directory.join(STATE_FILE).exists() {
            Self::open(directory)?
        } else {
            Self::create(directory, options)?
        };
        cluster.check_fixed_options(options)?;
        let settings = options.override_settings(cluster.state.settings.clone());
        if settings.https {
            https::create_certificate(directory)?;
        }
        let current_port = cluster
            .state
            .iter_role(Role::Gateway)
            .next()
            .map(|gateway| gateway.address.port());
        let new_port = options
            .port
            .filter(|&port| port != 0 && Some(port) != current_port);
        if settings != cluster.state.settings || new_port.is_some() {
            cluster.stop_processes(&cluster.list_names(), Signal::TERM)?;
            cluster.state.settings = settings;
        }
        if let Some(port) = new_port {
            cluster.state.move_gateways(port);
        }
        cluster.save_state()?;
        Ok(cluster)
    }

    fn lock_directory(directory: &Path) -> anyhow::Result<Self> {
        let lock = File::open(directory)?;
        lock.lock()?;
        Ok(Self {
            directory: directory.canonicalize()?,
            state: DevState::new(),
            _lock: lock,
        })
    }

    fn create(directory: &Path, options: &UpOptions) -> anyhow::Result<Self> {
        let profile = options.profile.unwrap_or(Profile::DEFAULT);
        let node_count = options.nodes.unwrap_or(60);
        let site_count = options.sites.unwrap_or(6);
        ensure!(
            usize::from(node_count) >= profile.min_slot_count(),
            "--nodes is {node_count}, but the profile needs at least {}; see --profile",
            profile.min_slot_count()
        );
        ensure!(
            site_count <= node_count,
            "--sites ({site_count}) exceeds --nodes ({node_count})"
        );
        let layout = crate::profile::select_layout(profile, options.layout)?;
        let authority = Authority::generate(layout, options.catalog_shards.unwrap_or(2))?;

        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let mut cluster = Self::lock_directory(directory)?;
        for name in ["credentials", "config", "logs", "data"] {
            let path = directory.join(name);
            fs::create_dir(&path).with_context(|| format!("cannot create {}", path.display()))?;
        }
        authority.save(&directory.join(AUTHORITY_FILE))?;
        write_private_file(
            &directory.join(ADMIN_KEY_FILE),
            &toml::to_string(&cluster.state.admin_key)?,
        )?;
        let get_site = |index| format!("site-{}", index % site_count);
        for index in 0..node_count {
            cluster.state.add_node(&get_site(index))?;
        }
        for index in 0..options.gateways.unwrap_or(2) {
            cluster.state.add_gateway(
                index,
                &get_site(index),
                options.host.unwrap_or(Ipv4Addr::LOCALHOST),
                options.port.unwrap_or(9000),
            )?;
        }
        cluster
            .state
            .members
            .iter()
            .try_for_each(|member| cluster.issue_bundle(&authority, member))?;
        Ok(cluster)
    }

    /// Rejects options that contradict what was fixed when the cluster was created.
    fn check_fixed_options(&self, options: &UpOptions) -> anyhow::Result<()> {
        let parameters = *self.load_authority()?.parameters();
        ensure!(
            options
                .profile
                .is_none_or(|profile| profile == parameters.profile),
            "--profile differs from that of the existing cluster"
        );
        ensure!(
            options
                .layout
                .is_none_or(|layout| layout == parameters.initial_layout),
            "the existing cluster was created with --layout {}; `clast cluster set --layout` changes it",
            parameters.initial_layout
        );
        ensure!(
            options
                .catalog_shards
                .is_none_or(|count| count == parameters.catalog_shard_count),
            "--catalog-shards differs from the {} of the existing cluster",
            parameters.catalog_shard_count
        );
        let sites: HashSet<_> = self
            .state
            .members
            .iter()
            .map(|member| &member.site)
            .collect();
        // A smaller count is the original command repeated after `dev add`.
        for (name, requested, actual) in [
            (
                "nodes",
                options.nodes,
                self.state.iter_role(Role::Node).count(),
            ),
            (
                "gateways",
                options.gateways,
                self.state.iter_role(Role::Gateway).count(),
            ),
            ("sites", options.sites, sites.len()),
        ] {
            let requested = requested.map_or(actual, usize::from);
            ensure!(
                requested <= actual,
                "--{name} is {requested}, but the existing cluster has {actual}; omit it, and use `clast dev add` for more nodes"
            );
        }
        Ok(())
    }

    /// Lists the name of every node and gateway.
    pub fn list_names(&self) -> Vec<String> {
        self.state
            .members
            .iter()
            .map(|member| member.name.clone())
            .collect()
    }

    /// Creates `count` stopped nodes in `site` and returns their names.
    pub fn add_nodes(&mut self, site: &str, count: u16) -> anyhow::Result<Vec<String>> {
        let authority = self.load_authority()?;
        let add_node = |_| {
            let member = self.state.add_node(site)?;
            self.issue_bundle(&authority, &member)?;
            Ok(member.name)
        };
        (0..count).map(add_node).collect()
    }

    /// Kills `names` and deletes their data and credentials.
    pub fn destroy_processes(&mut self, names: &[String]) -> anyhow::Result<()> {
        self.stop_processes(names, Signal::KILL)?;
        let members: Vec<_> = self
            .state
            .members
            .extract_if(.., |member| names.contains(&member.name))
            .collect();
        self.save_state()?;
        for member in &members {
            fs::remove_file(self.get_bundle_path(member))?;
            let data_directory = self.get_data_directory(member);
            if data_directory.exists() {
                fs::remove_dir_all(data_directory)?;
            }
        }
        Ok(())
    }

    fn save_state(&self) -> anyhow::Result<()> {
        write_private_file(
            &self.directory.join(STATE_FILE),
            &serde_json::to_string_pretty(&self.state)?,
        )?;
        write_private_file(
            &self.get_cluster_file_path(),
            &serde_json::to_string_pretty(&self.build_cluster_file())?,
        )
    }

    fn load_authority(&self) -> anyhow::Result<Authority> {
        Ok(Authority::load(&self.directory.join(AUTHORITY_FILE))?)
    }

    fn issue_bundle(&self, authority: &Authority, member: &Member) -> anyhow::Result<()> {
        Ok(authority
            .issue(member.role(), &member.name, &member.site)?
            .save(&self.get_bundle_path(member))?)
    }

    /// Returns the path of a gateway's bundle, and the addresses of the running nodes.
    pub fn get_gateway_access(&self) -> anyhow::Result<(PathBuf, Vec<std::net::SocketAddr>)> {
        let gateway = self.state.iter_role(Role::Gateway).next();
        let nodes = self.state.iter_role(Role::Node);
        Ok((
            self.get_bundle_path(gateway.context("the cluster has no gateway")?),
            nodes
                .filter_map(|node| node.pid.map(|_| node.address))
                .collect(),
        ))
    }

    /// Returns the path of `cluster.json`.
    pub fn get_cluster_file_path(&self) -> PathBuf {
        self.directory.join("cluster.json")
    }

    fn get_config_path(&self, member: &Member) -> PathBuf {
        self.directory.join(format!("config/{}.toml", member.name))
    }

    fn get_bundle_path(&self, member: &Member) -> PathBuf {
        self.directory
            .join(format!("credentials/{}.toml", member.name))
    }

    fn get_data_directory(&self, member: &Member) -> PathBuf {
        self.directory.join("data").join(&member.name)
    }
}
