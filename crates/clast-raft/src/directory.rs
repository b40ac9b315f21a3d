//! The group directory: the cluster group's record of the voters of every group.
//!
//! It lets any process find a catalog shard, lets leaders count each node's replicas, and makes the
//! creation of a shard happen exactly once.

use clast_rpc::FormatVersion;
use clast_rpc::encoding::encode;
use serde::{Deserialize, Serialize};

use crate::storage::{ReadView, StoreError, Transaction};
use crate::types::GroupRecord;
use crate::{Candidate, GroupId};

const KEY_PREFIX: &str = "group/";

/// What a leader needs from the cluster group in order to choose voters.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CandidateTable {
    pub candidates: Vec<Candidate>,
    pub groups: Vec<GroupRecord>,
}

impl CandidateTable {
    pub(crate) fn find_record(&self, group: GroupId) -> Option<&GroupRecord> {
        self.groups.iter().find(|record| record.group == group)
    }
}

pub(crate) fn get_group(
    view: &ReadView,
    group: GroupId,
) -> Result<Option<GroupRecord>, StoreError> {
    view.get_system_value(&format!("{KEY_PREFIX}{group}"))
}

pub(crate) fn list_groups(view: &ReadView) -> Result<Vec<GroupRecord>, StoreError> {
    view.list_system_values(KEY_PREFIX)
}

/// Stores `record` if its version exceeds that of its group's record, or its `replaced_version` equals that.
pub(crate) fn record_group(
    transaction: &mut Transaction,
    mut record: GroupRecord,
) -> Result<(), StoreError> {
    let replaced_version = (record.replaced_version.take())
        .filter(|_| transaction.get_format_version() >= FormatVersion::V18);
    let current_version = get_group(transaction, record.group)?.map(|record| record.get_version());
    if current_version < Some(record.get_version()) || current_version == replaced_version {
        transaction.put_system_value(&format!("{KEY_PREFIX}{}", record.group), encode(&record));
    }
    Ok(())
}
