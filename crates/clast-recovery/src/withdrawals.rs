//! Copies withdrawals from manifest copies and shards to the `cluster` group, and back to the shards.
//!
//! That group closes a key whatever its content, so the withdrawal in a copy must not reach it if the
//! key now has another file.

use std::collections::BTreeMap;

use clast_codec::Profile;
use clast_metadata::{
    Exclusion, FileName, Manifest, MetadataClient, MetadataError, OPEN_SHARD_EPOCH, Rejection,
};
use clast_objects::have_equal_checksums;
use clast_raft::GroupId;

use crate::catalog::Rebuild;
use crate::conflicts::derive_alternate_key;
use crate::retry_request;

impl Rebuild<'_> {
    /// Records the withdrawal in `exclusion`, if it has one, for the key that gets the content of `manifest`.
    /// For a closed shard, only [`Self::record_deferred_withdrawals`] can decide that.
    pub(crate) async fn restore_withdrawal(
        &self,
        epoch: u32,
        manifest: &Manifest,
        exclusion: Option<&Exclusion>,
    ) -> Result<(), MetadataError> {
        let (metadata, name) = (&self.cluster.metadata, manifest.get_name());
        let Some(mut withdrawal) = exclusion.and_then(|exclusion| exclusion.to_withdrawal(&name))
        else {
            return Ok(());
        };
        if epoch != OPEN_SHARD_EPOCH {
            (self.deferred_withdrawals.lock()).push((withdrawal, manifest.content_hash));
            return Ok(());
        }
        let state = retry_request(|| metadata.get_key_state(name.clone())).await?;
        if state.is_some_and(|state| !have_equal_checksums(&state.manifest, manifest)) {
            withdrawal.name.key = derive_alternate_key(&name.key, &manifest.content_hash);
        }
        retry_request(|| metadata.record_withdrawal(withdrawal.clone())).await
    }

    /// Must follow the scan of all volumes.
    pub(crate) async fn record_deferred_withdrawals(&self) -> Result<(), MetadataError> {
        let withdrawals = std::mem::take(&mut *self.deferred_withdrawals.lock());
        for (withdrawal, content_hash) in withdrawals {
            let content = (withdrawal.name.clone(), content_hash);
            if !self.displaced_contents.lock().contains(&content) {
                retry_request(|| self.cluster.metadata.record_withdrawal(withdrawal.clone()))
                    .await?;
            }
        }
        Ok(())
    }
}

/// Returns whether a volume, and so a key or a withdrawal, may be only on nodes that a recovery has not reached.
///
/// Every holder of a manifest copy was running (I8) and has stored it, so those nodes must be all holders
/// of a volume, except for as many as may have lost it. `absent_count` is the number of known ones. If
/// they and the tolerance do not explain `unknown_holder_count`, nothing bounds their number.
pub(crate) fn may_lack_volumes(
    profile: Profile,
    absent_count: usize,
    unknown_holder_count: usize,
) -> bool {
    absent_count + profile.tolerance() >= profile.min_slot_count()
        || unknown_holder_count > absent_count.max(profile.tolerance())
}

/// Copies the withdrawals that the shards know to a restored `cluster` group.
pub(crate) async fn restore_withdrawals(metadata: &MetadataClient) -> Result<(), MetadataError> {
    let first = FileName::default();
    for key in retry_request(|| metadata.list_corrected_keys(&first, None)).await? {
        if let Some(withdrawal) = key.withdrawal {
            retry_request(|| metadata.record_withdrawal(withdrawal.clone())).await?;
        }
    }
    Ok(())
}

/// Gives the shards each withdrawal or reversal that only `cluster` has. `epochs` has those that are closed.
pub(crate) async fn propagate_withdrawals(
    metadata: &MetadataClient,
    epochs: &BTreeMap<GroupId, u32>,
) -> Result<(), MetadataError> {
    let first = FileName::default();
    let keys = retry_request(|| metadata.list_corrected_keys(&first, None)).await?;
    for known in keys.into_iter().filter_map(|key| key.withdrawal) {
        let shard = GroupId::Catalog(metadata.compute_shard(&known.name.bucket, &known.name.key));
        let epoch = epochs.get(&shard).copied().unwrap_or(OPEN_SHARD_EPOCH);
        match retry_request(|| metadata.propagate_withdrawal(epoch, &known)).await {
            // The key of an open shard has a pending change, which only a gateway can publish.
            Err(MetadataError::Rejected(Rejection::Conflict)) if epoch == OPEN_SHARD_EPOCH => {}
            result => result?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn volume_is_ruled_out_only_if_the_absent_nodes_cannot_hold_one() {
        for (absent_count, unknown_holder_count, expected) in [
            (37, 37, false),
            (38, 0, true),
            (0, 10, false),
            (0, 11, true),
            (20, 21, true),
        ] {
            let result = may_lack_volumes(Profile::DEFAULT, absent_count, unknown_holder_count);
            assert_eq!(result, expected, "{absent_count}, {unknown_holder_count}");
        }
    }
}
