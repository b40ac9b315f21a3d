//! Reports as aligned text or JSON.

use std::io::{self, Write};
use std::ops::Range;

use clap::Args;
use futures::{Stream, TryStreamExt};
use serde::ser::{SerializeSeq, Serializer};
use serde::{Serialize, de::DeserializeOwned};
use tabwriter::TabWriter;

use crate::connection::ConnectionArguments;

/// A result that a command prints.
pub trait Report: Serialize {
    /// Writes the text form. Tabs separate columns, which the caller aligns.
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()>;
}

#[derive(Args)]
pub struct OutputArguments {
    /// Print JSON
    #[arg(long, help_heading = "Output")]
    pub json: bool,
}

impl OutputArguments {
    /// Prints `report` on standard output.
    pub fn print_report(&self, report: &impl Report) -> anyhow::Result<()> {
        if self.json {
            writeln!(io::stdout(), "{}", serde_json::to_string_pretty(report)?)?;
        } else {
            let mut output = TabWriter::new(io::stdout());
            report.write_text(&mut output)?;
            output.flush()?;
        }
        Ok(())
    }

    /// Prints one list page by page, so that memory does not depend on its length.
    pub async fn print_pages<T: Report>(
        &self,
        pages: impl Stream<Item = anyhow::Result<Vec<T>>>,
    ) -> anyhow::Result<()> {
        let (mut output, mut pages) = (io::BufWriter::new(io::stdout()), Box::pin(pages));
        if self.json {
            let mut serializer = serde_json::Serializer::pretty(&mut output);
            let mut list = serializer.serialize_seq(None)?;
            while let Some(page) = pages.try_next().await? {
                page.iter()
                    .try_for_each(|entry| list.serialize_element(entry))?;
            }
            list.end()?;
            writeln!(output)?;
        } else {
            while let Some(page) = pages.try_next().await? {
                page.iter()
                    .try_for_each(|entry| entry.write_text(&mut output))?;
            }
        }
        Ok(output.flush()?)
    }
}

/// The options of a command that contacts a cluster and prints a report.
#[derive(Args)]
pub struct ReportArguments {
    #[command(flatten)]
    pub output: OutputArguments,
    #[command(flatten)]
    pub connection: ConnectionArguments,
}

impl ReportArguments {
    /// Fetches the admin report at `path` and prints it.
    pub async fn show_report<T: Report + DeserializeOwned>(
        &self,
        path: &str,
    ) -> anyhow::Result<()> {
        let report: T = self
            .connection
            .create_client()?
            .get_report(path, &[])
            .await?;
        self.output.print_report(&report)
    }
}

/// Writes an indented line for each of the nonempty `ranges`. Both ends are inclusive, as in `get --range`.
pub fn write_byte_ranges(ranges: &[Range<u64>], output: &mut dyn Write) -> io::Result<()> {
    (ranges.iter())
        .try_for_each(|range| writeln!(output, "  bytes {}-{}", range.start, range.end - 1))
}

/// Escapes control characters, so that `text` cannot add lines or terminal commands to a report.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}
