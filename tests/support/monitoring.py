"""Reads the metrics of a cluster, directly and through a Prometheus server."""

import json
import re
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import quote

from support.cluster import REPOSITORY_ROOT, Cluster, iterate_free_addresses, wait_until
from support.raw_http import send_request


def fetch_metrics(cluster):
    """Return the value of each series of all endpoints."""
    lines = []
    for path in ("metrics", "metrics/gateway", "metrics/nodes"):
        lines += send_request("GET", f"{cluster.admin_endpoint}/{path}").data.decode().splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {series.removesuffix("{}"): float(value) for series, value in samples}


def sum_series(metrics, pattern):
    return sum(value for series, value in metrics.items() if re.match(pattern, series))


def count_series(prometheus_url, query):
    response = send_request("GET", f"{prometheus_url}/query?query={quote(query)}")
    return len(response.json()["data"]["result"])


def wait_for_series(prometheus_url, query, expected_count):
    wait_until(
        lambda: count_series(prometheus_url, query) == expected_count,
        f"{query} has {expected_count} series",
    )


@contextmanager
def start_prometheus(cluster: Cluster, directory: Path, scrape_interval: str) -> Iterator[str]:
    """Run a Prometheus server that scrapes the gateway and evaluates the alert rules."""
    targets = [{"targets": [cluster.admin_endpoint.removeprefix("http://")]}]
    config = {
        "global": {"scrape_interval": scrape_interval, "evaluation_interval": "1s"},
        "rule_files": [str(REPOSITORY_ROOT / "deploy/alerts.yml")],
        "scrape_configs": [
            {"job_name": path, "metrics_path": path, "static_configs": targets}
            for path in ("/metrics", "/metrics/nodes")
        ],
    }
    (directory / "prometheus.yml").write_text(json.dumps(config))
    address = next(iterate_free_addresses())
    command = [str(REPOSITORY_ROOT / ".tools/bin/prometheus"), f"--web.listen-address={address}"]
    log_path = directory / "prometheus.log"
    with log_path.open("w") as log, subprocess.Popen(command, cwd=directory, stderr=log) as process:
        try:
            wait_until(lambda: "Server is ready" in log_path.read_text(), f"{log_path} says ready")
            yield f"http://{address}/api/v1"
        finally:
            process.kill()
