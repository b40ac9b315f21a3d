"""Faults of one node that its first symptom does not reveal."""

import os
import signal
import time

from support.cluster import Cluster, start_cluster, wait_until
from support.disk_faults import inject_fault, install_shim
from support.monitoring import fetch_metrics, sum_series
from support.processes import get_pid, list_followers
from support.raw_http import SignedRequest
from support.s3 import generate_bytes, read_object

SERVER_NAMES = [*(f"node-{index}" for index in range(9)), "gateway-0"]
OPTIONS = ["--gateways=1", "--catalog-shards=1", "--cache-size=0", "--repair-delay=1h"]
# The `LISTING_TIMEOUT` of the history check.
LISTING_TIMEOUT_SECONDS = 4
# Root then needs permissions like any other user.
WITHOUT_FILE_CAPABILITIES = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def test_read_that_ends_before_a_bad_sector_fails_starts_its_repair(clast_binary, tmp_path):
    shim, data = str(install_shim(tmp_path, SERVER_NAMES)), generate_bytes(300_000)
    options = ["--profile=small", "--nodes=9", "--sites=3", "--scrub-interval=300d", *OPTIONS]
    with start_cluster(clast_binary, tmp_path, *options, LD_PRELOAD=shim) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=data)
        [volume_id] = cluster.get_report("stat", "s3://archive/key")["volumes"]
        slots = cluster.get_report("volume", "show", str(volume_id))["slots"]
        slot = next(slot for slot in slots if sum(bytes.fromhex(slot["coefficients"])) == 1)
        [path] = (tmp_path / "data" / slot["node"]).rglob(f"*-{slot['generation']}.slot")
        content = path.read_bytes()
        offset = max(content.find(data[start:][:64]) for start in range(0, len(data), 9000))
        controls = {"bad_inode": path.stat().st_ino, "bad_offset": offset // 4096 * 4096}
        controls |= {"bad_sector_mask": 1, "bad_sector_delay_ms": 2500}
        with inject_fault(tmp_path, slot["node"], **controls):
            assert read_object(client, "archive", "key") == data
            wait_until(
                lambda: cluster.get_report("status")["repair"]["restored_bytes"] > 0,
                "the record is repaired",
            )


def test_node_starts_although_it_cannot_read_the_record_of_its_metadata_directory(
    start_small_cluster, tmp_path
):
    with start_small_cluster(*OPTIONS, node_count=9) as cluster:
        environment = {"CLAST_METADATA_DIRECTORY": str(tmp_path / "metadata")}
        configured_cluster = Cluster(cluster.binary, cluster.directory, environment)
        record = cluster.directory / "data/node-0/metadata-directory.toml"

        def wait_for_node(is_up: bool, is_voter: bool) -> None:
            def has_expected_state() -> bool:
                status = cluster.get_report("status")
                states = [status["nodes_down"] == 0, status["raft_groups"][0]["quorum_margin"] == 4]
                return states == [is_up, is_voter]

            wait_until(has_expected_state, f"node-0 has {is_up=} and {is_voter=}")

        def restart_node(starter: Cluster) -> None:
            cluster.run_dev_command("kill", "node-0")
            wait_for_node(is_up=False, is_voter=False)
            starter.run_dev_command("start", "node-0", prefix=WITHOUT_FILE_CAPABILITIES)

        restart_node(configured_cluster)
        wait_until(record.exists, "the store has moved")
        wait_for_node(is_up=True, is_voter=True)
        record.chmod(0)
        # Without the option, only the record locates the store.
        restart_node(cluster)
        wait_for_node(is_up=True, is_voter=False)
        assert not (cluster.directory / "data/node-0/raft").exists()
        restart_node(configured_cluster)
        wait_for_node(is_up=True, is_voter=True)


def test_metrics_show_a_slot_file_that_was_lost_between_two_scrapes(start_small_cluster):
    """`ClastDiskFailing` needs such a series."""
    with start_small_cluster(*OPTIONS, node_count=9) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=b"data")
        [volume_id] = cluster.get_report("stat", "s3://archive/key")["volumes"]

        def get_first_slot() -> dict:
            return cluster.get_report("volume", "show", str(volume_id))["slots"][0]

        slot, scrapes = get_first_slot(), []
        [path] = cluster.directory.glob(f"data/{slot['node']}/volumes/{volume_id}-0-*.slot")
        path.unlink()
        wait_until(
            lambda: get_first_slot()["generation"] != slot["generation"], "the slot is replaced"
        )

        def is_loss_committed() -> bool:
            scrapes.append(fetch_metrics(cluster))
            return sum_series(scrapes[-1], r"clast_node_lost_slots\{") == 0

        wait_until(is_loss_committed, "no node has an uncommitted loss")
        assert sum_series(scrapes[-1], r"clast_node_slots_lost_total\{") == 1


def test_paused_node_does_not_delay_a_restarted_gateway(start_small_cluster):
    """The duration includes the start, so no attempt is short enough if the gateway waits."""
    with start_small_cluster(*OPTIONS, "--voter-replacement-delay=1h") as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=b"data")
        [volume_id] = cluster.get_report("stat", "s3://archive/key")["volumes"]
        volume = cluster.get_report("volume", "show", str(volume_id))
        request = SignedRequest(cluster, "GET", f"{cluster.endpoint}/archive/key")

        def measure_first_read() -> float:
            wait_until(lambda: cluster.get_report("status")["nodes_down"] == 0, "all nodes are up")
            pid = get_pid(cluster, list_followers(cluster, volume)[0])
            cluster.run_dev_command("kill", "gateway-0")
            os.kill(pid, signal.SIGSTOP)
            try:
                start_time = time.monotonic()
                cluster.run_dev_command("start", "gateway-0")
                wait_until(lambda: request.send().data == b"data", "the gateway serves the key")
                return time.monotonic() - start_time
            finally:
                os.kill(pid, signal.SIGCONT)

        wait_until(
            lambda: all(measure_first_read() < LISTING_TIMEOUT_SECONDS for _ in range(2)),
            "the first reads of two consecutive starts are prompt",
        )
