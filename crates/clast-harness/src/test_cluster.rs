//! A cluster of real processes for tests, driven through `clast dev`. Every method panics on failure.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use clast_client::{Client, ClientConfig, ClusterFile};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tempfile::TempDir;

use crate::process::{Signal, send_signal};

const CONDITION_TIMEOUT: Duration = Duration::from_secs(240);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Polls `condition` until it holds, and panics with `description` after a timeout.
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + CONDITION_TIMEOUT;
    while !condition().await {
        assert!(
            Instant::now() < deadline,
            "timed out after {CONDITION_TIMEOUT:?} waiting until {description}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A running cluster in a temporary directory. Dropping it kills its processes and deletes its data; a panic
/// preserves its logs.
pub struct TestCluster {
    program: PathBuf,
    directory: TempDir,
    variables: Vec<(&'static str, OsString)>,
}

impl TestCluster {
    /// Creates the directory of a cluster that is not started yet.
    pub(crate) fn new(program: impl Into<PathBuf>) -> Self {
        Self {
            program: std::env::var_os("CLAST_PROGRAM")
                .map_or_else(|| program.into(), PathBuf::from),
            directory: TempDir::with_prefix("clast-test-")
                .expect("cannot create the cluster directory"),
            variables: Vec::new(),
        }
    }

    /// Sets an environment variable of later commands and of the servers that they start.
    pub(crate) fn set_variable(&mut self, name: &'static str, value: impl Into<OsString>) {
        self.variables.push((name, value.into()));
    }

    pub fn program(&self) -> &Path {
        &self.program
    }

    /// Runs `program dev up` with `options`: by default 60 nodes in 6 sites, 2 gateways and the default profile.
    /// The variable `CLAST_PROGRAM` overrides `program`, for a test binary that runs on another machine.
    pub fn start(program: impl Into<PathBuf>, options: &[&str]) -> Self {
        let cluster = Self::new(program);
        cluster.create_processes(options);
        cluster
    }

    /// Runs the first `dev up`.
    pub(crate) fn create_processes(&self, options: &[&str]) {
        // With an address of its own, no other cluster can take the port of a stopped gateway.
        let [first, second, third] = [(); 3].map(|()| rand::random_range(1..255));
        let host = format!("--host=127.{first}.{second}.{third}");
        let mut arguments = [&["--port", "0"], options].concat();
        if !options.contains(&"--https") {
            arguments.push(&host);
        }
        self.run_dev("up", &arguments);
    }

    /// Starts 12 nodes in 3 sites with the small profile. `options` may override these.
    pub fn start_small(program: impl Into<PathBuf>, options: &[&str]) -> Self {
        Self::start(
            program,
            &[
                &["--profile", "small", "--nodes", "12", "--sites", "3"],
                options,
            ]
            .concat(),
        )
    }

    /// The directory given to `clast dev`.
    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    /// Reads the current `cluster.json`.
    pub fn load_cluster_file(&self) -> ClusterFile {
        ClusterFile::load(&self.directory().join("cluster.json")).expect("cannot load cluster.json")
    }

    /// Creates a client, without retries, of the gateway at `gateway_index`.
    pub fn create_client(&self, gateway_index: usize) -> Client {
        let file = self.load_cluster_file();
        let config = file.get_client_config(&file.gateways[gateway_index].endpoint);
        Client::new(ClientConfig {
            max_attempts: 1,
            ..config
        })
        .expect("cannot create a client")
    }

    /// Prepares a run of the CLI against this cluster.
    pub(crate) fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.program);
        command
            .args(arguments)
            .envs(self.variables.clone())
            .env("CLAST_CLUSTER", self.directory().join("cluster.json"));
        command
    }

    /// Runs the CLI against this cluster and returns its output, whatever its exit status.
    pub fn try_command(&self, arguments: &[&str]) -> Output {
        self.create_command(arguments)
            .output()
            .expect("cannot start the CLI")
    }

    /// Runs the CLI against this cluster and returns its standard output.
    pub fn run_command(&self, arguments: &[&str]) -> String {
        let output = self.try_command(arguments);
        assert!(
            output.status.success(),
            "clast {arguments:?} failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8_lossy(&output.stdout).into_owned()
    }

    /// Runs `clast dev SUBCOMMAND --dir DIRECTORY ARGUMENTS...`: `up`, `down`, `kill`, `start`, `add` or `destroy`.
    pub fn run_dev(&self, subcommand: &str, arguments: &[impl AsRef<str>]) -> String {
        let directory = self.directory().to_string_lossy();
        let mut command_line = vec!["dev", subcommand, "--dir", &directory];
        command_line.extend(arguments.iter().map(AsRef::as_ref));
        self.run_command(&command_line)
    }

    /// Keeps each slot on its holder, unless a repair or a drain moves it.
    pub fn disable_rebalancing(&self) {
        self.run_command(&["cluster", "set", "--rebalance", "off"]);
    }

    /// Sends `signal` to the named nodes or gateways.
    pub fn signal_processes(&self, names: &[impl AsRef<str>], signal: Signal) {
        let file = self.load_cluster_file();
        for name in names.iter().map(AsRef::as_ref) {
            let (_, pid) = file
                .iter_pids()
                .find(|entry| entry.0 == name)
                .unwrap_or_else(|| panic!("{name} is not running"));
            send_signal(pid, signal).expect("cannot send the signal");
        }
    }

    /// Returns the data directory of the node `name`.
    pub fn get_data_directory(&self, name: &str) -> PathBuf {
        let node = self
            .load_cluster_file()
            .nodes
            .into_iter()
            .find(|node| node.name == name);
        node.unwrap_or_else(|| panic!("no node is named {name}"))
            .data_directory
    }

    /// Fetches an admin report, such as `status` or `volumes`, from the first gateway that answers.
    pub async fn get_report<T: DeserializeOwned>(&self, path: &str, query: &[(&str, &str)]) -> T {
        let mut report = None;
        wait_until(&format!("a gateway serves the report {path}"), async || {
            for gateway_index in 0..self.load_cluster_file().gateways.len() {
                if report.is_none() {
                    report = self
                        .create_client(gateway_index)
                        .get_report(path, query)
                        .await
                        .ok();
                }
            }
            report.is_some()
        })
        .await;
        report.expect("the condition held")
    }

    /// Returns the holders, in slot order, of the first volume of an object.
    pub async fn get_holders(&self, bucket: &str, key: &str) -> Vec<String> {
        let stat: Value = self
            .get_report("stat", &[("bucket", bucket), ("key", key)])
            .await;
        let volume: Value = self
            .get_report(&format!("volumes/{}", stat["volumes"][0]), &[])
            .await;
        let slots = volume["slots"].as_array().expect("slots is a list");
        slots
            .iter()
            .map(|slot| slot["node"].as_str().expect("node is a string").to_owned())
            .collect()
    }

    /// Waits until the cluster counts exactly the running nodes as up and no volume is degraded.
    pub async fn wait_until_repaired(&self) {
        let running_count = self
            .load_cluster_file()
            .nodes
            .iter()
            .filter(|node| node.pid.is_some())
            .count();
        wait_until(
            &format!("{running_count} nodes are up and no volume is degraded"),
            async || {
                let status: Value = self.get_report("status", &[]).await;
                status["is_current"] == true
                    && status["nodes_up"] == running_count
                    && status["degraded_volume_count"] == 0
            },
        )
        .await;
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        self.try_command(&[
            "dev",
            "kill",
            "--all",
            "--dir",
            &self.directory().to_string_lossy(),
        ]);
        let log_directory = self.directory().with_extension("logs");
        if std::thread::panicking()
            && std::fs::rename(self.directory().join("logs"), &log_directory).is_ok()
        {
            eprintln!("cluster logs are in {}", log_directory.display());
        }
    }
}
