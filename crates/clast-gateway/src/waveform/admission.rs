//! Bounds the number and the memory of the queries in progress, so that no caller can take all.
//!
//! A query learns its size while it searches, so it reserves memory in steps. It is refused instead
//! of waiting, because queries that each hold a part of the budget would wait for each other.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

use super::WaveformError;
use crate::Gateway;

const GATEWAY_LIMIT: Usage = Usage {
    query_count: 512,
    byte_count: 1536 << 20,
};
/// Enough memory for the largest query.
const KEY_LIMIT: Usage = Usage {
    query_count: 128,
    byte_count: 640 << 20,
};
/// A query up to this size is never refused for the memory of others.
const GUARANTEED_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, Default)]
struct Usage {
    query_count: usize,
    byte_count: usize,
}

/// The usage of each access key.
#[derive(Clone, Debug, Default)]
pub(crate) struct QueryAdmission(Arc<Mutex<HashMap<Arc<str>, Usage>>>);

impl QueryAdmission {
    fn admit_query(&self, access_key: &str) -> Result<QueryPermit, WaveformError> {
        let mut usages = self.0.lock();
        let total_count: usize = usages.values().map(|usage| usage.query_count).sum();
        let key_count = usages.get(access_key).map_or(0, |usage| usage.query_count);
        let (key_limit, gateway_limit) = (KEY_LIMIT.query_count, GATEWAY_LIMIT.query_count);
        if key_count == key_limit || total_count == gateway_limit {
            return Err(WaveformError::Overloaded {
                key_limit,
                gateway_limit,
                unit: "queries",
            });
        }
        usages.entry(access_key.into()).or_default().query_count += 1;
        Ok(QueryPermit {
            admission: self.clone(),
            access_key: access_key.into(),
            byte_count: AtomicUsize::new(0),
        })
    }
}

impl Gateway {
    /// Admits a waveform query of `access_key`.
    pub fn admit_query(&self, access_key: &str) -> Result<Arc<QueryPermit>, WaveformError> {
        self.query_admission.admit_query(access_key).map(Arc::new)
    }
}

/// Counts as one query, with the memory that it has reserved, until it is dropped.
#[derive(Debug)]
pub struct QueryPermit {
    admission: QueryAdmission,
    pub(super) access_key: Arc<str>,
    byte_count: AtomicUsize,
}

impl QueryPermit {
    /// Adds `byte_count` to the query's memory. The query must end if this fails.
    pub(super) fn reserve_memory(&self, byte_count: usize) -> Result<(), WaveformError> {
        let query_bytes = self.byte_count.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        let mut usages = self.admission.0.lock();
        let usage = usages
            .get_mut(&self.access_key)
            .expect("a permit keeps its entry");
        usage.byte_count += byte_count;
        if query_bytes > GUARANTEED_BYTES
            && (usage.byte_count > KEY_LIMIT.byte_count
                || usages.values().map(|usage| usage.byte_count).sum::<usize>()
                    > GATEWAY_LIMIT.byte_count)
        {
            return Err(WaveformError::Overloaded {
                key_limit: KEY_LIMIT.byte_count >> 20,
                gateway_limit: GATEWAY_LIMIT.byte_count >> 20,
                unit: "MiB of memory",
            });
        }
        Ok(())
    }

    /// Releases all of the query's memory above `retained_bytes`.
    pub fn shrink_memory(&self, retained_bytes: usize) {
        let previous_bytes = self.byte_count.fetch_min(retained_bytes, Ordering::Relaxed);
        if let Some(usage) = self.admission.0.lock().get_mut(&self.access_key) {
            usage.byte_count -= previous_bytes.saturating_sub(retained_bytes);
        }
    }
}

impl Drop for QueryPermit {
    fn drop(&mut self) {
        self.shrink_memory(0);
        let mut usages = self.admission.0.lock();
        if let Some((access_key, mut usage)) = usages.remove_entry(&self.access_key)
            && usage.query_count > 1
        {
            usage.query_count -= 1;
            usages.insert(access_key, usage);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_at_its_limit_is_refused_until_a_query_ends() {
        let admission = QueryAdmission::default();
        let mut permits = Vec::from_iter(std::iter::from_fn(|| admission.admit_query("busy").ok()));
        assert_eq!(permits.len(), KEY_LIMIT.query_count);
        assert!(admission.admit_query("other").is_ok());
        permits.pop();
        assert!(admission.admit_query("busy").is_ok());
    }

    #[test]
    fn exhausted_memory_refuses_only_large_queries_until_it_is_released() {
        let admission = QueryAdmission::default();
        let start_query = |access_key, byte_count| {
            let permit = admission.admit_query(access_key).unwrap();
            permit.reserve_memory(byte_count).map(|()| permit)
        };
        let first = start_query("first", KEY_LIMIT.byte_count).unwrap();
        assert!(start_query("first", GUARANTEED_BYTES + 1).is_err());
        let second = start_query("second", KEY_LIMIT.byte_count).unwrap();
        let remaining_bytes = GATEWAY_LIMIT.byte_count - 2 * KEY_LIMIT.byte_count;
        let _third = start_query("third", remaining_bytes).unwrap();
        assert!(start_query("fourth", GUARANTEED_BYTES + 1).is_err());
        let _small = start_query("first", GUARANTEED_BYTES).unwrap();
        second.shrink_memory(1);
        assert!(start_query("fourth", GUARANTEED_BYTES + 1).is_ok());
        drop(first);
        assert!(start_query("first", KEY_LIMIT.byte_count - GUARANTEED_BYTES).is_ok());
    }
}
