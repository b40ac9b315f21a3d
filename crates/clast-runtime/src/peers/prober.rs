//! Sends the probes and trial reads whose results the table needs.

use std::pin::pin;
use std::time::Duration;

use clast_planner::{Node, NodeId};
use clast_protocol::{NodeReport, Probe, Read, SlotError};
use clast_rpc::{CallError, Payload};
use futures::TryFutureExt;
use tokio::time::{Instant, sleep, sleep_until};

use super::survey::SURVEY_INTERVAL;
use super::table::{TRIAL_INTERVAL, compute_network_time};
use super::{PeerHealth, Transfer};
use crate::cluster::get_peer;

/// Lets a gateway that was itself paused read the answers that arrived meanwhile.
const GRACE_PERIOD: Duration = Duration::from_millis(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Long enough to measure a slow link.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(20);

impl PeerHealth {
    /// Probes each node that is up from time to time, and judges the sites. Runs until it is cancelled.
    pub async fn run_surveys(self) {
        loop {
            sleep(SURVEY_INTERVAL).await;
            let view = self.0.watcher.get_view();
            let nodes = (self.0.table.write()).survey_nodes(view.topology(), Instant::now());
            nodes.into_iter().for_each(|node| self.start_probing(node));
        }
    }

    /// Probes `node`, which a request awaits, unless it has just answered.
    pub fn probe_if_silent(&self, node: &Node) {
        let needs_probe = self.0.table.read().needs_probe(node.id, Instant::now());
        if needs_probe {
            self.start_probing(node);
        }
    }

    /// Repeats `read`, which a hedge has overtaken and cancelled. If it fails or is late again, does
    /// the same as [`Self::record_stuck_read`].
    pub fn record_overtaken_read(
        &self,
        node: &Node,
        read: Read,
        follow_up: impl Future<Output = ()> + Send + 'static,
    ) {
        let (health, node) = (self.clone(), node.clone());
        self.0.tasks.spawn(async move {
            let request = health.open_request(&node, read.slot_file.generation);
            let (table, peer) = (&health.0.table, get_peer(&node));
            let Some(timeout) = table
                .write()
                .start_repeat(node.id, request.disk, Instant::now())
            else {
                return;
            };
            match (health.0.rpc.call(&peer, &read, Payload::empty(), timeout)).await {
                Ok((report, _)) => drop(request.record_response(report, read.length)),
                Err(CallError::Remote(SlotError::Overloaded { .. })) => {}
                Err(_) => health.record_stuck_read(&node, read, follow_up),
            }
        });
    }

    /// Makes the disk of `trial` suspect because its reads hang, are very slow or are all refused,
    /// until `node` answers `trial` on time. Then runs `follow_up`, unless the disk had a trial already.
    pub fn record_stuck_read(
        &self,
        node: &Node,
        trial: Read,
        follow_up: impl Future<Output = ()> + Send + 'static,
    ) {
        let (id, file) = (node.id, trial.slot_file.generation);
        let started = self.0.table.write().start_trial(node, file, Instant::now());
        let Some((disk, trial_time)) = started else {
            return;
        };
        let health = self.clone();
        self.0.tasks.spawn(async move {
            sleep_until(trial_time).await;
            // A slow link explains the read, and trials would only add to its queue.
            while let Some(node) = health.find_live_node(id)
                && !health.is_slow(&node)
                && !health.send_trial(&node, &trial).await
                && health.0.table.read().is_stuck(id, disk)
            {
                sleep(TRIAL_INTERVAL).await;
            }
            health.0.table.write().end_trial(id, disk);
            follow_up.await;
        });
    }

    /// Returns whether the result of `trial` clears its disk.
    async fn send_trial(&self, node: &Node, trial: &Read) -> bool {
        let (peer, start_time) = (get_peer(node), Instant::now());
        match (self
            .0
            .rpc
            .call(&peer, trial, Payload::empty(), TRIAL_TIMEOUT))
        .await
        {
            Ok((report, _)) => {
                let transfer = Transfer {
                    start_time,
                    network_time: compute_network_time(start_time.elapsed(), report),
                    length: trial.length,
                };
                let mut table = self.0.table.write();
                table.record_file_disk(node, trial.slot_file.generation, report);
                table.record_trial(node, transfer, Instant::now())
            }
            Err(CallError::Remote(SlotError::Overloaded { .. })) => false,
            Err(error) => !error.is_timeout(),
        }
    }

    /// Returns `None` once the node table lists `node` as down, which makes its outage redundant.
    fn find_live_node(&self, node: NodeId) -> Option<Node> {
        let view = self.0.watcher.get_view();
        let node = view.topology().get_node(node)?;
        node.is_up().then(|| node.clone())
    }

    /// Probes `node` until it is ready or listed as down, unless a task already does.
    pub fn start_probing(&self, node: &Node) {
        let mut table = self.0.table.write();
        if std::mem::replace(&mut table.get_record_mut(node).is_probing, true) {
            return;
        }
        drop(table);
        let (health, mut node) = (self.clone(), node.clone());
        self.0.tasks.spawn(async move {
            let mut interval = MIN_PROBE_INTERVAL;
            while !health.send_probe(&node, PROBE_TIMEOUT).await {
                sleep(interval).await;
                interval = (2 * interval).min(MAX_PROBE_INTERVAL);
                match health.find_live_node(node.id) {
                    Some(current) => node = current,
                    None => break,
                }
            }
            let mut table = health.0.table.write();
            table.end_outage(&node);
            table.get_record_mut(&node).is_probing = false;
        });
    }

    /// Returns whether `node` is ready within `timeout`.
    pub async fn send_probe(&self, node: &Node, timeout: Duration) -> bool {
        (self.request_report(node, timeout).await).is_ok_and(|report| report.ready)
    }

    /// Returns the answer to a new probe of `node`, and starts an outage as soon as the node seems not
    /// to be ready. The table has no effect on the result.
    pub async fn request_report(
        &self,
        node: &Node,
        timeout: Duration,
    ) -> Result<NodeReport, CallError<SlotError>> {
        let (peer, start_time) = (get_peer(node), Instant::now());
        let call = self.0.rpc.call(&peer, &Probe, Payload::empty(), timeout);
        let mut call = pin!(call.map_ok(|(report, _)| report));
        // The node table already keeps requests away from such a node.
        if !node.is_up() {
            return call.await;
        }
        let result = tokio::select! {
            biased;
            result = &mut call => result,
            () = self.wait_for_silence(node.id, start_time) => {
                tracing::debug!(%peer, "a node is silent");
                self.start_outage(node, true, start_time);
                call.await
            }
        };
        match &result {
            Ok(report) if report.ready => {
                (self.0.table.write()).record_probe(node, start_time, Instant::now());
                return result;
            }
            Err(error) if error.is_timeout() => {}
            _ => self.start_outage(node, false, start_time),
        }
        self.0.table.write().record_failed_probe(node);
        result
    }

    /// Completes when `node` has answered nothing since `start_time` for too long.
    async fn wait_for_silence(&self, node: NodeId, start_time: Instant) {
        let get_deadline =
            || (self.0.table.read()).get_silence_deadline(node, start_time, Instant::now());
        while Instant::now() < get_deadline() {
            sleep_until(get_deadline()).await;
            sleep(GRACE_PERIOD).await;
        }
    }

    /// Starts an outage of `node`, and the probes that end it.
    pub(super) fn start_outage(&self, node: &Node, is_silent: bool, start_time: Instant) {
        (self.0.table.write()).start_outage(node, is_silent, start_time, Instant::now());
        self.start_probing(node);
    }
}
