//! `clast fragment export`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use clast_client::{Client, ClientError, Request};
use clast_codec::Hash;
use clast_node::fragment::Fragment;
use futures::StreamExt;
use http::Method;
use serde::Serialize;

use crate::files::ObjectUrl;
use crate::output::{Report, ReportArguments, escape_controls};
use crate::private_file::write_private_file;

const CONCURRENT_REQUEST_COUNT: usize = 16;

#[derive(Args)]
pub struct ExportArguments {
    /// The stored file
    #[arg(value_name = "s3://BUCKET/KEY")]
    url: ObjectUrl,
    /// Index of the chunk within the file, from 0
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    chunk: usize,
    /// Directory for the files chunk-INDEX-slot-SLOT.fragment. It is created if necessary
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Default, Serialize)]
struct ExportReport {
    chunk_hash: Option<Hash>,
    files: Vec<PathBuf>,
    skipped_slots: Vec<SkippedSlot>,
}

#[derive(Serialize)]
struct SkippedSlot {
    slot: usize,
    reason: String,
}

impl ExportArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let slot_count = self.url.fetch_stat(&client).await?.profile.slot_count();
        let mut responses = futures::stream::iter(0..slot_count)
            .map(|slot| self.fetch_file(&client, slot))
            .buffered(CONCURRENT_REQUEST_COUNT)
            .enumerate();
        let mut report = ExportReport::default();
        while let Some((slot, response)) = responses.next().await {
            match response {
                Ok(contents) => {
                    let fragment = Fragment::parse_file(&contents)?;
                    report.chunk_hash = Some(fragment.record().identity().chunk_hash);
                    report.files.push(self.write_file(slot, &contents)?);
                }
                Err(ClientError::Status { code, message, .. }) if code == "NoSuchResource" => {
                    report.skipped_slots.push(SkippedSlot {
                        slot,
                        reason: message,
                    });
                }
                Err(error) => return Err(error).context(format!("cannot export {}", self.url)),
            }
        }
        self.report.output.print_report(&report)?;
        ensure!(
            !report.files.is_empty(),
            "no slot supplied a valid fragment"
        );
        Ok(())
    }

    async fn fetch_file(&self, client: &Client, slot: usize) -> Result<bytes::Bytes, ClientError> {
        let query: [(_, &str); 4] = [
            ("bucket", &self.url.bucket),
            ("key", &self.url.key),
            ("chunk", &self.chunk.to_string()),
            ("slot", &slot.to_string()),
        ];
        let request = Request::for_admin(Method::GET, "fragment", &query);
        Ok(client.send_request(&request).await?.into_body())
    }

    /// The file names do not identify the object, so an earlier export of another is protected.
    fn write_file(&self, slot: usize, contents: &[u8]) -> anyhow::Result<PathBuf> {
        let directory = &self.output_directory;
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let path = directory.join(format!("chunk-{}-slot-{slot:02}.fragment", self.chunk));
        ensure!(
            !std::fs::read(&path).is_ok_and(|existing| existing != contents),
            "{} exists with other contents; choose another --output-dir",
            path.display()
        );
        write_private_file(&path, contents)?;
        Ok(path)
    }
}

impl Report for ExportReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        for SkippedSlot { slot, reason } in &self.skipped_slots {
            writeln!(output, "Skipped slot {slot}: {}", escape_controls(reason))?;
        }
        if let Some(hash) = self.chunk_hash {
            let count = self.files.len();
            writeln!(
                output,
                "Exported {count} fragments of the chunk with hash {hash}."
            )?;
        }
        Ok(())
    }
}
