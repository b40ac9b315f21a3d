//! `clast cluster issue`.

use std::collections::HashSet;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::ensure;
use clap::Args;
use clast_rpc::{Authority, Identity, Role};
use serde::Serialize;

use super::init::AUTHORITY_FILE;
use crate::output::{OutputArguments, Report};
use crate::private_file::create_private_directory;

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
        // Every name is validated before the first file is written.
        let mut seen_names = HashSet::new();
        let mut bundles = Vec::new();
        for name in &self.names {
            let bundle = authority.issue(self.role, name, &self.site)?;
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
