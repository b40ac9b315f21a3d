"""Concurrent and wide queries: their answers, and the reads that they cost."""

import resource
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from urllib.parse import urlencode

import numpy as np
import requests
from pymseed import DataEncoding

from support.cluster import COMMAND_TIMEOUT_SECONDS
from support.raw_http import read_counter
from support.waveforms import ALL_TIMES, MIDNIGHT, Archive, generate_samples


def test_concurrent_queries_see_their_own_uploads_and_buckets(waveform_cluster):
    archives = [Archive(waveform_cluster, "CQ", f"concurrent-{index}") for index in range(2)]

    def upload_and_query(index: int) -> None:
        archive, station, expected = archives[index % 2], f"S{index // 2}", b""
        for second in range(3):
            records = archive.pack_records(second, generate_samples(100, index), f"{station}..HHZ")
            archive.store_file(f"{station}-{second}", records)
            expected += records[0]
            assert archive.fetch_records(sta=station) == expected

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(upload_and_query, range(16)))


def test_wide_queries_of_one_key_are_queued_and_all_succeed(archive):
    files = [
        archive.pack_records(0, generate_samples(100, index), f"S{index:02}..HHZ")
        for index in range(10)
    ]
    with ThreadPoolExecutor(300) as pool:
        list(pool.map(archive.store_file, map(str, range(len(files))), files))
        answers = set(pool.map(lambda _: archive.fetch_records(), range(300)))
    assert answers == {b"".join(record for [record] in files)}


def test_crowd_of_anonymous_callers_succeeds_and_fetches_its_window_once(start_small_cluster):
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with (
        start_small_cluster(node_count=9, CLAST_TRUSTED_PROXIES="127.0.0.1") as cluster,
        ExitStack() as stack,
    ):
        archive = Archive(cluster, "XX")
        cluster.get_report("bucket", "anonymous-read", archive.bucket, "on")
        files = [
            archive.pack_records(0, generate_samples(100, index), f"S{index}..HHZ")
            for index in range(3)
        ]
        for index, records in enumerate(files):
            archive.store_file(str(index), records)
        initial_count = read_counter(cluster, "read_fetched_symbols")
        connections = []
        for index in range(5000):
            host = cluster.endpoint.removeprefix("http://")
            connection = stack.enter_context(closing(HTTPConnection(host, timeout=120)))
            headers = {"X-Forwarded-For": f"10.0.{index // 256}.{index % 256}"}
            connection.request(
                "GET", f"/fdsnws/dataselect/1/query?{urlencode(ALL_TIMES)}", None, headers
            )
            connections.append(connection)
        answers = {connection.getresponse().read() for connection in connections}
        assert answers == {b"".join(record for [record] in files)}
        # Each file is one chunk of the small profile, with 4 symbols.
        assert 0 < read_counter(cluster, "read_fetched_symbols") - initial_count <= 4 * len(files)


def test_first_query_of_a_large_file_reads_its_index_once_from_few_disks(archive):
    fields = {"encoding": DataEncoding.FLOAT64, "reclen": 4096}
    samples = np.arange(1_200_000, dtype=np.float64)
    channels = [archive.pack_records(0, samples, f"STA..HH{code}", **fields) for code in "ENZ"]
    archive.store_file("key", [record for records in channels for record in records])
    report = archive.get_index_report("key")
    assert 4096 < report["index_size"] < report["indexed_bytes"] / 1000
    gateway = archive.cluster.description["gateways"][1]

    def count_reads() -> np.ndarray:
        url = f"{gateway['admin_endpoint']}/metrics/gateway"
        lines = requests.get(url, timeout=COMMAND_TIMEOUT_SECONDS).text.splitlines()
        names = ["clast_read_requests_total", "clast_read_symbols_total"]
        return np.array(
            [
                sum(float(line.split()[-1]) for line in lines if line.startswith(name))
                for name in names
            ]
        )

    counts = [count_reads()]
    for _ in range(2):
        answer = archive.fetch_records(sta="STA", end=MIDNIGHT, trim="false")
        assert answer == b"".join(records[0] for records in channels)
        counts.append(count_reads())
    first_cost, second_cost = np.diff(counts, axis=0)
    read_count, symbol_count = first_cost - second_cost
    assert read_count == 1
    assert 1 <= symbol_count <= 2  # A chunk of the small profile has 4 symbols.
