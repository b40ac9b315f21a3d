"""What a starting gateway concludes about the metadata while many nodes are absent."""

import itertools
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.backups import (
    NARROW_PROFILE,
    NODE_NAMES,
    choose_absent_holders,
    create_backup,
    restore_backup,
    wait_for_service_or_proof,
)
from support.cluster import wait_until
from support.processes import get_pid, list_followers
from support.raw_http import SignedRequest
from support.records import MANIFEST_COPY, list_records, send_request
from support.s3 import Upload, generate_bytes, read_object

CLUSTER_OPTIONS = ["--gateways=1", "--catalog-shards=1", "--repair-delay=1h"]


def get_status_code(cluster, method: str, path: str) -> int:
    return SignedRequest(cluster, method, f"{cluster.endpoint}/{path}").send().status


def get_notices(cluster) -> str:
    return str(cluster.get_report("status")["notices"])


def test_key_in_an_undecodable_tail_is_not_denied_after_a_restore(start_small_cluster, tmp_path):
    with start_small_cluster(
        *CLUSTER_OPTIONS, node_count=9, profile=NARROW_PROFILE, CLAST_MAX_ACTIVE_VOLUMES="1"
    ) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="before", Body=b"before")
        absent_nodes = choose_absent_holders(cluster)
        create_backup(cluster, tmp_path)
        assert send_request(cluster, "PUT", "archive/after").status == 200
        cluster.run_dev_command("kill", "gateway-0")
        cluster.run_dev_command("kill", "--all")
        restore_backup(cluster, tmp_path)
        cluster.run_dev_command("start", *(set(NODE_NAMES) - absent_nodes))
        cluster.run_dev_command("start", "gateway-0")

        if wait_for_service_or_proof(cluster, "archive/before"):
            assert "may be from a backup" in get_notices(cluster)
        for path in ["archive/after", "archive?list-type=2", "other/key"]:
            assert get_status_code(cluster, "GET", path) == 503, path

        cluster.run_dev_command("start", *absent_nodes)

        def is_history_lost() -> bool:
            assert get_status_code(cluster, "HEAD", "archive/after") == 503
            return "lost_history" in get_notices(cluster)

        wait_until(is_history_lost, "the gateway has the proof")
        cluster.run_dev_command("kill", "gateway-0")
        cluster.get_report("cluster", "recover", "--apply")
        cluster.run_dev_command("up")
        assert read_object(cluster.create_client(), "archive", "after") == b""


def test_key_is_not_denied_after_a_restore_without_any_holder(start_small_cluster, tmp_path):
    """Deleted slot files stand for absent holders."""
    with start_small_cluster(
        *CLUSTER_OPTIONS, node_count=9, CLAST_MAX_ACTIVE_VOLUMES="1"
    ) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="before", Body=b"before")
        create_backup(cluster, tmp_path)
        assert send_request(cluster, "PUT", "archive/after").status == 200
        cluster.run_dev_command("kill", "gateway-0")
        cluster.run_dev_command("kill", "--all")
        restore_backup(cluster, tmp_path)
        for path in cluster.directory.glob("data/*/volumes/*.slot"):
            path.unlink()
        cluster.run_dev_command("start", *NODE_NAMES)
        cluster.run_dev_command("start", "gateway-0")

        is_served = wait_for_service_or_proof(cluster, "archive/before")
        for method, path in [
            ("HEAD", "archive/after"),
            ("PUT", "archive/after"),
            ("GET", "archive?list-type=2"),
        ]:
            assert get_status_code(cluster, method, path) == 503, (method, path)
        if is_served:
            assert "clast volume finalize" in get_notices(cluster)
            for volume in cluster.get_report("volume", "list"):
                cluster.get_report("volume", "finalize", str(volume["id"]), "--accept-data-loss")
            assert send_request(cluster, "HEAD", "archive/after").status == 404


def test_cold_start_without_a_site_serves_absent_keys(start_small_cluster):
    """The six nodes of a site could be most holders of a volume that the table lacks."""
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=18) as cluster:
        client, nodes = cluster.create_client(), cluster.description["nodes"]
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="before", Body=b"before")

        def have_all_voters() -> bool:
            groups = cluster.get_report("status")["raft_groups"]
            return all(len(group["voters"]) == 9 for group in groups)

        wait_until(have_all_voters, "9 nodes vote")
        wait_until(
            lambda: len(list(cluster.directory.glob("data/*/volume-mark"))) >= 9, "marks are stored"
        )
        cluster.run_dev_command("kill", "--all")
        running_nodes = [node["name"] for node in nodes if node["site"] != nodes[-1]["site"]]
        assert len(running_nodes) == 12
        cluster.run_dev_command("start", *running_nodes)
        cluster.run_dev_command("start", "gateway-0")
        assert send_request(cluster, "HEAD", "archive/unknown").status == 404
        assert b"before" in send_request(cluster, "GET", "archive?list-type=2").data


def test_tail_of_an_interrupted_write_causes_no_refusal(start_small_cluster):
    with start_small_cluster(
        *CLUSTER_OPTIONS, node_count=9, profile=NARROW_PROFILE, CLAST_MAX_ACTIVE_VOLUMES="1"
    ) as cluster:
        cluster.wait_for_latest_format()
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="before", Body=b"before")
        absent_nodes = choose_absent_holders(cluster)
        earlier_records = list_records(cluster)
        # A paused leader would delay the write until the gateway has sealed the volume.
        paused_node = list_followers(cluster, cluster.get_report("volume", "show", "1"))[0]
        paused_pid = get_pid(cluster, paused_node)
        os.kill(paused_pid, signal.SIGSTOP)
        with ThreadPoolExecutor() as executor:
            # An empty object has no record other than its manifest copy.
            write = executor.submit(get_status_code, cluster, "PUT", "archive/interrupted")

            def has_new_copy() -> bool:
                records = list_records(cluster) - earlier_records
                return any(record.kind == MANIFEST_COPY for record in records)

            wait_until(lambda: has_new_copy() or write.done(), "a holder has the manifest copy")
            cluster.run_dev_command("kill", "gateway-0")
        os.kill(paused_pid, signal.SIGCONT)
        cluster.run_dev_command("kill", *absent_nodes)
        cluster.run_dev_command("start", "gateway-0")
        assert send_request(cluster, "HEAD", "archive/unknown").status == 404


def test_volume_that_was_opened_since_the_voters_started_causes_no_refusal(start_small_cluster):
    """Three files do not rule out a tail, but no backup can have been restored since."""
    with start_small_cluster(
        *CLUSTER_OPTIONS, node_count=30, CLAST_MAX_ACTIVE_VOLUMES="1"
    ) as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="before", Body=b"before")

        def list_voter_sets() -> list[set[str]]:
            return [set(group["voters"]) for group in cluster.get_report("status")["raft_groups"]]

        wait_until(lambda: all(len(names) == 9 for names in list_voter_sets()), "9 nodes vote")
        voter_sets = list_voter_sets()
        holders = [slot["node"] for slot in cluster.get_report("volume", "show", "1")["slots"]]
        absent_nodes = min(
            itertools.combinations(holders, 6),
            key=lambda names: max(len(voters.intersection(names)) for voters in voter_sets),
        )
        cluster.run_dev_command("kill", "gateway-0", *absent_nodes)
        cluster.run_dev_command("start", "gateway-0")
        assert send_request(cluster, "HEAD", "archive/unknown").status == 404


def test_gateway_that_starts_without_many_nodes_frees_space(start_small_cluster):
    with start_small_cluster(
        *CLUSTER_OPTIONS, node_count=15, CLAST_MAX_ACTIVE_VOLUMES="1"
    ) as cluster:
        cluster.wait_for_latest_format()
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        upload = Upload(client, "archive", "key")
        upload.upload_parts([generate_bytes(3 << 20)])

        def list_voter_sets() -> list[set[str]]:
            return [set(group["voters"]) for group in cluster.get_report("status")["raft_groups"]]

        wait_until(lambda: all(len(names) == 9 for names in list_voter_sets()), "9 nodes vote")
        wait_until(
            lambda: len(list(cluster.directory.glob("data/*/volume-mark"))) >= 9, "marks are stored"
        )
        voter_sets = list_voter_sets()
        volume_ids = [str(volume["id"]) for volume in cluster.get_report("volume", "list")]

        def list_volumes() -> list[dict]:
            return [cluster.get_report("volume", "show", volume_id) for volume_id in volume_ids]

        holder_sets = [{slot["node"] for slot in volume["slots"]} for volume in list_volumes()]

        def count_max_overlap(node_sets: list[set[str]], names) -> int:
            return max(len(nodes.intersection(names)) for nodes in node_sets)

        # Six nodes could be so many holders of an unknown volume that the others give no proof.
        absent_nodes = min(
            itertools.combinations([node["name"] for node in cluster.description["nodes"]], 6),
            key=lambda names: (
                count_max_overlap(voter_sets, names) > 4,
                count_max_overlap(holder_sets, names),
            ),
        )
        cluster.run_dev_command("kill", "gateway-0", *absent_nodes)
        cluster.run_dev_command("start", "gateway-0")

        assert send_request(cluster, "HEAD", "archive/key").status == 404
        cluster.create_client().abort_multipart_upload(**upload.identity)
        wait_until(lambda: any(volume["released"] for volume in list_volumes()), "space is freed")
        assert "unchecked_history" not in get_notices(cluster)


@pytest.mark.parametrize("returns_first", [True, False])
def test_finalization_keeps_a_tail_whose_holders_return(
    start_small_cluster, tmp_path, returns_first
):
    with start_small_cluster(
        *CLUSTER_OPTIONS, node_count=9, profile=NARROW_PROFILE, CLAST_MAX_ACTIVE_VOLUMES="1"
    ) as cluster:
        cluster.wait_for_latest_format()
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="before", Body=b"before")
        absent_nodes = choose_absent_holders(cluster)
        create_backup(cluster, tmp_path)
        assert send_request(cluster, "PUT", "archive/after").status == 200
        cluster.run_dev_command("kill", "gateway-0")
        cluster.run_dev_command("kill", "--all")
        restore_backup(cluster, tmp_path)
        cluster.run_dev_command("start", *(set(NODE_NAMES) - absent_nodes))
        cluster.run_dev_command("start", "gateway-0")
        is_served = wait_for_service_or_proof(cluster, "archive/before")

        if returns_first:
            cluster.run_dev_command("start", *absent_nodes)
        cluster.run_command("volume", "finalize", "1", "--accept-data-loss")
        if not returns_first:
            if is_served:
                assert send_request(cluster, "HEAD", "archive/after").status == 404
            cluster.run_dev_command("start", *absent_nodes)

        wait_until(lambda: "lost_history" in get_notices(cluster), "the gateway has the proof")
        assert get_status_code(cluster, "HEAD", "archive/after") == 503
        cluster.run_dev_command("kill", "gateway-0")
        cluster.get_report("cluster", "recover", "--apply")
        cluster.run_dev_command("up")
        assert read_object(cluster.create_client(), "archive", "after") == b""
