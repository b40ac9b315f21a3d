"""Open bugs of the HTTP server and the command line. Each test states the correct behaviour."""

import pytest
from obspy import UTCDateTime

from support.cluster import wait_until
from support.known_issues import check_behavior, known_issue
from support.waveforms import Archive, generate_samples

pytestmark = known_issue


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--repair-delay=1h", node_count=9) as cluster:
        yield cluster


def test_answer_for_a_past_time_outlasts_the_mark_of_its_bucket(cluster):
    archive = Archive(cluster, "10")
    archive.store_file("day", archive.pack_records(0, generate_samples(100)))
    wait_until(lambda: archive.query_records().status_code == 200, "the bucket is served")
    past_time = str(UTCDateTime())
    wait_until(lambda: archive.query_records(asof=past_time).status_code == 200, "asof is served")
    cluster.get_report("bucket", "waveforms", archive.bucket, "off")
    wait_until(lambda: archive.query_records().status_code == 204, "the bucket is not served")
    status = archive.query_records(asof=past_time).status_code
    assert status in (200, 204)
    check_behavior(status == 200, "the answer for the same time is now empty")
