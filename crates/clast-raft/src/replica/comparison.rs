//! A replica's part in a comparison of states, which [`crate::host`] coordinates on the leader.

use std::time::Duration;

use clast_common::task::run_blocking;
use clast_rpc::FormatVersion;

use super::Replica;
use super::identity::{ComparisonResult, ReplicaIdentity};
use crate::protocol::{ComputeDigest, RangeVerdict, Refusal};
use crate::storage::{RangeDigest, Severity};

/// How long a request for a digest waits for the replica to apply its step.
const APPLY_TIMEOUT: Duration = Duration::from_secs(5);

impl Replica {
    /// Returns `None` if damage prevents the replica from reading the range.
    pub(crate) async fn compute_digest(
        &self,
        ComputeDigest { index }: ComputeDigest,
    ) -> Result<Option<RangeDigest>, Refusal> {
        if self.store.has_damage(Severity::Stalled) {
            return Ok(None);
        }
        let pinned = tokio::time::timeout(APPLY_TIMEOUT, self.store.wait_for_range(index)).await;
        let (range, view) = pinned.ok().flatten().ok_or_else(|| {
            Refusal::Unavailable(format!("the replica has no state at index {index}"))
        })?;
        match run_blocking(move || view.compute_digest(&range)).await {
            Err(error) if error.is_damage() => {
                self.store.record_read_error(Severity::Unreadable, &error);
                Ok(None)
            }
            result => result.map(Some).map_err(Refusal::from_transient),
        }
    }

    pub(crate) async fn record_verdict(&self, verdict: RangeVerdict) -> Result<(), Refusal> {
        if verdict.is_divergent {
            self.record_divergence();
        }
        let mut lifecycle = self.lock_lifecycle().await?;
        let result = match verdict.end_key {
            _ if verdict.is_divergent => ComparisonResult::Divergent,
            _ if verdict.start_key > lifecycle.compared_end_key => return Ok(()),
            Some(end_key) => {
                lifecycle.compared_end_key = end_key;
                return Ok(());
            }
            None => ComparisonResult::Equal,
        };
        if lifecycle.identity.comparison < result {
            let identity = ReplicaIdentity {
                comparison: result,
                ..lifecycle.identity.clone()
            };
            (identity.write(&self.directory).await).map_err(Refusal::from_transient)?;
            lifecycle.identity = identity;
        }
        Ok(())
    }

    pub(super) fn record_divergence(&self) {
        let cause = "its state differs from that of the majority".to_owned();
        self.store.record_damage(Severity::Divergent, cause);
    }

    pub(super) fn needs_comparison(&self, identity: &ReplicaIdentity) -> bool {
        identity.comparison == ComparisonResult::Pending
            && self.peers.rpc.get_active_format() >= FormatVersion::V2
    }
}
