"""Digest clients that cannot repeat a request for a new nonce, and replays of their digests."""

import hashlib
import re
import subprocess

import pytest
import requests

from support.cluster import COMMAND_TIMEOUT_SECONDS
from support.waveforms import generate_samples

QUERY_PATH = "/fdsnws/dataselect/1/queryauth"


@pytest.fixture(autouse=True)
def activate_latest_format(archive):
    archive.cluster.wait_for_latest_format()


def hash_fields(*fields: str) -> str:
    return hashlib.md5(":".join(fields).encode()).hexdigest()


def format_authorization(credentials: tuple[str, str], nonce: str, nonce_count: int) -> str:
    (user, secret), count = credentials, f"{nonce_count:08x}"
    secret_hash, request_hash = hash_fields(user, "FDSN", secret), hash_fields("POST", QUERY_PATH)
    response = hash_fields(secret_hash, nonce, count, "client", "auth", request_hash)
    return (
        f'Digest username="{user}", realm="FDSN", nonce="{nonce}", uri="{QUERY_PATH}", '
        f'qop=auth, nc={count}, cnonce="client", response="{response}"'
    )


@pytest.mark.parametrize("challenged_request", ["get", "empty", "full"])
def test_nonce_serves_other_bodies_but_no_digest_does(archive, challenged_request):
    """The client keeps its first nonce, and its requests alternate between the gateways."""
    bodies, records = {}, {}
    for station in ["ONE", "TWO", "OTHER"]:
        [records[station]] = archive.pack_records(0, generate_samples(100), f"{station}..HHZ")
        archive.store_file(station, [records[station]])
        bodies[station] = f"{archive.network} {station} * * 2024-03-01 2024-03-02"

    def send_request(gateway_index: int, body: str | None, **headers) -> requests.Response:
        url = archive.cluster.description["gateways"][gateway_index]["endpoint"] + QUERY_PATH
        method = "GET" if body is None else "POST"
        return requests.request(
            method, url, data=body, headers=headers, timeout=COMMAND_TIMEOUT_SECONDS
        )

    first_body = {"get": None, "empty": "", "full": bodies["ONE"]}[challenged_request]
    nonce = re.search('nonce="(.*?)"', send_request(0, first_body).headers["WWW-Authenticate"])[1]
    for count, station in enumerate(["ONE", "ONE", "TWO"], 1):
        header = format_authorization(archive.credentials, nonce, count)
        response = send_request(count % 2, bodies[station], authorization=header)
        assert response.content == records[station]
        for gateway_index in range(2):
            replay = send_request(gateway_index, bodies["OTHER"], authorization=header)
            assert replay.status_code == 401

    header = format_authorization(archive.credentials, nonce.replace("-", "-0", 1), 9)
    assert send_request(0, bodies["TWO"], authorization=header).status_code == 401


def test_curl_streams_a_bulk_request_from_a_pipe(archive):
    records = archive.pack_records(0, generate_samples(1000))
    archive.store_file("day", records)
    command = ["curl", "--disable", "--noproxy", "*", "--silent", "--show-error", "--fail"]
    command += ["--digest", "--user", ":".join(archive.credentials)]
    url = f"{archive.endpoint}/fdsnws/dataselect/1/queryauth"

    def run_curl(*body_options: str) -> subprocess.CompletedProcess:
        return subprocess.run(
            [*command, *body_options, url],
            input=f"{archive.network} STA * * 2024-03-01 2024-03-02\n".encode(),
            capture_output=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )

    assert run_curl("--data-binary", "@-").stdout == b"".join(records)
    result = run_curl("--request", "POST", "--upload-file", "-")
    assert result.stdout == b"".join(records), result.stderr
