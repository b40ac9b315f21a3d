//! `clast key`.

use std::io::{self, Write};
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::{ArgGroup, Args, Subcommand};
use clast_gateway::AccessKeyPair;
use clast_gateway::security::{
    CreateKey, GrantBuckets, KeyReport, LimitKey, ResumeKeys, RevokeKey, RotateKey,
};
use clast_metadata::{KeyScope, Permission};
use clast_planner::Timestamp;
use humantime::format_rfc3339_seconds;
use serde::Serialize;

use super::bucket::parse_bucket;
use super::key_export::KeyFileArguments;
use crate::output::{Report, ReportArguments, escape_controls};
use crate::private_file::{reserve_private_file, write_private_file};
use crate::units::{parse_duration, parse_expiry};

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Create an access key. Its secret cannot be shown again
    Create(CreateArguments),
    /// List the access keys, without secrets
    List(ReportArguments),
    /// Change a key's permissions on buckets. Its secret stays the same
    Grant(GrantArguments),
    /// Limit the rate at which a key reads and writes file data
    Limit {
        /// The access key ID
        access_key: String,
        /// Bytes per second over all gateways, such as 50MiB; 0 removes the limit
        #[arg(long, value_name = "SIZE")]
        max_rate: ByteSize,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Replace a key by a new one with the same permissions, limit and identity in `clast usage`
    Rotate {
        /// The ID of the old key
        access_key: String,
        /// Time for which the old key keeps working
        #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_duration)]
        overlap: humantime::Duration,
        /// Time after which the new key is refused [default: it has the old key's expiry]
        #[arg(long = "valid-for", value_name = "DURATION", value_parser = parse_expiry)]
        expires_at: Option<SystemTime>,
        #[command(flatten)]
        secret: SecretArguments,
    },
    /// Revoke an access key permanently
    Revoke {
        /// The access key ID
        access_key: String,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Allow access keys that `clast cluster recover` or `clast key import` suspended
    Resume(ResumeArguments),
    /// Save all keys for a disaster recovery. Only this cluster's gateways can decrypt their secrets
    Export(KeyFileArguments),
    /// Restore exported keys. They stay suspended until `clast key resume`
    Import(KeyFileArguments),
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
    #[command(flatten)]
    secret: SecretArguments,
}

#[derive(Args)]
#[command(group = ArgGroup::new("permission").required(true).multiple(true))]
pub struct GrantArguments {
    /// The access key ID
    access_key: String,
    /// Buckets whose files the key may only get and list
    #[arg(long, group = "permission", value_name = "BUCKET", value_delimiter = ',', value_parser = parse_bucket)]
    read: Vec<String>,
    /// Buckets whose files the key may get, list and upload
    #[arg(long, group = "permission", value_name = "BUCKET", value_delimiter = ',', value_parser = parse_bucket)]
    read_write: Vec<String>,
    /// Buckets on which the key loses its permission
    #[arg(long, group = "permission", value_name = "BUCKET", value_delimiter = ',', value_parser = parse_bucket)]
    remove: Vec<String>,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Args)]
pub struct SecretArguments {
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
            Self::Grant(arguments) => arguments.run().await,
            Self::Export(arguments) => arguments.export_keys().await,
            Self::Import(arguments) => arguments.import_keys().await,
            Self::Limit {
                access_key,
                max_rate,
                report,
            } => {
                let max_rate = NonZeroU64::new(max_rate.0);
                let command = LimitKey {
                    access_key,
                    max_rate,
                };
                change_keys(&report, "keys/limit", &command).await
            }
            Self::Rotate {
                access_key,
                overlap,
                expires_at,
                secret,
            } => {
                let command = RotateKey {
                    access_key,
                    overlap_seconds: overlap
                        .as_secs()
                        .try_into()
                        .context("--overlap is too long")?,
                    expires_at: expires_at.map(Timestamp::from),
                };
                secret.request_key("keys/rotate", &command).await
            }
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
        change_keys(&self.report, "keys/resume", &ResumeKeys { access_keys }).await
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
        let command = CreateKey {
            scope: self.build_scope(),
            description: self.description.unwrap_or_default(),
            expires_at: self.expires_at.map(Timestamp::from),
        };
        self.secret.request_key("keys", &command).await
    }
}

impl GrantArguments {
    async fn run(self) -> anyhow::Result<()> {
        let options = [
            (self.read, Some(Permission::Read)),
            (self.read_write, Some(Permission::ReadWrite)),
            (self.remove, None),
        ];
        let permissions = options.into_iter().flat_map(|(buckets, permission)| {
            buckets.into_iter().map(move |bucket| (bucket, permission))
        });
        let command = GrantBuckets {
            access_key: self.access_key,
            permissions: permissions.collect(),
        };
        change_keys(&self.report, "keys/grant", &command).await
    }
}

/// Posts `command` to `path`, and prints the keys that it has changed.
async fn change_keys(
    report: &ReportArguments,
    path: &str,
    command: &impl Serialize,
) -> anyhow::Result<()> {
    let client = report.connection.create_client()?;
    let keys: Vec<KeyReport> = client.post_command(path, command).await?;
    report.output.print_report(&keys)
}

impl SecretArguments {
    /// Posts `command` to `path`, and prints or saves the new key.
    async fn request_key(self, path: &str, command: &impl Serialize) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let request = client.post_command(path, command);
        let Some(path) = self.output_file else {
            let pair: AccessKeyPair = request.await?;
            return self.report.output.print_report(&pair);
        };
        // The secret is sent only once, so an unusable path must fail before the request.
        ensure!(!path.exists(), "{} exists", path.display());
        reserve_private_file(&path)?;
        let pair: AccessKeyPair = request
            .await
            .inspect_err(|_| drop(std::fs::remove_file(&path)))?;
        if let Err(error) = write_private_file(&path, &toml::to_string(&pair)?) {
            self.report.output.print_report(&pair)?;
            return Err(error.context("the new key exists, and was printed instead of saved"));
        }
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
        writeln!(
            output,
            "ACCESS KEY\tCREATED\tSTATE\tSCOPE\tMAX RATE\tDESCRIPTION"
        )?;
        self.iter().try_for_each(|key| key.write_text(output))
    }
}

impl Report for KeyReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let mut state = match self.expires_at {
            _ if self.suspended => "suspended".to_owned(),
            _ if self.revoked => "revoked".to_owned(),
            Some(time) if time <= Timestamp::now() => "expired".to_owned(),
            Some(time) => format!("expires {}", format_rfc3339_seconds(time.into())),
            None => "active".to_owned(),
        };
        if let Some(successor) = &self.successor {
            state += &format!(", replaced by {}", escape_controls(successor));
        }
        let max_rate =
            (self.max_rate).map_or("-".to_owned(), |rate| format!("{}/s", ByteSize(rate.get())));
        writeln!(
            output,
            "{}\t{}\t{state}\t{}\t{max_rate}\t{}",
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
