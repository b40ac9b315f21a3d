//! Combines the blocks of a query into few reads.
//!
//! In a file whose channels alternate, a block is a single record, and its neighbours belong to the
//! next channels of the answer. So a batch of consecutive blocks is read in file order.

use std::ops::Range;
use std::sync::Arc;

use clast_mseed::Time;

use crate::plan::{ChannelPlan, PlannedBlock, RecordFilter};
use crate::read_queue::MAX_READ_GAP;

/// A batch ends once its blocks have this many bytes of their own records. From half of that, it
/// ends with a station, whose channels may alternate in one file.
pub(crate) const MAX_BATCH_BYTES: usize = 4 << 20;
const MAX_READ_LENGTH: u64 = 2 << 20;

pub(crate) struct BlockRead {
    pub filter: Arc<RecordFilter>,
    pub planned: PlannedBlock,
    /// No later block of the channel has a record that starts before this. `None` for the last.
    pub next_start: Option<Time>,
}

impl BlockRead {
    fn has_same_station(&self, other: &Self) -> bool {
        self.filter.channel.get_codes()[..2] == other.filter.channel.get_codes()[..2]
    }
}

/// A byte range of one file.
pub(crate) struct RangeRead {
    pub file_index: usize,
    pub range: Range<u64>,
    /// The blocks within `range`, each with its index in the batch.
    pub blocks: Vec<(usize, BlockRead)>,
}

/// Returns the reads of each batch. Batches and their indices are in the order of the answer.
pub(crate) fn list_batches(plans: Vec<ChannelPlan>) -> impl Iterator<Item = Vec<RangeRead>> {
    let mut blocks = plans.into_iter().flat_map(list_blocks).peekable();
    std::iter::from_fn(move || {
        let (mut batch, mut record_bytes) = (Vec::<(usize, BlockRead)>::new(), 0);
        while let Some(read) = blocks.next_if(|next| {
            record_bytes < MAX_BATCH_BYTES / 2
                || record_bytes < MAX_BATCH_BYTES
                    && batch
                        .last()
                        .is_some_and(|(_, last)| last.has_same_station(next))
        }) {
            record_bytes += read.planned.block.record_bytes as usize;
            batch.push((batch.len(), read));
        }
        (!batch.is_empty()).then(|| combine_blocks(batch))
    })
}

fn list_blocks(ChannelPlan { filter, blocks }: ChannelPlan) -> impl Iterator<Item = BlockRead> {
    let mut blocks = blocks.into_iter().peekable();
    std::iter::from_fn(move || {
        Some(BlockRead {
            filter: filter.clone(),
            planned: blocks.next()?,
            next_start: blocks.peek().map(|next| next.block.get_interval().start),
        })
    })
}

fn combine_blocks(mut batch: Vec<(usize, BlockRead)>) -> Vec<RangeRead> {
    batch.sort_by_key(|(_, read)| (read.planned.file_index, read.planned.block.offset));
    let mut reads: Vec<RangeRead> = Vec::new();
    for (index, read) in batch {
        let (file_index, range) = (read.planned.file_index, read.planned.block.get_range());
        match reads.last_mut() {
            Some(last)
                if last.file_index == file_index
                    && range.start <= last.range.end + MAX_READ_GAP
                    && range.end <= last.range.start + MAX_READ_LENGTH =>
            {
                last.range.end = last.range.end.max(range.end);
                last.blocks.push((index, read));
            }
            _ => reads.push(RangeRead {
                file_index,
                range,
                blocks: vec![(index, read)],
            }),
        }
    }
    reads
}
