//! Spreads a gateway's bursts of uploads, so that they do not overflow its site's link.
//!
//! A stripe leaves on about 40 connections at once, whose windows together exceed a router's buffer. The
//! lost packets then shrink the windows of those connections, the slowest of which every later stripe awaits,
//! and of the reads that share the link. The link's rate is unknown, so the limit follows what the gateway
//! has just transferred. journal/upload-pacing.md has the measurements.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A gateway that receives this many bytes per second leaves most of the link to reads.
const BUSY_RECEIVE_RATE: f64 = 128e6;
const BUSY_SEND_RATE: f64 = 256e6;
/// Any other may always fill a link of 10 Gbit/s, with the headers of TLS, TCP and IP.
const IDLE_SEND_RATE: f64 = 1e9;
/// Uploads may always add this share of the reads.
const RECEIVE_RATE_SHARE: f64 = 0.25;
/// Lasting uploads raise their limit by this factor in each [`MIN_SAMPLE_DURATION`].
const SEND_RATE_FACTOR: f64 = 2.0;
const MIN_SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// A shorter wait is skipped, because it is below the resolution of the timers.
const MIN_DELAY: Duration = Duration::from_millis(2);

pub(crate) struct Pacer(Mutex<Schedule>);

struct Schedule {
    sample_start_time: Instant,
    received_bytes: usize,
    sent_bytes: usize,
    /// In bytes per second.
    rate_limit: f64,
    /// When the bytes so far will have been sent at that rate.
    end_time: Instant,
}

impl Schedule {
    fn update_limit(&mut self, now: Instant) {
        let duration = now - self.sample_start_time;
        if duration < MIN_SAMPLE_DURATION {
            return;
        }
        let take_rate = |bytes| std::mem::take::<usize>(bytes) as f64 / duration.as_secs_f64();
        let (receive_rate, send_rate) = (
            take_rate(&mut self.received_bytes),
            take_rate(&mut self.sent_bytes),
        );
        self.sample_start_time = now;
        let min_rate = match receive_rate < BUSY_RECEIVE_RATE {
            true => IDLE_SEND_RATE,
            false => (RECEIVE_RATE_SHARE * receive_rate).max(BUSY_SEND_RATE),
        };
        self.rate_limit = min_rate.max(SEND_RATE_FACTOR * send_rate);
    }
}

impl Pacer {
    pub fn new() -> Self {
        Self(Mutex::new(Schedule {
            sample_start_time: Instant::now(),
            received_bytes: 0,
            sent_bytes: 0,
            rate_limit: IDLE_SEND_RATE,
            end_time: Instant::now(),
        }))
    }

    pub fn record_receipt(&self, length: usize) {
        let mut schedule = self.0.lock();
        schedule.update_limit(Instant::now());
        schedule.received_bytes += length;
    }

    /// Records that `length` bytes were sent, and returns when that connection may send more.
    pub async fn wait_after_sending(&self, length: usize) {
        let now = Instant::now();
        let end_time = {
            let mut schedule = self.0.lock();
            schedule.update_limit(now);
            schedule.sent_bytes += length;
            let duration = Duration::from_secs_f64(length as f64 / schedule.rate_limit);
            schedule.end_time = schedule.end_time.max(now) + duration;
            schedule.end_time
        };
        if end_time - now >= MIN_DELAY {
            sleep_until(end_time).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds that `megabytes` take while the gateway receives `receive_rate` bytes per second.
    async fn time_upload(receive_rate: f64, megabytes: usize) -> f64 {
        let pacer = Pacer::new();
        let receive = async {
            loop {
                pacer.record_receipt((receive_rate / 100.0) as usize);
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let send = async {
            tokio::time::sleep(2 * MIN_SAMPLE_DURATION).await;
            let start_time = Instant::now();
            for _ in 0..megabytes / 8 {
                pacer.wait_after_sending(8_000_000).await;
            }
            start_time.elapsed().as_secs_f64()
        };
        tokio::select! { () = receive => unreachable!(), seconds = send => seconds }
    }

    #[tokio::test(start_paused = true)]
    async fn burst_is_delayed_most_beside_many_reads() {
        assert!((0.1..0.15).contains(&time_upload(50e6, 128).await));
        assert!((0.45..0.55).contains(&time_upload(700e6, 128).await));
        assert!((0.1..0.15).contains(&time_upload(4e9, 128).await));
        // At the initial limit, this would take 25 and 100 s.
        assert!(time_upload(50e6, 25_600).await < 7.0);
        assert!(time_upload(700e6, 25_600).await < 12.0);
    }
}
