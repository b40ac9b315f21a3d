//! Estimates the network between this gateway and one node, from latencies without their disk time.
//!
//! The *lag* of a sample is the part of its latency that neither the node's distance nor the latency
//! of other nodes explains. A long link therefore has no lag, and neither has a busy gateway.

use std::time::Duration;

use tokio::time::Instant;

/// The latency of a message of this length shows the rate of a link, and of a shorter one its delay.
const MIN_LONG_LENGTH: u64 = 64 << 10;
/// A long message may take this many round trips, for example in TCP's slow start.
const LONG_ROUND_TRIP_COUNT: u32 = 4;
const WINDOW_SAMPLE_COUNT: usize = 5;
const SAMPLE_LIFETIME: Duration = Duration::from_secs(30);
/// A sample with this lag is *late*.
pub(super) const LATE_LAG: Duration = Duration::from_millis(125);
/// The typical latency covers about this many samples.
const TYPICAL_SAMPLE_COUNT: u32 = 32;
/// Lets a typical latency grow from zero.
const OUTLIER_MARGIN: Duration = Duration::from_millis(15);

/// A request that has just been answered.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    /// When it was sent.
    pub start_time: Instant,
    /// Its latency, without the time that the node spent at the disk.
    pub network_time: Duration,
    /// The length of its payload, in either direction.
    pub length: u64,
}

impl Transfer {
    pub(super) fn is_long(&self) -> bool {
        is_long(self.length)
    }
}

pub(super) fn is_long(length: u64) -> bool {
    length >= MIN_LONG_LENGTH
}

/// A moving mean on which a few slow nodes have little effect.
#[derive(Clone, Copy, Default)]
pub(super) struct TypicalLatency(Option<(Duration, u64)>);

impl TypicalLatency {
    /// Returns the typical latency of a transfer of `length` bytes.
    pub fn estimate_latency(&self, length: u64) -> Duration {
        match self.0 {
            Some((mean, mean_length)) if is_long(length) => {
                mean.mul_f64((length as f64 / mean_length as f64).max(1.0))
            }
            _ => self.0.unwrap_or_default().0,
        }
    }

    /// Returns the typical latency for the length of `transfer`, and then includes it in the mean.
    pub fn record_transfer(&mut self, transfer: &Transfer) -> Duration {
        let (mean, length) = *(self.0).get_or_insert((transfer.network_time, transfer.length));
        let typical = self.estimate_latency(transfer.length);
        let bounded = transfer.network_time.min(2 * typical + OUTLIER_MARGIN);
        let count = TYPICAL_SAMPLE_COUNT;
        self.0 = Some((
            (mean * (count - 1) + bounded) / count,
            (length * u64::from(count - 1) + transfer.length) / u64::from(count),
        ));
        typical
    }
}

#[derive(Clone, Copy)]
struct Sample {
    transfer: Transfer,
    end_time: Instant,
    lag: Duration,
}

/// The last samples of one class of lengths, newest first.
#[derive(Default)]
struct Window([Option<Sample>; WINDOW_SAMPLE_COUNT]);

impl Window {
    fn iter_samples(&self, now: Instant) -> impl Iterator<Item = &Sample> {
        (self.0.iter().flatten()).filter(move |sample| now - sample.end_time < SAMPLE_LIFETIME)
    }

    /// Returns the value that most of a full window reaches, if there are enough samples.
    fn find_median<T: Ord>(&self, now: Instant, get_value: impl Fn(&Sample) -> T) -> Option<T> {
        let mut values = Vec::from_iter(self.iter_samples(now).map(get_value));
        values.sort_unstable();
        values.into_iter().nth_back(WINDOW_SAMPLE_COUNT / 2)
    }
}

#[derive(Default)]
pub(super) struct Link {
    min_delay: Option<Duration>,
    /// Of short and of long transfers.
    windows: [Window; 2],
}

impl Link {
    /// Returns the time in which a transfer of `length` bytes has no lag, if other nodes take `typical_time`.
    pub fn compute_allowed_time(&self, length: u64, typical_time: Duration) -> Duration {
        let round_trip_count = if is_long(length) {
            LONG_ROUND_TRIP_COUNT
        } else {
            1
        };
        round_trip_count * self.min_delay.unwrap_or_default() + 2 * typical_time
    }

    /// Returns the lag of `transfer`, if other nodes take `typical_time` for one like it.
    pub fn compute_lag(&self, transfer: &Transfer, typical_time: Duration) -> Duration {
        // The first short transfer defines the distance.
        if self.min_delay.is_none() && !transfer.is_long() {
            return Duration::ZERO;
        }
        (transfer.network_time)
            .saturating_sub(self.compute_allowed_time(transfer.length, typical_time))
    }

    /// Records `transfer`, and returns the lag that it shares with most recent ones of its class.
    pub fn record_transfer(&mut self, transfer: Transfer, lag: Duration, now: Instant) -> Duration {
        if !transfer.is_long() {
            let min_delay = self.min_delay.unwrap_or(Duration::MAX);
            self.min_delay = Some(min_delay.min(transfer.network_time));
        }
        let window = &mut self.windows[usize::from(transfer.is_long())];
        // Requests that were open together show the same pause, which counts once.
        if window.0[0].is_some_and(|last| transfer.start_time < last.end_time) {
            return Duration::ZERO;
        }
        window.0.rotate_right(1);
        window.0[0] = Some(Sample {
            transfer,
            end_time: now,
            lag,
        });
        match lag >= LATE_LAG {
            true => lag.min((window.find_median(now, |sample| sample.lag)).unwrap_or_default()),
            false => Duration::ZERO,
        }
    }

    /// Returns the median latency of short requests.
    pub fn estimate_delay(&self, now: Instant) -> Option<Duration> {
        self.windows[0].find_median(now, |sample| sample.transfer.network_time)
    }

    /// Returns the median rate of long requests, in bytes per second.
    pub fn estimate_rate(&self, now: Instant) -> Option<u64> {
        self.windows[1].find_median(now, |Sample { transfer, .. }| {
            (transfer.length as f64 / transfer.network_time.as_secs_f64()) as u64
        })
    }

    /// Returns the highest recent lag, but at most four times the second highest. Packet loss delays
    /// only some requests, and a single pause only one. The current `silence` of the node counts as a sample.
    pub fn estimate_peak_lag(&self, silence: Duration, now: Instant) -> Duration {
        let (mut highest, mut second) = (silence, Duration::ZERO);
        for sample in self
            .windows
            .iter()
            .flat_map(|window| window.iter_samples(now))
        {
            (highest, second) = (highest.max(sample.lag), second.max(highest.min(sample.lag)));
        }
        highest.min(4 * second)
    }

    pub fn has_late_sample(&self, now: Instant) -> bool {
        let mut samples = self
            .windows
            .iter()
            .flat_map(|window| window.iter_samples(now));
        samples.any(|sample| sample.lag >= LATE_LAG)
    }
}
