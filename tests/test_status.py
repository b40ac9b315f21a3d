"""The verdict follows clean shutdowns, quorum margins and blocked repairs."""

import os
import signal

import pytest

from support.cluster import start_cluster, wait_until
from support.processes import get_pid, read_log, stop_process
from support.raw_http import send_request


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    """Every node votes in every group, and none is spare."""
    with start_small_cluster("--nodes=9", "--gateways=1", "--repair-delay=1s") as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def start_all_nodes(cluster):
    cluster.run_dev_command("start", *(node["name"] for node in cluster.description["nodes"]))

    def is_whole() -> bool:
        status = cluster.get_report("status")
        has_inactive_voter = any(group.get("inactive_voters") for group in status["raft_groups"])
        return status["nodes_up"] == 9 and not has_inactive_voter

    wait_until(is_whole, "every node is up and votes")


def list_followers(cluster) -> list[str]:
    status = cluster.get_report("status")
    leaders = {group["leader"] for group in status["raft_groups"]}
    return [node["name"] for node in status["nodes"] if node["name"] not in leaders]


def assert_safety(cluster, expected: str) -> None:
    verdict = cluster.get_report("status")["verdict"]
    assert verdict["safety"] == expected, verdict
    metrics = send_request("GET", f"{cluster.admin_endpoint}/metrics").data.decode()
    assert f'clast_cluster_safety{{safety="{expected}"}} 1' in metrics


def test_verdict_warns_before_a_quorum_is_lost(cluster):
    """No volume has data yet, so the quorums alone decide."""
    first, second, third = list_followers(cluster)[:3]
    cluster.run_dev_command("kill", first, second)
    assert_safety(cluster, "degraded")
    cluster.run_dev_command("kill", third)
    assert_safety(cluster, "at_risk")
    status = cluster.get_report("status")
    assert "can lose only 1 more of its voters" in status["verdict"]["explanation"]
    assert {group["quorum_margin"] for group in status["raft_groups"]} == {1}


def test_node_is_listed_as_down_before_it_exits(cluster, client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    stop_process(cluster, list_followers(cluster)[0], signal.SIGTERM)
    status = cluster.get_report("status")
    assert (status["nodes_down"], status["durability"]["min_loss_margin"]) == (1, 2)


def test_data_is_at_risk_while_its_repair_fails(cluster, client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    cluster.run_dev_command("kill", list_followers(cluster)[0])

    def is_repair_blocked() -> bool:
        status = cluster.get_report("status")
        weak_volumes = {volume["id"] for volume in status["durability"]["weakest_volumes"]}
        return any(volume["id"] in weak_volumes for volume in status["stuck_volumes"])

    wait_until(is_repair_blocked, "the repair finds no spare node")
    assert_safety(cluster, "at_risk")


def test_node_exits_without_a_quorum_to_announce_it_to(cluster):
    paused_pids = [get_pid(cluster, f"node-{index}") for index in range(5)]
    try:
        for pid in paused_pids:
            os.kill(pid, signal.SIGSTOP)
        stop_process(cluster, "node-8", signal.SIGTERM)
    finally:
        for pid in paused_pids:
            os.kill(pid, signal.SIGCONT)
    assert "stopping unannounced" in read_log(cluster, "node-8")


def test_healthy_cluster_with_two_sites_is_advised_to_add_one(clast_binary, tmp_path):
    options = ["--profile=small", "--nodes=9", "--sites=2", "--gateways=1", "--catalog-shards=1"]
    with start_cluster(clast_binary, tmp_path, *options) as pilot:

        def get_verdict():
            return pilot.get_report("status")["verdict"]

        expected = ["The loss of site site-0 would leave the metadata without a quorum."]
        wait_until(lambda: get_verdict()["warnings"] == expected, "the larger site is named")
        wait_until(
            lambda: any("run 3 sites" in text for text in get_verdict()["actions"]),
            "a site is advised",
        )
