"""The command line of run_testbed.py."""

import argparse
import math
import shlex
import shutil
import sys
from pathlib import Path

from systems import PROGRAM

from testbed.cluster import ClusterConfig
from testbed.emulators import SITE_NUMBERS, Links
from testbed.run import MAX_FILE_SIZE, MAX_LARGE_FILE_SIZE, MIN_FILE_SIZE
from testbed.scenarios import SCENARIOS

GIBIBYTES_PER_NODE = 0.1
READS_IN_FLIGHT_PER_NODE = 2
# The slots of one volume, and a spare node in each site for repair.
MIN_NODE_COUNT = 54
MAIN_JOB_SCENARIOS = ["main", "burst"]
MIN_WRITER_COUNT = 8
# With these, the writers of the main job keep up while an upload takes under 6 s.
READ_RATE_PER_WRITER = 5000 / 32
# 32 cores carry this many reads per real second, and are then about half busy.
REAL_READ_RATE = 400
MIN_SHAPE_DILATION = 4
# The defaults that each shape replaces.
SHAPES: dict[str, dict[str, object]] = {
    "full_size": {
        "nodes": 600,
        "gateways": 12,
        "catalog_shards": 32,
        "data_gibibytes": 20,
        "site_mbit": 100_000,
        "gateway_threads": 16,
        "node_buffer_pool": "16MiB",
        "rate": 5000,
        "seconds": 30,
        "warmup_seconds": 3,
    },
    "tenth": {"nodes": 60, "data_gibibytes": 6, "rate": 500, "seconds": 30, "warmup_seconds": 4},
}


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
        metavar="COUNT",
        help=f"uploads in flight (default: {MIN_WRITER_COUNT}, or more at a high rate)",
    )
    add_option(
        "--ingest-factor",
        type=parse_positive_number,
        default=1,
        metavar="FACTOR",
        help="multiplies the ingest of `main` and `burst`; 3 is a catch-up (default: %(default)s)",
    )
    add_option(
        "--part-size",
        metavar="SIZE",
        help="upload the dataset and the ingest in parts, such as 8MiB (default: PutObject)",
    )
    add_option(
        "--layouts",
        choices=["cached", "uncached"],
        help="read from the sites that store the bytes (default: plain S3 requests)",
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
        help="nodes in all (default: by scenario)",
    )
    add_option(
        "--failed-nodes",
        type=int,
        metavar="COUNT",
        help="nodes of one site that fail, or 0 (default: a fifth in `main`, all in `degraded`)",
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
    add_option(
        "--gateway-threads", type=parse_count, metavar="COUNT", help="(default: one per core)"
    )
    add_option("--node-buffer-pool", metavar="SIZE", help="`buffer_pool_size` of each node")
    for command in ["init", "set"]:
        add_option(
            f"--{command}-options",
            type=shlex.split,
            default=[],
            metavar="OPTIONS",
            help=f"of `clast cluster {command}`, as --{command}-options='--name value'",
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


def add_shape_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("size and clocks")
    shapes = group.add_mutually_exclusive_group()
    for name, defaults in SHAPES.items():
        options = " ".join(f"--{key} {value}" for key, value in defaults.items())
        shapes.add_argument(
            f"--{name}".replace("_", "-"),
            dest="shape",
            action="store_const",
            const=name,
            help=f"slowed clocks, and the defaults {options}".replace("_", "-"),
        )
    group.add_argument(
        "--time-dilation",
        type=parse_positive_number,
        metavar="FACTOR",
        help="slow all clocks during each measurement (default: 1; with --full-size or --tenth, "
        f"the rate divided by {REAL_READ_RATE}, and at least {MIN_SHAPE_DILATION})",
    )


def add_condition_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument_group("hard conditions").add_argument
    for name, parse, default, metavar, description in [
        (
            "--stall-percent",
            parse_non_negative_number,
            0,
            "PERCENT",
            "time for which each node is paused",
        ),
        ("--slow-nodes", parse_count, 0, "COUNT", "nodes that have a slow link to other sites"),
        (
            "--slow-node-mbit",
            parse_positive_number,
            Links.slow_node_mbit,
            "RATE",
            "Mbit/s of such a link",
        ),
        (
            "--slow-site-ms",
            parse_non_negative_number,
            0,
            "MS",
            "added to the round trips of one site",
        ),
        ("--disks-per-node", parse_count, 1, "COUNT", "hard disks of each node"),
    ]:
        add_option(
            name,
            type=parse,
            default=default,
            metavar=metavar,
            help=f"{description} (default: {default})",
        )
    for name, description in [
        ("--lasting-outage", "in `main`, the nodes fail before the load, and are not repaired"),
        ("--whole-site", "in `main`, a whole site fails, and repair waits for it"),
        ("--large-files", "files of 50 MB to 2 GB instead of 50 to 120 MB"),
        ("--cold-manifests", "gateways cache no manifests, so every read asks the catalog"),
    ]:
        add_option(name, action="store_true", help=description)


def apply_derived_defaults(arguments: argparse.Namespace) -> None:
    rate = arguments.rate or 0
    if arguments.time_dilation is None:
        dilation = max(MIN_SHAPE_DILATION, math.ceil(rate / REAL_READ_RATE))
        arguments.time_dilation = dilation if arguments.shape else 1
    arguments.max_file_size = MAX_LARGE_FILE_SIZE if arguments.large_files else MAX_FILE_SIZE
    if arguments.writers is None:
        is_main_job = arguments.scenario in MAIN_JOB_SCENARIOS
        count = math.ceil(arguments.ingest_factor * rate / READ_RATE_PER_WRITER)
        count = max(MIN_WRITER_COUNT, is_main_job * count)
        if arguments.large_files:
            # Each writer holds a whole file in memory, so they get twice the bytes in flight.
            size_ratio = (MIN_FILE_SIZE + MAX_FILE_SIZE) / (MIN_FILE_SIZE + MAX_LARGE_FILE_SIZE)
            count = math.ceil(2 * count * size_ratio)
        arguments.writers = count
    if arguments.cold_manifests:
        arguments.gateway_options.append("--manifest-cache-size=0")
    if arguments.max_stripe_depth:
        arguments.set_options.append(f"--max-stripe-depth={arguments.max_stripe_depth}")


def check_conditions(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> None:
    site_size = math.ceil(arguments.nodes / len(SITE_NUMBERS))
    is_main_job = arguments.scenario in MAIN_JOB_SCENARIOS
    if (arguments.whole_site or arguments.lasting_outage) and not is_main_job:
        parser.error("--whole-site and --lasting-outage need `main` or `burst`")
    if arguments.failed_nodes is not None:
        if arguments.whole_site or not (is_main_job or arguments.scenario == "degraded"):
            parser.error("--failed-nodes needs `main`, `burst` or `degraded`, without --whole-site")
        if not 0 <= arguments.failed_nodes <= site_size:
            parser.error(f"--failed-nodes must be from 0 to {site_size}")
    if arguments.whole_site:
        arguments.failed_nodes = site_size
    if arguments.slow_nodes > arguments.nodes:
        parser.error(f"--slow-nodes must be at most --nodes, which is {arguments.nodes}")
    if arguments.stall_percent >= 100:
        parser.error(f"--stall-percent must be below 100, got {arguments.stall_percent:g}")
    if arguments.time_dilation < 1:
        parser.error(f"--time-dilation must be at least 1, got {arguments.time_dilation:g}")


def describe_scenarios() -> str:
    lines = ["scenarios:"]
    for name, scenario in SCENARIOS.items():
        defaults = f"{scenario.node_count} nodes, {scenario.seconds} s, {scenario.site_mbit} Mbit/s"
        lines.append(f"  {name} ({defaults})")
        lines.append(f"      {scenario.function.__doc__}")
    return "\n".join([*lines, "  build", "      Only compile the emulators into target/testbed."])


def parse_arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        usage="%(prog)s SCENARIO [OPTIONS] [-- COMMAND ...]",
        description=description,
        epilog=describe_scenarios(),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument(
        "scenario", choices=[*SCENARIOS, "build"], metavar="SCENARIO", help="see below"
    )
    for name, purpose in [
        ("--clast", "any build, for the servers"),
        ("--load-generator", "a build of this checkout, for `clast bench`"),
    ]:
        parser.add_argument(
            name,
            type=parse_path,
            default=PROGRAM,
            metavar="FILE",
            help=f"{purpose} (default: %(default)s)",
        )
    parser.add_argument(
        "--json", type=parse_path, metavar="FILE", help="also write the report as JSON"
    )
    parser.add_argument("--timeline", action="store_true", help="also print each second's figures")
    parser.add_argument(
        "--log-directory", type=parse_path, metavar="DIR", help="keep the servers' logs there"
    )
    add_shape_options(parser)
    add_condition_options(parser)
    add_load_options(parser)
    add_cluster_options(parser)
    separator_index = [*sys.argv, "--"].index("--")
    parser.set_defaults(**SHAPES.get(parser.parse_args(sys.argv[1:separator_index]).shape, {}))
    arguments = parser.parse_args(sys.argv[1:separator_index])
    arguments.command = sys.argv[separator_index + 1 :]
    if bool(arguments.command) != (arguments.scenario == "exec"):
        parser.error("`exec` needs a command after `--`, and no other scenario takes one")
    if arguments.command and not shutil.which(arguments.command[0]):
        parser.error(f"command not found: {arguments.command[0]}")
    if arguments.scenario == "build":
        return arguments
    arguments.nodes = arguments.nodes or SCENARIOS[arguments.scenario].node_count
    apply_derived_defaults(arguments)
    check_conditions(parser, arguments)
    has_own_profile = any(option.startswith("--profile") for option in arguments.init_options)
    if arguments.nodes < MIN_NODE_COUNT and not has_own_profile:
        parser.error(f"--nodes must be at least {MIN_NODE_COUNT}, got {arguments.nodes}")
    if arguments.json and not arguments.json.parent.is_dir():
        parser.error(f"--json: {arguments.json.parent} is not a directory")
    return arguments
