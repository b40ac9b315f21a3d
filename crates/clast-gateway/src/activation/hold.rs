//! Stores an operator's hold on the activation of the next format.
//!
//! Each change is logged as an access key that is revoked from the start and has no secret. Its ID is
//! `format-hold/VERSION/NUMBER`, and the cluster stays in VERSION while it has an odd number of
//! those. An ID is created only once, so a repeated or concurrent change counts once.

use clast_metadata::{AccessKey, ClusterView, KeyScope, MetadataError};
use clast_planner::Timestamp;
use clast_rpc::FormatVersion;
use clast_runtime::cluster::ClusterHandle;

const ID_PREFIX: &str = "format-hold/";

/// Returns whether `key` records a change of the hold, instead of being a real key.
pub(crate) fn is_hold_record(key: &AccessKey) -> bool {
    key.id.starts_with(ID_PREFIX) && key.encrypted_secret.is_empty()
}

/// Returns whether the cluster must stay in `version`.
pub(super) fn is_held(view: &ClusterView, version: FormatVersion) -> bool {
    count_changes(view, version) % 2 == 1
}

/// Sets or clears the hold on the active version.
pub(super) async fn set_hold(
    cluster: &ClusterHandle,
    should_hold: bool,
) -> Result<(), MetadataError> {
    let view = cluster.refresh_view().await?;
    let version = cluster.rpc.get_active_format();
    if is_held(&view, version) == should_hold {
        return Ok(());
    }
    let id = format!("{ID_PREFIX}{version}/{}", count_changes(&view, version));
    let record = AccessKey {
        description: "a record of `clast cluster format`".to_owned(),
        revoked: true,
        ..AccessKey::new(id, KeyScope::Monitor, Timestamp::now())
    };
    cluster.metadata.create_access_key(record).await?;
    tracing::info!(%version, is_held = should_hold, "changed the hold on the format version");
    Ok(())
}

fn count_changes(view: &ClusterView, version: FormatVersion) -> usize {
    let prefix = format!("{ID_PREFIX}{version}/");
    let records = view.access_keys().filter(|key| is_hold_record(key));
    records.filter(|key| key.id.starts_with(&prefix)).count()
}
