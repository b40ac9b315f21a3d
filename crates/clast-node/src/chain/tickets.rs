//! Verifies chain tickets, and refuses expired and replayed ones.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;

use clast_planner::{RangeSet, Timestamp};
use clast_protocol::{ChainClaims, ChainError};
use clast_rpc::{Bundle, Ticket};
use tokio::sync::Semaphore;

/// More than the chain runs in which a node usually takes part at a time.
const CACHED_TICKET_COUNT: usize = 16;
/// Sources are in their receiver's site, so two batches hide their latency.
const MAX_SOURCE_BATCH_COUNT: usize = 2;

/// Returns the error for a request that its ticket does not authorize.
pub fn refuse_request(reason: impl Display) -> ChainError {
    ChainError::InvalidPlan {
        message: reason.to_string(),
    }
}

/// A ticket with a valid signature, and this node's part in its plan.
pub struct VerifiedTicket {
    pub signed: Ticket<ChainClaims>,
    pub claims: ChainClaims,
    /// The index of this node's hop.
    pub index: usize,
    /// The coefficient vectors that its senders must send, in order.
    pub input_rows: Vec<Vec<u8>>,
    /// Bounds the batches whose fragments from sources are in memory.
    pub batch_permits: Semaphore,
}

impl VerifiedTicket {
    fn new(bundle: &Bundle, signed: Ticket<ChainClaims>) -> Result<Self, ChainError> {
        let claims = bundle.verify_ticket(&signed).map_err(refuse_request)?;
        let (plan, name) = (&claims.plan, &bundle.identity().name);
        let index = plan
            .hops
            .iter()
            .position(|hop| hop.peer.name.as_deref() == Some(name))
            .ok_or_else(|| refuse_request(format!("ticket does not list {name} as a hop")))?;
        let input_rows = if plan.hops[index].is_source() {
            Vec::new()
        } else {
            // Checks the shape of this hop's own weights.
            plan.compute_rows(index + 1)?;
            plan.compute_rows(index)?
        };
        Ok(Self {
            signed,
            claims,
            index,
            input_rows,
            batch_permits: Semaphore::new(MAX_SOURCE_BATCH_COUNT),
        })
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TicketUseError {
    #[error("chain ticket has expired; compare the clocks of this node and the gateway")]
    Expired,
    #[error("chain ticket was already used for range {0:?}")]
    Replayed(Range<u64>),
    #[error("chain ticket does not cover range {0:?}")]
    OutOfRange(Range<u64>),
}

#[derive(Default)]
pub struct TicketLog {
    /// The ranges served under each unexpired ticket, by expiry time and nonce.
    served_ranges: BTreeMap<(Timestamp, u64), RangeSet>,
    /// The newest tickets. Every batch of a run presents the same one.
    verified_tickets: VecDeque<Arc<VerifiedTicket>>,
}

impl TicketLog {
    /// Checks the signature and the plan of `ticket`, but neither its expiry time nor its ranges.
    pub fn verify_ticket(
        &mut self,
        bundle: &Bundle,
        ticket: Ticket<ChainClaims>,
    ) -> Result<Arc<VerifiedTicket>, ChainError> {
        let tickets = &mut self.verified_tickets;
        if let Some(verified) = tickets.iter().find(|verified| verified.signed == ticket) {
            return Ok(Arc::clone(verified));
        }
        let verified = Arc::new(VerifiedTicket::new(bundle, ticket)?);
        tickets.push_front(Arc::clone(&verified));
        tickets.truncate(CACHED_TICKET_COUNT);
        Ok(verified)
    }

    pub fn record_use(
        &mut self,
        claims: &ChainClaims,
        range: Range<u64>,
        now: Timestamp,
    ) -> Result<(), TicketUseError> {
        self.served_ranges = self.served_ranges.split_off(&(now, 0));
        if claims.expires_at < now {
            return Err(TicketUseError::Expired);
        }
        if !claims.plan.span.contains_range(&range) {
            return Err(TicketUseError::OutOfRange(range));
        }
        let served = self
            .served_ranges
            .entry((claims.expires_at, claims.nonce))
            .or_default();
        if served.overlaps(&range) {
            return Err(TicketUseError::Replayed(range));
        }
        served.insert(range);
        Ok(())
    }
}
