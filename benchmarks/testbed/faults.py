"""Permanent failures and short stalls of node processes."""

import heapq
import math
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Mapping

# The durations of stalls are log-uniform between these.
MIN_STALL_SECONDS, MAX_STALL_SECONDS = 0.05, 1.0


class FaultInjector:
    """Signals the processes in `servers`. The end of a stall never resumes a failed node."""

    def __init__(self, servers: Mapping[str, subprocess.Popen[bytes]]) -> None:
        self.servers = servers
        self.failed_nodes: set[str] = set()
        self.lock = threading.Lock()

    def fail_node(self, name: str, number: signal.Signals) -> None:
        with self.lock:
            self.failed_nodes.add(name)
            os.kill(self.servers[name].pid, number)

    def signal_working_node(self, name: str, number: signal.Signals) -> None:
        with self.lock:
            if name not in self.failed_nodes:
                os.kill(self.servers[name].pid, number)

    def inject_stalls(
        self, names: list[str], stall_fraction: float, seed: int, stop: threading.Event
    ) -> None:
        """Pause each node for `stall_fraction` of the time, as on a busy shared machine."""
        ratio = MAX_STALL_SECONDS / MIN_STALL_SECONDS
        mean_seconds = (MAX_STALL_SECONDS - MIN_STALL_SECONDS) / math.log(ratio)
        rate = stall_fraction * len(names) / mean_seconds
        generator = random.Random(seed)
        # Each event resumes the named node, or starts a stall if the name is empty.
        events = [(time.monotonic(), "")]
        while not stop.wait(events[0][0] - time.monotonic()):
            event_time, name = heapq.heappop(events)
            if name:
                self.signal_working_node(name, signal.SIGCONT)
                continue
            self.signal_working_node(name := generator.choice(names), signal.SIGSTOP)
            stall_seconds = MIN_STALL_SECONDS * ratio ** generator.random()
            heapq.heappush(events, (event_time + stall_seconds, name))
            heapq.heappush(events, (event_time + generator.expovariate(rate), ""))
        for name in names:
            self.signal_working_node(name, signal.SIGCONT)
