"""The drain of single disks, and the progress of drains, joins and removals."""

import re
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from support.browser import get_texts, wait_for_text
from support.cluster import Cluster, start_cluster, wait_until
from support.disk_faults import install_shim, set_controls
from support.processes import read_log
from support.s3 import generate_bytes, read_object

CLUSTER_OPTIONS = ["--profile=small", "--sites=3", "--gateways=1", "--cache-size=0"]
CLUSTER_OPTIONS += ["--volume-size=64KiB", "--repair-delay=1h", "--layout=groups"]
DATA = generate_bytes(300_000)
TOLERANCE = 3


@contextmanager
def start_filled_cluster(binary: Path, directory: Path, node_count: int) -> Iterator[Cluster]:
    """Each node has two disks, and its Raft store on the first. Every file must survive."""
    names = [f"node-{index}" for index in range(node_count + 1)]
    shim = str(install_shim(directory, [*names, "gateway-0"]))
    for name in names:
        set_controls(directory, name, disk_count=2)
    options = [*CLUSTER_OPTIONS, f"--nodes={node_count}"]
    with start_cluster(binary, directory, *options, LD_PRELOAD=shim) as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        upload_files(cluster)
        wait_until(lambda: len(list_disks(cluster)) == 2 * node_count, "all disks are listed")
        yield cluster
        for entry in client.list_objects_v2(Bucket="archive")["Contents"]:
            assert read_object(client, "archive", entry["Key"]) == DATA


@pytest.fixture
def cluster(clast_binary, tmp_path):
    with start_filled_cluster(clast_binary, tmp_path, 12) as cluster:
        yield cluster


def upload_files(cluster: Cluster) -> None:
    client = cluster.create_client()
    for _ in range(16):
        client.put_object(Bucket="archive", Key=uuid.uuid4().hex, Body=DATA)


def list_disks(cluster: Cluster, *names: str) -> list[dict]:
    return cluster.get_report("cluster", "disks", *names)


def list_slot_files(directory: Path) -> set[str]:
    return {path.name for path in directory.glob("volumes/*.slot")}


def choose_second_disk(cluster: Cluster) -> tuple[str, Path]:
    """Return the node and the directory of the second disk with the most slot files."""
    directory = max(cluster.directory.glob("data/*/disk-1"), key=lambda p: len(list_slot_files(p)))
    return directory.parent.name, directory


def restart_node(cluster: Cluster, name: str) -> None:
    ready_count = read_log(cluster, name).count("node is ready")
    cluster.run_dev_command("kill", name)
    cluster.run_dev_command("start", name)
    wait_until(lambda: read_log(cluster, name).count("node is ready") > ready_count, "it is ready")


def wait_for_drain_with_full_redundancy(cluster: Cluster) -> dict:
    """Wait until the only disk drain has finished, and require every slot at every poll."""

    def is_finished() -> bool:
        status = cluster.get_report("status")
        assert status["durability"]["min_loss_margin"] == TOLERANCE
        assert status["degraded_volume_count"] == 0
        return status["disk_drains"][0]["is_safe_to_stop"]

    wait_until(is_finished, "the disk is drained")
    return cluster.get_report("status")["disk_drains"][0]


@pytest.mark.parametrize("node_count", [9, 12], ids=["without-spare-node", "with-spare-nodes"])
def test_drained_disk_is_removed_without_a_loss_of_redundancy(clast_binary, tmp_path, node_count):
    with start_filled_cluster(clast_binary, tmp_path, node_count) as cluster:
        name, directory = choose_second_disk(cluster)
        files, other_files = list_slot_files(directory), list_slot_files(directory.parent)
        arguments = ["cluster", "drain", name, "--disk", str(directory)]
        report = cluster.get_report(*arguments, "--dry-run")
        # The gateway may still be creating its next volume.
        assert 0 < len(files) <= report["nodes"][0]["slot_count"] <= len(list_slot_files(directory))
        assert (report["is_applied"], report["directories"]) == (False, [str(directory)])
        assert cluster.get_report("status")["disk_drains"] == []

        cluster.get_report(*arguments)
        assert [disk["is_draining"] for disk in list_disks(cluster, name)] == [False, True]
        drain = wait_for_drain_with_full_redundancy(cluster)
        assert (drain["directory"], drain["percent_done"]) == (str(directory), 100)
        assert list_slot_files(directory) == set()
        assert list_slot_files(directory.parent) >= other_files
        result = cluster.run_command(*arguments, "--wait")
        assert (result.returncode, result.stderr) == (
            0,
            f"{name}:{directory}: safe to switch off\n",
        )

        directory.rename(directory.with_name("unmounted"))
        directory.mkdir()
        expected = f"Drain on {name} +{directory}: drained and unmounted"
        wait_until(
            lambda: bool(re.search(expected, cluster.run_command("status").stdout)), expected
        )
        wait_for_drain_with_full_redundancy(cluster)

        (directory / "lost+found").mkdir()
        wait_until(lambda: not cluster.get_report("status")["disk_drains"], "the disk is replaced")
        assert "slot file is lost" not in read_log(cluster, name)


def test_disk_gets_no_slot_across_restarts_until_it_is_activated(cluster):
    name, directory = choose_second_disk(cluster)
    cluster.get_report("cluster", "drain", name, "--disk", str(directory))
    files = list_slot_files(directory)
    upload_files(cluster)
    assert list_slot_files(directory) <= files
    restart_node(cluster, name)
    cluster.run_dev_command("kill", "gateway-0")
    cluster.run_dev_command("start", "gateway-0")
    result = cluster.run_command("cluster", "drain", name, "--disk", directory, "--wait")
    assert result.returncode == 0, result.stderr
    restart_node(cluster, name)
    other_files = list_slot_files(directory.parent)

    def count_new_files(path: Path, known_files: set[str]) -> int:
        upload_files(cluster)
        return len(list_slot_files(path) - known_files)

    wait_until(lambda: count_new_files(directory.parent, other_files) >= 12, "the node gets slots")
    assert list_slot_files(directory) == set()

    cluster.get_report("cluster", "activate", name, "--disk", str(directory))
    assert cluster.get_report("status")["disk_drains"] == []
    wait_until(lambda: count_new_files(directory, set()) > 0, "the disk gets slots again")


def test_drain_of_the_disk_with_the_raft_store_moves_its_votes(cluster):
    def list_voters() -> list[str]:
        groups = cluster.get_report("status")["raft_groups"]
        return [voter for group in groups for voter in group["voters"]]

    voters = list_voters()
    directory = cluster.directory / "data" / voters[0]
    result = cluster.run_command("cluster", "drain", voters[0], "--disk", directory, "--wait")
    assert result.returncode == 0, result.stderr
    assert result.stderr.endswith("because it has the metadata store\n")
    assert voters[0] not in list_voters()
    assert list_slot_files(directory) == set()
    wait_until(lambda: len(list_voters()) == len(voters), "every group has all its voters")


def test_invalid_drain_names_its_cause_and_changes_nothing(cluster):
    name, directory = choose_second_disk(cluster)
    for arguments, expected in [
        ([name, "--disk", "/srv/other"], 'no data directory, device or serial number "/srv/other"'),
        (["node-99", "--disk", directory], 'no node named "node-99"'),
        ([name, "node-99", "--disk", directory], "exactly one node name"),
        ([name, "--disk", directory, "--disk", directory.parent], "has no other working disk"),
    ]:
        result = cluster.run_command("cluster", "drain", *arguments)
        assert result.returncode == 1
        assert expected in result.stderr
    directory.rename(directory.with_name("unmounted"))
    directory.mkdir()
    wait_until(lambda: list_disks(cluster, name)[1]["state"] == "missing", "the disk is missing")
    result = cluster.run_command("cluster", "drain", name, "--disk", directory)
    assert "is not in use" in result.stderr
    status = cluster.get_report("status")
    assert status["drains"] == status["disk_drains"] == []


def test_status_advises_to_activate_the_last_working_disk(cluster):
    name, directory = choose_second_disk(cluster)
    cluster.get_report("cluster", "drain", name, "--disk", str(directory.parent))

    def format_actions() -> str:
        return " ".join(cluster.get_report("status")["verdict"]["actions"])

    assert "cluster activate" not in format_actions()
    directory.rename(directory.with_name("unmounted"))
    directory.mkdir()
    wait_until(lambda: f"Every working disk of {name} is" in format_actions(), "it is named")

    def get_free_bytes() -> int:
        nodes = cluster.get_report("status")["nodes"]
        return next(node["free_bytes"] for node in nodes if node["name"] == name)

    wait_until(lambda: get_free_bytes() == 0, "the node offers no space")
    assert "Add capacity" not in format_actions()


@pytest.fixture
def loop_device(tmp_path):
    """An ext4 file system at `tmp_path / "disk"`."""
    script = "mkdir disk && mkfs.ext4 -q image 32M && mount -o loop image disk"
    subprocess.run(["sh", "-c", script], cwd=tmp_path, check=True)
    command = ["findmnt", "--noheadings", "--output=SOURCE", tmp_path / "disk"]
    yield subprocess.check_output(command, text=True).strip()
    subprocess.run(["umount", "--lazy", tmp_path / "disk"], check=True)
    (tmp_path / "image").unlink()


def test_disk_is_listed_and_selected_by_its_device(start_small_cluster, loop_device, tmp_path):
    directories = [tmp_path / "first", tmp_path / "disk/clast"]
    with start_small_cluster("--gateways=1", "--catalog-shards=1", node_count=9) as cluster:
        environment = {"CLAST_DATA_DIRECTORIES": ",".join(map(str, directories))}
        Cluster(cluster.binary, cluster.directory, environment).run_dev_command(
            "add", "--site=site-0"
        )
        arguments = ["cluster", "drain", "node-9", "--disk", loop_device]
        wait_until(lambda: cluster.run_command(*arguments).returncode == 0, "it is accepted")
        assert [disk["is_draining"] for disk in list_disks(cluster, "node-9")] == [False, True]
        cluster.run_dev_command("kill", "node-9")
        output = cluster.run_command("cluster", "disks", "node-9").stdout
        assert re.search(r"DEVICE +SERIAL", output)
        assert re.search(
            f"{directories[1]} .* {loop_device} +- +last known state; draining", output
        )


def test_join_and_removal_show_their_progress(cluster, browser):
    upload_files(cluster)
    browser.get(cluster.admin_endpoint)
    cluster.run_dev_command("add", "--site=site-0")
    wait_for_text(browser, "#joins", "waits for `clast cluster set --rebalance on`")
    joins = cluster.get_report("status")["joins"]
    [join] = [join for join in joins if join["node"] == "node-12"]
    assert join["percent_done"] < 50
    assert join["remaining_seconds"] is None
    assert join["remaining_slot_count"] > 2
    assert join["remaining_bytes"] > 0
    assert re.search(r"Join of node-12 +\d+% done, ", cluster.run_command("status").stdout)
    cluster.get_report("cluster", "set", "--rebalance", "on")
    wait_until(lambda: get_texts(browser, "#join-section[hidden]"), "no node is being filled")

    # The slots of degraded volumes wait, while the others move.
    cluster.run_dev_command("kill", "node-1")
    wait_until(lambda: cluster.get_report("status")["nodes_down"] == 1, "node-1 is down")
    cluster.get_report("cluster", "remove", "node-0")

    def is_partly_done() -> bool:
        [drain] = cluster.get_report("status")["drains"]
        return 0 < drain["percent_done"] < 100 and drain["remaining_seconds"] is not None

    wait_until(is_partly_done, "the removal has a time left")
    wait_for_text(browser, "#drains", "waits for the repair or the holders of")
    assert get_texts(browser, "#drains progress")
    cluster.run_dev_command("start", "node-1")
    result = cluster.run_command("cluster", "remove", "node-0", "--wait")
    assert result.returncode == 0, result.stderr
    cluster.run_dev_command("kill", "gateway-0")
    cluster.run_dev_command("start", "gateway-0")
    wait_for_text(browser, "#drains .finished", "safe to switch off")
    expected = r"Removal of node-0 +removed at \S+Z; safe to switch off"
    assert re.search(expected, cluster.run_command("status").stdout)
