"""Rolling upgrades from the previous release, and the activation of the new format version.

Both format versions are read from the programs. While they are equal, nothing can be activated, so
the tests check only that the two programs work together and open each other's directories.
"""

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


@pytest.fixture
def previous_format(old_cluster) -> int:
    return old_cluster.get_report("cluster", "format")["active_version"]


@pytest.fixture(scope="module")
def latest_format(start_small_cluster) -> int:
    with start_small_cluster("--gateways", "1", node_count=9) as cluster:
        return cluster.get_report("cluster", "format")["latest_version"]


@pytest.fixture
def has_new_format(previous_format, latest_format) -> bool:
    assert latest_format >= previous_format
    return latest_format > previous_format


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


def list_layouts(cluster: Cluster) -> set[str]:
    return {volume["layout"] for volume in cluster.get_report("volume", "list")}


def read_directory_formats(cluster: Cluster) -> dict[str, int]:
    formats = {}
    for node in cluster.description["nodes"]:
        stamp = (Path(node["data_directory"]) / "identity.toml").read_text()
        formats[node["name"]] = tomllib.loads(stamp)["format_version"]
    return formats


def wait_for_format_report(cluster: Cluster, **expected) -> None:
    def has_expected_fields() -> bool:
        report = cluster.get_report("cluster", "format")
        return all(report[name] == value for name, value in expected.items())

    wait_until(has_expected_fields, f"the format report has {expected}")


def wait_for_outdated_processes(cluster: Cluster, names: list[str], has_new_format: bool) -> None:
    """Wait until every process is up, and only `names` lack the latest format version."""
    expected_names = names if has_new_format else []
    wait_for_format_report(cluster, outdated_processes=expected_names, down_processes=[])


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


def test_rolling_upgrade_under_load_activates_after_the_last_process(
    old_cluster, new_cluster, previous_format, latest_format, has_new_format
):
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
        wait_for_outdated_processes(new_cluster, [last_node], has_new_format)
        wait_for_writes()
        assert set(read_directory_formats(new_cluster).values()) == {previous_format}

        # Until the activation, a node can return to the previous release.
        stop_process(new_cluster, nodes[0])
        old_cluster.run_dev_command("start", nodes[0])
        restart_processes(new_cluster, [last_node])
        wait_for_outdated_processes(new_cluster, [nodes[0]], has_new_format)
        wait_for_format_report(new_cluster, active_version=previous_format)

        restart_processes(new_cluster, [nodes[0]])
        wait_for_format_report(new_cluster, active_version=latest_format)
        wait_until(
            lambda: set(read_directory_formats(new_cluster).values()) == {latest_format},
            "every directory has the latest format version",
        )
        wait_for_writes()

        # The cluster keeps its layout until the operator changes it.
        assert list_layouts(new_cluster) == {"groups"}
        new_cluster.get_report("cluster", "set", "--layout", "grid")
        wait_until(lambda: "grid" in list_layouts(new_cluster), "a volume has a grid")
        wait_for_writes()

    client = new_cluster.create_client()
    for key in keys:
        assert read_object(client, BUCKET, key) == build_content(key)
    if has_new_format:
        stop_process(new_cluster, last_node)
        config_path = old_cluster.directory / "config" / f"{last_node}.toml"
        error = run_failing_command(old_cluster.binary, "node", "--config", config_path)
        assert f"has format version {latest_format}" in error


def test_old_and_new_gateways_read_and_complete_each_others_writes(
    old_cluster, new_cluster, has_new_format
):
    names = [*list_names(old_cluster, "nodes"), "gateway-0"]
    new_cluster.run_dev_command("kill", *names)
    new_cluster.run_dev_command("up")
    wait_for_outdated_processes(new_cluster, ["gateway-1"], has_new_format)
    clients = [new_cluster.create_client(index, RETRYING) for index in range(2)]
    data, expected_bodies = generate_bytes(MIB), {}
    for index, (writer, other_client) in enumerate([clients, clients[::-1]]):
        key, copy_key = f"{index}/source", f"{index}/copy"
        writer.put_object(Bucket=BUCKET, Key=key, Body=data, Tagging="a=b")
        upload = Upload(writer, BUCKET, copy_key)
        source = {"Bucket": BUCKET, "Key": key}
        parts = [upload.copy_part(1, source, CopySourceRange=f"bytes=1-{MIB - 1}")]
        other_client.complete_multipart_upload(**upload.identity, MultipartUpload={"Parts": parts})
        assert other_client.get_object_tagging(**source)["TagSet"] == [{"Key": "a", "Value": "b"}]
        expected_bodies |= {key: data, copy_key: data[1:]}

    def assert_files_are_readable() -> None:
        for client, (key, body) in itertools.product(clients, expected_bodies.items()):
            assert read_object(client, BUCKET, key) == body

    assert_files_are_readable()
    restart_processes(new_cluster, ["gateway-1"])
    new_cluster.wait_for_latest_format()
    for key, body in expected_bodies.items():
        clients[0].put_object(Bucket=BUCKET, Key=f"activated/{key}", Body=body)
        assert read_object(clients[1], BUCKET, f"activated/{key}") == body
    assert_files_are_readable()


def test_hold_outlasts_restarts_and_a_rollback(
    old_cluster, new_cluster, previous_format, latest_format, has_new_format
):
    def run_failing_format(option: str) -> str:
        connection = ["--cluster", new_cluster.directory / "cluster.json"]
        return run_failing_command(new_cluster.binary, "cluster", "format", option, *connection)

    assert new_cluster.get_report("cluster", "format", "--hold")["is_held"]
    restart_processes(new_cluster, ["gateway-0"])
    if has_new_format:
        assert "gateway-1" in run_failing_format("--activate")

    # The previous release would refuse the directories after an activation.
    for key, cluster in [("new", new_cluster), ("old", old_cluster), ("final", new_cluster)]:
        cluster.run_dev_command("down")
        cluster.run_dev_command("up")
        cluster.create_client(0, RETRYING).put_object(Bucket=BUCKET, Key=key, Body=key.encode())
        if cluster is new_cluster:
            wait_for_format_report(cluster, is_held=True, outdated_processes=[], down_processes=[])
    notices = new_cluster.get_report("status")["notices"]
    assert any("is held until" in notice["message"] for notice in notices) == has_new_format
    assert set(read_directory_formats(new_cluster).values()) == {previous_format}

    if has_new_format:
        # An acknowledgement would promise that queries find the file.
        values = {"source": "DAS", "start": "2026-01-01", "end": "2026-01-02"}
        metadata = {f"clast-index-{name}": value for name, value in values.items()}
        client = new_cluster.create_client(0, NO_RETRIES)
        with expect_error(503, "ServiceUnavailable", "format"):
            client.put_object(Bucket=BUCKET, Key="stated", Body=b"data", Metadata=metadata)
        new_cluster.run_dev_command("kill", "node-11")
        wait_for_format_report(new_cluster, down_processes=["node-11"], outdated_processes=[])
        assert "--force-activation: node-11" in run_failing_format("--activate")
        new_cluster.run_dev_command("up")
    wait_for_format_report(new_cluster, down_processes=[], outdated_processes=[])
    report = new_cluster.get_report("cluster", "format", "--activate")
    assert (report["active_version"], report["is_held"]) == (latest_format, False)
    for key in ["new", "old", "final"]:
        assert read_object(new_cluster.create_client(1, RETRYING), BUCKET, key) == key.encode()


def test_forced_activation_excludes_paused_processes(
    old_cluster, new_cluster, previous_format, latest_format, has_new_format
):
    if not has_new_format:
        pytest.skip(f"both releases have format version {latest_format}, so none is excluded")
    description = old_cluster.description
    paused_node, paused_gateway = description["nodes"][-1], description["gateways"][1]
    old_client = old_cluster.create_client(1, Config(retries={"max_attempts": 0}))
    old_client.put_object(Bucket=BUCKET, Key="before", Body=b"before")
    restart_processes(new_cluster, ["gateway-0", *list_names(old_cluster, "nodes")[:-1]])
    names = [paused_node["name"], paused_gateway["name"]]
    wait_for_format_report(new_cluster, outdated_processes=names)
    force = ["cluster", "format", "--force-activation"]
    cluster_path = new_cluster.directory / "cluster.json"
    error = run_failing_command(new_cluster.binary, *force, "--cluster", cluster_path)
    assert ", ".join(names) in error

    for process in [paused_node, paused_gateway]:
        os.kill(process["pid"], signal.SIGSTOP)
    wait_for_format_report(new_cluster, active_version=previous_format, down_processes=names)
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
    old_cluster, new_cluster, latest_format, tmp_path
):
    old_cluster.create_client().put_object(Bucket=BUCKET, Key="before", Body=b"before")
    [survivor, *_] = old_cluster.get_report("status")["raft_groups"][0]["voters"]
    directories = {
        node["name"]: Path(node["data_directory"]) for node in old_cluster.description["nodes"]
    }
    old_cluster.run_dev_command("down")
    shutil.copytree(directories[survivor] / "raft", tmp_path / "old-raft")
    new_cluster.run_dev_command("up")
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
