"""Open bugs that waste memory or disk space. Each test states the correct behaviour."""

import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from support.cluster import wait_until
from support.known_issues import check_behavior, known_issue
from support.processes import get_pid
from support.raw_http import SignedRequest, read_counter
from support.s3 import MIB, Upload, generate_bytes

pytestmark = known_issue

STRIPE_SIZE = 2 * MIB
LISTING_COUNT = 64
# What docs/s3.md allows outside the budgets.
SHARED_BUFFER_BYTES, CONNECTION_BYTES = 128 * MIB, 2 * MIB


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    """The third stripe fills a volume."""
    options = ["--volume-size=5MiB", "--cache-size=0", "--repair-delay=1h"]
    with start_small_cluster(*options, node_count=9, CLAST_CLIENT_TIMEOUT="1h") as cluster:
        yield cluster


def test_every_stripe_of_a_killed_gateway_is_marked(cluster, object_url):
    def list_unmarked_volumes() -> list[int]:
        return [
            volume["id"]
            for volume in cluster.get_report("volume", "list")
            if volume["committed_length"] >= STRIPE_SIZE // 4 and not volume["unreferenced"]
        ]

    with closing(SignedRequest(cluster, "PUT", object_url).begin(64 * MIB)) as connection:
        for count in range(1, 5):
            connection.send(generate_bytes(STRIPE_SIZE, count))
            wait_until(
                lambda count=count: read_counter(cluster, "written_bytes") >= count * STRIPE_SIZE,
                f"{count} stripes are stored",
            )
        volume_count = len(list_unmarked_volumes())
        assert volume_count > 1
        cluster.run_dev_command("kill", "gateway-0")
    cluster.run_dev_command("start", "gateway-0")
    wait_until(lambda: len(list_unmarked_volumes()) < volume_count, "the search has marked stripes")
    volume_ids = list_unmarked_volumes()
    check_behavior(not volume_ids, f"the volumes {volume_ids} have no mark")


def test_unread_listings_stay_within_the_documented_memory(cluster, client, bucket):
    """XML needs six bytes for an apostrophe, so a page has 6 MB."""
    keys = [f"{index:03}" + "'" * 1020 for index in range(1000)]
    with ThreadPoolExecutor(10) as executor:
        list(executor.map(lambda key: Upload(client, bucket, key), keys))
    status_path = Path(f"/proc/{get_pid(cluster, 'gateway-1')}/status")

    def read_resident_bytes() -> int:
        return int(re.search(r"VmRSS:\s+(\d+)", status_path.read_text())[1]) << 10

    url = f"{cluster.description['gateways'][1]['endpoint']}/{bucket}?uploads"
    initial_bytes = read_resident_bytes()
    with ExitStack() as stack:
        responses = []

        def open_listings() -> bool:
            """Repeat the listings that failed for another reason than a full budget."""
            request, count = SignedRequest(cluster, "GET", url), LISTING_COUNT - len(responses)
            connections = [stack.enter_context(closing(request.begin())) for _ in range(count)]
            for connection in connections:
                response = stack.enter_context(connection.getresponse())
                if response.status == 200 or b"SlowDown" in response.read():
                    responses.append(response)
            return len(responses) == LISTING_COUNT

        wait_until(open_listings, "every listing is answered")
        growth = read_resident_bytes() - initial_bytes
    max_growth = SHARED_BUFFER_BYTES + LISTING_COUNT * CONNECTION_BYTES
    check_behavior(growth <= max_growth, f"{growth // MIB} MiB instead of {max_growth // MIB} MiB")
