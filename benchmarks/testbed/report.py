"""The report of a run, as a JSON document and as a table."""

import os
from typing import Any

from testbed.breakdown import align_columns, format_breakdown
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
    "read_mb_per_second": ("Successful reads, MB/s", ".1f"),
    "read_failure_count": ("Refused or failed reads", "d"),
    "read_failure_p99_ms": ("  p99 of their duration, ms", ".0f"),
    "late_read_count": ("Late reads", "d"),
    "read_p50_ms": ("Read p50, ms", ".0f"),
    "read_p90_ms": ("Read p90, ms", ".0f"),
    "read_p99_ms": ("Read p99, ms", ".0f"),
    "read_worst_10s_p99_ms": ("  in the worst 10 s", ".0f"),
    "read_worst_second_p99_ms": ("  in the worst second", ".0f"),
    "read_p99_during_repair_ms": ("  during repair", ".0f"),
    "read_max_ms": ("Read maximum, ms", ".0f"),
    "read_start_delay_p99_ms": ("Start of a read after its schedule, p99, ms", ".1f"),
    "recovery_seconds": ("End of the burst to the last late second, s", ".0f"),
    "hedged_fragments_per_read": ("Hedged fragments per read", ".2f"),
    "cache_hit_rate": ("Cache hit rate", ".1%"),
    "write_mb_per_second": ("Ingest, MB/s", ".1f"),
    "write_failure_count": ("Failed writes", "d"),
    "write_p50_ms": ("Upload p50, ms", ".0f"),
    "write_p99_ms": ("Upload p99, ms", ".0f"),
    "write_start_delay_p99_ms": ("  of which waiting for one of --writers", ".0f"),
    "wrong_bytes": ("Wrong bytes", "d"),
    "lost_file_count": ("Lost files", "d"),
    "cost_unit": ("Costs per", ""),
    "disk_ms": ("  disk time, ms", ".1f"),
    "seeks": ("  seeks", ".1f"),
    "syncs": ("  syncs", ".2f"),
    "disk_read_mb": ("  read from disks, MB", ".3f"),
    "disk_written_mb": ("  written to disks, MB", ".3f"),
    "cross_site_mb": ("  between sites, MB", ".3f"),
    "cpu_ms": ("  CPU of the servers, ms", ".1f"),
    "gateway_peak_mib": ("Highest memory of a gateway so far, MiB", ".0f"),
    "busiest_node_cores": ("Cores of the busiest node", ".2f"),
    "node_cores": ("Cores of all nodes", ".2f"),
    "repair_mb": ("Repaired, MB", ".0f"),
    "repair_mb_per_second": ("Repair rate, MB/s", ".1f"),
    "repair_start_seconds": ("Failure to start of repair, s", ".1f"),
    "repair_end_seconds": ("Failure to end of repair, s", ".1f"),
    "repair_slot_count": ("Replaced slots", "d"),
    "repair_seconds": ("First transfer to last commit, s", ".1f"),
    "repair_limit_seconds": ("  limit of the disks and rates, s", ".1f"),
    "repair_limit_fraction": ("  rate relative to that limit", ".0%"),
    "repair_busiest_disk_fraction": ("  share for which the busiest disk transferred", ".0%"),
    "repair_tail_fraction": ("  share of the last 10% of the bytes", ".0%"),
    "active_disk_count": ("Active disks", "d"),
    "mean_disk_utilization": ("Mean disk utilization", ".0%"),
    "max_disk_utilization": ("Highest disk utilization", ".0%"),
    "machine_cpu_utilization": ("CPU utilization of the machine", ".0%"),
    "steal_fraction": ("  steal time", ".1%"),
    "disk_emulator_cores": ("  cores of the disk emulator", ".2f"),
    "link_emulator_cores": ("  cores of the link emulator", ".2f"),
    "processor_wait_ms": ("  worst second: wait per timeslice, ms", ".3f"),
    "max_thread_utilization": ("  worst second: busiest thread, runnable", ".0%"),
    "process_memory_gb": ("Private memory of all processes, GB", ".1f"),
    "node_memory_gb": ("  of the nodes", ".1f"),
    "gateway_memory_gb": ("  of the gateways", ".1f"),
    "data_gb": ("Files in TMPDIR, GB", ".1f"),
    "fetch_ratio": ("Fetches, relative to one query per gateway", ".2f"),
    "highest_passing_rate": ("Highest passing rate, reads/s", ".0f"),
    "p99_increase_ms": ("Increase of p99 during scrub and repair, ms", ".0f"),
    "fraction_of_peak": ("Successful reads, relative to the peak", ".0%"),
    "holder_count": ("Disks that hold the files", "d"),
    "lookup_increase_ms": ("Added by an uncached manifest, p50, ms", ".1f"),
    "min_delivery_ms": ("Least time for the seeks and bytes of all stations, ms", ".0f"),
    "scan_seconds": ("Duration of the scan, s", ".0f"),
    "needless_repair_mb": ("Repaired without a failure, MB", ".0f"),
}
# The short names of the figures in the summary line.
SUMMARY_NAMES = {
    "read_rate": "reads/s",
    "read_p50_ms": "p50",
    "read_p99_ms": "p99",
    "read_worst_second_p99_ms": "worst_second",
    "late_read_count": "late",
    "read_failure_count": "refused",
    "recovery_seconds": "recovery_s",
    "write_mb_per_second": "ingest_MB/s",
    "repair_mb_per_second": "repair_MB/s",
    "cache_hit_rate": "hits",
    "disk_ms": "disk_ms",
    "cross_site_mb": "cross_site_MB",
    "cpu_ms": "cpu_ms",
    "mean_disk_utilization": "disks",
    "machine_cpu_utilization": "cpu",
    "steal_fraction": "steal",
    "processor_wait_ms": "cpu_wait_ms",
}
# The heading and format of each column of a timeline. The gateways' counters follow them.
TIMELINE_COLUMNS = {
    "second": ("s", "d"),
    "scheduled_read_count": ("reads", "d"),
    "read_p99_ms": ("p99", ".0f"),
    "late_read_count": ("late", "d"),
    "read_failure_count": ("refused", "d"),
    "disk_read_count": ("disk_reads", ".0f"),
    "disk_write_count": ("writes", ".0f"),
    "mean_disk_utilization": ("disks", ".0%"),
    "machine_cpu_utilization": ("cpu", ".0%"),
    "steal_fraction": ("steal", ".1%"),
    "processor_wait_ms": ("wait", ".3f"),
    "max_thread_utilization": ("thread", ".0%"),
    "page_faults": ("faults", ".0f"),
    "retransmitted_segments": ("retransmits", ".0f"),
    "retransmission_timeouts": ("rtos", ".0f"),
}


def build_report(scenario_name: str, run: Run) -> Figures:
    return {
        "scenario": scenario_name,
        "core_count": len(os.sched_getaffinity(0)),
        "time_dilation": run.config.time_dilation,
        "data_gibibytes": run.data_gibibytes,
        "measurements": run.measurements,
        "summary": run.summary,
        "missed_targets": run.missed_targets,
    }


def format_figure(figures: Figures, key: str, formats: dict[str, tuple[str, str]] = ROWS) -> str:
    if key not in figures:
        return ""
    return "failed" if figures[key] is None else format(figures[key], formats[key][1])


def format_utilizations(measurement: Figures) -> list[str]:
    values = [f"{100 * value:3.0f}" for value in measurement["disk_utilizations"].values()]
    lines = [f"Utilization of each disk in percent ({measurement['name']}):"]
    disk_count = measurement["cluster"]["disks_per_node"]
    nodes = [
        " ".join(values[start : start + disk_count]) for start in range(0, len(values), disk_count)
    ]
    for index, number in enumerate(SITE_NUMBERS):
        lines.append(f"  site-{number} {' '.join(nodes[index :: len(SITE_NUMBERS)])}")
    return [*lines, ""]


def format_table(measurements: list[Figures]) -> list[str]:
    rows = [["", *(measurement["name"] for measurement in measurements)]]
    for key, (label, _) in ROWS.items():
        if any(cells := [format_figure(measurement, key) for measurement in measurements]):
            rows.append([label, *cells])
    return align_columns(rows)


def format_timeline(measurement: Figures) -> list[str]:
    """Number the gateways' counters, whose names are long, and omit those that stay constant."""
    timeline = measurement.get("timeline", [])
    counters = [second.get("read_counters", {}) for second in timeline]
    names = sorted({name for values in counters for name, value in values.items() if value})
    headings = {name: f"#{number}" for number, name in enumerate(names, 1)}
    rows = [[*(heading for heading, _ in TIMELINE_COLUMNS.values()), *headings.values()]]
    for second, values in zip(timeline, counters, strict=True):
        cells = [format_figure(second, key, TIMELINE_COLUMNS) for key in TIMELINE_COLUMNS]
        rows.append(cells + [format_count(values.get(name, 0)) for name in names])
    legend = [f"{heading}: clast_read_{name}" for name, heading in headings.items()]
    return [f"Each second ({measurement['name']}):", *legend, *align_columns(rows), ""]


def format_count(value: float) -> str:
    return f"{value / 1e6:.0f}M" if value >= 1e6 else f"{value:.0f}"


def describe_clocks(report: dict[str, Any]) -> str:
    factor = report["time_dilation"]
    return f"clocks slowed {factor:g} times" if factor > 1 else "real time"


def format_summary_line(report: dict[str, Any]) -> str:
    sections = [f"{'FAIL' if report['missed_targets'] else 'PASS'} {report['scenario']}"]
    sections.append(describe_clocks(report))
    for measurement in report["measurements"]:
        cells = [
            f"{name}={format_figure(measurement, key)}"
            for key, name in SUMMARY_NAMES.items()
            if key in measurement
        ]
        sections.append(f"{measurement['name']}: {' '.join(cells)}")
    sections += [f"{key}={format_figure(report['summary'], key)}" for key in report["summary"]]
    return " | ".join(sections)


def format_report(report: dict[str, Any], has_timeline: bool) -> str:
    measurements = report["measurements"]
    cluster = measurements[0]["cluster"]
    lines = [line for measurement in measurements for line in format_utilizations(measurement)]
    if has_timeline:
        lines += [line for measurement in measurements for line in format_timeline(measurement)]
    lines.append(
        f"{report['scenario']}: {cluster['node_count']} nodes, {report['core_count']} cores, "
        f"{cluster['links']['round_trip_ms']:g} ms round trip, "
        f"{cluster['links']['site_mbit']:g} Mbit/s per site, {describe_clocks(report)}"
    )
    lines += format_table(measurements)
    lines += ["", *(line for measurement in measurements for line in format_breakdown(measurement))]
    summary = report["summary"]
    lines += [f"{ROWS[key][0]}: {format_figure(summary, key)}" for key in summary]
    lines += [f"Missed target: {description}" for description in report["missed_targets"]]
    return "\n".join([*lines, format_summary_line(report)])
