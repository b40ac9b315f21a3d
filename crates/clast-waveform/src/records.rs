//! Streams the records of a query by channel and start time, and reads ahead of the client.

use std::iter::Peekable;
use std::sync::Arc;

use clast_common::task::start_task;
use clast_mseed::split_block;
use clast_objects::ObjectError;
use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;

use crate::answer_length::{check_length, limit_length};
use crate::batch::{BlockRead, MAX_BATCH_BYTES, RangeRead, list_batches};
use crate::merge::{BlockRecords, Merger, RecordStream, SelectedRecord};
use crate::plan::{ChannelPlan, LeapSecond, PlannedBlock, PlannedFiles};
use crate::planned_file::PlannedFile;
use crate::read_queue::ReadMode;
use crate::{QueryPermit, RecordOptions, Search, WaveformError, Waveforms};

/// The batches in progress for which a query reserves memory.
const RESERVED_BATCH_COUNT: usize = 2;
/// The further batches that the queries of a gateway may read ahead together.
pub(crate) const SHARED_BATCH_COUNT: usize = 64;
const MAX_CONCURRENT_BATCHES: usize = 32;
/// The reads in flight for each batch.
const MAX_CONCURRENT_READS: usize = 32;
/// The estimated memory of a planned channel or file, without its blocks.
const PLAN_ENTRY_BYTES: usize = 768;

/// Precedes the message at the end of an aborted response that a repetition could not complete either.
pub const STREAM_ERROR_MARKER: &str = "\n#STREAMERROR# ";

type BatchResult = Result<Vec<BlockRecords>, WaveformError>;

impl Waveforms {
    /// Returns the records that overlap the windows of `search`.
    pub async fn read_records(
        self: &Arc<Self>,
        search: &Search,
        options: RecordOptions,
    ) -> Result<RecordStream, WaveformError> {
        let permit = search.permit.clone();
        let plan_query = || async {
            let (plans, files) = self.plan_reads(search, options).await?;
            permit.resize_memory(estimate_memory(&plans, &files))?;
            Ok((plans, files))
        };
        let (plans, files) = permit
            .run_with_memory(search.is_narrow(), plan_query)
            .await?;
        let files = Arc::new(files);
        let stream_records = |plans| self.stream_records(plans, &files, &permit, options);
        // Only an error before the first byte of the answer can reach the client. The first selected
        // record of such a channel shows whether it has one.
        for plan in &plans {
            if options.converts_to_version2 && !plan.filter.channel.fits_version2() {
                stream_records(vec![plan.clone()]).try_next().await?;
            }
        }
        check_length(&plans, &stream_records).await?;
        Ok(limit_length(stream_records(plans)))
    }

    fn stream_records(
        self: &Arc<Self>,
        plans: Vec<ChannelPlan>,
        files: &Arc<PlannedFiles>,
        permit: &Arc<QueryPermit>,
        options: RecordOptions,
    ) -> RecordStream {
        let mut batches = list_batches(plans);
        let first_batches = Vec::from_iter(batches.by_ref().take(2));
        let mode = match &first_batches[..] {
            [reads] if reads.len() <= MAX_CONCURRENT_READS => ReadMode::Immediate,
            _ => ReadMode::Queued,
        };
        let reader = Arc::new(BlockReader {
            waveforms: self.clone(),
            permit: permit.clone(),
            files: files.clone(),
            options,
            mode,
        });
        let read_ahead = ReadAhead {
            reader,
            batches: first_batches.into_iter().chain(batches).peekable(),
            pending: FuturesOrdered::new(),
            shared_permits: Vec::new(),
        };
        let state = (read_ahead, Merger::default());
        let records = stream::try_unfold(state, |(mut read_ahead, mut merger)| async move {
            loop {
                let BlockReader { files, permit, .. } = &*read_ahead.reader;
                if let Some(run) = merger.take_run(files, permit)? {
                    return Ok(Some((run, (read_ahead, merger))));
                }
                match read_ahead.receive_batch().await {
                    Some(blocks) => merger.add_batch(blocks?),
                    None => return Ok(None),
                }
            }
        });
        records.boxed()
    }
}

/// Returns the memory of a plan, of its batches in progress and of the one that is being sent.
fn estimate_memory(plans: &[ChannelPlan], files: &PlannedFiles) -> usize {
    let blocks = plans.iter().flat_map(|plan| &plan.blocks);
    let record_bytes: usize = blocks
        .map(|planned| planned.block.record_bytes as usize)
        .sum();
    plans
        .iter()
        .map(ChannelPlan::get_memory_size)
        .sum::<usize>()
        + (plans.len() + files.len()) * PLAN_ENTRY_BYTES
        + record_bytes.min((RESERVED_BATCH_COUNT + 1) * MAX_BATCH_BYTES)
}

struct ReadAhead<Batches: Iterator> {
    reader: Arc<BlockReader>,
    batches: Peekable<Batches>,
    pending: FuturesOrdered<BoxFuture<'static, BatchResult>>,
    /// One for each pending batch beyond [`RESERVED_BATCH_COUNT`].
    shared_permits: Vec<OwnedSemaphorePermit>,
}

impl<Batches: Iterator<Item = Vec<RangeRead>>> ReadAhead<Batches> {
    /// Reads far ahead only while the client waits for the disks, so a slow one holds little memory.
    async fn receive_batch(&mut self) -> Option<BatchResult> {
        let result = match self.pending.next().now_or_never().flatten() {
            Some(result) => {
                self.start_batches(RESERVED_BATCH_COUNT - 1);
                Some(result)
            }
            None => {
                self.start_batches(MAX_CONCURRENT_BATCHES);
                self.pending.next().await
            }
        };
        self.shared_permits.pop();
        result
    }

    fn start_batches(&mut self, max_count: usize) {
        let mut batches = Vec::new();
        while self.pending.len() + batches.len() < max_count && self.batches.peek().is_some() {
            if self.pending.len() + batches.len() >= RESERVED_BATCH_COUNT {
                let permits = self.reader.waveforms.read_ahead_permits.clone();
                let Ok(permit) = permits.try_acquire_owned() else {
                    break;
                };
                self.shared_permits.push(permit);
            }
            batches.extend(self.batches.next());
        }
        if !batches.is_empty() {
            self.pending
                .extend(self.reader.clone().start_reads(batches));
        }
    }
}

/// What all reads of one query share.
struct BlockReader {
    waveforms: Arc<Waveforms>,
    permit: Arc<QueryPermit>,
    files: Arc<PlannedFiles>,
    options: RecordOptions,
    mode: ReadMode,
}

impl BlockReader {
    /// Starts the reads of `batches` in the order of their addresses, and returns the result of each batch.
    ///
    /// The files of one time are close to each other in a few volumes, whatever their stations. In this order,
    /// most reads of a disk follow the previous one within less than a seek. See journal/cold-minute.md.
    fn start_reads(
        self: Arc<Self>,
        batches: Vec<Vec<RangeRead>>,
    ) -> Vec<BoxFuture<'static, BatchResult>> {
        let concurrency = MAX_CONCURRENT_READS * batches.len();
        let (mut reads, mut receivers) = (Vec::new(), Vec::new());
        for batch in batches {
            let (sender, receiver) = mpsc::unbounded();
            let block_count: usize = batch.iter().map(|read| read.blocks.len()).sum();
            reads.extend(batch.into_iter().map(|read| (read, sender.clone())));
            receivers.push((receiver, block_count));
        }
        reads.sort_by_cached_key(|(read, _)| {
            let address = self.files[&read.file_index].find_address(read.range.start);
            (
                address.map(|address| (address.volume, address.offset)),
                read.range.start,
            )
        });
        let start_read = move |(read, sender): (RangeRead, mpsc::UnboundedSender<_>)| {
            let result = start_task(self.clone().read_blocks(read));
            // A batch that has failed has dropped its receiver.
            result.map(move |result| drop(sender.unbounded_send(result)))
        };
        let reads = stream::iter(reads)
            .map(start_read)
            .buffer_unordered(concurrency);
        // The task continues while a slow client does not poll the stream, and ends with the last of its batches.
        let task = start_task(reads.count()).boxed().shared();
        let collect_blocks =
            |(receiver, block_count): (mpsc::UnboundedReceiver<BatchResult>, usize)| {
                let task = task.clone();
                async move {
                    let mut blocks = receiver.try_concat().await?;
                    drop(task);
                    // A panic of the task closes the channels too, and must not shorten the answer.
                    assert_eq!(
                        blocks.len(),
                        block_count,
                        "the reads of a batch have ended early"
                    );
                    blocks.sort_unstable_by_key(|block| block.index);
                    Ok(blocks)
                }
                .boxed()
            };
        receivers.into_iter().map(collect_blocks).collect()
    }

    async fn read_blocks(self: Arc<Self>, read: RangeRead) -> BatchResult {
        let (file, start) = (&self.files[&read.file_index], read.range.start);
        let (stripes, range) = file.locate_range(read.range);
        let bytes = self
            .waveforms
            .read_for_query(stripes, range, &self.permit.access_key, self.mode)
            .await;
        let channel = &read.blocks[0].1.filter.channel;
        let bytes = bytes.map_err(|cause| file.describe_failure(channel, cause.into()))?;
        let blocks = read.blocks.into_iter().map(|(index, read)| {
            let block = read.planned.block;
            let bytes = &bytes[(block.offset - start) as usize..][..block.length as usize];
            Ok(BlockRecords {
                index,
                records: read.select_records(file, bytes, self.options)?,
                next_start: read.next_start,
                file_index: read.planned.file_index,
                filter: read.filter,
            })
        });
        blocks.collect()
    }
}

impl BlockRead {
    fn select_records(
        &self,
        file: &PlannedFile,
        bytes: &[u8],
        options: RecordOptions,
    ) -> Result<Vec<SelectedRecord>, WaveformError> {
        let PlannedBlock {
            index_version,
            quality,
            block,
            ..
        } = self.planned;
        let Some(records) =
            split_block(bytes, &block, index_version, &self.filter.channel, quality)
        else {
            let cause = ObjectError::Unavailable(format!(
                "bytes {:?} disagree with the time index; \
                 `clast waveform reindex` corrects an index of version 1",
                block.get_range()
            ));
            return Err(file.describe_failure(&self.filter.channel, cause));
        };
        let selected = records.into_iter().filter(|record| {
            self.filter
                .is_selected(quality, |leap_second| match leap_second {
                    LeapSecond::Counted => record.header.get_span().interval,
                    LeapSecond::Ignored => record.header.get_nominal_interval(),
                })
        });
        let windows = &self.filter.windows;
        Ok(selected
            .map(|record| SelectedRecord::new(record, windows, options))
            .collect())
    }
}
