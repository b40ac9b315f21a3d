//! The right to vote, checked at both ends of a call.

use clast_authority::{Authority, IssueOptions};
use clast_rpc::{Bundle, Role, Router, TransportConfig};
use tokio::net::TcpListener;

use super::*;
use crate::protocol::{Fence, InstanceReport, LogSummary, ReplicaReport};
use crate::types::{BootstrapId, ReplicaId};

pub(crate) fn create_leader_report() -> ReplicaReport {
    ReplicaReport {
        bootstrap_id: BootstrapId::from_origin(1),
        incarnations: Vec::new(),
        log: LogSummary::new(1, None, &Default::default(), &Default::default()),
        instance: Some(InstanceReport {
            id: ReplicaId::generate(),
            is_leader: true,
            leader: None,
            leaderless_duration: Duration::ZERO,
            is_behind: false,
        }),
        is_damaged: false,
        needs_comparison: false,
        lost_log_id: None,
        leadership: None,
        disk: Default::default(),
    }
}

/// Starts a server that claims to lead every group.
pub(crate) async fn start_claimed_leader(bundle: &Bundle, claim: ReplicaReport) -> Member {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let member = Member {
        name: bundle.identity().name.clone(),
        site: bundle.identity().site.clone(),
        address: listener.local_addr().unwrap(),
    };
    let report = NodeReport {
        may_vote: true,
        member: member.clone(),
        has_seen_cluster: true,
        replica: Some(claim),
        tombstone: None,
        damage: None,
        referrals: Vec::new(),
        fences: Vec::new(),
    };
    let mut router = Router::new();
    router.register(move |_, _: Inspect, _| {
        std::future::ready(Ok((report.clone(), Payload::empty())))
    });
    router.register(async |_, _: Fence, _| Ok((create_leader_report(), Payload::empty())));
    let config = TransportConfig::default();
    tokio::spawn(clast_rpc::serve(
        listener,
        bundle.clone(),
        config,
        router,
        Default::default(),
    ));
    member
}

#[tokio::test]
async fn a_non_voter_can_neither_send_raft_messages_nor_pose_as_a_leader() {
    let authority = Authority::generate(clast_codec::Profile::SMALL.group_layout(), 1).unwrap();
    let issue_bundle = |may_vote: bool| {
        let options = IssueOptions {
            no_vote: !may_vote,
            ..IssueOptions::default()
        };
        authority
            .issue_with_options(Role::Node, "node-0", "site-0", options)
            .unwrap()
    };
    for (caller_may_vote, server_may_vote) in [(true, true), (true, false), (false, true)] {
        let member =
            start_claimed_leader(&issue_bundle(server_may_vote), create_leader_report()).await;
        let bundle = issue_bundle(caller_may_vote);
        let rpc = Client::new(&bundle, TransportConfig::default());
        let client = crate::RaftClient::new(rpc, &bundle, Vec::new(), None);
        let (peers, group) = (&client.discovery.peers, GroupId::Cluster);

        let request = Fence { group, term: 2 };
        let result = peers
            .call_member(&member, &request, Duration::from_secs(60))
            .await;
        assert_eq!(
            result.is_ok(),
            caller_may_vote && server_may_vote,
            "{result:?}"
        );
        let peer = Peer::new(member.name, member.address);
        let report = peers.inspect_peer(peer, group, &[]).await.unwrap();
        assert_eq!(report.replica.is_some(), server_may_vote);
    }
}
