"""The scenarios. To add one, write a function with a docstring and list it in SCENARIOS."""

import subprocess
import threading
from collections.abc import Callable
from dataclasses import dataclass

from scenarios import SMALL_READS

from testbed.cluster import ClusterConfig, Testbed
from testbed.conditions import apply_conditions
from testbed.costs import Figures, compute_costs, take_sample
from testbed.emulators import Links
from testbed.load import MAX_P99_MS, measure_load, store_dataset
from testbed.main_scenario import (
    BURST_SECONDS,
    FAILED_SITE_FRACTION,
    MAX_RECOVERY_SECONDS,
    P99_TARGET,
    is_within_limit,
    run_burst,
    run_main,
)
from testbed.outage import OUTAGE_SITE, Outage, fail_nodes, monitor_repair, start_lasting_outage
from testbed.quake import run_disk_cache, run_quake
from testbed.run import DEFERRED_REPAIR, Run, describe_dataset
from testbed.transfers import run_transfers

REPAIR_VOLUME_SIZE = "256MiB"
NODE_FAILURE = Outage(killed_count=1)
# One pass over a 20 TB disk in the default interval of 30 days.
SCRUB_BYTES_PER_DISK_SECOND = 20e12 / (30 * 86_400)
OVERLOAD_FACTOR = 3
BURST_START_SECONDS = 5
OCCASIONAL_CHUNK_RATE = 3
OCCASIONAL_SMALL_RATE = 10
WHOLE_FILES_PER_GATEWAY = 4
LIGHT_READ_RATE = 100
SMALL_RATE_FACTOR = 3


@dataclass(frozen=True)
class Scenario:
    """A function, whose docstring is the help text, and the defaults of its options."""

    function: Callable[[Run], None]
    seconds: float = 30
    site_mbit: float = Links.site_mbit
    node_count: int = ClusterConfig.node_count


def run_chunk_reads(run: Run) -> None:
    """Aligned 4 MiB reads, at --rate or in a closed loop."""
    with run.start_cluster() as testbed:
        run.measure_reads(testbed, "4 MiB", run.rate)


def run_small_reads(run: Run) -> None:
    """Unaligned 64 KiB reads, at --rate or in a closed loop."""
    with run.start_cluster() as testbed:
        run.measure_reads(testbed, "64 KiB", run.rate, SMALL_READS)


def run_occasional_reads(run: Run) -> None:
    """3 reads/s of 4 MiB, then 10 of 64 KiB, so that each finds its connections idle."""
    with run.start_cluster() as testbed:
        run.measure_reads(testbed, "4 MiB", run.rate or OCCASIONAL_CHUNK_RATE)
        run.measure_reads(testbed, "64 KiB", run.rate or OCCASIONAL_SMALL_RATE, SMALL_READS)


def run_degraded_reads(run: Run) -> None:
    """Aligned, unaligned and whole-file reads while one site, or --failed-nodes of it, is down."""
    with run.start_cluster(True, **DEFERRED_REPAIR) as testbed:
        site_size = len(testbed.list_node_names(OUTAGE_SITE))
        failed_count = site_size if run.failed_node_count is None else run.failed_node_count
        start_lasting_outage(testbed, failed_count, 0)
        run.measure_reads(testbed, "aligned", run.rate)
        run.measure_reads(testbed, "unaligned", run.rate, "--unaligned")
        run.concurrency = WHOLE_FILES_PER_GATEWAY * run.config.gateway_count
        run.measure_reads(testbed, "whole files", None, "--whole-objects")


def run_put(run: Run) -> None:
    """Upload of the dataset, as fast as possible."""
    options = f"{run.build_dataset_options()} --workload put --writers {run.writer_count}"
    with run.start_cluster(has_dataset=False) as testbed:
        run.record_measurement(testbed, "upload", measure_load(testbed, options))


def run_workloads(run: Run) -> None:
    """The latency and costs of each kind of upload and read, at a load that the disks carry."""
    rate = run.rate or LIGHT_READ_RATE
    run.concurrency = run.config.gateway_count
    upload_options = f"{describe_dataset(run.data_gibibytes / 2)} --workload put"
    upload_options += f" --writers {run.config.gateway_count}"
    with run.start_cluster(False, volume_size="1TiB", **DEFERRED_REPAIR) as testbed:
        # Moves of slots would add to the costs.
        testbed.run_command("cluster", "set", "--rebalance=off")
        store_dataset(testbed, run.build_dataset_options())
        for name, options in [("put", ""), ("multipart", "--part-size 8MiB")]:
            figures = measure_load(testbed, f"{upload_options} {options}")
            run.record_measurement(testbed, name, figures)
        site_size = len(testbed.list_node_names(OUTAGE_SITE))
        for failed_count in [0, round(site_size * FAILED_SITE_FRACTION), site_size]:
            start_lasting_outage(testbed, failed_count, 0)
            suffix = f" -{failed_count}" if failed_count else ""
            run.measure_reads(testbed, f"aligned{suffix}", rate)
            run.measure_reads(testbed, f"unaligned{suffix}", rate, "--unaligned")
            run.measure_reads(testbed, f"64 KiB{suffix}", SMALL_RATE_FACTOR * rate, SMALL_READS)
            run.measure_reads(testbed, f"whole{suffix}", None, "--whole-objects")


def check_repair(run: Run, figures: Figures) -> None:
    run.check_target("repair completes", figures["repair_end_seconds"] is not None)


def run_idle_repair(run: Run) -> None:
    """Repair of one killed node, without reads."""
    with run.start_cluster(volume_size=REPAIR_VOLUME_SIZE) as testbed, apply_conditions(testbed):
        start = take_sample(testbed)
        failed_nodes = fail_nodes(testbed, NODE_FAILURE.killed_count, 0)
        repair = monitor_repair(testbed, run.config.node_count, failed_nodes, threading.Event())
        figures = repair.compute_figures()
        figures |= compute_costs(start, take_sample(testbed), "MB restored", figures["repair_mb"])
        check_repair(run, run.record_measurement(testbed, "idle", figures))


def run_saturated_repair(run: Run) -> None:
    """Repair of one killed node, beside a closed loop of reads that saturates the disks."""
    with run.start_cluster(volume_size=REPAIR_VOLUME_SIZE) as testbed:
        check_repair(run, run.measure_reads(testbed, "saturated", run.rate, outage=NODE_FAILURE))


def start_continuous_scrub(testbed: Testbed) -> None:
    """Shorten the scrub interval until each disk is read as fast as a full one would be."""
    volumes = testbed.list_volumes()
    stored_bytes = sum(volume["committed_length"] * len(volume["slots"]) for volume in volumes)
    seconds = stored_bytes / testbed.config.node_count / SCRUB_BYTES_PER_DISK_SECOND
    testbed.run_command("cluster", "set", f"--scrub-interval={max(1, round(seconds))}s")


def run_maintenance(run: Run) -> None:
    """Reads at --rate or half their capacity: healthy, during scrub, and during repair too."""
    with run.start_cluster() as testbed:
        rate = run.rate or run.measure_capacity(testbed) / 2
        healthy_p99 = run.measure_reads(testbed, "healthy", rate)["read_p99_ms"]
        start_continuous_scrub(testbed)
        run.measure_reads(testbed, "scrub", rate)
        figures = run.measure_reads(testbed, "scrub, repair", rate, outage=NODE_FAILURE)
    check_repair(run, figures)
    repair_p99 = figures.get("read_p99_during_repair_ms")
    run.summary["p99_increase_ms"] = (
        repair_p99 - healthy_p99 if repair_p99 and healthy_p99 else None
    )


def measure_hedging(testbed: Testbed, generate_load: Callable[[], object]) -> float:
    """Return the hedged fragments per read that the gateways count during `generate_load`."""
    before = testbed.fetch_read_counters()
    generate_load()
    after = testbed.fetch_read_counters()
    hedged_count = after["hedged_fragments"] - before["hedged_fragments"]
    return hedged_count / max(1, after["requests"] - before["requests"])


def measure_recovery(run: Run, testbed: Testbed, rate: float, burst_rate: float) -> None:
    """A second is late if its p99 is above the target, and 1.5 times the worst before the burst."""
    burst_end = BURST_START_SECONDS + BURST_SECONDS
    burst = f"--burst-after {BURST_START_SECONDS}s --burst-duration {BURST_SECONDS}s"
    run.seconds = burst_end + 2 * MAX_RECOVERY_SECONDS
    figures = run.measure_reads(testbed, "burst", rate, f"{burst} --burst-rate {burst_rate:g}")
    quantiles = [row.get("read_p99_ms", 0) for row in figures["timeline"]]
    limit_ms = max(MAX_P99_MS, *(1.5 * (p99 or 0) for p99 in quantiles[:BURST_START_SECONDS]))
    is_late = [not is_within_limit(p99, limit_ms) for p99 in quantiles[burst_end:]]
    seconds = max((index + 1 for index, value in enumerate(is_late) if value), default=0)
    figures["recovery_seconds"] = seconds
    run.check_target(f"recovery within {MAX_RECOVERY_SECONDS} s", seconds <= MAX_RECOVERY_SECONDS)


def run_overload(run: Run) -> None:
    """Three times the reads that the cluster carries in a closed loop, or --rate; then for 10 s."""
    with run.start_cluster() as testbed:
        # Moved slots would count as restored bytes.
        testbed.run_command("cluster", "set", "--rebalance=off")
        hedged_count = measure_hedging(testbed, lambda: run.measure_capacity(testbed))
        peak = run.measurements[-1]
        peak["hedged_fragments_per_read"] = hedged_count
        initial_bytes = testbed.get_status()["repair"]["restored_bytes"]
        rate = run.rate or OVERLOAD_FACTOR * peak["read_rate"]
        hedged_count = measure_hedging(
            testbed, lambda: run.measure_reads(testbed, "overload", rate)
        )
        overload = run.measurements[-1]
        overload["hedged_fragments_per_read"] = hedged_count
        run.summary["fraction_of_peak"] = overload["read_rate"] / peak["read_rate"]
        restored_bytes = testbed.get_status()["repair"]["restored_bytes"] - initial_bytes
        run.summary["needless_repair_mb"] = restored_bytes / 1e6
        measure_recovery(run, testbed, peak["read_rate"] / 2, rate)


def run_ingest(run: Run) -> None:
    """Unlimited ingest, beside reads at --rate or half their capacity."""
    with run.start_cluster() as testbed:
        rate = run.rate or run.measure_capacity(testbed) / 2
        options = f"--unlimited-ingest --writers {run.writer_count}"
        figures = run.measure_reads(testbed, "ingest", rate, options)
    run.check_target(P99_TARGET, is_within_limit(figures["read_p99_ms"], MAX_P99_MS))


def run_time_queries(run: Run) -> None:
    """FDSN queries of --stations files; needs the packages numpy and pymseed."""
    from testbed import time_queries

    time_queries.run_scenario(run)


def run_cold_queries(run: Run) -> None:
    """The first extent, lookups and minute of --stations files; needs numpy and pymseed."""
    from testbed import cold_queries

    cold_queries.run_scenario(run)


def run_crowd(run: Run) -> None:
    """5,000 callers of one window, and one beside stalled downloads; needs numpy and pymseed."""
    from testbed import crowd

    crowd.run_scenario(run)


def run_greedy(run: Run) -> None:
    """299 light access keys beside one with thousands of connections; needs boto3."""
    from testbed import callers

    callers.run_greedy(run)


def run_downloads(run: Run) -> None:
    """100 downloads of 80 MiB from one gateway, with the default settings of boto3."""
    from testbed import callers

    callers.run_downloads(run)


def run_command(run: Run) -> None:
    """Run the command after `--` against an empty cluster, and report its total costs."""
    with run.start_cluster(has_dataset=False) as testbed, apply_conditions(testbed):
        start = take_sample(testbed)
        status = subprocess.run(run.command, env=testbed.build_client_environment()).returncode
        costs = compute_costs(start, take_sample(testbed), "command", 1)
        run.record_measurement(testbed, "command", costs)
    run.check_target(f"exit status 0 of the command, which returned {status}", status == 0)


SCENARIOS = {
    "main": Scenario(run_main, seconds=60),
    "burst": Scenario(run_burst, seconds=60),
    "read-4mib": Scenario(run_chunk_reads),
    "read-64kib": Scenario(run_small_reads),
    "occasional": Scenario(run_occasional_reads, seconds=60, node_count=180),
    "degraded": Scenario(run_degraded_reads, seconds=15),
    "put": Scenario(run_put),
    "workloads": Scenario(run_workloads, seconds=6),
    "repair-idle": Scenario(run_idle_repair),
    "repair-saturated": Scenario(run_saturated_repair, seconds=90),
    "transfers": Scenario(run_transfers, seconds=90, node_count=84),
    "maintenance": Scenario(run_maintenance),
    "overload-disks": Scenario(run_overload, seconds=60),
    "overload-links": Scenario(run_overload, seconds=60, site_mbit=500),
    "ingest": Scenario(run_ingest),
    "fdsn": Scenario(run_time_queries, seconds=10),
    "fdsn-cold": Scenario(run_cold_queries),
    "crowd": Scenario(run_crowd),
    "greedy": Scenario(run_greedy, seconds=20),
    "downloads": Scenario(run_downloads),
    "quake": Scenario(run_quake, seconds=15, node_count=180),
    "disk-cache": Scenario(run_disk_cache, seconds=15),
    "exec": Scenario(run_command),
}
