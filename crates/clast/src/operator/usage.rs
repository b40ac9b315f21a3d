//! `clast usage` and `clast du`.

use std::io::{self, Write};

use bytesize::ByteSize;
use clap::Args;
use clast_gateway::usage::{BucketSizeReport, UsageRow};

use super::parse_bucket;
use crate::output::{Report, ReportArguments, escape_controls};

#[derive(Args)]
pub struct UsageArguments {
    /// The first day, as YYYY-MM-DD in UTC [default: the first day of the month of --to]
    #[arg(long, value_name = "DATE")]
    from: Option<String>,
    /// The last day, which is included [default: today]
    #[arg(long, value_name = "DATE")]
    to: Option<String>,
    /// Print CSV
    #[arg(long, help_heading = "Output", conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    report: ReportArguments,
}

impl UsageArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let query = Vec::from_iter(
            [("from", &self.from), ("to", &self.to)]
                .into_iter()
                .filter_map(|(name, date)| Some((name, date.as_deref()?))),
        );
        let client = self.report.connection.create_client()?;
        let rows: Vec<UsageRow> = client.get_report("usage", &query).await?;
        if self.csv {
            return Ok(write_csv(&rows, &mut io::stdout().lock())?);
        }
        self.report.output.print_report(&rows)
    }
}

fn write_csv(rows: &[UsageRow], output: &mut dyn Write) -> io::Result<()> {
    writeln!(
        output,
        "access_key,description,service,bucket,network,request_count,read_bytes,written_bytes"
    )?;
    rows.iter().try_for_each(|row| {
        let text_fields = [
            row.access_key.as_deref().unwrap_or_default(),
            &row.description,
            get_service(row),
            row.bucket.as_deref().unwrap_or_default(),
            row.network.as_deref().unwrap_or_default(),
        ];
        writeln!(
            output,
            "{},{},{},{}",
            text_fields.map(quote_csv_text).join(","),
            row.counts.request_count,
            row.counts.read_bytes,
            row.counts.written_bytes
        )
    })
}

/// A spreadsheet evaluates even a quoted field that starts like a formula, but not after an apostrophe.
fn quote_csv_text(text: &str) -> String {
    let text = escape_controls(text).replace('"', "\"\"");
    let is_formula = text.trim_start().starts_with(['=', '+', '-', '@']);
    format!("\"{}{text}\"", if is_formula { "'" } else { "" })
}

fn get_service(row: &UsageRow) -> &'static str {
    if row.network.is_some() { "fdsn" } else { "s3" }
}

impl Report for Vec<UsageRow> {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(
            output,
            "ACCESS KEY\tSERVICE\tBUCKET\tNETWORK\tREQUESTS\tREAD\tWRITTEN\tDESCRIPTION"
        )?;
        self.iter().try_for_each(|row| {
            let network = row.network.as_deref().filter(|code| !code.is_empty());
            writeln!(
                output,
                "{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}",
                escape_controls(row.access_key.as_deref().unwrap_or("(anonymous)")),
                get_service(row),
                row.bucket.as_deref().unwrap_or("-"),
                escape_controls(network.unwrap_or("-")),
                row.counts.request_count,
                ByteSize(row.counts.read_bytes),
                ByteSize(row.counts.written_bytes),
                escape_controls(&row.description)
            )
        })
    }
}

#[derive(Args)]
pub struct SizeArguments {
    /// BUCKET or s3://BUCKET [default: every bucket that the key may read]
    #[arg(value_parser = parse_bucket)]
    bucket: Option<String>,
    #[command(flatten)]
    report: ReportArguments,
}

impl SizeArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let query = self.bucket.as_deref().map(|bucket| ("bucket", bucket));
        let client = self.report.connection.create_client()?;
        let sizes: Vec<BucketSizeReport> =
            client.get_report("buckets/sizes", query.as_slice()).await?;
        self.report.output.print_report(&sizes)
    }
}

impl Report for Vec<BucketSizeReport> {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(output, "SIZE\tOBJECTS\tBUCKET")?;
        for BucketSizeReport { bucket, totals, .. } in self {
            writeln!(
                output,
                "{}\t{}\ts3://{bucket}",
                ByteSize(totals.size),
                totals.object_count
            )?;
        }
        if self.iter().any(|report| !report.is_complete) {
            writeln!(
                output,
                "\nThese are lower bounds: the files of earlier releases are still being counted."
            )?;
        }
        Ok(())
    }
}
