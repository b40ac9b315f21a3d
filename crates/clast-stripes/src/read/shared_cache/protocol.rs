//! The calls between the caches of two gateways. Their payloads are cache records.

use clast_codec::Profile;
use clast_planner::stripe::MAX_DEPTH;
use clast_protocol::define_method;
use clast_rpc::{HashedPayload, Payload};
use serde::{Deserialize, Serialize};

use crate::read::run::{RunKey, RunRead, encode_header};
use crate::read::window::{IndexSet, Symbol};

/// The runs that an owner holds or would store, each with the chunks that it holds.
pub(super) type RunListing = Vec<(RunKey, IndexSet)>;

/// Lists the owner's runs that the caller's memory has lacked since its last report, once for each read.
#[derive(Serialize, Deserialize)]
pub(super) struct ReportMisses(pub Vec<RunKey>);

/// Requests symbols from the owner's memory. The payload is empty unless it has all of them.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadRun(pub RunRead);

/// Offers the symbols in the payload to the owner.
#[derive(Serialize, Deserialize)]
pub(super) struct StoreRun(pub RunRead);

/// A payload does not match the hashes of its chunks.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct InvalidRun;

define_method!(ReportMisses => Result<RunListing, ()>, id: 300, lane: Control, caller: Gateway, cancellable: true);
define_method!(ReadRun => Result<(), ()>, id: 301, lane: Read, caller: Gateway, cancellable: true);
define_method!(StoreRun => Result<(), InvalidRun>, id: 302, lane: Bulk, caller: Gateway, cancellable: true);

pub(super) fn encode_symbols(symbols: Vec<Symbol>) -> Payload {
    let parts = |symbol: Symbol| [encode_header(&symbol).into(), symbol.bytes];
    symbols.into_iter().flat_map(parts).collect()
}

/// Returns the verified symbols of `run`. Both it and `payload` may be untrusted.
pub(super) fn decode_symbols(
    profile: Profile,
    run: &RunRead,
    payload: HashedPayload,
) -> Result<Vec<Symbol>, InvalidRun> {
    let is_valid = run.chunk_length <= profile.chunk_size()
        && run.iter_chunk_indices().all(|index| index < MAX_DEPTH)
        && payload.get_bytes().len() == run.chunks.len() * run.get_record_length(profile);
    if !is_valid {
        return Err(InvalidRun);
    }
    let chunks = run.chunks.iter().zip(run.locate_symbols(profile));
    let symbols =
        chunks.map(|(&(_, hash), range)| run.verify_record(profile, hash, &payload, range));
    symbols.collect::<Option<_>>().ok_or(InvalidRun)
}
