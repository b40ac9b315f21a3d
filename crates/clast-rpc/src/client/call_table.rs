//! The unanswered calls of one connection.
//!
//! The writer marks a call as sent, and a caller withdraws it, under the same lock. A call that is
//! reported as not sent is therefore never written afterwards.

use foldhash::HashMap;
use tokio::sync::oneshot;

use crate::{TransportError, frame::IncomingFrame};

pub(super) type CallOutcome = Result<IncomingFrame, TransportError>;

#[derive(Default)]
pub(super) struct CallTable {
    entries: HashMap<u64, Entry>,
    last_call_id: u64,
    close_reason: Option<TransportError>,
}

struct Entry {
    sender: Option<oneshot::Sender<CallOutcome>>,
    is_sent: bool,
}

impl CallTable {
    pub fn last_call_id(&self) -> u64 {
        self.last_call_id
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn insert_call(&mut self) -> Result<(u64, oneshot::Receiver<CallOutcome>), TransportError> {
        if let Some(reason) = &self.close_reason {
            return Err(reason.clone());
        }
        let (sender, receiver) = oneshot::channel();
        self.last_call_id += 1;
        self.entries.insert(
            self.last_call_id,
            Entry {
                sender: Some(sender),
                is_sent: false,
            },
        );
        Ok((self.last_call_id, receiver))
    }

    /// Returns false if the call was withdrawn, in which case its request must not be written.
    pub fn mark_sent(&mut self, call_id: u64) -> bool {
        self.entries
            .get_mut(&call_id)
            .map(|entry| entry.is_sent = true)
            .is_some()
    }

    /// Returns the channel for the call's outcome, unless the call was withdrawn or answered.
    pub fn take_sender(&mut self, call_id: u64) -> Option<oneshot::Sender<CallOutcome>> {
        self.entries.get_mut(&call_id)?.sender.take()
    }

    pub fn remove_call(&mut self, call_id: u64) -> CallProgress {
        match self.entries.remove(&call_id) {
            Some(Entry { is_sent: false, .. }) => CallProgress::NotSent,
            Some(Entry {
                sender: Some(_), ..
            }) => CallProgress::AwaitingResponse,
            _ => CallProgress::Finished,
        }
    }

    /// Fails every current and future call with `reason`.
    pub fn fail_calls(&mut self, reason: TransportError) {
        for sender in self
            .entries
            .values_mut()
            .filter_map(|entry| entry.sender.take())
        {
            let _ = sender.send(Err(reason.clone()));
        }
        self.close_reason = Some(reason);
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CallProgress {
    NotSent,
    AwaitingResponse,
    Finished,
}
