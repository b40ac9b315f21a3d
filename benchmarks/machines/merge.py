"""Merges the results of all machines into one report."""

import json
import math
import statistics
from collections import Counter
from itertools import zip_longest
from pathlib import Path
from typing import Any

from scenarios import INGEST_MEGABYTES_PER_READ
from testbed.breakdown import (
    QUANTILES,
    align_columns,
    format_breakdown,
    format_number,
    get_quantile,
)
from testbed.costs import Figures, summarize_utilizations
from testbed.load import MAX_P99_MS, Histogram, compute_quantile, summarize_seconds
from testbed.machine import list_invalidating_limits
from testbed.main_scenario import (
    GOAL_RATE,
    P99_TARGET,
    evaluate_burst,
    is_within_limit,
    list_missed_targets,
)
from testbed.report import format_summary_line, format_table

from machines.measurement import RESULT_FILE_NAME
from machines.plan import Plan

SUMMED_FIGURES = [
    "read_count",
    "read_failure_count",
    "read_rate",
    "read_mb_per_second",
    "write_failure_count",
    "write_mb_per_second",
    "wrong_bytes",
    "lost_file_count",
]
COSTS = ["disk_ms", "seeks", "syncs", "disk_read_mb", "disk_written_mb", "cpu_ms"]
# The name and scale of each figure that is compared between the machines.
MACHINE_FIGURES = {
    "median read, ms": ("read_p50_ms", 1),
    "p99 of reads, ms": ("read_p99_ms", 1),
    "CPU, %": ("machine_cpu_utilization", 100),
    "steal time, %": ("steal_fraction", 100),
    "disks busy, %": ("mean_disk_utilization", 100),
}


def load_results(directory: Path) -> tuple[Plan, list[Figures]]:
    results = [json.loads(path.read_text()) for path in directory.rglob(RESULT_FILE_NAME)]
    if not results:
        raise SystemExit(f"error: there is no {RESULT_FILE_NAME} under {directory}")
    results.sort(key=lambda result: result["index"])
    plan, indices = Plan(**results[0]["plan"]), [result["index"] for result in results]
    if indices != list(range(plan.machine_count)):
        raise SystemExit(
            f"error: expected one result from each of {plan.machine_count} machines, "
            f"but {directory} has those of {indices}"
        )
    return plan, results


def sum_mappings(mappings: list[Any]) -> Any:
    totals: Counter[Any] = Counter()
    for mapping in mappings:
        totals.update(dict(mapping))
    return dict(totals)


def merge_results(results: list[Figures]) -> Figures:
    """Merge the figures that the machines have for one step."""
    figures: Figures = {"name": results[0]["name"]}
    for name in SUMMED_FIGURES:
        if values := [result[name] for result in results if name in result]:
            figures[name] = sum(values)
    for name in ["seconds", "read_start_delay_p99_ms"]:
        figures[name] = max(result[name] for result in results)
    for name in ["machine_cpu_utilization", "steal_fraction"]:
        figures[name] = statistics.mean(result[name] for result in results)
    figures["cost_unit"] = "read"
    for name in COSTS:
        figures[name] = sum(result[name] for result in results) / max(1, figures["read_count"])
    for name in ["disk_utilizations", "gateway_metrics", "node_metrics"]:
        figures[name] = sum_mappings([result.get(name, {}) for result in results])
    figures |= summarize_utilizations(figures["disk_utilizations"])
    seconds = zip_longest(*(result["histograms"] for result in results), fillvalue=[])
    histograms: list[Histogram] = [list(sum_mappings(list(second)).items()) for second in seconds]
    for quantile in QUANTILES.values():
        figures[f"read_p{100 * quantile:.0f}_ms"] = compute_quantile(histograms, quantile)
    return figures | summarize_seconds(histograms, []) | dict(results[-1].get("repair", {}))


def format_machines(results: list[Figures], steps: list[tuple[Figures, ...]]) -> list[str]:
    """Show how the machines differ: the value that half, 90% and all of them stay within."""
    rows = [["Machines", "half", "90%", "all", "highest on"]]
    series = {"Storing the dataset, s": [result["store_seconds"] for result in results]}
    for step in steps:
        for label, (name, scale) in MACHINE_FIGURES.items():
            series[f"{step[0]['name']}: {label}"] = [
                math.inf if figures[name] is None else scale * figures[name] for figures in step
            ]
    for label, values in series.items():
        cells = (format_number(get_quantile(values, quantile), 1) for quantile in [0.5, 0.9, 1])
        rows.append([label, *cells, f"machine {values.index(max(values))}"])
    return align_columns(rows)


def format_plain_tcp(results: list[Figures]) -> str:
    latencies = [latency for result in results for latency in result["tcp_latencies_ms"]]
    quantiles = (
        f"{name} {get_quantile(latencies, value):.0f} ms" for name, value in QUANTILES.items()
    )
    text = ", ".join(quantiles) if latencies else "no request was scheduled"
    return f"Plain TCP, 4 MiB at the same rate, without Clast or disks: {text}"


def evaluate_targets(plan: Plan, figures: Figures) -> list[str]:
    """Return the targets that one step misses, which are those of the testbed's scenario."""
    targets = list_invalidating_limits(figures)
    if plan.scenario == "main":
        ingest_rate = (plan.rate or GOAL_RATE) * INGEST_MEGABYTES_PER_READ
        return targets + list_missed_targets(figures, ingest_rate)
    if plan.scenario == "burst":
        return targets + evaluate_burst(figures, plan.seconds)
    if plan.scenario == "ingest" and not is_within_limit(figures["read_p99_ms"], MAX_P99_MS):
        targets.append(P99_TARGET)
    if figures.get("repair_end_seconds", 0) is None:
        targets.append("repair completes")
    return targets


def build_report(directory: Path) -> tuple[Figures, str]:
    """Return the report as a JSON document and as text."""
    plan, results = load_results(directory)
    steps = list(zip(*(result["measurements"] for result in results), strict=True))
    measurements = [merge_results(list(step)) for step in steps]
    missed_targets = [target for step in measurements for target in evaluate_targets(plan, step)]
    report = {
        "scenario": plan.scenario,
        "plan": results[0]["plan"],
        "time_dilation": 1,
        "measurements": measurements,
        "summary": {},
        "missed_targets": missed_targets,
    }
    lines = [
        f"{plan.scenario}: {plan.count_nodes()} nodes on {plan.machine_count} machines",
        *format_table(measurements),
        "",
        *(line for figures in measurements for line in format_breakdown(figures)),
        *format_machines(results, steps),
        format_plain_tcp(results),
        *(f"Missed target: {description}" for description in missed_targets),
        format_summary_line(report),
    ]
    return report, "\n".join(lines)
