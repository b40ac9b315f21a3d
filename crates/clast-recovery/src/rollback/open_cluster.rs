//! Compares an open `cluster` group with the slot files, for a recovery that may not have to restore it.

use std::collections::BTreeSet;

use clast_metadata::{MetadataError, Rejection};
use clast_runtime::cluster::ClusterHandle;

use super::proof::{Comparison, SlotFileSurvey};
use crate::slot_files::iter_live_nodes;

/// What to do with the tails that have a manifest copy of a closed shard.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum TailAction {
    Leave,
    /// Commits them, so that the scan of the volumes finds those copies. The volumes must be sealed.
    Commit,
}

/// Returns a description of the proof that `cluster`, or a shard that is not among `closed_shards`, is
/// older than the headers or the tails of the slot files.
pub(crate) async fn examine_tails(
    cluster: &ClusterHandle,
    closed_shards: &BTreeSet<u32>,
    action: TailAction,
) -> Result<Option<String>, MetadataError> {
    let (view, mut survey) = (cluster.get_view(), SlotFileSurvey::default());
    let nodes = Vec::from_iter(iter_live_nodes(view.topology()));
    survey.add_nodes(cluster, &nodes, None).await;
    let view = cluster.refresh_view().await?;
    let tails = survey.find_tails(cluster.profile, &view, |_| true);
    let comparison = survey.compare_with_metadata(cluster, &view, &tails, closed_shards);
    let needed_tails = match comparison.await? {
        Comparison::Consistent { needed_tails } => needed_tails,
        Comparison::LostHistory(proof) => return Ok(Some(proof)),
    };
    for tail in needed_tails {
        let id = tail.volume.id;
        if action == TailAction::Commit {
            match tail
                .commit_records(cluster, cluster.profile.symbol_count())
                .await
            {
                Ok(silent_holders) if silent_holders.is_empty() => {}
                Ok(_) | Err(MetadataError::Rejected(Rejection::Conflict)) => {
                    return Err(MetadataError::Unavailable(format!(
                        "volume {id} changed during the audit of its tail, or a holder did not answer"
                    )));
                }
                Err(error) => return Err(error),
            }
        }
    }
    Ok(None)
}
