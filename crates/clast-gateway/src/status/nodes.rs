//! The list of nodes, with the versions that they report.

use clast_common::task::run_blocking;
use clast_maintenance::membership::{NodeRequestError, list_members};
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::{NodeReport, StatusReporter, describe_nodes};
use crate::activation::probe_formats;

/// One row of `clast cluster nodes`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeListEntry {
    /// What the status report has about the node.
    #[serde(flatten)]
    pub node: NodeReport,
    /// The version of its program, if it answered with one.
    pub version: Option<String>,
    /// The highest format version that it supports, if it answered.
    pub supported_format: Option<FormatVersion>,
}

impl StatusReporter {
    /// Lists the member nodes of `site`, or of all sites.
    pub async fn list_nodes(
        &self,
        site: Option<&str>,
    ) -> Result<Vec<NodeListEntry>, NodeRequestError> {
        let view = self.cluster.refresh_view().await?;
        let nodes = Vec::from_iter(list_members(view.topology(), site)?.into_iter().cloned());
        let mut results = probe_formats(
            &self.cluster,
            nodes.iter().filter(|node| node.is_up()).collect(),
        )
        .await;
        let (profile, peer_health) = (self.cluster.profile, self.peer_health.clone());
        let describe = move || {
            let reports = describe_nodes(profile, &peer_health, &view, nodes.iter());
            Vec::from_iter(nodes.iter().zip(reports).map(|(node, report)| {
                let formats = results.remove(&node.id).and_then(Result::ok);
                NodeListEntry {
                    node: report,
                    supported_format: formats.as_ref().map(|formats| formats.supported_format),
                    version: formats.and_then(|formats| formats.program_version),
                }
            }))
        };
        Ok(run_blocking(describe).await)
    }
}
