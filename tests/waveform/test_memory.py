"""A query's memory does not grow with what its client or its files make of few stored bytes."""

import re
import select
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest
import requests
from pymseed import DataEncoding

from support.cluster import COMMAND_TIMEOUT_SECONDS
from support.s3 import MIB
from support.waveforms import MIDNIGHT, Archive

QUERY_PATH = "/dataselect/1/query"


@pytest.fixture
def cluster(start_small_cluster):
    """A gateway keeps freed memory for a while, which would hide the growth in a later test."""
    with start_small_cluster("--cache-size", "0", node_count=9) as cluster:
        yield cluster


@pytest.fixture
def archive(cluster):
    archive = Archive(cluster, "XX", "archive")
    cluster.get_report("bucket", "anonymous-read", archive.bucket, "on")
    archive.query_url = f"{archive.endpoint}/fdsnws{QUERY_PATH}"
    return archive


@contextmanager
def limit_memory_growth(cluster, max_bytes: int) -> Iterator[None]:
    """Assert that the peak memory of the queried gateway grows by less than `max_bytes`."""
    directory = Path(f"/proc/{cluster.description['gateways'][1]['pid']}")

    def read_peak_bytes() -> int:
        return int(re.search(r"VmHWM:\s+(\d+)", (directory / "status").read_text())[1]) << 10

    initial_bytes = read_peak_bytes()
    yield
    assert read_peak_bytes() - initial_bytes < max_bytes


def open_connection(host: str, stack: ExitStack) -> HTTPConnection:
    connection = HTTPConnection(host, timeout=COMMAND_TIMEOUT_SECONDS)
    stack.callback(connection.close)
    connection.connect()
    return connection


def measure_answer(url: str, method: str = "GET", **arguments) -> int:
    response = requests.request(
        method, url, stream=True, timeout=COMMAND_TIMEOUT_SECONDS, **arguments
    )
    assert response.status_code == 200, response.text
    return sum(map(len, response.iter_content(MIB)))


def test_error_quotes_a_bounded_part_of_the_request(archive):
    body = "\x7f" * MIB + " STA -- LHZ 2025-01-01 2025-01-02"
    response = requests.post(archive.query_url, data=body, timeout=COMMAND_TIMEOUT_SECONDS)
    assert response.status_code == 400
    assert len(response.content) < 10_000
    assert "line 1: invalid code" in response.text
    assert "expected up to 64 bytes" in response.text


def test_incomplete_request_bodies_are_charged(archive):
    """Each counts as 4 MiB, and the requests of one caller may hold 288 MiB."""
    url = urlsplit(archive.query_url)
    with ExitStack() as stack:
        sockets = []
        for _ in range(110):
            connection = open_connection(url.netloc, stack)
            headers = {"Content-Length": str(4 * MIB)}
            with suppress(ConnectionError):
                connection.request("POST", url.path, bytes(2 * MIB + 1), headers)
            sockets.append(connection.sock)
        first_answered = select.select(sockets, [], [], COMMAND_TIMEOUT_SECONDS)[0][0]
        assert first_answered.recv(12) == b"HTTP/1.1 503"


def test_trimming_to_many_windows_is_streamed(cluster, archive):
    samples = np.arange(1000, dtype=np.int32)
    fields = {"reclen": 128 << 10, "samprate": 1, "encoding": DataEncoding.INT32}
    records = archive.pack_records(0, np.tile(samples, 4), **fields)
    archive.store_file("day", records)
    times = [MIDNIGHT + 2 * index for index in range(2000)]
    body = "\n".join(f"XX STA -- HHZ {time} {time + 0.5}" for time in times)
    with limit_memory_growth(cluster, 128 * MIB):
        assert measure_answer(archive.query_url, "POST", data=body) == 2000 * len(records[0])


def test_conversion_of_long_records_is_streamed(cluster, archive):
    samples = np.zeros(24 * 3600 * 400, dtype=np.int32)
    records = archive.pack_records(0, samples, formatversion=3, reclen=128 << 10, samprate=400)
    archive.store_file("day", records)
    parameters = {"sta": "STA", "start": MIDNIGHT, "end": MIDNIGHT + 86400}
    with limit_memory_growth(cluster, 128 * MIB):
        assert measure_answer(archive.query_url, params=parameters) >= samples.nbytes


def test_concurrent_loads_of_a_long_index_section_are_charged(cluster, archive):
    """Each of the 200 queries needs a section of 4 MB."""
    [record] = archive.pack_records(0, np.zeros(10, dtype=np.int32), reclen=128)
    records = np.tile(np.frombuffer(record, np.uint8), (160_000, 1))
    seconds = np.arange(len(records))
    # The low byte of the day of the year, the hour, the minute and the second.
    records[:, 23] += (seconds // 86400).astype(np.uint8)
    records[:, 24:27] = np.stack([seconds // 3600 % 24, seconds // 60 % 60, seconds % 60], axis=1)
    archive.store_file("gaps", [records.tobytes()])
    url = urlsplit(archive.query_url)
    target = f"{url.path}?sta=STA&start={MIDNIGHT + 60}&end={MIDNIGHT + 119.5}"
    with limit_memory_growth(cluster, 384 * MIB), ExitStack() as stack:
        connections = [open_connection(url.netloc, stack) for _ in range(200)]
        for connection in connections:
            connection.request("GET", target)
        lengths = {len(connection.getresponse().read()) for connection in connections}
    assert lengths == {60 * len(record)}
