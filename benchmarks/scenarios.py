"""The scenarios of compare.py. Each function runs some of them on a cluster of its own."""

import json
import os
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from systems import Clast, System, start_clast, start_minio, wait_until

INGEST_MEGABYTES_PER_READ = 0.093
SMALL_READS = "--read-size 64KiB --unaligned"
READ_SCENARIOS = {
    "read-4mib": "",
    "read-64kib": SMALL_READS,
    "get-2gb": "--object-count 1 --object-size 2GB --read-size 2GB --concurrency 1",
}
UNCACHED = "--cache-size 0 --repair-delay 1h --site-outage-delay 1h"
ONE_WAY_DELAY_MS = 15
SLOW_NODE_DELAY_MS = 300
Result = dict[str, Any]


@dataclass
class Run:
    """The options and results of one invocation."""

    selected_names: set[str]
    repeat_count: int
    put_gibibytes: int
    rate: float | None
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
        for _ in range(self.repeat_count if repeat else 1):
            before = system.fetch_read_counters()
            figures = summarize_report(system.run_bench(options))
            after = system.fetch_read_counters()
            counters = {key: after[key] - before[key] for key in before}
            self.record_result(system, name, **figures, **summarize_counters(counters))

    def get_main_rate(self, multiple: float) -> float:
        """Return `multiple` times the closed-loop rate of a healthy MinIO."""
        rates = [
            result["rate"]
            for result in self.results
            if (result["system"], result["scenario"]) == ("minio", "read-4mib")
        ]
        if not (self.rate or rates):
            raise SystemExit("`main` needs --rate, or MinIO's `read-4mib` in the same run")
        return self.rate or multiple * float(max(rates))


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


def get_main_options(rate: float) -> str:
    ingest_rate = rate * INGEST_MEGABYTES_PER_READ
    return f"--distribution mixed --rate {rate} --ingest-rate {ingest_rate} --duration 100s"


def store_dataset(system: System) -> None:
    system.run_bench("--duration 1s --warmup 0s")


def run_minio_reads(run: Run) -> None:
    with start_minio() as minio:
        for name, options in READ_SCENARIOS.items():
            run.measure_load(minio, name, options)
        if "refill" in run.selected_names:
            store_dataset(minio)
            drive = minio.directory / "drive-0"
            size = measure_directory_size(drive / "clast-bench")
            for path in drive.iterdir():
                path.rename(minio.directory / f"removed{path.name}")
            measure_refill(run, minio, size, lambda: measure_directory_size(drive / "clast-bench"))
        if "main" in run.selected_names:
            run.measure_load(minio, "main", get_main_options(run.get_main_rate(0.65)), False)


def run_clast_reads(run: Run) -> None:
    with start_clast(UNCACHED) as clast:
        for name, options in READ_SCENARIOS.items():
            run.measure_load(clast, name, options)
        if "cold" in run.selected_names:
            measure_cold_reads(run, clast)
        if "site-down" in run.selected_names:
            store_dataset(clast)
            nodes = clast.load_cluster_file()["nodes"]
            clast.run_dev("kill", *(node["name"] for node in nodes if node["site"] == "site-0"))
            run.measure_load(clast, "site-down", "--warmup 8s")


def run_clast_crowd(run: Run) -> None:
    """Read 32 chunks, so that one fetch per gateway is 2,048 symbols in all."""
    with start_clast() as clast:
        run.measure_load(clast, "crowd", "--object-count 2 --concurrency 300", False)


def run_clast_tls(run: Run) -> None:
    with start_clast(f"{UNCACHED} --encrypt-loopback --https") as clast:
        run.measure_load(clast, "tls", "")


def run_clast_main(run: Run) -> None:
    options = f"{get_main_options(run.get_main_rate(2))} --kill 10 --pause 10 --outage-at 20s"
    with start_clast("--nodes 180 --site-outage-delay 5s") as clast:
        run.measure_load(clast, "main", options, False)


def run_put(run: Run, system: System) -> None:
    options = f"--workload put --object-count {16 * run.put_gibibytes}"
    run.measure_load(system, "put", options, False)


def run_minio_put(run: Run) -> None:
    with start_minio() as minio:
        run_put(run, minio)


def run_clast_put(run: Run) -> None:
    with start_clast() as clast:
        run_put(run, clast)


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
        run.measure_load(clast, "dense", "")
        gateways = [gateway["name"] for gateway in clast.load_cluster_file()["gateways"]]
        clast.environment["CLAST_KERNEL"] = "avx2"
        clast.run_dev("kill", *gateways)
        clast.run_dev("start", *gateways)
        run.measure_load(clast, "dense-avx2", "")


def has_live_voters(clast: Clast) -> bool:
    names = {node["name"] for node in clast.load_cluster_file()["nodes"]}
    groups = clast.get_status()["raft_groups"]
    return all(group["leader"] and names.issuperset(group["voters"]) for group in groups)


def run_clast_refill(run: Run) -> None:
    with start_clast() as clast:
        store_dataset(clast)
        remove_repair_limits(clast)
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


def measure_refill(run: Run, system: System, size: int, get_progress: Callable[[], int]) -> None:
    """Time the restoration of `size` bytes from 1% to 95%, which excludes detection delays."""

    def take_sample(fraction: float) -> tuple[float, float, float]:
        wait_until(f"{fraction:.0%} is restored", lambda: get_progress() >= fraction * size)
        return get_progress(), time.monotonic(), system.measure_cpu_seconds()

    first, last = take_sample(0.01), take_sample(0.95)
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


def measure_cold_reads(run: Run, clast: Clast) -> None:
    """Evict the slot files, and read so briefly that few chunks are read twice."""
    store_dataset(clast)
    device = clast.directory.stat().st_dev
    statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    for _ in range(run.repeat_count):
        for path in clast.directory.glob("data/*/volumes/*"):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        before = statistics.read_text().split()
        report = clast.run_bench("--duration 500ms --warmup 0s")
        after = statistics.read_text().split()
        read_count = report["reads"]["success_count"]
        run.record_result(
            clast,
            "cold",
            **summarize_report(report),
            disk_reads_per_read=round((int(after[0]) - int(before[0])) / read_count, 1),
            disk_bytes_per_read=round((int(after[2]) - int(before[2])) * 512 / read_count),
        )


def run_clast_wan(run: Run) -> None:
    """Delay frames between sites, which takes a build with the `fault-injection` feature."""
    with start_clast(UNCACHED, run.fault_program) as clast:
        for options in ["", READ_SCENARIOS["get-2gb"]]:
            clast.run_bench(f"{options} --duration 1s --warmup 0s")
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
    ("clast", run_clast_crowd, {"crowd"}),
    ("clast", run_clast_main, {"main"}),
    ("clast", run_clast_refill, {"refill"}),
    ("clast", run_clast_tls, {"tls"}),
    ("clast", run_clast_dense, {"dense", "dense-avx2"}),
    ("clast", run_clast_wan, {"wan-64kib", "wan-get-2gb", "wan-slow-nodes"}),
    ("minio", run_minio_put, {"put"}),
    ("clast", run_clast_put, {"put"}),
]
