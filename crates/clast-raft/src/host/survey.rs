//! Asks the members of a replica's group about their logs.

use std::collections::{BTreeMap, HashSet};

use clast_rpc::Peer;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use super::Host;
use crate::GroupId;
use crate::plan::cold_start::Reports;
use crate::protocol::{LogSummary, NodeReport, Refusal};
use crate::replica::{Replica, is_in_best_log};
use crate::types::{LogId, Member, collect_voters};

/// The answers of the surveying node, of the members in its log, and of those in each more advanced
/// log among these answers. What any other node says about the group is ignored.
pub(super) struct Survey {
    pub own_log: LogSummary,
    pub reports: Reports,
    pub members: BTreeMap<String, Member>,
    /// The latest entry that a tombstone shows to be committed.
    pub committed_log_id: Option<LogId>,
}

/// Surveys the group of `replica` until all have answered, or a leader and a majority have. The
/// seeds are asked for addresses, in case all voters have moved.
pub(super) async fn survey_voters(host: &Host, replica: &Replica) -> Result<Survey, Refusal> {
    let peers = &host.peers;
    let mut survey = Survey {
        own_log: replica.get_report().await?.log,
        reports: Reports::new(),
        members: BTreeMap::new(),
        committed_log_id: None,
    };
    let members: Vec<_> = (survey.own_log.list_members().chain([&host.member])).collect();
    let names: Vec<_> = members.iter().map(|member| member.name.clone()).collect();
    let mut targets = [peers.resolve_members(members), peers.list_seeds()].concat();
    let mut listed_names: HashSet<_> = names.iter().cloned().collect();
    let (mut visited, mut pending) = (HashSet::new(), FuturesUnordered::new());
    while survey.find_leader().is_none() || !survey.has_majority() {
        for peer in targets.drain(..) {
            if visited.insert(peer.clone()) {
                let names = if peer.name.is_none() { &names[..] } else { &[] };
                pending.push(peers.inspect_peer(peer, replica.group, names));
            }
        }
        let Some(answer) = pending.next().await else {
            break;
        };
        let Some(mut report) = answer else { continue };
        let referrals = report.referrals.iter();
        targets = peers.resolve_members(referrals.filter(|member| names.contains(&member.name)));
        // A seed that a later answer lists is asked again, by its name.
        if !listed_names.contains(&report.member.name) {
            continue;
        }
        (report.replica).take_if(|report| report.bootstrap_id != replica.bootstrap_id);
        (report.tombstone).take_if(|tombstone| tombstone.bootstrap_id != replica.bootstrap_id);
        if let Some(report) = &report.replica
            && report.log.last_log_id > survey.own_log.last_log_id
        {
            listed_names.extend(report.log.list_members().map(|member| member.name.clone()));
            targets.extend(peers.resolve_members(report.log.list_members()));
        }
        survey.add_report(report);
    }
    survey.discard_former_members();
    replica.record_survey(&survey.reports);
    Ok(survey)
}

impl Survey {
    fn add_report(&mut self, report: NodeReport) {
        let log_id = report.tombstone.and_then(|tombstone| tombstone.log_id);
        self.committed_log_id = self.committed_log_id.max(log_id);
        (self.reports).insert(report.member.name.clone(), report.replica);
        (self.members).insert(report.member.name.clone(), report.member);
    }

    /// Discards the most advanced log while the next one does not list its node. A removed node
    /// receives no entries, so it cannot truthfully report the most advanced log.
    fn discard_former_members(&mut self) {
        loop {
            let logs = (self.reports.iter())
                .filter_map(|(name, report)| Some((name, &report.as_ref()?.log)));
            let Some((best_name, _)) = logs.clone().max_by_key(|(_, log)| log.last_log_id) else {
                return;
            };
            let other_logs = logs.filter_map(|(name, log)| (name != best_name).then_some(log));
            if is_in_best_log(other_logs.chain([&self.own_log]), best_name) {
                return;
            }
            self.reports.remove(&best_name.clone());
        }
    }

    /// Whether most voters in the surveying replica's log have answered, and have a log.
    pub(super) fn has_majority(&self) -> bool {
        let voters = collect_voters(&self.own_log.effective);
        let log_ids = (voters.values())
            .filter_map(|voter| self.reports.get(&voter.name)?.as_ref()?.log.last_log_id);
        log_ids.count() > voters.len() / 2
    }

    pub(super) fn get_max_term(&self) -> u64 {
        let reports = self.reports.values().flatten();
        reports.map(|report| report.log.term).max().unwrap_or(0)
    }

    /// Returns the preferred coordinator: the first stopped member of the latest membership that has
    /// a log.
    pub(super) fn find_coordinator(&self) -> Option<&String> {
        let reports = self.reports.values().flatten();
        let latest = reports.max_by_key(|report| report.log.last_log_id)?;
        let is_stopped = |name: &&String| {
            matches!(self.reports.get(*name), Some(Some(report))
                if report.instance.is_none() && report.log.last_log_id.is_some())
        };
        let names = latest.log.effective.nodes().map(|(_, member)| &member.name);
        names.filter(is_stopped).min()
    }

    pub(super) fn find_leader(&self) -> Option<Peer> {
        let (name, _) = (self.reports.iter())
            .find(|(_, report)| report.as_ref().is_some_and(|report| report.is_leader()))?;
        Some(Peer::new(name.as_str(), self.members[name].address))
    }
}

/// Asks each of `peers` about the cluster group.
pub(super) async fn inspect_peers(host: &Host, peers: Vec<Peer>) -> Vec<Option<NodeReport>> {
    join_all(
        peers
            .into_iter()
            .map(|peer| host.peers.inspect_peer(peer, GroupId::Cluster, &[])),
    )
    .await
}
