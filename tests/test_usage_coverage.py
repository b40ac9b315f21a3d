"""Usage includes signed time queries, and the requests around a restart of their gateway."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
from urllib3.exceptions import HTTPError

from support.cluster import wait_until
from support.processes import stop_process
from support.raw_http import SignedRequest
from support.s3 import MIB
from support.waveforms import MIDNIGHT, Archive, generate_samples


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster(node_count=9) as cluster:
        yield cluster


def sum_usage(cluster, bucket: str) -> int:
    rows = cluster.get_report("usage", "--from", "2020-01-01")
    return sum(row["read_bytes"] for row in rows if row["bucket"] == bucket)


def restart_gateway(cluster) -> None:
    stop_process(cluster, "gateway-0", signal.SIGTERM)
    cluster.run_dev_command("start", "gateway-0")


def test_waveform_get_is_counted(cluster, tmp_path):
    archive, path = Archive(cluster, "10"), tmp_path / "window"
    archive.store_file("day", archive.pack_records(0, generate_samples(1000)))
    cluster.get_report("waveform", "get", "10.STA..HHZ", str(MIDNIGHT), str(MIDNIGHT + 100), path)
    restart_gateway(cluster)
    assert sum_usage(cluster, archive.bucket) == path.stat().st_size > 0


def test_requests_to_a_starting_gateway_are_counted(cluster, client, bucket, object_url):
    client.put_object(Bucket=bucket, Key="key", Body=bytes(1000))
    request, sizes, is_finished = SignedRequest(cluster, "GET", object_url), [], threading.Event()

    def read_repeatedly() -> None:
        while not is_finished.wait(0.005):
            with suppress(HTTPError):
                if (response := request.send()).status == 200:
                    sizes.append(len(response.data))

    stop_process(cluster, "gateway-0", signal.SIGTERM)
    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(read_repeatedly) for _ in range(3)]
        try:
            cluster.run_dev_command("start", "gateway-0")
            wait_until(lambda: sizes != [], "a read has succeeded")
        finally:
            is_finished.set()
    for reader in readers:
        reader.result()
    restart_gateway(cluster)
    assert sum_usage(cluster, bucket) >= sum(sizes)


def test_download_that_outlasts_the_shutdown_is_counted(cluster, client, bucket, object_url):
    client.put_object(Bucket=bucket, Key="key", Body=bytes(16 * MIB))
    with closing(SignedRequest(cluster, "GET", object_url).begin()) as connection:
        response = connection.getresponse()
        assert len(response.read(1000)) == 1000
        restart_gateway(cluster)
    assert sum_usage(cluster, bucket) >= 1000
