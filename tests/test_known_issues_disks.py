"""Open bugs that need a real file system, and root. Each test states the correct behaviour."""

import os
import subprocess

import pytest

from support.cluster import Cluster, wait_until
from support.known_issues import check_behavior, known_issue
from support.s3 import MIB

pytestmark = known_issue

RESERVE_OWNER = 12345


@pytest.fixture
def mount_point(tmp_path):
    """An ext4 file system that reserves a fifth of its blocks for another user than the node's."""
    script = "mkdir disk && mkfs.ext4 -q -b 4096 -m 20 image 96M"
    script += f" && tune2fs -u {RESERVE_OWNER} image && mount -o loop image disk"
    subprocess.run(["sh", "-c", script], cwd=tmp_path, check=True)
    yield tmp_path / "disk"
    subprocess.run(["umount", tmp_path / "disk"], check=True)
    (tmp_path / "image").unlink()


def test_ballast_frees_space_after_the_reserve_has_been_filled(start_small_cluster, mount_point):
    with start_small_cluster("--gateways=1", "--catalog-shards=1", node_count=9) as cluster:
        cluster.run_dev_command("kill", "node-0")
        environment = {"CLAST_METADATA_DIRECTORY": str(mount_point / "metadata")}
        Cluster(cluster.binary, cluster.directory, environment).run_dev_command(
            "start", "node-0", prefix=["setpriv", "--bounding-set=-sys_resource"]
        )
        ballast = mount_point / "metadata/raft/ballast"
        wait_until(lambda: ballast.exists() and ballast.stat().st_size >= 2 * MIB, "it is written")
        with (mount_point / "filler").open("wb") as filler:
            command = ["setpriv", f"--reuid={RESERVE_OWNER}", "cat", "/dev/zero"]
            assert subprocess.run(command, stdout=filler).returncode != 0
        wait_until(lambda: not ballast.exists(), "the ballast is released")
        check_behavior(os.statvfs(mount_point).f_bavail > 0, "the node has no space")
