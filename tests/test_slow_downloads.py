"""Downloads that are slow, but never stall, leave memory for other reads."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.raw_http import SignedRequest, read_counter
from support.s3 import MIB, NO_RETRIES, generate_bytes

DATA = generate_bytes(48 * MIB)
BLOCK_LENGTH = 64 << 10
BYTES_PER_SECOND = 3 * MIB
DOWNLOAD_COUNT = 5


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    """One key's share of the memory holds three stripes of 32 MiB."""
    with start_small_cluster(
        "--cache-size", "0", node_count=9, profile="4,3,3,3,4MiB", CLAST_READ_MEMORY="448MiB"
    ) as cluster:
        yield cluster


def test_slow_downloads_do_not_exhaust_the_read_memory(cluster, bucket, object_url):
    cluster.create_client(config=NO_RETRIES).put_object(Bucket=bucket, Key="key", Body=DATA)
    statuses = []

    def download_slowly(_) -> bool:
        """Read slowly until every download has its status, and return whether the bytes match."""
        response, blocks = SignedRequest(cluster, "GET", object_url).begin().getresponse(), []
        statuses.append(response.status)
        while len(statuses) < DOWNLOAD_COUNT and (block := response.read(BLOCK_LENGTH)):
            blocks.append(block)
            time.sleep(BLOCK_LENGTH / BYTES_PER_SECOND)
        return b"".join(blocks) + response.read() == DATA

    with ThreadPoolExecutor(DOWNLOAD_COUNT) as executor:
        matches = list(executor.map(download_slowly, range(DOWNLOAD_COUNT)))
    assert statuses == [200] * DOWNLOAD_COUNT
    assert all(matches)
    assert read_counter(cluster, "read_evictions") > 0
