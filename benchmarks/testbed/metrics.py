"""The Prometheus metrics that operators get, summed over the gateways."""

import ctypes
import http.client
import os
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

# A scrape of the nodes takes 5 s if one is paused.
TIMEOUT_SECONDS = 20
SERIES_PATTERN = re.compile(r"^clast_((?:read|repair_phases?|node_queue)_\S+) (\S+)$", re.MULTILINE)
LABEL_PATTERN = re.compile(r'(\w+)="([^"]*)"')
# Values by series, such as `read_fetches_total{max_ms="50",response="direct"}`.
Metrics = dict[str, float]


def enter_site(site: str) -> None:
    """Move the calling thread into the network namespace of `site`."""
    with Path("/run/netns", site).open() as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), 0):
            raise OSError(f"cannot enter {site}: {os.strerror(ctypes.get_errno())}")


def fetch_metrics(admin_endpoint: str, path: str) -> Metrics:
    """Return the series of reads, repair phases and disk queues, or none without an answer."""
    address = admin_endpoint.removeprefix("http://")
    with closing(http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)) as client:
        try:
            client.request("GET", path)
            text = client.getresponse().read().decode()
        except OSError:
            return {}
    return {series: float(value) for series, value in SERIES_PATTERN.findall(text)}


def scrape_gateways(gateways: list[Any], path: str = "/metrics/gateway") -> list[Metrics]:
    """Fetch `path` from within each gateway's site, because the endpoint listens on loopback."""

    def scrape_gateway(gateway: Any) -> Metrics:
        enter_site(gateway["site"])
        return fetch_metrics(gateway["admin_endpoint"], path)

    with ThreadPoolExecutor(len(gateways)) as executor:
        return list(executor.map(scrape_gateway, gateways))


def sum_increases(starts: Iterable[Metrics], ends: Iterable[Metrics]) -> Metrics:
    """Sum over the scrapes that succeeded both times. A labelled series may start at any time."""
    totals: Metrics = defaultdict(float)
    for start, end in zip(starts, ends, strict=True):
        for series, value in end.items() if start else []:
            totals[series] += value - start.get(series, 0)
    return dict(totals)


def group_series(metrics: Metrics, name: str, *label_names: str, **filters: str) -> Counter[str]:
    """Sum the series of `name` whose labels match `filters`, by the values of `label_names`."""
    totals: Any = Counter()
    for series, value in metrics.items():
        if series.partition("{")[0] == name:
            labels = dict(LABEL_PATTERN.findall(series))
            if filters.items() <= labels.items():
                totals[" ".join(labels[label] for label in label_names)] += value
    return Counter(totals)
