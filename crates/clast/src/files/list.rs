//! `clast ls`. It prints page by page, so its memory does not depend on the number of files.

use std::collections::BTreeMap;
use std::io::{self, Write};

use clap::Args;
use clast_client::{Client, ObjectEntry};
use futures::TryStreamExt;
use serde::Serialize;

use crate::object_url::ObjectUrl;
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
        let pages = pages
            .err_into()
            .and_then(|page| add_successors(&client, &self.url.bucket, page));
        self.report.output.print_pages(pages).await
    }
}

#[derive(Serialize)]
struct ListedFile {
    #[serde(flatten)]
    entry: ObjectEntry,
    #[serde(skip_serializing_if = "Option::is_none")]
    superseded_by: Option<String>,
}

async fn add_successors(
    client: &Client,
    bucket: &str,
    page: Vec<ObjectEntry>,
) -> anyhow::Result<Vec<ListedFile>> {
    let mut successors = BTreeMap::<String, String>::new();
    if let Some((first, last)) = page.first().zip(page.last()) {
        let query = [
            ("bucket", bucket),
            ("first", &first.key),
            ("last", &last.key),
        ];
        match client.get_report("supersession", &query).await {
            Err(error) if error.is_retryable() => return Err(error.into()),
            // Older gateways and other S3 servers have no such report.
            result => successors = result.unwrap_or_default(),
        }
    }
    Ok(Vec::from_iter(page.into_iter().map(|entry| ListedFile {
        superseded_by: successors.remove(&entry.key),
        entry,
    })))
}

impl Report for ListedFile {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let ObjectEntry {
            last_modified,
            size,
            key,
            ..
        } = &self.entry;
        write!(
            output,
            "{last_modified}  {size:>13}  {}",
            escape_controls(key)
        )?;
        if let Some(successor) = &self.superseded_by {
            write!(output, "  (superseded by {})", escape_controls(successor))?;
        }
        writeln!(output)
    }
}
