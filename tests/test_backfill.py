"""The backfill stores the manifest copies of format 1 keys in shared chunks.

The tests share one cluster, and each continues where the previous one has ended.
"""

import json
import time
from hashlib import sha256

import pytest

from support.cluster import Cluster, start_cluster, wait_until
from support.format_fixture import extract_fixture
from support.monitoring import fetch_metrics, sum_series
from support.records import MANIFEST_COPY, corrupt_records, list_records, rebuild_catalog
from support.s3 import read_object

KEY_COUNT, SHARD_COUNT, SLOT_COUNT = 7, 2, 9


@pytest.fixture(scope="module")
def cluster(clast_binary, tmp_path_factory):
    directory = extract_fixture(1, tmp_path_factory.mktemp("backfill")) / "cluster"
    Cluster(clast_binary, directory).set_gateway_faults(["fail_manifest_copy"], [0])
    options = ["--repair-delay=10m", "--site-outage-delay=10m", "--scrub-interval=36500d"]
    with start_cluster(clast_binary, directory, *options) as cluster:
        cluster.wait_for_latest_format()
        yield cluster


def list_copies(cluster):
    return {record for record in list_records(cluster) if record.kind == MANIFEST_COPY}


def wait_for_backfill(cluster, **fields) -> None:
    wait_until(
        lambda: fields.items() <= (cluster.get_report("status")["backfill"] or {}).items(),
        f"the backfill reports {fields}",
    )


def test_backfill_logs_its_errors_and_can_be_paused(cluster):
    log_path = cluster.directory / "logs/gateway-0.log"

    def count_warnings() -> int:
        words = ["WARN", "backfill", "fail_manifest_copy"]
        lines = log_path.read_text().splitlines()
        return sum(all(word in line for word in words) for line in lines)

    wait_until(lambda: count_warnings() >= SHARD_COUNT, "each shard has logged its failure")
    assert not cluster.get_report("cluster", "set", "--backfill", "off")["backfill"]
    cluster.set_gateway_faults([], [0])
    # An active backfill would retry within 4 s. Its absence is no condition to wait for.
    time.sleep(5)
    wait_for_backfill(cluster, is_paused=True, copied_key_count=0, remaining_key_count=KEY_COUNT)
    assert f"about {KEY_COUNT} left; paused" in cluster.run_command("status").stdout
    result = cluster.run_command("cluster", "set", "--backfill-rate", "0")
    assert "backfill_rate is 0" in result.stderr


def test_each_shard_stores_one_chunk_in_the_background_class_within_the_rate(cluster):
    def count_background_operations() -> float:
        pattern = 'clast_node_queue_operations_total.*class="background"'
        return sum_series(fetch_metrics(cluster), pattern)

    copies, operation_count = list_copies(cluster), count_background_operations()
    start_time = time.monotonic()
    cluster.get_report("cluster", "set", "--backfill", "on", "--backfill-rate", "1")
    wait_for_backfill(cluster, unfinished_shard_count=0, copied_key_count=KEY_COUNT)
    assert KEY_COUNT / (time.monotonic() - start_time) <= 1
    assert len(list_copies(cluster) - copies) == SHARD_COUNT
    assert count_background_operations() >= operation_count + SLOT_COUNT


def test_keys_of_a_shared_chunk_survive_its_loss_and_release_and_then_a_recovery(cluster):
    excluded_url = "s3://archive/inline-index.mseed"
    # This key leaves its shared chunk, which must stay the recorded copy of the others.
    cluster.get_report("waveform", "exclude", excluded_url)
    lost_copies = list_copies(cluster)
    corrupt_records(cluster, lost_copies, range(SLOT_COUNT))
    cluster.get_report("scrub", "--wait")
    for volume in {record.volume for record in lost_copies}:
        result = cluster.run_command("volume", "release-unreferenced", str(volume))
        assert result.returncode == 0, result.stderr
    assert len(list_copies(cluster) - lost_copies) == SHARD_COUNT + 1

    report = rebuild_catalog(cluster)
    assert (report["is_complete"], report["object_count"]) == (True, KEY_COUNT)
    client = cluster.create_client()
    expected = json.loads((cluster.directory.parent / "expected.json").read_text())
    for key, digest in expected["file_digests"].items():
        assert sha256(read_object(client, "archive", key)).hexdigest() == digest
    assert cluster.get_report("stat", excluded_url)["waveform_index"]["excluded"]
    # The recovery has recorded the shared chunks, so no key is copied again.
    wait_for_backfill(
        cluster, unfinished_shard_count=0, examined_key_count=KEY_COUNT, copied_key_count=0
    )
