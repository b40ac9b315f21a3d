//! The files that a recovery has moved to another key, because theirs was written again.

use clast_codec::Profile;
use clast_raft::Transaction;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::schema::KEY_CONFLICTS;
use crate::FileName;
use crate::error::Outcome;
use crate::request::Command;

/// Two writes of one key with different content.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyConflict {
    /// The key, which has the later content.
    pub name: FileName,
    /// The key of the same bucket that has the earlier content.
    pub alternate_key: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RecordKeyConflict {
    pub conflict: KeyConflict,
}

impl Command for RecordKeyConflict {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V16
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let name = FileName::new(&self.conflict.name.bucket, &self.conflict.alternate_key);
        if KEY_CONFLICTS.contains(transaction, &name)? {
            return Ok(());
        }
        KEY_CONFLICTS.put(transaction, &name, &self.conflict)?;
        record_change(transaction, Entity::KeyConflict(name))
    }
}
