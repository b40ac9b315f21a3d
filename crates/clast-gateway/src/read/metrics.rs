//! Counters of the read path.

use prometheus_client::{metrics::counter::Counter, registry::Registry};

pub(super) struct ReadMetrics {
    pub symbols: Counter,
    pub fetched_symbols: Counter,
    pub decoded_symbols: Counter,
    pub requested_fragments: Counter,
    pub hedged_fragments: Counter,
    pub corrupt_fragments: Counter,
    pub fetched_bytes: Counter,
    pub cross_site_bytes: Counter,
    pub unavailable_chunks: Counter,
    pub refusals: Counter,
}

impl ReadMetrics {
    pub fn register_in(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("read");
        let mut add_counter = |name: &str, help: &str| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        };
        Self {
            symbols: add_counter("symbols", "Symbols that reads needed"),
            fetched_symbols: add_counter("fetched_symbols", "Symbols that missed the cache"),
            decoded_symbols: add_counter("decoded_symbols", "Symbols computed from coded rows"),
            requested_fragments: add_counter("requested_fragments", "Fragments requested"),
            hedged_fragments: add_counter("hedged_fragments", "Fragments requested as hedges"),
            corrupt_fragments: add_counter("corrupt_fragments", "Fragments reported as damaged"),
            fetched_bytes: add_counter("fetched_bytes", "Record bytes received from nodes"),
            cross_site_bytes: add_counter("cross_site_bytes", "Record bytes from other sites"),
            unavailable_chunks: add_counter("unavailable_chunks", "Chunk fetches that failed"),
            refusals: add_counter("refusals", "Reads refused with SlowDown"),
        }
    }
}
