//! `clast stat`.

use std::io::{self, Write};

use bytesize::ByteSize;
use clap::Args;
use clast_gateway::status::StatReport;

use super::ObjectUrl;
use crate::output::{Report, ReportArguments};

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
        let stat = self
            .url
            .fetch_stat(&self.report.connection.create_client()?)
            .await?;
        self.report.output.print_report(&stat)
    }
}

impl Report for StatReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let parts: Vec<_> = self
            .part_sizes
            .chunk_by(PartialEq::eq)
            .map(|run| format!("{} x {}", run.len(), run[0]))
            .collect();
        let volumes: Vec<_> = self.volumes.iter().map(ToString::to_string).collect();
        writeln!(output, "Size\t{} ({})", self.size, ByteSize(self.size))?;
        writeln!(output, "Created\t{}", self.created_at)?;
        writeln!(output, "Content hash\t{}", self.content_hash)?;
        writeln!(output, "CRC-64/NVME\t{}", self.crc64nvme)?;
        writeln!(output, "ETag\t{}", self.etag)?;
        writeln!(output, "Part sizes\t{}", parts.join(", "))?;
        writeln!(output, "Volumes\t{}", volumes.join(", "))
    }
}
