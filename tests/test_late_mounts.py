"""Nodes that start before their data and metadata disks are mounted. Mounting needs root."""

import subprocess
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from support.cluster import start_cluster, wait_until
from support.processes import get_pid, read_log
from support.s3 import read_object

NODE_NAMES = [f"node-{index}" for index in range(9)]
CLUSTER_OPTIONS = ["--profile=small", "--nodes=9", "--gateways=1", "--catalog-shards=1"]
DISK_NAMES = ["hdd", "ssd"]


class Machines:
    """Each disk is a directory of one tmpfs, and is bound to `srv/NODE/DISK`."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.backing_directory = cluster.directory / "backing"
        self.mount_points = set()
        self.mount_at(self.backing_directory, "-t", "tmpfs", "-o", "size=16g", "tmpfs")

    def mount_at(self, path: Path, *arguments) -> None:
        path.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mount", *arguments, path], check=True)
        self.mount_points.add(path)

    def unmount_path(self, path: Path) -> None:
        subprocess.run(["umount", "--lazy", path], check=True)
        self.mount_points.remove(path)

    def get_mount_point(self, name: str, disk: str) -> Path:
        return self.cluster.directory / "srv" / name / disk

    def mount_disks(self, names: list[str]) -> None:
        for name in names:
            for disk in DISK_NAMES:
                source = self.backing_directory / name / disk
                source.mkdir(parents=True, exist_ok=True)
                self.mount_at(self.get_mount_point(name, disk), "--bind", source)

    def unmount_disks(self, names: list[str]) -> None:
        for name in names:
            for disk in DISK_NAMES:
                self.unmount_path(self.get_mount_point(name, disk))

    def start_nodes(self, names: list[str], prefix=()) -> None:
        for name in names:
            self.cluster.environment |= {
                "CLAST_DATA_DIRECTORIES": str(self.get_mount_point(name, "hdd") / "clast"),
                "CLAST_METADATA_DIRECTORY": str(self.get_mount_point(name, "ssd") / "clast"),
            }
            self.cluster.run_dev_command("start", name, prefix=prefix)

    def wait_for_all_voters(self) -> None:
        def has_all_voters() -> bool:
            if self.cluster.run_command("status").returncode != 0:
                return False
            status = self.cluster.get_report("status")
            margins = {group["quorum_margin"] for group in status["raft_groups"]}
            return status["is_current"] and margins == {4} and status["verdict"]["safety"] == "safe"

        wait_until(has_all_voters, "every node votes and serves its slots")


@pytest.fixture(scope="module")
def machines(clast_binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("mounts")
    with start_cluster(clast_binary, directory, *CLUSTER_OPTIONS) as cluster:
        machines = Machines(cluster)
        try:
            cluster.create_client().create_bucket(Bucket="archive")
            cluster.create_client().put_object(Bucket="archive", Key="key", Body=b"content")
            cluster.run_dev_command("kill", *NODE_NAMES)
            machines.mount_disks(NODE_NAMES)
            for name in NODE_NAMES:
                target = machines.get_mount_point(name, "hdd") / "clast"
                subprocess.run(["cp", "-a", directory / "data" / name, target], check=True)
            machines.start_nodes(NODE_NAMES)
            machines.wait_for_all_voters()
            yield machines
        finally:
            for path in list(machines.mount_points):
                machines.unmount_path(path)


def wait_for_disk_lists(machines: Machines) -> None:
    def is_listed(name: str) -> bool:
        paths = machines.cluster.directory.glob(f"*/{name}.disks")
        return any(str(machines.get_mount_point(name, "hdd")) in path.read_text() for path in paths)

    wait_until(lambda: all(map(is_listed, NODE_NAMES)), "each node has listed its disks")


def check_late_mounts(machines: Machines) -> None:
    """Mount the disks of the running nodes, and expect service from the same processes."""
    cluster = machines.cluster
    pids = [get_pid(cluster, name) for name in NODE_NAMES]
    machines.mount_disks(NODE_NAMES)
    machines.wait_for_all_voters()

    # Status lags behind the disks, so it can say "safe" before every directory is open again.
    def is_readable() -> bool:
        try:
            assert read_object(cluster.create_client(), "archive", "key") == b"content"
        except ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] != 503:
                raise
            return False
        return True

    wait_until(is_readable, "the nodes serve their slots")
    assert [get_pid(cluster, name) for name in NODE_NAMES] == pids


def restart_without_disks(machines: Machines, removed_patterns: list[str]) -> None:
    cluster = machines.cluster
    wait_for_disk_lists(machines)
    cluster.run_dev_command("kill", *NODE_NAMES)
    machines.unmount_disks(NODE_NAMES)
    for pattern in removed_patterns:
        for path in cluster.directory.glob(pattern):
            path.unlink()
    message = "node is listening"
    counts = {name: read_log(cluster, name).count(message) for name in NODE_NAMES}
    machines.start_nodes(NODE_NAMES)
    wait_until(
        lambda: all(read_log(cluster, name).count(message) > counts[name] for name in NODE_NAMES),
        "the nodes listen",
    )


def test_nothing_is_created_below_empty_mount_points_and_nodes_resume_after_the_mounts(machines):
    restart_without_disks(machines, [])
    assert not list(machines.cluster.directory.glob("srv/*/*/*"))
    check_late_mounts(machines)


def test_node_serves_its_slots_if_the_mount_point_of_its_metadata_disk_is_unreadable(machines):
    cluster, name = machines.cluster, NODE_NAMES[0]
    mount_point = machines.get_mount_point(name, "ssd")
    cluster.run_dev_command("kill", name)
    machines.unmount_path(mount_point)
    mount_point.chmod(0)
    ready_count = read_log(cluster, name).count("node is ready")
    machines.start_nodes([name], ["setpriv", "--bounding-set=-dac_override,-dac_read_search"])
    wait_until(lambda: read_log(cluster, name).count("node is ready") > ready_count, "it serves")
    mount_point.chmod(0o755)
    machines.mount_at(mount_point, "--bind", machines.backing_directory / name / "ssd")
    machines.wait_for_all_voters()


def test_a_store_that_a_mount_hides_is_exchanged_for_the_mounted_one(machines):
    """Without its state files, a node cannot tell an empty mount point from a new disk."""
    restart_without_disks(machines, ["*/node-*.disks", "*/node-*.metadata"])
    assert list(machines.cluster.directory.glob("srv/*/ssd/clast/raft"))
    check_late_mounts(machines)
