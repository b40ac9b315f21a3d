//! Repair of volumes with cross groups, on the default profile.

use clast_gateway::status::RepairState;

use super::*;

#[tokio::test]
async fn grid_recodes_one_loss_within_its_site_and_survives_two_bursts_of_ten() {
    verify_single_loss_and_two_bursts("grid").await;
}

#[tokio::test]
async fn a_site_with_nine_slots_awaits_its_window_and_is_then_recoded_from_five_helpers() {
    let options = [&COMMON_OPTIONS[..], &["--layout", "grid"]].concat();
    let fixture = Fixture::store_objects(TestCluster::start(PROGRAM, &options), 4 << 20).await;
    let (cluster, volumes) = (&fixture.cluster, fixture.list_volumes().await);
    let site = fixture.get_longest_volume().await.slots.swap_remove(0).site;
    let nodes = cluster.load_cluster_file().nodes.into_iter();
    let victims = Vec::from_iter(nodes.filter(|node| node.site == site).map(|node| node.name));
    cluster.run_command(&["cluster", "maintenance", "--site", &site, "--for", "1h"]);
    cluster.run_dev("kill", &victims);
    wait_until("both delays have passed", async || {
        let status = fixture.get_status().await;
        let start_seconds = status.repair.progress.next_start_seconds;
        status.nodes_down == victims.len()
            && start_seconds.is_some_and(|seconds| (3000..3585).contains(&seconds))
    })
    .await;
    let repair = fixture.get_status().await.repair;
    assert_eq!(repair.progress.state, RepairState::Waiting);
    assert_eq!(repair.fresh_slot_count + repair.exact_slot_count, 0);
    fixture.verify_objects().await;

    cluster.run_command(&["cluster", "maintenance", "--site", &site, "--end"]);
    fixture
        .wait_until_down_nodes_are_replaced(victims.len())
        .await;
    let (mut cross_group_bytes, mut single_bytes) = (0, 0);
    for volume in &volumes {
        let lost_count = volume.slots.iter().filter(|slot| slot.site == site).count();
        cross_group_bytes += 7 * volume.committed_length;
        single_bytes += u64::from(lost_count == 8) * volume.committed_length;
    }
    // A chain that is repeated counts twice. The last two slots of a group of 9 are in no cross group.
    let totals = fixture.count_bytes_by_helper_count().await;
    let get_bytes = |helper_count| totals.get(&helper_count).copied().unwrap_or(0);
    assert!(
        get_bytes(5) >= cross_group_bytes && get_bytes(7) >= single_bytes,
        "{totals:?}"
    );

    // The other sites now have 10 slots each. Without one of them, reads need the recoded slots.
    let slots = fixture.get_longest_volume().await.slots;
    assert!(slots.iter().all(|slot| slot.site != site));
    cluster.run_dev("start", &victims);
    wait_until("the site is up", async || {
        fixture.get_status().await.nodes_down == 0
    })
    .await;
    let holders = slots.iter().filter(|slot| slot.site == slots[49].site);
    cluster.run_dev("kill", &Vec::from_iter(holders.map(|slot| &slot.node)));
    fixture.verify_objects().await;
}
