//! Refuses read tickets that are expired, replayed, or meant for another caller or slot file.

use std::collections::BTreeMap;

use clast_planner::{SlotFileId, Timestamp};
use clast_protocol::ReadClaims;

#[derive(Debug, thiserror::Error)]
pub enum ReadTicketError {
    #[error("read ticket names {0} as its receiver, not the caller")]
    OtherReceiver(String),
    #[error("read ticket does not cover {0:?}")]
    OtherSlotFile(SlotFileId),
    #[error("read ticket has expired; compare the clocks of this node and the gateway")]
    Expired,
    #[error("read ticket was already used for {0:?}")]
    Replayed(SlotFileId),
}

/// The slot files served under each unexpired ticket, by expiry time and nonce.
#[derive(Default)]
pub struct ReadTicketLog(BTreeMap<(Timestamp, u64), Vec<SlotFileId>>);

impl ReadTicketLog {
    pub fn record_use(
        &mut self,
        claims: &ReadClaims,
        caller_name: &str,
        slot_file: SlotFileId,
        now: Timestamp,
    ) -> Result<(), ReadTicketError> {
        self.0 = self.0.split_off(&(now, 0));
        if claims.receiver != caller_name {
            return Err(ReadTicketError::OtherReceiver(claims.receiver.clone()));
        }
        if !claims.slot_files.contains(&slot_file) {
            return Err(ReadTicketError::OtherSlotFile(slot_file));
        }
        if claims.expires_at < now {
            return Err(ReadTicketError::Expired);
        }
        let served_files = self.0.entry((claims.expires_at, claims.nonce)).or_default();
        if served_files.contains(&slot_file) {
            return Err(ReadTicketError::Replayed(slot_file));
        }
        served_files.push(slot_file);
        Ok(())
    }
}
