//! Gives each finding a log line, a metric and an entry in the `cluster` group.

use std::ops::Range;

use clast_metadata::{ClusterView, Finding, FindingKind, MetadataError};
use clast_planner::{SlotIndex, Timestamp, Volume};
use clast_protocol::IoClass;
use clast_runtime::cluster::ClusterHandle;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

use super::IntegrityCommands;
use super::report::{FindingsReport, describe_findings, get_node_name};

/// This gateway's findings, by kind.
#[derive(Clone)]
pub struct FindingCounters(Family<[(&'static str, String); 1], Counter>);

impl FindingCounters {
    /// Creates the counters, and adds them to `registry`.
    pub fn register_in(registry: &mut Registry) -> Self {
        let counters = Self(Family::default());
        // An alert on the increase of a series needs a sample from before the first finding.
        for kind in FindingKind::ALL {
            counters.add_findings(kind, 0);
        }
        registry.register(
            "integrity_findings",
            "Observations of damaged or forged data",
            counters.0.clone(),
        );
        counters
    }

    fn add_findings(&self, kind: FindingKind, count: u64) {
        self.0
            .get_or_create(&[("kind", kind.to_string())])
            .inc_by(count);
    }
}

/// An active slot, and a view of the cluster from before anything was observed about it.
#[derive(Clone, Copy)]
pub(crate) struct ObservedSlot<'a> {
    pub cluster: &'a ClusterHandle,
    pub finding_counters: &'a FindingCounters,
    pub view: &'a ClusterView,
    pub volume: &'a Volume,
    pub slot: SlotIndex,
    /// The class of its audits.
    pub class: IoClass,
}

impl ObservedSlot<'_> {
    /// Describes an observation about `range` of this slot.
    pub fn build_finding(&self, kind: FindingKind, range: Range<u64>) -> Finding {
        Finding {
            kind,
            node: self.volume.slots[self.slot.as_usize()].node,
            peer: None,
            file: self.volume.get_slot_file(self.slot),
            range,
            time: Timestamp::now(),
        }
    }

    /// Logs, counts and commits `finding`. The `cluster` group decides on quarantine.
    pub async fn record_finding(&self, finding: Finding) {
        let get_name = |node| get_node_name(self.view, node);
        tracing::warn!(
            kind = %finding.kind,
            node = get_name(finding.node),
            peer = finding.peer.map(get_name),
            volume = %finding.file.volume,
            slot = %finding.file.slot,
            range = ?finding.range,
            "integrity finding"
        );
        self.finding_counters.add_findings(finding.kind, 1);
        match self
            .cluster
            .metadata
            .record_finding(finding, self.view.revision())
            .await
        {
            Ok(nodes) => {
                for node in nodes {
                    tracing::error!(node = get_name(node), "quarantined a node");
                }
            }
            Err(error) => tracing::warn!(%error, "cannot commit an integrity finding"),
        }
    }
}

impl IntegrityCommands {
    /// Reports the quarantined nodes and the recent findings. The result is linearizable.
    pub async fn list_findings(&self) -> Result<FindingsReport, MetadataError> {
        Ok(describe_findings(&*self.cluster.refresh_view().await?))
    }
}
