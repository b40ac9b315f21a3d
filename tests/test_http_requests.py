"""Unusual but valid requests, and clients that replay a request or keep resources."""

import re
import socket
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from pathlib import Path
from threading import Event
from urllib.parse import urlsplit

import pytest
import requests
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from requests.auth import HTTPDigestAuth

from support.cluster import wait_until
from support.processes import get_pid
from support.raw_http import (
    REQUEST_TIMEOUT_SECONDS,
    SignedRequest,
    get_error,
    receive_response,
    send_request,
)
from support.s3 import MIB, Upload, read_object
from support.waveforms import MIDNIGHT, Archive, generate_samples

MAX_CONNECTION_COUNT = 100
AUTHENTICATED_QUERY_PATH = "dataselect/1/queryauth"
LISTING_COUNT = 64
# What docs/s3.md allows for listings, and for a connection.
SHARED_BUFFER_BYTES, CONNECTION_BYTES = 128 * MIB, 2 * MIB


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    limits = {"CLAST_MAX_CONNECTIONS": str(MAX_CONNECTION_COUNT), "CLAST_CLIENT_TIMEOUT": "1h"}
    with start_small_cluster("--repair-delay=1h", node_count=9, **limits) as cluster:
        yield cluster


@pytest.fixture(scope="module", autouse=True)
def slow_challenge(cluster):
    """The future status of a POST whose body takes 62 s, which the other tests overlap."""
    piece, piece_count, stop_event = b"\n" * (64 << 10), 62, Event()

    def send_slowly() -> int:
        with closing(connect_from("127.0.0.1", cluster.endpoint)) as connection:
            headers = {"Content-Length": str(piece_count * len(piece))}
            connection.request("POST", f"/fdsnws/{AUTHENTICATED_QUERY_PATH}", b"", headers)
            for _ in range(piece_count):
                stop_event.wait(1)
                connection.send(piece)
            return connection.getresponse().status

    with ThreadPoolExecutor(1) as executor:
        yield executor.submit(send_slowly)
        stop_event.set()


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
    assert replay.status_code == 401


def test_digest_clients_can_send_different_bodies(cluster):
    """requests reuses its nonce for the second body, so it is challenged again."""
    archive = Archive(cluster, "XC", "clients")
    url = f"{archive.endpoint}/fdsnws/{AUTHENTICATED_QUERY_PATH}"
    authentication, passwords = (
        HTTPDigestAuth(*archive.credentials),
        urllib.request.HTTPPasswordMgr(),
    )
    passwords.add_password("FDSN", url, *archive.credentials)
    opener = urllib.request.build_opener(urllib.request.HTTPDigestAuthHandler(passwords))
    for station in ["ONE", "TWO"]:
        records = archive.pack_records(0, generate_samples(100), f"{station}..HHZ")
        archive.store_file(station, records)
        body, timeout = f"XC {station} -- HHZ {MIDNIGHT} {MIDNIGHT + 60}", REQUEST_TIMEOUT_SECONDS
        expected = requests.post(url, body, auth=authentication, timeout=timeout).content
        assert station.encode() in expected[:20]
        assert opener.open(url, body.encode(), timeout).read() == expected


def test_idle_connections_of_one_address_leave_room_for_another(cluster):
    """No other test uses this endpoint, so none of its connections closes meanwhile."""
    endpoint = cluster.description["gateways"][1]["admin_endpoint"]
    with ExitStack() as stack:

        def is_connection_served(source_host: str) -> bool:
            connection = stack.enter_context(closing(connect_from(source_host, endpoint)))
            connection.request("GET", "/absent")
            response = connection.getresponse()
            response.read()
            assert response.status in (404, 503)
            return response.status == 404

        assert is_connection_served("127.0.0.1")
        for _ in range(MAX_CONNECTION_COUNT):
            is_connection_served("127.0.0.1")
        assert not is_connection_served("127.0.0.1")
        assert is_connection_served("127.0.0.2")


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
        unread_lengths = [response.length for response in responses if response.status == 200]
        assert 0 < sum(unread_lengths) <= SHARED_BUFFER_BYTES * 3 // 4
    max_growth = SHARED_BUFFER_BYTES + LISTING_COUNT * CONNECTION_BYTES
    assert growth <= max_growth
    wait_until(
        lambda: SignedRequest(cluster, "GET", url).send().status == 200, "the budget is free"
    )


def test_lines_of_a_list_header_are_joined(cluster, client, bucket, object_url):
    request = AWSRequest("PUT", object_url, {"x-amz-content-sha256": "UNSIGNED-PAYLOAD"})
    for coding in ["gzip", "br"]:
        request.headers.add_header("Content-Encoding", coding)
    credentials = Credentials(cluster.description["access_key"], cluster.description["secret_key"])
    SigV4Auth(credentials, "s3", cluster.description["region"]).add_auth(request)
    with closing(connect_from("127.0.0.1", object_url)) as connection:
        connection.putrequest("PUT", urlsplit(object_url).path)
        for name, value in [*request.headers.items(), ("Content-Length", "4")]:
            connection.putheader(name, value)
        connection.endheaders(b"data")
        response = connection.getresponse()
        assert response.status == 200, response.read()
    assert client.head_object(Bucket=bucket, Key="key")["ContentEncoding"] == "gzip, br"
    assert read_object(client, bucket, "key") == b"data"


def test_dates_may_have_any_form_that_http_permits(cluster, bucket, object_url):
    assert SignedRequest(cluster, "PUT", object_url, {"Expires": "0"}).send(b"data").status == 200
    response = SignedRequest(cluster, "GET", f"{object_url}?response-expires=-1").send()
    assert (response.data, response.headers["Expires"]) == (b"data", "-1")
    headers = {"If-Modified-Since": "Sunday, 06-Nov-94 08:49:37 GMT"}
    response = SignedRequest(cluster, "GET", object_url, headers).send()
    assert (response.data, response.headers["Expires"]) == (b"data", "0")
    for name, date, expected_status in [
        ("If-Modified-Since", "Sunday, 01-Jan-68 00:00:00 GMT", 304),
        ("If-Modified-Since", "invalid", 200),
        ("If-Unmodified-Since", "Sun Nov  6 08:49:37 1994", 412),
    ]:
        request = SignedRequest(cluster, "HEAD", object_url, {name: date})
        assert request.send().status == expected_status

    assert get_error(send_request("GET", object_url, headers)) == (403, "AccessDenied")
    cluster.get_report("bucket", "anonymous-read", bucket, "on")
    wait_until(lambda: send_request("GET", object_url, headers).data == b"data", "it is public")
    assert send_request("PUT", f"{object_url}2", {"Expires": "0"}).status == 403


def test_empty_upload_to_an_unknown_virtual_host_creates_no_bucket(cluster, client, bucket):
    headers = {"Host": f"{bucket}.s3.example.test"}
    url = f"{cluster.endpoint}/marker"
    response = SignedRequest(
        cluster, "PUT", url, headers | {"x-amz-checksum-crc32": "AAAAAA=="}
    ).send()
    assert get_error(response) == (400, "InvalidRequest")
    assert b"domains" in response.data
    assert "marker" not in [entry["Name"] for entry in client.list_buckets()["Buckets"]]
    # A path-style endpoint may start with the name of a bucket.
    assert SignedRequest(cluster, "PUT", url, headers).send().status == 200


def test_half_closed_connection_gets_its_response(cluster, client, bucket, object_url):
    def send_and_half_close(method: str, body: bytes, content_length: int):
        connection = SignedRequest(cluster, method, object_url).begin(content_length, body)
        connection.sock.shutdown(socket.SHUT_WR)
        return receive_response(connection)

    content = bytes(range(256)) * 20_000
    assert send_and_half_close("PUT", content, len(content) + 1).status == 400
    assert send_and_half_close("GET", b"", 0).status == 404
    assert send_and_half_close("PUT", content, len(content)).status == 200
    assert send_and_half_close("GET", b"", 0).data == content


def test_slow_body_is_received_after_a_digest_challenge(slow_challenge):
    """Python's urllib, which ObsPy uses, sends the whole body before it reads the 401."""
    assert slow_challenge.result() == 401
