//! What commands say about where the miniSEED of a bucket is served.

use std::fmt;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use clast_client::{Client, ClientError};
use clast_metadata::WaveformMark;
use clast_waveform::{CorrectionReport, IndexReport, MarkReport, format_base_path};
use serde::Serialize;
use tokio::sync::OnceCell;

use crate::object_url::ObjectUrl;
use crate::output::Report;

/// The admin API resource that shows and sets the mark of a bucket.
pub const MARK_PATH: &str = "buckets/waveforms";

/// Where the miniSEED of one bucket is served.
#[derive(Serialize)]
pub struct WaveformService {
    #[serde(flatten)]
    pub report: MarkReport,
    /// The FDSN base URL that serves this bucket alone.
    pub base_url: String,
}

impl WaveformService {
    pub fn new(client: &Client, report: MarkReport) -> Self {
        let base_url = client.config().endpoint.clone() + &format_base_path(&report.bucket);
        Self { report, base_url }
    }

    pub async fn fetch(client: &Client, bucket: &str) -> Result<Self, ClientError> {
        let report = client.get_report(MARK_PATH, &[("bucket", bucket)]).await?;
        Ok(Self::new(client, report))
    }

    /// Like [`Self::fetch`], for a command that succeeds without the answer.
    pub async fn fetch_or_warn(client: &Client, bucket: &str) -> Option<Self> {
        Self::fetch(client, bucket)
            .await
            .inspect_err(warn_of_unknown_marks)
            .ok()
    }
}

pub fn describe_mark(mark: WaveformMark) -> &'static str {
    match mark {
        WaveformMark::On => "served at /fdsnws/",
        WaveformMark::Unreviewed => "served at /fdsnws/ (unreviewed)",
        WaveformMark::Off => "not served at /fdsnws/",
        WaveformMark::Suspended => "not served at /fdsnws/ (mark suspended by a recovery)",
        WaveformMark::Unknown => "not served at /fdsnws/ (mark unknown after a recovery)",
    }
}

impl fmt::Display for WaveformService {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bucket = &self.report.bucket;
        write!(
            formatter,
            "miniSEED in bucket {bucket} is {}",
            describe_mark(self.report.mark)
        )?;
        if !self.report.waveforms {
            write!(
                formatter,
                " until an administrator runs `clast bucket waveforms {bucket} on`"
            )?;
        }
        Ok(())
    }
}

impl Report for WaveformService {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(output, "FDSN\t{self}")?;
        writeln!(output, "Bucket's base URL\t{}", self.base_url)
    }
}

pub fn warn_of_unknown_marks(error: &ClientError) {
    eprintln!("warning: cannot determine whether miniSEED is served at /fdsnws/: {error}");
}

/// Finds out whether the files of one upload put miniSEED into an unmarked bucket.
#[derive(Default)]
pub struct UnservedDetector {
    service: OnceCell<Option<WaveformService>>,
    has_records: AtomicBool,
}

impl UnservedDetector {
    /// Examines a stored file. This takes a request only until the answer is known.
    pub async fn examine_file(&self, client: &Client, url: &ObjectUrl) {
        let fetch_service = || WaveformService::fetch_or_warn(client, &url.bucket);
        if let Some(service) = self.service.get_or_init(fetch_service).await
            && !service.report.waveforms
            && !self.has_records.load(Ordering::Relaxed)
        {
            // A file whose index cannot be read may have records.
            let is_empty = fetch_index(client, url)
                .await
                .is_ok_and(|index| index.record_count == 0);
            self.has_records.fetch_or(!is_empty, Ordering::Relaxed);
        }
    }

    pub fn print_warning(self) {
        if let Some(Some(service)) = self.service.get()
            && self.has_records.into_inner()
        {
            eprintln!(
                "warning: {service}; the bucket's own FDSN base URL is {}",
                service.base_url
            );
        }
    }
}

pub async fn fetch_index(client: &Client, url: &ObjectUrl) -> Result<IndexReport, ClientError> {
    let query = [("bucket", &*url.bucket), ("key", &url.key)];
    client.get_report("waveforms/index", &query).await
}

/// A gateway of an earlier release ignores `only`, and so needs a readable index.
pub async fn fetch_corrections(
    client: &Client,
    url: &ObjectUrl,
) -> Result<CorrectionReport, ClientError> {
    let query = [
        ("bucket", &*url.bucket),
        ("key", &url.key),
        ("only", "corrections"),
    ];
    client.get_report("waveforms/index", &query).await
}
