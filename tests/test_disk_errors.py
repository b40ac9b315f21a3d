"""Errors that say nothing about the stored bytes, on nodes with one disk each."""

import errno
import urllib.error
import urllib.request
import uuid
from contextlib import ExitStack, contextmanager

import pytest
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from support.cluster import start_cluster, wait_until
from support.disk_faults import inject_fault, install_shim
from support.processes import read_log, run_stop_check
from support.s3 import generate_bytes, read_object

NODE_NAMES = [f"node-{index}" for index in range(12)]
CLUSTER_OPTIONS = ["--profile=small", "--nodes=12", "--sites=3", "--gateways=1", "--cache-size=0"]
CLUSTER_OPTIONS += ["--catalog-shards=1", "--repair-delay=1h", "--scrub-interval=30d"]
SINGLE_ATTEMPT = Config(retries={"total_max_attempts": 1}, read_timeout=3)
DATA = generate_bytes(300_000)


@pytest.fixture(scope="module")
def cluster(clast_binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("errors")
    shim = str(install_shim(directory, [*NODE_NAMES, "gateway-0"]))
    with start_cluster(clast_binary, directory, *CLUSTER_OPTIONS, LD_PRELOAD=shim) as cluster:
        cluster.wait_for_latest_format()
        cluster.get_report("cluster", "set", "--rebalance", "off")
        cluster.create_client().create_bucket(Bucket="archive")
        cluster.create_client().put_object(Bucket="archive", Key="key", Body=DATA)
        yield cluster


@contextmanager
def inject_faults(cluster, names: list[str], **controls: int):
    with ExitStack() as stack:
        for name in names:
            stack.enter_context(inject_fault(cluster.directory, name, **controls))
        yield


def try_write(cluster) -> bool:
    client = cluster.create_client(config=SINGLE_ATTEMPT)
    try:
        client.put_object(Bucket="archive", Key=uuid.uuid4().hex, Body=DATA)
    except (BotoCoreError, ClientError):
        return False
    return True


def try_read(cluster) -> bool:
    try:
        return read_object(cluster.create_client(config=SINGLE_ATTEMPT), "archive", "key") == DATA
    except (BotoCoreError, ClientError):
        return False


def write_until(cluster, condition, description: str) -> None:
    wait_until(lambda: (try_write(cluster), condition())[1], description)


def list_slots(cluster) -> list[dict]:
    volume_id = cluster.get_report("stat", "s3://archive/key")["volumes"][0]
    return cluster.get_report("volume", "show", str(volume_id))["slots"]


def get_disk(cluster, name: str) -> dict:
    return cluster.get_report("cluster", "disks", name)[0]


def wait_until_safe(cluster) -> None:
    wait_until(lambda: try_write(cluster), "a write succeeds")
    wait_until(
        lambda: cluster.get_report("status")["verdict"]["safety"] == "safe", "the data is safe"
    )


def assert_no_slot_is_lost(cluster) -> None:
    for name in NODE_NAMES:
        log = read_log(cluster, name)
        assert "slot file is lost" not in log
        assert "its slots are lost" not in log


def test_a_disk_that_denies_access_is_down_until_it_allows_it(cluster):
    slots = list_slots(cluster)
    name = slots[0]["node"]
    with inject_faults(cluster, [name], spares_raft_store=1, write_errno=errno.EACCES):
        write_until(cluster, lambda: get_disk(cluster, name)["state"] != "healthy", "it is down")
        assert get_disk(cluster, name)["state"] == "stalled"
        assert "Permission denied" in get_disk(cluster, name)["cause"]
        wait_until(lambda: list_slots(cluster)[0]["state"] == "down", "its slot is down")
    wait_until_safe(cluster)
    assert list_slots(cluster) == slots
    assert_no_slot_is_lost(cluster)


def test_a_sync_that_lacks_space_loses_no_slot(cluster):
    wait_until_safe(cluster)
    with inject_faults(cluster, NODE_NAMES, spares_raft_store=1, sync_errno=errno.ENOSPC):
        assert not try_write(cluster)
    assert_no_slot_is_lost(cluster)
    wait_until_safe(cluster)


def test_raft_groups_resume_after_a_lack_of_descriptors(cluster):
    def count_failed_nodes() -> int:
        return sum("Too many open files" in read_log(cluster, name) for name in NODE_NAMES)

    def has_replica_stopped() -> bool:
        messages = ["reopening a replica", "does not vote"]
        return any(text in read_log(cluster, name) for text in messages for name in NODE_NAMES)

    with inject_faults(cluster, NODE_NAMES, disk_errno=errno.EMFILE):
        write_until(cluster, lambda: count_failed_nodes() and has_replica_stopped(), "one stops")
    assert not any("does not vote" in read_log(cluster, name) for name in NODE_NAMES)
    wait_until_safe(cluster)
    assert not list(cluster.directory.glob("data/*/raft/damaged/*"))
    assert_no_slot_is_lost(cluster)


def test_a_voter_of_an_idle_shard_does_not_count_while_its_disk_hangs(cluster):
    def get_shard() -> dict:
        return cluster.get_report("status")["raft_groups"][1]

    wait_until(lambda: get_shard()["quorum_margin"] == 4, "every voter counts")
    leaders = {group["leader"] for group in cluster.get_report("status")["raft_groups"]}
    name = next(name for name in get_shard()["voters"] if name not in leaders)
    with inject_faults(cluster, [name], disk_delay_ms=3_600_000):
        assert name in get_shard()["inactive_voters"]
    wait_until(lambda: get_shard()["quorum_margin"] == 4, "the voter counts again")
    wait_until_safe(cluster)


def get_health_error(cluster) -> str:
    try:
        urllib.request.urlopen(f"{cluster.admin_endpoint}/health").close()
    except urllib.error.HTTPError as error:
        return error.read().decode()
    return ""


def test_health_check_fails_while_most_disks_of_an_idle_shard_hang(cluster):
    def get_groups() -> list[dict]:
        return cluster.get_report("status")["raft_groups"]

    wait_until(lambda: all(group["quorum_margin"] == 4 for group in get_groups()), "all vote")
    cluster_group, shard = get_groups()
    names = sorted(set(shard["voters"]) - {cluster_group["leader"], shard["leader"]})
    names.sort(key=lambda name: name in cluster_group["voters"])
    with inject_faults(cluster, names[:5], disk_delay_ms=3_600_000):
        wait_until(lambda: "cannot write" in get_health_error(cluster), "/health names the cause")
    wait_until(lambda: not get_health_error(cluster), "/health succeeds")
    wait_until_safe(cluster)


def test_health_checks_fail_while_full_metadata_disks_refuse_uploads(cluster):
    def is_stop_refused_for_space() -> bool:
        """While full leaders step down one after another, the reason is the lack of a quorum."""
        result = run_stop_check(cluster, "--require-writes", "node-0")
        assert result.returncode != 0
        return "metadata disk is full" in result.stdout + result.stderr

    for name in NODE_NAMES:
        cluster.set_faults(name, {"metadata_free_size": 0})
    try:
        wait_until(lambda: "are full" in get_health_error(cluster), "/health names the cause")
        wait_until(is_stop_refused_for_space, "ok-to-stop names the cause")
        assert "are full" in cluster.get_report("status")["write_error"]

        leader = cluster.get_report("status")["raft_groups"][1]["leader"]
        rules = [{"senders": ["gateway-0"], "is_blocked": True}]
        cluster.set_faults(leader, {"metadata_free_size": 0, "network": rules})
        wait_until(lambda: cluster.get_report("status")["nodes_down"] == 1, "the link has failed")
        wait_until(lambda: "are full" in get_health_error(cluster), "a relay names the cause")
    finally:
        for name in NODE_NAMES:
            cluster.set_faults(name, {})
    wait_until(lambda: not get_health_error(cluster), "/health succeeds")
    wait_until_safe(cluster)


def fail_disks(cluster, names: list[str]) -> None:
    def have_all_failed() -> bool:
        cluster.run_command("scrub")
        return all(get_disk(cluster, name)["state"] == "failed" for name in names)

    controls = dict.fromkeys(["read_errno", "write_errno"], errno.EIO)
    with inject_faults(cluster, names, spares_raft_store=1, **controls):
        wait_until(lambda: (try_read(cluster), have_all_failed())[1], f"{names} have failed")


def return_disks(cluster, names: list[str]) -> None:
    for name in names:
        directory = cluster.directory / "data" / name
        wait_until(
            lambda name=name, directory=directory: (
                cluster.run_command("cluster", "replace-disk", name, directory).returncode == 0
            ),
            f"the disk of {name} is in use",
        )


def test_files_of_failed_disks_are_served_when_the_disks_return(cluster):
    """More disks fail than the volume tolerates, so nothing else has its data."""
    names = [slot["node"] for slot in list_slots(cluster)]
    fail_disks(cluster, names)
    return_disks(cluster, names)
    wait_until(lambda: try_read(cluster), "the key is readable")
    wait_until(lambda: all(slot["state"] == "active" for slot in list_slots(cluster)), "repaired")
    assert try_read(cluster)


def test_the_slots_of_the_only_disk_of_a_node_are_repaired_when_it_fails(cluster):
    slot = list_slots(cluster)[0]
    fail_disks(cluster, [slot["node"]])
    wait_until(lambda: list_slots(cluster)[0]["node"] != slot["node"], "the slot is repaired")
