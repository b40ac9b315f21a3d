#!/usr/bin/env python3
"""Run a scenario of the testbed on many machines, in real time. See docs/performance.md."""

import argparse
import json
import os
import resource
import shlex
import shutil
import signal
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from machines.machine import Machine
from machines.measurement import RESULT_FILE_NAME, run_machine
from machines.merge import build_report
from machines.plan import PLAN_FILE_NAME, Plan, load_plan, prepare_directory
from machines.scenarios import SCENARIOS
from systems import PROGRAM
from testbed import host
from testbed.emulators import SITE_NUMBERS
from testbed.options import (
    GIBIBYTES_PER_NODE,
    parse_count,
    parse_non_negative_number,
    parse_path,
    parse_positive_number,
)
from testbed.run import describe_dataset

MIN_MACHINE_COUNT = 3


def prepare_plan(arguments: argparse.Namespace) -> int:
    writer_count = min(arguments.writer_machines, arguments.machines)
    storage_count = arguments.machines - arguments.separate_writers * writer_count
    if storage_count < MIN_MACHINE_COUNT:
        raise SystemExit(f"error: at least {MIN_MACHINE_COUNT} of the --machines must have nodes")
    if arguments.stall_percent >= 100:
        raise SystemExit(f"error: --stall-percent must be below 100, got {arguments.stall_percent}")
    gibibytes = GIBIBYTES_PER_NODE * storage_count * arguments.nodes_per_machine
    plan = Plan(
        scenario=arguments.scenario,
        machine_count=arguments.machines,
        nodes_per_machine=arguments.nodes_per_machine,
        writer_machine_count=writer_count,
        has_separate_writers=arguments.separate_writers,
        rate=arguments.rate,
        seconds=arguments.seconds,
        warmup_seconds=arguments.warmup_seconds,
        tcp_seconds=arguments.tcp_seconds,
        dataset_options=arguments.dataset_options or describe_dataset(gibibytes),
        failed_node_count=arguments.failed_nodes,
        is_outage_lasting=arguments.lasting_outage or arguments.scenario == "degraded",
        stall_fraction=arguments.stall_percent / 100,
        disks_per_node=arguments.disks_per_node,
        gateway_options=shlex.split(arguments.gateway_options),
    )
    if not 0 <= (arguments.failed_nodes or 0) <= (site_size := len(plan.list_first_site_nodes())):
        raise SystemExit(f"error: --failed-nodes must be from 0 to {site_size}")
    options = shlex.split(arguments.init_options)
    prepare_directory(plan, arguments.clast, arguments.plan_directory, options)
    return 0


def run_plan(arguments: argparse.Namespace) -> int:
    host.check_requirements(
        host.list_build_requirements()
        | {
            "root, to mount the emulated disks": os.geteuid() == 0,
            "/dev/fuse (package fuse3, kernel module fuse)": Path("/dev/fuse").exists(),
            f"the program {arguments.clast}": bool(shutil.which(arguments.clast)),
            f"{PLAN_FILE_NAME} in --plan-directory (see `prepare`)": (
                arguments.plan_directory / PLAN_FILE_NAME
            ).exists(),
        }
    )
    addresses = arguments.addresses.split(",")
    count = load_plan(arguments.plan_directory).machine_count
    if len(addresses) != count or not 0 <= arguments.index < count:
        raise SystemExit(f"error: the plan needs {count} --addresses, and an --index below {count}")
    host.build_emulators()
    for name in list(filter(host.REMOVED_VARIABLES.fullmatch, os.environ)):
        del os.environ[name]
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for directory in [arguments.data_directory, arguments.output_directory]:
        directory.mkdir(parents=True, exist_ok=True)
    (arguments.output_directory / RESULT_FILE_NAME).unlink(missing_ok=True)
    with tempfile.TemporaryDirectory(dir=arguments.data_directory) as path, ExitStack() as stack:
        machine = Machine(
            stack,
            arguments.clast,
            arguments.plan_directory,
            addresses,
            arguments.index,
            Path(path),
            arguments.output_directory,
        )
        run_machine(machine)
    return 0


def print_report(arguments: argparse.Namespace) -> int:
    report, text = build_report(arguments.directory)
    if arguments.json:
        arguments.json.write_text(json.dumps(report, indent=2) + "\n")
    print(text)
    return 1 if report["missed_targets"] else 0


def add_prepare_options(parser: argparse.ArgumentParser) -> None:
    add_option = parser.add_argument
    add_option("scenario", choices=SCENARIOS)
    add_option("--machines", type=parse_count, required=True, help="each has one gateway")
    add_option("--nodes-per-machine", type=parse_count, required=True)
    add_option(
        "--rate",
        type=parse_positive_number,
        help="reads/s of all machines (default: the scenario's own rate, or else a closed loop)",
    )
    add_option(
        "--separate-writers",
        action="store_true",
        help="the --writer-machines have no nodes, and read only once a second",
    )
    add_option("--lasting-outage", action="store_true", help="nodes fail first, without repair")
    for name, parse, default, description in [
        ("--seconds", parse_count, 60, "duration of the measurement"),
        ("--warmup-seconds", parse_non_negative_number, 8, "unmeasured load before it"),
        ("--tcp-seconds", parse_positive_number, 5, "duration of the measurement of plain TCP"),
        ("--writer-machines", parse_count, len(SITE_NUMBERS), "machines that also ingest"),
        ("--disks-per-node", parse_count, 1, "emulated hard disks of each node"),
        ("--stall-percent", parse_non_negative_number, 0, "time for which each node is paused"),
    ]:
        add_option(name, type=parse, default=default, help=f"{description} (default: {default})")
    add_option(
        "--failed-nodes",
        type=int,
        help="nodes of one site that fail; a whole site is not repaired "
        "(default: a fifth in `main` and `burst`, all in `degraded`, 1 in `repair-saturated`)",
    )
    add_option(
        "--dataset-options",
        help=f"of `clast bench` (default: {GIBIBYTES_PER_NODE} GiB per node, 50 to 120 MB a file)",
    )
    add_option("--init-options", default="", help="of `clast cluster init`")
    add_option("--gateway-options", default="", help="of `clast gateway`")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_command = parser.add_subparsers(required=True, metavar="COMMAND").add_parser
    prepare = add_command("prepare", help="write a plan and credentials, to copy to all machines")
    prepare.set_defaults(function=prepare_plan)
    add_prepare_options(prepare)
    run = add_command("run", help="run one machine's part; start it on all within five minutes")
    run.set_defaults(function=run_plan)
    run.add_argument("--addresses", required=True, help="of all machines, separated by commas")
    run.add_argument("--index", type=int, required=True, help="of this machine in --addresses")
    run.add_argument("--data-directory", type=parse_path, required=True, help="for the run only")
    run.add_argument("--output-directory", type=parse_path, required=True, help="result and logs")
    for command in [prepare, run]:
        command.add_argument("--plan-directory", type=parse_path, required=True)
        command.add_argument("--clast", type=parse_path, default=PROGRAM, help="the program")
    report = add_command("report", help="merge the results")
    report.set_defaults(function=print_report)
    report.add_argument("directory", type=parse_path, help="has every machine's output directory")
    report.add_argument("--json", type=parse_path, help="also write the report to this file")
    return parser.parse_args()


if __name__ == "__main__":
    try:
        arguments = parse_arguments()
        sys.exit(arguments.function(arguments))
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
