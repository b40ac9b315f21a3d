//! Paces the file data of access keys that have a `max_rate`. Other keys never reach a lock here.
//!
//! Each gateway has a token bucket per identity. Gateways that serve a limited identity exchange
//! their rates, and each then takes what the others leave, but at least an equal share.

use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::{GatewayRates, MetadataClient, MetadataError, UniqueId};
use clast_planner::GatewayId;
use parking_lot::Mutex;

pub(super) const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// A report that stays the same for this long is from a gateway that has stopped.
const REPORT_LIFETIME: Duration = Duration::from_secs(5);
/// An idle key may transfer the bytes of this duration at once.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// Short pieces keep each of a key's connections from being idle until its client times out.
const PIECES_PER_SECOND: u64 = 64;
/// Stops a client that does not wait for its responses from getting further ahead of the limit.
const MAX_ABANDONED_BYTES: usize = 256 << 20;

struct TokenBucket {
    max_rate: u64,
    /// The rate of each other gateway that serves the identity.
    other_rates: Vec<u64>,
    /// When the reserved bytes would end if they were sent without a burst.
    reserved_until: Instant,
    /// The bytes that were reserved after `measurement_start`.
    measured_bytes: u64,
    measurement_start: Instant,
    /// The bytes of ended requests that have been transferred, but not reserved yet.
    abandoned_bytes: usize,
}

impl TokenBucket {
    /// Returns this gateway's part of `max_rate`.
    fn compute_share(&self) -> u64 {
        let unused_rate =
            (self.other_rates.iter().copied()).fold(self.max_rate, u64::saturating_sub);
        unused_rate.max(self.max_rate.div_ceil(self.other_rates.len() as u64 + 1))
    }

    /// Returns the rate since the previous call, or the whole share if the burst is mostly used up.
    fn measure_rate(&mut self, now: Instant) -> u64 {
        let duration = now - std::mem::replace(&mut self.measurement_start, now);
        let length = std::mem::take(&mut self.measured_bytes);
        if self.reserved_until > now + BURST_DURATION / 2 {
            return self.compute_share();
        }
        (length as f64 / duration.max(EXCHANGE_INTERVAL).as_secs_f64()) as u64
    }
}

/// The limiters of one gateway.
pub struct RateLimiters {
    metadata: MetadataClient,
    buckets: Mutex<HashMap<String, RateLimiter>>,
    exchange: tokio::sync::Mutex<ExchangeState>,
}

#[derive(Default)]
struct ExchangeState {
    /// Whether this gateway's last committed report had a rate.
    has_reported_rates: bool,
    /// The last report of each other gateway, and when it was first seen. No clocks are compared.
    last_reports: HashMap<GatewayId, (UniqueId, Instant)>,
}

impl RateLimiters {
    pub(super) fn new(metadata: MetadataClient) -> Self {
        Self {
            metadata,
            buckets: Mutex::default(),
            exchange: Default::default(),
        }
    }

    /// Returns the limiter that all requests of `identity` share, at `max_rate` bytes per second.
    pub fn get_limiter(&self, identity: &str, max_rate: NonZeroU64) -> RateLimiter {
        let mut buckets = self.buckets.lock();
        if let Some(limiter) = buckets.get(identity) {
            limiter.0.lock().max_rate = max_rate.get();
            return limiter.clone();
        }
        let limiter = RateLimiter(Arc::new(Mutex::new(TokenBucket {
            max_rate: max_rate.get(),
            other_rates: Vec::new(),
            reserved_until: Instant::now(),
            measured_bytes: 0,
            measurement_start: Instant::now(),
            abandoned_bytes: 0,
        })));
        buckets.insert(identity.to_owned(), limiter.clone());
        limiter
    }

    /// Reports the rates of `gateway` and applies those of the others, unless no limited key is in use.
    pub(super) async fn exchange_rates(&self, gateway: GatewayId) -> Result<(), MetadataError> {
        let (mut state, now) = (self.exchange.lock().await, Instant::now());
        let rates: BTreeMap<_, _> = (self.buckets.lock().iter())
            .map(|(identity, limiter)| (identity.clone(), limiter.0.lock().measure_rate(now)))
            .filter(|&(_, rate)| rate > 0)
            .collect();
        let has_rates = !rates.is_empty();
        if !has_rates && !state.has_reported_rates {
            return Ok(());
        }
        let id = UniqueId::generate();
        let mut reports = self
            .metadata
            .exchange_rates(GatewayRates { gateway, id, rates })
            .await?;
        state.has_reported_rates = has_rates;
        reports.retain(|report| {
            let (id, seen_at) = state
                .last_reports
                .entry(report.gateway)
                .or_insert((report.id, now));
            if *id != report.id {
                (*id, *seen_at) = (report.id, now);
            }
            now - *seen_at < REPORT_LIFETIME
        });
        for (identity, limiter) in self.buckets.lock().iter() {
            let rates = reports
                .iter()
                .filter_map(|report| report.rates.get(identity));
            limiter.0.lock().other_rates = rates.copied().collect();
        }
        Ok(())
    }
}

/// Delays the transfers of one identity in their order of arrival, and refuses none.
#[derive(Clone)]
pub struct RateLimiter(Arc<Mutex<TokenBucket>>);

impl RateLimiter {
    /// Returns the most bytes that a transfer should reserve at once.
    pub fn get_piece_length(&self) -> usize {
        self.0.lock().max_rate.div_ceil(PIECES_PER_SECOND) as usize
    }

    /// Returns whether a request may transfer bytes now, and reserve them before its response ends.
    pub fn permits_deferral(&self) -> bool {
        self.0.lock().abandoned_bytes < MAX_ABANDONED_BYTES
    }

    /// Records `length` deferred bytes whose client has left. The caller must pass them to
    /// [`Self::reserve_abandoned_bytes`].
    pub fn add_abandoned_bytes(&self, length: usize) {
        self.0.lock().abandoned_bytes += length;
    }

    /// Like [`Self::reserve_bytes`], for bytes of [`Self::add_abandoned_bytes`].
    pub fn reserve_abandoned_bytes(&self, length: usize) -> Duration {
        self.0.lock().abandoned_bytes -= length;
        self.reserve_bytes(length)
    }

    /// Reserves `length` bytes, and returns the delay that must precede their transfer.
    pub fn reserve_bytes(&self, length: usize) -> Duration {
        let (mut bucket, now) = (self.0.lock(), Instant::now());
        let duration = Duration::from_secs_f64(length as f64 / bucket.compute_share() as f64);
        bucket.measured_bytes += length as u64;
        bucket.reserved_until = now.max(bucket.reserved_until) + duration;
        bucket
            .reserved_until
            .saturating_duration_since(now + BURST_DURATION)
    }
}
