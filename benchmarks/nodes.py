"""Measure how the cost of an idle development cluster depends on its number of nodes."""

import argparse
import os
import signal
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from statistics import mean

from resources import read_memory_mib
from systems import Clast, start_clast, wait_until

FAILED_NODE_COUNT = 3
STATUS_INTERVAL_SECONDS = 0.2


@dataclass
class Usage:
    """The resources of one process."""

    core_count: float
    memory_mib: float
    thread_count: int
    socket_count: int


def read_cpu_seconds(pid: int) -> float:
    """Read the CPU clock of a process. The 10 ms ticks in /proc are too coarse for an idle node."""
    return time.clock_gettime(~pid << 3 | 2)


def count_sockets(pid: int) -> int:
    socket_count = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            socket_count += str(path.readlink()).startswith("socket:")
    return socket_count


def measure_usage(pids: dict[str, int], seconds: float) -> dict[str, Usage]:
    start_times = {name: read_cpu_seconds(pid) for name, pid in pids.items()}
    time.sleep(seconds)
    end_times = {name: read_cpu_seconds(pid) for name, pid in pids.items()}
    return {
        name: Usage(
            core_count=(end_times[name] - start_times[name]) / seconds,
            memory_mib=read_memory_mib(pid, "smaps_rollup", "Pss"),
            thread_count=len(list(Path(f"/proc/{pid}/task").iterdir())),
            socket_count=count_sockets(pid),
        )
        for name, pid in pids.items()
    }


def report_idle_usage(cluster: Clast, seconds: float) -> None:
    description = cluster.load_cluster_file()
    nodes, gateways = (
        {process["name"]: process["pid"] for process in description[role]}
        for role in ["nodes", "gateways"]
    )
    usage = measure_usage(nodes | gateways, seconds)
    groups = cluster.get_status()["raft_groups"]
    leaders = {group["leader"] for group in groups}
    voters = {name for group in groups for name in group["voters"]}
    print(
        f"  Idle: {sum(entry.core_count for entry in usage.values()):.3f} cores,"
        f" {sum(entry.memory_mib for entry in usage.values()):.0f} MiB,"
        f" {sum(entry.thread_count for entry in usage.values())} threads"
    )
    print("  Mean (maximum) of each process:")
    for role, names in [
        ("gateways", set(gateways)),
        ("leaders", leaders),
        ("other voters", voters - leaders),
        ("other nodes", set(nodes) - voters),
    ]:
        entries = [usage[name] for name in names]
        columns = {
            "millicores": [1000 * entry.core_count for entry in entries],
            "MiB": [entry.memory_mib for entry in entries],
            "threads": [float(entry.thread_count) for entry in entries],
            "sockets": [float(entry.socket_count) for entry in entries],
        }
        if entries:
            cells = (f"{mean(row):.4g} ({max(row):.4g}) {unit}" for unit, row in columns.items())
            print(f"    {len(names)} {role}: {', '.join(cells)}")


def report_detection_time(cluster: Clast, failure: signal.Signals, site: str) -> None:
    """Send `failure` to some nodes of `site`, and wait until the status lists them as down."""
    nodes = [node for node in cluster.load_cluster_file()["nodes"] if node["site"] == site]
    pids = {node["name"]: node["pid"] for node in nodes[-FAILED_NODE_COUNT:]}

    def is_detected() -> bool:
        time.sleep(STATUS_INTERVAL_SECONDS)
        entries = cluster.get_status()["nodes"]
        return not any(node["is_up"] for node in entries if node["name"] in pids)

    start = time.monotonic()
    for pid in pids.values():
        os.kill(pid, failure)
    wait_until("the nodes are down", is_detected)
    print(f"  Detection of {failure.name}: {time.monotonic() - start:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("node_counts", metavar="NODES", type=int, nargs="+")
    parser.add_argument("--gateways", type=int, default=6)
    parser.add_argument("--catalog-shards", type=int, default=2)
    parser.add_argument(
        "--settle-seconds",
        type=float,
        default=125,
        help="time before the idle measurement; unused connections close within 120 s",
    )
    parser.add_argument("--idle-seconds", type=float, default=30)
    options = parser.parse_args()
    for node_count in options.node_counts:
        print(f"{node_count} nodes, {options.gateways} gateways, {options.catalog_shards} shards")
        start = time.monotonic()
        with start_clast(
            f"--nodes {node_count} --gateways {options.gateways}"
            f" --catalog-shards {options.catalog_shards} --voter-replacement-delay 60s"
        ) as cluster:
            cpu_seconds = sum(map(read_cpu_seconds, cluster.list_pids()))
            print(f"  Ready: {time.monotonic() - start:.1f} s, {cpu_seconds:.1f} s of CPU time")
            time.sleep(options.settle_seconds)
            report_idle_usage(cluster, options.idle_seconds)
            report_detection_time(cluster, signal.SIGKILL, "site-0")
            report_detection_time(cluster, signal.SIGSTOP, "site-1")


if __name__ == "__main__":
    main()
