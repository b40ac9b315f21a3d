//! Decides which runs the disk cache holds.
//!
//! A full cache admits a run only if its previous miss is more recent than the last access of the
//! least recently used run, which it then evicts. So a scan evicts nothing and does not wear the SSD.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};

use parking_lot::Mutex;

use crate::read::run::RunKey;

/// A smaller file is charged this much, which bounds the memory of the index and the inodes.
const MIN_ENTRY_SIZE: u64 = 64 << 10;
const MAX_MISS_HISTORY_LENGTH: u64 = 1 << 25;
/// A write that finds the disk full frees this many times its size.
const FREED_SIZE_FACTOR: u64 = 8;

struct IndexEntry {
    size: u64,
    access_time: u64,
}

#[derive(Clone, Copy, Default)]
struct MissRecord {
    fingerprint: u32,
    /// The low bits of the clock. After they wrap around, a run may be admitted one miss early.
    time: u32,
}

#[derive(Default)]
struct IndexState {
    /// The logical time, which every hit and insertion increments.
    clock: u64,
    total_size: u64,
    entries: HashMap<RunKey, IndexEntry>,
    keys_by_access_time: BTreeMap<u64, RunKey>,
    /// A direct-mapped table of recently missed symbols.
    miss_history: Vec<MissRecord>,
}

impl IndexState {
    fn record_access(&mut self, key: RunKey, size: u64) {
        self.clock += 1;
        let access_time = self.clock;
        if let Some(previous) = self.entries.insert(key, IndexEntry { size, access_time }) {
            self.keys_by_access_time.remove(&previous.access_time);
            self.total_size -= previous.size;
        }
        self.keys_by_access_time.insert(access_time, key);
        self.total_size += size;
    }

    /// Evicts the least recently used entries until at most `max_size` bytes remain.
    fn evict_entries(&mut self, max_size: u64) -> Vec<RunKey> {
        let mut evicted_keys = Vec::new();
        while self.total_size > max_size
            && let Some((_, key)) = self.keys_by_access_time.pop_first()
            && let Some(entry) = self.entries.remove(&key)
        {
            self.total_size -= entry.size;
            evicted_keys.push(key);
        }
        evicted_keys
    }
}

/// Every file has an entry. The file of an entry may be missing, which costs a failed lookup.
pub(super) struct CacheIndex {
    capacity: u64,
    state: Mutex<IndexState>,
    hash_builder: RandomState,
}

impl CacheIndex {
    /// The miss history has as many entries as `capacity` holds symbols of `symbol_length`.
    pub fn new(capacity: u64, symbol_length: usize) -> Self {
        let history_length = (capacity / symbol_length as u64).clamp(1, MAX_MISS_HISTORY_LENGTH);
        Self {
            capacity,
            state: Mutex::new(IndexState {
                miss_history: vec![MissRecord::default(); history_length as usize],
                ..IndexState::default()
            }),
            hash_builder: RandomState::new(),
        }
    }

    pub fn get_size(&self) -> u64 {
        self.state.lock().total_size
    }

    pub fn contains_entry(&self, key: RunKey) -> bool {
        self.state.lock().entries.contains_key(&key)
    }

    pub fn record_hit(&self, key: RunKey) {
        let mut state = self.state.lock();
        if let Some(&IndexEntry { size, .. }) = state.entries.get(&key) {
            state.record_access(key, size);
        }
    }

    /// Records a miss of `chunk_indices` in the run `key`, and returns whether to store them.
    /// `required_size` includes the admitted runs that are not inserted yet.
    pub fn admit_miss(
        &self,
        key: RunKey,
        chunk_indices: impl Iterator<Item = usize>,
        required_size: u64,
    ) -> bool {
        let mut state = self.state.lock();
        let has_room = state.total_size + required_size.max(MIN_ENTRY_SIZE) <= self.capacity;
        if has_room || state.entries.contains_key(&key) {
            return true;
        }
        let oldest_access_time = state.keys_by_access_time.keys().next();
        let max_age = oldest_access_time.map_or(u64::MAX, |time| state.clock - time);
        let (time, history_length) = (state.clock as u32, state.miss_history.len());
        let mut has_recent_miss = false;
        for index in chunk_indices {
            let hash = self.hash_builder.hash_one((key, index));
            let record = &mut state.miss_history[hash as u32 as usize % history_length];
            let fingerprint = (hash >> u32::BITS) as u32;
            let age = u64::from(time.wrapping_sub(record.time));
            has_recent_miss |= record.fingerprint == fingerprint && age <= max_age;
            *record = MissRecord { fingerprint, time };
        }
        has_recent_miss
    }

    /// Records that the file of `key` takes `size` bytes, and returns the evicted keys.
    pub fn insert_entry(&self, key: RunKey, size: u64) -> Vec<RunKey> {
        let mut state = self.state.lock();
        state.record_access(key, size.max(MIN_ENTRY_SIZE));
        state.evict_entries(self.capacity)
    }

    /// Returns the keys that are evicted because a write of `size` bytes found the disk full.
    pub fn free_space(&self, size: u64) -> Vec<RunKey> {
        let freed_size = FREED_SIZE_FACTOR * size.max(MIN_ENTRY_SIZE);
        let mut state = self.state.lock();
        let remaining_size = state.total_size.saturating_sub(freed_size);
        state.evict_entries(remaining_size)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::ops::Range;

    use super::*;

    const RUN_SIZE: u64 = 1 << 20;
    const RUN_CAPACITY: u64 = 1000;

    struct CacheModel {
        index: CacheIndex,
        files: HashSet<RunKey>,
        write_count: usize,
    }

    impl CacheModel {
        fn new() -> Self {
            Self {
                index: CacheIndex::new(RUN_CAPACITY * RUN_SIZE, RUN_SIZE as usize / 8),
                files: HashSet::new(),
                write_count: 0,
            }
        }

        /// Returns the number of hits.
        fn read_runs(&mut self, keys: Range<RunKey>) -> usize {
            let mut hit_count = 0;
            for key in keys {
                if self.files.contains(&key) {
                    self.index.record_hit(key);
                    hit_count += 1;
                } else if self.index.admit_miss(key, 0..8, RUN_SIZE) {
                    self.files.insert(key);
                    self.write_count += 1;
                    for evicted_key in self.index.insert_entry(key, RUN_SIZE) {
                        assert!(self.files.remove(&evicted_key));
                    }
                    assert!(self.files.len() as u64 <= RUN_CAPACITY);
                }
            }
            hit_count
        }
    }

    #[test]
    fn a_scan_fills_only_free_space() {
        let mut cache = CacheModel::new();
        cache.read_runs(0..900);
        cache.read_runs(1000..6000);
        assert_eq!((cache.read_runs(0..900), cache.write_count), (900, 1000));
    }

    #[test]
    fn a_new_popular_set_replaces_the_previous_one() {
        let mut cache = CacheModel::new();
        for keys in [0..1000, 1000..1600, 2000..2600] {
            for _ in 0..5 {
                cache.read_runs(keys.clone());
            }
            let hit_count = cache.read_runs(keys.clone());
            assert!(hit_count * 10 > keys.count() * 9, "{hit_count}");
        }
    }

    #[test]
    fn a_repeated_scan_does_not_evict_runs_that_are_read_more_often() {
        let mut cache = CacheModel::new();
        cache.read_runs(0..600);
        for start in (1000..3000).step_by(500).cycle().take(20) {
            cache.read_runs(start..start + 500);
            assert_eq!(cache.read_runs(0..600), 600);
        }
    }

    #[test]
    fn a_loop_larger_than_the_cache_rewrites_nothing() {
        let mut cache = CacheModel::new();
        let hit_counts = [(); 4].map(|()| cache.read_runs(0..1500));
        assert_eq!(
            (hit_counts, cache.write_count),
            ([0, 1000, 1000, 1000], 1000)
        );
    }

    #[test]
    fn a_growing_file_is_not_evicted() {
        let index = CacheModel::new().index;
        assert!(index.insert_entry(0, 1).is_empty() && index.insert_entry(0, RUN_SIZE).is_empty());
        assert_eq!(index.get_size(), RUN_SIZE);
    }

    #[test]
    fn a_full_disk_evicts_runs_below_the_capacity() {
        let mut cache = CacheModel::new();
        cache.read_runs(0..100);
        assert_eq!(cache.index.free_space(RUN_SIZE).len(), 8);
        cache.read_runs(100..1000);
        assert_eq!(cache.index.get_size(), 992 * RUN_SIZE);
        assert!(cache.index.insert_entry(1000, 8 * RUN_SIZE).is_empty());
    }
}
