"""The limits on connections and on slow clients."""

import socket
import time
from contextlib import ExitStack, closing
from http.client import IncompleteRead
from urllib.parse import urlsplit

import pytest

from support.cluster import wait_until
from support.raw_http import REQUEST_TIMEOUT_SECONDS, SignedRequest, get_error, receive_response
from support.s3 import MIB, NO_RETRIES, assert_bucket_is_empty

CLIENT_TIMEOUT_SECONDS = 3
MAX_CONNECTION_COUNT = 20


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster(
        CLAST_CLIENT_TIMEOUT=f"{CLIENT_TIMEOUT_SECONDS}s",
        CLAST_MAX_CONNECTIONS=str(MAX_CONNECTION_COUNT),
    ) as cluster:
        yield cluster


def open_socket(cluster) -> socket.socket:
    url = urlsplit(cluster.endpoint)
    return socket.create_connection((url.hostname, url.port), REQUEST_TIMEOUT_SECONDS)


def test_incomplete_headers_and_bodies_time_out(cluster, client, bucket, object_url):
    connections = [
        SignedRequest(cluster, method, url).begin(1000, b"<")
        for method, url in [
            ("PUT", object_url),
            ("POST", f"{object_url}?uploadId=1"),
            ("PUT", f"{cluster.endpoint}/{bucket}"),
        ]
    ]
    with open_socket(cluster) as idle_socket, open_socket(cluster) as slow_socket:
        slow_socket.sendall(b"GET / HTTP/1.1\r\nHost: ")
        assert idle_socket.recv(1) == slow_socket.recv(1) == b""
    for connection in connections:
        assert get_error(receive_response(connection)) == (400, "RequestTimeout")
    assert_bucket_is_empty(client, bucket)


def test_download_that_is_not_read_is_closed(cluster, client, bucket, object_url):
    client.put_object(Bucket=bucket, Key="key", Body=bytes(16 * MIB))
    response = SignedRequest(cluster, "GET", object_url).begin().getresponse()
    # Reading is the only way to see the closure, and would restart the timeout.
    time.sleep(3 * CLIENT_TIMEOUT_SECONDS)
    with pytest.raises((ConnectionResetError, IncompleteRead)):
        response.read()


def test_connections_of_one_key_do_not_exclude_another_key_at_the_same_address(cluster, bucket):
    other_user = cluster.create_client(config=NO_RETRIES, **cluster.create_key("--read", bucket))
    request = SignedRequest(cluster, "HEAD", f"{cluster.endpoint}/{bucket}")
    with ExitStack() as stack:
        stack.callback(other_user.close)
        for _ in range(2 * MAX_CONNECTION_COUNT):
            connection = stack.enter_context(closing(request.begin()))
            assert connection.getresponse().status == 200
        other_user.head_bucket(Bucket=bucket)


def test_connection_beyond_the_limit_gets_slow_down(cluster):
    request = SignedRequest(cluster, "GET", f"{cluster.endpoint}/")
    with ExitStack() as stack:
        for _ in range(MAX_CONNECTION_COUNT):
            stack.enter_context(open_socket(cluster))
        response = receive_response(request.begin())
    assert get_error(response) == (503, "SlowDown")
    assert f"{MAX_CONNECTION_COUNT} connections" in response.data.decode()
    wait_until(lambda: receive_response(request.begin()).status == 200, "connections are served")
