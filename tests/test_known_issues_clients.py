"""Open bugs of the HTTP server and the command line. Each test states the correct behaviour."""

import time
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest
import requests
from obspy import UTCDateTime

from support.cluster import wait_until
from support.known_issues import check_behavior, known_issue
from support.raw_http import REQUEST_TIMEOUT_SECONDS
from support.waveforms import MIDNIGHT, Archive, generate_samples

pytestmark = known_issue

MAX_CONNECTION_COUNT = 20
AUTHENTICATED_QUERY_PATH = "dataselect/1/queryauth"


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    limits = {"CLAST_MAX_CONNECTIONS": str(MAX_CONNECTION_COUNT), "CLAST_CLIENT_TIMEOUT": "1h"}
    with start_small_cluster("--repair-delay=1h", node_count=9, **limits) as cluster:
        yield cluster


def connect_from(source_host: str, endpoint: str) -> HTTPConnection:
    address = urlsplit(endpoint).netloc
    return HTTPConnection(address, timeout=REQUEST_TIMEOUT_SECONDS, source_address=(source_host, 0))


def test_digest_is_refused_with_another_body(cluster):
    archive = Archive(cluster, "XA", "digest")
    for station in ["ONE", "TWO"]:
        records = archive.pack_records(0, generate_samples(100), f"{station}..HHZ")
        archive.store_file(station, records)
    line = f"XA {{}} -- HHZ {MIDNIGHT} {MIDNIGHT + 60}"
    response = archive.send_request(AUTHENTICATED_QUERY_PATH, data=line.format("ONE"))
    assert response.status_code == 200

    headers = {"Authorization": response.request.headers["Authorization"]}
    replay = requests.post(
        response.url, line.format("TWO"), headers=headers, timeout=REQUEST_TIMEOUT_SECONDS
    )
    assert replay.status_code in (200, 401)
    check_behavior(replay.status_code == 401, "the replay has read another private station")


def test_idle_connections_of_one_address_leave_room_for_another(cluster):
    """No other test uses this endpoint, so none of its connections closes meanwhile."""
    endpoint = cluster.description["gateways"][1]["admin_endpoint"]
    with ExitStack() as stack:

        def is_connection_served(source_host: str) -> bool:
            connection = stack.enter_context(closing(connect_from(source_host, endpoint)))
            connection.request("GET", "/metrics")
            response = connection.getresponse()
            response.read()
            assert response.status in (200, 503)
            return response.status == 200

        assert is_connection_served("127.0.0.1")
        for _ in range(MAX_CONNECTION_COUNT):
            is_connection_served("127.0.0.1")
        check_behavior(is_connection_served("127.0.0.2"), "the other address got 503")


def test_slow_body_is_received_after_a_digest_challenge(cluster):
    """Python's urllib, which ObsPy uses, sends the whole body before it reads the 401."""
    piece, piece_count = b"\n" * (16 << 10), 250
    with closing(connect_from("127.0.0.1", cluster.endpoint)) as connection:
        headers = {"Content-Length": str(piece_count * len(piece))}
        connection.request("POST", f"/fdsnws/{AUTHENTICATED_QUERY_PATH}", b"", headers)
        for index in range(piece_count):
            try:
                connection.send(piece)
            except ConnectionError as error:
                check_behavior(False, f"{error!r} after {index} of {piece_count} pieces")
            time.sleep(0.25)
        assert connection.getresponse().status == 401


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
