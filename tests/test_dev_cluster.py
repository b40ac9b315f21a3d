"""`clast dev` after changes of the cluster's membership."""

import subprocess

import pytest

from support.cluster import wait_until
from support.s3 import read_object


def test_cluster_restarts_after_its_first_nodes_are_removed(start_small_cluster):
    """These nodes are the seeds of a cluster without running nodes."""
    removed_names = ["node-0", "node-1", "node-2"]
    with start_small_cluster("--gateways=1", node_count=12) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="old", Body=b"old")
        cluster.run_dev_command("kill", removed_names[0])
        for name in removed_names:
            command = ["cluster", "remove", name, "--wait"]
            wait_until(lambda c=command: cluster.run_command(*c).returncode == 0, "it is removed")
        cluster.run_dev_command("up")

        for key in ["first", "second"]:
            cluster.run_dev_command("down")
            cluster.run_dev_command("up")
            nodes = cluster.description["nodes"]
            assert [node["name"] for node in nodes if not node["pid"]] == removed_names
            client.put_object(Bucket="archive", Key=key, Body=b"new")
            assert read_object(client, "archive", "old") == b"old"


def test_node_that_fails_otherwise_stops_the_start(start_small_cluster):
    with start_small_cluster("--gateways=1", node_count=10) as cluster:
        cluster.run_dev_command("down")
        (cluster.directory / "credentials/node-9.toml").write_text("invalid")
        with pytest.raises(subprocess.CalledProcessError):
            cluster.run_dev_command("up")
