"""Withdrawals, removals of nodes and revocations of administrator keys survive a recovery."""

import itertools
import json
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path
from random import Random

import pytest
from botocore.exceptions import ClientError

from support.cluster import wait_until
from support.miniseed_generator import generate_file
from support.processes import get_pid
from support.records import (
    collect_new_records,
    corrupt_records,
    delete_replicas,
    recover_cluster,
    send_request,
    start_nodes_for_recovery,
)

CLUSTER_OPTIONS = ["--gateways=1", "--catalog-shards=1", "--repair-delay=1h"]


def has_exited(cluster, name: str) -> bool:
    """The command line of a zombie is empty."""
    with suppress(FileNotFoundError, ProcessLookupError):
        return not Path(f"/proc/{get_pid(cluster, name)}/cmdline").read_bytes()
    return True


def wait_for_restriction_count(cluster, count: int) -> None:
    """Wait until each of the nine nodes has stored `count` withdrawals and reversals."""

    def is_delivered() -> bool:
        paths = cluster.directory.glob("data/*/restrictions")
        return [path.read_bytes().count(b"is_withdrawn") for path in paths] == [count] * 9

    wait_until(is_delivered, f"every node has {count} restrictions")


def test_withdrawal_of_an_absent_key_survives_the_next_recovery(start_small_cluster):
    # Three nodes of a grid can have the unit rows of a whole manifest copy.
    with start_small_cluster(*CLUSTER_OPTIONS, "--layout=groups", node_count=9) as cluster:
        client, nodes = cluster.create_client(), [f"node-{index}" for index in range(9)]
        client.create_bucket(Bucket="archive")
        for key in ["withdrawn", "later"]:
            client.put_object(Bucket="archive", Key=key, Body=key.encode())
        delete_replicas(cluster, nodes, "*")
        recover_cluster(cluster, nodes[:3], "--accept-data-loss", "--accept-lost-withdrawals")
        cluster.run_dev_command("start", "gateway-0")
        assert send_request(cluster, "PUT", "archive").status in (200, 409)
        assert send_request(cluster, "GET", "archive/withdrawn").status == 404
        assert cluster.get_report("withdraw", "s3://archive/withdrawn", "--reason=test")[
            "is_absent"
        ]

        def is_reconciled() -> bool:
            return not any(item["is_unreconciled"] for item in cluster.get_report("volume", "list"))

        cluster.run_dev_command("start", *nodes[3:])
        wait_until(is_reconciled, "the volume is reconciled")
        assert send_request(cluster, "GET", "archive/later").status == 200
        assert send_request(cluster, "GET", "archive/withdrawn").status == 403

        delete_replicas(cluster, nodes, "cluster*")
        recover_cluster(cluster, nodes)
        cluster.run_dev_command("start", "gateway-0")
        response = send_request(cluster, "GET", "archive/withdrawn")
        assert response.status == 403


def test_withdrawal_and_revocation_survive_without_any_other_record(start_small_cluster):
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=9) as cluster:
        cluster.wait_for_latest_format()
        client, nodes = cluster.create_client(), [f"node-{index}" for index in range(9)]
        client.create_bucket(Bucket="archive")
        for key in ["withdrawn", "reinstated"]:
            client.put_object(Bucket="archive", Key=key, Body=key.encode())
        revoked_key = cluster.create_key("--admin")
        with collect_new_records(cluster) as records:
            for key in ["withdrawn", "reinstated"]:
                cluster.get_report("withdraw", f"s3://archive/{key}", "--reason=test")
            cluster.get_report("withdraw", "s3://archive/reinstated", "--undo")
        cluster.get_report("key", "revoke", revoked_key["aws_access_key_id"])
        delete_replicas(cluster, nodes, "*")
        corrupt_records(cluster, records, range(9))
        recover_cluster(cluster, nodes, "--accept-data-loss")

        cluster.run_dev_command("start", "gateway-0")
        assert send_request(cluster, "GET", "archive/reinstated").data == b"reinstated"
        assert send_request(cluster, "GET", "archive/withdrawn").status == 403
        # `admin_key_file` cannot install a key whose ID has this entry.
        with pytest.raises(ClientError, match="revoked"):
            cluster.create_client(**revoked_key).list_buckets()
        result = cluster.run_command("key", "resume", revoked_key["aws_access_key_id"])
        assert "revoked permanently" in result.stderr


def test_removed_node_stays_removed_after_a_recovery(start_small_cluster):
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=10) as cluster:
        cluster.wait_for_latest_format()
        cluster.run_command("cluster", "remove", "node-0", "--wait").check_returncode()
        wait_until(lambda: has_exited(cluster, "node-0"), "the removed node exits")
        members = [f"node-{index}" for index in range(1, 10)]

        def is_member() -> bool:
            return any(node["name"] == "node-0" for node in cluster.get_report("status")["nodes"])

        assert not is_member()
        wait_until(lambda: any(cluster.directory.glob("data/*/restrictions")), "a node has a copy")
        delete_replicas(cluster, members, "*")
        recover_cluster(cluster, members)
        cluster.run_dev_command("start", "gateway-0")
        assert not is_member()
        with suppress(subprocess.CalledProcessError):
            cluster.run_dev_command("start", "node-0")
        wait_until(lambda: has_exited(cluster, "node-0") or is_member(), "node-0 exits or joins")
        assert not is_member()


def test_shard_obeys_a_withdrawal_or_undo_whose_manifest_copy_is_lost(start_small_cluster):
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=9) as cluster:
        cluster.wait_for_latest_format()
        client, nodes = cluster.create_client(), [f"node-{index}" for index in range(9)]
        client.create_bucket(Bucket="archive")
        urls = [f"s3://archive/{key}" for key in ["withdrawn", "reinstated"]]
        for key in ["withdrawn", "reinstated"]:
            body = generate_file(Random(0), b"XX", [b"AAA"])
            client.put_object(Bucket="archive", Key=key, Body=body)
            cluster.get_report("withdraw", f"s3://archive/{key}", "--reason=first")
        cluster.get_report("withdraw", urls[0], "--undo")
        with collect_new_records(cluster) as records:
            cluster.get_report("withdraw", urls[0], "--reason=second")
            cluster.get_report("withdraw", urls[1], "--undo")
        assert records
        wait_for_restriction_count(cluster, 5)
        delete_replicas(cluster, nodes, "*")
        corrupt_records(cluster, records, range(9))
        recover_cluster(cluster, nodes, "--accept-data-loss")
        cluster.run_dev_command("up")

        def check_keys() -> None:
            assert send_request(cluster, "GET", "archive/withdrawn").status == 403
            assert send_request(cluster, "GET", "archive/reinstated").status == 200
            listing = cluster.create_client().list_objects_v2(Bucket="archive")
            assert [item["Key"] for item in listing.get("Contents", [])] == ["reinstated"]

        check_keys()
        for command, url in itertools.product(["exclude", "include"], urls):
            cluster.get_report("waveform", command, url)
        # A restarted gateway has no cached withdrawals.
        cluster.run_dev_command("kill", "gateway-0")
        cluster.run_dev_command("start", "gateway-0")
        check_keys()


def test_withdrawal_returns_with_the_only_node_that_has_it(start_small_cluster):
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=9) as cluster:
        cluster.wait_for_latest_format()
        client, nodes = cluster.create_client(), [f"node-{index}" for index in range(9)]
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=b"data")
        with collect_new_records(cluster) as records:
            cluster.get_report("withdraw", "s3://archive/key", "--reason=test")
        wait_for_restriction_count(cluster, 1)
        delete_replicas(cluster, nodes, "*")
        corrupt_records(cluster, records, range(9))
        for name in nodes[1:]:
            (cluster.directory / "data" / name / "restrictions").unlink()
        recover_cluster(cluster, nodes[1:], "--accept-data-loss")
        cluster.run_dev_command("start", "gateway-0")
        assert send_request(cluster, "GET", "archive/key").status == 200

        cluster.run_dev_command("start", nodes[0])
        wait_until(
            lambda: send_request(cluster, "GET", "archive/key").status == 403, "the key is closed"
        )


def test_files_stay_closed_while_only_absent_nodes_may_have_a_withdrawal(
    start_small_cluster, tmp_path
):
    """Copies of the data directories stand for holders that stopped before the withdrawal."""
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=9) as cluster:
        cluster.wait_for_latest_format()
        client, nodes = cluster.create_client(), [f"node-{index}" for index in range(9)]
        stale_nodes, data_directory = nodes[:5], cluster.directory / "data"
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=b"data")
        for name in stale_nodes:
            shutil.copytree(data_directory / name / "volumes", tmp_path / name)
        cluster.get_report("withdraw", "s3://archive/key", "--reason=test")
        wait_for_restriction_count(cluster, 1)
        delete_replicas(cluster, nodes, "*")
        for name in stale_nodes:
            (data_directory / name / "restrictions").unlink()
            shutil.rmtree(data_directory / name / "volumes")
            shutil.move(tmp_path / name, data_directory / name / "volumes")

        start_nodes_for_recovery(cluster, stale_nodes)
        command = ["cluster", "recover", "--apply", "--accept-data-loss", "--json"]
        result = cluster.run_command(*command)
        report = json.loads(result.stdout)
        assert report["may_lack_withdrawals"]
        assert not report["is_complete"]
        assert result.returncode != 0
        assert "add --accept-lost-withdrawals" in result.stderr

        assert not recover_cluster(cluster, nodes)["may_lack_withdrawals"]
        cluster.run_dev_command("start", "gateway-0")
        assert send_request(cluster, "GET", "archive/key").status == 403


def test_groups_stay_closed_while_nodes_of_no_table_may_hold_a_volume(start_small_cluster):
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=18) as cluster:
        cluster.wait_for_latest_format()
        client, data_directory = cluster.create_client(), cluster.directory / "data"
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=b"data")
        volumes = [
            volume for volume in cluster.get_report("volume", "list") if volume["committed_length"]
        ]
        holders = {slot["node"] for volume in volumes for slot in volume["slots"]}
        nodes = [f"node-{index}" for index in range(18)]
        other_nodes = [name for name in nodes if name not in holders]
        paths = [data_directory / name / "restrictions" for name in nodes]
        wait_until(
            lambda: all(path.exists() and b"NodeCount" in path.read_bytes() for path in paths),
            "every node has the node count",
        )
        delete_replicas(cluster, nodes, "*")
        # The files of the empty successor volume would be a trace of the absent nodes.
        for name in other_nodes:
            for path in (data_directory / name / "volumes").glob("*.slot"):
                path.unlink()

        start_nodes_for_recovery(cluster, other_nodes)
        for accepted, missing in itertools.permutations(
            ["--accept-data-loss", "--accept-lost-withdrawals"]
        ):
            result = cluster.run_command("cluster", "recover", "--apply", accepted, "--json")
            report = json.loads(result.stdout)
            assert not report["is_complete"]
            assert not any(report["losses"].values())
            assert (report["unreachable_nodes"], report["absent_node_count"]) == ([], len(holders))
            assert result.returncode != 0
            assert f"add {missing}" in result.stderr

        assert not recover_cluster(cluster, nodes)["may_lack_volumes"]
        cluster.run_dev_command("start", "gateway-0")
        assert send_request(cluster, "GET", "archive/key").status == 200
