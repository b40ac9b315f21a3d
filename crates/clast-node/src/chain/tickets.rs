//! Refuses expired and replayed chain tickets.

use std::collections::BTreeMap;
use std::ops::Range;

use clast_planner::{RangeSet, Timestamp};

use crate::protocol::ChainClaims;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TicketUseError {
    #[error("chain ticket has expired; compare the clocks of this node and the gateway")]
    Expired,
    #[error("chain ticket was already used for range {0:?}")]
    Replayed(Range<u64>),
    #[error("chain ticket does not cover range {0:?}")]
    OutOfRange(Range<u64>),
}

/// The ranges served under each unexpired ticket, by expiry time and nonce.
#[derive(Default)]
pub struct TicketLog(BTreeMap<(Timestamp, u64), RangeSet>);

impl TicketLog {
    pub fn record_use(
        &mut self,
        claims: &ChainClaims,
        range: Range<u64>,
        now: Timestamp,
    ) -> Result<(), TicketUseError> {
        self.0 = self.0.split_off(&(now, 0));
        if claims.expires_at < now {
            return Err(TicketUseError::Expired);
        }
        if !claims.plan.span.contains_range(&range) {
            return Err(TicketUseError::OutOfRange(range));
        }
        let served = self.0.entry((claims.expires_at, claims.nonce)).or_default();
        if served.overlaps(&range) {
            return Err(TicketUseError::Replayed(range));
        }
        served.insert(range);
        Ok(())
    }
}
