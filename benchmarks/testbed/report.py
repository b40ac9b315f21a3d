"""The report of a run, as a JSON document and as a table."""

import os
from typing import Any

from testbed.costs import Figures
from testbed.emulators import SITE_NUMBERS
from testbed.run import Run

# The label and format of each figure that the table shows, in its order.
ROWS = {
    "is_passing": ("Passes", ""),
    "seconds": ("Duration, s", ".1f"),
    "offered_read_rate": ("Offered reads/s", ".1f"),
    "read_concurrency": ("Reads in flight", "d"),
    "read_rate": ("Successful reads/s", ".1f"),
    "read_failure_count": ("Refused or failed reads", "d"),
    "read_p50_ms": ("Read p50, ms", ".0f"),
    "read_p99_ms": ("Read p99, ms", ".0f"),
    "read_worst_10s_p99_ms": ("  in the worst 10 s", ".0f"),
    "read_p99_during_repair_ms": ("  during repair", ".0f"),
    "read_max_ms": ("Read maximum, ms", ".0f"),
    "hedged_fragments_per_read": ("Hedged fragments per read", ".2f"),
    "write_mb_per_second": ("Ingest, MB/s", ".1f"),
    "write_failure_count": ("Failed writes", "d"),
    "write_p50_ms": ("PutObject p50, ms", ".0f"),
    "write_p99_ms": ("PutObject p99, ms", ".0f"),
    "wrong_bytes": ("Wrong bytes", "d"),
    "lost_file_count": ("Lost files", "d"),
    "cost_unit": ("Costs per", ""),
    "disk_ms": ("  disk time, ms", ".1f"),
    "seeks": ("  seeks", ".1f"),
    "disk_read_mb": ("  read from disks, MB", ".3f"),
    "disk_written_mb": ("  written to disks, MB", ".3f"),
    "cross_site_mb": ("  between sites, MB", ".3f"),
    "cpu_ms": ("  CPU of the servers, ms", ".1f"),
    "repair_mb": ("Repaired, MB", ".0f"),
    "repair_mb_per_second": ("Repair rate, MB/s", ".1f"),
    "repair_start_seconds": ("Failure to start of repair, s", ".1f"),
    "repair_end_seconds": ("Failure to end of repair, s", ".1f"),
    "active_disk_count": ("Active disks", "d"),
    "mean_disk_utilization": ("Mean disk utilization", ".0%"),
    "max_disk_utilization": ("Highest disk utilization", ".0%"),
    "machine_cpu_utilization": ("CPU utilization of the machine", ".0%"),
    "highest_passing_rate": ("Highest passing rate, reads/s", ".0f"),
    "p99_increase_ms": ("Increase of p99 during scrub and repair, ms", ".0f"),
    "fraction_of_peak": ("Successful reads, relative to the peak", ".0%"),
    "needless_repair_mb": ("Repaired without a failure, MB", ".0f"),
}


def build_report(scenario_name: str, run: Run) -> Figures:
    return {
        "scenario": scenario_name,
        "core_count": len(os.sched_getaffinity(0)),
        "data_gibibytes": run.data_gibibytes,
        "measurements": run.measurements,
        "summary": run.summary,
        "missed_targets": run.missed_targets,
    }


def format_figure(figures: Figures, key: str) -> str:
    if key not in figures:
        return ""
    return "failed" if figures[key] is None else format(figures[key], ROWS[key][1])


def format_utilizations(measurement: Figures) -> list[str]:
    values = [f"{100 * value:3.0f}" for value in measurement["disk_utilizations"].values()]
    lines = [f"Utilization of each disk in percent ({measurement['name']}):"]
    for index, number in enumerate(SITE_NUMBERS):
        lines.append(f"  site-{number} {' '.join(values[index :: len(SITE_NUMBERS)])}")
    return [*lines, ""]


def format_table(measurements: list[Figures]) -> list[str]:
    rows = [["", *(measurement["name"] for measurement in measurements)]]
    for key, (label, _) in ROWS.items():
        if any(cells := [format_figure(measurement, key) for measurement in measurements]):
            rows.append([label, *cells])
    label_width, *widths = (max(map(len, column)) for column in zip(*rows, strict=True))
    return [
        "  ".join([label.ljust(label_width), *map(str.rjust, cells, widths)])
        for label, *cells in rows
    ]


def format_report(report: dict[str, Any]) -> str:
    measurements = report["measurements"]
    cluster = measurements[0]["cluster"]
    lines = [line for measurement in measurements for line in format_utilizations(measurement)]
    lines.append(
        f"{report['scenario']}: {cluster['node_count']} nodes, {report['core_count']} cores, "
        f"{cluster['links']['round_trip_ms']:g} ms round trip, "
        f"{cluster['links']['site_mbit']:g} Mbit/s per site"
    )
    lines += format_table(measurements)
    summary = report["summary"]
    lines += [f"{ROWS[key][0]}: {format_figure(summary, key)}" for key in summary]
    lines += [f"Missed target: {description}" for description in report["missed_targets"]]
    return "\n".join(lines)
