"""Concurrent and wide queries: their answers, and the reads that they cost."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import requests
from pymseed import DataEncoding

from support.cluster import COMMAND_TIMEOUT_SECONDS
from support.waveforms import MIDNIGHT, Archive, generate_samples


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
