"""The `crowd` scenario: anonymous callers, whose addresses the testbed forwards like a proxy."""

import socket
import time
from contextlib import ExitStack
from dataclasses import replace
from urllib.parse import urlsplit

from testbed.cluster import Testbed
from testbed.emulators import CLIENT_NETWORK
from testbed.query_clients import Load, format_http_request
from testbed.run import Run
from testbed.stations import Window
from testbed.time_queries import CACHE_SIZE, create_dataset, measure_queries, start_archive

CALLER_COUNT = 5000
STATION_COUNT = 100
SMALL_QUERY_RATE = 20
STALLED_DOWNLOAD_COUNT = 200
STALLED_ADDRESS = "10.255.0.1"
# The time in which the stalled downloads fill their sockets.
STALL_SECONDS = 10


def measure_fetches(run: Run, testbed: Testbed, loads: dict[str, Load]) -> float:
    """Measure `loads`, and return the symbols that all gateways fetch from the nodes meanwhile."""
    initial_count = testbed.fetch_read_counters()["fetched_symbols"]
    measure_queries(run, testbed, loads)
    return testbed.fetch_read_counters()["fetched_symbols"] - initial_count


def open_stalled_download(stack: ExitStack, endpoint: str, window: Window) -> None:
    url = urlsplit(endpoint)
    connection = stack.enter_context(socket.create_connection((url.hostname, url.port)))
    connection.sendall(format_http_request(window.format_request(), STALLED_ADDRESS))


def run_scenario(run: Run) -> None:
    dataset = create_dataset(run)
    stations, gateway_count = range(dataset.station_count), run.config.gateway_count
    event = dataset.draw_window(stations[:STATION_COUNT])
    single = Load([(gateway, event) for gateway in range(gateway_count)], gateway_count)
    crowd = Load([(index, event) for index in range(CALLER_COUNT)], CALLER_COUNT)
    small_queries = [(index, replace(event, stations=stations[:1])) for index in range(5000)]
    with start_archive(
        run, dataset, CACHE_SIZE, trusted_proxies=f"{CLIENT_NETWORK}.100"
    ) as testbed:
        single_count = measure_fetches(run, testbed, {"one per gateway": single})
        testbed.restart_gateways()
        loads = {
            f"{CALLER_COUNT} callers": replace(crowd, has_distinct_addresses=True),
            "one station": Load(small_queries, rate=SMALL_QUERY_RATE),
        }
        crowd_count = measure_fetches(run, testbed, loads)
        run.summary["fetch_ratio"] = crowd_count / single_count
        run.check_target("one read of the window per gateway", crowd_count <= single_count)
        measure_queries(run, testbed, {"one address": crowd})

        with ExitStack() as stack:
            endpoint = testbed.load_cluster_file()["gateways"][0]["endpoint"]
            for _ in range(STALLED_DOWNLOAD_COUNT):
                open_stalled_download(stack, endpoint, dataset.draw_window(stations))
            time.sleep(STALL_SECONDS)
            measure_queries(run, testbed, {"beside stalled": Load([(0, event)] * 3)})
