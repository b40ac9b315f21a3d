"""Writes and salvages during which a holder fails, or another request changes the same data."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from hashlib import md5

import pytest

from support.cluster import wait_until
from support.processes import count_events, list_followers, stop_process
from support.raw_http import receive_response
from support.s3 import (
    MIB,
    NO_RETRIES,
    Upload,
    generate_bytes,
    read_object,
)
from support.staged_parts import begin_staged_part, list_filled_volumes

SYMBOL_COUNT = 4
# A server reloads its faults every 20 ms.
FAULT_RELOAD_SECONDS = 1


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    """Parts below 2 MiB are staged."""
    options = ["--catalog-shards=1", "--cache-size=0", "--repair-delay=1h"]
    with start_small_cluster(*options, "--voter-replacement-delay=1h") as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        yield cluster


def find_grown_volume(cluster, old_volumes: list[dict]) -> dict:
    """Return the archive volume that has received the most data since `old_volumes` was listed."""
    lengths = {item["id"]: item["committed_length"] for item in old_volumes}
    volumes = list_filled_volumes(cluster, "archive")
    return max(volumes, key=lambda item: item["committed_length"] - lengths.get(item["id"], 0))


@pytest.fixture
def stop_holder(cluster):
    """Stop one holder of a volume until the end of the test."""
    names = []

    def stop_follower(volume: dict) -> None:
        names.append(list_followers(cluster, volume)[0])
        stop_process(cluster, names[-1], signal.SIGTERM)

    yield stop_follower
    cluster.run_dev_command("start", *names)


@pytest.mark.parametrize("retried_request", ["completion", "part"])
def test_completion_that_its_retry_overtakes_succeeds(
    cluster, other_client, bucket, stop_holder, retried_request
):
    upload = Upload(cluster.create_client(0, NO_RETRIES), bucket, "key")
    data = generate_bytes(2 * MIB)
    old_volumes = list_filled_volumes(cluster, "archive")
    parts = upload.upload_parts([data])
    volume = find_grown_volume(cluster, old_volumes)
    stop_holder(volume)

    def is_part_released() -> bool:
        ranges = cluster.get_report("volume", "show", str(volume["id"]))["released"]
        return any(item["end"] >= volume["committed_length"] > item["start"] for item in ranges)

    pause_count = count_events(cluster, "pause_relocation")

    cluster.set_gateway_faults(["pause_relocation"], [0])
    time.sleep(FAULT_RELOAD_SECONDS)
    with ThreadPoolExecutor() as executor:
        try:
            completion = executor.submit(upload.complete, parts)
            wait_until(
                lambda: count_events(cluster, "pause_relocation") > pause_count,
                "the first completion is paused",
            )
            if retried_request == "part":
                upload.upload_part(1, data, other_client)
            else:
                other_client.complete_multipart_upload(
                    **upload.identity, MultipartUpload={"Parts": parts}
                )
            wait_until(is_part_released, "the degraded chunks are released")
            assert not completion.done()
        finally:
            cluster.set_gateway_faults([])
    assert read_object(other_client, bucket, "key") == data
    completion.result()


def test_short_part_survives_a_holder_failure_before_its_trailer(
    cluster, client, bucket, object_url, stop_holder
):
    data, upload = generate_bytes(MIB), Upload(client, bucket, "key")
    connection, trailer = begin_staged_part(cluster, upload, object_url, data)
    stop_holder(list_filled_volumes(cluster, "staging")[0])
    wait_until(lambda: not list_filled_volumes(cluster, "staging"), "the staging volume is deleted")

    connection.send(trailer)
    response = receive_response(connection)
    assert response.status == 200, response.data
    upload.complete([{"PartNumber": 1, "ETag": md5(data).hexdigest()}])
    assert read_object(client, bucket, "key") == data


def test_salvage_lists_no_gap_for_holders_that_only_its_gateway_cannot_reach(
    cluster, other_client, bucket, tmp_path
):
    data, url = generate_bytes(4096), f"s3://{bucket}/key"
    other_client.put_object(Bucket=bucket, Key="key", Body=data)
    [volume_id] = cluster.get_report("stat", url)["volumes"]
    volume = cluster.get_report("volume", "show", str(volume_id))
    results = []

    def run_salvage() -> bool:
        """Return False after an unrelated failure, such as one that an election causes."""
        rule = {"senders": list_followers(cluster, volume), "is_blocked": True}
        cluster.set_faults("gateway-0", {"network": [rule]})
        time.sleep(FAULT_RELOAD_SECONDS)
        results.append(cluster.run_command("get", "--salvage", "--json", url, tmp_path / "file"))
        cluster.set_faults("gateway-0", {})
        return (tmp_path / "file").exists() or "cannot read the chunk" in results[-1].stderr

    wait_until(run_salvage, "the salvage saves the file or fails to read its chunk")
    assert read_object(other_client, bucket, "key") == data
    report = json.loads(results[-1].stdout)
    assert "incomplete_files" not in report


def get_key_volume(cluster, bucket: str) -> dict:
    [volume_id] = cluster.get_report("stat", f"s3://{bucket}/key")["volumes"]
    return cluster.get_report("volume", "show", str(volume_id))


def list_holders(volume: dict) -> set[str]:
    return {slot["node"] for slot in volume["slots"]}


def test_revision_in_flight_does_not_degrade_an_acknowledged_key(cluster, other_client, bucket):
    data = generate_bytes(MIB)
    other_client.put_object(Bucket=bucket, Key="key", Body=data)
    original = get_key_volume(cluster, bucket)
    stopped_holder = list_followers(cluster, original)[0]
    stop_process(cluster, stopped_holder, signal.SIGTERM)
    old_volumes = list_filled_volumes(cluster, "archive")
    cluster.set_gateway_faults(["pause_revision"], [0])
    time.sleep(FAULT_RELOAD_SECONDS)
    with ThreadPoolExecutor() as executor:
        try:
            client = cluster.create_client(0, NO_RETRIES)
            write = executor.submit(client.put_object, Bucket=bucket, Key="key", Body=data)
            wait_until(lambda: count_events(cluster, "pause_revision") > 0, "a revision is ready")
            revised = find_grown_volume(cluster, old_volumes)
            cluster.run_dev_command("start", stopped_holder)
            stopped_holder = min(list_holders(revised) - list_holders(original))
            stop_process(cluster, stopped_holder, signal.SIGTERM)
            wait_until(
                lambda: all(
                    slot["state"] == "active" for slot in get_key_volume(cluster, bucket)["slots"]
                ),
                "the first holder is back",
            )
            other_client.put_object(Bucket=bucket, Key="key", Body=data)

            pause_count = count_events(cluster, "pause_relocation")
            cluster.set_gateway_faults(["pause_relocation"], [0])
            wait_until(
                lambda: write.done() or count_events(cluster, "pause_relocation") > pause_count,
                "the first write has noticed the second failure",
            )
            assert stopped_holder not in list_holders(get_key_volume(cluster, bucket))
            cluster.set_gateway_faults([])
            write.result()
            assert stopped_holder not in list_holders(get_key_volume(cluster, bucket))
            assert read_object(other_client, bucket, "key") == data
        finally:
            cluster.set_gateway_faults([])
            cluster.run_dev_command("start", stopped_holder)


def test_holder_that_fails_after_its_audit_is_not_counted(cluster, client, bucket):
    data = generate_bytes(4096)
    client.put_object(Bucket=bucket, Key="key", Body=data)
    failing_holder, slow_holder, *_ = list_followers(cluster, get_key_volume(cluster, bucket))
    cluster.set_faults(slow_holder, {"refuse_audits": True})
    time.sleep(FAULT_RELOAD_SECONDS)
    with ThreadPoolExecutor() as executor:
        try:
            write = executor.submit(client.put_object, Bucket=bucket, Key="key", Body=data)
            # The other holders answer meanwhile. If one does not, the test is only less strict.
            time.sleep(2 * FAULT_RELOAD_SECONDS)
            stop_process(cluster, failing_holder, signal.SIGKILL)
            cluster.set_faults(slow_holder, {})
            write.result()
            assert failing_holder not in list_holders(get_key_volume(cluster, bucket))
        finally:
            cluster.run_dev_command("start", failing_holder)


def test_aborted_parts_are_released_beside_an_open_upload(cluster, client, bucket):
    """The aborted part is less than a tenth of the staged data."""
    uploads = [Upload(client, bucket, key) for key in ["open", "aborted"]]
    data = generate_bytes(MIB)
    parts = uploads[0].upload_parts([data])
    uploads[1].upload_parts([generate_bytes(MIB // 16)])
    client.abort_multipart_upload(**uploads[1].identity)

    def count_staged_bytes() -> int:
        volumes = list_filled_volumes(cluster, "staging")
        ranges = [item for volume in volumes for item in volume["released"]]
        released_length = sum(item["end"] - item["start"] for item in ranges)
        return SYMBOL_COUNT * (sum(item["committed_length"] for item in volumes) - released_length)

    wait_until(lambda: count_staged_bytes() < MIB + MIB // 16, "the aborted part is released")
    uploads[0].complete(parts)
    assert read_object(client, bucket, "open") == data
