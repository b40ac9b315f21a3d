//! A cache of authenticated manifests and the statuses of their keys, bounded by their memory.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use clast_metadata::{CorrectionNotices, CorrectionStatus, Manifest, NameHash};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, Equivalent, OptionsBuilder, Weighter};

/// The capacity is divided among the shards, and the largest manifest must fit in one.
const SHARD_COUNT: usize = 4;

/// An estimate of the fixed memory of an entry: structs, map nodes and short strings.
const ENTRY_OVERHEAD_BYTES: u64 = 1024;

pub(crate) struct CachedStatus {
    pub status: Arc<CorrectionStatus>,
    name_hash: NameHash,
    /// The number of the latest notice with which `status` is known to agree.
    notice_number: AtomicU64,
}

impl CachedStatus {
    /// `notice_number` must have been read before the lookup of `status` began.
    pub fn new(manifest: &Manifest, status: CorrectionStatus, notice_number: u64) -> Arc<Self> {
        Arc::new(Self {
            status: Arc::new(status),
            name_hash: NameHash::new(&manifest.bucket, &manifest.key),
            notice_number: notice_number.into(),
        })
    }

    /// Returns whether the status agrees with `notices`, and records that.
    pub fn confirm_status(&self, notices: &CorrectionNotices) -> bool {
        let known_number = self.notice_number.load(Ordering::Relaxed);
        let is_current = notices.is_current(self.name_hash, self.status.revision, known_number);
        if is_current && notices.latest_number() > known_number {
            (self.notice_number).fetch_max(notices.latest_number(), Ordering::Relaxed);
        }
        is_current
    }
}

#[derive(Clone)]
pub(crate) struct CachedObject {
    pub manifest: Arc<Manifest>,
    pub status: Option<Arc<CachedStatus>>,
}

#[derive(Clone)]
struct ManifestWeighter;

impl Weighter<(String, String), CachedObject> for ManifestWeighter {
    fn weight(&self, (_, key): &(String, String), object: &CachedObject) -> u64 {
        let manifest = &object.manifest;
        let successor =
            (object.status.as_ref()).and_then(|cached| cached.status.successor.as_ref());
        let key_bytes = 2 * key.len() + successor.map_or(0, String::len);
        let attributes = &manifest.attributes;
        let text_bytes: usize = (attributes.headers.iter().chain(&attributes.user_metadata))
            .chain(&attributes.tags)
            .map(|(name, value)| name.len() + value.len() + 2 * size_of::<String>())
            .sum();
        let attachment_bytes: usize = (manifest.attachments.iter())
            .map(|attachment| size_of_val(&*attachment.chunks))
            .sum();
        let list_bytes = manifest.stripes.compute_heap_size() + size_of_val(&*manifest.part_sizes);
        ENTRY_OVERHEAD_BYTES + (key_bytes + text_bytes + attachment_bytes + list_bytes) as u64
    }
}

/// A bucket and key that hash like the owned pair, for lookups without allocation.
#[derive(Hash)]
struct BorrowedName<'name>(&'name str, &'name str);

impl Equivalent<(String, String)> for BorrowedName<'_> {
    fn equivalent(&self, (bucket, key): &(String, String)) -> bool {
        self.0 == bucket && self.1 == key
    }
}

/// Creates a cache for entries that are usually small but can take megabytes.
pub fn create_cache<K: Eq + Hash, V: Clone, W: Weighter<K, V> + Clone>(
    capacity_bytes: u64,
    weighter: W,
) -> Cache<K, V, W> {
    let options = OptionsBuilder::new()
        .shards(SHARD_COUNT)
        .weight_capacity(capacity_bytes)
        .estimated_items_capacity((capacity_bytes / (2 * ENTRY_OVERHEAD_BYTES)) as usize)
        .build()
        .expect("both capacities are set");
    Cache::with_options(
        options,
        weighter,
        DefaultHashBuilder::default(),
        DefaultLifecycle::default(),
    )
}

/// Manifests by bucket and key.
pub(crate) struct ManifestCache(Cache<(String, String), CachedObject, ManifestWeighter>);

impl ManifestCache {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        Self(create_cache(capacity_bytes, ManifestWeighter))
    }

    pub(crate) fn get(&self, bucket: &str, key: &str) -> Option<CachedObject> {
        self.0.get(&BorrowedName(bucket, key))
    }

    /// Stores `manifest`, and keeps the status of its key.
    pub(crate) fn insert(&self, manifest: Manifest) -> Arc<Manifest> {
        let previous = self.0.peek(&BorrowedName(&manifest.bucket, &manifest.key));
        let manifest = Arc::new(manifest);
        self.insert_object(CachedObject {
            manifest: Arc::clone(&manifest),
            status: previous.and_then(|previous| previous.status),
        });
        manifest
    }

    pub(crate) fn insert_object(&self, object: CachedObject) {
        let name = (object.manifest.bucket.clone(), object.manifest.key.clone());
        self.0.insert(name, object);
    }
}
