//! Maintenance windows, the list of nodes, and the progress of repair.

use clast_gateway::status::{NodeListEntry, RepairState, StatusReport};
use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use clast_rpc::FormatVersion;

const BUCKET: &str = "maintenance";
const KEY: &str = "key";

async fn start_cluster(node_count: &str, object_size: usize) -> TestCluster {
    let options = [
        "--nodes",
        node_count,
        "--repair-delay=1s",
        "--site-outage-delay=1s",
        "--cache-size=0",
    ];
    let cluster = TestCluster::start_small(crate::PROGRAM, &options);
    cluster.disable_rebalancing();
    let (client, content) = (
        cluster.create_client(0),
        Content::new(1).generate_bytes(object_size),
    );
    client.create_bucket(BUCKET).await.unwrap();
    client.put_object(BUCKET, KEY, content).await.unwrap();
    cluster
}

fn run_command(cluster: &TestCluster, command: &str) -> String {
    let output = cluster.run_command(&Vec::from_iter(command.split(' ')));
    println!("$ clast {command}\n{output}");
    output
}

async fn wait_for_status(
    cluster: &TestCluster,
    description: &str,
    condition: impl Fn(&StatusReport) -> bool,
) -> StatusReport {
    let mut status = None;
    wait_until(description, async || {
        condition(status.insert(cluster.get_report("status", &[]).await))
    })
    .await;
    status.unwrap()
}

#[tokio::test]
async fn maintenance_postpones_repair_until_it_ends_or_a_volume_is_critical() {
    let cluster = start_cluster("15", 1 << 20).await;
    for (arguments, expected) in [
        (
            "maintenance node-0 node-99 --for 1h",
            "no node named \"node-99\"",
        ),
        (
            "maintenance --site other --end",
            "no node in site \"other\"",
        ),
        (
            "maintenance node-0 --for 31d",
            "expected 1 second to 30 days",
        ),
        (
            "maintenance node-0 --site site-0 --end",
            "cannot be used with",
        ),
        ("maintenance node-0", "required"),
        ("nodes --site other", "no node in site \"other\""),
    ] {
        let output = cluster.try_command(&Vec::from_iter(
            ["cluster"].into_iter().chain(arguments.split(' ')),
        ));
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected),
            "{message}"
        );
    }

    run_command(&cluster, "cluster maintenance --site site-1 --for 1h");
    let entries: Vec<NodeListEntry> =
        serde_json::from_str(&cluster.run_command(&["cluster", "nodes", "--json"])).unwrap();
    assert_eq!(entries.len(), 15);
    for entry in entries {
        assert_eq!(
            entry.node.maintenance_end.is_some(),
            entry.node.site == "site-1"
        );
        assert_eq!(entry.version.as_deref(), Some(env!("CARGO_PKG_VERSION")));
        assert_eq!(entry.supported_format, Some(FormatVersion::LATEST));
    }
    let table = run_command(&cluster, "cluster nodes --site site-1");
    assert_eq!(
        (
            table.lines().count(),
            table.matches("maintenance until").count()
        ),
        (6, 5)
    );
    run_command(&cluster, "cluster maintenance --site site-1 --end");
    assert!(!run_command(&cluster, "status").contains("Maintenance"));

    // The notices below show that this window survives the restarts.
    let holders = cluster.get_holders(BUCKET, KEY).await;
    let postponed = holders[0].as_str();
    run_command(
        &cluster,
        &format!("cluster maintenance {postponed} --for 1h"),
    );
    for subcommand in ["kill", "start"] {
        cluster.run_dev(subcommand, &[postponed, "gateway-0", "gateway-1"]);
    }
    cluster.run_dev("kill", &[postponed]);
    wait_for_status(&cluster, "the node is down", |status| {
        status.nodes_down == 1
    })
    .await;
    cluster.run_dev("kill", &[&holders[3]]);
    // Two losses are critical in this profile, so both slots are repaired.
    wait_until("the critical volume has new holders", async || {
        let current = cluster.get_holders(BUCKET, KEY).await;
        current[0] != holders[0] && current[3] != holders[3]
    })
    .await;
    cluster.run_dev("start", &[postponed, &holders[3]]);

    for (index, ending) in [(1, "--end"), (6, "--for 1s")] {
        let name = holders[index].as_str();
        run_command(&cluster, &format!("cluster maintenance {name} --for 1h"));
        cluster.run_dev("kill", &[name]);
        let status = wait_for_status(&cluster, "the repair delay has passed", |status| {
            let start_seconds = status.repair.progress.next_start_seconds;
            start_seconds.is_some_and(|seconds| (3000..3594).contains(&seconds))
        })
        .await;
        assert_eq!(status.repair.progress.state, RepairState::Waiting);
        assert_eq!(
            status.repair.progress.waiting_bytes,
            status.durability.missing_bytes
        );
        let text = run_command(&cluster, "status");
        let notice = text
            .lines()
            .find(|line| line.contains("Maintenance postpones"))
            .unwrap();
        assert!(
            [name, postponed]
                .iter()
                .all(|name| notice.contains(&format!("{name},")))
        );
        assert!(text.contains("is due in 5") && !text.contains("Otherwise repair begins"));
        run_command(&cluster, &format!("cluster maintenance {name} {ending}"));
        wait_until_replaced(&cluster, &[name]).await;
    }
    let actual = cluster
        .create_client(1)
        .get_object(BUCKET, KEY)
        .await
        .unwrap();
    assert!(actual == Content::new(1).generate_bytes(1 << 20));
}

async fn wait_until_replaced(cluster: &TestCluster, names: &[&str]) {
    wait_for_status(cluster, "the nodes hold nothing", |status| {
        let mut nodes = status.nodes.iter();
        status.repair.progress.state == RepairState::Idle
            && nodes.all(|node| node.slot_count == 0 || !names.contains(&node.name.as_str()))
    })
    .await;
}

#[tokio::test]
async fn progress_is_blocked_without_a_spare_node_and_then_counts_the_transfer_in_flight() {
    let cluster = start_cluster("9", 16 << 20).await;
    run_command(&cluster, "cluster set --node-repair-rate 64KiB");
    cluster.run_dev("kill", &["node-8"]);
    let status = wait_for_status(&cluster, "a repair has failed", |status| {
        status.stuck_volume_count > 0
    })
    .await;
    assert_eq!(status.repair.progress.state, RepairState::Blocked);
    assert_eq!(status.repair.progress.remaining_seconds, None);
    assert!(run_command(&cluster, "status").contains("blocked: too few spare nodes"));

    let site = &status
        .nodes
        .iter()
        .find(|node| node.name == "node-8")
        .unwrap()
        .site;
    cluster.run_dev("add", &["--site", site]);
    let status = wait_for_status(&cluster, "there is an estimate", |status| {
        let progress = &status.repair.progress;
        progress.remaining_seconds.is_some() && progress.in_flight_bytes > 0
    })
    .await;
    let progress = &status.repair.progress;
    assert_eq!(progress.state, RepairState::Running);
    assert_eq!(
        progress.remaining_bytes + progress.in_flight_bytes,
        status.durability.missing_bytes
    );
    assert!(run_command(&cluster, "status").contains("already stored"));

    run_command(&cluster, "cluster set --node-repair-rate 1GiB");
    wait_until_replaced(&cluster, &["node-8"]).await;
}
