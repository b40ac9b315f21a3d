//! Waits for the cluster to heal, and does what its operator would.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use clast_gateway::Gateway;
use clast_gateway::status::{Safety, StatusReport};
use clast_harness::faults::{Violation, ViolationKind};
use clast_maintenance::integrity::{ScrubReport, ScrubTarget};
use clast_planner::VolumeId;
use tokio::time::{Instant, sleep};

use crate::cluster::CHUNK_SIZE;
use crate::faults::Schedule;
use crate::invariants::check_invariants;
use crate::requests;

/// Longer than any period for which a gateway avoids a node or defers a repair.
const HEALING_TIMEOUT: Duration = Duration::from_mins(20);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Schedule {
    /// Repeats `check` until it succeeds, and fails with `kind` and its last error after the timeout.
    pub async fn wait_until<T>(
        self,
        kind: ViolationKind,
        mut check: impl AsyncFnMut() -> anyhow::Result<T>,
    ) -> Result<T, Violation> {
        let start_time = Instant::now();
        let check_with_backoff = async || {
            let result = check().await;
            if let Err(error) = &result {
                tracing::debug!("waiting: {error:#}");
                sleep(MIN_RETRY_DELAY.max(start_time.elapsed() / 8)).await;
            }
            result
        };
        self.cluster
            .history
            .wait_until(kind, HEALING_TIMEOUT, check_with_backoff)
            .await
    }

    /// Repeats an operator's `request` until it succeeds.
    pub async fn retry_request<T: Send + 'static, F>(
        self,
        request: impl FnOnce(Arc<Gateway>) -> F + Clone + Send + 'static,
    ) -> Result<T, Violation>
    where
        F: Future<Output = anyhow::Result<T>> + Send,
    {
        let send_request = async || {
            self.cluster
                .call_gateway(self.cluster.choose_gateway(), request.clone())
                .await
        };
        self.wait_until(ViolationKind::NoRecovery, send_request)
            .await
    }

    pub async fn get_status(self, gateway_index: usize) -> anyhow::Result<StatusReport> {
        self.cluster
            .call_gateway(gateway_index, |gateway| async move {
                Ok(gateway.status().get_status().await)
            })
            .await
    }

    /// Waits for full health, after which every slot file must agree with the volume table.
    pub async fn wait_until_healed(self, mut needs_scrub: bool) -> Result<(), Violation> {
        tracing::info!("the faults have ended");
        self.wait_until(ViolationKind::NoRecovery, async || {
            self.check_health().await
        })
        .await?;
        needs_scrub |= !(self.cluster.damaged_nodes.borrow())
            .is_disjoint(&self.cluster.corrupted_nodes.borrow());
        while needs_scrub {
            // A scrub skips the other slots of a node that it has quarantined.
            needs_scrub = self.run_scrub().await?.skipped_slot_count > 0;
            self.wait_until(ViolationKind::NoRecovery, async || {
                self.check_health().await
            })
            .await?;
        }
        self.cluster.damaged_nodes.take();
        check_invariants(self.cluster)?;
        self.wait_for_write().await
    }

    pub async fn wait_for_write(self) -> Result<(), Violation> {
        self.store_file(&self.workload.declare_file(2 * CHUNK_SIZE))
            .await
    }

    pub async fn store_file(self, file: &requests::File) -> Result<(), Violation> {
        let put_file = async || {
            let is_acknowledged = self.workload.put_file(file.clone()).await;
            ensure!(
                is_acknowledged,
                "cannot write {}: {}",
                file.key,
                self.cluster.history.get_last_error(&file.key)
            );
            Ok(())
        };
        self.wait_until(ViolationKind::Unavailable, put_file).await
    }

    /// Stands in for the periodic scrub, without which undetected damage would exceed the tolerance.
    pub async fn run_scrub(self) -> Result<ScrubReport, Violation> {
        self.retry_request(|gateway| async move {
            Ok(gateway.integrity().request_scrub(ScrubTarget::All).await?)
        })
        .await?;
        self.retry_request(|gateway| async move {
            let report = gateway.integrity().get_scrub_report().await?;
            ensure!(report.pending_volume_count == 0, "the scrub is unfinished");
            Ok(report)
        })
        .await
    }

    /// Reads every key that a client has seen, except `lost_keys`.
    pub async fn read_all_files(self, lost_keys: &[String]) -> Result<(), Violation> {
        let history = &self.cluster.history;
        let files = Vec::from_iter(
            (history.lock_checker().keys.iter())
                .filter(|(key, state)| state.visible_since.is_some() && !lost_keys.contains(key))
                .map(|(key, state)| (key.clone(), state.length)),
        );
        let reads = files.iter().map(|(key, length)| {
            self.wait_until(ViolationKind::LostFile, async || {
                let is_complete = self.workload.read_file(key, 0..*length).await;
                ensure!(
                    is_complete,
                    "cannot read {}: {}",
                    *key,
                    history.get_last_error(key)
                );
                Ok(())
            })
        });
        futures::future::try_join_all(reads).await.map(drop)
    }

    pub async fn wait_for_staging_cleanup(self) -> Result<(), Violation> {
        self.wait_until(ViolationKind::NoRecovery, async || {
            self.retry_request(requests::abort_all_uploads).await?;
            let view = self.cluster.observer.load_view()?;
            let ids = Vec::from_iter(view.staging_volumes().map(|volume| volume.id));
            ensure!(ids.is_empty(), "the staging volumes {ids:?} remain");
            Ok(())
        })
        .await
    }

    pub async fn release_unreferenced_ranges(self) -> Result<(), Violation> {
        self.retry_request(|gateway| async move {
            for volume in gateway.status().list_volumes().await? {
                if !volume.unreferenced.is_empty() {
                    gateway
                        .releaser()
                        .release_unreferenced_ranges(VolumeId(volume.id), Default::default())
                        .await?;
                }
            }
            Ok(())
        })
        .await
    }

    /// Fails if the node `name` has never lied.
    pub async fn lift_quarantine(self, name: &String) -> Result<(), Violation> {
        let is_dishonest = self.cluster.dishonest_nodes.borrow().contains(name);
        ViolationKind::Misbehaviour.require_that(is_dishonest, || {
            format!("the honest node {name} is in quarantine")
        })?;
        let name = name.clone();
        self.retry_request(|gateway| async move {
            gateway.integrity().set_quarantine(&name, false).await?;
            Ok(())
        })
        .await
    }

    /// Also lifts the quarantine of nodes that have stopped lying.
    async fn check_health(self) -> anyhow::Result<()> {
        // The volume table does not show what a restarting node is about to report.
        let lost_files = self.cluster.probe_nodes().await?;
        let view = self.cluster.observer.load_view()?;
        for name in &self.cluster.nodes {
            let node = view.topology().find_node(name).filter(|node| node.is_up());
            ensure!(node.is_some(), "{name} is down");
            if node.is_some_and(|node| !node.is_readable()) {
                self.lift_quarantine(name).await?;
            }
        }
        let view = self.cluster.observer.load_view()?;
        for volume in view.volumes() {
            ensure!(
                !volume.is_awaiting_files(),
                "volume {} is unreconciled",
                volume.id
            );
        }
        for volume in view.volumes() {
            let is_intact = volume.has_all_slots(view.topology())
                && volume.transfers.is_empty()
                && volume
                    .iter_slots()
                    .all(|(index, _)| !lost_files.contains(&volume.get_slot_file(index)))
                && volume
                    .slots
                    .iter()
                    .all(|slot| volume.get_referenced_damage(slot).is_empty());
            ensure!(
                is_intact,
                "volume {} is not repaired: {:?}",
                volume.id,
                volume.slots
            );
        }
        for index in 0..self.cluster.gateways.len() {
            let verdict = self.get_status(index).await?.verdict;
            ensure!(
                verdict.safety == Safety::Safe,
                "the verdict is {}: {}",
                verdict.safety,
                verdict.explanation
            );
        }
        Ok(())
    }
}
