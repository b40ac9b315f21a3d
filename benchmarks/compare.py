"""Run Clast and MinIO in turn under the same load generator, which checks every byte.

Prints one JSON line for each run, and then a table of throughput ratios.
"""

import argparse
import statistics

from scenarios import SETUPS, Result, Run

# Scenarios that are compared with the uniform 4 MiB reads of a healthy MinIO.
READ_VARIANTS = {"main", "site-down", "dense", "dense-avx2", "cold", "depth-1", "depth-1-site-down"}
# Scenarios that need a larger machine, and run only if they are named.
LARGE_SCENARIOS = {"main-600"}


def print_summary(results: list[Result]) -> None:
    throughputs: dict[tuple[str, str], list[float]] = {}
    for result in results:
        key = (result["system"], result["scenario"])
        throughputs.setdefault(key, []).append(result["mb_per_second"])
    for (system, name), values in throughputs.items():
        line = f"{system} {name:17} {min(values):7.0f} to {max(values):7.0f} MB/s"
        peer_name = "read-4mib" if name in READ_VARIANTS else name.removesuffix("-site-down")
        peer_values = throughputs.get(("minio", peer_name))
        if system == "clast" and peer_values:
            line += f"  {statistics.median(values) / statistics.median(peer_values):.2f}x MinIO"
        print(line)


def main() -> None:
    known_names = {name for _, _, names in SETUPS for name in names}
    wan_names = {name for name in known_names if name.startswith("wan-")}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=", ".join(sorted(known_names)))
    parser.add_argument("--system", choices=["clast", "minio"], help="run only this system")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each short scenario")
    parser.add_argument("--seconds", type=int, default=10, help="duration of those runs")
    parser.add_argument(
        "--put-gibibytes", type=int, default=16, help="data size of uploads and `refill`"
    )
    parser.add_argument(
        "--rate",
        type=float,
        help="reads/s in `main` (default: MinIO's closed-loop rate x2 for Clast, x0.65 for MinIO)",
    )
    parser.add_argument("--main-seconds", type=int, default=100, help="duration of `main`")
    parser.add_argument(
        "--fault-program",
        help="a clast built with --features fault-injection, which the wan scenarios need",
    )
    arguments = parser.parse_args()
    available_names = known_names if arguments.fault_program else known_names - wan_names
    selected_names = set(arguments.scenarios) or available_names - LARGE_SCENARIOS
    if not selected_names <= available_names:
        parser.error(f"with these options, the scenarios are {', '.join(sorted(available_names))}")
    run = Run(
        selected_names,
        arguments.repeats,
        arguments.seconds,
        arguments.put_gibibytes,
        arguments.rate,
        arguments.main_seconds,
        arguments.fault_program,
    )
    for system, run_setup, names in SETUPS:
        if names & selected_names and arguments.system in (None, system):
            run_setup(run)
    print_summary(run.results)


if __name__ == "__main__":
    main()
