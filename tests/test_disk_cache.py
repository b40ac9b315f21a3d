"""The gateway's disk cache saves fetches, and no fault of its disk changes a response."""

import errno
import itertools
import random
import shutil
import signal
import stat
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import start_cluster, wait_until
from support.disk_faults import inject_fault, install_shim, set_controls
from support.processes import stop_process
from support.raw_http import read_counter, read_metric
from support.s3 import MIB, expect_error, generate_bytes, read_object
from support.waveforms import MIDNIGHT, Archive, generate_samples

GATEWAY = "gateway-0"
BUCKET = "archive"
CAPACITY = 8 * MIB
SEEDS = itertools.count()


@pytest.fixture(scope="module")
def cluster(clast_binary, tmp_path_factory):
    """Only the first gateway has a disk cache, after its restart by `empty_cache`."""
    directory = tmp_path_factory.mktemp("disk-cache")
    options = ["--profile=small", "--nodes=9", "--sites=3", "--cache-size=0"]
    with start_cluster(clast_binary, directory, *options) as cluster:
        cluster.wait_for_latest_format()
        cluster.create_client().create_bucket(Bucket=BUCKET)
        cluster.environment |= {
            "LD_PRELOAD": str(install_shim(directory, [GATEWAY])),
            "CLAST_DISK_CACHE_DIRECTORY": str(get_mount_point(cluster) / "cache"),
            "CLAST_DISK_CACHE_SIZE": str(CAPACITY),
        }
        set_controls(directory, GATEWAY, faulty_disk=1)
        yield cluster


@pytest.fixture(autouse=True)
def empty_cache(cluster):
    cluster.run_dev_command("kill", GATEWAY)
    shutil.rmtree(get_mount_point(cluster), ignore_errors=True)
    get_mount_point(cluster).mkdir(parents=True)
    cluster.run_dev_command("start", GATEWAY)


def get_mount_point(cluster) -> Path:
    """Return the directory to which the gateway's injected faults apply."""
    return cluster.directory / "data" / GATEWAY / "disk-1"


def list_cache_files(cluster) -> list[Path]:
    return sorted(get_mount_point(cluster).glob("cache/*/*/*"))


def read_cache_counter(cluster, name: str) -> int:
    return read_counter(cluster, f"read_disk_cache_{name}")


class StoredFile:
    def __init__(self, cluster, size: int = 2 * MIB + 12_345):
        seed = next(SEEDS)
        self.cluster, self.client = cluster, cluster.create_client()
        self.key, self.data = str(seed), generate_bytes(size, seed)
        cluster.create_client(1).put_object(Bucket=BUCKET, Key=self.key, Body=self.data)

    def check_read(self, start: int = 0, end: int | None = None) -> int:
        """Compare a range with the data, and return the number of symbols fetched from nodes."""
        end = end or len(self.data)
        initial_count = read_counter(self.cluster, "read_fetched_symbols")
        data = read_object(self.client, BUCKET, self.key, Range=f"bytes={start}-{end - 1}")
        assert data == self.data[start:end]
        return read_counter(self.cluster, "read_fetched_symbols") - initial_count

    def count_misses(self) -> int:
        """Like `check_read`, but repeat a read that bypassed the cache on a busy machine."""
        miss_counts = []

        def is_cache_consulted() -> bool:
            bypass_count = read_cache_counter(self.cluster, "bypasses")
            miss_counts.append(self.check_read())
            return read_cache_counter(self.cluster, "bypasses") == bypass_count

        wait_until(is_cache_consulted, "a read does not bypass the cache")
        return miss_counts[-1]

    def read_until_cached(self, start: int = 0, end: int | None = None) -> None:
        wait_until(lambda: self.check_read(start, end) == 0, "a read fetches no symbol")


def test_entries_are_private_authorized_and_kept_across_a_restart(cluster):
    file = StoredFile(cluster)
    file.read_until_cached(300_000, 300_100)
    assert file.check_read(200_000, 400_000) > 0
    file.read_until_cached()
    cluster.run_dev_command("kill", GATEWAY)
    cluster.run_dev_command("start", GATEWAY)
    wait_until(
        lambda: read_metric(cluster, "read_disk_cache_used_bytes") > len(file.data),
        "the files count toward the capacity",
    )
    assert file.count_misses() == 0
    for path in get_mount_point(cluster).rglob("*"):
        assert stat.S_IMODE(path.stat().st_mode) == (0o700 if path.is_dir() else 0o600)
    file.client.create_bucket(Bucket="other")
    client = cluster.create_client(**cluster.create_key("--read", "other"))
    with expect_error(403, "AccessDenied"):
        read_object(client, BUCKET, file.key)


def test_time_queries_use_the_cache(cluster):
    archive = Archive(cluster, "00")
    archive.endpoint = cluster.endpoint
    archive.store_file("day", archive.pack_records(0, generate_samples(1_000_000)))
    window = {"start": MIDNIGHT + 600, "end": MIDNIGHT + 660}
    expected = archive.fetch_records(**window)
    assert expected

    def is_query_cached() -> bool:
        initial_count = read_counter(cluster, "read_fetched_symbols")
        assert archive.fetch_records(**window) == expected
        return read_counter(cluster, "read_fetched_symbols") == initial_count

    wait_until(is_query_cached, "a query fetches no symbol")
    assert read_cache_counter(cluster, "hit_symbols") > 0
    assert read_cache_counter(cluster, "written_bytes") < MIB / 4


def test_a_scan_evicts_nothing_and_repeated_reads_do(cluster):
    popular_file = StoredFile(cluster, CAPACITY // 2)
    popular_file.read_until_cached()
    StoredFile(cluster, 5 * CAPACITY).check_read()
    assert popular_file.count_misses() == 0
    for _ in range(2):
        StoredFile(cluster, CAPACITY // 2).read_until_cached()
    assert sum(512 * path.stat().st_blocks for path in list_cache_files(cluster)) <= CAPACITY


def flip_bit(data: bytes, offset: int) -> bytes:
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


def test_damaged_entries_are_detected_and_replaced(cluster):
    file = StoredFile(cluster)
    file.read_until_cached()
    contents = {path: path.read_bytes() for path in list_cache_files(cluster)}
    first_run = next(iter(contents.values()))
    StoredFile(cluster).read_until_cached()
    other_runs = [path.read_bytes() for path in list_cache_files(cluster) if path not in contents]
    for damage_content in [
        lambda data: flip_bit(data, 5),
        lambda data: flip_bit(data, len(data) // 2),
        lambda data: data[: len(data) // 2],
        lambda data: random.Random(0).randbytes(len(data)),
        # These records match their own hashes, but belong to another symbol or chunk.
        lambda _: first_run,
        lambda _: other_runs[0],
    ]:
        initial_count = read_cache_counter(cluster, "corrupt_symbols")
        for path, content in contents.items():
            path.write_bytes(damage_content(content))
        assert file.check_read() > 0
        file.read_until_cached()
        assert read_cache_counter(cluster, "corrupt_symbols") > initial_count
    assert read_counter(cluster, "read_corrupt_fragments") == 0


def test_sigkill_during_writes_leaves_a_usable_cache(cluster):
    file = StoredFile(cluster)
    with inject_fault(cluster.directory, GATEWAY, disk_delay_ms=500):
        symbol_count = file.check_read()
        wait_until(
            lambda: any(path.stat().st_size > 100_000 for path in list_cache_files(cluster)),
            "a file has its second symbol",
        )
        stop_process(cluster, GATEWAY, signal.SIGKILL)
    cluster.run_dev_command("start", GATEWAY)
    assert 0 < file.check_read() < symbol_count
    file.read_until_cached()


def test_a_failed_full_or_hung_disk_is_bypassed_until_it_recovers(cluster):
    cached_file = StoredFile(cluster)
    for fault, counter in [
        ({"disk_errno": errno.EIO}, "errors"),
        ({"disk_write_errno": errno.ENOSPC}, "errors"),
        ({"disk_delay_ms": 3_600_000}, "bypasses"),
    ]:
        cached_file.read_until_cached()
        files = [cached_file, StoredFile(cluster, MIB)]
        initial_count = read_cache_counter(cluster, counter)
        with inject_fault(cluster.directory, GATEWAY, **fault), ThreadPoolExecutor(4) as executor:
            list(executor.map(StoredFile.check_read, 6 * files))
            wait_until(
                lambda name=counter, count=initial_count: read_cache_counter(cluster, name) > count,
                "the fault is counted",
            )
        for file in files:
            file.read_until_cached()


def test_a_gateway_stops_and_starts_with_a_hung_or_missing_disk(cluster):
    file = StoredFile(cluster)
    file.read_until_cached()
    with inject_fault(cluster.directory, GATEWAY, disk_delay_ms=3_600_000):
        assert file.check_read() > 0
        stop_process(cluster, GATEWAY, signal.SIGTERM)
        cluster.run_dev_command("start", GATEWAY)
        assert file.check_read() > 0
        cluster.run_dev_command("kill", GATEWAY)
    shutil.rmtree(get_mount_point(cluster))
    cluster.run_dev_command("start", GATEWAY)
    assert file.check_read() > 0
    get_mount_point(cluster).mkdir()
    file.read_until_cached()
    shutil.rmtree(get_mount_point(cluster) / "cache")
    assert file.check_read() > 0
    file.read_until_cached()
