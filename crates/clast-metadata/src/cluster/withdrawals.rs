//! The withdrawn keys, which every gateway replicates because a warm read asks no catalog shard.

use std::collections::BTreeMap;

use clast_codec::Profile;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::schema::{Sequence, WITHDRAWAL_ACKNOWLEDGEMENTS, WITHDRAWALS};
use crate::FileName;
use crate::error::Outcome;
use crate::request::{Command, Query};

/// Whether a key is closed to all reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    /// The bucket and key.
    pub name: FileName,
    /// The revision of the key's exclusion that has this state.
    pub revision: u64,
    /// False after a withdrawal was undone.
    pub is_withdrawn: bool,
}

/// Stores `withdrawal`, unless its key has the same or a later revision.
#[derive(Serialize, Deserialize)]
pub(crate) struct RecordWithdrawal {
    pub withdrawal: Withdrawal,
}

impl Command for RecordWithdrawal {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::CORRECTIONS
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let name = self.withdrawal.name.clone();
        let stored = WITHDRAWALS.get(transaction, &name)?;
        if stored.is_some_and(|(_, stored)| stored.revision >= self.withdrawal.revision) {
            return Ok(());
        }
        let sequence_number = Sequence::Revision.issue_number(transaction)?;
        WITHDRAWALS.put(transaction, &name, &(sequence_number, self.withdrawal))?;
        record_change(transaction, Entity::Withdrawal(name))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetWithdrawal {
    pub name: FileName,
}

impl Query for GetWithdrawal {
    type Response = Option<Withdrawal>;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Option<Withdrawal>> {
        Ok(WITHDRAWALS
            .get(view, &self.name)?
            .map(|(_, withdrawal)| withdrawal))
    }
}

/// Records that a gateway obeys the withdrawals up to `sequence_number`.
#[derive(Serialize, Deserialize)]
pub(crate) struct AcknowledgeWithdrawals {
    pub gateway_name: String,
    pub sequence_number: u64,
}

impl Command for AcknowledgeWithdrawals {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::CORRECTIONS
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let mut numbers = WITHDRAWAL_ACKNOWLEDGEMENTS
            .get(transaction, ())?
            .unwrap_or_default();
        let number = numbers.entry(self.gateway_name).or_default();
        *number = self.sequence_number.max(*number);
        WITHDRAWAL_ACKNOWLEDGEMENTS.put(transaction, (), &numbers)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetWithdrawalAcknowledgements {}

impl Query for GetWithdrawalAcknowledgements {
    type Response = BTreeMap<String, u64>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Self::Response> {
        Ok(WITHDRAWAL_ACKNOWLEDGEMENTS
            .get(view, ())?
            .unwrap_or_default())
    }
}
