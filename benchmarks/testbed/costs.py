"""Disk time, traffic and CPU time, sampled outside the servers."""

import statistics
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from systems import sum_cpu_seconds

from testbed.cluster import Testbed
from testbed.emulators import Counters, read_cross_site_bytes
from testbed.machine import ProcessorSample, find_worst_figures

Figures = dict[str, Any]


@dataclass(frozen=True)
class Sample:
    """Cumulative counters at `time`, which is on the monotonic clock."""

    time: float
    server_cpu_seconds: float
    emulator_cpu_seconds: Counters
    cpu_ticks: Counters
    disks: dict[str, Counters]
    cross_site_bytes: int
    processor_samples: list[ProcessorSample]


def read_cpu_ticks() -> Counters:
    # The columns are user, nice, system, idle, iowait, irq, softirq and steal.
    ticks = [int(value) for value in Path("/proc/stat").read_text().split()[1:9]]
    return {
        "total_ticks": sum(ticks),
        "busy_ticks": sum(ticks) - sum(ticks[3:5]),
        "steal_ticks": ticks[7],
    }


def take_sample(testbed: Testbed) -> Sample:
    now = time.monotonic()
    counters = testbed.disks.read_counters()
    return Sample(
        time=now,
        server_cpu_seconds=testbed.measure_cpu_seconds(),
        emulator_cpu_seconds={
            "disk": sum_cpu_seconds([testbed.disks.process.pid]),
            "link": sum_cpu_seconds([testbed.link_emulator.pid]),
        },
        cpu_ticks=read_cpu_ticks(),
        disks={name: counters.get(name, {}) for name in testbed.disk_names},
        cross_site_bytes=read_cross_site_bytes(),
        processor_samples=testbed.processor_samples.copy(),
    )


def summarize_utilizations(utilizations: dict[str, float]) -> Figures:
    return {
        "mean_disk_utilization": statistics.mean(utilizations.values() or [0]),
        "max_disk_utilization": max(utilizations.values(), default=0),
        "disk_utilizations": utilizations,
    }


def compute_costs(start: Sample, end: Sample, unit: str, unit_count: float) -> Figures:
    """Divide all that the cluster did between two samples by `unit_count`."""

    def compute_increases(counter: str) -> dict[str, float]:
        return {
            name: counters.get(counter, 0) - start.disks[name].get(counter, 0)
            for name, counters in end.disks.items()
        }

    busy_seconds = compute_increases("busy_seconds")
    totals = {
        "disk_ms": 1e3 * sum(busy_seconds.values()),
        "seeks": sum(compute_increases("seek_count").values()),
        "syncs": sum(compute_increases("sync_count").values()),
        "disk_read_mb": sum(compute_increases("read_bytes").values()) / 1e6,
        "disk_written_mb": sum(compute_increases("write_bytes").values()) / 1e6,
        "cross_site_mb": (end.cross_site_bytes - start.cross_site_bytes) / 1e6,
        "cpu_ms": 1e3 * (end.server_cpu_seconds - start.server_cpu_seconds),
    }
    seconds = end.time - start.time
    utilizations = {name: value / seconds for name, value in busy_seconds.items()}
    ticks = {name: value - start.cpu_ticks[name] for name, value in end.cpu_ticks.items()}
    return {
        "seconds": seconds,
        "cost_unit": unit,
        **{name: total / unit_count if unit_count else None for name, total in totals.items()},
        "active_disk_count": sum(value > 0 for value in busy_seconds.values()),
        **summarize_utilizations(utilizations),
        "machine_cpu_utilization": ticks["busy_ticks"] / max(1, ticks["total_ticks"]),
        "steal_fraction": ticks["steal_ticks"] / max(1, ticks["total_ticks"]),
        **{
            f"{name}_emulator_cores": (value - start.emulator_cpu_seconds[name]) / seconds
            for name, value in end.emulator_cpu_seconds.items()
        },
        **find_worst_figures(end.processor_samples, start.time, end.time),
    }
