"""Counters of the machine, the disks and the gateways for each second of a measurement."""

import ctypes
import http.client
import os
import re
import threading
import time
from collections import defaultdict
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing
from itertools import count, pairwise
from pathlib import Path

from testbed.cluster import Testbed
from testbed.costs import Figures, read_cpu_ticks
from testbed.emulators import Counters

METRICS_TIMEOUT_SECONDS = 5
READ_COUNTER_PATTERN = re.compile(r"^clast_read_(\w+)_total(\{.*\})? (\S+)", re.MULTILINE)
TCP_COUNTERS = {
    "retransmitted_segments": ("snmp", "RetransSegs"),
    "retransmission_timeouts": ("netstat", "TCPTimeouts"),
}


def enter_site(site: str) -> None:
    """Move the calling thread into the network namespace of `site`."""
    with Path("/run/netns", site).open() as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), 0):
            raise OSError(f"cannot enter {site}: {os.strerror(ctypes.get_errno())}")


def fetch_read_counters(admin_endpoint: str) -> Counters:
    """Return each `clast_read_*_total` series, or none if the gateway does not serve them."""
    address = admin_endpoint.removeprefix("http://")
    with closing(http.client.HTTPConnection(address, timeout=METRICS_TIMEOUT_SECONDS)) as client:
        try:
            client.request("GET", "/metrics/gateway")
            text = client.getresponse().read().decode()
        except OSError:
            return {}
    return {
        name + labels.replace('"', "").removesuffix("{}"): float(value)
        for name, labels, value in READ_COUNTER_PATTERN.findall(text)
    }


def read_tcp_counter(pid: int, file_name: str, counter: str) -> float:
    """Return `counter` of the network namespace of the process `pid`."""
    lines = Path(f"/proc/{pid}/net", file_name).read_text().splitlines()
    names, values = next(pair for pair in pairwise(map(str.split, lines)) if counter in pair[0])
    return float(values[names.index(counter)])


def read_machine_counters(testbed: Testbed, site_pids: Collection[int]) -> Counters:
    memory = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    counters = read_cpu_ticks() | {"page_faults": float(memory["pgfault"])}
    disks = testbed.disks.read_counters().values()
    for name in ["read_count", "write_count", "busy_seconds"]:
        counters[f"disk_{name}"] = sum(disk[name] for disk in disks)
    for name, location in TCP_COUNTERS.items():
        counters[name] = sum(read_tcp_counter(pid, *location) for pid in site_pids)
    return counters


def record_timeline(testbed: Testbed, stop: threading.Event) -> list[Figures]:
    """Sample once a second until `stop` is set, and return the increases of each second."""
    start_time = time.monotonic()
    gateways = testbed.load_cluster_file()["gateways"]
    site_pids = {gateway["site"]: gateway["pid"] for gateway in gateways}.values()
    samples: list[tuple[Counters, list[Future[Counters]]]] = []
    with ExitStack() as stack:
        executors = {
            site: stack.enter_context(ThreadPoolExecutor(initializer=enter_site, initargs=(site,)))
            for site in {gateway["site"] for gateway in gateways}
        }
        for second in count():
            if stop.wait(start_time + second - time.monotonic()):
                break
            requests = [
                executors[gateway["site"]].submit(fetch_read_counters, gateway["admin_endpoint"])
                for gateway in gateways
            ]
            samples.append((read_machine_counters(testbed, site_pids), requests))
    return [
        compute_machine_figures(start, end, testbed.config.node_count)
        | {"read_counters": sum_increases(start_requests, end_requests)}
        for (start, start_requests), (end, end_requests) in pairwise(samples)
    ]


def compute_machine_figures(start: Counters, end: Counters, disk_count: int) -> Figures:
    increases = {name: value - start[name] for name, value in end.items()}
    total_ticks = max(1, increases["total_ticks"])
    count_names = ["page_faults", "disk_read_count", "disk_write_count", *TCP_COUNTERS]
    return {
        "machine_cpu_utilization": increases["busy_ticks"] / total_ticks,
        "steal_fraction": increases["steal_ticks"] / total_ticks,
        "mean_disk_utilization": increases["disk_busy_seconds"] / disk_count,
    } | {name: increases[name] for name in count_names}


def sum_increases(starts: list[Future[Counters]], ends: list[Future[Counters]]) -> Counters:
    """Sum over the gateways that answered both times. A labelled series may start at any time."""
    totals: Counters = defaultdict(float)
    for start, end in zip(starts, ends, strict=True):
        if initial_values := start.result():
            for name, value in end.result().items():
                totals[name] += value - initial_values.get(name, 0)
    return totals
