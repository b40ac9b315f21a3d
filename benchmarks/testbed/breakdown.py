"""Where the time goes: the limits of the hardware, and the phases of reads and of repair."""

import math
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from scenarios import INGEST_MEGABYTES_PER_READ

from testbed.metrics import Metrics, group_series

# The model of hdd.c.
SEEK_MS, DISK_BYTES_PER_MS = 8, 220e3
# Record bytes per fragment byte, and slots per symbol in the smallest layout.
RECORD_OVERHEAD, MIN_EXPANSION = 1.0127, 1.5
READ_DISK_MS = SEEK_MS + (4 << 20) * RECORD_OVERHEAD / DISK_BYTES_PER_MS
INGEST_DISK_MS = 1e6 * INGEST_MEGABYTES_PER_READ * MIN_EXPANSION / DISK_BYTES_PER_MS
QUANTILES = {"median": 0.5, "p90": 0.9, "p99": 0.99}
PHASES = {
    "replanning": "waiting for a late or failed holder",
    "disk_queue": "disk queue",
    "disk_service": "disk service",
    "link": "link, and CPU at both ends",
    "cpu": "CPU after the last response",
}
REPAIR_PHASES = {
    "certify": "drawing and certifying rows",
    "begin": "the command that begins them",
    "site_rate": "waiting for the rate between sites",
    "open": "opening the new file",
    "admission": "waiting for permits and node rates",
    "cross_site_chain": "a chain across sites",
    "site_chain": "a chain within a site",
    "sync": "syncing the new file",
    "audit": "the audit",
    "commit": "the commit, and a new view",
}
LISTED_COUNT = 5
Rows = list[list[str]]


def align_columns(rows: Rows) -> list[str]:
    label_width, *widths = (max(map(len, column)) for column in zip(*rows, strict=True))
    return [
        "  ".join([label.ljust(label_width), *map(str.rjust, cells, widths)]).rstrip()
        for label, *cells in rows
    ]


def format_number(value: float | None, precision: int = 0) -> str:
    return "failed" if value is None else f"{value:,.{precision}f}"


def format_shares(counts: Counter[str], limit: int | None = None) -> str:
    shares = (+counts).most_common(limit)
    return ", ".join(f"{name} {count / counts.total():.0%}" for name, count in shares)


def get_quantile(values: Sequence[float], quantile: float) -> float:
    return sorted(values)[max(0, math.ceil(quantile * len(values)) - 1)]


def weigh_classes(counts: Counter[str], start: float, end: float) -> dict[str, float]:
    """Return the fraction of each latency class that lies between the quantiles `start`, `end`."""
    weights, rank, total = {}, 0.0, counts.total()
    for bound in sorted(+counts, key=float):
        overlap = min(rank + counts[bound], end * total) - max(rank, start * total)
        if overlap > 0:
            weights[bound] = overlap / counts[bound]
        rank += counts[bound]
    return weights


def compute_phase_means(metrics: Metrics, start: float, end: float) -> dict[str, float]:
    """Return the mean milliseconds of each phase of the fetches between two quantiles."""
    counts = group_series(metrics, "read_fetches_total", "max_ms")
    seconds = group_series(metrics, "read_fetch_seconds_total", "max_ms", "phase")
    weights = weigh_classes(counts, start, end)
    count = sum(weight * counts[bound] for bound, weight in weights.items())
    return {
        phase: 1e3
        * sum(weight * seconds[f"{bound} {phase}"] for bound, weight in weights.items())
        / count
        for phase in PHASES
    }


def format_metadata_bound(metrics: Metrics, quantile: float) -> str:
    buckets = group_series(metrics, "read_manifest_seconds_bucket", "le")
    bounds = [float(le) for le, count in buckets.items() if count >= quantile * buckets["+Inf"]]
    return f"<{1e3 * min(bounds):.0f}"


def describe_reads(figures: dict[str, Any]) -> list[str]:
    metrics = figures["gateway_metrics"]
    latencies = [figures[f"read_p{100 * quantile:.0f}_ms"] for quantile in QUANTILES.values()]
    rows = [
        ["Reads, ms", *QUANTILES, "fastest 90%", "slowest 1%"],
        ["At the client", *map(format_number, latencies), "", ""],
    ]
    counts = group_series(metrics, "read_fetches_total", "max_ms")
    if not counts.total():
        return [*align_columns(rows), "The gateways reported no phases of fetches."]
    bounds = [format_metadata_bound(metrics, quantile) for quantile in QUANTILES.values()]
    rows.append(["Metadata", *bounds, "", ""])
    ranges = [(quantile - 0.001, quantile + 0.001) for quantile in QUANTILES.values()]
    columns = [compute_phase_means(metrics, *pair) for pair in [*ranges, (0, 0.9), (0.99, 1)]]
    rows.append(["Fetch from the nodes", *(f"{sum(means.values()):.0f}" for means in columns)])
    for phase, label in PHASES.items():
        rows.append([f"  {label}", *(f"{means[phase]:.1f}" for means in columns)])
    responses = group_series(metrics, "read_fetches_total", "max_ms", "response")
    weights = weigh_classes(counts, 0.99, 1).items()
    kinds: Any = {
        kind: sum(weight * responses[f"{bound} {kind}"] for bound, weight in weights)
        for kind in ["direct", "recovery"]
    }
    sites, nodes = (group_series(metrics, "read_tail_fetches_total", by) for by in ["site", "node"])
    return [
        *align_columns(rows),
        f"The slowest 1% waited for: {format_shares(Counter(kinds))}",
        f"  by site: {format_shares(sites)}",
        f"  by node: {format_shares(nodes, LISTED_COUNT)}, of {len(+nodes)} nodes",
    ]


def describe_runs(figures: dict[str, Any]) -> list[str]:
    runs = group_series(figures["gateway_metrics"], "read_fetched_runs_total", "cause")
    read_count = max(1, figures["read_count"])
    cells = [f"{cause} {count / read_count:.2f}" for cause, count in (+runs).most_common()]
    return [f"Runs per read: {', '.join(cells)}"] if cells else []


def describe_disks(figures: dict[str, Any]) -> list[str]:
    """These are the nodes' own metrics, so they omit the nodes that failed."""
    metrics = figures["node_metrics"]

    def build_rows(*labels: str) -> Rows:
        """Return a row for each value of `labels`, in descending order of the queue delay."""
        requests, wait_seconds, disk_seconds = (
            group_series(metrics, f"node_queue_{name}_total", *labels, **{"class": "client_read"})
            for name in ["requests", "wait_seconds", "disk_seconds"]
        )
        names = sorted(+requests, key=lambda name: -wait_seconds[name] / requests[name])
        return [
            [
                f"  {Path(name).name}",
                f"{requests[name] / figures['seconds']:,.0f}",
                *(
                    f"{1e3 * time[name] / requests[name]:.1f}"
                    for time in [wait_seconds, disk_seconds]
                ),
            ]
            for name in names
        ]

    if not (site_rows := build_rows("site")):
        return []
    rows = [["Disk reads of clients", "per second", "queue, ms", "service, ms"], *sorted(site_rows)]
    rows += [["The longest queues", "", "", ""], *build_rows("directory")[:LISTED_COUNT]]
    classes = group_series(metrics, "node_queue_disk_seconds_total", "class")
    return [*align_columns(rows), f"Disk time: {format_shares(classes)}"]


def describe_utilization(figures: dict[str, Any]) -> list[str]:
    values = list(figures["disk_utilizations"].values())
    cells = [f"{get_quantile(values, quantile):.0%}" for quantile in [0.1, 0.5, 0.9, 1]]
    lines = [f"Each disk busy (p10, median, p90, highest): {', '.join(cells)}"]
    failure_second, timeline = figures.get("failure_second"), figures.get("timeline", [])
    seconds = [
        row["mean_disk_utilization"]
        for row in timeline
        if "scheduled_read_count" in row and "mean_disk_utilization" in row
    ]
    if failure_second and 0 < (index := int(failure_second)) < len(seconds):
        before, after = (sum(part) / len(part) for part in [seconds[:index], seconds[index:]])
        lines.append(f"All disks busy: {before:.0%} before the failure, {after:.0%} after it")
    return lines


def describe_limits(figures: dict[str, Any]) -> list[str]:
    """Compare the main job with the least that the emulated hardware needs."""
    if not (limits := figures.get("limits")):
        return []
    disk_ms = READ_DISK_MS + INGEST_DISK_MS
    rows = [
        ["", "measured", "limit"],
        ["Reads/s", f"{figures['read_rate']:,.0f}", f"{1e3 * limits['disk_count'] / disk_ms:,.0f}"],
        ["Disk ms per read", format_number(figures["disk_ms"], 1), f"{disk_ms:.1f}"],
        [
            "Median read, ms",
            format_number(figures["read_p50_ms"]),
            f"{limits['round_trip_ms'] + SEEK_MS + (1 << 20) / DISK_BYTES_PER_MS:.0f}",
        ],
    ]
    explanations = [
        "how the limit is counted",
        f"{limits['disk_count']} working disks, always busy",
        f"a seek and 4 MiB ({READ_DISK_MS:.1f}), and its share of the ingest, without seeks",
        "a round trip, a seek and 1 MiB",
    ]
    if "repair_mb" in figures:
        write_seconds = 1e3 * figures["repair_mb"] / DISK_BYTES_PER_MS / limits["site_disk_count"]
        limit = limits["repair_delay_seconds"] + write_seconds
        rows.append(["Repair, s", format_number(figures["repair_end_seconds"], 1), f"{limit:.1f}"])
        explanations.append("the repair delay, and writing the slots to the site's other disks")
    return list(map("  ".join, zip(align_columns(rows), explanations, strict=True)))


def describe_repair(figures: dict[str, Any]) -> list[str]:
    if "repair_mb" not in figures:
        return []
    names = ["start", "half", "90_percent", "end"]
    times = ", ".join(format_number(figures[f"repair_{name}_seconds"], 1) for name in names)
    size = f"{figures['repair_mb']:,.0f} MB"
    return [f"Repair of {size}, s from the failure (start, half, 90%, all): {times}"]


def describe_repair_phases(figures: dict[str, Any]) -> list[str]:
    counts, seconds = (
        group_series(figures["gateway_metrics"], f"repair_{name}_total", "phase")
        for name in ["phases", "phase_seconds"]
    )
    rows = [
        [f"  {label}", f"{counts[phase]:.0f}", f"{1e3 * seconds[phase] / counts[phase]:,.0f}"]
        for phase, label in REPAIR_PHASES.items()
        if counts[phase]
    ]
    return align_columns([["Phases of transfers", "count", "mean, ms"], *rows]) if rows else []


def format_breakdown(figures: dict[str, Any]) -> list[str]:
    if "gateway_metrics" not in figures:
        return []
    sections = [describe_repair(figures) + describe_repair_phases(figures)]
    if "read_count" in figures:
        sections[:0] = [
            describe_limits(figures),
            describe_reads(figures) + describe_runs(figures),
            describe_disks(figures) + describe_utilization(figures),
        ]
    lines = [line for section in sections if section for line in [*section, ""]]
    return [f"Where the time goes ({figures['name']}):", *lines] if lines else []
