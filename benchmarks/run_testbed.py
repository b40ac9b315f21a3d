#!/usr/bin/env python3
"""Measure Clast on emulated hard disks in six emulated sites. See docs/performance.md."""

import argparse
import json
import resource
import shutil
import signal
import sys
from pathlib import Path

from testbed import host
from testbed.cluster import ClusterConfig
from testbed.emulators import Links
from testbed.options import GIBIBYTES_PER_NODE, READS_IN_FLIGHT_PER_NODE, parse_arguments
from testbed.report import build_report, format_report
from testbed.run import Run
from testbed.scenarios import SCENARIOS


def create_run(arguments: argparse.Namespace, directory: Path) -> Run:
    scenario = SCENARIOS[arguments.scenario]
    config = ClusterConfig(
        program=arguments.clast,
        load_generator=arguments.load_generator,
        node_count=arguments.nodes,
        disks_per_node=arguments.disks_per_node,
        gateway_count=arguments.gateways,
        catalog_shard_count=arguments.catalog_shards,
        links=Links(
            arguments.round_trip_ms,
            arguments.loss_percent,
            arguments.site_mbit or scenario.site_mbit,
            arguments.congestion_control,
            has_sysctl_file=not arguments.no_sysctl,
            slow_site_ms=arguments.slow_site_ms,
            slow_node_count=arguments.slow_nodes,
            slow_node_mbit=arguments.slow_node_mbit,
        ),
        gateway_settings={"threads": str(threads)}
        if (threads := arguments.gateway_threads)
        else {},
        node_settings={"buffer_pool_size": size} if (size := arguments.node_buffer_pool) else {},
        gateway_options=arguments.gateway_options,
        node_options=arguments.node_options,
        init_options=arguments.init_options,
        set_options=arguments.set_options,
        time_dilation=arguments.time_dilation,
        stall_fraction=arguments.stall_percent / 100,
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
        ingest_factor=arguments.ingest_factor,
        part_size=arguments.part_size,
        failed_node_count=arguments.failed_nodes,
        is_outage_lasting=arguments.lasting_outage,
        max_file_size=arguments.max_file_size,
        station_count=arguments.stations,
        sample_rate=arguments.sample_rate,
        command=arguments.command,
        layouts=arguments.layouts,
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
    arguments = parse_arguments(__doc__)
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
    if arguments.scenario == "build":
        return 0
    return host.rerun_in_namespaces(arguments.time_dilation > 1)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
