//! The directory of a development cluster, and the operations on its processes.

use std::collections::HashSet;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clast_client::{ClusterFile, GatewayEntry, NodeEntry};
use clast_codec::Profile;
use clast_rpc::{Authority, Role};
use rustix::process::Signal;
use tokio::net::TcpStream;
use toml::Value;

use super::https;
use super::options::UpOptions;
use super::process::{ChildProcess, ProcessHandle};
use super::readiness::{check_cluster, wait_until_ready};
use super::state::{DevState, Member};
use crate::private_file::write_private_file;

const STATE_FILE: &str = "dev.json";
const AUTHORITY_FILE: &str = "credentials/authority.toml";
const ADMIN_KEY_FILE: &str = "credentials/admin-key.toml";
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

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
        for index in 0..cluster.state.members.len() {
            if cluster
                .open_process(&cluster.state.members[index])
                .is_none()
            {
                cluster.state.members[index].pid = None;
            }
        }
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
            usize::from(node_count) >= profile.slot_count(),
            "--nodes is {node_count}, but the profile needs at least {}; see --profile",
            profile.slot_count()
        );
        ensure!(
            site_count <= node_count,
            "--sites ({site_count}) exceeds --nodes ({node_count})"
        );
        let authority = Authority::generate(profile, options.catalog_shards.unwrap_or(2))?;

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

    /// Starts every stopped process and waits until a write would succeed. On failure, stops those processes again.
    pub async fn start_cluster(&mut self) -> anyhow::Result<()> {
        let stopped_members = self
            .state
            .members
            .iter()
            .filter(|member| member.pid.is_none());
        let names: Vec<_> = stopped_members.map(|member| member.name.clone()).collect();
        let result = async {
            let mut children = self.spawn_processes(&names)?;
            let file = self.build_cluster_file();
            wait_until_ready(&mut children, async || check_cluster(&file).await).await
        };
        if let Err(error) = result.await {
            self.stop_processes(&names, Signal::KILL)?;
            return Err(error);
        }
        self.state.is_bootstrapped = true;
        self.save_state()
    }

    /// Starts those of `names` that are stopped and waits until they listen.
    pub async fn start_processes(&mut self, names: &[String]) -> anyhow::Result<()> {
        let mut children = self.spawn_processes(names)?;
        for index in self.state.find_members(names)? {
            let Member { name, address, .. } = &self.state.members[index];
            let check_listening = async || {
                TcpStream::connect(address)
                    .await
                    .map(drop)
                    .with_context(|| format!("{name} does not listen on {address}"))
            };
            wait_until_ready(&mut children, check_listening).await?;
        }
        Ok(())
    }

    fn spawn_processes(&mut self, names: &[String]) -> anyhow::Result<Vec<ChildProcess>> {
        let mut indices = self.state.find_members(names)?;
        indices.retain(|&index| self.state.members[index].pid.is_none());
        let seeds = self.state.choose_seeds(&indices);
        let spawn_process = |index: usize| {
            let member = &self.state.members[index];
            let config_path = self.get_config_path(member);
            fs::write(&config_path, self.build_config(member, &seeds).to_string())?;
            let child = ChildProcess::spawn(
                member.role(),
                &config_path,
                self.directory.join(format!("logs/{}.log", member.name)),
            )?;
            self.state.members[index].pid = Some(child.pid());
            Ok(child)
        };
        let children = indices.into_iter().map(spawn_process).collect();
        self.save_state()?;
        children
    }

    /// Sends `signal` to `names` and waits until they have exited. A process that ignores it is killed.
    pub fn stop_processes(&mut self, names: &[String], signal: Signal) -> anyhow::Result<()> {
        let indices = self.state.find_members(names)?;
        // Gateways need the nodes in order to drain, but a crash hits every process at once.
        let (first_members, last_members): (Vec<_>, Vec<_>) = indices
            .iter()
            .map(|&index| &self.state.members[index])
            .partition(|member| member.role() == Role::Gateway || signal == Signal::KILL);
        for members in [first_members, last_members] {
            let handles: Vec<_> = members
                .into_iter()
                .filter_map(|member| self.open_process(member))
                .collect();
            for signal in [signal, Signal::CONT] {
                handles
                    .iter()
                    .try_for_each(|handle| handle.send_signal(signal))?;
            }
            let deadline = Instant::now() + EXIT_TIMEOUT;
            for handle in handles {
                if !handle.wait_for_exit(deadline)? {
                    handle.send_signal(Signal::KILL)?;
                    ensure!(
                        handle.wait_for_exit(Instant::now() + EXIT_TIMEOUT)?,
                        "a server has not exited {EXIT_TIMEOUT:?} after SIGKILL"
                    );
                }
            }
        }
        for index in indices {
            self.state.members[index].pid = None;
        }
        self.save_state()
    }

    /// Sends `signal`, such as SIGSTOP, to `names` without waiting.
    pub fn signal_processes(&self, names: &[String], signal: Signal) -> anyhow::Result<()> {
        let members = self
            .state
            .find_members(names)?
            .into_iter()
            .map(|index| &self.state.members[index]);
        members
            .filter_map(|member| self.open_process(member))
            .try_for_each(|handle| handle.send_signal(signal))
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

    fn build_config(&self, member: &Member, seeds: &[String]) -> toml::Table {
        let convert_path = |path: PathBuf| Value::from(path.to_string_lossy().into_owned());
        let mut entries = vec![
            ("bundle", convert_path(self.get_bundle_path(member))),
            ("listen", member.address.to_string().into()),
            ("seeds", seeds.to_vec().into()),
        ];
        let mut config = if let Some(admin_address) = member.admin_address {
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

    fn open_process(&self, member: &Member) -> Option<ProcessHandle> {
        ProcessHandle::open(member.pid?, &self.get_config_path(member))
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
