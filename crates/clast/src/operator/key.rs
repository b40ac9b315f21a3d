//! `clast key`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::ensure;
use clap::{ArgGroup, Args, Subcommand};
use clast_gateway::AccessKeyPair;
use clast_gateway::security::{CreateKey, KeyReport, ResumeKeys, RevokeKey};
use clast_metadata::{KeyScope, Permission};
use clast_planner::Timestamp;
use humantime::format_rfc3339_seconds;
use serde::Serialize;

use super::bucket::parse_bucket;
use crate::output::{Report, ReportArguments, escape_controls};
use crate::private_file::write_private_file;
use crate::units::parse_expiry;

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Create an access key. Its secret cannot be shown again
    Create(CreateArguments),
    /// List the access keys, without secrets
    List(ReportArguments),
    /// Revoke an access key permanently
    Revoke {
        /// The access key ID
        access_key: String,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Allow access keys that `clast cluster recover` suspended
    Resume(ResumeArguments),
}

#[derive(Args)]
#[command(group = ArgGroup::new("scope").required(true).multiple(true))]
pub struct CreateArguments {
    /// Buckets whose files the key may get and list
    #[arg(long, group = "scope", value_name = "BUCKET", value_delimiter = ',', value_parser = parse_bucket)]
    read: Vec<String>,
    /// Buckets whose files the key may get, list and upload
    #[arg(long, group = "scope", value_name = "BUCKET", value_delimiter = ',', value_parser = parse_bucket)]
    read_write: Vec<String>,
    /// Allow the status page, `clast status` and metrics, but no file
    #[arg(long, group = "scope", conflicts_with_all = ["read", "read_write"])]
    monitor: bool,
    /// Allow everything
    #[arg(long, group = "scope", conflicts_with_all = ["read", "read_write", "monitor"])]
    admin: bool,
    /// A note on who uses the key
    #[arg(long, value_name = "TEXT")]
    description: Option<String>,
    /// Time after which the key is refused, such as 90d [default: unlimited]
    #[arg(long = "valid-for", value_name = "DURATION", value_parser = parse_expiry)]
    expires_at: Option<SystemTime>,
    /// Write the key to a new TOML file with mode 0600 instead of printing its secret
    #[arg(long = "output", value_name = "FILE")]
    output_file: Option<PathBuf>,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Args)]
#[command(group = ArgGroup::new("keys").required(true))]
pub struct ResumeArguments {
    /// The access key IDs
    #[arg(group = "keys", value_name = "ACCESS_KEY")]
    access_keys: Vec<String>,
    /// Every suspended key. First revoke those that must not work again
    #[arg(long, group = "keys")]
    all: bool,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Serialize)]
struct SavedKey {
    access_key: String,
    path: PathBuf,
}

impl KeyCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create(arguments) => arguments.run().await,
            Self::Resume(arguments) => arguments.run().await,
            Self::List(report) => report.show_report::<Vec<KeyReport>>("keys").await,
            Self::Revoke { access_key, report } => {
                let client = report.connection.create_client()?;
                let command = RevokeKey { access_key };
                let key: KeyReport = client.post_command("keys/revoke", &command).await?;
                report.output.print_report(&key)
            }
        }
    }
}

impl ResumeArguments {
    async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let mut access_keys = self.access_keys;
        if self.all {
            let keys: Vec<KeyReport> = client.get_report("keys", &[]).await?;
            let suspended_keys = keys.into_iter().filter(|key| key.suspended);
            access_keys.extend(suspended_keys.map(|key| key.access_key));
        }
        let command = ResumeKeys { access_keys };
        let keys: Vec<KeyReport> = client.post_command("keys/resume", &command).await?;
        self.report.output.print_report(&keys)
    }
}

impl CreateArguments {
    fn build_scope(&self) -> KeyScope {
        if self.admin {
            return KeyScope::Admin;
        }
        if self.monitor {
            return KeyScope::Monitor;
        }
        let read = self
            .read
            .iter()
            .map(|name| (name.clone(), Permission::Read));
        let read_write = self
            .read_write
            .iter()
            .map(|name| (name.clone(), Permission::ReadWrite));
        KeyScope::Buckets(read.chain(read_write).collect())
    }

    async fn run(self) -> anyhow::Result<()> {
        if let Some(path) = &self.output_file {
            ensure!(!path.exists(), "{} exists", path.display());
        }
        let command = CreateKey {
            scope: self.build_scope(),
            description: self.description.unwrap_or_default(),
            expires_at: self.expires_at.map(Timestamp::from),
        };
        let client = self.report.connection.create_client()?;
        let pair: AccessKeyPair = client.post_command("keys", &command).await?;
        let Some(path) = self.output_file else {
            return self.report.output.print_report(&pair);
        };
        write_private_file(&path, &toml::to_string(&pair)?)?;
        let access_key = pair.access_key;
        self.report
            .output
            .print_report(&SavedKey { access_key, path })
    }
}

impl Report for AccessKeyPair {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(output, "Access key\t{}", self.access_key)?;
        writeln!(output, "Secret key\t{}", self.secret_key)
    }
}

impl Report for SavedKey {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(output, "{}\t{}", self.access_key, self.path.display())
    }
}

impl Report for Vec<KeyReport> {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(output, "ACCESS KEY\tCREATED\tSTATE\tSCOPE\tDESCRIPTION")?;
        self.iter().try_for_each(|key| key.write_text(output))
    }
}

impl Report for KeyReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let state = match self.expires_at {
            _ if self.suspended => "suspended".to_owned(),
            _ if self.revoked => "revoked".to_owned(),
            Some(time) if time <= Timestamp::now() => "expired".to_owned(),
            Some(time) => format!("expires {}", format_rfc3339_seconds(time.into())),
            None => "active".to_owned(),
        };
        writeln!(
            output,
            "{}\t{}\t{state}\t{}\t{}",
            escape_controls(&self.access_key),
            format_rfc3339_seconds(self.created_at.into()),
            describe_scope(&self.scope),
            escape_controls(&self.description)
        )
    }
}

fn describe_scope(scope: &KeyScope) -> String {
    let describe_grant = |(bucket, permission): (&String, &Permission)| match permission {
        Permission::Read => format!("{bucket}:read"),
        Permission::ReadWrite => format!("{bucket}:read-write"),
    };
    match scope {
        KeyScope::Admin => "admin".to_owned(),
        KeyScope::Monitor => "monitor".to_owned(),
        KeyScope::Buckets(grants) => Vec::from_iter(grants.iter().map(describe_grant)).join(","),
    }
}
