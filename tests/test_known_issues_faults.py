"""Open bugs that need a failed node, link or gateway. Each test states the correct behaviour."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import wait_until
from support.known_issues import check_behavior, known_issue
from support.monitoring import fetch_metrics, sum_series
from support.processes import get_pid, read_log, stop_process
from support.raw_http import SignedRequest, get_error, receive_response
from support.s3 import (
    MIB,
    NO_RETRIES,
    Upload,
    compute_crc32,
    encode_base64,
    generate_bytes,
    read_object,
)

pytestmark = known_issue

SYMBOL_COUNT = 4
# The `LISTING_TIMEOUT` of the history check.
LISTING_TIMEOUT_SECONDS = 4
# A gateway reloads its faults every 20 ms.
FAULT_RELOAD_SECONDS = 1


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    """Parts below 2 MiB are staged."""
    options = ["--catalog-shards=1", "--cache-size=0", "--repair-delay=1h"]
    with start_small_cluster(*options, "--voter-replacement-delay=1h") as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        yield cluster


def list_followers(cluster, volume: dict) -> list[str]:
    """Return the holders of `volume` that lead no Raft group."""
    leaders = {group["leader"] for group in cluster.get_report("status")["raft_groups"]}
    return [slot["node"] for slot in volume["slots"] if slot["node"] not in leaders]


def list_filled_volumes(cluster, volume_class: str) -> list[dict]:
    volumes = cluster.get_report("volume", "list")
    return [item for item in volumes if item["class"] == volume_class and item["committed_length"]]


@pytest.fixture
def stop_holder(cluster):
    """Stop one holder of a volume until the end of the test."""
    names = []

    def stop_follower(volume: dict) -> None:
        names.append(list_followers(cluster, volume)[0])
        stop_process(cluster, names[-1], signal.SIGTERM)

    yield stop_follower
    cluster.run_dev_command("start", *names)


def test_completion_that_its_retry_overtakes_succeeds(cluster, other_client, bucket, stop_holder):
    upload = Upload(cluster.create_client(0, NO_RETRIES), bucket, "key")
    data = generate_bytes(2 * MIB)
    parts = upload.upload_parts([data])
    volume = max(list_filled_volumes(cluster, "archive"), key=lambda item: item["committed_length"])
    stop_holder(volume)

    def is_part_released() -> bool:
        ranges = cluster.get_report("volume", "show", str(volume["id"]))["released"]
        return sum(item["end"] - item["start"] for item in ranges) >= len(data) // SYMBOL_COUNT

    cluster.set_gateway_faults(["pause_relocation"], [0])
    time.sleep(FAULT_RELOAD_SECONDS)
    with ThreadPoolExecutor() as executor:
        try:
            completion = executor.submit(upload.complete, parts)
            wait_until(
                lambda: "writing degraded chunks again" in read_log(cluster, "gateway-0"),
                "the first completion is paused",
            )
            other_client.complete_multipart_upload(
                **upload.identity, MultipartUpload={"Parts": parts}
            )
            wait_until(is_part_released, "the degraded chunks are released")
            assert not completion.done()
        finally:
            cluster.set_gateway_faults([])
    assert read_object(other_client, bucket, "key") == data
    check_behavior(completion.exception() is None, completion.exception())


def test_short_part_survives_a_holder_failure_before_its_trailer(
    cluster, client, bucket, object_url, stop_holder
):
    data, upload_id = generate_bytes(MIB), Upload(client, bucket, "key").identity["UploadId"]
    headers = {
        "content-encoding": "aws-chunked",
        "x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        "x-amz-decoded-content-length": str(len(data)),
        "x-amz-trailer": "x-amz-checksum-crc32",
    }
    url = f"{object_url}?partNumber=1&uploadId={upload_id}"
    request = SignedRequest(cluster, "PUT", url, headers)
    checksum = encode_base64(compute_crc32(data))
    body = request.encode_chunks([data], f"x-amz-checksum-crc32:{checksum}")
    trailer_offset = body.rindex(b"0\r\nx-amz-checksum")
    connection = request.begin(len(body), body[:trailer_offset])
    wait_until(lambda: bool(list_filled_volumes(cluster, "staging")), "the data is staged")
    stop_holder(list_filled_volumes(cluster, "staging")[0])
    wait_until(lambda: not list_filled_volumes(cluster, "staging"), "the staging volume is deleted")

    connection.send(body[trailer_offset:])
    response = receive_response(connection)
    assert response.status == 200 or get_error(response) == (503, "ServiceUnavailable")
    check_behavior(response.status == 200, response.data)


def test_paused_node_does_not_delay_a_restarted_gateway(cluster, client, bucket, object_url):
    """The duration includes the start, so that no load can make it shorter than the timeout."""
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    [volume_id] = cluster.get_report("stat", f"s3://{bucket}/key")["volumes"]
    volume = cluster.get_report("volume", "show", str(volume_id))
    pid = get_pid(cluster, list_followers(cluster, volume)[0])
    cluster.run_dev_command("kill", "gateway-0")
    os.kill(pid, signal.SIGSTOP)
    try:
        start_time = time.monotonic()
        cluster.run_dev_command("start", "gateway-0")
        request = SignedRequest(cluster, "GET", object_url)
        wait_until(lambda: request.send().data == b"data", "the gateway serves the key")
        duration = time.monotonic() - start_time
    finally:
        os.kill(pid, signal.SIGCONT)
    check_behavior(duration < LISTING_TIMEOUT_SECONDS, f"the first read took {duration:.1f} s")


def test_metrics_show_a_slot_file_that_was_lost_between_two_scrapes(cluster, client, bucket):
    """`ClastDiskFailing` needs such a series."""
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    [volume_id] = cluster.get_report("stat", f"s3://{bucket}/key")["volumes"]

    def get_first_slot() -> dict:
        return cluster.get_report("volume", "show", str(volume_id))["slots"][0]

    slot, scrapes = get_first_slot(), []
    [path] = cluster.directory.glob(f"data/{slot['node']}/volumes/{volume_id}-0-*.slot")
    path.unlink()
    wait_until(lambda: get_first_slot()["generation"] != slot["generation"], "the slot is replaced")

    def is_loss_committed() -> bool:
        scrapes.append(fetch_metrics(cluster))
        return sum_series(scrapes[-1], r"clast_node_lost_slots\{") == 0

    wait_until(is_loss_committed, "no node has an uncommitted loss")
    check_behavior(sum_series(scrapes[-1], r"clast_node_\w*lost") > 0, "no series shows the loss")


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
        return (tmp_path / "file").exists() or "holder" in results[-1].stderr

    wait_until(run_salvage, "the salvage saves the file or names the unreachable holders")
    assert read_object(other_client, bucket, "key") == data
    report = json.loads(results[-1].stdout)
    check_behavior("incomplete_files" not in report, report)
