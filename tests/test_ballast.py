"""The ballast of a metadata disk frees real space, and only when the node needs it. Needs root."""

import contextlib
import os
import subprocess
import zlib
from pathlib import Path

import pytest

from support.cluster import Cluster, wait_until
from support.s3 import MIB


@pytest.fixture
def mount_point(tmp_path):
    """An ext4 file system that reserves a fifth of its blocks for root."""
    script = "mkdir disk && mkfs.ext4 -q -b 4096 -m 20 image 96M && mount -o loop image disk"
    subprocess.run(["sh", "-c", script], cwd=tmp_path, check=True)
    yield tmp_path / "disk"
    subprocess.run(["umount", tmp_path / "disk"], check=True)
    (tmp_path / "image").unlink()


def is_incompressible(path: Path) -> bool:
    return path.exists() and len(zlib.compress(path.read_bytes())) >= 2 * MIB


def test_moved_ballast_is_kept_until_the_reserved_blocks_are_full(start_small_cluster, mount_point):
    with start_small_cluster("--gateways=1", "--catalog-shards=1", node_count=9) as cluster:
        ballast = cluster.directory / "data/node-0/raft/ballast"
        wait_until(lambda: is_incompressible(ballast), "the ballast is written")
        cluster.run_dev_command("kill", "node-0")
        # The previous release left zeros, which a move turns into holes.
        ballast.write_bytes(bytes(ballast.stat().st_size))
        environment = {"CLAST_METADATA_DIRECTORY": str(mount_point / "metadata")}
        Cluster(cluster.binary, cluster.directory, environment).run_dev_command("start", "node-0")
        moved_ballast = mount_point / "metadata/raft/ballast"
        wait_until(lambda: is_incompressible(moved_ballast), "the ballast is written again")
        assert moved_ballast.stat().st_blocks * 512 >= 2 * MIB

        def get_damage_cause() -> str:
            group = cluster.get_report("status")["raft_groups"][0]
            return group["damaged_replicas"].get("node-0", "")

        with (mount_point / "filler").open("wb", buffering=0) as filler:
            while os.statvfs(mount_point).f_bavail:
                filler.write(bytes(MIB))
            wait_until(lambda: "reserved for root" in get_damage_cause(), "the disk is full")
            assert moved_ballast.exists()
            with contextlib.suppress(OSError):
                while moved_ballast.exists():
                    filler.write(bytes(MIB // 16))
            wait_until(lambda: not moved_ballast.exists(), "the ballast is released")

        (mount_point / "filler").unlink()
        wait_until(lambda: is_incompressible(moved_ballast), "the ballast returns")
        wait_until(lambda: not get_damage_cause(), "the replica works")
