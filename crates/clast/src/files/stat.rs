//! `clast stat`.

use std::io::{self, Write};

use bytesize::ByteSize;
use clap::Args;
use clast_gateway::status::StatReport;
use clast_metadata::TimeRange;
use clast_mseed::Time;
use clast_waveform::IndexReport;
use serde::Serialize;

use crate::object_url::ObjectUrl;
use crate::output::{Report, ReportArguments, escape_controls};
use crate::waveform_service::{WaveformService, fetch_index};

#[derive(Args)]
pub struct StatArguments {
    /// The stored file
    #[arg(value_name = "s3://BUCKET/KEY")]
    url: ObjectUrl,
    #[command(flatten)]
    report: ReportArguments,
}

impl StatArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let stat = self.url.fetch_stat(&client).await?;
        // The volumes of a file matter most when they, and so its index, cannot be read.
        let index = fetch_index(&client, &self.url).await;
        let waveform_index = index
            .inspect_err(|error| eprintln!("warning: cannot read the time index: {error}"))
            .ok();
        let waveform_service = match &waveform_index {
            Some(index) if index.record_count > 0 => {
                WaveformService::fetch_or_warn(&client, &self.url.bucket).await
            }
            _ => None,
        };
        self.report.output.print_report(&FileReport {
            stat,
            waveform_index,
            waveform_service,
        })
    }
}

#[derive(Serialize)]
struct FileReport {
    #[serde(flatten)]
    stat: StatReport,
    waveform_index: Option<IndexReport>,
    /// Present if the file has miniSEED records.
    waveform_service: Option<WaveformService>,
}

impl Report for FileReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        self.stat.write_text(output)?;
        if let Some(service) = &self.waveform_service {
            service.write_text(output)?;
        }
        self.waveform_index
            .iter()
            .try_for_each(|index| index.write_text(output))
    }
}

impl Report for StatReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let parts: Vec<_> = self
            .part_sizes
            .chunk_by(PartialEq::eq)
            .map(|run| format!("{} x {}", run.len(), run[0]))
            .collect();
        let stripes: Vec<_> = self
            .stripes
            .chunk_by(|left, right| left.depth() == right.depth())
            .map(|group| format!("{} of depth {}", group.len(), group[0].depth()))
            .collect();
        let volumes: Vec<_> = self.volumes.iter().map(ToString::to_string).collect();
        writeln!(output, "Size\t{} ({})", self.size, ByteSize(self.size))?;
        writeln!(output, "Created\t{}", self.created_at)?;
        writeln!(output, "Content hash\t{}", self.content_hash)?;
        writeln!(output, "CRC-64/NVME\t{}", self.crc64nvme)?;
        writeln!(output, "ETag\t{}", self.etag)?;
        for (name, value) in &self.tags {
            writeln!(
                output,
                "Tag\t{}",
                escape_controls(&format!("{name}={value}"))
            )?;
        }
        if let Some(TimeRange { source, start, end }) = &self.time_range {
            let (source, start, end) = (escape_controls(source), Time(*start), Time(*end));
            writeln!(output, "Time range\t{source} from {start} to {end}")?;
        }
        writeln!(output, "Part sizes\t{}", parts.join(", "))?;
        writeln!(output, "Stripes\t{}", stripes.join(", "))?;
        writeln!(output, "Volumes\t{}", volumes.join(", "))
    }
}
