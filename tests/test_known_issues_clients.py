"""Open bugs of the HTTP server and the command line. Each test states the correct behaviour."""

import ssl
import subprocess
import threading
import time
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import urlsplit

import pytest
import requests
from obspy import UTCDateTime

from support.cluster import REPOSITORY_ROOT, wait_until
from support.known_issues import check_behavior, known_issue
from support.raw_http import REQUEST_TIMEOUT_SECONDS
from support.s3 import MIB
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


def test_late_conversion_failure_names_its_station(cluster, tmp_path):
    """Version 2 has no room for a station code of six characters."""
    archive, samples = Archive(cluster, "XB", "conversion"), generate_samples(3 * MIB)
    archive.store_file("first", archive.pack_records(0, samples, "AAA..HHZ", reclen=4096))
    archive.store_file("last", archive.pack_records(0, samples[:9], "ZZZZZZ..HHZ", formatversion=3))

    def get_error_text(codes: str) -> str:
        arguments = [codes, "2024-03-01", "2024-03-02", tmp_path / "output"]
        result = cluster.run_command("waveform", "get", "--bucket", archive.bucket, *arguments)
        assert result.returncode != 0
        return result.stderr

    assert "ZZZZZZ" in get_error_text("XB.Z*.*.*")
    error_text = get_error_text("XB.*.*.*")
    check_behavior("ZZZZZZ" in error_text, error_text)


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


def test_put_excludes_a_source_file_that_matches(cluster, client, bucket, tmp_path):
    for name in ["day.mseed", "day.partial"]:
        (tmp_path / name).write_text(name)
        cluster.run_command("put", tmp_path / name, f"s3://{bucket}/", "--exclude", "*.partial")
    keys = [entry["Key"] for entry in client.list_objects_v2(Bucket=bucket)["Contents"]]
    assert "day.mseed" in keys
    check_behavior("day.partial" not in keys, keys)


class EmptyListingHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        body = b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_ca_bundle_accepts_a_self_signed_server_certificate(clast_binary, tmp_path):
    """`openssl req -x509` sets CA:TRUE by default."""

    def list_keys(basic_constraints: str) -> subprocess.CompletedProcess:
        options = "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem"
        options += " -subj /CN=server -addext subjectAltName=IP:127.0.0.1"
        options += f" -addext basicConstraints=critical,{basic_constraints}"
        command = [REPOSITORY_ROOT / ".tools/bin/openssl", *options.split()]
        subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(tmp_path / "certificate.pem", tmp_path / "key.pem")
        with HTTPServer(("127.0.0.1", 0), EmptyListingHandler) as server:
            server.socket = context.wrap_socket(server.socket, server_side=True)
            threading.Thread(target=server.serve_forever).start()
            command = [
                clast_binary,
                "ls",
                "s3://archive",
                "--ca-bundle",
                tmp_path / "certificate.pem",
            ]
            command += ["--endpoint", f"https://127.0.0.1:{server.server_port}"]
            environment = {
                "AWS_ACCESS_KEY_ID": "test",
                "AWS_SECRET_ACCESS_KEY": "test",
                "AWS_EC2_METADATA_DISABLED": "true",
            }
            try:
                return subprocess.run(
                    command,
                    env=environment,
                    capture_output=True,
                    text=True,
                    timeout=REQUEST_TIMEOUT_SECONDS,
                )
            finally:
                server.shutdown()

    result = list_keys("CA:FALSE")
    assert result.returncode == 0, result.stderr
    result = list_keys("CA:TRUE")
    check_behavior(result.returncode == 0, result.stderr)
