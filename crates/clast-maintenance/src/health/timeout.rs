//! Derives the timeout of a probe from the slowest recent answer of any node.
//!
//! A node that is silent while all others answer promptly has failed. While the gateway, its links or
//! the nodes' machines are overloaded, many answers are slow and the timeout is long.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Covers a handshake and two TCP retransmissions.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Long enough for an overloaded machine. A dead process refuses the connection at once.
pub(super) const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const LATENCY_FACTOR: u32 = 5;
/// The influence of an answer halves in this time.
const HALF_LIFE: Duration = Duration::from_secs(10);

pub(super) struct ProbeTimeout {
    /// The timeout, and when it had that value.
    peak: Mutex<(Duration, Instant)>,
}

impl ProbeTimeout {
    pub fn new(now: Instant) -> Self {
        Self {
            peak: Mutex::new((MAX_PROBE_TIMEOUT, now)),
        }
    }

    pub fn get_timeout(&self, now: Instant) -> Duration {
        decay_peak(*self.peak.lock(), now).max(MIN_PROBE_TIMEOUT)
    }

    pub fn record_latency(&self, latency: Duration, now: Instant) {
        let mut peak = self.peak.lock();
        let timeout = (latency * LATENCY_FACTOR).min(MAX_PROBE_TIMEOUT);
        *peak = (decay_peak(*peak, now).max(timeout), now);
    }
}

fn decay_peak((timeout, time): (Duration, Instant), now: Instant) -> Duration {
    timeout.mul_f64(0.5_f64.powf((now - time).div_duration_f64(HALF_LIFE)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_answer_outweighs_prompt_ones_until_it_decays() {
        let start_time = Instant::now();
        let (timeout, now) = (ProbeTimeout::new(start_time), start_time + 6 * HALF_LIFE);
        assert_eq!(timeout.get_timeout(now), MIN_PROBE_TIMEOUT);
        for latency_ms in [1200, 30, 30] {
            timeout.record_latency(Duration::from_millis(latency_ms), now);
            assert_eq!(timeout.get_timeout(now), MAX_PROBE_TIMEOUT);
        }
        assert_eq!(timeout.get_timeout(now + HALF_LIFE), MAX_PROBE_TIMEOUT / 2);
    }
}
