//! `clast find`. It prints page by page, so its memory does not depend on the number of files.

use std::io::{self, Write};

use clap::Args;
use clast_waveform::time_ranges::{FoundFile, RangeReport};
use futures::stream;

use crate::operator::parse_bucket;
use crate::output::{Report, ReportArguments, escape_controls};

#[derive(Args)]
pub struct FindArguments {
    /// BUCKET or s3://BUCKET
    #[arg(value_parser = parse_bucket)]
    bucket: String,
    /// Comma-separated sources, with the wildcards * and ?
    #[arg(long, value_name = "PATTERNS", default_value = "*")]
    source: String,
    /// Omit the files that end before this time, such as 2026-03-01T12:00:00
    #[arg(long, value_name = "TIME")]
    start: Option<String>,
    /// Omit the files that start after this time
    #[arg(long, value_name = "TIME")]
    end: Option<String>,
    /// Answer from the files that were served at this past time
    #[arg(long, value_name = "TIME")]
    asof: Option<String>,
    #[command(flatten)]
    report: ReportArguments,
}

impl FindArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let fetch_page = async |cursor: Option<String>| {
            let mut query = vec![
                ("bucket", &*self.bucket),
                ("source", &self.source),
                ("limit", "10000"),
            ];
            let options = [
                ("start", &self.start),
                ("end", &self.end),
                ("asof", &self.asof),
                ("cursor", &cursor),
            ];
            query.extend(
                (options.into_iter()).filter_map(|(name, value)| Some((name, value.as_deref()?))),
            );
            client
                .get_report::<RangeReport>("time-ranges", &query)
                .await
        };
        // The state is `None` after the last page, and otherwise holds the optional cursor.
        let pages = stream::try_unfold(Some(None), async |state| {
            let Some(cursor) = state else { return Ok(None) };
            let page = fetch_page(cursor).await?;
            Ok(Some((page.files, page.next_cursor.map(Some))))
        });
        self.report.output.print_pages(pages).await
    }
}

impl Report for FoundFile {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let Self {
            key,
            size,
            source,
            start,
            end,
        } = self;
        let (source, key) = (escape_controls(source), escape_controls(key));
        writeln!(output, "{start}  {end}  {size:>13}  {source}  {key}")
    }
}
