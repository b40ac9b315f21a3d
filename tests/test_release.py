"""Uploads that yield no object give their disk space back, and no object loses a chunk."""

import time
from pathlib import Path

import pytest

from support.cluster import wait_until
from support.raw_http import SignedRequest, get_error, read_counter
from support.s3 import MIB, Upload, expect_error, generate_bytes, read_object

DATA = generate_bytes(4 * MIB)
# The small profile stores 9 fragments for 4 symbols.
CODED_SIZE = len(DATA) * 9 // 4
# Allows for manifest copies and partly used disk blocks, but not for one coded chunk.
TOLERANCE = MIB // 2


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    options = ["--cache-size", "0", "--repair-delay", "10m", "--site-outage-delay", "10m"]
    with start_small_cluster(*options, CLAST_UPLOAD_EXPIRY="15s") as cluster:
        yield cluster


def measure_disk_usage(cluster) -> int:
    directories = [Path(node["data_directory"]) for node in cluster.description["nodes"]]
    paths = [path for directory in directories for path in directory.glob("volumes/**/*")]
    try:
        return sum(path.stat().st_blocks * 512 for path in paths)
    except FileNotFoundError:
        # A node has renamed a new slot file since the listing.
        return measure_disk_usage(cluster)


@pytest.fixture
def wait_for_usage(cluster):
    """Wait until the test has added no more than `copy_count` coded copies of `DATA`."""
    initial_usage = measure_disk_usage(cluster)

    def wait_for_copy_count(copy_count: int) -> None:
        limit = initial_usage + copy_count * CODED_SIZE + TOLERANCE
        wait_until(
            lambda: measure_disk_usage(cluster) < limit, f"slot files use under {limit} bytes"
        )

    return wait_for_copy_count


def test_rejected_and_interrupted_uploads(cluster, object_url, wait_for_usage):
    request = SignedRequest(cluster, "PUT", object_url, {"x-amz-checksum-crc32": "AAAAAA=="})
    assert get_error(request.send(DATA)) == (400, "BadDigest")
    expected_bytes = read_counter(cluster, "written_bytes") + len(DATA) // 2
    connection = request.begin(2 * len(DATA), DATA)
    wait_until(
        lambda: read_counter(cluster, "written_bytes") >= expected_bytes, "chunks are stored"
    )
    connection.close()
    wait_for_usage(0)


def test_repeated_and_conflicting_uploads(client, bucket, wait_for_usage):
    for _ in range(2):
        client.put_object(Bucket=bucket, Key="key", Body=DATA)
    with expect_error(409, "ObjectAlreadyExists"):
        client.put_object(Bucket=bucket, Key="key", Body=DATA[::-1])
    wait_for_usage(1)
    assert read_object(client, bucket, "key") == DATA


def test_discarded_parts_are_released_unless_they_are_copies(client, bucket, wait_for_usage):
    source = {"Bucket": bucket, "Key": "source"}
    client.put_object(**source, Body=DATA)
    aborted, completed = Upload(client, bucket, "key"), Upload(client, bucket, "key")
    for upload in [aborted, completed]:
        upload.copy_part(1, source)
        upload.upload_part(1, DATA)
        part = upload.copy_part(1, source)
        upload.copy_part(2, source)
        upload.upload_part(3, DATA[:MIB])
    completed.complete([part])
    client.abort_multipart_upload(**aborted.identity)
    client.copy_object(Bucket=bucket, Key="key", CopySource=source)
    wait_for_usage(1)
    assert read_object(client, bucket, "source") == read_object(client, bucket, "key") == DATA


def test_only_idle_uploads_expire(client, bucket, wait_for_usage):
    active, idle = Upload(client, bucket, "active"), Upload(client, bucket, "idle")
    parts = idle.upload_parts([DATA])

    def has_one_upload() -> bool:
        return len(client.list_multipart_uploads(Bucket=bucket)["Uploads"]) == 1

    wait_until(lambda: active.upload_part(1, b"") and has_one_upload(), "the idle upload expires")
    active.complete(active.upload_parts([b"data"]))
    with expect_error(404, "NoSuchUpload"):
        idle.complete(parts)
    wait_for_usage(0)


def test_absent_holders_catch_up_and_holes_are_not_damage(cluster, client, bucket, wait_for_usage):
    upload = Upload(client, bucket, "key")
    upload.upload_part(1, DATA)
    usage = measure_disk_usage(cluster)
    cluster.run_dev_command("kill", "node-0", "node-1")
    client.abort_multipart_upload(**upload.identity)
    wait_until(lambda: measure_disk_usage(cluster) < usage - CODED_SIZE * 0.7, "live nodes free it")
    cluster.run_dev_command("start", "node-0", "node-1")
    wait_for_usage(0)
    wait_until(lambda: cluster.get_report("status")["nodes_down"] == 0, "all nodes are up")
    assert cluster.get_report("status")["degraded_volume_count"] == 0


def test_no_upload_expires_before_enough_holders_are_checked(start_small_cluster):
    """The absent holders could prove that the metadata is a backup and the upload a file."""
    with start_small_cluster("--gateways=1", node_count=9, CLAST_UPLOAD_EXPIRY="1s") as cluster:
        client, absent_nodes = cluster.create_client(0), [f"node-{index}" for index in range(5, 9)]
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=b"data")
        cluster.run_dev_command("kill", "gateway-0", *absent_nodes)
        cluster.run_dev_command("start", "gateway-0")
        Upload(client, "archive", "open")

        def has_upload() -> bool:
            return "Uploads" in client.list_multipart_uploads(Bucket="archive")

        # The scrub starts together with the expiry, whose passes are 2 s apart.
        cluster.get_report("scrub")
        wait_until(
            lambda: cluster.get_report("scrub", "--status")["pending_volume_count"] == 0,
            "the scrub ends",
        )
        time.sleep(5)
        assert has_upload()
        cluster.run_dev_command("start", *absent_nodes)
        wait_until(lambda: not has_upload(), "the upload expires")
