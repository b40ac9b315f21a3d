//! Decides which runs the disk cache holds.
//!
//! A full cache admits a run only at its second miss, so a scan evicts nothing and does not wear the
//! SSD. Among the admitted runs, `quick_cache` evicts those without hits first.

use std::hash::{BuildHasher, RandomState};
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{DefaultHashBuilder, Lifecycle, OptionsBuilder, Weighter};

use super::run_file::RunKey;

/// A smaller file is charged this much, which bounds the memory of the index and the inodes.
const MIN_ENTRY_SIZE: u64 = 64 << 10;
/// The share of the capacity for runs with hits. In the remainder, new runs wait for their first.
const HOT_FRACTION: f64 = 0.7;
const MAX_MISS_HISTORY_LENGTH: u64 = 1 << 25;
/// A write that finds the disk full frees this many times its size.
const FREED_SIZE_FACTOR: u64 = 8;

#[derive(Clone)]
struct SizeWeighter;

impl Weighter<RunKey, u64> for SizeWeighter {
    fn weight(&self, _: &RunKey, size: &u64) -> u64 {
        MIN_ENTRY_SIZE.max(*size)
    }
}

#[derive(Clone, Default)]
struct EvictedKeys(Arc<Mutex<Vec<RunKey>>>);

impl Lifecycle<RunKey, u64> for EvictedKeys {
    type RequestState = ();

    fn on_evict(&self, (): &mut (), key: RunKey, _: u64) {
        self.0.lock().push(key);
    }
}

/// Every file has an entry. The file of an entry may be missing, which costs a failed lookup.
pub(super) struct CacheIndex {
    capacity: u64,
    sizes: Cache<RunKey, u64, SizeWeighter, DefaultHashBuilder, EvictedKeys>,
    evicted_keys: EvictedKeys,
    /// A direct-mapped table with fingerprints of recently missed symbols.
    miss_history: Box<[AtomicU32]>,
    hash_builder: RandomState,
}

impl CacheIndex {
    /// The miss history has as many entries as `capacity` holds symbols of `symbol_length`.
    pub fn new(capacity: u64, symbol_length: usize) -> Self {
        let history_length = (capacity / symbol_length as u64).clamp(1, MAX_MISS_HISTORY_LENGTH);
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(history_length as usize)
            .weight_capacity(capacity)
            .hot_allocation(HOT_FRACTION)
            .build()
            .expect("all required options are set");
        let evicted_keys = EvictedKeys::default();
        let lifecycle = evicted_keys.clone();
        Self {
            capacity,
            sizes: Cache::with_options(options, SizeWeighter, Default::default(), lifecycle),
            evicted_keys,
            miss_history: (0..history_length).map(|_| AtomicU32::new(0)).collect(),
            hash_builder: RandomState::new(),
        }
    }

    pub fn get_size(&self) -> u64 {
        self.sizes.weight()
    }

    pub fn contains_entry(&self, key: RunKey) -> bool {
        self.sizes.contains_key(&key)
    }

    pub fn record_hit(&self, key: RunKey) {
        self.sizes.get(&key);
    }

    /// Records a miss of `chunk_indices` in the run `key`, and returns whether to store them.
    /// `required_size` includes the admitted runs that are not inserted yet.
    pub fn admit_miss(
        &self,
        key: RunKey,
        chunk_indices: impl Iterator<Item = usize>,
        required_size: u64,
    ) -> bool {
        let has_room = self.get_size() + required_size.max(MIN_ENTRY_SIZE) <= self.capacity;
        if has_room || self.contains_entry(key) {
            return true;
        }
        let mut has_missed_before = false;
        for index in chunk_indices {
            let hash = self.hash_builder.hash_one((key, index));
            let entry = &self.miss_history[hash as u32 as usize % self.miss_history.len()];
            let fingerprint = (hash >> u32::BITS) as u32;
            has_missed_before |= entry.swap(fingerprint, Ordering::Relaxed) == fingerprint;
        }
        has_missed_before
    }

    /// Records that the file of `key` takes `size` bytes, and returns the evicted keys.
    pub fn insert_entry(&self, key: RunKey, size: u64) -> Vec<RunKey> {
        // A soft replacement does not count the growth of a file as a hit.
        if self.sizes.replace(key, size, true).is_err() {
            self.sizes.insert(key, size);
        }
        self.take_evicted_keys()
    }

    /// Returns the keys that are evicted because a write of `size` bytes found the disk full.
    pub fn free_space(&self, size: u64) -> Vec<RunKey> {
        let freed_size = FREED_SIZE_FACTOR * size.max(MIN_ENTRY_SIZE);
        // At a capacity near zero, the cache would lose its hot allocation to rounding.
        let remaining_size = self.get_size().saturating_sub(freed_size);
        self.sizes
            .set_capacity(remaining_size.max(freed_size).min(self.capacity));
        self.sizes.set_capacity(self.capacity);
        self.take_evicted_keys()
    }

    fn take_evicted_keys(&self) -> Vec<RunKey> {
        let mut keys = mem::take(&mut *self.evicted_keys.0.lock());
        // `quick_cache` also reports a replaced value as evicted.
        keys.retain(|&key| !self.contains_entry(key));
        keys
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
        assert_eq!(cache.index.sizes.capacity(), RUN_CAPACITY * RUN_SIZE);
    }
}
