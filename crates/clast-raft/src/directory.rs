//! The group directory: the cluster group's record of the voters of every group.
//!
//! It lets any process find a catalog shard, lets leaders count each node's replicas, and makes the
//! creation of a shard happen exactly once.

use clast_rpc::encoding::encode;
use serde::{Deserialize, Serialize};

use crate::storage::{ReadView, StoreError, Transaction};
use crate::types::Members;
use crate::{Candidate, GroupId};

const KEY_PREFIX: &str = "group/";

/// The voters of one group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct GroupRecord {
    pub group: GroupId,
    /// Orders records before `membership_index` does, which a recovery can decrease.
    pub recovery_epoch: u32,
    /// The log index of this membership in its group; `None` until the group has had a leader.
    pub membership_index: Option<u64>,
    pub voters: Members,
}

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

/// Stores `record` unless the directory has one for its group that is at least as recent.
pub(crate) fn record_group(
    transaction: &mut Transaction,
    record: &GroupRecord,
) -> Result<(), StoreError> {
    let current = get_group(transaction, record.group)?;
    let get_version = |record: &GroupRecord| (record.recovery_epoch, record.membership_index);
    if current.is_none_or(|current| get_version(&current) < get_version(record)) {
        transaction.put_system_value(&format!("{KEY_PREFIX}{}", record.group), encode(record));
    }
    Ok(())
}
