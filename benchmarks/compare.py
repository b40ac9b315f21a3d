"""Run Clast and MinIO in turn under the same load generator, which checks every byte."""

import argparse
import json
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import Any

from systems import System, start_clast, start_minio

INGEST_MEGABYTES_PER_READ = 0.093
OUTAGE_OPTIONS = "--kill 10 --pause 10 --outage-at 20s"


@dataclass(frozen=True)
class Setup:
    """One cluster, and the `clast bench` options of each scenario that runs on it."""

    system: str
    start: Callable[[], AbstractContextManager[System]]
    scenarios: dict[str, str]


def get_main_job_options(rate: float) -> str:
    ingest_rate = rate * INGEST_MEGABYTES_PER_READ
    return f"--distribution mixed --rate {rate} --ingest-rate {ingest_rate} --duration 100s"


def list_setups(clast_rate: float, minio_rate: float) -> list[Setup]:
    healthy = {
        "read-4mib": "",
        "read-64kib": "--read-size 64KiB --unaligned",
        "put": "--workload put",
    }
    return [
        Setup("minio", start_minio, healthy | {"main": get_main_job_options(minio_rate)}),
        Setup("clast", lambda: start_clast("--cache-size 0"), healthy),
        Setup(
            "clast",
            lambda: start_clast("--nodes 180 --site-outage-delay 5s"),
            {"main": f"{get_main_job_options(clast_rate)} {OUTAGE_OPTIONS}"},
        ),
    ]


def format_report(report: Any) -> str:
    operations = report["reads"] or report["writes"]
    cpu_ms = 1000 * report["server_cpu_seconds"] / max(operations["success_count"], 1)
    text = (
        f"{operations['requests_per_second']:.1f}/s, {operations['megabytes_per_second']:.0f} MB/s,"
        f" latency {operations['latency']}, worst 10 s p99 {operations['worst_window']['p99_ms']},"
        f" {operations['failure_count']} failed, {cpu_ms:.2f} ms of server CPU each"
    )
    if report["reads"] and report["writes"]:
        text += f", {report['writes']['failure_count']} writes failed"
    if report["outage"]:
        text += f", repair {json.dumps(report['outage']['repair'])}"
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help="scenarios to run (default: all)")
    parser.add_argument("--system", choices=["clast", "minio"], help="run only this system")
    parser.add_argument("--rate", type=float, default=700, help="Clast's reads/s in `main`")
    parser.add_argument("--minio-rate", type=float, default=250, help="MinIO's reads/s in `main`")
    arguments = parser.parse_args()
    setups = list_setups(arguments.rate, arguments.minio_rate)
    known_names = {name for setup in setups for name in setup.scenarios}
    selected_names = set(arguments.scenarios) or known_names
    if not selected_names <= known_names:
        parser.error(f"the scenarios are {', '.join(sorted(known_names))}")
    for setup in setups:
        names = [name for name in setup.scenarios if name in selected_names]
        if names and arguments.system in (None, setup.system):
            with setup.start() as system:
                for name in names:
                    report = system.run_bench(setup.scenarios[name])
                    print(f"{setup.system} {name}: {format_report(report)}", flush=True)


if __name__ == "__main__":
    main()
