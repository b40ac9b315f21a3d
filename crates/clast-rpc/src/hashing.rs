//! Hashes ranges of a response's payload while it arrives.
//!
//! Those bytes are still in the CPU cache, where hashing takes half the time, and each connection hashes
//! on its own task, so the runs of one read are hashed in parallel and during their transfer.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use clast_codec::{Hash, hash_symbol};
use foldhash::HashMap;
use parking_lot::Mutex;

/// A received payload, with the hashes of some of its ranges.
#[derive(Clone, Debug, Default)]
pub struct HashedPayload {
    pub(crate) bytes: Bytes,
    pub(crate) hashes: Vec<(Range<usize>, Hash)>,
}

impl HashedPayload {
    /// Returns the whole payload.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns [`hash_symbol`] of `range`, which it computes unless that was done on arrival.
    pub fn hash_range(&self, range: Range<usize>) -> Hash {
        match self.hashes.iter().find(|(hashed, _)| *hashed == range) {
            Some(&(_, hash)) => hash,
            None => hash_symbol(&self.bytes[range]),
        }
    }
}

impl From<Bytes> for HashedPayload {
    fn from(bytes: Bytes) -> Self {
        let hashes = Vec::new();
        Self { bytes, hashes }
    }
}

/// The ascending ranges to hash, for each call of a connection that awaits its response. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct HashRequests(Arc<Mutex<HashMap<u64, Vec<Range<usize>>>>>);

impl HashRequests {
    pub fn insert_ranges(&self, call_id: u64, ranges: Vec<Range<usize>>) {
        if !ranges.is_empty() {
            self.0.lock().insert(call_id, ranges);
        }
    }

    pub fn take_ranges(&self, call_id: u64) -> Vec<Range<usize>> {
        self.0.lock().remove(&call_id).unwrap_or_default()
    }
}

/// Extends `hashes`, which belong to the first `ranges`, by those of the ranges within `received`.
pub(crate) fn hash_received_ranges(
    received: &[u8],
    ranges: &[Range<usize>],
    hashes: &mut Vec<(Range<usize>, Hash)>,
) {
    let hash_range =
        |range: &Range<usize>| Some((range.clone(), hash_symbol(received.get(range.clone())?)));
    hashes.extend(ranges[hashes.len()..].iter().map_while(hash_range));
}
