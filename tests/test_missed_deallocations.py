"""A slot file that misses the request to free a released range frees it within seconds."""

import os
import signal
from contextlib import suppress

import pytest

from support.cluster import wait_until
from support.processes import count_events, get_pid, list_followers, stop_process
from support.raw_http import read_counter
from support.s3 import MIB, Upload, generate_bytes
from support.staged_parts import list_filled_volumes

# Each slot file gets a quarter of it.
PART_LENGTH = 4 * MIB
MAX_FREED_FILE_BYTES = MIB // 4


@pytest.fixture
def cluster(start_small_cluster):
    """Parts of `PART_LENGTH` are not staged."""
    options = ["--gateways=1", "--catalog-shards=1", "--voter-replacement-delay=1h"]
    with start_small_cluster(*options, "--repair-delay=1h") as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        yield cluster


def begin_upload(cluster) -> tuple[Upload, dict]:
    """Return an upload with one part, and the volume of that part."""
    client = cluster.create_client()
    client.create_bucket(Bucket="archive")
    upload = Upload(client, "archive", "key")
    upload.upload_parts([generate_bytes(PART_LENGTH)])
    [volume] = list_filled_volumes(cluster, "archive")
    return upload, volume


def release_upload(cluster, upload: Upload) -> None:
    upload.client.abort_multipart_upload(**upload.identity)
    wait_until(lambda: read_counter(cluster, "released_bytes") >= PART_LENGTH, "it is released")


def count_allocated_files(cluster) -> int:
    count = 0
    for path in cluster.directory.glob("data/*/volumes/*.slot"):
        with suppress(FileNotFoundError):
            count += path.stat().st_blocks * 512 > MAX_FREED_FILE_BYTES
    return count


def test_holder_that_was_paused_during_a_release(cluster):
    upload, volume = begin_upload(cluster)
    pid = get_pid(cluster, list_followers(cluster, volume)[0])
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: cluster.get_report("status")["nodes_down"] == 1, "it is down")
        release_upload(cluster, upload)
        assert count_allocated_files(cluster) >= 1
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: count_allocated_files(cluster) == 0, "every file is deallocated")


def test_slot_that_was_being_transferred_during_a_release(cluster):
    upload, volume = begin_upload(cluster)
    holder = list_followers(cluster, volume)[0]
    cluster.set_gateway_faults(["hang_before_repair_audit"], [0])
    cluster.get_report("cluster", "drain", holder)
    wait_until(lambda: count_events(cluster, "repair_hung") > 0, "the records are transferred")
    release_upload(cluster, upload)
    assert count_allocated_files(cluster) >= 1
    cluster.set_gateway_faults([], [0])
    stop_process(cluster, "gateway-0", signal.SIGTERM)
    cluster.run_dev_command("start", "gateway-0")

    def is_moved() -> bool:
        slots = cluster.get_report("volume", "show", str(volume["id"]))["slots"]
        return all(slot["node"] != holder for slot in slots)

    wait_until(is_moved, "the transfer is committed")
    wait_until(lambda: count_allocated_files(cluster) == 0, "every file is deallocated")
