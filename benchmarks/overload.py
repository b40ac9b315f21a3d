"""Offer one gateway five times its peak load, while a second access key makes a few requests."""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from resources import read_memory_mib
from systems import Clast, System, start_clast

BUCKET = "overload"
DATASET = f"--bucket {BUCKET} --object-size 4MiB --object-count 256"
OVERLOAD_FACTOR = 5
# The second key's rate, as a fraction of the peak.
SECOND_KEY_SHARE = 0.05
MIN_THROUGHPUT_RATIO = 0.8


def create_second_user(cluster: Clast) -> System:
    key = json.loads(cluster.run_command("key", "create", "--read-write", BUCKET, "--json"))
    return System(
        cluster.directory,
        {"AWS_ACCESS_KEY_ID": key["access_key"], "AWS_SECRET_ACCESS_KEY": key["secret_key"]},
        ["--endpoint", cluster.load_cluster_file()["gateways"][0]["endpoint"]],
    )


def build_load_options(operation: str, peak: Any, factor: float) -> str:
    """Return an open loop that may have more requests in flight than the gateway queues."""
    if operation == "reads":
        return f"--rate {factor * peak['requests_per_second']} --concurrency 4000"
    return f"--rate 1 --ingest-rate {factor * peak['megabytes_per_second']} --writers 600"


def measure_overload(cluster: Clast, operation: str, peak: Any, duration_seconds: int) -> bool:
    """Print the results for "reads" or "writes", and return whether they meet the targets."""
    options = f"{DATASET} --duration {duration_seconds}s --warmup 0s"
    users = [(cluster, OVERLOAD_FACTOR), (create_second_user(cluster), SECOND_KEY_SHARE)]
    with ThreadPoolExecutor() as executor:
        runs = [
            executor.submit(
                user.run_bench, f"{options} {build_load_options(operation, peak, factor)}"
            )
            for user, factor in users
        ]
    first, second = (run.result()[operation] for run in runs)
    peak_rate = peak["requests_per_second"]
    success_count = first["success_count"] + second["success_count"]
    ratio = success_count / first["elapsed_seconds"] / peak_rate
    offered_rate = (first["success_count"] + first["failure_count"]) / first["elapsed_seconds"]
    memory = read_memory_mib(cluster.load_cluster_file()["gateways"][0]["pid"], "status", "VmHWM")
    print(f"4 MiB {operation}: peak {peak_rate:.0f}/s")
    print(f"  answered {offered_rate / peak_rate:.1f}x the peak; successes {ratio:.0%} of the peak")
    for label, report in [("first", first), ("second", second)]:
        print(f"  {label} key: {report['success_count']} succeeded, errors {report['errors']}")
    print(f"  p99 of the second key: {second['latency']['p99_ms']} ms")
    print(f"  peak resident size of the gateway so far: {memory:.0f} MiB")
    is_refusal_correct = set(first["errors"]) == {"SlowDown"} and not second["errors"]
    return is_refusal_correct and ratio >= MIN_THROUGHPUT_RATIO


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--read-seconds", type=int, default=30)
    parser.add_argument(
        "--write-seconds", type=int, default=5, help="each takes up to 2 GB of disk"
    )
    arguments = parser.parse_args()
    with start_clast("--gateways 1 --cache-size 0") as cluster:
        runs = [
            cluster.run_bench(f"{DATASET} --concurrency {count}")["reads"] for count in (16, 64)
        ]
        peak = max(runs, key=lambda run: run["requests_per_second"])
        results = [measure_overload(cluster, "reads", peak, arguments.read_seconds)]
        peak = cluster.run_bench(f"{DATASET} --workload put --writers 48")["writes"]
        results.append(measure_overload(cluster, "writes", peak, arguments.write_seconds))
    if not all(results):
        raise SystemExit(
            f"expected {MIN_THROUGHPUT_RATIO:.0%} of the peak, and SlowDown for the first key only"
        )


if __name__ == "__main__":
    main()
