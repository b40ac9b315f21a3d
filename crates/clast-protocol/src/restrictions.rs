//! Storage of the facts that must outlast the metadata. Gateways sign them, and nodes do not read them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::SlotError;

/// An encoded [`clast_rpc::Ticket`].
pub type RestrictionTicket = Bytes;

/// The most tickets in one request or response.
pub const MAX_RESTRICTION_COUNT: usize = 512;

/// Makes a node store `tickets` durably.
#[derive(Debug, Serialize, Deserialize)]
pub struct AddRestrictions {
    pub tickets: Vec<RestrictionTicket>,
}

define_method!(AddRestrictions => Result<(), SlotError>,
    id: 382, lane: Bulk, caller: Gateway, cancellable: true);

/// Returns the first stored tickets that follow `start_after` in byte order.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListRestrictions {
    pub start_after: RestrictionTicket,
}

define_method!(ListRestrictions => Result<Vec<RestrictionTicket>, SlotError>,
    id: 383, lane: Bulk, caller: Gateway, cancellable: true);

/// Returns the greatest volume mark in byte order, after storing `mark` durably if that is greater.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExchangeVolumeMark {
    pub mark: Option<RestrictionTicket>,
}

define_method!(ExchangeVolumeMark => Result<Option<RestrictionTicket>, SlotError>,
    id: 384, lane: Control, caller: Gateway, cancellable: true);
