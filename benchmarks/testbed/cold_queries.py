"""The `fdsn-cold` scenario: the first requests of each kind, beside what the hardware allows."""

import statistics
import time
from collections.abc import Sequence
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

from testbed.breakdown import DISK_BYTES_PER_MS, SEEK_MS
from testbed.cluster import Testbed
from testbed.conditions import apply_conditions
from testbed.costs import compute_costs, take_sample
from testbed.emulators import SITE_NUMBERS
from testbed.query_clients import TIMEOUT_SECONDS, Load
from testbed.run import Run
from testbed.stations import COMPONENTS, Dataset
from testbed.time_queries import BUCKET, create_dataset, measure_queries, start_archive

LOOKUP_COUNT = 100
WIDE_QUERY_COUNT = 3
MAX_LOOKUP_INCREASE_MS = 5


def measure_requests(
    run: Run, testbed: Testbed, name: str, method: str, paths: Sequence[str], line_count: int = 0
) -> float:
    """Send `paths` to the first gateway one at a time, and return the median latency in ms."""
    address = urlsplit(testbed.load_cluster_file()["gateways"][0]["endpoint"]).netloc
    latencies = []
    with (
        apply_conditions(testbed),
        closing(HTTPConnection(address, timeout=TIMEOUT_SECONDS)) as client,
    ):
        start = take_sample(testbed)
        for path in paths:
            start_time = time.monotonic()
            client.request(method, path)
            response = client.getresponse()
            body = response.read()
            latencies.append(1e3 * (time.monotonic() - start_time))
            if (response.status, body.count(b"\n")) != (200, line_count):
                raise ValueError(f"{path} has status {response.status}: {body[:200]!r}")
        costs = compute_costs(start, take_sample(testbed), "request", len(paths))
    median = statistics.median(latencies)
    figures = {"read_p50_ms": median, "read_max_ms": max(latencies)}
    run.record_measurement(testbed, name, figures | costs)
    return median


def measure_lookups(run: Run, testbed: Testbed, dataset: Dataset) -> None:
    """Request the metadata of files that the second gateway has stored, twice from the first."""
    gateway_count = run.config.gateway_count
    indices = range(1, dataset.station_count, gateway_count)[:LOOKUP_COUNT]
    paths = [f"/{BUCKET}/stations/{index:05}.mseed" for index in indices]
    uncached, cached = (
        measure_requests(run, testbed, name, "HEAD", paths) for name in ["head", "head-again"]
    )
    run.summary["lookup_increase_ms"] = uncached - cached
    run.check_target(
        f"an uncached manifest adds at most {MAX_LOOKUP_INCREASE_MS} ms",
        uncached - cached <= MAX_LOOKUP_INCREASE_MS,
    )


def compute_min_delivery_ms(run: Run, dataset: Dataset, answer_bytes: float) -> float:
    """Return the time of one seek per channel and the answer's bytes, on the disks or links."""
    config = run.config
    disk_ms = SEEK_MS * len(COMPONENTS) * dataset.station_count + answer_bytes / DISK_BYTES_PER_MS
    link_ms = 8e-3 * answer_bytes / (len(SITE_NUMBERS) * config.links.site_mbit)
    return max(disk_ms / (config.node_count * config.disks_per_node), link_ms)


def run_scenario(run: Run) -> None:
    dataset = create_dataset(run)
    stations = range(dataset.station_count)
    with start_archive(run, dataset, 0) as testbed:
        # The header is a line too.
        line_count = len(COMPONENTS) * dataset.station_count + 1
        paths = ["/fdsnws/availability/1/extent"] * WIDE_QUERY_COUNT
        measure_requests(run, testbed, "extent", "GET", paths, line_count)
        measure_lookups(run, testbed, dataset)
        gateways = range(1, 1 + WIDE_QUERY_COUNT)
        wide = Load([(gateway, dataset.draw_window(stations)) for gateway in gateways])
        for name in ["all", "all-again"]:
            measure_queries(run, testbed, {name: wide})
    cold = run.measurements[-2]
    if cold["answer_count"]:
        min_ms = compute_min_delivery_ms(run, dataset, cold["answer_bytes"] / cold["answer_count"])
        run.summary["min_delivery_ms"] = min_ms
        is_met = cold["read_p50_ms"] is not None and cold["read_p50_ms"] <= 2 * min_ms
        run.check_target("all stations within twice the time of their seeks and bytes", is_met)
