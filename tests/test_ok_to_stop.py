"""`clast cluster ok-to-stop`, and the upgrade procedure of installation.md at full speed."""

import itertools
import json
import signal

import pytest

from support.cluster import start_cluster, wait_until
from support.processes import run_stop_check, stop_process
from support.raw_http import send_request
from support.s3 import generate_bytes, read_object

CLUSTER_OPTIONS = ["--profile=small", "--nodes=12", "--sites=3", "--cache-size=0"]
CLUSTER_OPTIONS += ["--repair-delay=1h", "--site-outage-delay=1h"]


def list_findings(cluster, *arguments: str) -> tuple[set[str], set[str]]:
    """Return the kinds of the reasons and of the warnings."""
    result = run_stop_check(cluster, "--json", *arguments)
    report = json.loads(result.stdout)
    assert report["is_safe"] == (result.returncode == 0) == (report["reasons"] == [])
    assert all(reason["message"] in result.stderr for reason in report["reasons"])
    reasons, warnings = ({item["kind"] for item in report[key]} for key in ("reasons", "warnings"))
    return reasons, warnings


def test_default_profile_keeps_a_margin_of_two(cluster, client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    volume_id = cluster.get_report("stat", f"s3://{bucket}/key")["volumes"][0]
    slots = cluster.get_report("volume", "show", str(volume_id))["slots"]
    holders = [slot["node"] for slot in slots]
    assert run_stop_check(cluster, "--wait", *holders[:8]).returncode == 0
    assert "loss_margin" in list_findings(cluster, *holders[1:10])[0]
    # The first group has 9 slots, and the certificate covers 2 losses beyond any group.
    assert "loss_margin" not in list_findings(cluster, *holders[:9])[0]
    assert "loss_margin" in list_findings(cluster, *holders[:10])[0]


def test_batches_cover_a_site_and_each_passes_the_check(cluster):
    batches = cluster.get_report("cluster", "ok-to-stop", "--wait", "--site=site-0")["batches"]
    names = [node["name"] for node in cluster.description["nodes"] if node["site"] == "site-0"]
    assert sorted(itertools.chain(*batches)) == sorted(names)
    assert len(batches) <= 2
    assert all(run_stop_check(cluster, "--wait", *batch).returncode == 0 for batch in batches)


def test_each_refusal_names_its_reason(start_small_cluster):
    with start_small_cluster("--nodes=9", "--repair-delay=1h") as cluster:
        assert "Warning: Writes would stop" in run_stop_check(cluster, "--wait", "node-0").stdout
        assert list_findings(cluster, "node-0", "gateway-1") == (set(), {"writes_stop"})
        assert list_findings(cluster, "--require-writes", "node-0") == ({"writes_stop"}, set())
        reasons, _ = list_findings(cluster, "node-0", "node-1", "node-2")
        assert reasons == {"loss_margin", "quorum_margin"}
        result = run_stop_check(cluster, "node-0", "node-99")
        assert result.returncode == 1
        assert 'no node or gateway named "node-99"' in result.stderr

        assert list_findings(cluster, "gateway-0") == (set(), set())
        assert list_findings(cluster, "gateway-0", "gateway-1")[0] == {"last_gateway"}
        cluster.run_dev_command("kill", "gateway-1")
        assert list_findings(cluster, "gateway-0")[0] == {"last_gateway"}

        cluster.run_dev_command("kill", *(f"node-{index}" for index in range(4, 9)))
        assert list_findings(cluster, "node-0")[0] == {"metadata_unavailable"}
        cluster.run_dev_command("kill", "--all")


@pytest.fixture
def old_cluster(pytestconfig, clast_binary, tmp_path):
    """A cluster of the previous release if one is given, and otherwise of the tested program."""
    binary = pytestconfig.getoption("previous_binary", None) or clast_binary
    with start_cluster(binary, tmp_path, *CLUSTER_OPTIONS) as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        cluster.binary = clast_binary
        yield cluster
        cluster.run_dev_command("kill", "--all")


def test_upgrade_at_full_speed_keeps_the_margin(old_cluster):
    cluster, client, data = old_cluster, old_cluster.create_client(), generate_bytes(300_000)
    client.create_bucket(Bucket="archive")
    client.put_object(Bucket="archive", Key="before", Body=data)
    for gateway in cluster.description["gateways"]:
        stop_process(cluster, gateway["name"], signal.SIGTERM)
        cluster.run_dev_command("start", gateway["name"])
        url = f"{gateway['admin_endpoint']}/health"
        wait_until(lambda url=url: send_request("GET", url).status == 200, "the gateway is healthy")

    # The worst case: no node returns before the check refuses, and half of them exit unannounced.
    names = [node["name"] for node in cluster.description["nodes"]]
    stopped_names: set[str] = set()
    for name, stop_signal in zip(names, itertools.cycle([signal.SIGKILL, signal.SIGTERM])):
        if run_stop_check(cluster, "--require-writes", name).returncode != 0:
            for volume in cluster.get_report("volume", "list"):
                holders = {slot["node"] for slot in volume["slots"]}
                assert not volume["committed_length"] or len(holders & stopped_names) <= 1
            client.put_object(Bucket="archive", Key=name, Body=data)
            assert read_object(client, "archive", "before") == data
            if stopped_names:
                cluster.run_dev_command("start", *stopped_names)
            stopped_names.clear()
            assert run_stop_check(cluster, "--require-writes", "--wait", name).returncode == 0
        stop_process(cluster, name, stop_signal)
        stopped_names.add(name)
        assert len(stopped_names) <= 3

    keys = [entry["Key"] for entry in client.list_objects_v2(Bucket="archive")["Contents"]]
    assert len(keys) >= 9
    assert all(read_object(client, "archive", key) == data for key in keys)

    # In an upgrade, the last node has not run the new program yet, so the old format is active.
    stop_process(cluster, names[0], signal.SIGTERM)
    nodes = cluster.get_report("status")["nodes"]
    assert [node["is_up"] for node in nodes if node["name"] == names[0]] == [False]
