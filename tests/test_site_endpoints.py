"""Layout requests, and the clients that read each range from the site that stores it."""

import json
import re
import select
import socket
from contextlib import ExitStack, suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer
from threading import Event, Thread
from urllib.parse import urlsplit

import pytest
import requests

from clastfs import ClastFileSystem
from support.clients import get_storage_options
from support.cluster import COMMAND_TIMEOUT_SECONDS, wait_until
from support.s3 import MIB, generate_bytes

SITES = ["site-0", "site-1", "site-2"]
BUCKET, KEY = "layouts", "das é+.h5"
CONTENT = generate_bytes(24 * MIB)


class Relay(ThreadingTCPServer):
    """The endpoint of one site. Its `mode` is "forward", "close", "truncate" or "hang"."""

    daemon_threads = True

    def __init__(self):
        super().__init__(("127.0.0.1", 0), RelayHandler)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.upstream_address, self.mode, self.response_lengths = None, "forward", []
        self.first_ranges, self.stop_event = set(), Event()
        Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self):
        self.stop_event.set()
        self.shutdown()
        super().server_close()


class RelayHandler(BaseRequestHandler):
    def handle(self):
        relay, mode = self.server, self.server.mode
        request = self.request.recv(4096, socket.MSG_PEEK)
        relay.first_ranges.update(re.findall(rb"bytes=\S+", request))
        if mode == "hang":
            relay.stop_event.wait()
        if mode in ("close", "hang"):
            return
        with socket.create_connection(relay.upstream_address) as gateway, suppress(OSError):
            peers = {gateway: self.request, self.request: gateway}
            while data := (source := select.select(peers, [], [])[0][0]).recv(2048):
                if source is gateway:
                    relay.response_lengths.append(len(data))
                peers[source].sendall(data)
                if source is gateway and mode == "truncate":
                    return


@pytest.fixture(scope="module")
def all_relays():
    with ExitStack() as stack:
        yield {site: stack.enter_context(Relay()) for site in SITES}


@pytest.fixture(scope="module")
def cluster(start_small_cluster, all_relays):
    endpoints = ",".join(f"{site}={relay.url}" for site, relay in all_relays.items())
    with start_small_cluster("--gateways=3", CLAST_SITE_ENDPOINTS=endpoints) as cluster:
        cluster.wait_for_latest_format()
        for gateway in cluster.description["gateways"]:
            url = urlsplit(gateway["endpoint"])
            all_relays[gateway["site"]].upstream_address = (url.hostname, url.port)
        client = cluster.create_client()
        client.create_bucket(Bucket=BUCKET)
        client.put_object(Bucket=BUCKET, Key=KEY, Body=CONTENT)
        cluster.get_report("bucket", "anonymous-read", BUCKET, "on")
        yield cluster


@pytest.fixture
def relays(all_relays):
    for relay in all_relays.values():
        relay.mode, relay.response_lengths, relay.first_ranges = "forward", [], set()
    return all_relays


def request_layout(cluster, bucket: str = BUCKET, key: str = KEY) -> requests.Response:
    url = f"{cluster.endpoint}/{bucket}/{requests.utils.quote(key)}?layout"
    return requests.get(url, timeout=COMMAND_TIMEOUT_SECONDS)


def download_with_command(cluster, tmp_path) -> bytes:
    cluster.get_report("get", f"s3://{BUCKET}/{KEY}", tmp_path / "file")
    return (tmp_path / "file").read_bytes()


def download_with_package(cluster, tmp_path) -> bytes:
    return ClastFileSystem(**get_storage_options(cluster)).cat_file(f"clast://{BUCKET}/{KEY}")


DOWNLOADS = pytest.mark.parametrize("download", [download_with_command, download_with_package])


def test_each_range_is_stored_in_its_site(cluster, relays):
    layout = request_layout(cluster).json()
    assert layout["endpoints"] == {site: [relay.url] for site, relay in relays.items()}
    ends = [entry["end"] for entry in layout["ranges"]]
    assert [entry["start"] for entry in layout["ranges"]] == [0, *ends[:-1]]
    assert ends[-1] == layout["size"] == len(CONTENT)
    slot_contents = {
        site: b"".join(
            path.read_bytes()
            for node in cluster.description["nodes"]
            if node["site"] == site
            for path in cluster.directory.glob(f"data/{node['name']}/volumes/*.slot")
        )
        for site in SITES
    }
    for entry in layout["ranges"]:
        for offset in (entry["start"], entry["end"] - 32):
            sample = CONTENT[offset : offset + 32]
            assert [site for site in SITES if sample in slot_contents[site]] == [entry["site"]]


def test_layout_needs_the_permission_of_a_read(cluster, client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=b"")
    assert request_layout(cluster, bucket, "key").status_code == 403
    cluster.get_report("bucket", "anonymous-read", bucket, "on")
    assert request_layout(cluster, bucket, "key").json()["ranges"] == []
    assert request_layout(cluster, bucket, "absent").status_code == 404
    cluster.get_report("withdraw", f"s3://{bucket}/key", "--reason", "test")
    assert request_layout(cluster, bucket, "key").status_code == 403


@DOWNLOADS
def test_each_site_sends_its_own_ranges(cluster, relays, tmp_path, download):
    assert download(cluster, tmp_path) == CONTENT
    ranges = request_layout(cluster).json()["ranges"]
    for site, relay in relays.items():
        lengths = [entry["end"] - entry["start"] for entry in ranges if entry["site"] == site]
        header_length = sum(relay.response_lengths) - sum(lengths)
        assert 0 <= header_length <= 1000 * len(lengths)


@DOWNLOADS
@pytest.mark.parametrize("mode", ["close", "truncate", "hang"])
def test_configured_endpoint_replaces_failed_sites(cluster, relays, tmp_path, download, mode):
    for relay in relays.values():
        relay.mode = mode
    assert download(cluster, tmp_path) == CONTENT
    # A failed endpoint gets no further request, so only those in flight have reached it.
    range_count = sum(len(relay.first_ranges) for relay in relays.values())
    assert 0 < range_count < len(request_layout(cluster).json()["ranges"])


def test_anonymous_reader_uses_the_sites(cluster, relays):
    file_system = ClastFileSystem(endpoint_url=cluster.endpoint, anon=True)
    assert file_system.cat_file(f"{BUCKET}/{KEY}", -MIB) == CONTENT[-MIB:]
    assert sum(sum(relay.response_lengths) for relay in relays.values()) > MIB


@pytest.mark.parametrize("options", [[], ["--layouts=cached"], ["--layouts=uncached"]])
def test_bench_uses_the_sites_only_on_request(cluster, relays, options):
    dataset = ["--object-count=2", "--object-size=8MiB", "--read-size=1MiB", "--unaligned"]
    load = ["--duration=1s", "--warmup=0s", "--concurrency=2"]
    report = cluster.get_report("bench", *dataset, *load, *options)
    read_count = report["reads"]["success_count"]
    assert read_count > 0 == report["wrong_bytes"], json.dumps(report)
    routed_length = sum(sum(relay.response_lengths) for relay in relays.values())
    assert routed_length >= read_count * MIB if options else routed_length == 0


def test_site_without_a_running_gateway_is_omitted(cluster):
    cluster.run_dev_command("kill", "gateway-1")
    wait_until(lambda: "site-1" not in request_layout(cluster).text, "the site is omitted")
    assert request_layout(cluster).json()["endpoints"].keys() == {"site-0", "site-2"}
    cluster.run_dev_command("up")
    wait_until(lambda: "site-1" in request_layout(cluster).text, "the site is listed again")
