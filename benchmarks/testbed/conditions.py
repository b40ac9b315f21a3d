"""The hard conditions that last for a whole measurement: stalled nodes and slow links."""

import heapq
import math
import os
import random
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from testbed.cluster import NODE_PORT, Testbed, locate_server
from testbed.emulators import SITE_NUMBERS
from testbed.machine import monitor_processors

# The durations of stalls are log-uniform between these.
MIN_STALL_SECONDS, MAX_STALL_SECONDS = 0.05, 1.0
STALL_SEED = 1
SLOW_SITE_NUMBER = SITE_NUMBERS[-1]


def inject_stalls(testbed: Testbed, stop: threading.Event) -> None:
    """Pause each node for `stall_fraction` of the time, as on a busy shared machine."""
    names, ratio = testbed.list_node_names(), MAX_STALL_SECONDS / MIN_STALL_SECONDS
    mean_seconds = (MAX_STALL_SECONDS - MIN_STALL_SECONDS) / math.log(ratio)
    rate = testbed.config.stall_fraction * len(names) / mean_seconds
    generator = random.Random(STALL_SEED)

    def signal_node(name: str, number: signal.Signals) -> None:
        with testbed.failure_lock:
            if name not in testbed.failed_nodes:
                os.kill(testbed.servers[name].pid, number)

    # Each event resumes the named node, or starts a stall if the name is empty.
    events = [(time.monotonic(), "")]
    while not stop.wait(events[0][0] - time.monotonic()):
        event_time, name = heapq.heappop(events)
        if name:
            signal_node(name, signal.SIGCONT)
            continue
        signal_node(name := generator.choice(names), signal.SIGSTOP)
        heapq.heappush(events, (event_time + MIN_STALL_SECONDS * ratio ** generator.random(), name))
        heapq.heappush(events, (event_time + generator.expovariate(rate), ""))
    for name in names:
        signal_node(name, signal.SIGCONT)


def slow_down_links(testbed: Testbed) -> None:
    """The slow nodes are the last ones, so that they are in distinct sites and do not fail."""
    config = testbed.config
    commands = [f"delay {SLOW_SITE_NUMBER} 0 {config.links.slow_site_ms}"]
    for index in range(config.node_count - config.links.slow_node_count, config.node_count):
        site_number, port_offset = locate_server(index)
        port = NODE_PORT + port_offset
        commands.append(f"limit {site_number} {port} {config.links.slow_node_mbit}")
    assert testbed.link_emulator.stdin
    testbed.link_emulator.stdin.write("\n".join([*commands, ""]).encode())
    testbed.link_emulator.stdin.flush()


@contextmanager
def apply_conditions(testbed: Testbed) -> Iterator[None]:
    """Slow the clocks, monitor the processors and stall the nodes during the block.

    Links stay slow after it.
    """
    stop, dilation = threading.Event(), testbed.clock.factor
    with testbed.clock.dilate_time(), ThreadPoolExecutor() as executor:
        slow_down_links(testbed)
        tasks = []
        if dilation > 1:
            samples = testbed.processor_samples
            tasks.append(executor.submit(monitor_processors, samples, dilation, stop))
        if testbed.config.stall_fraction:
            tasks.append(executor.submit(inject_stalls, testbed, stop))
        try:
            yield
        finally:
            stop.set()
        for task in tasks:
            task.result()
