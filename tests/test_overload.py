"""A gateway with little memory, under several times the requests that it can hold or queue."""

import re
import resource
import select
from concurrent.futures import ThreadPoolExecutor
from io import BytesIO
from pathlib import Path

import pytest

from support.cluster import wait_until
from support.raw_http import SignedRequest, get_error, read_counter, read_metric, receive_response
from support.s3 import MIB, NO_RETRIES, generate_bytes, read_object

# Larger than the socket buffers, so that a client that does not read stalls its download.
LARGE_DATA = generate_bytes(16 * MIB)
CHUNK = generate_bytes(256 << 10)
# Five times the 7 uploads that fit in memory and the 256 that may wait.
REQUEST_COUNT = 5 * (7 + 256)
# Serving all of them at once would take over 700 MiB.
MAX_MEMORY_GROWTH = 192 * MIB


@pytest.fixture(scope="module")
def cluster(start_small_cluster, request):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    options = ["--cache-size", "0", "--profile", getattr(request, "param", "small")]
    with start_small_cluster(
        *options, CLAST_READ_MEMORY="28MiB", CLAST_WRITE_MEMORY="4MiB", CLAST_SPOOL_SIZE="2MiB"
    ) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def check_memory_bound(cluster):
    process_directory = Path(f"/proc/{cluster.description['gateways'][0]['pid']}")

    def read_peak_memory() -> int:
        return (
            int(re.search(r"VmHWM:\s*(\d+)", (process_directory / "status").read_text())[1]) << 10
        )

    initial_peak = read_peak_memory()
    yield
    assert read_peak_memory() - initial_peak < MAX_MEMORY_GROWTH


@pytest.fixture
def other_user(cluster, bucket):
    return cluster.create_client(config=NO_RETRIES, **cluster.create_key("--read-write", bucket))


def has_response(connection) -> bool:
    poller = select.poll()
    poller.register(connection.sock, select.POLLIN)
    return bool(poller.poll(0))


@pytest.mark.parametrize("cluster", ["4,3,3,3,1MiB"], indirect=True)
def test_stalled_downloads_do_not_block_their_key_and_can_resume(cluster, bucket, object_url):
    client = cluster.create_client(config=NO_RETRIES)
    client.put_object(Bucket=bucket, Key="key", Body=LARGE_DATA)
    eviction_count = read_counter(cluster, "read_evictions")
    # A stalled download holds the unsent rest of its 1 MiB chunk. With starts spread over a chunk,
    # these need about 11 MiB wherever their sockets fill, and their key may hold 6 MiB.
    stalled = {}
    for offset in (index * MIB // 22 for index in range(22)):
        request = SignedRequest(cluster, "GET", object_url, {"Range": f"bytes={offset}-"})
        stalled[offset] = request.begin().getresponse()
    assert {response.status for response in stalled.values()} == {206}
    assert read_object(client, bucket, "key") == LARGE_DATA
    assert read_counter(cluster, "read_evictions") > eviction_count
    assert all(response.read() == LARGE_DATA[offset:] for offset, response in stalled.items())


def test_excess_uploads_get_slow_down_and_spare_other_keys(cluster, bucket, object_url, other_user):
    request = SignedRequest(cluster, "PUT", object_url)
    connections = [request.begin(len(CHUNK), CHUNK[:1]) for _ in range(REQUEST_COUNT)]
    other_user.put_object(Bucket=bucket, Key="other", Body=CHUNK)

    # The first request is admitted, whatever happens to the others.
    connections[0].send(CHUNK[1:])
    assert receive_response(connections[0]).status == 200
    assert read_object(other_user, bucket, "key") == CHUNK
    answered = [connection for connection in connections[1:] if has_response(connection)]
    assert len(answered) > REQUEST_COUNT // 2
    assert {get_error(receive_response(connection)) for connection in answered} == {
        (503, "SlowDown")
    }
    for connection in connections:
        connection.close()


def test_stalled_uploads_hold_no_memory_and_cannot_exceed_the_spool(cluster, bucket, object_url):
    # Seven of these prefixes fit in the spool, and three of the stripes in memory.
    data, prefix_length = 2 * CHUNK, len(CHUNK) + 1
    request = SignedRequest(cluster, "PUT", object_url)
    connections = [request.begin(len(data), data[:prefix_length]) for _ in range(16)]
    wait_until(lambda: any(map(has_response, connections)), "a stalled upload is refused")
    assert read_metric(cluster, "spooled_bytes") == 7 * prefix_length

    client = cluster.create_client(config=NO_RETRIES)
    client.put_object(Bucket=bucket, Key="fast", Body=LARGE_DATA[: 2 * MIB])
    stripes = cluster.get_report("stat", f"s3://{bucket}/fast")["stripes"]
    assert [stripe["depth"] for stripe in stripes] == [2] * 4

    refused = [connection for connection in connections if has_response(connection)]
    resumed = [connection for connection in connections if connection not in refused]
    for connection in resumed:
        connection.send(data[prefix_length:])
    assert {get_error(receive_response(connection)) for connection in refused} == {
        (503, "SlowDown")
    }
    assert [receive_response(connection).status for connection in resumed].count(200) >= 7
    assert read_object(client, bucket, "key") == data
    assert read_metric(cluster, "spooled_bytes") == 0


def test_excess_downloads_get_slow_down_and_spare_other_keys(
    cluster, bucket, object_url, other_user
):
    other_user.put_object(Bucket=bucket, Key="key", Body=LARGE_DATA)
    request = SignedRequest(cluster, "GET", object_url)
    connections = [request.begin() for _ in range(REQUEST_COUNT)]
    assert read_object(other_user, bucket, "key") == LARGE_DATA

    responses = [connection.getresponse() for connection in connections]
    admitted = [response for response in responses if response.status == 200]
    refused = [response for response in responses if response.status != 200]
    assert len(refused) > REQUEST_COUNT // 2
    assert all(response.status == 503 and b"SlowDown" in response.read() for response in refused)
    for response in refused:
        delay_ms = int(response.headers["x-amz-retry-after"])
        assert 1000 <= delay_ms <= 1000 * int(response.headers["Retry-After"]) <= 5000
    assert admitted[0].read() == LARGE_DATA
    for connection in connections:
        connection.close()


def test_parallel_downloads_with_default_retries_all_finish(cluster, client, bucket):
    """The send buffers suffice for 24 of the 100 requests."""
    data = LARGE_DATA[: 9 * MIB]
    client.put_object(Bucket=bucket, Key="key", Body=data)

    def download_file(client) -> bool:
        client.download_fileobj(bucket, "key", output := BytesIO())
        return output.getvalue() == data

    with ThreadPoolExecutor(50) as executor:
        assert all(executor.map(download_file, [cluster.create_client() for _ in range(50)]))
