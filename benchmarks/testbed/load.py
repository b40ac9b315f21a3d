"""Runs of `clast bench`, with the costs of exactly their measured period."""

import json
import math
import os
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from itertools import zip_longest
from pathlib import Path
from typing import Any

from resources import read_memory_mib
from systems import System

from testbed.cluster import Testbed, print_progress
from testbed.conditions import apply_conditions
from testbed.costs import Figures, compute_costs, take_sample
from testbed.emulators import start_process
from testbed.machine import measure_footprint
from testbed.metrics import Metrics, scrape_gateways, sum_increases
from testbed.outage import Outage, Repair, run_outage
from testbed.timeline import record_timeline, take_disk_utilizations

CHUNK_SIZE = 4 << 20
MAX_P99_MS = 250
HISTOGRAM_FILE_NAME = "histograms.json"
METRIC_NAMES = ["gateway_metrics", "node_metrics"]
# Pairs of a latency in milliseconds, or None for failed requests, and a count.
Histogram = list[tuple[float | None, int]]


class BenchProcess:
    """A running `clast bench`. It fails if it finds a wrong byte or a lost file."""

    def __init__(self, stack: ExitStack, system: System, program: Path, options: str) -> None:
        self.options = options
        self.report_path = system.directory / "report.json"
        self.histogram_path = system.directory / HISTOGRAM_FILE_NAME
        command = [program, "bench", "--json", "--print-phases"]
        command += [f"--histogram-file={self.histogram_path}", *options.split()]
        with self.report_path.open("w") as output:
            self.process = start_process(
                stack,
                *command,
                env=os.environ | system.environment,
                stdout=output,
                stderr=subprocess.PIPE,
                text=True,
            )

    def wait_for_phase(self, phase: str | None) -> None:
        """Forward error messages until `phase` is printed, or until the process exits if None."""
        for line in self.process.stderr or []:
            if line == f"measurement {phase}\n":
                return
            if not line.startswith("measurement "):
                sys.stderr.write(line)
        if (status := self.process.wait()) or phase:
            raise SystemExit(f"error: `clast bench {self.options}` exited with status {status}")

    def wait_for_report(self) -> Any:
        self.wait_for_phase(None)
        return json.loads(self.report_path.read_text())


def store_dataset(testbed: Testbed, dataset_options: str) -> None:
    print_progress(f"Storing the dataset: {dataset_options}")
    with testbed.disks.suspend_delays(), ExitStack() as stack:
        BenchProcess(
            stack,
            testbed,
            testbed.config.load_generator,
            f"{dataset_options} --duration 0s --warmup 0s",
        ).wait_for_report()


def measure_load(testbed: Testbed, options: str, outage: Outage | None = None) -> Figures:
    """Run `clast bench` with `options`. The delay of `outage` starts after the warm-up."""
    print_progress(f"Measuring: {options}")
    gateways = testbed.load_cluster_file()["gateways"]
    with ExitStack() as stack:
        # The read-back continues in real time after the load and the repair.
        conditions = stack.enter_context(ExitStack())
        conditions.enter_context(apply_conditions(testbed))
        executor = stack.enter_context(ThreadPoolExecutor())
        cancellation = threading.Event()
        stack.callback(cancellation.set)
        load_end = threading.Event()
        stack.callback(load_end.set)

        def start_scrapes() -> list[Future[list[Metrics]]]:
            return [
                executor.submit(scrape_gateways, gateways),
                executor.submit(scrape_gateways, gateways[-1:], "/metrics/nodes"),
            ]

        bench = BenchProcess(stack, testbed, testbed.config.load_generator, options)
        bench.wait_for_phase("started")
        timeline = executor.submit(record_timeline, testbed, load_end)
        repair = executor.submit(run_outage, testbed, outage, cancellation) if outage else None
        first_scrapes, start = start_scrapes(), take_sample(testbed)
        bench.wait_for_phase("finished")
        last_scrapes, end = start_scrapes(), take_sample(testbed)
        load_end.set()
        figures: Figures = measure_footprint(testbed.directory)
        repair_result = repair.result() if repair else None
        conditions.close()
        report = bench.wait_for_report()
        figures |= summarize_report(report) | compute_costs(start, end, *count_units(report))
        for name, first, last in zip(METRIC_NAMES, first_scrapes, last_scrapes, strict=True):
            figures[name] = sum_increases(first.result(), last.result())
        histograms = json.loads(bench.histogram_path.read_text())
        figures |= take_disk_utilizations(timeline.result(), len(histograms))
        figures |= summarize_seconds(histograms, timeline.result())
        if outage:
            figures["failure_second"] = outage.delay_seconds
        if repair_result:
            figures |= repair_result.compute_figures(end.time)
            if histograms := select_repair_seconds(histograms, start.time, repair_result):
                figures["read_p99_during_repair_ms"] = compute_quantile(histograms, 0.99)
    return figures


def count_units(report: Any) -> tuple[str, float]:
    """Return what costs are divided by: successful reads, or else chunks written."""
    if report["reads"]:
        return "read", report["reads"]["success_count"]
    megabytes = report["writes"]["megabytes_per_second"] * report["writes"]["elapsed_seconds"]
    return "4 MiB written", megabytes * 1e6 / CHUNK_SIZE


def summarize_report(report: Any) -> Figures:
    figures = {name: report[name] for name in ["wrong_bytes", "lost_file_count"]}
    for prefix in ["read", "write"]:
        if not (operations := report[f"{prefix}s"]):
            continue
        values = operations["latency"] | {
            "count": operations["success_count"],
            "failure_count": operations["failure_count"],
            "errors": operations["errors"],
            "rate": operations["requests_per_second"],
            "mb_per_second": operations["megabytes_per_second"],
            "worst_10s_p99_ms": operations["worst_window"]["p99_ms"],
            "start_delay_p99_ms": operations["start_delay"]["p99_ms"],
        }
        if latency := operations.get("failure_latency"):
            values["failure_p99_ms"] = latency["p99_ms"]
        figures |= {f"{prefix}_{name}": value for name, value in values.items()}
    return figures


def summarize_latencies(latencies: list[float]) -> Figures:
    """`latencies` are in seconds, and infinite for failed requests."""
    failure_count = latencies.count(math.inf)
    figures: Figures = {
        "answer_count": len(latencies) - failure_count,
        "read_failure_count": failure_count,
    }
    for name, fraction in [("p50", 0.5), ("p90", 0.9), ("p99", 0.99), ("max", 1)]:
        latency = sorted(latencies)[math.ceil(fraction * len(latencies)) - 1]
        figures[f"read_{name}_ms"] = 1e3 * latency if latency < math.inf else None
    return figures


def measure_peak_memory(testbed: Testbed) -> Figures:
    pids = [gateway["pid"] for gateway in testbed.load_cluster_file()["gateways"]]
    return {"gateway_peak_mib": max(read_memory_mib(pid, "status", "VmHWM") for pid in pids)}


def count_late_reads(histogram: Histogram) -> int:
    return sum(count for latency, count in histogram if latency is None or latency > MAX_P99_MS)


def summarize_seconds(histograms: list[Histogram], timeline: list[Figures]) -> Figures:
    """Join the reads that were scheduled in each second with that second's counters."""
    rows = []
    for second, (histogram, counters) in enumerate(zip_longest(histograms, timeline)):
        row: Figures = {"second": second} | (counters or {})
        if histogram:
            row["scheduled_read_count"] = sum(count for _, count in histogram)
            row["read_failure_count"] = dict(histogram).get(None, 0)
            row["late_read_count"] = count_late_reads(histogram)
            row["read_p99_ms"] = compute_quantile([histogram], 0.99)
        rows.append(row)
    figures: Figures = {"timeline": rows}
    if quantiles := [row["read_p99_ms"] for row in rows if "read_p99_ms" in row]:
        figures["read_worst_second_p99_ms"] = None if None in quantiles else max(quantiles)
        figures["late_read_count"] = sum(map(count_late_reads, histograms))
    return figures


def select_repair_seconds(
    histograms: list[Histogram], load_start_time: float, repair: Repair
) -> list[Histogram]:
    """Return the non-empty histograms of the seconds that overlap `repair`."""
    return [
        histogram
        for second, histogram in enumerate(histograms)
        if histogram and repair.start_time - 1 < load_start_time + second < repair.end_time
    ]


def compute_quantile(histograms: list[Histogram], quantile: float) -> float | None:
    """Return None if the quantile falls among the failed requests."""
    counts: Counter[float] = Counter()
    for histogram in histograms:
        counts.update(
            {math.inf if latency is None else latency: count for latency, count in histogram}
        )
    latency = sorted(counts.elements())[math.ceil(quantile * counts.total()) - 1]
    return latency if math.isfinite(latency) else None
