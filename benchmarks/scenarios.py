"""The scenarios of compare.py. Each function runs some of them on a cluster of its own."""

import json
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from disk import evict_files, measure_read_limit, measure_write_limit
from systems import Clast, System, start_clast, start_minio, wait_until

INGEST_MEGABYTES_PER_READ = 0.093
SMALL_READS = "--read-size 64KiB --unaligned"
CLOSED_LOOP = f"--concurrency {4 * len(os.sched_getaffinity(0))}"
READ_SCENARIOS = {
    "read-4mib": CLOSED_LOOP,
    "read-64kib": f"{CLOSED_LOOP} {SMALL_READS}",
    "get-2gb": "--object-count 1 --object-size 2GB --read-size 2GB --concurrency 1",
}
TLS_SCENARIOS = {"tls": READ_SCENARIOS["read-4mib"], "tls-64kib": READ_SCENARIOS["read-64kib"]}
TLS = "--encrypt-loopback --https"
UNCACHED = "--cache-size 0 --repair-delay 1h --site-outage-delay 1h"
SLOT_FILES = "data/*/volumes/*"
# The default dataset is at least eight times the caches of all gateways.
OUTAGE_CLUSTERS = {
    "main": "--nodes 180",
    "main-600": f"--nodes 600 --gateways 6 --cache-size 85MiB {TLS}",
}
HELPER_COUNT = 7
CACHE_LOAD_SECONDS = 8
EVICTION_INTERVAL_SECONDS = 0.1
ONE_WAY_DELAY_MS = 15
SLOW_NODE_DELAY_MS = 300
Result = dict[str, Any]


@dataclass
class Run:
    """The options and results of one invocation."""

    selected_names: set[str]
    repeat_count: int
    run_seconds: int
    put_gibibytes: int
    rate: float | None
    main_seconds: int
    fault_program: str
    results: list[Result] = field(default_factory=list)

    def record_result(self, system: System, name: str, **figures: Any) -> None:
        label = "clast" if isinstance(system, Clast) else "minio"
        self.results.append({"system": label, "scenario": name} | figures)
        print(json.dumps(self.results[-1]), flush=True)

    def measure_load(self, system: System, name: str, options: str, repeat: bool = True) -> None:
        """Run `clast bench` with `options`, if the scenario `name` is selected."""
        if name not in self.selected_names:
            return
        if repeat:
            options += f" --duration {self.run_seconds}s"
        for _ in range(self.repeat_count if repeat else 1):
            before = system.fetch_read_counters()
            figures = summarize_report(system.run_bench(options))
            after = system.fetch_read_counters()
            counters = {key: after[key] - before[key] for key in before}
            self.record_result(system, name, **figures, **summarize_counters(counters))

    def get_main_options(self, multiple: float) -> str:
        """Return the load at `multiple` times the closed-loop rate of a healthy MinIO."""
        rates = [
            result["rate"]
            for result in self.results
            if (result["system"], result["scenario"]) == ("minio", "read-4mib")
        ]
        if not (self.rate or rates):
            raise SystemExit("`main` needs --rate, or MinIO's `read-4mib` in the same run")
        rate = self.rate or multiple * max(rates)
        return (
            f"--distribution mixed --rate {rate} --duration {self.main_seconds}s "
            f"--ingest-rate {rate * INGEST_MEGABYTES_PER_READ} --warmup {CACHE_LOAD_SECONDS}s"
        )


def summarize_report(report: Any) -> Result:
    operations = report["reads"] or report["writes"]
    figures = {
        "rate": round(operations["requests_per_second"], 2),
        "mb_per_second": round(operations["megabytes_per_second"], 1),
        "p50_ms": operations["latency"]["p50_ms"],
        "p99_ms": operations["latency"]["p99_ms"],
        "failed": operations["failure_count"],
        "cpu_ms": round(1e3 * report["server_cpu_seconds"] / operations["success_count"], 2),
    }
    if report["reads"] and report["writes"]:
        figures["worst_10s_p99_ms"] = operations["worst_window"]["p99_ms"]
        figures["failed_writes"] = report["writes"]["failure_count"]
    if report["outage"]:
        figures["repair"] = report["outage"]["repair"]
    return figures


def summarize_counters(counters: dict[str, float]) -> Result:
    if not counters.get("requests"):
        return {}
    return {
        "cross_site_bytes_per_read": round(counters["cross_site_bytes"] / counters["requests"]),
        "fetched_symbols": round(counters["fetched_symbols"]),
        "decoded_symbols": round(counters["decoded_symbols"]),
        "hedged_fragments": round(counters["hedged_fragments"]),
    }


def store_dataset(system: System) -> None:
    system.run_bench("--duration 1s --warmup 0s")


def cache_dataset(system: System, options: str = CLOSED_LOOP) -> None:
    """Store the dataset of `options`, and read it until the page cache has it."""
    system.run_bench(f"{options} --duration {CACHE_LOAD_SECONDS}s --warmup 0s")


def measure_warm_reads(run: Run, system: System, scenarios: dict[str, str]) -> None:
    for name, options in scenarios.items():
        if name in run.selected_names:
            cache_dataset(system, options.replace(SMALL_READS, ""))
            run.measure_load(system, name, options)


def run_minio_reads(run: Run) -> None:
    with start_minio() as minio:
        measure_warm_reads(run, minio, READ_SCENARIOS)
        if "refill" in run.selected_names:
            store_dataset(minio)
            drive = minio.directory / "drive-0"
            size = measure_directory_size(drive / "clast-bench")
            for path in drive.iterdir():
                path.rename(minio.directory / f"removed{path.name}")
            measure_refill(run, minio, size, lambda: measure_directory_size(drive / "clast-bench"))
        if "main" in run.selected_names:
            run.measure_load(minio, "main", run.get_main_options(0.65), False)


def run_clast_reads(run: Run) -> None:
    with start_clast(UNCACHED) as clast:
        measure_warm_reads(run, clast, READ_SCENARIOS)
        measure_cold_reads(run, clast, "cold")
        measure_site_outage(run, clast, "site-down")


def run_clast_depth_1(run: Run) -> None:
    with start_clast(UNCACHED) as clast:
        clast.run_command("cluster", "set", "--max-stripe-depth", "1")
        measure_warm_reads(run, clast, {"depth-1": CLOSED_LOOP})
        measure_site_outage(run, clast, "depth-1-site-down")


def measure_site_outage(run: Run, clast: Clast, name: str) -> None:
    if name in run.selected_names:
        cache_dataset(clast)
        nodes = clast.load_cluster_file()["nodes"]
        clast.run_dev("kill", *(node["name"] for node in nodes if node["site"] == "site-0"))
        run.measure_load(clast, name, f"{CLOSED_LOOP} --warmup 8s")


def run_clast_crowd(run: Run) -> None:
    """Read 32 chunks, so that one fetch per gateway is 2,048 symbols in all."""
    with start_clast() as clast:
        run.measure_load(clast, "crowd", "--object-count 2 --concurrency 300", False)


def run_minio_tls(run: Run) -> None:
    with start_minio(uses_tls=True) as minio:
        measure_warm_reads(run, minio, TLS_SCENARIOS)


def run_clast_tls(run: Run) -> None:
    with start_clast(f"{UNCACHED} {TLS}") as clast:
        measure_warm_reads(run, clast, TLS_SCENARIOS)
        measure_cold_reads(run, clast, "tls-cold")
        measure_site_outage(run, clast, "tls-site-down")


def run_clast_many_nodes(run: Run) -> None:
    for node_count in [600, 1000]:
        if (name := f"nodes-{node_count}") in run.selected_names:
            with start_clast(f"{UNCACHED} --nodes {node_count}") as clast:
                cache_dataset(clast)
                run.measure_load(clast, name, CLOSED_LOOP)


def run_clast_main(run: Run) -> None:
    outage = f"--kill 10 --pause 10 --outage-at {run.main_seconds // 5}s"
    for name, cluster_options in OUTAGE_CLUSTERS.items():
        if name in run.selected_names:
            with start_clast(f"{cluster_options} --site-outage-delay 5s") as clast:
                cache_dataset(clast)
                run.measure_load(clast, name, f"{run.get_main_options(2)} {outage}", False)


def run_put(run: Run, system: System, name: str) -> None:
    options = f"--workload put --object-count {16 * run.put_gibibytes}"
    run.measure_load(system, name, options, False)


def run_minio_put(run: Run) -> None:
    with start_minio() as minio:
        run_put(run, minio, "put")


def run_clast_put(run: Run) -> None:
    with start_clast() as clast:
        run_put(run, clast, "put")
    disk_limit = measure_write_limit(run.put_gibibytes << 30)
    print(json.dumps({"disk_write_limit_mb_per_second": round(disk_limit / 1e6)}), flush=True)


def run_minio_tls_put(run: Run) -> None:
    with start_minio(uses_tls=True) as minio:
        run_put(run, minio, "tls-put")


def run_clast_tls_put(run: Run) -> None:
    with start_clast(TLS) as clast:
        run_put(run, clast, "tls-put")


def remove_repair_limits(clast: Clast) -> None:
    clast.run_command("cluster", "set", "--node-repair-rate", "1TB", "--site-repair-rate", "1TB")


def wait_until_repaired(clast: Clast) -> None:
    node_count = len(clast.load_cluster_file()["nodes"])

    def is_repaired() -> bool:
        status = clast.get_status()
        return bool(status["nodes_up"] == node_count and status["degraded_volume_count"] == 0)

    wait_until("repair is complete", is_repaired)


def run_clast_dense(run: Run) -> None:
    """Replace every holder in `fresh` mode, so that each read decodes all 32 symbols."""
    with start_clast("--cache-size 0 --repair-mode fresh --repair-delay 1s") as clast:
        store_dataset(clast)
        remove_repair_limits(clast)
        nodes = clast.load_cluster_file()["nodes"]
        site_count = len({node["site"] for node in nodes})
        for start in range(0, len(nodes), site_count):
            batch = nodes[start : start + site_count]
            clast.run_dev("destroy", *(node["name"] for node in batch))
            for node in batch:
                clast.run_dev("add", "--site", node["site"])
            wait_until_repaired(clast)
            wait_until("the dead voters are replaced", lambda: has_live_voters(clast))
        cache_dataset(clast)
        run.measure_load(clast, "dense", CLOSED_LOOP)
        gateways = [gateway["name"] for gateway in clast.load_cluster_file()["gateways"]]
        clast.environment["CLAST_KERNEL"] = "avx2"
        clast.run_dev("kill", *gateways)
        clast.run_dev("start", *gateways)
        run.measure_load(clast, "dense-avx2", CLOSED_LOOP)


def has_live_voters(clast: Clast) -> bool:
    names = {node["name"] for node in clast.load_cluster_file()["nodes"]}
    groups = clast.get_status()["raft_groups"]
    return all(group["leader"] and names.issuperset(group["voters"]) for group in groups)


def run_clast_refill(run: Run) -> None:
    """With the default 16 GiB, a node holds about as much as one of MinIO's drives."""
    with start_clast("--volume-size 2GiB") as clast:
        clast.run_command("cluster", "set", "--rebalance", "off")
        remove_repair_limits(clast)
        clast.run_bench(f"--workload put --object-count {16 * run.put_gibibytes}")
        nodes = clast.load_cluster_file()["nodes"]
        directories = [
            Path(node["data_directory"], "volumes")
            for node in nodes
            if node["site"] == nodes[0]["site"]
        ]
        size, *other_sizes = map(measure_directory_size, directories)
        clast.run_dev("destroy", nodes[0]["name"])
        measure_refill(
            run,
            clast,
            size,
            lambda: sum(map(measure_directory_size, directories)) - sum(other_sizes),
        )
        slot_files = list(clast.directory.glob(SLOT_FILES))
        seconds_per_byte = HELPER_COUNT / measure_read_limit(slot_files, 1 << 20)
        seconds_per_byte += 1 / measure_write_limit(4 * size)
    print(json.dumps({"disk_refill_limit_mb_per_second": round(1e-6 / seconds_per_byte)}))


def measure_refill(run: Run, system: System, size: int, get_progress: Callable[[], int]) -> None:
    """Time the restoration of `size` bytes from 1%, which excludes detection delays.

    MinIO is timed to 95%, and Clast until its last slot is synced, audited and committed.
    """

    def take_sample(fraction: float, is_last: bool) -> tuple[float, float, float]:
        wait_until(f"{fraction:.0%} is restored", lambda: get_progress() >= fraction * size)
        if is_last and isinstance(system, Clast):
            wait_until("repair commits", lambda: not system.get_status()["degraded_volume_count"])
        return get_progress(), time.monotonic(), system.measure_cpu_seconds()

    first, last = take_sample(0.01, False), take_sample(0.95, True)
    length, seconds, cpu_seconds = (end - start for start, end in zip(first, last, strict=True))
    run.record_result(
        system,
        "refill",
        mb_per_second=round(length / seconds / 1e6, 1),
        megabytes=round(length / 1e6),
        cpu_seconds_per_gb=round(cpu_seconds / length * 1e9, 1),
    )


def measure_directory_size(directory: Path) -> int:
    size = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError):
                size += Path(parent, name).stat().st_size
    return size


def measure_cold_reads(run: Run, clast: Clast, name: str) -> None:
    """Evict the slot files from the page cache so often that few chunks are found there."""
    if name not in run.selected_names:
        return
    store_dataset(clast)
    device = clast.directory.stat().st_dev
    statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    for _ in range(run.repeat_count):
        evict_files(clast.directory.glob(SLOT_FILES))
        disk_limit = measure_read_limit(list(clast.directory.glob(SLOT_FILES)))
        before = statistics.read_text().split()
        with ThreadPoolExecutor() as executor:
            load = executor.submit(clast.run_bench, "--duration 5s --warmup 0s")
            while not load.done():
                time.sleep(EVICTION_INTERVAL_SECONDS)
                evict_files(clast.directory.glob(SLOT_FILES))
        after = statistics.read_text().split()
        read_count = load.result()["reads"]["success_count"]
        run.record_result(
            clast,
            name,
            **summarize_report(load.result()),
            disk_limit_mb_per_second=round(disk_limit / 1e6),
            disk_reads_per_read=round((int(after[0]) - int(before[0])) / read_count, 1),
            disk_bytes_per_read=round((int(after[2]) - int(before[2])) * 512 / read_count),
        )


def run_clast_wan(run: Run) -> None:
    """Delay frames between sites, which takes a build with the `fault-injection` feature."""
    with start_clast(UNCACHED, run.fault_program) as clast:
        for options in ["", READ_SCENARIOS["get-2gb"]]:
            cache_dataset(clast, options)
        set_delays(clast, slow_nodes=[])
        run.measure_load(clast, "wan-64kib", f"{SMALL_READS} --rate 1000")
        run.measure_load(clast, "wan-get-2gb", READ_SCENARIOS["get-2gb"])
        set_delays(clast, slow_nodes=["node-0", "node-1", "node-2"])
        run.measure_load(clast, "wan-slow-nodes", f"{SMALL_READS} --rate 1000")


def set_delays(clast: Clast, slow_nodes: list[str]) -> None:
    description = clast.load_cluster_file()
    sites = {node["site"] for node in description["nodes"]}
    for process in description["nodes"] + description["gateways"]:
        rules = [
            {"senders": sorted(sites - {process["site"]}), "delay_ms": ONE_WAY_DELAY_MS},
            {"senders": slow_nodes, "delay_ms": SLOW_NODE_DELAY_MS},
        ]
        temporary_path = clast.directory / "faults.tmp"
        temporary_path.write_text(json.dumps({"network": rules}))
        temporary_path.rename(clast.directory / f"config/{process['name']}.faults")


SETUPS: list[tuple[str, Callable[[Run], None], set[str]]] = [
    ("minio", run_minio_reads, {*READ_SCENARIOS, "refill", "main"}),
    ("clast", run_clast_reads, {*READ_SCENARIOS, "cold", "site-down"}),
    ("clast", run_clast_depth_1, {"depth-1", "depth-1-site-down"}),
    ("clast", run_clast_crowd, {"crowd"}),
    ("clast", run_clast_main, {*OUTAGE_CLUSTERS}),
    ("clast", run_clast_refill, {"refill"}),
    ("minio", run_minio_tls, {*TLS_SCENARIOS}),
    ("clast", run_clast_tls, {*TLS_SCENARIOS, "tls-cold", "tls-site-down"}),
    ("clast", run_clast_many_nodes, {"nodes-600", "nodes-1000"}),
    ("clast", run_clast_dense, {"dense", "dense-avx2"}),
    ("clast", run_clast_wan, {"wan-64kib", "wan-get-2gb", "wan-slow-nodes"}),
    ("minio", run_minio_put, {"put"}),
    ("clast", run_clast_put, {"put"}),
    ("minio", run_minio_tls_put, {"tls-put"}),
    ("clast", run_clast_tls_put, {"tls-put"}),
]
