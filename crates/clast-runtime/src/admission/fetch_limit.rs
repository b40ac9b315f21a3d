//! Limits the fetches in flight, so that requests wait in the fair queue and not in the queues of
//! disks, links and processors, which serve them in their order of arrival. It has no I/O and no clock.
//!
//! By Little's law, the latency of a saturated resource is proportional to the requests in flight.
//! Once per *round*, each window is therefore scaled by the ratio of its target to the measured
//! latency. journal/fair-queue.md has the measurements.

use std::time::Duration;

use tokio::time::Instant;

use super::resource::Limit;

/// The congestion delay that keeps randomly chosen disks and links about 90% busy.
const TARGET_CONGESTION_DELAY: Duration = Duration::from_millis(200);
/// While light callers read, the others may raise the latency of the nodes to this multiple.
const MAX_LATENCY_FACTOR: u32 = 2;
/// Or by this much, if that is more.
const MIN_ADDED_LATENCY: Duration = Duration::from_millis(3);
/// And they may make the gateway's tasks wait this long for a thread.
const TARGET_SCHEDULING_DELAY: Duration = Duration::from_millis(2);
/// A light caller counts for this long after its read.
const LIGHT_CALLER_LIFETIME: Duration = Duration::from_secs(5);

/// The window of an idle gateway: about 400 short reads, or two whole stripes.
pub(super) const INITIAL_WINDOW: usize = 128 << 20;
const MIN_WINDOW: usize = 64 << 20;
/// The window does not shrink below the recent throughput times this. Stalls and packet loss delay
/// fetches too, and then a smaller window would only lower the throughput.
const MIN_WINDOW_DURATION: Duration = Duration::from_millis(600);
/// The time constant of that throughput.
const THROUGHPUT_LIFETIME: Duration = Duration::from_secs(3);
const MIN_SHARE: usize = 16 << 20;
/// Added in each round, which makes the windows of gateways with one bottleneck converge.
const WINDOW_INCREMENT: usize = 2 << 20;
/// A window may exceed its peak use by this factor.
const MAX_HEADROOM_FACTOR: usize = 4;

/// A round ends once this many of its fetches have finished, which renews the means of [`NodeLoad`].
const ROUND_FETCH_COUNT: usize = 24;
const ROUND_BYTES: usize = 128 << 20;
const MAX_ROUND_DURATION: Duration = Duration::from_secs(1);

/// If a share below this has not met the latency target for [`BASELINE_TIMEOUT`], the latency has
/// another cause than the caller.
const SMALL_SHARE: usize = 32 << 20;
const BASELINE_TIMEOUT: Duration = Duration::from_secs(10);

/// The means of a gateway's recent requests to nodes. They are zero if there were none.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeLoad {
    pub latency: Duration,
    /// The time by which they exceeded the lowest latency of their nodes.
    pub congestion_delay: Duration,
}

pub(super) struct FinishedFetch {
    pub start_time: Instant,
    pub byte_count: usize,
    /// The time for which a task has just waited for a thread, if that was measured.
    pub scheduling_delay: Duration,
}

#[derive(Default)]
struct Round {
    /// Of the fetches that began in this round and have finished.
    fetch_count: usize,
    byte_count: usize,
    total_scheduling_delay: Duration,
    peak_bytes: usize,
    peak_caller_bytes: usize,
}

pub(super) struct FetchLimit {
    /// The bytes in flight that keep the bottleneck busy.
    window: usize,
    /// The bytes of one caller that keep the reads of light callers fast.
    share: usize,
    /// The bytes of the finished fetches, decaying with [`THROUGHPUT_LIFETIME`].
    recent_bytes: f64,
    round: Round,
    round_start_time: Instant,
    light_read_time: Option<Instant>,
    /// The lowest latency of a round. Without one, `share` shrinks until a round can supply it.
    baseline: Option<Duration>,
    /// When `share` was last at least [`SMALL_SHARE`].
    large_share_time: Instant,
}

fn scale_window(window: usize, peak_bytes: usize, ratio: f64) -> usize {
    // The first fetches after an increase show only a part of its effect, so a full step would overshoot.
    let factor = ratio.min(ratio.sqrt()).clamp(0.5, 2.0);
    let scale = |byte_count| (byte_count as f64 * factor) as usize;
    if ratio < 1.0 {
        scale(window.min(peak_bytes)) + WINDOW_INCREMENT
    } else {
        let max_window = (MAX_HEADROOM_FACTOR * peak_bytes).max(INITIAL_WINDOW);
        (scale(window) + WINDOW_INCREMENT).min(max_window)
    }
}

impl FetchLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            window: INITIAL_WINDOW,
            share: INITIAL_WINDOW,
            recent_bytes: 0.0,
            round: Round::default(),
            round_start_time: now,
            light_read_time: None,
            baseline: None,
            large_share_time: now,
        }
    }

    /// One caller can fill the window, and leaves room for the others.
    pub fn get_limit(&self) -> Limit {
        Limit {
            total_bytes: self.window / 3 * 4,
            bytes_per_caller: self.window.min(self.share),
        }
    }

    pub fn record_light_read(&mut self, now: Instant) {
        self.light_read_time = Some(now);
    }

    pub fn has_light_callers(&self, now: Instant) -> bool {
        (self.light_read_time).is_some_and(|time| now - time < LIGHT_CALLER_LIFETIME)
    }

    /// Records the bytes that all callers have in flight, and those of one.
    pub fn record_usage(&mut self, total_bytes: usize, caller_bytes: usize) {
        self.round.peak_bytes = self.round.peak_bytes.max(total_bytes);
        self.round.peak_caller_bytes = self.round.peak_caller_bytes.max(caller_bytes);
    }

    pub fn record_fetch(&mut self, fetch: &FinishedFetch) {
        self.recent_bytes += fetch.byte_count as f64;
        if fetch.start_time >= self.round_start_time {
            self.round.fetch_count += 1;
            self.round.byte_count += fetch.byte_count;
            self.round.total_scheduling_delay += fetch.scheduling_delay;
        }
    }

    pub fn is_round_finished(&self, now: Instant) -> bool {
        self.has_full_round() || now - self.round_start_time >= MAX_ROUND_DURATION
    }

    fn has_full_round(&self) -> bool {
        self.round.fetch_count >= ROUND_FETCH_COUNT || self.round.byte_count >= ROUND_BYTES
    }

    pub fn finish_round(&mut self, load: NodeLoad, now: Instant) {
        let ratio = TARGET_CONGESTION_DELAY.div_duration_f64(load.congestion_delay);
        let age = (now - self.round_start_time).div_duration_f64(THROUGHPUT_LIFETIME);
        self.recent_bytes *= (-age).exp();
        let min_bytes =
            self.recent_bytes * MIN_WINDOW_DURATION.div_duration_f64(THROUGHPUT_LIFETIME);
        let min_window = (min_bytes as usize).clamp(MIN_WINDOW, self.window);
        self.window = scale_window(self.window, self.round.peak_bytes, ratio).max(min_window);
        if now - self.large_share_time > BASELINE_TIMEOUT {
            (self.baseline, self.large_share_time) = (None, now);
        }
        let is_unloaded = (1..=2 * MIN_SHARE).contains(&self.round.peak_caller_bytes);
        if !load.latency.is_zero() && (is_unloaded || self.baseline.is_some()) {
            self.baseline = Some(self.baseline.unwrap_or(Duration::MAX).min(load.latency));
        }
        self.share = match self.has_light_callers(now) {
            true => scale_window(
                self.share,
                self.round.peak_caller_bytes,
                self.compute_share_ratio(load.latency),
            )
            .max(MIN_SHARE),
            false => self.window,
        };
        if self.share >= SMALL_SHARE {
            self.large_share_time = now;
        }
        (self.round, self.round_start_time) = (Round::default(), now);
    }

    fn compute_share_ratio(&self, latency: Duration) -> f64 {
        let baseline = self.baseline.unwrap_or_default();
        let target = (MAX_LATENCY_FACTOR * baseline).max(baseline + MIN_ADDED_LATENCY);
        let scheduling_delay =
            self.round.total_scheduling_delay / self.round.fetch_count.max(1) as u32;
        (target.div_duration_f64(latency))
            .min(TARGET_SCHEDULING_DELAY.div_duration_f64(scheduling_delay))
    }
}
