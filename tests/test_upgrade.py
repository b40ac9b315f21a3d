"""Rolling upgrades from the previous release, and the activation of the new format version."""

import itertools
import os
import shutil
import signal
import subprocess
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

from support.cluster import COMMAND_TIMEOUT_SECONDS, Cluster, start_cluster, wait_until
from support.s3 import MIB, NO_RETRIES, Upload, expect_error, generate_bytes, read_object

pytestmark = pytest.mark.previous_binary

PREVIOUS_FORMAT = 2
BUCKET = "archive"
RETRYING = Config(retries={"mode": "standard", "max_attempts": 12})


@pytest.fixture
def old_cluster(pytestconfig, tmp_path):
    """A cluster of the previous release with one bucket."""
    options = ["--profile", "small", "--nodes", "12", "--sites", "3"]
    options += ["--repair-delay", "10m", "--site-outage-delay", "10m"]
    with start_cluster(pytestconfig.getoption("previous_binary"), tmp_path, *options) as cluster:
        cluster.create_client().create_bucket(Bucket=BUCKET)
        yield cluster


@pytest.fixture
def new_cluster(old_cluster, clast_binary):
    """The same cluster, controlled by the current program."""
    return Cluster(clast_binary, old_cluster.directory)


def build_content(key: str) -> bytes:
    return key.encode() * 20_000


def list_names(cluster: Cluster, role: str) -> list[str]:
    return [process["name"] for process in cluster.description[role]]


def stop_process(cluster: Cluster, name: str) -> None:
    """Follow the documented procedure, but end the process as a crash would."""
    command = [cluster.binary, "cluster", "ok-to-stop", name]
    command += ["--cluster", cluster.directory / "cluster.json"]
    if name in list_names(cluster, "nodes"):
        wait_until(lambda: subprocess.run(command).returncode == 0, f"{name} may stop")
    cluster.run_dev_command("kill", name)


def restart_processes(cluster: Cluster, names: list[str]) -> None:
    for name in names:
        stop_process(cluster, name)
        cluster.run_dev_command("start", name)


def read_directory_formats(cluster: Cluster) -> dict[str, int]:
    formats = {}
    for node in cluster.description["nodes"]:
        stamp = (Path(node["data_directory"]) / "identity.toml").read_text()
        formats[node["name"]] = tomllib.loads(stamp)["format_version"]
    return formats


def get_latest_format(cluster: Cluster) -> int:
    """Ask the first gateway, which must run the current program."""
    version = cluster.get_report("cluster", "format")["latest_version"]
    if version == PREVIOUS_FORMAT:
        pytest.skip("both releases have the same format version, so nothing is activated")
    return version


def wait_for_format_report(cluster: Cluster, **expected) -> None:
    def has_expected_fields() -> bool:
        report = cluster.get_report("cluster", "format")
        return all(report[name] == value for name, value in expected.items())

    wait_until(has_expected_fields, f"the format report has {expected}")


def run_failing_command(*command) -> str:
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS
    )
    assert result.returncode != 0
    return result.stderr


@contextmanager
def run_load(cluster: Cluster):
    """Write through each gateway and read through the other. Yield the acknowledged keys."""
    clients = [cluster.create_client(index, RETRYING) for index in range(2)]
    keys, stop_event = [], threading.Event()

    def write_and_read(index: int) -> None:
        for number in itertools.count():
            key = f"{index}/{number}"
            clients[index].put_object(Bucket=BUCKET, Key=key, Body=build_content(key))
            keys.append(key)
            assert read_object(clients[1 - index], BUCKET, key) == build_content(key)
            if stop_event.wait(0.1):
                return

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(write_and_read, index) for index in range(2)]
        try:
            yield keys
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def test_rolling_upgrade_under_load_activates_after_the_last_process(old_cluster, new_cluster):
    *nodes, last_node = list_names(old_cluster, "nodes")
    with run_load(old_cluster) as keys:

        def wait_for_writes() -> None:
            expected_count = len(keys) + 6
            wait_until(lambda: len(keys) >= expected_count, "writes are acknowledged")

        wait_for_writes()
        for gateway in list_names(old_cluster, "gateways"):
            restart_processes(new_cluster, [gateway])
            wait_for_writes()
        restart_processes(new_cluster, nodes)
        latest_format = get_latest_format(new_cluster)
        wait_for_format_report(new_cluster, outdated_processes=[last_node], down_processes=[])
        wait_for_writes()
        assert set(read_directory_formats(new_cluster).values()) == {PREVIOUS_FORMAT}

        # Until the activation, a node can return to the previous release.
        stop_process(new_cluster, nodes[0])
        old_cluster.run_dev_command("start", nodes[0])
        restart_processes(new_cluster, [last_node])
        wait_for_format_report(
            new_cluster, active_version=PREVIOUS_FORMAT, outdated_processes=[nodes[0]]
        )

        restart_processes(new_cluster, [nodes[0]])
        wait_for_format_report(new_cluster, active_version=latest_format)
        wait_until(
            lambda: set(read_directory_formats(new_cluster).values()) == {latest_format},
            "every directory has the latest format version",
        )
        wait_for_writes()

    client = new_cluster.create_client()
    for key in keys:
        assert read_object(client, BUCKET, key) == build_content(key)
    stop_process(new_cluster, last_node)
    config_path = old_cluster.directory / "config" / f"{last_node}.toml"
    error = run_failing_command(old_cluster.binary, "node", "--config", config_path)
    assert f"has format version {latest_format}" in error


def test_new_files_stay_plain_while_an_old_gateway_runs(old_cluster, new_cluster):
    def list_depths(key: str) -> list[int]:
        report = new_cluster.get_report("stat", f"s3://{BUCKET}/{key}")
        return [stripe["depth"] for stripe in report["stripes"]]

    names = [*list_names(old_cluster, "nodes"), "gateway-0"]
    new_cluster.run_dev_command("kill", *names)
    new_cluster.run_dev_command("up")
    wait_for_format_report(new_cluster, outdated_processes=["gateway-1"], down_processes=[])
    client, other_client = (new_cluster.create_client(index, RETRYING) for index in range(2))
    data = generate_bytes(MIB)
    client.put_object(Bucket=BUCKET, Key="plain", Body=data)
    assert list_depths("plain") == [1] * 4
    upload = Upload(client, BUCKET, "copy")
    source = {"Bucket": BUCKET, "Key": "plain"}
    part = upload.copy_part(1, source, CopySourceRange=f"bytes=1-{MIB - 1}")
    other_client.complete_multipart_upload(**upload.identity, MultipartUpload={"Parts": [part]})
    assert read_object(other_client, BUCKET, "plain") == data
    assert read_object(other_client, BUCKET, "copy") == data[1:]
    new_attributes = {"Tagging": "a=b", "ContentDisposition": "é"}
    writer = new_cluster.create_client(0, NO_RETRIES)
    for name, value in new_attributes.items():
        for write in [writer.put_object, writer.create_multipart_upload]:
            with expect_error(503, "ServiceUnavailable", "format"):
                write(Bucket=BUCKET, Key="tagged", **{name: value})

    restart_processes(new_cluster, ["gateway-1"])
    new_cluster.wait_for_latest_format()
    client.put_object(Bucket=BUCKET, Key="tagged", **new_attributes)
    for key in ["plain", "interleaved"]:
        client.put_object(Bucket=BUCKET, Key=key, Body=data)
        assert read_object(other_client, BUCKET, key) == data
    assert (list_depths("plain"), list_depths("interleaved")) == ([1] * 4, [4])


def test_hold_outlasts_restarts_and_a_rollback(old_cluster, new_cluster):
    def run_failing_format(option: str) -> str:
        connection = ["--cluster", new_cluster.directory / "cluster.json"]
        return run_failing_command(new_cluster.binary, "cluster", "format", option, *connection)

    assert "upgrade one gateway" in run_failing_format("--hold")
    restart_processes(new_cluster, ["gateway-0"])
    latest_format = get_latest_format(new_cluster)
    assert new_cluster.get_report("cluster", "format", "--hold")["is_held"]
    assert "gateway-1" in run_failing_format("--activate")

    # The previous release would refuse the directories after an activation.
    for key, cluster in [("new", new_cluster), ("old", old_cluster), ("final", new_cluster)]:
        cluster.run_dev_command("down")
        cluster.run_dev_command("up")
        cluster.create_client(0, RETRYING).put_object(Bucket=BUCKET, Key=key, Body=key.encode())
        if cluster is new_cluster:
            wait_for_format_report(cluster, is_held=True, outdated_processes=[], down_processes=[])
    notices = new_cluster.get_report("status")["notices"]
    assert any("is held until" in notice["message"] for notice in notices)
    assert set(read_directory_formats(new_cluster).values()) == {PREVIOUS_FORMAT}

    new_cluster.run_dev_command("kill", "node-11")
    wait_for_format_report(new_cluster, down_processes=["node-11"], outdated_processes=[])
    assert "--force-activation: node-11" in run_failing_format("--activate")
    new_cluster.run_dev_command("up")
    wait_for_format_report(new_cluster, down_processes=[], outdated_processes=[])
    report = new_cluster.get_report("cluster", "format", "--activate")
    assert (report["active_version"], report["is_held"]) == (latest_format, False)
    for key in ["new", "old", "final"]:
        assert read_object(new_cluster.create_client(1, RETRYING), BUCKET, key) == key.encode()


def test_forced_activation_excludes_paused_processes(old_cluster, new_cluster):
    description = old_cluster.description
    paused_node, paused_gateway = description["nodes"][-1], description["gateways"][1]
    old_client = old_cluster.create_client(1, Config(retries={"max_attempts": 0}))
    old_client.put_object(Bucket=BUCKET, Key="before", Body=b"before")
    restart_processes(new_cluster, ["gateway-0", *list_names(old_cluster, "nodes")[:-1]])
    latest_format = get_latest_format(new_cluster)
    names = [paused_node["name"], paused_gateway["name"]]
    wait_for_format_report(new_cluster, outdated_processes=names)
    force = ["cluster", "format", "--force-activation"]
    cluster_path = new_cluster.directory / "cluster.json"
    error = run_failing_command(new_cluster.binary, *force, "--cluster", cluster_path)
    assert ", ".join(names) in error

    for process in [paused_node, paused_gateway]:
        os.kill(process["pid"], signal.SIGSTOP)
    wait_for_format_report(new_cluster, active_version=PREVIOUS_FORMAT, down_processes=names)
    assert new_cluster.get_report(*force)["active_version"] == latest_format
    client = new_cluster.create_client(0, RETRYING)
    client.put_object(Bucket=BUCKET, Key="after", Body=b"after")
    for process in [paused_node, paused_gateway]:
        os.kill(process["pid"], signal.SIGCONT)

    with pytest.raises(ClientError) as refusal:
        old_client.put_object(Bucket=BUCKET, Key="refused", Body=b"refused")
    assert refusal.value.response["ResponseMetadata"]["HTTPStatusCode"] == 503
    assert new_cluster.get_report("status")["nodes_down"] == 1
    listing = client.list_objects_v2(Bucket=BUCKET)["Contents"]
    assert [entry["Key"] for entry in listing] == ["after", "before"]

    new_cluster.run_dev_command("kill", *names)
    new_cluster.run_dev_command("start", *names)
    wait_until(lambda: new_cluster.get_report("status")["nodes_down"] == 0, "the node returns")
    assert set(read_directory_formats(new_cluster).values()) == {latest_format}
    assert read_object(new_cluster.create_client(1, RETRYING), BUCKET, "after") == b"after"


def test_recovery_from_a_survivor_in_the_old_format_keeps_the_new_one(
    old_cluster, new_cluster, tmp_path
):
    old_cluster.create_client().put_object(Bucket=BUCKET, Key="before", Body=b"before")
    [survivor, *_] = old_cluster.get_report("status")["raft_groups"][0]["voters"]
    directories = {
        node["name"]: Path(node["data_directory"]) for node in old_cluster.description["nodes"]
    }
    old_cluster.run_dev_command("down")
    shutil.copytree(directories[survivor] / "raft", tmp_path / "old-raft")
    new_cluster.run_dev_command("up")
    latest_format = get_latest_format(new_cluster)
    wait_for_format_report(new_cluster, active_version=latest_format)
    new_cluster.create_client().put_object(Bucket=BUCKET, Key="after", Body=b"after")
    new_cluster.run_dev_command("down")

    for directory in directories.values():
        shutil.rmtree(directory / "raft")
    shutil.copytree(tmp_path / "old-raft", directories[survivor] / "raft")
    # With one node absent, nothing could activate the format again.
    absent_node = next(name for name in reversed(directories) if name != survivor)
    new_cluster.run_dev_command("start", *(name for name in directories if name != absent_node))
    wait_until(
        lambda: len(new_cluster.get_report("cluster", "recover")["reachable_nodes"]) == 11,
        "the started nodes answer",
    )
    assert new_cluster.get_report("cluster", "recover", "--apply")["is_complete"]
    new_cluster.run_dev_command("start", "gateway-0")

    assert new_cluster.get_report("cluster", "format")["active_version"] == latest_format
    client = new_cluster.create_client(0, RETRYING)
    for key in ["before", "after"]:
        assert read_object(client, BUCKET, key) == key.encode()
