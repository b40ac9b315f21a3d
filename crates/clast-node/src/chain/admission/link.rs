//! Token buckets that bound the bytes which chains make this node send and receive.
//!
//! A reservation is never refused, and waits for the earlier ones. So a chain of 32 helpers is not
//! starved by chains of 7. An urgent one waits only for other urgent ones, and delays all later ones.

use clast_protocol::LinkReservation;
use tokio::time::Instant;

/// An idle bucket holds the tokens of this many seconds.
const BURST_SECONDS: f64 = 1.0;

/// The tokens that a bucket lacks to be full, for sending and for receiving.
#[derive(Default)]
struct Deficits([f64; 2]);

impl Deficits {
    /// Adds `lengths`, and returns the highest previous deficit of the directions that they use.
    fn add_lengths(&mut self, lengths: [u64; 2]) -> f64 {
        let mut previous = 0.0;
        for (deficit, length) in self.0.iter_mut().zip(lengths) {
            if length > 0 {
                previous = deficit.max(previous);
                *deficit += length as f64;
            }
        }
        previous
    }
}

#[derive(Default)]
pub struct LinkBudget {
    total: Deficits,
    urgent: Deficits,
    refill_time: Option<Instant>,
}

impl LinkBudget {
    /// Returns the bytes that the rate must cover before `reservation` may be used.
    pub fn reserve_bytes(
        &mut self,
        reservation: LinkReservation,
        is_urgent: bool,
        now: Instant,
    ) -> u64 {
        let (rate, previous_time) = (reservation.rate as f64, self.refill_time.replace(now));
        let tokens = rate * (now - previous_time.unwrap_or(now)).as_secs_f64();
        for deficit in self.total.0.iter_mut().chain(&mut self.urgent.0) {
            *deficit = (*deficit - tokens).max(0.0);
        }
        let lengths = [reservation.sent_bytes, reservation.received_bytes];
        let mut deficit = self.total.add_lengths(lengths);
        if is_urgent {
            deficit = self.urgent.add_lengths(lengths);
        }
        (deficit - rate * BURST_SECONDS).max(0.0) as u64
    }
}
