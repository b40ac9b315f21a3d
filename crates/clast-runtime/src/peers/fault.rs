//! Faults that are remembered for a while, and for longer each time that they return.

use std::time::Duration;

use tokio::time::Instant;

/// A fault that returns within this time after its expiry is a repeat.
const REPEAT_PERIOD: Duration = Duration::from_mins(2);
/// Each repeat doubles the duration, at most this many times.
const MAX_REPEAT_COUNT: u32 = 5;
const MAX_DURATION: Duration = Duration::from_mins(10);

/// A function in which a node can fail while it answers probes. The failure affects only the choice
/// of nodes for that function.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// A holder of an open volume.
    Holder,
    /// The combiner of a recoded read.
    Combiner,
    /// A source of a recoded read.
    Source,
    /// The destination of a repair or a move.
    Newcomer,
    /// A holder that is asked which records it has.
    Verifier,
}

impl Role {
    /// Returns for how long a first failure is remembered.
    pub(super) fn get_base_duration(self) -> Duration {
        Duration::from_secs(match self {
            Self::Holder => 15,
            Self::Source | Self::Verifier => 30,
            Self::Newcomer => 60,
            Self::Combiner => 600,
        })
    }
}

/// One fault and its repeats.
#[derive(Clone, Copy, Debug)]
pub(super) struct Fault {
    /// When the first of the repeats began.
    pub start_time: Instant,
    pub expiry_time: Instant,
    pub repeat_count: u32,
    /// The time that the fault added to a request. `Duration::MAX` if the request failed.
    pub lag: Duration,
}

impl Fault {
    /// Returns the fault after an observation at `now`, which extends `previous` if that is active.
    pub fn from_observation(
        previous: Option<Self>,
        base_duration: Duration,
        lag: Duration,
        now: Instant,
    ) -> Self {
        let previous = previous.filter(|fault| fault.is_remembered(now));
        let repeat_count = previous.map_or(0, |fault| {
            (fault.repeat_count + u32::from(!fault.is_active(now))).min(MAX_REPEAT_COUNT)
        });
        Self {
            start_time: previous.map_or(now, |fault| fault.start_time),
            expiry_time: now + (base_duration * (1 << repeat_count)).min(MAX_DURATION),
            repeat_count,
            lag,
        }
    }

    /// Returns whether another observation would count as a repeat.
    pub fn is_remembered(&self, now: Instant) -> bool {
        now < self.expiry_time + REPEAT_PERIOD
    }

    pub fn is_active(&self, now: Instant) -> bool {
        now < self.expiry_time
    }
}
