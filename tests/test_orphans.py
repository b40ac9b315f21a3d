"""The stripes that a killed gateway leaves in volumes which it has already sealed."""

from contextlib import closing

import pytest

from support.cluster import wait_until
from support.raw_http import SignedRequest, read_counter
from support.s3 import MIB, generate_bytes

STRIPE_SIZE = 2 * MIB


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
        assert len(list_unmarked_volumes()) > 1
        cluster.run_dev_command("kill", "gateway-0")
    cluster.run_dev_command("start", "gateway-0")
    wait_until(lambda: not list_unmarked_volumes(), "every volume has a mark")
