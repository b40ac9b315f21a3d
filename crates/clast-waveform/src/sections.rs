//! Loads the index sections of a query's rows. Neighbouring sections of a file share one lookup of
//! its manifest and one read.

use std::ops::Range;
use std::sync::Arc;

use clast_common::byte_limit::ByteLimit;
use clast_metadata::Manifest;
use clast_mseed::{Channel, SeriesIndex};
use clast_objects::{ObjectError, create_cache};
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;

use crate::attachment::{convert_format_error, find_index, read_attachment_with};
use crate::read_queue::{MAX_READ_GAP, ReadMode};
use crate::search::{ChannelMatch, Source};
use crate::{QueryPermit, WaveformError, Waveforms};

/// The sections of 9,000 files of 50 MB.
const CACHE_CAPACITY_BYTES: u64 = 256 << 20;
/// An estimate of the fixed memory of a cache entry.
const CACHE_ENTRY_OVERHEAD_BYTES: u64 = 256;
const MAX_READ_LENGTH: u64 = 256 << 10;
/// A query with more loads than this uses [`ReadMode::Queued`].
const MAX_IMMEDIATE_LOADS: usize = 8;
/// The loads of one query, and the manifest lookups of all queued loads of a gateway.
const MAX_CONCURRENT_LOADS: usize = 256;
/// A load with a longer section reserves its memory. That is about 4,000 gaps, or 800 MB of one channel.
const MAX_UNRESERVED_SECTION_LENGTH: u64 = 128 << 10;
/// The memory of the reserved loads that one query runs at once. A larger one runs alone.
const MAX_CONCURRENT_LOAD_BYTES: usize = 32 << 20;
/// A block of 6 stored bytes takes 32 in memory.
const MAX_DECODING_FACTOR: usize = 6;
/// Twice the memory of the entries of the largest index, which decoding may take.
const MAX_DECODED_BYTES: usize = 256 << 20;

/// A manifest's MAC and the offset of a section.
type SectionKey = ([u8; 32], u64);

#[derive(Clone)]
struct SectionWeighter;

impl Weighter<SectionKey, Arc<SeriesIndex>> for SectionWeighter {
    fn weight(&self, _: &SectionKey, series: &Arc<SeriesIndex>) -> u64 {
        CACHE_ENTRY_OVERHEAD_BYTES
            + (size_of_val(&*series.blocks) + size_of_val(&*series.spans)) as u64
    }
}

pub(crate) struct SectionLoader {
    /// Decoded sections, which are immutable.
    cache: Cache<SectionKey, Arc<SeriesIndex>, SectionWeighter>,
    lookup_permits: Semaphore,
}

impl SectionLoader {
    pub fn new() -> Self {
        Self {
            cache: create_cache(CACHE_CAPACITY_BYTES, SectionWeighter),
            lookup_permits: Semaphore::new(MAX_CONCURRENT_LOADS),
        }
    }

    /// Returns the cached sections of `group`, and the sources whose section must be read.
    fn find_cached<'a>(
        &self,
        manifest: &Manifest,
        group: Vec<ChannelSource<'a>>,
    ) -> (Sections<'a>, Vec<ChannelSource<'a>>) {
        let (mut sections, mut missing) = (Vec::new(), Vec::new());
        for entry in group {
            match self.cache.get(&(manifest.mac, entry.source.section.start)) {
                Some(series) => sections.push((entry, series)),
                None => missing.push(entry),
            }
        }
        (sections, missing)
    }
}

/// A row of a query, with its channel.
#[derive(Clone, Copy)]
pub(crate) struct ChannelSource<'a> {
    pub channel_index: usize,
    pub channel: &'a Channel,
    pub found: &'a ChannelMatch,
    pub source: &'a Source,
}

impl<'a> ChannelSource<'a> {
    pub fn list_sources(
        channels: impl IntoIterator<Item = (&'a Channel, &'a ChannelMatch)>,
    ) -> Vec<Self> {
        let mut sources = Vec::new();
        for (channel_index, (channel, found)) in channels.into_iter().enumerate() {
            sources.extend(found.sources.iter().map(|source| Self {
                channel_index,
                channel,
                found,
                source,
            }));
        }
        sources
    }

    fn get_file_key(&self) -> (&'a str, &'a str, u64) {
        (
            &self.source.bucket,
            &self.source.key,
            self.source.attachment_revision,
        )
    }
}

type Sections<'a> = Vec<(ChannelSource<'a>, Arc<SeriesIndex>)>;

/// Some of the sections of one file.
pub(crate) struct LoadedSections<'a> {
    /// The position of the file among those of the query, by bucket and key.
    pub file_index: usize,
    pub manifest: Arc<Manifest>,
    pub sections: Sections<'a>,
}

/// Returns the sources that are loaded together, by ascending offset, with the index of their file.
fn group_sources(mut sources: Vec<ChannelSource<'_>>) -> Vec<(usize, Vec<ChannelSource<'_>>)> {
    sources.sort_by_key(|entry| (entry.get_file_key(), entry.source.section.start));
    let files = sources.chunk_by(|left, right| left.get_file_key() == right.get_file_key());
    let mut groups = Vec::new();
    for (file_index, sources) in files.enumerate() {
        let neighbours = sources.chunk_by(|left, right| {
            let (left, right) = (&left.source.section, &right.source.section);
            right.start <= left.end.saturating_add(MAX_READ_GAP)
                && left.start / MAX_READ_LENGTH == right.start / MAX_READ_LENGTH
        });
        groups.extend(neighbours.map(|group| (file_index, group.to_vec())));
    }
    groups
}

/// Returns the range of an index that has the sections of `sources`, unless there are none.
fn find_read_range(sources: &[ChannelSource<'_>]) -> Option<Range<u64>> {
    let sections = sources.iter().map(|entry| entry.source.section.clone());
    sections.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
}

/// Returns the memory for reading and decoding the sections of `sources`, if one of them is long.
fn estimate_load_memory(sources: &[ChannelSource<'_>]) -> Option<usize> {
    let get_length = |range: &Range<u64>| range.end.saturating_sub(range.start);
    let length = get_length(&find_read_range(sources)?).min(u32::MAX.into()) as usize;
    (sources.iter())
        .any(|entry| get_length(&entry.source.section) > MAX_UNRESERVED_SECTION_LENGTH)
        .then(|| length + (MAX_DECODING_FACTOR * length).min(MAX_DECODED_BYTES))
}

impl Waveforms {
    /// Yields the sections of `sources`, in any order.
    pub(crate) fn load_sections<'a>(
        &'a self,
        sources: Vec<ChannelSource<'a>>,
        permit: &'a QueryPermit,
    ) -> BoxStream<'a, Result<LoadedSections<'a>, WaveformError>> {
        let groups = group_sources(sources);
        let mode = match groups.len() {
            ..=MAX_IMMEDIATE_LOADS => ReadMode::Immediate,
            _ => ReadMode::Queued,
        };
        let load_limit = ByteLimit::new(MAX_CONCURRENT_LOAD_BYTES);
        let loads = stream::iter(groups).map(move |(file_index, group)| {
            let load_limit = load_limit.clone();
            async move {
                let ChannelSource {
                    channel, source, ..
                } = group[0];
                let describe_failure = |cause| {
                    WaveformError::from_failed_read(&source.bucket, &source.key, channel, cause)
                };
                let manifest = self
                    .load_manifest(source, mode)
                    .await
                    .map_err(describe_failure)?;
                if manifest.attachment_revision != source.attachment_revision {
                    return Err(WaveformError::IndexChanged);
                }
                let (mut sections, missing) = self.sections.find_cached(&manifest, group);
                // The caller consumes the decoded sections before it polls another load.
                let _memory = match estimate_load_memory(&missing) {
                    Some(byte_count) => Some((
                        load_limit.reserve_bytes(byte_count).await,
                        permit.reserve_temporary_memory(byte_count)?,
                    )),
                    None => None,
                };
                let loaded = self.read_sections(&manifest, missing, &permit.access_key, mode);
                sections.extend(loaded.await.map_err(describe_failure)?);
                Ok(LoadedSections {
                    file_index,
                    manifest,
                    sections,
                })
            }
        });
        loads.buffer_unordered(MAX_CONCURRENT_LOADS).boxed()
    }

    /// Returns a manifest with the index that `source` was derived from, or else the latest one.
    async fn load_manifest(
        &self,
        source: &Source,
        mode: ReadMode,
    ) -> Result<Arc<Manifest>, ObjectError> {
        #[cfg(feature = "fault-injection")]
        clast_objects::faults::wait_while_set("pause_index_read").await;
        let _permit = match mode {
            ReadMode::Immediate => None,
            ReadMode::Queued => Some(self.sections.lookup_permits.acquire().await),
        };
        let manifest = self
            .objects
            .get_manifest(&source.bucket, &source.key)
            .await?;
        let mut manifest = manifest.ok_or(ObjectError::Unauthentic)?;
        if manifest.attachment_revision != source.attachment_revision {
            manifest = self.objects.reload_manifest(&manifest.get_name()).await?;
        }
        Ok(manifest)
    }

    async fn read_sections<'a>(
        &self,
        manifest: &Manifest,
        sources: Vec<ChannelSource<'a>>,
        access_key: &Arc<str>,
        mode: ReadMode,
    ) -> Result<Sections<'a>, ObjectError> {
        let mut sections = Vec::new();
        let Some(Range { start, end }) = find_read_range(&sources) else {
            return Ok(sections);
        };
        let attachment = find_index(&manifest.attachments)
            .filter(|attachment| start < end && end <= attachment.get_size())
            .ok_or(ObjectError::Unauthentic)?;
        let read_stripes = |stripes, range| self.read_for_query(stripes, range, access_key, mode);
        let bytes = read_attachment_with(attachment, start..end, read_stripes).await?;
        for entry in sources {
            let section = &entry.source.section;
            let range =
                (section.start - start) as usize..section.end.saturating_sub(start) as usize;
            let mut series = SeriesIndex::decode(bytes.get(range).unwrap_or_default())
                .map_err(convert_format_error)?;
            // The cache weighs the lengths.
            series.blocks.shrink_to_fit();
            series.spans.shrink_to_fit();
            let series = Arc::new(series);
            (self.sections.cache).insert((manifest.mac, section.start), series.clone());
            sections.push((entry, series));
        }
        Ok(sections)
    }
}
