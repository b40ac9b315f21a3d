//! A volume in memory whose holders can fail.

use std::{collections::HashMap, future::pending, ops::Range, time::Duration};

use bytes::Bytes;
use clast_codec::{
    Layout, Matrix, Profile, Tag, combine_rows, hash_chunk, hash_symbol, solve_weights,
};
use clast_metadata::{ChunkRef, Stripe, StripeList};
use clast_planner::stripe::{StripeGeometry, StripeLayout, split_stripes};
use clast_planner::{ChunkAddress, read::SlotStatus};
use clast_protocol::record::{ChunkIdentity, ChunkKind, Record, RecordBuilder, get_header_length};
use clast_runtime::peers::{Forecast, MAX_SILENCE};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::read::attempt::{Attempt, AttemptError, ReadOrigin};
use crate::read::budget::RecoveryBudget;
use crate::read::holders::{Holders, RequestError, RequestResult, SumRequest};
use crate::read::metrics::ReadMetrics;
use crate::read::segment::SegmentCursor;
use crate::read::window::{SymbolMap, Window};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The gateway knows that the holder is down.
    Down,
    Killed,
    Paused,
    /// The gateway has just noticed that the holder is paused, which it is for another 0.5 s.
    Silent,
    HungDisk,
    /// It answers probes at once, and reads after 0.4 s.
    SlowLink,
    Overloaded,
    Backlogged,
    /// Its disk has a standing queue of this many milliseconds.
    Busy(u64),
    /// The record at this offset has a wrong payload.
    Corrupt(u64),
    /// The record at this offset has a bad sector.
    Unreadable(u64),
    /// The last three affect a node only as a combiner.
    ForgedSums,
    WithheldSums,
    RefusedSums,
}

pub struct MockVolume {
    profile: Profile,
    layout: Layout,
    matrix: Matrix,
    slot_files: Vec<Vec<u8>>,
    metrics: ReadMetrics,
    pub stripes: StripeList,
    pub faults: HashMap<usize, Fault>,
    pub budget: RecoveryBudget,
    pub max_segment_length: usize,
    /// Enables recoded reads.
    pub has_sites: bool,
    /// Requests queue everywhere, and bytes keep arriving.
    pub is_congested: bool,
    pub sum_requests: Mutex<Vec<SumRequest>>,
    /// The number of records in each request.
    pub requests: Mutex<Vec<usize>>,
    /// Slots and record offsets.
    pub damage_reports: Mutex<Vec<(usize, u64)>>,
}

impl MockVolume {
    pub fn store_file(layout: Layout, matrix: Matrix, content: &[u8], depth: usize) -> Self {
        let profile = layout.profile();
        let mut volume = Self {
            profile,
            layout,
            matrix,
            slot_files: vec![Vec::new(); layout.slot_count()],
            metrics: ReadMetrics::register_in(&mut Default::default()),
            stripes: StripeList::default(),
            faults: HashMap::new(),
            budget: RecoveryBudget::new(1 << 30),
            max_segment_length: 1 << 30,
            has_sites: false,
            is_congested: false,
            sum_requests: Mutex::default(),
            requests: Mutex::default(),
            damage_reports: Mutex::default(),
        };
        let ranges = split_stripes(profile, content.len() as u64, depth);
        volume.stripes = ranges
            .map(|range| volume.append_stripe(&content[range.start as usize..range.end as usize]))
            .collect();
        volume
    }

    fn append_stripe(&mut self, bytes: &[u8]) -> Stripe {
        let geometry = StripeGeometry::for_content(self.profile, bytes.len() as u64, bytes);
        let layout = StripeLayout::new(self.profile, geometry);
        let chunks = (0..geometry.depth()).map(|index| {
            let mut chunk = vec![0; self.profile.symbol_count() * layout.block_length()];
            layout.fill_chunk(bytes, index, &mut chunk[..layout.chunk_length()]);
            self.append_chunk(
                &Vec::from_iter(chunk.chunks(layout.block_length())),
                layout.chunk_length(),
            )
        });
        Stripe::new(geometry, chunks)
    }

    fn append_chunk(&mut self, symbols: &[&[u8]], length: usize) -> ChunkRef {
        let symbol_hashes = Vec::from_iter(symbols.iter().map(|symbol| hash_symbol(symbol)));
        let hash = hash_chunk(length, &symbol_hashes);
        let address = ChunkAddress {
            offset: self.slot_files[0].len() as u64,
            length: length as u32,
            ..Default::default()
        };
        let identity = ChunkIdentity {
            kind: ChunkKind::FileData,
            key_id: 0,
            address,
            chunk_hash: hash,
        };
        let builder = RecordBuilder::new(&self.profile, &identity, &symbol_hashes);
        for (row, file) in self.matrix.rows().zip(&mut self.slot_files) {
            let payload = combine_rows(row, symbols).into();
            file.extend(builder.build_record(row, &Tag::default(), payload).concat());
        }
        ChunkRef { address, hash }
    }

    pub async fn read_range(&self, range: Range<usize>) -> Result<Vec<u8>, AttemptError> {
        let (range, mut buffers) = (range.start as u64..range.end as u64, Vec::new());
        let segments = SegmentCursor::new(
            self.profile,
            self.stripes.clone(),
            range,
            self.max_segment_length,
        );
        for segment in segments.unwrap() {
            let mut symbols = SymbolMap::new();
            for window in Window::split_reads(self.profile, &segment.reads) {
                let holders = MockHolders {
                    volume: self,
                    window,
                };
                let attempt = Attempt::new(
                    &holders,
                    window,
                    ReadOrigin::NewRequest,
                    &self.budget,
                    &self.metrics,
                );
                symbols.extend(attempt.fetch_symbols().await?);
            }
            buffers.extend(segment.assemble_buffers(&symbols));
        }
        Ok(buffers.concat())
    }

    pub fn take_requests(&self) -> Vec<usize> {
        std::mem::take(&mut self.requests.lock())
    }
}

pub struct MockHolders<'a> {
    pub volume: &'a MockVolume,
    pub window: Window<'a>,
}

impl MockHolders<'_> {
    pub fn get_fault(&self, slot: usize) -> Option<Fault> {
        self.volume.faults.get(&slot).copied()
    }

    fn get_queue_delay(&self, slot: usize) -> Duration {
        match self.get_fault(slot) {
            Some(Fault::Busy(milliseconds)) => Duration::from_millis(milliseconds),
            _ => Duration::ZERO,
        }
    }
}

impl Holders for MockHolders<'_> {
    fn get_layout(&self) -> Layout {
        self.volume.layout
    }

    fn get_matrix(&self) -> &Matrix {
        &self.volume.matrix
    }

    fn assess_slot(&self, slot: usize) -> SlotStatus {
        match self.get_fault(slot) {
            Some(Fault::Down) => SlotStatus::Suspect,
            _ => SlotStatus::Available,
        }
    }

    fn estimate_costs(&self) -> Vec<Duration> {
        let slots = 0..self.volume.layout.slot_count() as u64;
        slots
            .map(|slot| Duration::from_millis(slot * 7 % 11) + self.get_queue_delay(slot as usize))
            .collect()
    }

    fn forecast_run(&self, slot: usize, age: Option<Duration>) -> Forecast {
        let age_ms = age.map_or(0, |age| age.as_millis() as u64);
        match (self.get_fault(slot), age_ms) {
            (Some(Fault::Paused), 100..1100) | (Some(Fault::Silent), _) => {
                Forecast::Silent(MAX_SILENCE)
            }
            (Some(Fault::Paused), 1100..) => Forecast::Lost,
            _ if age.is_none() => Forecast::Delayed(self.get_queue_delay(slot)),
            _ => Forecast::Delayed(Duration::from_millis(age_ms.saturating_sub(200))),
        }
    }

    fn get_progress_time(&self) -> Option<Instant> {
        self.volume.is_congested.then(Instant::now)
    }

    fn probe_holder(&self, _slot: usize) {}

    fn is_backlogged(&self, slot: usize) -> bool {
        self.get_fault(slot) == Some(Fault::Backlogged)
    }

    fn is_congested(&self) -> bool {
        self.volume.is_congested
    }

    async fn read_run(&self, slot: usize, chunks: Range<usize>) -> RequestResult {
        self.volume.requests.lock().push(chunks.len());
        tokio::time::sleep(Duration::from_millis(slot as u64 * 5 % 13 + 1)).await;
        let range = self.window.get_record_range(chunks);
        let mut bytes =
            self.volume.slot_files[slot][range.start as usize..range.end as usize].to_vec();
        match self.get_fault(slot) {
            Some(Fault::Down | Fault::Killed) => return Err(RequestError::Unavailable),
            Some(Fault::Paused | Fault::HungDisk) => pending().await,
            Some(Fault::Silent) => tokio::time::sleep(Duration::from_millis(500)).await,
            Some(Fault::SlowLink) => tokio::time::sleep(Duration::from_millis(400)).await,
            Some(Fault::Overloaded) => return Err(RequestError::Overloaded),
            Some(Fault::Unreadable(offset)) if range.contains(&offset) => {
                return Err(RequestError::Damaged);
            }
            Some(Fault::Corrupt(offset)) if range.contains(&offset) => {
                let header_length = get_header_length(&self.volume.profile);
                bytes[(offset - range.start) as usize + header_length] ^= 1;
            }
            _ => {}
        }
        Ok(Bytes::from(bytes).into())
    }

    fn has_valid_tag(&self, record: &Record, row: &[u8]) -> bool {
        let MockVolume {
            profile,
            matrix,
            slot_files,
            ..
        } = self.volume;
        let weights = solve_weights(&Vec::from_iter(matrix.rows()), row).unwrap();
        let start = record.identity().address.offset as usize + get_header_length(profile);
        let payloads = slot_files
            .iter()
            .map(|file| &file[start..][..record.payload().len()]);
        combine_rows(&weights, &Vec::from_iter(payloads)) == record.payload()
    }

    fn report_damage(&self, slot: usize, chunk: usize, _is_read_error: bool) {
        let offset = self.window.reads[chunk].chunk.address.offset;
        self.volume.damage_reports.lock().push((slot, offset));
    }

    fn report_overtaken_run(&self, slot: usize) {
        assert!(matches!(
            self.get_fault(slot),
            Some(Fault::HungDisk | Fault::SlowLink)
        ));
    }
}
