"""Writes whose commit is overtaken by a duplicate part, a restart, damage or the keep-alive."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from support.clients import run_client
from support.cluster import wait_until
from support.processes import count_events, stop_process
from support.s3 import MIB, NO_RETRIES, Upload, generate_bytes, read_object

KEEP_ALIVE_DELAY_SECONDS = 12
RESULT_TIMEOUT_SECONDS = 60


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    """Parts below 16 MiB are staged."""
    options = ["--cache-size", "0", "--repair-delay", "1h"]
    with start_small_cluster(*options, profile="4,3,3,3,2MiB") as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    return cluster.create_client(0, NO_RETRIES)


@pytest.fixture
def start_paused_request(cluster):
    """Start a request, and return its future once the first gateway has paused it at `fault`."""

    def start_request(fault: str, send_request):
        event_count = count_events(cluster, fault)
        cluster.set_gateway_faults([fault], [0])
        # A gateway reloads its faults every 20 ms.
        time.sleep(0.05)
        future = executor.submit(send_request)
        wait_until(lambda: future.done() or count_events(cluster, fault) > event_count, fault)
        assert not future.done(), future.result()
        return future

    with ThreadPoolExecutor() as executor:
        yield start_request
        cluster.set_gateway_faults([])


def test_late_error_of_a_copy_fails_mc_and_boto3(
    cluster, client, bucket, tmp_path, start_paused_request
):
    client.put_object(Bucket=bucket, Key="source", Body=b"text")
    credentials = cluster.create_key("--read-write", bucket)
    command_line = f"mc cp clast/{bucket}/source clast/{bucket}/mc"
    source = {"Bucket": bucket, "Key": "source"}
    mc_copy = start_paused_request(
        "pause_reservation", lambda: run_client(cluster, credentials, tmp_path, command_line)
    )
    boto3_copy = start_paused_request(
        "pause_reservation",
        lambda: client.copy_object(Bucket=bucket, Key="boto3", CopySource=source),
    )
    time.sleep(KEEP_ALIVE_DELAY_SECONDS + 1)
    cluster.set_gateway_faults(["fail_publication"], [0])
    with pytest.raises(subprocess.CalledProcessError):
        mc_copy.result()
    with pytest.raises(ClientError, match=r"ServiceUnavailable.*fail_publication"):
        boto3_copy.result()


@pytest.mark.parametrize("is_equal", [True, False])
def test_part_that_is_replaced_during_a_completion(
    cluster, client, other_client, bucket, start_paused_request, is_equal
):
    upload, bodies = Upload(client, bucket, "key"), [generate_bytes(16 * MIB), b"last"]
    parts = upload.upload_parts(bodies)
    completion = start_paused_request("pause_reservation", lambda: upload.complete(parts))
    upload.upload_part(1, bodies[0], other_client)
    upload.upload_part(2, bodies[1] if is_equal else b"other", other_client)
    cluster.set_gateway_faults([])
    if is_equal:
        completion.result()
        assert read_object(other_client, bucket, "key") == b"".join(bodies)
    else:
        with pytest.raises(ClientError, match=r"InvalidPart.*part 2"):
            completion.result()


def stop_holder(cluster, bucket: str, key: str) -> str:
    """Stop a node that has a slot of `key` and leads no Raft group, and return its name."""
    volume_id = cluster.get_report("stat", f"s3://{bucket}/{key}")["volumes"][0]
    slots = cluster.get_report("volume", "show", str(volume_id))["slots"]
    leaders = {group["leader"] for group in cluster.get_report("status")["raft_groups"]}
    holder = next(slot["node"] for slot in slots if slot["node"] not in leaders)
    stop_process(cluster, holder, signal.SIGTERM)
    return holder


def test_completion_in_short_parts_restores_a_degraded_key(cluster, client, bucket):
    data = generate_bytes(6 * MIB)
    client.put_object(Bucket=bucket, Key="key", Body=data)
    holder = stop_holder(cluster, bucket, "key")
    try:
        upload = Upload(client, bucket, "key")
        upload.complete(upload.upload_parts([data]))
        assert "Uploads" not in client.list_multipart_uploads(Bucket=bucket)
        assert read_object(client, bucket, "key") == data
    finally:
        cluster.run_dev_command("start", holder)


@pytest.mark.parametrize("destination", ["new", "existing"])
def test_return_of_a_holder_ends_the_rewrite_of_its_stripes(
    cluster, client, bucket, tmp_path, start_paused_request, destination
):
    path = tmp_path / "source"
    path.write_bytes(generate_bytes(MIB))
    client.put_object(Bucket=bucket, Key="source", Body=path.read_bytes())
    source = {"Bucket": bucket, "Key": "source"}
    client.copy_object(Bucket=bucket, Key="existing", CopySource=source)
    volumes = cluster.get_report("stat", f"s3://{bucket}/existing")["volumes"]
    holder = stop_holder(cluster, bucket, "existing")
    try:
        # `clast put` restores the existing key from its own stripes.
        copy = start_paused_request(
            "pause_relocation",
            lambda: (
                client.copy_object(Bucket=bucket, Key="new", CopySource=source)
                if destination == "new"
                else cluster.get_report("put", path, f"s3://{bucket}/existing")
            ),
        )
    finally:
        cluster.run_dev_command("start", holder)
    copy.result(RESULT_TIMEOUT_SECONDS)
    assert cluster.get_report("stat", f"s3://{bucket}/{destination}")["volumes"] == volumes
