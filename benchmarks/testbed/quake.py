"""Many clients read the same few files: how those are spread, and the gateways' disk caches."""

import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from testbed.cluster import Testbed, print_progress
from testbed.load import store_dataset
from testbed.run import Run

FILE_SIZE = 64 << 20
SYMBOL_SIZE = 128 << 10
POPULAR_SEED, SCAN_SEED = 1, 2
POPULAR_FILE_COUNT = 16
CACHE_FILE_COUNT = 20
SCAN_FILE_COUNT = 5 * CACHE_FILE_COUNT
MEMORY_CACHE_FRACTION = 1 / 5
REPEATED_READ_RATE = 400
VOLUME_POLL_SECONDS = 5


def build_dataset_options(seed: int, file_count: int) -> str:
    return f"--seed {seed} --object-count {file_count} --object-size {FILE_SIZE}"


def wait_until_volumes_are_open(testbed: Testbed) -> None:
    """Wait for a constant number of volumes, because the final number depends on the build."""
    previous_count = None
    while (volume_count := len(testbed.list_volumes())) != previous_count:
        previous_count = volume_count
        time.sleep(VOLUME_POLL_SECONDS)


def run_quake(run: Run) -> None:
    """Uncached reads of 16 files of 64 MiB that one gateway wrote to default-size volumes."""
    run.dataset_options = build_dataset_options(POPULAR_SEED, POPULAR_FILE_COUNT)
    with run.start_cluster(has_dataset=False, volume_size="1TiB") as testbed:
        wait_until_volumes_are_open(testbed)
        testbed.environment = testbed.build_client_environment()
        endpoint = testbed.environment["AWS_ENDPOINT_URL"]
        store_dataset(testbed, f"{run.dataset_options} --endpoint {endpoint}")
        volumes = [volume for volume in testbed.list_volumes() if volume["committed_length"]]
        holders = {slot["node"] for volume in volumes for slot in volume["slots"]}
        run.summary["holder_count"] = len(holders)
        run.measure_reads(testbed, "uncached", run.rate)


def scan_dataset(testbed: Testbed, seed: int, file_count: int) -> float:
    """Download each file once through every gateway, and return the duration in seconds."""

    def download_files(gateway: dict[str, str]) -> None:
        command = [str(testbed.config.load_generator), "get", "--endpoint", gateway["endpoint"]]
        path = testbed.directory / f"{gateway['name']}.download"
        for index in range(file_count):
            url = f"s3://clast-bench/{seed:016x}-{FILE_SIZE}/{index:08}"
            subprocess.check_call([*command, url, path], env=environment, stdout=subprocess.DEVNULL)
            path.unlink()

    print_progress(f"Downloading {file_count} files through each gateway")
    environment, start_time = testbed.build_client_environment(), time.monotonic()
    gateways = testbed.load_cluster_file()["gateways"]
    with ThreadPoolExecutor(len(gateways)) as executor:
        list(executor.map(download_files, gateways))
    return time.monotonic() - start_time


@contextmanager
def record_hit_rate(run: Run, testbed: Testbed, scanned_file_count: int = 0) -> Iterator[None]:
    """Add the hit rate of both caches to the block's measurement. Scanned files are excluded."""
    before = testbed.fetch_read_counters()
    yield
    after = testbed.fetch_read_counters()
    scanned_count = run.config.gateway_count * scanned_file_count * FILE_SIZE // SYMBOL_SIZE
    miss_count, symbol_count = (
        after[name] - before[name] - scanned_count for name in ["fetched_symbols", "symbols"]
    )
    run.measurements[-1]["cache_hit_rate"] = 1 - miss_count / symbol_count


def run_disk_cache(run: Run) -> None:
    """Repeated reads of 5 times the memory caches: warm, after a restart and during a scan."""
    run.dataset_options = build_dataset_options(POPULAR_SEED, POPULAR_FILE_COUNT)
    rate = run.rate or REPEATED_READ_RATE
    memory_size = POPULAR_FILE_COUNT * FILE_SIZE * MEMORY_CACHE_FRACTION
    with run.start_cluster(
        cache_size=str(round(memory_size / run.config.gateway_count)),
        disk_cache_directory="{name}-cache",
        disk_cache_size=str(CACHE_FILE_COUNT * FILE_SIZE),
    ) as testbed:
        store_dataset(testbed, build_dataset_options(SCAN_SEED, SCAN_FILE_COUNT))
        scan_dataset(testbed, POPULAR_SEED, POPULAR_FILE_COUNT)
        with record_hit_rate(run, testbed):
            run.measure_reads(testbed, "repeated", rate)
        # A warm-up would refill the caches.
        run.warmup_seconds = 0
        testbed.restart_gateways()
        with record_hit_rate(run, testbed):
            run.measure_reads(testbed, "restarted", rate)
        with (
            testbed.clock.dilate_time(),
            record_hit_rate(run, testbed, SCAN_FILE_COUNT),
            ThreadPoolExecutor() as executor,
        ):
            scan = executor.submit(scan_dataset, testbed, SCAN_SEED, SCAN_FILE_COUNT)
            run.measure_reads(testbed, "during scan", rate)
            run.summary["scan_seconds"] = scan.result()
        with record_hit_rate(run, testbed):
            run.measure_reads(testbed, "closed loop", None)
