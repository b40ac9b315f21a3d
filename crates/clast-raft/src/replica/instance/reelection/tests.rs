//! Three voters without supervisors or election timeouts, so that only the test starts elections.

#[allow(dead_code, clippy::duplicate_mod)]
#[path = "../../../../tests/groups/machine.rs"]
mod machine;

use std::sync::Arc;
use std::time::Duration;

use clast_authority::Authority;
use clast_rpc::{Client, Identity, Payload, Role, Router, TransportConfig};
use openraft::RaftMetrics;
use openraft::raft::{AppendEntriesRequest, VoteRequest};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use super::REELECTION_DELAY;
use crate::protocol::{Addressed, Refusal, RequestVote};
use crate::replica::{Instance, Replica, ReplicaIdentity};
use crate::types::{BootstrapId, Member, Members, TypeConfig, Vote};
use crate::{GroupId, Machines, RaftClient};
use machine::KeyValueMachine;

const VOTER_COUNT: usize = 3;
const TIMEOUT: Duration = Duration::from_secs(60);

struct Group {
    replicas: Vec<Arc<Replica>>,
    _directory: TempDir,
}

impl Group {
    /// Returns a group that voter 0 leads.
    async fn start() -> Self {
        let authority = Authority::generate(clast_codec::Profile::SMALL.group_layout(), 1).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let (mut replicas, mut voters) = (Vec::new(), Members::new());
        for index in 0..VOTER_COUNT {
            let (name, site) = (format!("node-{index}"), "site-0".to_owned());
            let bundle = authority.issue(Role::Node, &name, &site).unwrap();
            let rpc = Client::new(&bundle, TransportConfig::default());
            let client = RaftClient::new(rpc, &bundle, Vec::new(), None);
            let machine = Arc::new(KeyValueMachine::new(&name));
            let machines = Machines {
                cluster: machine.clone(),
                catalog: machine,
            };
            let identity = ReplicaIdentity::new(GroupId::Cluster, BootstrapId::from_origin(1));
            let (path, peers) = (directory.path().join(&name), client.discovery.peers.clone());
            let replica = Replica::create(path, identity, &machines, peers).await;
            let replica = Arc::new(replica.unwrap());
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let id = replica.start_incarnation(&name).await.unwrap();
            let member = Member {
                name,
                site,
                address: listener.local_addr().unwrap(),
            };
            voters.insert(id, member);
            let router = create_router(&replica);
            let (config, shutdown) = (TransportConfig::default(), CancellationToken::new());
            tokio::spawn(clast_rpc::serve(listener, bundle, config, router, shutdown));
            replicas.push(replica);
        }
        for replica in &replicas {
            replica.initialize_log(voters.clone()).await.unwrap();
            let instance = replica.get_instance().unwrap();
            instance.raft.runtime_config().elect(false);
        }
        let group = Self {
            replicas,
            _directory: directory,
        };
        let leader = group.get_instance(0);
        leader.raft.trigger().elect(false).await.unwrap();
        for index in 0..VOTER_COUNT {
            let has_blank_entry = |metrics: &RaftMetrics<TypeConfig>| {
                metrics.last_log_index > Some(0) && metrics.vote.committed
            };
            wait_for_metrics(&group.get_instance(index), has_blank_entry).await;
        }
        group
    }

    fn get_instance(&self, index: usize) -> Arc<Instance> {
        self.replicas[index].get_instance().unwrap()
    }

    /// Makes voter 1 a candidate, and waits until its answer to an append has deposed voter 0.
    async fn depose_leader(&self) {
        let (leader, candidate) = (self.get_instance(0), self.get_instance(1));
        let term = leader.get_metrics().current_term;
        candidate.raft.trigger().elect(false).await.unwrap();
        wait_for_metrics(&leader, |metrics| metrics.current_term > term).await;
    }

    async fn shut_down(self) {
        for replica in &self.replicas {
            replica.shut_down().await;
        }
    }
}

fn create_router(replica: &Arc<Replica>) -> Router {
    let mut router = Router::new();
    let (append_replica, vote_replica) = (replica.clone(), replica.clone());
    router.register(
        move |_, request: Addressed<AppendEntriesRequest<TypeConfig>>, _| {
            let replica = append_replica.clone();
            async move {
                let instance = replica.find_instance(request.target).await?;
                let response = instance.handle_append(request.message).await?;
                Ok((response, Payload::empty()))
            }
        },
    );
    router.register(
        move |caller: Arc<Identity>, request: Addressed<RequestVote>, _| {
            let replica = vote_replica.clone();
            async move {
                if caller.name != "node-0" {
                    return Err(Refusal::from_transient("only node-0 may win"));
                }
                let instance = replica.find_instance(request.target).await?;
                let response = instance.handle_vote(request.message).await?;
                Ok((response, Payload::empty()))
            }
        },
    );
    router
}

async fn wait_for_metrics(
    instance: &Instance,
    condition: impl Fn(&RaftMetrics<TypeConfig>) -> bool + Send,
) {
    let wait = instance.raft.wait(Some(TIMEOUT));
    wait.metrics(condition, "expected state").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_that_a_candidate_deposes_is_elected_again() {
    let group = Group::start().await;
    group.depose_leader().await;
    let leader = group.get_instance(0);
    // The metrics show a vote only once it is durable, which can be after the new state.
    let is_elected =
        |metrics: &RaftMetrics<TypeConfig>| metrics.state.is_leader() && metrics.vote.committed;
    wait_for_metrics(&leader, is_elected).await;
    for index in 1..VOTER_COUNT {
        let vote = leader.get_metrics().vote;
        wait_for_metrics(&group.get_instance(index), |metrics| metrics.vote == vote).await;
    }
    group.shut_down().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_does_not_campaign_against_its_successor() {
    let group = Group::start().await;
    let (leader, successor) = (group.get_instance(0), group.get_instance(2));
    let metrics = leader.get_metrics();
    let successor_vote = Vote::new(metrics.current_term + 1, successor.id);
    // The request is refused for its empty log, so voter 0 leads until its next append.
    let mut request = VoteRequest::new(successor_vote, None);
    request.leadership_transfer_from = Some(metrics.vote);
    let message = RequestVote {
        request,
        is_pre_vote: false,
    };
    assert!(!leader.handle_vote(message).await.unwrap().vote_granted);
    group.depose_leader().await;
    tokio::time::sleep(3 * REELECTION_DELAY).await;
    assert_eq!(leader.get_metrics().current_term, metrics.current_term + 1);
    group.shut_down().await;
}
