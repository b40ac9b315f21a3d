//! `clast fragment export`.

use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use clast_client::{Client, ClientError, Request};
use clast_codec::Hash;
use clast_planner::stripe::StripeGeometry;
use clast_protocol::fragment::{Fragment, StripeDescriptor};
use futures::StreamExt;
use http::Method;
use serde::Serialize;

use super::describe_stripe;
use crate::object_url::ObjectUrl;
use crate::output::{Report, ReportArguments, escape_controls};
use crate::private_file::write_private_file;

const CONCURRENT_REQUEST_COUNT: usize = 16;

#[derive(Args)]
pub struct ExportArguments {
    /// The stored file
    #[arg(value_name = "s3://BUCKET/KEY")]
    url: ObjectUrl,
    /// Index of the stripe within the file, from 0. `clast stat` counts the stripes
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    stripe: usize,
    /// Export only the chunk with this index within the file, from 0
    #[arg(long, value_name = "INDEX", conflicts_with = "stripe")]
    chunk: Option<usize>,
    /// Directory for the files chunk-INDEX-slot-SLOT.fragment. It is created if necessary
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Default, Serialize)]
struct ExportReport {
    /// Of the first exported chunk.
    chunk_hash: Option<Hash>,
    /// `None` for a plain stripe.
    stripe: Option<StripeDescriptor>,
    files: Vec<PathBuf>,
    skipped_slots: Vec<SkippedSlot>,
}

#[derive(Serialize)]
struct SkippedSlot {
    chunk: usize,
    slot: usize,
    reason: String,
}

impl ExportArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let stat = self.url.fetch_stat(&client).await?;
        let slot_count = stat.profile.get_max_slot_count();
        let fragments = (self.select_chunks(&stat.stripes)?)
            .flat_map(|chunk| (0..slot_count).map(move |slot| (chunk, slot)));
        let mut responses = futures::stream::iter(fragments.clone())
            .map(|(chunk, slot)| self.fetch_file(&client, chunk, slot))
            .buffered(CONCURRENT_REQUEST_COUNT)
            .zip(futures::stream::iter(fragments));
        let mut report = ExportReport::default();
        while let Some((response, (chunk, slot))) = responses.next().await {
            match response {
                Ok(contents) => {
                    let fragment = Fragment::parse_file(&contents)?;
                    report
                        .chunk_hash
                        .get_or_insert(fragment.record().identity().chunk_hash);
                    report.stripe = fragment.get_stripe();
                    report.files.push(self.write_file(chunk, slot, &contents)?);
                }
                // The volume of this chunk has a smaller layout.
                Err(ClientError::Status { code, .. }) if code == "NoSuchSlot" => {}
                Err(ClientError::Status { code, message, .. }) if code == "NoSuchResource" => {
                    report.skipped_slots.push(SkippedSlot {
                        chunk,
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

    /// Returns the indices of the chunks to export.
    fn select_chunks(&self, stripes: &[StripeGeometry]) -> anyhow::Result<RangeInclusive<usize>> {
        let (index, count) = (self.stripe, stripes.len());
        if let Some(chunk) = self.chunk {
            return Ok(chunk..=chunk);
        }
        ensure!(
            index < count,
            "--stripe is {index}, but {} has {count} stripes",
            self.url
        );
        let first_chunk: usize = stripes[..index].iter().map(|stripe| stripe.depth()).sum();
        Ok(first_chunk..=first_chunk + stripes[index].depth() - 1)
    }

    async fn fetch_file(
        &self,
        client: &Client,
        chunk: usize,
        slot: usize,
    ) -> Result<bytes::Bytes, ClientError> {
        let query: [(_, &str); 4] = [
            ("bucket", &self.url.bucket),
            ("key", &self.url.key),
            ("chunk", &chunk.to_string()),
            ("slot", &slot.to_string()),
        ];
        let request = Request::for_admin(Method::GET, "fragment", &query);
        Ok(client.send_request(&request).await?.into_body())
    }

    /// The file names do not identify the object, so an earlier export of another is protected.
    fn write_file(&self, chunk: usize, slot: usize, contents: &[u8]) -> anyhow::Result<PathBuf> {
        let directory = &self.output_directory;
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let path = directory.join(format!("chunk-{chunk}-slot-{slot:02}.fragment"));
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
        for SkippedSlot {
            chunk,
            slot,
            reason,
        } in &self.skipped_slots
        {
            let reason = escape_controls(reason);
            writeln!(output, "Skipped slot {slot} of chunk {chunk}: {reason}")?;
        }
        let count = self.files.len();
        if let Some(stripe) = &self.stripe {
            writeln!(
                output,
                "Exported {count} fragments of the stripe with {}.",
                describe_stripe(stripe)
            )?;
        } else if let Some(hash) = self.chunk_hash {
            writeln!(
                output,
                "Exported {count} fragments of the chunk with hash {hash}."
            )?;
        }
        Ok(())
    }
}
