//! The lifetime of a leader's confirmation.

use clast_authority::Authority;
use clast_rpc::{Client, Role};

use super::*;
use crate::RaftClient;
use crate::peers::tests::{create_leader_report, start_claimed_leader};

#[tokio::test]
async fn only_a_follower_renews_the_confirmation_of_a_leader() {
    let authority = Authority::generate(clast_codec::Profile::SMALL.group_layout(), 1).unwrap();
    let issue_bundle = |role, name| authority.issue(role, name, "site-0").unwrap();
    let (gateway, group) = (issue_bundle(Role::Gateway, "gateway"), GroupId::Cluster);
    let claimant =
        start_claimed_leader(&issue_bundle(Role::Node, "node-0"), create_leader_report()).await;
    for has_follower in [false, true] {
        let mut report = create_leader_report();
        let instance = report.instance.as_mut().unwrap();
        instance.is_leader = false;
        instance.leader = has_follower.then(|| claimant.clone());
        let seed = start_claimed_leader(&issue_bundle(Role::Node, "node-1"), report).await;
        let rpc = Client::new(&gateway, Default::default());
        let discovery = RaftClient::new(rpc, &gateway, vec![seed.address], None).discovery;
        discovery.add_voter(group, claimant.clone());
        for expected in [true, has_follower, has_follower] {
            if let Some((_, confirmed_at)) = &mut discovery.lock_route(group).confirmed_leader {
                *confirmed_at -= CONFIRMATION_LIFETIME / 2;
            }
            discovery.lock_route(group).searched_at = None;
            let leader = discovery.find_leader(group, Duration::ZERO).await;
            assert_eq!(leader.is_some(), expected, "has_follower = {has_follower}");
        }
    }
}

#[tokio::test]
async fn a_failed_direct_call_does_not_drop_the_relay_that_has_replaced_it() {
    let authority = Authority::generate(clast_codec::Profile::SMALL.group_layout(), 1).unwrap();
    let gateway = authority.issue(Role::Gateway, "gateway", "site-0").unwrap();
    let (rpc, group) = (Client::new(&gateway, Default::default()), GroupId::Cluster);
    let discovery = RaftClient::new(rpc, &gateway, Vec::new(), None).discovery;
    let build_peer = |name| Peer::new(name, ([127, 0, 0, 1], 1).into());
    let [direct, relayed] = [None, Some(build_peer("relay"))].map(|relay| LeaderRoute {
        leader: build_peer("leader"),
        relay,
    });
    discovery.lock_route(group).leader = Some(relayed.clone());
    discovery.forget_route(group, &direct);
    assert_eq!(discovery.lock_route(group).leader, Some(relayed.clone()));
    discovery.forget_route(group, &relayed);
    assert_eq!(discovery.lock_route(group).leader, None);
}
