//! An operator's command on the quarantine of a node.

use super::MembershipError;
use crate::integrity::IntegrityCommands;

impl IntegrityCommands {
    /// Imposes or lifts the quarantine of the node `name`. A lift also clears its bad edges.
    pub async fn set_quarantine(
        &self,
        name: &str,
        is_quarantined: bool,
    ) -> Result<(), MembershipError> {
        let metadata = &self.cluster.metadata;
        let view = self.cluster.refresh_view().await?;
        let node = view.topology().find_node(name);
        let node = node.ok_or_else(|| MembershipError::NoSuchNode(name.to_owned()))?;
        if is_quarantined {
            metadata.set_node_quarantined(node.id, true).await?;
        } else {
            metadata.lift_quarantine(node.id, view.revision()).await?;
        }
        tracing::info!(
            node = name,
            is_quarantined,
            "an operator changed a quarantine"
        );
        Ok(())
    }
}
