//! `clast withdraw` and `clast waveform supersede`.

use std::io::{self, Write};

use anyhow::ensure;
use clap::Args;
use clast_client::Client;
use clast_metadata::FileName;
use clast_objects::{SupersessionCommand, WithdrawalCommand, WithdrawalReport};

use crate::object_url::ObjectUrl;
use crate::output::{Report, ReportArguments, escape_controls};

#[derive(Args)]
pub struct WithdrawArguments {
    /// The stored file
    #[arg(value_name = "s3://BUCKET/KEY")]
    url: ObjectUrl,
    /// Why the file is withdrawn; `clast stat` shows it
    #[arg(long, value_name = "TEXT", required_unless_present = "undo")]
    reason: Option<String>,
    /// Make the file readable again
    #[arg(long, conflicts_with = "reason")]
    undo: bool,
    #[command(flatten)]
    report: ReportArguments,
}

impl WithdrawArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let command = WithdrawalCommand {
            name: FileName::new(&self.url.bucket, &self.url.key),
            reason: self.reason,
            undo: self.undo,
        };
        let client = self.report.connection.create_client()?;
        let report: WithdrawalReport = client.post_command("withdrawal", &command).await?;
        self.report.output.print_report(&report)
    }
}

fn format_url(bucket: &str, key: &str) -> String {
    format!("s3://{bucket}/{}", escape_controls(key))
}

impl Report for WithdrawalReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let state = match (self.withdrawn, self.is_absent) {
            (true, false) => "withdrawn",
            (false, false) => "readable",
            (true, true) => "absent, and stays withdrawn if it returns with an unreconciled volume",
            (false, true) => "absent, and no longer withdrawn",
        };
        writeln!(
            output,
            "{} is {state}",
            format_url(&self.name.bucket, &self.name.key)
        )?;
        for FileName { bucket, key } in &self.copies {
            writeln!(
                output,
                "Its copy {} is still readable",
                format_url(bucket, key)
            )?;
        }
        for name in &self.unconfirmed_gateways {
            writeln!(
                output,
                "Gateway {name} has not confirmed this, and obeys it within its access_cache_ttl"
            )?;
        }
        Ok(())
    }
}

#[derive(Args)]
pub struct SupersedeArguments {
    /// The file that time queries no longer serve
    #[arg(value_name = "s3://BUCKET/OLD")]
    old: ObjectUrl,
    /// The stored file of the same bucket that replaces it
    #[arg(value_name = "s3://BUCKET/NEW")]
    new: ObjectUrl,
    #[command(flatten)]
    report: ReportArguments,
}

impl SupersedeArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        self.report
            .output
            .print_report(&supersede_file(&client, &self.old, &self.new).await?)
    }
}

pub(super) async fn supersede_file(
    client: &Client,
    old: &ObjectUrl,
    new: &ObjectUrl,
) -> anyhow::Result<SupersessionCommand> {
    ensure!(
        old.bucket == new.bucket,
        "{old} and {new} must be in the same bucket"
    );
    let command = SupersessionCommand {
        bucket: old.bucket.clone(),
        old_key: old.key.clone(),
        new_key: new.key.clone(),
    };
    Ok(client.post_command("supersession", &command).await?)
}

impl Report for SupersessionCommand {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let [old, new] = [&self.old_key, &self.new_key].map(|key| format_url(&self.bucket, key));
        writeln!(output, "{new} replaces {old} in time queries")
    }
}
