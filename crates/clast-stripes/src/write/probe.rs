//! Asks nodes directly for their state, because the failure detector lags by seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use clast_planner::{NodeId, SiteId, Topology};
use clast_protocol::{NodeReport, Probe};
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;

const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// Fewer nodes of one site may have failed independently.
const MIN_SILENT_NODE_COUNT: usize = 3;

/// Returns the reports of those `nodes` that answer and are ready.
pub async fn probe_nodes(
    cluster: &ClusterHandle,
    topology: &Topology,
    nodes: &[NodeId],
) -> BTreeMap<NodeId, NodeReport> {
    let probes = nodes.iter().map(|&node| async move {
        let peer = get_peer(topology.get_node(node)?);
        let call = (cluster.rpc).call(&peer, &Probe, Payload::empty(), PROBE_TIMEOUT);
        let (report, _) = call.await.ok()?;
        report.ready.then_some((node, report))
    });
    join_all(probes).await.into_iter().flatten().collect()
}

/// Returns the sites that seem unreachable as a whole, given the site of each probed node and whether it
/// has answered. Trying the other nodes of such a site would cost one timeout for each group of them.
pub(super) fn find_silent_sites(answers: impl Iterator<Item = (SiteId, bool)>) -> Vec<SiteId> {
    let mut answers_by_site = BTreeMap::<_, Vec<_>>::new();
    for (site, has_answered) in answers {
        answers_by_site.entry(site).or_default().push(has_answered);
    }
    answers_by_site
        .retain(|_, answers| answers.len() >= MIN_SILENT_NODE_COUNT && !answers.contains(&true));
    answers_by_site.into_keys().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn site_is_silent_if_several_of_its_nodes_were_probed_and_none_answered() {
        let answers = [
            &[false, false, false][..],
            &[false, false, false, true],
            &[false, false],
        ];
        let answers = (0..)
            .map(SiteId)
            .zip(answers)
            .flat_map(|(site, answers)| answers.iter().map(move |&answer| (site, answer)));
        assert_eq!(find_silent_sites(answers), [SiteId(0)]);
    }
}
