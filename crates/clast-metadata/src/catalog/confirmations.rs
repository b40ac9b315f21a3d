//! Orders the acknowledgement of a write with the revisions of its key that are in flight (P1).
//!
//! A write verifies the chunks of one version. A revision whose chunks were checked earlier could
//! replace them after one of its holders has failed. So the write *confirms* its version, and a revision
//! is only reserved if its key has had no confirmation since the start of that check.

use clast_codec::Profile;
use clast_raft::{ReadView, Transaction};
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::publication::require_state;
use super::schema::CONFIRMATION_COUNTS;
use crate::error::Outcome;
use crate::request::Command;
use crate::table::Key;
use crate::{FileName, KeyState};

/// Returns the key of the row of [`CONFIRMATION_COUNTS`] for `name`. Keys share rows, so that the table
/// is bounded. The confirmation of another key only makes a revision repeat its check.
fn compute_partition(name: &FileName) -> (u8, u8) {
    let hash = blake3::hash(&name.to_key_bytes());
    (hash.as_bytes()[0], hash.as_bytes()[1])
}

pub(super) fn load_confirmation_count(view: &ReadView, name: &FileName) -> Outcome<u64> {
    let count = CONFIRMATION_COUNTS.get(view, compute_partition(name))?;
    Ok(count.unwrap_or(0))
}

/// Raises the confirmation count of the key `name` to `count`, and returns its state.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmKey {
    pub name: FileName,
    pub count: u64,
}

impl Command for ConfirmKey {
    type Response = KeyState;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V17
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<KeyState> {
        let mut state = require_state(transaction, &self.name)?;
        if state.confirmation_count < self.count {
            state.confirmation_count = self.count;
            let partition = compute_partition(&self.name);
            CONFIRMATION_COUNTS.put(transaction, partition, &state.confirmation_count)?;
        }
        Ok(state)
    }
}
