"""Faults of single disks, as status, `ok-to-stop`, repair, the metrics and the alerts see them."""

import errno
import signal
import uuid
from dataclasses import dataclass
from pathlib import Path

import pytest

from support.cluster import Cluster, start_cluster, wait_until
from support.disk_faults import inject_fault, install_shim, set_controls
from support.monitoring import fetch_metrics, start_prometheus, sum_series, wait_for_series
from support.processes import read_log, run_stop_check, stop_process
from support.s3 import generate_bytes, read_object

NODE_NAMES = [f"node-{index}" for index in range(12)]
CLUSTER_OPTIONS = ["--profile=small", "--nodes=12", "--sites=3", "--gateways=1", "--cache-size=0"]
CLUSTER_OPTIONS += ["--volume-size=64KiB", "--repair-delay=1h", "--scrub-interval=30d"]
DATA = generate_bytes(300_000)
KEYS = [f"key-{index}" for index in range(16)]
HUNG_DISK = {"disk_delay_ms": 3_600_000}
DEAD_DISK = {"read_errno": errno.EIO}


@pytest.fixture(scope="module")
def cluster(clast_binary, tmp_path_factory):
    """Each node has a second disk, without the Raft store. Nothing reads or moves the data."""
    directory = tmp_path_factory.mktemp("disks")
    shim = str(install_shim(directory, [*NODE_NAMES, "gateway-0"]))
    for name in NODE_NAMES:
        set_controls(directory, name, disk_count=2, faulty_disk=1, spares_raft_store=1)
    with start_cluster(clast_binary, directory, *CLUSTER_OPTIONS, LD_PRELOAD=shim) as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        for key in KEYS:
            client.put_object(Bucket="archive", Key=key, Body=DATA)
        yield cluster


@pytest.fixture(scope="module")
def prometheus_url(cluster, tmp_path_factory):
    with start_prometheus(cluster, tmp_path_factory.mktemp("prometheus"), "3s") as url:
        wait_for_series(url, "clast_node_disk_errors", 2 * len(NODE_NAMES))
        yield url


@dataclass
class Disk:
    cluster: Cluster
    node: str

    @property
    def directory(self) -> Path:
        return self.cluster.directory / "data" / self.node / "disk-1"

    def inject_fault(self, controls: dict[str, int]):
        return inject_fault(self.cluster.directory, self.node, **controls)

    def get_report(self) -> dict:
        reports = self.cluster.get_report("cluster", "disks", self.node)
        return next(report for report in reports if report["directory"] == str(self.directory))

    def wait_for_state(self, state: str) -> None:
        wait_until(lambda: self.get_report()["state"] == state, f"{self.directory} is {state}")

    def select_volumes(self, volumes: list[dict]) -> list[dict]:
        """Return those of `volumes` that have data in a current slot file on this disk."""
        stems = [path.stem for path in self.directory.glob("volumes/*.slot")]
        generations = {int(stem.split("-")[-1]) for stem in stems}
        return [
            volume
            for volume in volumes
            for slot in volume["slots"]
            if volume["committed_length"] and slot["generation"] in generations
        ]

    def list_volumes(self) -> list[dict]:
        return self.select_volumes(self.cluster.get_report("volume", "list"))

    def sum_metric(self, name: str, label: str = "") -> float:
        pattern = f'{name}{{.*directory="{self.directory}".*{label}'
        return sum_series(fetch_metrics(self.cluster), pattern)

    def wait_for_alert(self, prometheus_url: str, name: str) -> None:
        query = f'ALERTS{{alertname="{name}", directory="{self.directory}"}}'
        wait_for_series(prometheus_url, query, 1)


def get_loss_margin(cluster) -> int:
    return cluster.get_report("status")["durability"]["min_loss_margin"]


def wait_for_loss_margin(cluster, expected: int) -> None:
    wait_until(lambda: get_loss_margin(cluster) == expected, f"the loss margin is {expected}")


@pytest.fixture(scope="module")
def unused_disks(cluster):
    return [Disk(cluster, name) for name in NODE_NAMES]


@pytest.fixture
def disk(cluster, unused_disks):
    """The disk with the most data among those that have had no fault."""
    wait_for_loss_margin(cluster, 3)
    volumes = cluster.get_report("volume", "list")
    unused_disks.sort(key=lambda disk: len(disk.select_volumes(volumes)))
    assert unused_disks[-1].select_volumes(volumes)
    return unused_disks.pop()


@pytest.mark.parametrize(
    ("fault", "cause", "alerts"),
    [
        (DEAD_DISK, "Input/output error", ["ClastDiskFaulty", "ClastDiskErrors"]),
        (HUNG_DISK, "no answer", ["ClastDiskFaulty"]),
    ],
    ids=["dead", "hung"],
)
def test_slots_of_an_idle_disk_count_only_while_it_answers(
    cluster, prometheus_url, disk, fault, cause, alerts
):
    volumes = disk.list_volumes()
    other_holder = next(slot["node"] for slot in volumes[0]["slots"] if slot["node"] != disk.node)
    assert run_stop_check(cluster, "--wait", other_holder).returncode == 0
    with disk.inject_fault(fault):
        result = run_stop_check(cluster, other_holder)
        assert "The loss margin would be" in result.stderr
        assert "a disk that did not answer" in result.stdout

        wait_for_loss_margin(cluster, 2)
        disk.wait_for_state("stalled")
        assert cause in disk.get_report()["cause"]
        verdict = cluster.get_report("status")["verdict"]
        assert verdict["safety"] != "safe"
        assert any(f"{disk.node}:{disk.directory}" in action for action in verdict["actions"])
        assert disk.sum_metric("clast_node_disk_state", 'state="stalled"') == 1
        assert fetch_metrics(cluster)["clast_cluster_faulty_disks"] >= 1
        for alert in alerts:
            disk.wait_for_alert(prometheus_url, alert)
    wait_for_loss_margin(cluster, 3)
    assert [entry["slots"] for entry in disk.list_volumes()] == [
        entry["slots"] for entry in volumes
    ]


def test_a_read_of_a_bad_sector_starts_its_repair(cluster, client):
    """This precedes the tests that start a scrub, which would find the sector too."""
    volume_id = cluster.get_report("stat", f"s3://archive/{KEYS[0]}")["volumes"][0]
    slots = cluster.get_report("volume", "show", str(volume_id))["slots"]
    slot = next(slot for slot in slots if sum(bytes.fromhex(slot["coefficients"])) == 1)
    [path] = (cluster.directory / "data" / slot["node"]).rglob(f"*-{slot['generation']}.slot")
    sample_offsets = (
        path.read_bytes().find(DATA[start:][:64]) for start in range(0, 300_000, 9000)
    )
    offset = max(sample_offsets) // 4096 * 4096
    initial_bytes = cluster.get_report("status")["repair"]["restored_bytes"]

    def read_and_check_repair():
        assert read_object(client, "archive", KEYS[0]) == DATA
        return cluster.get_report("status")["repair"]["restored_bytes"] > initial_bytes

    controls = {"bad_inode": path.stat().st_ino, "bad_offset": offset, "bad_sector_mask": 1}
    with inject_fault(cluster.directory, slot["node"], **controls):
        wait_until(read_and_check_repair, "the record is repaired")


def test_a_slow_disk_is_reported_and_its_slots_count(cluster, prometheus_url, disk):
    def scrub_and_check_state():
        cluster.get_report("scrub")
        assert get_loss_margin(cluster) == 3
        return disk.get_report()["state"] == "slow"

    with disk.inject_fault({"disk_delay_ms": 170}):
        wait_until(scrub_and_check_state, "the disk is slow")
        disk.wait_for_alert(prometheus_url, "ClastDiskSlow")
    assert "slots are down" not in read_log(cluster, disk.node)
    assert disk.sum_metric("clast_node_disk_service_seconds") > 0.02
    for name in ("queue_seconds", "capacity_bytes", "free_bytes"):
        assert disk.sum_metric(f"clast_node_disk_{name}") > 0
    for name in ("requests", "operations", "disk_seconds", "wait_seconds"):
        assert disk.sum_metric(f"clast_node_queue_{name}_total") > 0


def test_reads_avoid_a_slow_disk_but_not_the_other_disk_of_its_node(cluster, client, unused_disks):
    def is_slow_disk_named() -> bool:
        notices = cluster.get_report("status")["notices"]
        name = f"disk {disk.directory} of {disk.node} (since "
        return any(name in notice["message"] for notice in notices)

    def count_reads_by_disk(disk: Disk) -> list[float]:
        """Read every key, and return the requests that this causes on each disk of the node."""
        patterns = [
            f'clast_node_queue_requests_total(?=.*"{directory}")(?=.*"client_read")'
            for directory in (disk.directory.parent, disk.directory)
        ]
        initial_metrics = fetch_metrics(cluster)
        assert all(read_object(client, "archive", key) == DATA for key in KEYS)
        metrics = fetch_metrics(cluster)
        return [
            sum_series(metrics, pattern) - sum_series(initial_metrics, pattern)
            for pattern in patterns
        ]

    def is_only_slow_disk_avoided() -> bool:
        was_named = is_slow_disk_named()
        other_count, slow_count = count_reads_by_disk(disk)
        return was_named and slow_count == 0 and other_count >= healthy_counts[0]

    disk = next(disk for disk in unused_disks if all(count_reads_by_disk(disk)))
    unused_disks.remove(disk)
    healthy_counts = count_reads_by_disk(disk)
    with disk.inject_fault({"disk_delay_ms": 400}):
        wait_until(is_only_slow_disk_avoided, "reads avoid only the slow disk")


def test_a_disk_that_fails_a_write_is_reported_and_repaired(cluster, client, prometheus_url, disk):
    def write_and_check_state():
        client.put_object(Bucket="archive", Key=uuid.uuid4().hex, Body=DATA)
        return disk.get_report()["state"] == "failed"

    with disk.inject_fault({"disk_write_errno": errno.EIO}):
        wait_until(write_and_check_state, "the disk has failed")
        assert disk.get_report()["has_failed"]
        disk.wait_for_alert(prometheus_url, "ClastDiskFaulty")
        wait_until(lambda: not disk.list_volumes(), "its slots are on other disks")


def test_slots_of_a_hung_disk_are_repaired_after_the_delay(cluster, client, disk):
    """This shortens the repair delay of the cluster, so it is the last test."""
    with disk.inject_fault(HUNG_DISK):
        stop_process(cluster, "gateway-0", signal.SIGTERM)
        cluster.environment["CLAST_REPAIR_DELAY"] = "1s"
        cluster.run_dev_command("start", "gateway-0")
        wait_until(lambda: not disk.list_volumes(), "its slots are on other disks")
        wait_for_loss_margin(cluster, 3)
        client.put_object(Bucket="archive", Key="new", Body=DATA)
        assert all(read_object(client, "archive", key) == DATA for key in [*KEYS, "new"])
