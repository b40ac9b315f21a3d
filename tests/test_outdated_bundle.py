"""A recovery needs the secret of the newest tag key."""

import shutil
from subprocess import check_call

from support.records import start_nodes_for_recovery
from support.s3 import read_object


def issue_gateway_bundle(cluster, secret_generation: int) -> None:
    credentials = cluster.directory / "credentials"
    (credentials / "gateway-0.toml").unlink()
    command = [cluster.binary, "cluster", "issue", "--dir", credentials, "--role=gateway"]
    command += ["--site=site-0", f"--secret-generation={secret_generation}"]
    check_call([*command, "--output-dir", credentials, "gateway-0"])


def test_recovery_with_an_outdated_bundle_stops(start_small_cluster):
    with start_small_cluster("--gateways=1", node_count=9) as cluster:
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
        start_nodes_for_recovery(cluster, nodes)
        result = cluster.run_command("cluster", "recover", "--apply", "--accept-data-loss")
        assert result.returncode != 0
        assert "--secret-generation 1" in result.stderr

        issue_gateway_bundle(cluster, 1)
        cluster.get_report("cluster", "recover", "--apply")
        cluster.run_dev_command("up")
        assert read_object(cluster.create_client(), "archive", "key") == b"data"
