"""Counters of the machine, the disks and the gateways for each second of a measurement."""

import re
import statistics
import threading
import time
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import count, pairwise
from pathlib import Path

from testbed.cluster import Testbed
from testbed.costs import Figures, read_cpu_ticks, summarize_utilizations
from testbed.emulators import Counters
from testbed.machine import find_worst_figures
from testbed.metrics import Metrics, scrape_gateways, sum_increases

# The phases of fetches have too many series for a column each.
READ_COUNTER_PATTERN = re.compile(r"read_(?!fetches|fetch_seconds|tail_)(\w+)_total(.*)")
TCP_COUNTERS = {
    "retransmitted_segments": ("snmp", "RetransSegs"),
    "retransmission_timeouts": ("netstat", "TCPTimeouts"),
}


def read_tcp_counter(pid: int, file_name: str, counter: str) -> float:
    """Return `counter` of the network namespace of the process `pid`."""
    lines = Path(f"/proc/{pid}/net", file_name).read_text().splitlines()
    names, values = next(pair for pair in pairwise(map(str.split, lines)) if counter in pair[0])
    return float(values[names.index(counter)])


def read_machine_counters(testbed: Testbed, site_pids: Collection[int]) -> Counters:
    memory = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    counters = read_cpu_ticks() | {"page_faults": float(memory["pgfault"])}
    disks = testbed.disks.read_counters()
    counters |= {name: disks.get(name, {}).get("busy_seconds", 0) for name in testbed.disk_names}
    for name in ["read_count", "write_count", "busy_seconds"]:
        counters[f"disk_{name}"] = sum(disk[name] for disk in disks.values())
    for name, location in TCP_COUNTERS.items():
        counters[name] = sum(read_tcp_counter(pid, *location) for pid in site_pids)
    return counters


def record_timeline(testbed: Testbed, stop: threading.Event) -> list[Figures]:
    """Sample once a second until `stop` is set, and return the increases of each second."""
    start_time = time.monotonic()
    gateways = testbed.load_cluster_file()["gateways"]
    site_pids = {gateway["site"]: gateway["pid"] for gateway in gateways}.values()
    samples: list[tuple[Counters, Future[list[Metrics]]]] = []
    with ThreadPoolExecutor() as executor:
        for second in count():
            if stop.wait(start_time + second - time.monotonic()):
                break
            scrape = executor.submit(scrape_gateways, gateways)
            samples.append((read_machine_counters(testbed, site_pids), scrape))
    return [
        compute_machine_figures(start, end, testbed.disk_names)
        | {"read_counters": select_counters(sum_increases(first.result(), second.result()))}
        | find_worst_figures(testbed.processor_samples, period_start, period_start + 1)
        # A processor sample belongs to the second that contains its middle.
        for period_start, ((start, first), (end, second)) in zip(
            count(start_time + 0.5), pairwise(samples), strict=False
        )
    ]


def compute_machine_figures(start: Counters, end: Counters, disk_names: list[str]) -> Figures:
    increases = {name: value - start[name] for name, value in end.items()}
    total_ticks = max(1, increases["total_ticks"])
    count_names = ["page_faults", "disk_read_count", "disk_write_count", *TCP_COUNTERS]
    return {
        "machine_cpu_utilization": increases["busy_ticks"] / total_ticks,
        "steal_fraction": increases["steal_ticks"] / total_ticks,
        "mean_disk_utilization": increases["disk_busy_seconds"] / len(disk_names),
        "disk_utilizations": {name: increases[name] for name in disk_names},
    } | {name: increases[name] for name in count_names}


def take_disk_utilizations(timeline: list[Figures], second_count: int) -> Figures:
    """Remove each disk's figures from `timeline`, and return their means in its first seconds.

    A measurement lasts until its last upload ends, and the disks are mostly idle by then.
    """
    seconds = [row.pop("disk_utilizations") for row in timeline][:second_count]
    if not seconds:
        return {}
    return summarize_utilizations(
        {name: statistics.mean(row[name] for row in seconds) for name in seconds[0]}
    )


def select_counters(metrics: Metrics) -> Counters:
    return {
        match[1] + match[2].replace('"', "").removesuffix("{}"): value
        for series, value in metrics.items()
        if (match := READ_COUNTER_PATTERN.fullmatch(series))
    }
