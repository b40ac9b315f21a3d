"""Short parts that arrive together share a stripe, which is written once if it is deep enough."""

from hashlib import md5
from itertools import chain

import pytest

from support.cluster import wait_until
from support.raw_http import SignedRequest, read_counter, receive_response
from support.records import collect_new_records, list_records
from support.s3 import MIB, Upload, encode_base64, generate_bytes, read_object

PART_SIZE = 5 * MIB
FILE_DATA_KIND = 1


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    """A full stripe has 16 MiB, so four parts fill one."""
    with start_small_cluster("--cache-size", "0", profile="4,3,3,3,2MiB") as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off", "--max-stripe-depth", "8")
        yield cluster


def generate_bodies(numbers, seed: int = 0) -> dict[int, bytes]:
    return {number: generate_bytes(PART_SIZE, seed + number) for number in numbers}


def send_together(cluster, upload: Upload, bodies: dict[int, bytes], corrupt_number=None) -> None:
    """Send the last byte of each part only after the other bytes of all."""
    bucket, key, upload_id = upload.identity.values()
    connections = {}
    for number, body in bodies.items():
        url = f"{cluster.endpoint}/{bucket}/{key}?partNumber={number}&uploadId={upload_id}"
        digest = md5(b"other" if number == corrupt_number else body).digest()
        request = SignedRequest(cluster, "PUT", url, {"content-md5": encode_base64(digest)})
        connections[number] = request.begin(len(body), body[:-1])
    for number, connection in connections.items():
        connection.send(bodies[number][-1:])
    for number, connection in connections.items():
        assert receive_response(connection).status == (400 if number == corrupt_number else 200)


def complete_and_verify(cluster, upload: Upload, bodies: dict[int, bytes]) -> list[int]:
    """Return the depths of the stripes."""
    bucket, key, _ = upload.identity.values()
    numbers = sorted(bodies)
    upload.complete([{"PartNumber": n, "ETag": md5(bodies[n]).hexdigest()} for n in numbers])
    expected = b"".join(bodies[number] for number in numbers)
    assert read_object(cluster.create_client(1), bucket, key) == expected
    stripes = cluster.get_report("stat", f"s3://{bucket}/{key}")["stripes"]
    return [stripe["depth"] for stripe in stripes]


def read_costs(cluster) -> tuple[int, int]:
    """Return the bytes that the first gateway has written, and the symbols that it has fetched."""
    return read_counter(cluster, "written_bytes"), read_counter(cluster, "read_fetched_symbols")


@pytest.mark.parametrize(
    ("batches", "last_size", "depths", "written_mebibytes"),
    [
        pytest.param([[1, 2, 3, 4]], MIB, [8], 16, id="whole file"),
        pytest.param([[1, 2, 3, 4], [5]], MIB, [11], 2 * 21, id="short file"),
        pytest.param([[1, 2, 3, 4], [5, 6, 7, 8], [9]], MIB, [10, 10, 1], 41 + 21, id="long file"),
        pytest.param([[1, 3, 5], [2, 4]], PART_SIZE, [13], 2 * 25, id="not consecutive"),
    ],
)
def test_completion_rewrites_only_staged_groups_and_from_memory(
    cluster, client, bucket, batches, last_size, depths, written_mebibytes
):
    upload, bodies = Upload(client, bucket, "key"), generate_bodies(chain(*batches))
    bodies[max(bodies)] = generate_bytes(last_size)
    written_bytes, fetched_count = read_costs(cluster)
    for numbers in batches:
        send_together(cluster, upload, {number: bodies[number] for number in numbers})
    assert complete_and_verify(cluster, upload, bodies) == depths
    assert (read_costs(cluster)[0] - written_bytes) // MIB == written_mebibytes
    # The time index needs the two symbols at each boundary between parts.
    assert read_costs(cluster)[1] - fetched_count <= 2 * (len(bodies) - 1)


def test_other_gateway_completes_groups_after_their_gateway_is_killed(
    cluster, client, other_client, bucket
):
    upload, bodies = Upload(client, bucket, "key"), generate_bodies(range(1, 9))
    for numbers in [[1, 3], [2, 4], [5, 6, 7, 8]]:
        send_together(cluster, upload, {number: bodies[number] for number in numbers})
    cluster.run_dev_command("kill", "gateway-0")
    cluster.run_dev_command("start", "gateway-0")
    upload.client = other_client
    assert complete_and_verify(cluster, upload, bodies) == [10, 10]


def test_part_with_a_wrong_digest_does_not_affect_its_batch(cluster, client, bucket):
    upload, bodies = Upload(client, bucket, "key"), generate_bodies(range(1, 5))
    send_together(cluster, upload, bodies, corrupt_number=2)
    del bodies[2]
    parts = client.list_parts(**upload.identity)["Parts"]
    assert [part["PartNumber"] for part in parts] == [1, 3, 4]
    assert complete_and_verify(cluster, upload, bodies) == [8]


@pytest.mark.parametrize("change", ["replace", "omit", "abort"])
def test_stripe_of_a_group_is_released_once_no_part_needs_it(cluster, client, bucket, change):
    upload, bodies = Upload(client, bucket, "key"), generate_bodies(range(5, 9))
    with collect_new_records(cluster) as records:
        send_together(cluster, upload, bodies)
    records = {record for record in records if record.kind == FILE_DATA_KIND}
    assert len(records) == 10
    if change == "abort":
        client.abort_multipart_upload(**upload.identity)
    else:
        del bodies[6]
        if change == "replace":
            bodies |= generate_bodies([6], seed=100)
            upload.upload_part(6, bodies[6])
        assert complete_and_verify(cluster, upload, bodies) == [10 if change == "replace" else 8]
    wait_until(lambda: not records & list_records(cluster), "the stripe is released")
