//! Superseded and withdrawn keys.

use std::collections::BTreeMap;

use clast_rpc::FormatVersion;
use futures::future::try_join_all;

use super::{MetadataClient, Result, Transport};
use crate::catalog::corrections::ListCorrectedKeys;
use crate::cluster::withdrawals::{
    AcknowledgeWithdrawals, GetWithdrawalAcknowledgements, RecordWithdrawal,
};
use crate::{CorrectedKey, FileName, MAX_PAGE_LENGTH, Withdrawal};

impl<T: Transport> MetadataClient<T> {
    /// Returns the corrected keys from `first` to `last`, both included, in any order.
    pub async fn list_corrected_keys(
        &self,
        first: &FileName,
        last: Option<&FileName>,
    ) -> Result<Vec<CorrectedKey>> {
        if self.transport.get_active_format() < FormatVersion::CORRECTIONS {
            return Ok(Vec::new());
        }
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

    /// Makes `withdrawal` known to all gateways, unless its key has a later revision.
    pub async fn record_withdrawal(&self, withdrawal: Withdrawal) -> Result<()> {
        self.propose_to_cluster(RecordWithdrawal { withdrawal })
            .await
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
