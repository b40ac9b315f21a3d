"""The hard conditions that last for a whole measurement: stalled nodes and slow links."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from testbed.cluster import NODE_PORT, Testbed, locate_server
from testbed.emulators import SITE_NUMBERS
from testbed.machine import monitor_processors

STALL_SEED = 1
SLOW_SITE_NUMBER = SITE_NUMBERS[-1]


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
        if fraction := testbed.config.stall_fraction:
            names, inject_stalls = testbed.list_node_names(), testbed.faults.inject_stalls
            tasks.append(executor.submit(inject_stalls, names, fraction, STALL_SEED, stop))
        try:
            yield
        finally:
            stop.set()
        for task in tasks:
            task.result()
