//! `clast cluster issue`.

use std::collections::HashSet;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::ensure;
use clap::{Args, value_parser};
use clast_authority::{Authority, IssueOptions};
use clast_rpc::{Identity, Role};
use serde::Serialize;

use super::init::AUTHORITY_FILE;
use crate::output::{OutputArguments, Report};
use crate::private_file::create_private_directory;
use crate::units::parse_expiry;

#[derive(Args)]
pub struct IssueArguments {
    /// Directory that `clast cluster init` wrote
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// node or gateway
    #[arg(long, default_value = "node")]
    role: Role,
    /// Failure domain in which the processes run
    #[arg(long)]
    site: String,
    /// Process names, each unique in the cluster
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    /// Let these nodes store fragments but never take part in metadata consensus
    #[arg(long)]
    no_vote: bool,
    /// Time after which the certificates expire, such as 2y [default: unlimited]
    #[arg(long = "valid-for", value_name = "DURATION", value_parser = parse_expiry)]
    expires_at: Option<SystemTime>,
    /// Give gateways the tag secrets up to this generation; raise it after a gateway's bundle was exposed
    #[arg(long, value_name = "NUMBER", default_value_t = 0, value_parser = value_parser!(u16).range(..=1000))]
    secret_generation: u16,
    /// Directory for the NAME.toml files [default: DIR/bundles]
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct IssuedBundle {
    #[serde(flatten)]
    identity: Identity,
    path: PathBuf,
}

impl IssueArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let authority = Authority::load(&self.directory.join(AUTHORITY_FILE))?;
        let output_directory = self
            .output_directory
            .unwrap_or(self.directory.join("bundles"));
        let options = IssueOptions {
            no_vote: self.no_vote,
            expires_at: self.expires_at,
            secret_generation: self.secret_generation,
        };
        // Every name is validated before the first file is written.
        let mut seen_names = HashSet::new();
        let mut bundles = Vec::new();
        for name in &self.names {
            let bundle = authority.issue_with_options(self.role, name, &self.site, options)?;
            let path = output_directory.join(format!("{name}.toml"));
            ensure!(seen_names.insert(name), "the name {name:?} is repeated");
            ensure!(
                !path.exists(),
                "{} exists; to renew it, pass another --output-dir",
                path.display()
            );
            bundles.push((bundle, path));
        }
        create_private_directory(&output_directory)?;
        let mut report = Vec::new();
        for (bundle, path) in bundles {
            bundle.save(&path)?;
            let identity = bundle.identity().clone();
            report.push(IssuedBundle { identity, path });
        }
        self.output.print_report(&report)
    }
}

impl Report for Vec<IssuedBundle> {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        self.iter().try_for_each(|IssuedBundle { identity, path }| {
            writeln!(output, "{}\t{}", identity.name, path.display())
        })
    }
}
