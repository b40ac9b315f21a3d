//! `clast ls`. It prints page by page, so its memory does not depend on the number of files.

use std::io::{BufWriter, Write};

use clap::Args;
use clast_client::ObjectEntry;
use futures::TryStreamExt;
use serde::ser::{SerializeSeq, Serializer};

use super::ObjectUrl;
use crate::output::{ReportArguments, escape_controls};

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
        let mut output = BufWriter::new(std::io::stdout());
        if self.report.output.json {
            let mut serializer = serde_json::Serializer::pretty(&mut output);
            let mut list = serializer.serialize_seq(None)?;
            self.visit_entries(|entry| Ok(list.serialize_element(entry)?))
                .await?;
            list.end()?;
            writeln!(output)?;
        } else {
            self.visit_entries(|entry| {
                writeln!(
                    output,
                    "{}  {:>13}  {}",
                    entry.last_modified,
                    entry.size,
                    escape_controls(&entry.key)
                )
            })
            .await?;
        }
        Ok(output.flush()?)
    }

    async fn visit_entries(
        &self,
        mut visit: impl FnMut(&ObjectEntry) -> std::io::Result<()>,
    ) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let mut pages = std::pin::pin!(client.list_pages(&self.url.bucket, &self.url.key));
        while let Some(entries) = pages.try_next().await? {
            entries.iter().try_for_each(&mut visit)?;
        }
        Ok(())
    }
}
