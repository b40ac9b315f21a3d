//! A node that may vote, but is no member, sends a running group every request that changes one.

#[allow(dead_code)]
#[path = "../../../tests/groups/cluster.rs"]
mod cluster;
#[path = "../../../tests/groups/machine.rs"]
mod machine;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_rpc::encoding::{decode, encode};
use clast_rpc::{Bundle, CallError, ClusterId, Identity, Method, Role};
use openraft::EntryPayload;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};

use crate::client::relay::RelayedExecute;
use crate::directory::CandidateTable;
use crate::peers::Peers;
use crate::peers::tests::{create_leader_report, start_claimed_leader};
use crate::protocol::*;
use crate::types::*;
use crate::{GroupId, RaftClient, RaftError};
use cluster::{Cluster, GROUPS, VOTER_COUNT, wait_until};

const OUTSIDER: &str = "node-99";
const FORGED_TERM: u64 = 1_000_000;

async fn inspect_node(peers: &Peers, node: &Member, group: GroupId) -> Option<ReplicaReport> {
    let peer = peers.resolve_members([node]).remove(0);
    peers.inspect_peer(peer, group, &[]).await?.replica
}

async fn assert_refused<M: Method<Error = Refusal>>(peers: &Peers, node: &Member, request: M) {
    let result = peers
        .call_member(node, &request, Duration::from_secs(60))
        .await;
    let error = result.err();
    assert!(
        matches!(&error, Some(CallError::Remote(refusal)) if refusal.to_string().contains("is not a member")),
        "method {} on {}: {error:?}",
        M::ID,
        node.name
    );
}

fn build_replica_start(group: GroupId, bootstrap_id: BootstrapId) -> StartReplica {
    StartReplica {
        group,
        bootstrap_id,
        fences: Vec::new(),
        keeps_damaged_replica: false,
        state_size: None,
    }
}

fn address_message<T>((group, target): (GroupId, ReplicaId), message: T) -> Addressed<T> {
    Addressed {
        group,
        target,
        message,
    }
}

/// Sends `node` each request, as a leader or coordinator of `group` would.
async fn assert_requests_refused(peers: &Peers, node: &Member, group: GroupId) {
    let report = inspect_node(peers, node, group).await.unwrap();
    let (id, last_log_id) = (report.instance.unwrap().id, report.log.last_log_id);
    let (target, vote) = (
        (group, id),
        Vote::new_committed(FORGED_TERM, ReplicaId::generate()),
    );
    let log_id = LogId::new(vote.leader_id, last_log_id.unwrap().index + 1);
    let command = Command::Machine(machine::encode_put("bootstrapped", b"forged"));
    let append = AppendEntriesRequest::<TypeConfig> {
        vote,
        prev_log_id: last_log_id,
        entries: vec![Entry {
            log_id,
            payload: EntryPayload::Normal(command),
        }],
        leader_commit: Some(log_id),
    };
    assert_refused(peers, node, address_message(target, append)).await;
    for is_pre_vote in [false, true] {
        let request = VoteRequest::new(Vote::new(FORGED_TERM, id), Some(log_id));
        assert_refused(
            peers,
            node,
            address_message(
                target,
                RequestVote {
                    request,
                    is_pre_vote,
                },
            ),
        )
        .await;
    }
    let transfer = TransferLeaderRequest::<TypeConfig>::new(vote, id, last_log_id);
    assert_refused(peers, node, address_message(target, transfer)).await;
    let chunk = SnapshotChunk {
        transfer_id: 1,
        sequence: 0,
        rows: Vec::new(),
    };
    assert_refused(peers, node, address_message(target, chunk)).await;
    let meta = SnapshotMeta {
        last_log_id: Some(log_id),
        ..SnapshotMeta::default()
    };
    let install = InstallSnapshot {
        transfer_id: 1,
        chunk_count: 1,
        vote,
        meta,
    };
    assert_refused(peers, node, address_message(target, install)).await;
    assert_refused(peers, node, address_message(target, Campaign {})).await;
    assert_refused(
        peers,
        node,
        address_message(target, ComputeDigest { index: 1 }),
    )
    .await;
    let verdict = RangeVerdict {
        start_key: Bytes::new(),
        end_key: None,
        is_divergent: true,
    };
    assert_refused(peers, node, address_message(target, verdict)).await;
    assert_refused(peers, node, build_replica_start(group, report.bootstrap_id)).await;
    assert_refused(
        peers,
        node,
        Initialize {
            group,
            voters: [(id, node.clone())].into(),
        },
    )
    .await;
    assert_refused(
        peers,
        node,
        Fence {
            group,
            term: FORGED_TERM,
        },
    )
    .await;
    assert_refused(
        peers,
        node,
        Resume {
            group,
            term: FORGED_TERM,
            id,
            best_log_id: None,
        },
    )
    .await;
    let execute = Execute {
        group,
        operation: Operation::Query,
        leadership: None,
        recovery_epoch: None,
    };
    let cluster_id = ClusterId([0; 16]);
    let request = RelayedExecute {
        request: encode(&execute).into(),
        caller: Identity::new(cluster_id, Role::Gateway, "gateway", "site-0", false).unwrap(),
    };
    assert_refused(peers, node, request).await;

    let report = inspect_node(peers, node, group).await.unwrap();
    assert!(report.log.term < FORGED_TERM && report.is_intact_voter());
}

fn issue_outsider_bundle(cluster: &Cluster) -> Bundle {
    cluster
        .authority
        .issue(Role::Node, OUTSIDER, "site-0")
        .unwrap()
}

fn create_outsider(cluster: &Cluster) -> RaftClient {
    let bundle = issue_outsider_bundle(cluster);
    RaftClient::new(
        clast_rpc::Client::new(&bundle, Default::default()),
        &bundle,
        Vec::new(),
        None,
    )
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_restarted_and_wiped_nodes_refuse_a_non_member() {
    let mut cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    let outsider = create_outsider(&cluster);
    let peers = &outsider.discovery.peers;
    for group in GROUPS {
        for index in 0..VOTER_COUNT {
            assert_requests_refused(peers, &cluster.get_candidate(index).to_member(), group).await;
        }
    }

    cluster.stop_nodes(0..VOTER_COUNT).await;
    cluster.wipe_disks([1]);
    cluster.start_nodes([0, 1]).await;
    let [restarted, wiped] = [0, 1].map(|index| cluster.get_candidate(index).to_member());
    for group in GROUPS {
        let bootstrap_id = inspect_node(peers, &restarted, group)
            .await
            .unwrap()
            .bootstrap_id;
        assert_refused(peers, &wiped, build_replica_start(group, bootstrap_id)).await;
        assert_refused(peers, &restarted, build_replica_start(group, bootstrap_id)).await;
        assert_refused(
            peers,
            &restarted,
            Fence {
                group,
                term: FORGED_TERM,
            },
        )
        .await;
    }
    cluster.start_nodes(2..VOTER_COUNT).await;
    cluster.assert_marker("bootstrapped").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_non_member_that_claims_to_lead_is_neither_followed_nor_recorded() {
    let cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    let outsider = create_outsider(&cluster);
    let voter = cluster.get_candidate(0).to_member();
    let real = inspect_node(&outsider.discovery.peers, &voter, GroupId::Cluster)
        .await
        .unwrap();
    let id = ReplicaId::generate();
    let voters = Members::from([(
        id,
        Member {
            name: OUTSIDER.to_owned(),
            ..voter
        },
    )]);
    let log_id = Some(LogId::new(Vote::new(FORGED_TERM, id).leader_id, 1 << 40));
    let membership = Membership::new(vec![[id].into()], voters).unwrap();
    let membership = Arc::new(StoredMembership::new(log_id, membership));
    let claim = ReplicaReport {
        bootstrap_id: real.bootstrap_id,
        log: LogSummary::new(FORGED_TERM, log_id, &membership, &membership),
        ..create_leader_report()
    };
    let claimant = start_claimed_leader(&issue_outsider_bundle(&cluster), claim).await;

    for group in GROUPS {
        let record = GroupRecord {
            group,
            recovery_epoch: 0,
            membership_index: Some(1 << 40),
            replaced_version: None,
            voters: [(id, claimant.clone())].into(),
        };
        let operation = Operation::RecordGroup(record);
        let result = outsider
            .execute_operation(GroupId::Cluster, operation, Bytes::new())
            .await;
        assert!(matches!(result, Err(RaftError::Rejected(_))), "{result:?}");
        for client in [cluster.client.clone(), cluster.get_node_client(5)] {
            let discovery = &client.discovery;
            let find_leader = || {
                wait_until("a leader is found", async || {
                    discovery.add_hint(group, claimant.clone());
                    discovery.find_leader(group, Duration::ZERO).await
                })
            };
            // The second search asks the claimant first.
            discovery.forget_leader(group, &find_leader().await);
            assert_ne!(find_leader().await.name.as_deref(), Some(OUTSIDER));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_replaces_a_directory_record_with_a_higher_version() {
    let cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    cluster.activate_format();
    cluster.write_marker("activated").await;
    let (client, member) = (
        cluster.get_node_client(0),
        cluster.get_candidate(0).to_member(),
    );
    let execute_operation = async |operation: Operation| {
        let call = client.execute_operation(GroupId::Cluster, operation, Bytes::new());
        call.await.ok()
    };
    for group in GROUPS {
        (cluster.wait_for_voters(group, |voters| voters.len() == VOTER_COUNT)).await;
        let record = GroupRecord {
            group,
            recovery_epoch: u32::MAX,
            membership_index: Some(u64::MAX),
            voters: [(ReplicaId::generate(), member.clone())].into(),
            replaced_version: None,
        };
        wait_until("the forged record is committed", async || {
            execute_operation(Operation::RecordGroup(record.clone())).await
        })
        .await;
        wait_until("the leader has replaced the record", async || {
            let reply = execute_operation(Operation::GetCandidateTable).await?;
            let table: CandidateTable = decode(&reply.body).unwrap();
            let record = table.find_record(group)?;
            (record.recovery_epoch == 0 && record.voters.len() == VOTER_COUNT).then_some(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_that_missed_a_removal_refuses_the_removed_node() {
    let mut cluster = Cluster::new(12).bootstrap().await;
    let group = GroupId::Cluster;
    let (_, voters) = cluster
        .wait_for_voters(group, |voters| voters.len() == VOTER_COUNT)
        .await;
    let (removed, lagging) = (voters[7], voters[8]);
    cluster.stop_nodes([lagging]).await;
    cluster.register_node(removed, false).await;
    let client = cluster.get_node_client(removed);
    wait_until("the removed node has deleted its replicas", async || {
        (cluster.count_replicas(removed) == 0).then_some(())
    })
    .await;
    // Without a leader, the lagging voter's own log stays as it is.
    cluster.stop_nodes(voters[..6].to_vec()).await;
    cluster.start_nodes([lagging]).await;
    let (peers, node) = (
        &client.discovery.peers,
        cluster.get_candidate(lagging).to_member(),
    );
    assert_refused(
        peers,
        &node,
        Fence {
            group,
            term: FORGED_TERM,
        },
    )
    .await;
}
