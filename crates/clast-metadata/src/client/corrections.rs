//! Superseded and withdrawn keys.

use std::collections::BTreeMap;

use clast_planner::epochs::COUNTER_VALUES_PER_EPOCH;
use clast_rpc::FormatVersion;
use futures::future::try_join_all;

use super::{MetadataClient, Result, Transport};
use crate::catalog::corrections::ListCorrectedKeys;
use crate::catalog::position::GetPosition;
use crate::catalog::recovery::RestoreExclusion;
use crate::catalog::secondary::SetExclusion;
use crate::cluster::correction_notices::{AnnounceCorrection, NameHash};
use crate::cluster::withdrawals::{
    AcknowledgeWithdrawals, GetWithdrawal, GetWithdrawalAcknowledgements, RecordWithdrawal,
};
use crate::{CorrectedKey, Exclusion, FileName, MAX_PAGE_LENGTH, Withdrawal, WithdrawalState};

impl<T: Transport> MetadataClient<T> {
    /// Returns the corrected keys from `first` to `last`, both included, in any order.
    pub async fn list_corrected_keys(
        &self,
        first: &FileName,
        last: Option<&FileName>,
    ) -> Result<Vec<CorrectedKey>> {
        let list_shard = |shard| async move {
            let mut keys = Vec::<CorrectedKey>::new();
            loop {
                // A page starts with the last key of the previous one.
                let first = keys.pop().map_or_else(|| first.clone(), |key| key.name);
                let page = self
                    .query_shard(
                        shard,
                        ListCorrectedKeys {
                            first,
                            last: last.cloned(),
                        },
                    )
                    .await?;
                let is_last = page.len() < MAX_PAGE_LENGTH;
                keys.extend(page);
                if is_last {
                    return Result::<_>::Ok(keys);
                }
            }
        };
        let shards = 0..self.transport.get_catalog_shard_count();
        Ok(try_join_all(shards.map(list_shard)).await?.concat())
    }

    /// Tells all gateways that the key `name` is about to have `exclusion`, if that can change its status.
    pub async fn announce_correction(&self, name: &FileName, exclusion: &Exclusion) -> Result<()> {
        let mut actions = (exclusion.history.iter()).map(|correction| &correction.action);
        if self.transport.get_active_format() < FormatVersion::CORRECTION_NOTICES
            || !actions.any(|action| action.get_exclusion().is_some())
        {
            return Ok(());
        }
        self.propose_to_cluster(AnnounceCorrection {
            name_hash: NameHash::new(&name.bucket, &name.key),
            revision: exclusion.revision,
        })
        .await
    }

    /// Makes `withdrawal` known to all gateways, unless its key has a later revision.
    pub async fn record_withdrawal(&self, withdrawal: Withdrawal) -> Result<()> {
        self.propose_to_cluster(RecordWithdrawal { withdrawal })
            .await
    }

    /// Returns the latest withdrawal or reversal that `cluster` has of the key `name`.
    pub async fn get_withdrawal(&self, name: FileName) -> Result<Option<Withdrawal>> {
        self.query_cluster(GetWithdrawal { name }).await
    }

    /// Gives the shard of a stored key the withdrawal that `cluster` has, if that is later than `known`.
    pub async fn propagate_withdrawal(
        &self,
        recovery_epoch: u32,
        known: &Withdrawal,
    ) -> Result<()> {
        let latest = self.get_withdrawal(known.name.clone()).await?;
        let Some(latest) = latest.filter(|latest| latest.revision > known.revision) else {
            return Ok(());
        };
        let exclusion = Exclusion {
            withdrawal: Some(WithdrawalState {
                revision: latest.revision,
                is_withdrawn: latest.is_withdrawn,
            }),
            ..Exclusion::default()
        };
        let FileName { bucket, key } = latest.name;
        let shard = self.compute_shard(&bucket, &key);
        let change = SetExclusion {
            bucket,
            key,
            exclusion,
        };
        let command = RestoreExclusion {
            recovery_epoch,
            change,
        };
        self.propose_to_shard(shard, command).await
    }

    /// Withdraws the key `name`, which its shard lacks since a recovery, or undoes that.
    ///
    /// Its revision is in the upper half of the range of the previous recovery epoch. It so exceeds that
    /// of every copy that can return, and is below that of every later correction of the key.
    pub async fn record_withdrawal_of_absent_key(
        &self,
        name: FileName,
        is_withdrawn: bool,
    ) -> Result<()> {
        let shard = self.compute_shard(&name.bucket, &name.key);
        let epoch = u64::from(
            self.query_shard(shard, GetPosition {})
                .await?
                .recovery_epoch,
        );
        let min_revision = epoch * COUNTER_VALUES_PER_EPOCH + COUNTER_VALUES_PER_EPOCH / 2;
        loop {
            let revision = match self.get_withdrawal(name.clone()).await? {
                Some(stored) if stored.revision < min_revision => min_revision,
                Some(stored) if stored.is_withdrawn == is_withdrawn => return Ok(()),
                Some(stored) => stored.revision + 1,
                None => min_revision,
            };
            let name = name.clone();
            self.record_withdrawal(Withdrawal {
                name,
                revision,
                is_withdrawn,
            })
            .await?;
        }
    }

    /// Records that a gateway obeys the withdrawals up to `sequence_number`.
    pub async fn acknowledge_withdrawals(
        &self,
        gateway_name: String,
        sequence_number: u64,
    ) -> Result<()> {
        self.propose_to_cluster(AcknowledgeWithdrawals {
            gateway_name,
            sequence_number,
        })
        .await
    }

    /// Returns the last sequence number that each gateway has acknowledged, by its name.
    pub async fn get_withdrawal_acknowledgements(&self) -> Result<BTreeMap<String, u64>> {
        self.query_cluster(GetWithdrawalAcknowledgements {}).await
    }
}
