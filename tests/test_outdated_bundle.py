"""A recovery needs the secret of the newest tag key."""

import shutil
from subprocess import check_call

from support.cluster import wait_until
from support.processes import read_log
from support.records import recover_cluster, start_nodes_for_recovery
from support.s3 import read_object


def issue_gateway_bundle(cluster, secret_generation: int) -> None:
    credentials = cluster.directory / "credentials"
    (credentials / "gateway-0.toml").unlink()
    command = [cluster.binary, "cluster", "issue", "--dir", credentials, "--role=gateway"]
    command += ["--site=site-0", f"--secret-generation={secret_generation}"]
    check_call([*command, "--output-dir", credentials, "gateway-0"])


def lose_rotation(cluster) -> list[str]:
    """Store a key under a new secret, and lose that secret and all metadata. Return the nodes."""
    nodes = [node["name"] for node in cluster.description["nodes"]]
    cluster.run_dev_command("kill", "gateway-0")
    issue_gateway_bundle(cluster, 1)
    cluster.run_dev_command("up")
    cluster.get_report("cluster", "rotate-tag-key")
    cluster.create_client().create_bucket(Bucket="archive")
    cluster.create_client().put_object(Bucket="archive", Key="key", Body=b"data")
    cluster.run_dev_command("kill", "--all")
    for path in cluster.directory.glob("data/*/raft/replicas/*"):
        shutil.rmtree(path)

    issue_gateway_bundle(cluster, 0)
    return nodes


def test_recovery_with_an_outdated_bundle_stops(start_small_cluster):
    with start_small_cluster("--gateways=1", node_count=9) as cluster:
        nodes = lose_rotation(cluster)
        start_nodes_for_recovery(cluster, nodes)
        result = cluster.run_command("cluster", "recover", "--apply", "--accept-data-loss")
        assert result.returncode != 0
        assert "--secret-generation 1" in result.stderr

        issue_gateway_bundle(cluster, 1)
        cluster.get_report("cluster", "recover", "--apply")
        cluster.run_dev_command("up")
        assert read_object(cluster.create_client(), "archive", "key") == b"data"


def test_gateway_with_an_outdated_bundle_stops_when_newer_volumes_return(start_small_cluster):
    # Three nodes of a grid can have the unit rows of a whole manifest copy.
    options = ["--gateways=1", "--catalog-shards=1", "--layout=groups"]
    with start_small_cluster(*options, node_count=9) as cluster:
        nodes = lose_rotation(cluster)
        recover_cluster(cluster, nodes[:3], "--accept-data-loss", "--accept-lost-withdrawals")
        cluster.run_dev_command("start", "gateway-0")
        cluster.run_dev_command("start", *nodes[3:])
        wait_until(
            lambda: (
                "needs a bundle issued with --secret-generation 1" in read_log(cluster, "gateway-0")
            ),
            "the gateway names the secret",
        )

        cluster.run_dev_command("kill", "gateway-0")
        issue_gateway_bundle(cluster, 1)
        cluster.run_dev_command("up")
        client = cluster.create_client()
        wait_until(lambda: client.list_buckets()["Buckets"], "the bucket returns")
        wait_until(lambda: client.list_objects_v2(Bucket="archive")["KeyCount"], "the key returns")
        assert read_object(client, "archive", "key") == b"data"
