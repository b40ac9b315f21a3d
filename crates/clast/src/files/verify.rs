//! `clast verify`: compares local files with stored ones, and checks that the latter are readable.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{bail, ensure};
use clap::Args;
use clast_codec::Hash;
use http::StatusCode;
use serde::Serialize;

use super::comparison::{ComparisonScope, FileState, compare_files};
use super::content_hash::has_same_content;
use super::local::SelectionArguments;
use super::transfer::TransferArguments;
use crate::object_url::ObjectUrl;
use crate::output::Report;

#[derive(Args)]
pub struct VerifyArguments {
    /// The local file, or a directory whose files are verified recursively
    file: PathBuf,
    /// The key, or a prefix if it ends with a slash or FILE is a directory
    #[arg(value_name = "s3://BUCKET/KEY")]
    url: ObjectUrl,
    #[command(flatten)]
    selection: SelectionArguments,
    #[command(flatten)]
    transfer: TransferArguments,
}

#[derive(Serialize)]
struct VerifyReport {
    matches: bool,
    content_hash: Hash,
    readable: bool,
    /// Whether the stored file has its full redundancy (P1).
    durable: bool,
}

impl Report for VerifyReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let verdict = if self.matches {
            "matches"
        } else {
            "does not match"
        };
        writeln!(
            output,
            "The file {verdict} content hash {}.",
            self.content_hash
        )?;
        let condition = match (self.readable, self.durable) {
            (true, true) => "is readable and has its full redundancy",
            (true, false) => {
                "is readable, but has reduced redundancy until a repair or `clast put` restores it"
            }
            (false, _) => "cannot be read",
        };
        writeln!(output, "The stored file {condition}.")
    }
}

impl VerifyArguments {
    pub async fn run(mut self) -> anyhow::Result<()> {
        let client = self.transfer.report.connection.create_client()?;
        let mut entries = self.selection.list_files(&self.file, &self.url)?;
        ensure!(!entries.is_empty(), "{:?} has no file to verify", self.file);
        if self.file.is_dir() {
            let (scope, states) = (
                ComparisonScope::StoredChunks,
                [FileState::Identical, FileState::Degraded],
            );
            return compare_files(&self.transfer, &client, &self.url, &entries, scope, &states)
                .await;
        }
        self.url = entries.remove(0)?.url;
        let stat = self.url.fetch_stat(&client).await?;
        let (matches, inspection) = tokio::try_join!(
            has_same_content(&self.file, &stat),
            self.url.inspect_chunks(&client)
        )?;
        // An administrator gets the reports of a withdrawn key, but not its bytes.
        let is_withdrawn = match client
            .get_object_size(&self.url.bucket, &self.url.key)
            .await
        {
            Err(error) if error.status() == Some(StatusCode::FORBIDDEN) => true,
            result => result.map(|_| false)?,
        };
        self.transfer.report.output.print_report(&VerifyReport {
            matches,
            content_hash: stat.content_hash,
            readable: inspection.read_error.is_none() && !is_withdrawn,
            durable: inspection.durable,
        })?;
        ensure!(matches, "{:?} differs from {}", self.file, self.url);
        ensure!(
            !is_withdrawn,
            "{} is withdrawn, so every read gets 403",
            self.url
        );
        if let Some(cause) = inspection.read_error {
            bail!(
                "{} is unreadable: {cause}. Keep {:?}, and restore the key with `clast put`",
                self.url,
                self.file
            );
        }
        Ok(())
    }
}
