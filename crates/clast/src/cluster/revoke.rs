//! `clast cluster revoke` and `clast cluster rotate-tag-key`.

use std::io::{self, Write};
use std::path::PathBuf;

use clap::Args;
use clast_authority::Authority;
use clast_gateway::security::{RevocationReport, RevokeCertificates, RotationReport};

use super::init::AUTHORITY_FILE;
use crate::output::{Report, ReportArguments};

#[derive(Args)]
pub struct RevokeArguments {
    /// Directory that `clast cluster init` wrote; for a development cluster, its DIR/credentials
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Names of nodes or gateways
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    /// Accept names that have never joined the cluster
    #[arg(long)]
    allow_unregistered: bool,
    #[command(flatten)]
    report: ReportArguments,
}

impl RevokeArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let authority = Authority::load(&self.directory.join(AUTHORITY_FILE))?;
        let revocations = self
            .names
            .iter()
            .map(|name| authority.revoke_certificates(name));
        let command = RevokeCertificates {
            revocations: revocations.collect::<Result<_, _>>()?,
            allow_unregistered: self.allow_unregistered,
        };
        // A gateway cannot revoke itself.
        let client = self
            .report
            .connection
            .create_client_excluding(&self.names)?;
        let report: RevocationReport = client.post_command("certificates/revoke", &command).await?;
        self.report.output.print_report(&report)
    }
}

impl Report for RevocationReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(
            output,
            "Revoked every certificate issued so far for {}.",
            self.revoked.join(", ")
        )?;
        if self.unconfirmed_nodes.is_empty() {
            return writeln!(output, "Every other node has confirmed.");
        }
        writeln!(
            output,
            "These nodes will be told when they are reachable: {}.",
            self.unconfirmed_nodes.join(", ")
        )
    }
}

pub async fn rotate_tag_key(arguments: ReportArguments) -> anyhow::Result<()> {
    let client = arguments.connection.create_client()?;
    let report: RotationReport = client.post_command("tag-key/rotate", &()).await?;
    arguments.output.print_report(&report)
}

impl Report for RotationReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(
            output,
            "New data uses tag key {} of secret generation {}.",
            self.key_id, self.secret_generation
        )
    }
}
