"""Open bugs that need a failed node, link or gateway. Each test states the correct behaviour."""

import os
import signal
import time

import pytest

from support.cluster import wait_until
from support.known_issues import check_behavior, known_issue
from support.monitoring import fetch_metrics, sum_series
from support.processes import get_pid, list_followers
from support.raw_http import SignedRequest

pytestmark = known_issue

# The `LISTING_TIMEOUT` of the history check.
LISTING_TIMEOUT_SECONDS = 4


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    options = ["--catalog-shards=1", "--cache-size=0", "--repair-delay=1h"]
    with start_small_cluster(*options, "--voter-replacement-delay=1h") as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        yield cluster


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
