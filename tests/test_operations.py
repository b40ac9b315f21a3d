"""What an operator and a load balancer see while nodes stop, are slow or lose their quorum."""

import json
import shutil
import signal
import subprocess

import pytest

from support.cluster import wait_until
from support.processes import read_log, run_stop_check, stop_process
from support.raw_http import get_error, send_request
from support.s3 import NO_RETRIES, expect_error, read_object

NODE_NAMES = [f"node-{index}" for index in range(9)]


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    """Every node votes in each of three groups, and holds a slot of every volume."""
    options = ["--catalog-shards=2", "--cache-size=0", "--repair-delay=1h"]
    with start_small_cluster(*options, "--site-outage-delay=1h", node_count=9) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def start_all_nodes(cluster):
    cluster.run_dev_command("up")

    def is_whole() -> bool:
        return cluster.get_report("status")["verdict"]["safety"] == "safe"

    wait_until(is_whole, "every node is up and votes")


def count_leaders(cluster) -> int:
    return len({group["leader"] for group in cluster.get_report("status")["raft_groups"]} - {None})


def get_health(cluster, path: str) -> int:
    return send_request("GET", cluster.admin_endpoint + path).status


def test_terminated_leader_hands_over_before_it_announces_its_shutdown(cluster):
    wait_until(lambda: count_leaders(cluster) == 3, "the leaders differ")
    for group in cluster.get_report("status")["raft_groups"][:2]:
        log_length = len(read_log(cluster, group["leader"]))
        stop_process(cluster, group["leader"], signal.SIGTERM)
        log = read_log(cluster, group["leader"])[log_length:]
        handover = f"handed over the leadership group={group['name']}"
        assert log.index(handover) < log.index("announced the shutdown")


def test_slow_node_is_named_until_it_recovers(cluster):
    def list_slow_nodes() -> list[str]:
        return [node["name"] for node in cluster.get_report("status")["nodes"] if node["is_slow"]]

    rule = {"senders": ["gateway-0"], "delay_ms": 700}
    cluster.set_faults("node-4", {"network": [rule]})
    try:
        wait_until(lambda: list_slow_nodes() == ["node-4"], "only node-4 is slow")
        notices = cluster.get_report("status")["notices"]
        [message] = [notice["message"] for notice in notices if notice["kind"] == "slow_nodes"]
        assert "node-4" in message
    finally:
        cluster.set_faults("node-4", {})
    wait_until(lambda: not list_slow_nodes(), "no node is slow")


def test_site_has_no_batches_while_another_holder_is_down(cluster, client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    nodes = cluster.description["nodes"]
    output = run_stop_check(cluster, "--wait", "--site=site-0").stdout
    batches = [line.split(": ")[1] for line in output.splitlines() if line.startswith("Batch")]
    assert sorted(batches) == [node["name"] for node in nodes if node["site"] == "site-0"]
    assert 'no node in a site named "site-9"' in run_stop_check(cluster, "--site=site-9").stderr

    other_name = next(node["name"] for node in nodes if node["site"] != "site-0")
    stop_process(cluster, other_name, signal.SIGTERM)
    result = run_stop_check(cluster, "--json", "--site=site-0")
    report = json.loads(result.stdout)
    assert (result.returncode, report["batches"]) == (1, [])
    assert "loss_margin" in [reason["kind"] for reason in report["reasons"]]


def test_read_health_outlasts_writes_and_the_quorum(cluster, client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    [volume_id] = cluster.get_report("stat", f"s3://{bucket}/key")["volumes"]
    slots = cluster.get_report("volume", "show", str(volume_id))["slots"]
    # The four unit rows come last, and suffice for a read.
    slots.sort(key=lambda slot: bytes.fromhex(slot["coefficients"]).count(0))
    holders = [slot["node"] for slot in slots]
    for names in [holders[:1], holders[1:5]]:
        cluster.run_dev_command("kill", *names)
        wait_until(lambda: get_health(cluster, "/health") == 503, "writes are refused")
        assert read_object(client, bucket, "key") == b"data"
        assert get_health(cluster, "/health/read") == 200
    cluster.run_dev_command("kill", holders[5])
    assert get_health(cluster, "/health/read") == 503


def test_gateway_that_restarts_without_a_quorum_reports_the_voters(cluster, bucket):
    description = cluster.description
    cluster.run_dev_command("kill", *NODE_NAMES[4:], "gateway-0")
    cluster.run_dev_command("start", "gateway-0")

    def get_node_states() -> list[bool]:
        return [node["is_up"] for node in cluster.get_report("status")["nodes"]]

    def run_status(access_key: str, secret_key: str) -> subprocess.CompletedProcess[str]:
        environment = {"AWS_ACCESS_KEY_ID": access_key, "AWS_SECRET_ACCESS_KEY": secret_key}
        command = [cluster.binary, "status", "--endpoint", cluster.endpoint]
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    expected_states = [True] * 4 + [False] * 5
    wait_until(lambda: get_node_states() == expected_states, "four voters answer")
    status = cluster.get_report("status")
    assert (status["is_starting"], status["verdict"]["safety"]) == (True, "unknown")
    output = run_status(description["access_key"], description["secret_key"]).stdout
    assert f"restart {', '.join(NODE_NAMES[4:])}." in output

    assert "SignatureDoesNotMatch" in run_status(description["access_key"], "wrong").stderr
    assert "admin_key_file" in run_status("OTHER", description["secret_key"]).stderr
    response = send_request("GET", f"{cluster.endpoint}/clast-admin/v1/status")
    assert get_error(response) == (403, "AccessDenied")
    assert [get_health(cluster, path) for path in ["/health", "/health/read"]] == [503, 503]
    with expect_error(503, "ServiceUnavailable"):
        cluster.create_client(config=NO_RETRIES).list_objects_v2(Bucket=bucket)

    # Without its peer cache, the gateway learns the voters from its seeds.
    stop_process(cluster, "gateway-0", signal.SIGTERM)
    (cluster.directory / "data/gateway-0.peers").unlink()
    cluster.run_dev_command("start", "gateway-0")
    wait_until(lambda: get_node_states() == expected_states, "four voters answer")

    cluster.run_dev_command("start", *NODE_NAMES)
    wait_until(lambda: get_health(cluster, "/health/read") == 200, "the same process serves reads")
    assert cluster.create_client().list_objects_v2(Bucket=bucket)["KeyCount"] == 0


@pytest.mark.parametrize("has_failed_transfer", [False, True])
def test_leaders_spread_after_a_recovery_from_one_survivor(cluster, has_failed_transfer):
    cluster.run_dev_command("kill", "--all")
    log_length = len(read_log(cluster, "node-0"))
    cluster.set_faults("node-0", {"drop_leadership_transfers": has_failed_transfer})
    for name in NODE_NAMES[1:]:
        shutil.rmtree(cluster.directory / "data" / name / "raft")
    cluster.run_dev_command("start", *NODE_NAMES)
    wait_until(
        lambda: len(cluster.get_report("cluster", "recover")["reachable_nodes"]) == 9,
        "every node answers",
    )
    assert cluster.get_report("cluster", "recover", "--apply")["is_complete"]
    cluster.run_dev_command("up")
    if has_failed_transfer:
        wait_until(
            lambda: "did not take over" in read_log(cluster, "node-0")[log_length:],
            "a transfer fails",
        )
    cluster.set_faults("node-0", {})
    wait_until(lambda: count_leaders(cluster) == 3, "the leaders differ")
    assert "the node leads other groups" in read_log(cluster, "node-0")[log_length:]


def test_hold_is_shared_by_the_gateways_and_lists_no_key(cluster):
    keys = cluster.get_report("key", "list")
    for option, expected in [("--hold", True), ("--hold", True), ("--activate", False)] * 2:
        assert cluster.get_report("cluster", "format", option)["is_held"] == expected
    cluster.get_report("cluster", "format", "--hold")
    cluster.run_dev_command("kill", "gateway-0")
    assert cluster.get_report("cluster", "format")["is_held"]
    assert cluster.get_report("key", "list") == keys
