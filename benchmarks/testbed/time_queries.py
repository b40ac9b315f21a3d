"""The `fdsn` scenario: a minute of one station and of all stations, without and with caches."""

import random
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from testbed.cluster import Testbed, print_progress
from testbed.conditions import apply_conditions
from testbed.query_clients import Load, measure_loads
from testbed.run import Run
from testbed.stations import WINDOW_SECONDS, Dataset, Window, build_file

BUCKET = "waveforms"
CACHE_SIZE = 2 << 30
SEQUENTIAL_QUERY_COUNT = 30
CONCURRENT_QUERY_COUNT = 64
EVENT_CLIENT_COUNT = 300
EVENT_WINDOW_COUNT = 11
SMALL_QUERY_RATE = 100
DEFAULT_PEAK_RATE = 5000
# Clients keep the answers of a measurement until it ends, so it is shortened to about this size.
MAX_ANSWER_BYTES = 8 << 30
# A given shard lacks the rows of a given station with a probability of 5%.
EARLIER_FILES_PER_SHARD = 3
MAX_EARLIER_STATION_COUNT = 1000


def store_files(testbed: Testbed, prefix: str, contents: Iterable[bytes]) -> None:
    """Upload an equal share of `contents` through each gateway."""
    print_progress(f"Storing {prefix}/")
    endpoints = [gateway["endpoint"] for gateway in testbed.load_cluster_file()["gateways"]]
    with tempfile.TemporaryDirectory(dir=testbed.directory) as directory:
        for index, content in enumerate(contents):
            path = Path(directory, str(index % len(endpoints)), f"{index:05}.mseed")
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(content)

        def upload_share(path: Path) -> None:
            command = [testbed.program, "put", str(path), f"s3://{BUCKET}/{prefix}/"]
            command += ["--concurrency=32", f"--endpoint={endpoints[int(path.name)]}"]
            environment = testbed.build_client_environment()
            subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)

        with testbed.disks.suspend_delays(), ThreadPoolExecutor(len(endpoints)) as pool:
            list(pool.map(upload_share, Path(directory).iterdir()))


@contextmanager
def start_archive(
    run: Run, dataset: Dataset, cache_size: int, **settings: str
) -> Iterator[Testbed]:
    with run.start_cluster(False, cache_size=str(cache_size), **settings) as testbed:
        # Moves of slots would add to the costs.
        testbed.run_command("cluster", "set", "--rebalance=off")
        testbed.run_command("bucket", "create", BUCKET)
        testbed.run_command("bucket", "anonymous-read", BUCKET, "on")
        positions, stations = range(dataset.records_per_channel), range(dataset.station_count)
        files = (build_file([station], positions, dataset.sample_rate) for station in stations)
        store_files(testbed, "stations", files)
        yield testbed


def measure_queries(run: Run, testbed: Testbed, loads: dict[str, Load]) -> None:
    with apply_conditions(testbed):
        results = measure_loads(testbed, list(loads.values()))
    for name, figures in zip(loads, results, strict=True):
        print_progress("\n  ".join([f"Measured {name}", *figures["errors"]]))
        run.record_measurement(testbed, name, figures)
        run.check_target(f"no failed query in {name}", figures["read_failure_count"] == 0)


def create_dataset(run: Run) -> Dataset:
    dataset = Dataset(run.station_count, run.sample_rate, int(run.data_gibibytes * 2**30))
    if dataset.seconds <= WINDOW_SECONDS:
        raise SystemExit(f"error: each file has only {dataset.seconds} s; raise --data-gibibytes")
    return dataset


def run_scenario(run: Run) -> None:
    dataset = create_dataset(run)
    stations = range(dataset.station_count)
    max_event_count = max(1, MAX_ANSWER_BYTES * dataset.seconds // (dataset.size * WINDOW_SECONDS))

    def draw_queries(count: float, event: Window | None = None) -> list[tuple[int, Window]]:
        """Return queries of one station each, at random times or at that of `event`."""
        drawn = random.choices(stations, k=min(int(count), max_event_count * len(stations)))
        times = (event or dataset.draw_window(stations) for _ in drawn)
        return [
            (random.randrange(1 << 16), replace(window, stations=range(station, station + 1)))
            for station, window in zip(drawn, times, strict=True)
        ]

    with start_archive(run, dataset, 0) as testbed:
        narrow = Load(draw_queries(SEQUENTIAL_QUERY_COUNT))
        wide = Load([(gateway, dataset.draw_window(stations)) for gateway in range(3)])
        concurrent = Load(draw_queries(50_000), CONCURRENT_QUERY_COUNT, seconds=run.seconds)
        for name, load in [
            ("one", narrow),
            ("one-again", narrow),
            ("all", wide),
            ("all-again", wide),
            ("concurrent", concurrent),
        ]:
            measure_queries(run, testbed, {name: load})

    with start_archive(run, dataset, CACHE_SIZE) as testbed:
        # As in an old archive, nearly every shard has rows of each station.
        positions = range(-EARLIER_FILES_PER_SHARD * run.config.catalog_shard_count, 0)
        earlier_stations = stations[:MAX_EARLIER_STATION_COUNT]
        files = (build_file(earlier_stations, [index], dataset.sample_rate) for index in positions)
        store_files(testbed, "earlier", files)
        event, count = dataset.draw_window(stations), min(EVENT_CLIENT_COUNT, max_event_count)
        # Clients start their windows at different times before the event.
        starts = [max(0, event.start_second - index % EVENT_WINDOW_COUNT) for index in range(count)]
        windows = [replace(event, start_second=start) for start in starts]
        loads = {
            f"event-x{count}": Load(list(enumerate(windows)), count),
            "beside": Load(draw_queries(20_000), rate=SMALL_QUERY_RATE),
        }
        measure_queries(run, testbed, loads)
        rate = run.rate or DEFAULT_PEAK_RATE
        peak = Load(draw_queries(rate * run.seconds, event), rate=rate)
        measure_queries(run, testbed, {"peak": peak})
