//! The method through which gateways, which accept no calls, learn each other's client traffic.
//!
//! Samples are signed, so a node can withhold one but not forge it.

use std::collections::BTreeMap;

use clast_planner::GatewaySession;
use clast_rpc::{Payload, Router, Ticket};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Client traffic per second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TrafficRates {
    pub read_rate: f64,
    pub failed_read_rate: f64,
    pub read_byte_rate: f64,
    /// Bytes committed to volumes, before coding.
    pub written_byte_rate: f64,
}

/// The latest traffic of one gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrafficSample {
    pub session: GatewaySession,
    /// The renewals of the gateway's lease so far, which date the sample without a clock.
    pub renewal_count: u64,
    pub rates: TrafficRates,
    /// For each class of times to the first bytes of a read, its bound in microseconds and its count.
    /// Empty before [`clast_rpc::FormatVersion::SHARED_LATENCIES`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub latency_counts: Vec<(u64, u64)>,
}

/// Stores `sample`, and returns the latest one of each gateway.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExchangeTraffic {
    pub sample: Ticket<TrafficSample>,
}

define_method!(ExchangeTraffic => Result<Vec<Ticket<TrafficSample>>, String>,
    id: 391, lane: Control, caller: Gateway, cancellable: false);

impl ExchangeTraffic {
    pub fn register_handler(router: &mut Router) {
        let samples = Mutex::new(BTreeMap::new());
        router.register(move |caller, request: Self, _| {
            let mut samples = samples.lock();
            samples.insert(caller.name.clone(), request.sample);
            let response = Vec::from_iter(samples.values().cloned());
            std::future::ready(Ok((response, Payload::empty())))
        });
    }
}
