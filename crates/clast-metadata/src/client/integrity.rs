//! Calls about findings, quarantine, losses and the scrub.

use std::collections::BTreeSet;

use clast_planner::{NodeId, RangeSet, VolumeId};

use super::{MetadataClient, Result, Transport};
use crate::cluster::findings::{LiftQuarantine, RecordFinding};
use crate::cluster::losses::ReplaceAcknowledgedLoss;
use crate::cluster::scrub::{RecordScrubProgress, RequestScrub};
use crate::{AcknowledgedLoss, Finding, ScrubProgress, ScrubRequest};

impl<T: Transport> MetadataClient<T> {
    /// Stores `finding`, and returns the nodes that it puts in quarantine. `revision` is that of a
    /// view from before the observation: a finding that predates a lift is ignored.
    pub async fn record_finding(&self, finding: Finding, revision: u64) -> Result<Vec<NodeId>> {
        self.propose_to_cluster(RecordFinding { finding, revision })
            .await
    }

    /// Ends the quarantine of `node`, and clears its bad edges and its count of false reads.
    /// `revision` is that of a refreshed view.
    pub async fn lift_quarantine(&self, node: NodeId, revision: u64) -> Result<()> {
        self.propose_to_cluster(LiftQuarantine { node, revision })
            .await
    }

    /// Makes `ranges` the acknowledged ranges of `volume`, if its entry is still `current`. Logs nothing
    /// if they equal those of `current`.
    pub async fn replace_acknowledged_loss(
        &self,
        volume: VolumeId,
        current: &AcknowledgedLoss,
        ranges: RangeSet,
    ) -> Result<()> {
        if ranges == current.ranges {
            return Ok(());
        }
        let mut abandoned_nodes = current.abandoned_nodes.clone();
        if ranges.is_empty() || !ranges.difference(&current.ranges).is_empty() {
            abandoned_nodes.clear();
        }
        let loss = AcknowledgedLoss {
            ranges,
            revision: current.revision + 1,
            abandoned_nodes,
        };
        self.propose_to_cluster(ReplaceAcknowledgedLoss { volume, loss })
            .await
    }

    /// Makes `nodes` the [`AcknowledgedLoss::abandoned_nodes`] of `volume`, if its entry is still `current`.
    /// Logs nothing if they equal those of `current`.
    pub async fn replace_abandoned_nodes(
        &self,
        volume: VolumeId,
        current: AcknowledgedLoss,
        nodes: BTreeSet<NodeId>,
    ) -> Result<()> {
        if nodes == current.abandoned_nodes {
            return Ok(());
        }
        let mut loss = current;
        loss.revision += 1;
        loss.abandoned_nodes = nodes;
        self.propose_to_cluster(ReplaceAcknowledgedLoss { volume, loss })
            .await
    }

    /// Stores `request` unless a later one is stored.
    pub async fn request_scrub(&self, request: ScrubRequest) -> Result<()> {
        self.propose_to_cluster(RequestScrub { request }).await
    }

    /// Stores `progress` if its sequence number exceeds the stored one.
    pub async fn record_scrub_progress(
        &self,
        volume: VolumeId,
        progress: ScrubProgress,
    ) -> Result<()> {
        self.propose_to_cluster(RecordScrubProgress { volume, progress })
            .await
    }
}
