"""Nodes whose disks lack room for a slot, without another spare node. Mounting needs root."""

import subprocess
import time
from contextlib import ExitStack, suppress
from itertools import count

import pytest

from support.cluster import Cluster, start_cluster, wait_until
from support.processes import read_log
from support.s3 import MIB, generate_bytes, read_object

CLUSTER_OPTIONS = ["--profile=small", "--nodes=9", "--gateways=1", "--catalog-shards=1"]
NODE = "node-8"
DATA = generate_bytes(1_000_000)


@pytest.fixture
def disk(tmp_path_factory):
    """A file system whose free space attracts every new slot file."""
    path = tmp_path_factory.mktemp("disk")
    options = "size=10000t,nr_inodes=100"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", path], check=True)
    yield path
    subprocess.run(["umount", "--lazy", path], check=True)


def test_transfer_that_fills_its_disk_starts_again_on_another(clast_binary, disk, tmp_path):
    with start_cluster(clast_binary, tmp_path, *CLUSTER_OPTIONS) as cluster:
        cluster.create_client().create_bucket(Bucket="archive")
        cluster.create_client().put_object(Bucket="archive", Key="key", Body=DATA)
        volume_id = cluster.get_report("stat", "s3://archive/key")["volumes"][0]

        def get_slot() -> dict:
            slots = cluster.get_report("volume", "show", str(volume_id))["slots"]
            return next(slot for slot in slots if slot["node"] == NODE)

        generation, directory = get_slot()["generation"], tmp_path / "data" / NODE
        cluster.run_dev_command("kill", NODE)
        cluster.environment |= {"CLAST_DATA_DIRECTORIES": f"{directory},{disk / 'clast'}"}
        cluster.run_dev_command("start", NODE)
        wait_until(lambda: read_log(cluster, NODE).count("node is ready") == 2, "the node is ready")

        # Without inodes, the disk refuses the transfer but still reports its free space.
        with suppress(OSError):
            for index in count():
                (disk / f"filler-{index}").touch()
        [path] = (directory / "volumes").glob(f"{volume_id}-*")
        path.unlink()

        def is_repaired() -> bool:
            slot = get_slot()
            return slot["state"] == "active" and slot["generation"] != generation

        def has_transfer_ended() -> bool:
            return "repair span failed" in read_log(cluster, "gateway-0") or is_repaired()

        wait_until(has_transfer_ended, "the transfer has failed")
        subprocess.run(["mount", "-o", "remount,size=64k", disk], check=True)
        wait_until(is_repaired, "the slot is repaired on the other disk")
        assert read_object(cluster.create_client(), "archive", "key") == DATA


@pytest.fixture
def small_disks(tmp_path):
    paths = [tmp_path / f"disk-{index}" for index in range(16)]
    with ExitStack() as stack:
        for path in paths:
            path.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", path], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
        yield paths


def test_drain_is_refused_if_no_disk_can_take_a_slot(start_small_cluster, small_disks, tmp_path):
    """The spare node has 16 disks of 2 MiB, and the slot has 4 MiB."""
    options = ["--gateways=1", "--catalog-shards=1"]
    with start_small_cluster(*options, node_count=9, CLAST_MAX_ACTIVE_VOLUMES="1") as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=generate_bytes(16 * MIB))
        environment = {
            "CLAST_DATA_DIRECTORIES": ",".join(str(path / "clast") for path in small_disks),
            "CLAST_METADATA_DIRECTORY": str(tmp_path / "metadata"),
        }
        Cluster(cluster.binary, cluster.directory, environment).run_dev_command(
            "add", "--site=site-0"
        )
        wait_until(lambda: cluster.get_report("status")["nodes_up"] == 10, "the spare node is up")
        # The command may also be refused while the spare node joins.
        for _ in range(30):
            result = cluster.run_command("cluster", "drain", "node-0")
            assert result.returncode != 0, result.stdout
            time.sleep(1)
        assert "free space on one disk" in result.stderr
