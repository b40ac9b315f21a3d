"""Disks that are unmounted, hung at start-up, mounted again and replaced."""

import errno
import os
import tempfile
import uuid
from dataclasses import dataclass
from pathlib import Path

import pytest

from support.cluster import REPOSITORY_ROOT, Cluster, start_cluster, wait_until
from support.disk_faults import inject_fault, install_shim, set_controls
from support.processes import read_log
from support.s3 import generate_bytes, read_object

NODE_NAMES = [f"node-{index}" for index in range(12)]
CLUSTER_OPTIONS = ["--profile=small", "--nodes=12", "--sites=3", "--gateways=1", "--cache-size=0"]
CLUSTER_OPTIONS += ["--volume-size=64KiB", "--repair-delay=1h", "--scrub-interval=30d"]
DATA = generate_bytes(300_000)
KEYS = [f"key-{index}" for index in range(16)]


@pytest.fixture(scope="module")
def cluster(clast_binary, tmp_path_factory):
    """Each node has a second disk, which the shim shows as mounted while it has `lost+found`."""
    directory = tmp_path_factory.mktemp("identities")
    shim = str(install_shim(directory, [*NODE_NAMES, "gateway-0"]))
    for name in NODE_NAMES:
        set_controls(directory, name, disk_count=2, faulty_disk=1)
    with start_cluster(clast_binary, directory, *CLUSTER_OPTIONS, LD_PRELOAD=shim) as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        for key in KEYS:
            client.put_object(Bucket="archive", Key=key, Body=DATA)
        yield cluster
        assert all(read_object(client, "archive", key) == DATA for key in KEYS)


@dataclass
class Disk:
    cluster: Cluster
    node: str
    directory: Path

    def unmount(self) -> Path:
        """Leave an empty mount point, and return where the disk's content is."""
        image = self.directory.rename(self.directory.with_name(uuid.uuid4().hex))
        self.directory.mkdir()
        return image

    def mount_new_disk(self) -> None:
        (self.directory / "lost+found").mkdir()

    def get_report(self) -> dict:
        reports = self.cluster.get_report("cluster", "disks", self.node)
        return next((entry for entry in reports if entry["directory"] == str(self.directory)), {})

    def wait_for_state(self, state: str) -> None:
        expected = {"state": state, "is_current": True}.items()
        wait_until(lambda: expected <= self.get_report().items(), f"{self.directory} is {state}")

    def wait_until_recorded(self, is_faulty: bool = True) -> None:
        def is_listed() -> bool:
            disks = self.cluster.get_report("status")["faulty_disks"]
            return any(entry["directory"] == str(self.directory) for entry in disks)

        wait_until(lambda: is_listed() == is_faulty, f"{self.directory} has {is_faulty=}")

    def list_slot_files(self) -> dict[int, Path]:
        """Return the current slot files that have committed records, by generation."""
        states = get_slot_states(self.cluster)
        files = {int(path.stem.split("-")[-1]): path for path in self.directory.glob("*/*.slot")}
        return {generation: path for generation, path in files.items() if generation in states}

    def wait_for_new_data(self) -> None:
        def write_and_check_files() -> bool:
            write_object(self.cluster)
            return bool(self.list_slot_files())

        wait_until(write_and_check_files, f"{self.directory} has a slot file")


def write_object(cluster) -> None:
    cluster.create_client().put_object(Bucket="archive", Key=uuid.uuid4().hex, Body=DATA)


def get_slot_states(cluster) -> dict[int, str]:
    volumes = (entry for entry in cluster.get_report("volume", "list") if entry["committed_length"])
    return {slot["generation"]: slot["state"] for volume in volumes for slot in volume["slots"]}


def wait_for_slots(cluster, generations, state: str | None) -> None:
    """The `state` of a file whose slot was repaired is None."""
    wait_until(
        lambda: set(map(get_slot_states(cluster).get, generations)) == {state},
        f"the slot files {list(generations)} are {state}",
    )


def restart_node(disk: Disk) -> None:
    disk.cluster.run_dev_command("kill", disk.node)
    disk.cluster.run_dev_command("start", disk.node)


@pytest.fixture
def disk(cluster):
    """The second disk with the most slot files."""
    data = cluster.directory / "data"
    disks = [Disk(cluster, name, data / name / "disk-1") for name in NODE_NAMES]
    return max(disks, key=lambda disk: len(disk.list_slot_files()))


def test_an_unmounted_disk_is_missing_and_is_checked_when_it_returns(cluster, disk):
    files, identity = disk.list_slot_files(), disk.get_report()["id"]
    cluster.run_dev_command("kill", disk.node)
    outdated_generation, outdated_path = files.popitem()
    os.truncate(outdated_path, 4096)
    image = disk.unmount()
    cluster.run_dev_command("start", disk.node)
    disk.wait_for_state("missing")
    assert disk.get_report()["cause"] == f"the disk at {disk.directory} is not mounted"
    wait_for_slots(cluster, [*files, outdated_generation], "down")
    assert cluster.get_report("status")["verdict"]["safety"] != "safe"
    for _ in range(8):
        write_object(cluster)
    assert not list(disk.directory.iterdir())

    image.rename(disk.directory)
    wait_for_slots(cluster, files, "active")
    wait_for_slots(cluster, [outdated_generation], None)
    assert disk.get_report()["id"] == identity


def test_a_disk_is_replaced_while_its_node_runs(cluster, disk):
    files, identity = disk.list_slot_files(), disk.get_report()["id"]
    disk.unmount()
    disk.wait_for_state("missing")
    wait_for_slots(cluster, files, "down")
    disk.mount_new_disk()
    disk.wait_for_state("healthy")
    assert disk.get_report()["id"] != identity
    assert (disk.directory / "history").exists()
    wait_for_slots(cluster, files, None)
    disk.wait_for_new_data()


def test_a_node_starts_without_a_hung_disk_which_joins_when_it_answers(cluster, disk):
    files = disk.list_slot_files()
    other_disk = Disk(cluster, disk.node, disk.directory.parent)
    other_disk.wait_for_new_data()
    other_files = other_disk.list_slot_files()
    cluster.run_dev_command("kill", disk.node)
    with inject_fault(cluster.directory, disk.node, disk_delay_ms=3_600_000):
        cluster.run_dev_command("start", disk.node)
        disk.wait_for_state("stalled")
        wait_for_slots(cluster, files, "down")
        wait_for_slots(cluster, other_files, "active")
    disk.wait_for_state("healthy")
    wait_for_slots(cluster, files, "active")


def test_a_failed_disk_is_closed_and_is_reported_until_it_is_declared_sound(cluster, disk):
    def write_and_check_state() -> bool:
        write_object(cluster)
        return disk.get_report()["state"] == "failed"

    def has_open_file() -> bool:
        [pid] = (node["pid"] for node in cluster.description["nodes"] if node["name"] == disk.node)
        paths = map(os.path.realpath, Path(f"/proc/{pid}/fd").iterdir())
        return any(path.startswith(str(disk.directory)) for path in paths)

    files = disk.list_slot_files()
    with inject_fault(cluster.directory, disk.node, disk_write_errno=errno.EIO):
        wait_until(write_and_check_state, "the disk has failed")
    wait_until(lambda: not has_open_file(), "the disk can be unmounted")
    wait_for_slots(cluster, files, None)
    disk.wait_until_recorded()
    assert disk.get_report()["state"] == "failed"

    restart_node(disk)
    disk.wait_for_state("healthy")
    assert disk.get_report()["has_failed"]
    assert disk.get_report()["error_count"] > 0
    cluster.get_report("cluster", "replace-disk", disk.node, str(disk.directory))
    disk.wait_until_recorded(is_faulty=False)
    assert disk.get_report()["error_count"] == 0


def test_replace_disk_uses_a_directory_that_is_no_mount_point(cluster, disk):
    """This leaves the directory without a mount, so it is the last test of the cluster."""
    files = disk.list_slot_files()
    disk.unmount()
    disk.wait_for_state("missing")
    cluster.get_report("cluster", "replace-disk", disk.node, str(disk.directory))
    assert disk.get_report()["state"] == "healthy"
    wait_for_slots(cluster, files, None)
    restart_node(disk)
    disk.wait_for_state("healthy")
    disk.wait_for_new_data()


def test_the_cluster_or_the_disk_list_identifies_the_only_disk_of_a_node(clast_binary, tmp_path):
    """A symbolic link to another file system stands for a mount."""
    parents = [Path("/dev/shm"), REPOSITORY_ROOT / "target"]
    parent = next(path for path in parents if path.stat().st_dev != tmp_path.stat().st_dev)
    directory = tmp_path / "data/node-0"
    with (
        tempfile.TemporaryDirectory(dir=parent) as image,
        start_cluster(clast_binary, tmp_path, *CLUSTER_OPTIONS) as cluster,
    ):
        disk = Disk(cluster, "node-0", directory)
        cluster.create_client().create_bucket(Bucket="archive")
        cluster.run_dev_command("kill", disk.node)
        directory.rename(directory.with_name("previous"))
        directory.symlink_to(image)
        cluster.run_dev_command("start", disk.node)
        disk.wait_for_new_data()

        def find_disk_lists() -> list[Path]:
            paths = tmp_path.glob(f"*/{disk.node}.disks")
            return [path for path in paths if f'mount_point = "{directory}"' in path.read_text()]

        wait_until(find_disk_lists, "the disk list has the mount point")

        # The list has the recorded disks of a node that does not answer.
        def stop_and_check_record() -> bool:
            cluster.run_dev_command("kill", disk.node)
            is_recorded = disk.get_report().get("mount_point") == str(directory)
            if not is_recorded:
                cluster.run_dev_command("start", disk.node)
                disk.wait_for_new_data()
            return is_recorded

        wait_until(stop_and_check_record, "the cluster has recorded the mount point")
        directory.unlink()
        directory.mkdir()
        cluster.run_dev_command("start", disk.node)
        disk.wait_for_state("missing")
        disk.wait_until_recorded()
        assert not list(directory.iterdir())

        # In a cold start, the cluster cannot be asked.
        cluster.run_dev_command("kill", "--all")
        cluster.run_dev_command("start", *NODE_NAMES, "gateway-0")
        disk.wait_for_state("missing")
        assert not list(directory.iterdir())

        # Without its disk list, the node learns of its disk only after it has opened the directory.
        cluster.run_dev_command("kill", "--all")
        find_disk_lists()[0].unlink()
        cluster.run_dev_command("start", *NODE_NAMES, "gateway-0")
        disk.wait_for_state("missing")
        message = "the disk of the metadata store is missing"
        wait_until(lambda: message in read_log(cluster, disk.node), "the node stops voting")
        write_object(cluster)
        assert not list(directory.rglob("*.slot"))
