#!/usr/bin/env python3
"""Measure Clast on emulated hard disks in six emulated sites. See docs/testbed.md."""

import argparse
import json
import math
import resource
import shlex
import shutil
import signal
import sys
from pathlib import Path

from systems import PROGRAM
from testbed import host
from testbed.cluster import ClusterConfig
from testbed.emulators import SITE_NUMBERS, Links
from testbed.report import build_report, format_report
from testbed.run import Run
from testbed.scenarios import SCENARIOS

GIBIBYTES_PER_NODE = 0.1
READS_IN_FLIGHT_PER_NODE = 2
# The slots of one volume, and a spare node in each site for repair.
MIN_NODE_COUNT = 54


def parse_positive_number(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"expected a positive number, got {text}")
    return float(text)


def parse_non_negative_number(text: str) -> float:
    return parse_positive_number(text) if float(text) else 0.0


def parse_count(text: str) -> int:
    parse_positive_number(text)
    return int(text)


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def add_load_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("load").add_argument
    add_option("--rate", type=parse_positive_number, help="reads per second, in an open loop")
    add_option(
        "--search-start",
        type=parse_positive_number,
        default=130,
        metavar="RATE",
        help="first rate that `main` tries without --rate (default: %(default)s)",
    )
    add_option(
        "--seconds", type=parse_count, help="duration of each measurement (default: by scenario)"
    )
    add_option(
        "--warmup-seconds",
        type=parse_non_negative_number,
        default=8,
        metavar="SECONDS",
        help="unmeasured load before each measurement (default: %(default)s)",
    )
    add_option(
        "--data-gibibytes",
        type=parse_positive_number,
        metavar="SIZE",
        help=f"size of the dataset (default: {GIBIBYTES_PER_NODE} per node)",
    )
    add_option(
        "--concurrency",
        type=parse_count,
        metavar="COUNT",
        help=f"reads in flight in a closed loop (default: {READS_IN_FLIGHT_PER_NODE} per node)",
    )
    add_option(
        "--writers",
        type=parse_count,
        default=8,
        metavar="COUNT",
        help="limit on uploads in flight (default: %(default)s)",
    )
    add_option(
        "--part-size",
        metavar="SIZE",
        help="upload the dataset and the ingest in parts, such as 8MiB (default: PutObject)",
    )
    add_option(
        "--stations",
        type=parse_count,
        default=1000,
        metavar="COUNT",
        help="files of three channels in `fdsn` (default: %(default)s)",
    )
    add_option(
        "--sample-rate",
        type=int,
        choices=[100, 12_500],
        default=100,
        help="of each channel in `fdsn`; the higher is 51 kB/s a station (default: %(default)s)",
    )


def add_cluster_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("cluster").add_argument
    add_option(
        "--nodes",
        type=parse_count,
        metavar="COUNT",
        help="nodes in all, each with one disk (default: by scenario)",
    )
    add_option(
        "--failed-nodes",
        type=int,
        metavar="COUNT",
        help="nodes of one site that `degraded` kills, or 0 (default: the whole site)",
    )
    add_option(
        "--max-stripe-depth",
        type=parse_count,
        metavar="DEPTH",
        help="set before the dataset is stored (default: that of the cluster)",
    )
    for name, default, description in [
        ("--gateways", ClusterConfig.gateway_count, "gateways in all"),
        ("--catalog-shards", ClusterConfig.catalog_shard_count, "a real cluster has 32"),
    ]:
        add_option(
            name,
            type=parse_count,
            default=default,
            metavar="COUNT",
            help=f"{description} (default: {default})",
        )
    for role in ["gateway", "node"]:
        add_option(
            f"--{role}-options",
            type=shlex.split,
            default=[],
            metavar="OPTIONS",
            help=f"as --{role}-options='--log debug'; {{name}} is replaced by the {role}'s name",
        )
    add_option = parser.add_argument_group("links between sites").add_argument
    add_option(
        "--round-trip-ms",
        type=parse_non_negative_number,
        default=Links.round_trip_ms,
        metavar="MS",
        help="between any two sites (default: %(default)s)",
    )
    add_option(
        "--loss-percent",
        type=parse_non_negative_number,
        default=Links.loss_percent,
        metavar="PERCENT",
        help="packet loss (default: %(default)s)",
    )
    add_option(
        "--site-mbit",
        type=parse_positive_number,
        metavar="RATE",
        help="limit in Mbit/s on all that one site sends (default: by scenario)",
    )
    add_option(
        "--congestion-control",
        default=Links.congestion_control,
        metavar="NAME",
        help="TCP algorithm of the routes (default: %(default)s)",
    )
    add_option(
        "--no-sysctl",
        action="store_true",
        help="do not apply deploy/sysctl.d/60-clast.conf in the sites",
    )


def describe_scenarios() -> str:
    lines = ["scenarios:"]
    for name, scenario in SCENARIOS.items():
        defaults = f"{scenario.node_count} nodes, {scenario.seconds} s, {scenario.site_mbit} Mbit/s"
        lines.append(f"  {name} ({defaults})")
        lines.append(f"      {scenario.function.__doc__}")
    return "\n".join([*lines, "  build", "      Only compile the emulators into target/testbed."])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        usage="%(prog)s SCENARIO [OPTIONS] [-- COMMAND ...]",
        description=__doc__,
        epilog=describe_scenarios(),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument(
        "scenario", choices=[*SCENARIOS, "build"], metavar="SCENARIO", help="see below"
    )
    for name, description in [
        ("--clast", "any build, for the servers"),
        ("--load-generator", "a build of this checkout, for `clast bench`"),
    ]:
        parser.add_argument(
            name,
            type=parse_path,
            default=PROGRAM,
            metavar="FILE",
            help=f"{description} (default: %(default)s)",
        )
    parser.add_argument(
        "--json", type=parse_path, metavar="FILE", help="also write the report as JSON"
    )
    parser.add_argument("--timeline", action="store_true", help="also print each second's figures")
    parser.add_argument(
        "--log-directory", type=parse_path, metavar="DIR", help="keep the servers' logs there"
    )
    add_load_options(parser)
    add_cluster_options(parser)
    separator_index = [*sys.argv, "--"].index("--")
    arguments = parser.parse_args(sys.argv[1:separator_index])
    arguments.command = sys.argv[separator_index + 1 :]
    if bool(arguments.command) != (arguments.scenario == "exec"):
        parser.error("`exec` needs a command after `--`, and no other scenario takes one")
    if arguments.command and not shutil.which(arguments.command[0]):
        parser.error(f"command not found: {arguments.command[0]}")
    if arguments.scenario == "build":
        return arguments
    arguments.nodes = arguments.nodes or SCENARIOS[arguments.scenario].node_count
    site_size = math.ceil(arguments.nodes / len(SITE_NUMBERS))
    if arguments.failed_nodes is not None and not (
        arguments.scenario == "degraded" and 0 <= arguments.failed_nodes <= site_size
    ):
        parser.error(f"--failed-nodes needs `degraded`, and a count from 0 to {site_size}")
    if arguments.nodes < MIN_NODE_COUNT:
        parser.error(f"--nodes must be at least {MIN_NODE_COUNT}, got {arguments.nodes}")
    if arguments.json and not arguments.json.parent.is_dir():
        parser.error(f"--json: {arguments.json.parent} is not a directory")
    return arguments


def create_run(arguments: argparse.Namespace, directory: Path) -> Run:
    scenario = SCENARIOS[arguments.scenario]
    config = ClusterConfig(
        program=arguments.clast,
        load_generator=arguments.load_generator,
        node_count=arguments.nodes,
        gateway_count=arguments.gateways,
        catalog_shard_count=arguments.catalog_shards,
        links=Links(
            arguments.round_trip_ms,
            arguments.loss_percent,
            arguments.site_mbit or scenario.site_mbit,
            arguments.congestion_control,
            has_sysctl_file=not arguments.no_sysctl,
        ),
        gateway_options=arguments.gateway_options,
        node_options=arguments.node_options,
        max_stripe_depth=arguments.max_stripe_depth,
        log_directory=arguments.log_directory,
    )
    return Run(
        directory,
        config,
        data_gibibytes=arguments.data_gibibytes or GIBIBYTES_PER_NODE * arguments.nodes,
        seconds=arguments.seconds or scenario.seconds,
        warmup_seconds=arguments.warmup_seconds,
        rate=arguments.rate,
        search_start_rate=arguments.search_start,
        concurrency=arguments.concurrency or READS_IN_FLIGHT_PER_NODE * arguments.nodes,
        writer_count=arguments.writers,
        part_size=arguments.part_size,
        failed_node_count=arguments.failed_nodes,
        station_count=arguments.stations,
        sample_rate=arguments.sample_rate,
        command=arguments.command,
    )


def run_scenario(arguments: argparse.Namespace, directory: Path) -> int:
    """Report the finished measurements even if a later one fails."""
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    run = create_run(arguments, directory)
    try:
        SCENARIOS[arguments.scenario].function(run)
    except BaseException:
        run.missed_targets.append("the scenario runs to its end")
        raise
    finally:
        report = build_report(arguments.scenario, run)
        if arguments.json:
            arguments.json.write_text(json.dumps(report, indent=2, default=str) + "\n")
        if run.measurements:
            print(format_report(report, arguments.timeline))
    return 1 if run.missed_targets else 0


def main() -> int:
    arguments = parse_arguments()
    if directory := host.get_namespace_directory():
        return run_scenario(arguments, directory)
    requirements = host.list_build_requirements()
    if arguments.scenario != "build":
        requirements |= host.list_run_requirements() | {
            f"the program {path} (cargo build --release --locked)": bool(shutil.which(path))
            for path in [arguments.clast, arguments.load_generator]
        }
    host.check_requirements(requirements)
    host.build_emulators()
    return 0 if arguments.scenario == "build" else host.rerun_in_namespaces()


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
