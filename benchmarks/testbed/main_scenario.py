"""The main number: 4 MiB reads per second beside ingest, while nodes fail and are repaired."""

import math
from collections.abc import Callable

from scenarios import INGEST_MEGABYTES_PER_READ

from testbed.cluster import print_progress
from testbed.costs import Figures
from testbed.emulators import SITE_NUMBERS
from testbed.load import MAX_P99_MS
from testbed.machine import list_invalidating_limits
from testbed.outage import Outage, start_lasting_outage
from testbed.run import DEFERRED_REPAIR, REPAIR_DELAY_SECONDS, Run

CACHE_MEBIBYTES = 128
P99_TARGET = f"read p99 of at most {MAX_P99_MS} ms"
MAX_REFUSED_FRACTION = 0.001
# The last upload ends after the period, so the measured rate can be below the offered one.
MIN_INGEST_FRACTION = 0.85
FAILED_SITE_FRACTION = 1 / 5
HEALTHY_TIME_FRACTION = 1 / 5
SEARCH_STEP_FACTOR = 1.5
SEARCH_PRECISION = 0.05
MIN_SEARCH_RATE = 1
GOAL_RATE = 500
BURST_FACTOR = 2
BURST_SECONDS = 10
MAX_RECOVERY_SECONDS = 5


def is_within_limit(latency_ms: float | None, limit_ms: float) -> bool:
    """A quantile is None if it falls among the failed requests."""
    return latency_ms is not None and latency_ms <= limit_ms


def list_missed_targets(figures: Figures, ingest_rate: float) -> list[str]:
    """Wrong bytes and lost files are absent here, because they end the run with an error."""
    failure_count = figures["read_failure_count"]
    max_failure_count = MAX_REFUSED_FRACTION * (figures["read_count"] + failure_count)
    targets = {
        P99_TARGET: is_within_limit(figures["read_p99_ms"], MAX_P99_MS),
        f"at most {MAX_REFUSED_FRACTION:.1%} of reads refused": failure_count <= max_failure_count,
        "no failed write": figures["write_failure_count"] == 0,
        "ingest at the offered rate": figures["write_mb_per_second"]
        >= MIN_INGEST_FRACTION * ingest_rate,
        "repair completes": figures.get("repair_end_seconds", 0) is not None,
    }
    return [description for description, is_met in targets.items() if not is_met]


def build_load_options(rate: float, writer_count: int, ingest_factor: float = 1) -> str:
    """Return the options of `clast bench` for the keys and the ingest that go with `rate`."""
    ingest_rate = ingest_factor * rate * INGEST_MEGABYTES_PER_READ
    ingest = f"--ingest-rate {ingest_rate:.3f} --writers {writer_count}"
    return f"--distribution mixed --zipf-exponent 0.9 {ingest if rate else ''}"


def measure_outage(run: Run, rate: float, options: str = "") -> Figures:
    """Run the scenario at `rate` on a new cluster, with further `options` of `clast bench`."""
    options += " " + build_load_options(rate, run.writer_count, run.ingest_factor)
    site_size = math.ceil(run.config.node_count / len(SITE_NUMBERS))
    failed_count = run.failed_node_count
    if failed_count is None:
        failed_count = round(site_size * FAILED_SITE_FRACTION)
    # Repair waits for a site that is down as a whole.
    is_repaired = 0 < failed_count < site_size and not run.is_outage_lasting
    counts = (failed_count - failed_count // 2, failed_count // 2)
    settings = {"cache_size": f"{CACHE_MEBIBYTES}MiB"} | ({} if is_repaired else DEFERRED_REPAIR)
    with run.start_cluster(True, **settings) as testbed:
        outage = None
        if run.is_outage_lasting:
            start_lasting_outage(testbed, *counts)
        elif failed_count:
            outage = Outage(*counts, run.seconds * HEALTHY_TIME_FRACTION, is_repaired)
        figures = run.measure_reads(testbed, f"{rate:.0f}/s", rate, options, outage)
    figures["limits"] = {
        "disk_count": (run.config.node_count - failed_count) * run.config.disks_per_node,
        "site_disk_count": (site_size - failed_count) * run.config.disks_per_node,
        "round_trip_ms": run.config.links.round_trip_ms,
        "repair_delay_seconds": REPAIR_DELAY_SECONDS,
    }
    return figures


def measure_rate(run: Run, rate: float) -> list[str]:
    """Return the targets that the scenario misses at `rate`."""
    figures = measure_outage(run, rate)
    ingest_rate = run.ingest_factor * rate * INGEST_MEGABYTES_PER_READ
    missed_targets = list_missed_targets(figures, ingest_rate)
    figures |= {
        "is_passing": not (missed_targets or list_invalidating_limits(figures)),
        "missed_targets": missed_targets,
    }
    print_progress(f"Targets missed at {rate:.0f} reads/s: {'; '.join(missed_targets) or 'none'}")
    return missed_targets


def find_highest_rate(start_rate: float, is_passing: Callable[[float], bool]) -> float | None:
    """Return a passing rate within SEARCH_PRECISION of a failing one, or None if none passes."""
    passing_rate, failing_rate, rate = 0.0, math.inf, start_rate
    while failing_rate > passing_rate * (1 + SEARCH_PRECISION) and rate >= MIN_SEARCH_RATE:
        if is_passing(rate):
            passing_rate, rate = rate, rate * SEARCH_STEP_FACTOR
        else:
            failing_rate, rate = rate, rate / SEARCH_STEP_FACTOR
        if passing_rate and math.isfinite(failing_rate):
            rate = math.sqrt(passing_rate * failing_rate)
    return passing_rate or None


def run_main(run: Run) -> None:
    """Reads and ingest while a fifth of a site fails, at --rate or the highest passing one."""
    if run.rate:
        run.missed_targets += measure_rate(run, run.rate)
        return
    rate = find_highest_rate(run.search_start_rate, lambda rate: not measure_rate(run, rate))
    run.summary["highest_passing_rate"] = rate
    run.check_target(f"a passing rate of at least {MIN_SEARCH_RATE} read/s", rate is not None)


def build_burst_options(rate: float, seconds: float) -> str:
    """Return the options of `clast bench` for a burst from the failure on."""
    period = f"--burst-after {seconds * HEALTHY_TIME_FRACTION:g}s --burst-duration {BURST_SECONDS}s"
    return f"--burst-rate {BURST_FACTOR * rate:g} {period}"


def evaluate_burst(figures: Figures, seconds: float) -> list[str]:
    """Add the recovery time to `figures`, and return the missed targets."""
    late_end_times = [
        row["second"] + 1
        for row in figures["timeline"]
        if not is_within_limit(row.get("read_p99_ms", 0), MAX_P99_MS)
    ]
    burst_end = seconds * HEALTHY_TIME_FRACTION + BURST_SECONDS
    figures["recovery_seconds"] = max([burst_end, *late_end_times]) - burst_end
    if figures["recovery_seconds"] <= MAX_RECOVERY_SECONDS < seconds - burst_end:
        return []
    return [f"{P99_TARGET} in each second from {MAX_RECOVERY_SECONDS} s after the burst"]


def run_burst(run: Run) -> None:
    """`main` at --rate or 500 reads/s, with twice that rate for 10 s from the failure on."""
    rate = run.rate or GOAL_RATE
    figures = measure_outage(run, rate, build_burst_options(rate, run.seconds))
    run.missed_targets += evaluate_burst(figures, run.seconds)
