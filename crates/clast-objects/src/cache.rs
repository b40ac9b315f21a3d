//! A cache of authenticated manifests, bounded by their memory.

use std::hash::Hash;
use std::sync::Arc;

use clast_metadata::Manifest;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, Equivalent, OptionsBuilder, Weighter};

/// The capacity is divided among the shards, and the largest manifest must fit in one.
const SHARD_COUNT: usize = 4;

/// An estimate of the fixed memory of an entry: structs, map nodes and short strings.
const ENTRY_OVERHEAD_BYTES: u64 = 1024;

#[derive(Clone)]
struct ManifestWeighter;

impl Weighter<(String, String), Arc<Manifest>> for ManifestWeighter {
    fn weight(&self, (_, key): &(String, String), manifest: &Arc<Manifest>) -> u64 {
        let attributes = &manifest.attributes;
        let text_bytes: usize = (attributes.headers.iter().chain(&attributes.user_metadata))
            .chain(&attributes.tags)
            .map(|(name, value)| name.len() + value.len() + 2 * size_of::<String>())
            .sum();
        let attachment_bytes: usize = (manifest.attachments.iter())
            .map(|attachment| size_of_val(&*attachment.chunks))
            .sum();
        let list_bytes = manifest.stripes.compute_heap_size() + size_of_val(&*manifest.part_sizes);
        ENTRY_OVERHEAD_BYTES + (2 * key.len() + text_bytes + attachment_bytes + list_bytes) as u64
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
pub(crate) struct ManifestCache(Cache<(String, String), Arc<Manifest>, ManifestWeighter>);

impl ManifestCache {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        Self(create_cache(capacity_bytes, ManifestWeighter))
    }

    pub(crate) fn get(&self, bucket: &str, key: &str) -> Option<Arc<Manifest>> {
        self.0.get(&BorrowedName(bucket, key))
    }

    pub(crate) fn insert(&self, manifest: Manifest) -> Arc<Manifest> {
        let name = (manifest.bucket.clone(), manifest.key.clone());
        let manifest = Arc::new(manifest);
        self.0.insert(name, Arc::clone(&manifest));
        manifest
    }
}
