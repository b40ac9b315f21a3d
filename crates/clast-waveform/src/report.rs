//! What `stat` says about a file's time index, and the exclusion of a file from queries.

use clast_metadata::{Correction, Manifest};
use clast_mseed::{Directory, DirectoryEntry, FileIndex, IndexVersion, SkippedRange};
use clast_objects::ObjectError;
use serde::{Deserialize, Serialize};

use crate::Waveforms;
use crate::attachment::{convert_format_error, read_directory};

/// The summary of a file's time index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexReport {
    /// The version of the parsing rules, if the file has an index.
    pub index_version: Option<u8>,
    /// Where the file is served.
    #[serde(flatten)]
    pub state: CorrectionReport,
    /// The number of valid miniSEED records.
    pub record_count: u64,
    /// Their total length.
    pub indexed_bytes: u64,
    /// The length of the rest of the file.
    pub skipped_bytes: u64,
    /// The length of the stored index, without its catalog rows.
    pub index_size: u64,
    /// One entry for each channel and quality.
    pub channels: Vec<ChannelReport>,
    /// The first ranges that were not indexed.
    pub skipped: Vec<SkippedReport>,
}

/// The part of an [`IndexReport`] that needs only the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CorrectionReport {
    /// Whether the file is hidden from time queries.
    pub excluded: bool,
    /// The key that replaces the file in time queries.
    #[serde(default)]
    pub superseded_by: Option<String>,
    /// Whether the file is closed to all reads.
    #[serde(default)]
    pub withdrawn: bool,
    /// The recorded changes of these three fields, oldest first.
    #[serde(default)]
    pub corrections: Vec<Correction>,
}

/// The samples of one channel and quality in a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChannelReport {
    /// `NET.STA.LOC.CHA`.
    pub channel: String,
    /// R, D, Q or M.
    pub quality: char,
    /// The time of the first sample.
    pub start: String,
    /// The time of the last sample.
    pub end: String,
}

/// Bytes that were not indexed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkippedReport {
    /// The offset in the file.
    pub offset: u64,
    /// The number of bytes.
    pub length: u64,
    /// What was found at `offset`.
    pub reason: String,
}

/// Hides a file from time queries, or shows it again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExclusionCommand {
    /// The bucket name.
    pub bucket: String,
    /// The object key.
    pub key: String,
    /// Whether the file is hidden.
    pub excluded: bool,
}

impl Waveforms {
    /// Reports the corrections of the key of `manifest`, even if its index is unreadable.
    pub async fn describe_corrections(
        &self,
        manifest: &Manifest,
    ) -> Result<CorrectionReport, ObjectError> {
        let Manifest { bucket, key, .. } = manifest;
        let exclusion = self.cluster.metadata.get_exclusion(bucket, key).await?;
        Ok(CorrectionReport {
            excluded: exclusion.is_excluded,
            superseded_by: exclusion.get_successor().map(str::to_owned),
            withdrawn: self.objects.is_withdrawn(bucket, key),
            corrections: exclusion.history,
        })
    }

    /// Summarizes the time index of `manifest`.
    pub async fn describe_index(&self, manifest: &Manifest) -> Result<IndexReport, ObjectError> {
        let directory = read_directory(&self.reader, manifest).await?;
        let directory = directory
            .as_deref()
            .map(Directory::decode)
            .transpose()
            .map_err(convert_format_error)?;
        let index_version = directory.as_ref().map(|directory| directory.version as u8);
        let Directory {
            summary, entries, ..
        } = directory.unwrap_or_else(|| Directory {
            version: IndexVersion::LATEST,
            summary: FileIndex::from_unrecognized(manifest.size).summary,
            entries: Vec::new(),
        });
        Ok(IndexReport {
            index_version,
            state: self.describe_corrections(manifest).await?,
            record_count: summary.record_count,
            indexed_bytes: summary.record_bytes,
            skipped_bytes: manifest.size - summary.record_bytes,
            index_size: manifest
                .attachments
                .iter()
                .map(|attachment| attachment.get_size())
                .sum(),
            channels: entries
                .iter()
                .filter_map(|(entry, _)| describe_series(entry))
                .collect(),
            skipped: summary.skipped.iter().map(describe_skipped_range).collect(),
        })
    }
}

fn describe_series(entry: &DirectoryEntry) -> Option<ChannelReport> {
    Some(ChannelReport {
        channel: entry.id.channel.to_string(),
        quality: entry.id.quality.to_code(),
        start: entry.extents.first()?.interval.start.to_string(),
        end: entry.extents.last()?.interval.end.to_string(),
    })
}

fn describe_skipped_range(SkippedRange { range, reason }: &SkippedRange) -> SkippedReport {
    SkippedReport {
        offset: range.start,
        length: range.end - range.start,
        reason: reason.to_string(),
    }
}
