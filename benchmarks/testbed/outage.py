"""Failures of nodes in one site, and the progress of their repair."""

import math
import signal
import subprocess
import threading
import time
from dataclasses import dataclass

from systems import System, wait_until

from testbed.cluster import Testbed, print_progress
from testbed.costs import Figures

OUTAGE_SITE = "site-1"
# The volume table grows with the cluster, and each poll costs the servers its size.
POLL_SECONDS_PER_NODE = 0.1 / 60
MAX_POLL_SECONDS = 0.5
REPAIR_TIMEOUT_SECONDS = 300


@dataclass(frozen=True)
class Outage:
    killed_count: int
    paused_count: int = 0
    delay_seconds: float = 0
    is_repaired: bool = True


@dataclass
class Repair:
    """Times are on the monotonic clock."""

    failure_time: float
    # The last poll that found no transfer. Failure detection and the repair delay precede it.
    start_time: float
    # The time of each later poll, and the slot bytes committed on other nodes by then.
    progress: list[tuple[float, int]]
    end_time: float = math.inf

    def compute_figures(self, load_end_time: float = math.inf) -> Figures:
        """The rate excludes what was restored after `load_end_time`."""
        samples = [sample for sample in self.progress if sample[0] <= load_end_time]
        rate = samples[-1][1] / (samples[-1][0] - self.start_time) if samples else 0.0
        is_complete = math.isfinite(self.end_time)

        def find_seconds(fraction: float) -> float | None:
            times = (
                time for time, size in self.progress if size >= fraction * self.progress[-1][1]
            )
            return next(times) - self.failure_time if is_complete and self.progress else None

        return {
            "repair_half_seconds": find_seconds(0.5),
            "repair_90_percent_seconds": find_seconds(0.9),
            "repair_mb": self.progress[-1][1] / 1e6 if self.progress else 0.0,
            "repair_mb_per_second": rate / 1e6,
            "repair_start_seconds": self.start_time - self.failure_time if self.progress else None,
            "repair_end_seconds": self.end_time - self.failure_time if is_complete else None,
        }


def fail_nodes(testbed: Testbed, killed_count: int, paused_count: int) -> set[str]:
    """Fail the first nodes of OUTAGE_SITE permanently, and return their names."""
    signals = [signal.SIGKILL] * killed_count + [signal.SIGSTOP] * paused_count
    failed_nodes = testbed.list_node_names(OUTAGE_SITE)[: len(signals)]
    print_progress(f"Killing {killed_count} nodes of {OUTAGE_SITE}, and pausing {paused_count}")
    for name, number in zip(failed_nodes, signals, strict=True):
        testbed.faults.fail_node(name, number)
    return set(failed_nodes)


def start_lasting_outage(testbed: Testbed, killed_count: int, paused_count: int) -> None:
    """Fail nodes, and wait until the cluster lists them as down."""
    count = len(fail_nodes(testbed, killed_count, paused_count))
    wait_until("the failed nodes are down", lambda: testbed.get_status()["nodes_down"] == count)


def run_outage(testbed: Testbed, outage: Outage, cancellation: threading.Event) -> Repair | None:
    """Fail nodes after the delay of `outage`. If it is repaired, wait until they hold no data."""
    cancellation.wait(outage.delay_seconds)
    failed_nodes = fail_nodes(testbed, outage.killed_count, outage.paused_count)
    if not outage.is_repaired:
        return None
    return monitor_repair(testbed, testbed.config.node_count, failed_nodes, cancellation)


def monitor_repair(
    cluster: System, node_count: int, failed_nodes: set[str], cancellation: threading.Event
) -> Repair:
    """Poll the volume table. `clast status` would search for every Raft leader each time."""
    failure_time = time.monotonic()
    repair = Repair(failure_time, start_time=failure_time, progress=[])
    # For each volume ID, the number of its slots that the failed nodes held at the last poll.
    missing_counts: dict[int, int] = {}
    restored_bytes = 0
    while time.monotonic() < failure_time + REPAIR_TIMEOUT_SECONDS:
        if cancellation.wait(min(MAX_POLL_SECONDS, POLL_SECONDS_PER_NODE * node_count)):
            break
        try:
            volumes = cluster.list_volumes()
        except subprocess.CalledProcessError:
            continue  # The `cluster` group is electing a leader.
        now = time.monotonic()
        missing_bytes = transfer_count = 0
        for volume in volumes:
            is_missing = [slot["node"] in failed_nodes for slot in volume["slots"]]
            missing_count = sum(is_missing)
            restored_count = max(0, missing_counts.get(volume["id"], 0) - missing_count)
            missing_counts[volume["id"]] = missing_count
            missing_bytes += missing_count * volume["committed_length"]
            restored_bytes += restored_count * volume["committed_length"]
            transfer_count += sum(is_missing[transfer["slot"]] for transfer in volume["transfers"])
        if transfer_count or restored_bytes or repair.progress:
            repair.progress.append((now, restored_bytes))
        else:
            repair.start_time = now
        if not missing_bytes:
            repair.end_time = now
            break
    return repair
