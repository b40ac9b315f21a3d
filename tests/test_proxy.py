"""S3 and FDSN behind nginx, with the shipped configuration and with nginx's own Host header."""

import signal
import socket
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from http.client import HTTPSConnection
from pathlib import Path

import numpy as np
import pytest
import requests
from pymseed import DataEncoding
from requests.auth import HTTPDigestAuth

from support.cluster import (
    COMMAND_TIMEOUT_SECONDS,
    REPOSITORY_ROOT,
    iterate_free_addresses,
    wait_until,
)
from support.processes import stop_process
from support.s3 import MIB, NO_RETRIES, Upload, expect_error, generate_bytes, read_object
from support.waveforms import ALL_TIMES, Archive, generate_samples

TOOL_DIRECTORY = REPOSITORY_ROOT / ".tools"


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster(node_count=9, CLAST_TRUSTED_PROXIES="127.0.0.1") as cluster:
        yield cluster


def write_configuration(cluster, directory: Path, address: str, omitted_line: str | None) -> None:
    server = (REPOSITORY_ROOT / "deploy/nginx/clast.conf").read_text()
    replacements = {omitted_line: ""} if omitted_line else {}
    replacements |= {"listen 443": f"listen {address}", "/etc/clast": str(directory)}
    for index, gateway in enumerate(cluster.description["gateways"]):
        replacements[f"10.1.0.{100 + index}:9000"] = gateway["endpoint"].removeprefix("http://")
    for original, replacement in replacements.items():
        assert original in server
        server = server.replace(original, replacement)
    assert "server 10." not in server
    modules = ["client_body", "fastcgi", "proxy", "scgi", "uwsgi"]
    paths = "".join(f"{module}_temp_path {directory / module};" for module in modules)
    # Without a master process nginx keeps its user, but it looks up the default one.
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; user root; pid {directory}/nginx.pid; events {{}}"
        f"http {{ access_log off; {paths}\n{server} }}"
    )


@contextmanager
def start_nginx(cluster, directory: Path, omitted_line: str | None = None) -> Iterator[dict]:
    """Yield the overrides for `create_client` that select the proxy."""
    address = next(iterate_free_addresses())
    host, port = address.split(":")
    options = "req -x509 -newkey rsa:2048 -nodes -keyout privkey.pem -out fullchain.pem"
    options += f" -subj /CN=proxy -addext subjectAltName=IP:{host}"
    command = [TOOL_DIRECTORY / "bin/openssl", *options.split()]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)
    write_configuration(cluster, directory, address, omitted_line)

    def is_listening() -> bool:
        assert process.poll() is None, "nginx has exited"
        with socket.socket() as connection:
            return connection.connect_ex((host, int(port))) == 0

    command = [TOOL_DIRECTORY / "sbin/nginx", "-e", "stderr", "-c", directory / "nginx.conf"]
    with subprocess.Popen(command) as process, pytest.MonkeyPatch.context() as patch:
        patch.setenv("no_proxy", "*")
        try:
            wait_until(is_listening, "nginx listens")
            yield {"endpoint_url": f"https://{address}", "verify": f"{directory}/fullchain.pem"}
        finally:
            process.terminate()


def test_shipped_configuration_passes_signed_requests(cluster, bucket, tmp_path):
    with start_nginx(cluster, tmp_path) as proxy:
        client, data = cluster.create_client(config=NO_RETRIES, **proxy), generate_bytes(2 * MIB)
        options = {"verify": proxy["verify"], "timeout": COMMAND_TIMEOUT_SECONDS}
        fields = {"Metadata": {"sample_rate": "100", "a.b": "c"}, "ContentDisposition": "x" * 8000}
        for key in ["plain", "a//séisme +&=%20;#?"]:
            target = {"Bucket": bucket, "Key": key}
            client.put_object(**target, Body=data, **fields)
            assert fields.items() <= client.head_object(**target).items()
            url = client.generate_presigned_url("get_object", target)
            assert requests.get(url, **options).content == data
        upload = Upload(client, bucket, "multipart")
        upload.complete(upload.upload_parts([data]))
        assert read_object(client, bucket, "multipart", Range="bytes=5-9") == data[5:10]

        archive = Archive(cluster, "10")
        records = archive.pack_records(0, generate_samples(100))
        archive.store_file("day", records)
        url = f"{proxy['endpoint_url']}/fdsnws/dataselect/1/queryauth"
        auth = HTTPDigestAuth(*archive.credentials)
        response = requests.get(url, {"net": "10"} | ALL_TIMES, auth=auth, **options)
        assert response.content == b"".join(records)


def test_rolling_restart_of_the_gateways_fails_no_request(cluster, bucket, tmp_path):
    """nginx avoids a gateway for 10 s after a refused connection, which outlasts its restart."""
    with start_nginx(cluster, tmp_path) as proxy:
        client = cluster.create_client(config=NO_RETRIES, **proxy)
        for gateway in cluster.description["gateways"]:
            stop_process(cluster, gateway["name"], signal.SIGTERM)
            try:
                for _ in range(4):
                    client.head_bucket(Bucket=bucket)
            finally:
                cluster.run_dev_command("start", gateway["name"])


def test_refusal_without_a_gateway_says_how_long_to_wait(cluster, tmp_path):
    names = [gateway["name"] for gateway in cluster.description["gateways"]]
    with start_nginx(cluster, tmp_path) as proxy:
        cluster.run_dev_command("kill", *names)
        try:
            response = requests.put(
                proxy["endpoint_url"],
                b"data",
                verify=proxy["verify"],
                timeout=COMMAND_TIMEOUT_SECONDS,
            )
        finally:
            cluster.run_dev_command("start", *names)
    assert (response.status_code, response.headers["x-amz-retry-after"]) == (503, "5000")


def test_stalled_anonymous_downloads_delay_only_their_own_address(cluster, tmp_path):
    """Each holds 12 MiB of the 1,536 that a gateway has for large queries."""
    archive = Archive(cluster, "SD", "stalled")
    cluster.get_report("bucket", "anonymous-read", archive.bucket, "on")
    samples = np.zeros(3 * MIB, dtype=np.float64)
    records = archive.pack_records(0, samples, encoding=DataEncoding.FLOAT64, reclen=4096)
    archive.store_file("day", records)
    path = "/fdsnws/buckets/stalled/fdsnws/dataselect/1/query?start=2024-01-01&end=2025-01-01"
    with (
        start_nginx(cluster, tmp_path, "server 10.1.0.101:9000;") as proxy,
        ExitStack() as stack,
    ):
        context = ssl.create_default_context(cafile=proxy["verify"])

        def start_download(address: str, forged_address: str) -> HTTPSConnection:
            connection = HTTPSConnection(
                proxy["endpoint_url"].removeprefix("https://"),
                timeout=COMMAND_TIMEOUT_SECONDS,
                source_address=(address, 0),
                context=context,
            )
            stack.callback(connection.close)
            connection.request("GET", path, headers={"X-Forwarded-For": forged_address})
            return connection

        stalled = [start_download("127.0.0.2", f"10.0.0.{index}") for index in range(140)]
        assert stalled[0].getresponse().status == 200
        assert start_download("127.0.0.3", "127.0.0.2").getresponse().read() == b"".join(records)


def test_signature_error_names_the_replaced_host(cluster, bucket, tmp_path):
    with (
        start_nginx(cluster, tmp_path, "proxy_set_header Host $http_host;") as proxy,
        expect_error(403, "SignatureDoesNotMatch", 'Host "clast_gateways".*proxy_set_header Host'),
    ):
        cluster.create_client(**proxy).list_objects_v2(Bucket=bucket)
