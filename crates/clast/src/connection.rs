//! How client commands find a cluster and its credentials.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use clast_client::{Client, ClientConfig, ClusterFile};

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionArguments {
    /// A cluster.json with endpoints and credentials
    #[arg(long, env = "CLAST_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Gateway URL, used with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY; overrides --cluster. `bench` uses several
    /// [default: AWS_ENDPOINT_URL]
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    endpoint: Vec<String>,
    /// PEM file of the certificates to trust for HTTPS, unless the cluster file has `ca_bundle` [default: those of the operating system]
    #[arg(long, env = "AWS_CA_BUNDLE", value_name = "FILE")]
    ca_bundle: Option<PathBuf>,
}

impl ConnectionArguments {
    /// Returns the path of the cluster file, if the command uses one.
    pub fn get_cluster_path(&self) -> Option<&Path> {
        self.cluster.as_deref().filter(|_| self.endpoint.is_empty())
    }

    /// Loads the cluster file, if the command uses one.
    pub fn load_cluster_file(&self) -> anyhow::Result<Option<ClusterFile>> {
        Ok(self.get_cluster_path().map(ClusterFile::load).transpose()?)
    }

    /// Returns one configuration per endpoint, and at least one.
    pub fn get_client_configs(&self) -> anyhow::Result<Vec<ClientConfig>> {
        let mut configs = match self.load_cluster_file()? {
            Some(file) => {
                let has_pids = file.gateways.iter().any(|gateway| gateway.pid.is_some());
                let running_gateways = file
                    .gateways
                    .iter()
                    .filter(|gateway| gateway.pid.is_some() == has_pids);
                running_gateways
                    .map(|gateway| file.get_client_config(&gateway.endpoint))
                    .collect()
            }
            None => self.read_environment()?,
        };
        for config in &mut configs {
            config.ca_bundle = config.ca_bundle.take().or_else(|| self.ca_bundle.clone());
        }
        Ok(configs)
    }

    /// Creates a client of the first endpoint.
    pub fn create_client(&self) -> anyhow::Result<Client> {
        Ok(Client::new(self.get_client_configs()?.swap_remove(0))?)
    }

    /// Creates a client of the first endpoint that the cluster file does not list under one of `gateway_names`.
    pub fn create_client_excluding(&self, gateway_names: &[String]) -> anyhow::Result<Client> {
        let mut configs = self.get_client_configs()?;
        for gateway in self
            .load_cluster_file()?
            .iter()
            .flat_map(|file| &file.gateways)
        {
            if gateway_names.contains(&gateway.name) {
                configs.retain(|config| config.endpoint != gateway.endpoint);
            }
        }
        let config = configs.into_iter().next();
        Ok(Client::new(
            config.context("this command needs another running gateway")?,
        )?)
    }

    fn read_environment(&self) -> anyhow::Result<Vec<ClientConfig>> {
        let mut endpoints = self.endpoint.clone();
        if endpoints.is_empty() {
            endpoints.extend(get_variable(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]));
        }
        ensure!(
            !endpoints.is_empty(),
            "no cluster or credentials given: pass --cluster FILE, set CLAST_CLUSTER, or pass --endpoint URL with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY set"
        );
        let (access_key, secret_key) = get_variable(&["AWS_ACCESS_KEY_ID"])
            .zip(get_variable(&["AWS_SECRET_ACCESS_KEY"]))
            .context("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --cluster FILE in place of --endpoint")?;
        let region = get_variable(&["AWS_REGION", "AWS_DEFAULT_REGION"]);
        let configs = endpoints.iter().map(|endpoint| {
            let mut config = ClientConfig::new(endpoint, &access_key, &secret_key);
            config.region = region.clone().unwrap_or(config.region);
            config
        });
        Ok(configs.collect())
    }
}

/// Returns the first non-empty value among the environment variables `names`.
fn get_variable(names: &[&str]) -> Option<String> {
    names
        .iter()
        .filter_map(|name| Some(std::env::var(name).ok()?.trim().to_owned()))
        .find(|value| !value.is_empty())
}
