#[allow(dead_code, clippy::duplicate_mod)]
#[path = "../../tests/groups/machine.rs"]
mod machine;

use clast_authority::Authority;
use clast_rpc::{Client, Role, TransportConfig};

use super::transitions::MAX_INCARNATION_COUNT;
use super::*;
use crate::RaftClient;
use crate::plan::cold_start::plan_cold_start;
use crate::types::Member;
use machine::KeyValueMachine;

#[tokio::test]
async fn voter_in_a_crash_loop_keeps_its_committed_id() {
    const NAME: &str = "node-0";
    let authority = Authority::generate(clast_codec::Profile::SMALL.group_layout(), 1).unwrap();
    let bundle = authority
        .issue_with_options(Role::Node, NAME, "site-0", Default::default())
        .unwrap();
    let rpc = Client::new(&bundle, TransportConfig::default());
    let client = RaftClient::new(rpc, &bundle, Vec::new(), None);
    let machine = Arc::new(KeyValueMachine::new(NAME));
    let machines = Machines {
        cluster: machine.clone(),
        catalog: machine,
    };
    let directory = tempfile::tempdir().unwrap();
    let identity = ReplicaIdentity::new(GroupId::Cluster, BootstrapId::from_origin(1));
    let (path, peers) = (directory.path().join("replica"), &client.discovery.peers);
    let replica = Replica::create(path, identity, &machines, peers.clone());
    let replica = replica.await.unwrap();
    let voter_id = replica.start_incarnation(NAME).await.unwrap();
    let member = Member {
        name: NAME.to_owned(),
        site: "site-0".to_owned(),
        address: ([127, 0, 0, 1], 0).into(),
    };
    (replica.initialize_log([(voter_id, member)].into()).await).unwrap();

    for _ in 0..MAX_INCARNATION_COUNT + 2 {
        replica.start_incarnation(NAME).await.unwrap();
    }
    let report = replica.get_report().await.unwrap();
    let id_count = report.incarnations.len();
    let plan = plan_cold_start(&[(NAME.to_owned(), Some(report))].into(), None);
    assert_eq!(plan.map(|plan| plan.assignments[NAME]), Some(voter_id));
    assert_eq!(id_count, MAX_INCARNATION_COUNT + 1);
    replica.shut_down().await;
}
