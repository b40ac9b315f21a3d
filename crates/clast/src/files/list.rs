//! `clast ls`. It prints page by page, so its memory does not depend on the number of files.

use std::io::{self, Write};

use clap::Args;
use clast_client::ObjectEntry;
use futures::TryStreamExt;

use super::ObjectUrl;
use crate::output::{Report, ReportArguments, escape_controls};

#[derive(Args)]
pub struct ListArguments {
    /// The bucket and the start of the keys to list
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    url: ObjectUrl,
    #[command(flatten)]
    report: ReportArguments,
}

impl ListArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let pages = client.list_pages(&self.url.bucket, &self.url.key);
        self.report.output.print_pages(pages.err_into()).await
    }
}

impl Report for ObjectEntry {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(
            output,
            "{}  {:>13}  {}",
            self.last_modified,
            self.size,
            escape_controls(&self.key)
        )
    }
}
