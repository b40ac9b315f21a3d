"""One machine's part of a scenario."""

import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from datetime import UTC, datetime
from pathlib import Path

from systems import wait_until
from testbed.cluster import print_progress
from testbed.costs import Figures, compute_costs
from testbed.load import BenchProcess, summarize_report
from testbed.main_scenario import GOAL_RATE, HEALTHY_TIME_FRACTION
from testbed.metrics import fetch_metrics, sum_increases
from testbed.outage import Repair, monitor_repair

from machines.machine import Machine
from machines.scenarios import SCENARIOS
from machines.tcp import serve_responses, time_responses

RESULT_FILE_NAME = "result.json"
# For `clast bench` to start, and to map the buffers of its writers.
START_MARGIN_SECONDS = 3


def sleep_until(time_of_day: float) -> None:
    time.sleep(max(0, time_of_day - time.time()))


def run_bench(machine: Machine, options: str) -> None:
    with ExitStack() as stack:
        BenchProcess(stack, machine, Path(machine.program), options).wait_for_report()


def fail_nodes(machine: Machine) -> None:
    """Kill or pause this machine's share of the failed nodes."""
    for position, name in enumerate(machine.plan.list_failed_nodes()):
        if name in machine.servers:
            machine.faults.fail_node(name, signal.SIGSTOP if position % 2 else signal.SIGKILL)


def start_lasting_outage(machine: Machine) -> None:
    """Fail the nodes. The last machine waits until the cluster lists them as down."""
    fail_nodes(machine)
    if machine.index == machine.plan.machine_count - 1:
        count = len(machine.plan.list_failed_nodes())
        wait_until("the failed nodes are down", lambda: machine.count_nodes("down") == count)


def run_outage(machine: Machine, cancellation: threading.Event) -> Repair | None:
    """Fail the nodes, unless they have failed. The last machine follows their repair."""
    plan, names = machine.plan, machine.plan.list_failed_nodes()
    cancellation.wait(plan.seconds * HEALTHY_TIME_FRACTION)
    fail_nodes(machine)
    if not plan.is_repaired() or machine.index != plan.machine_count - 1:
        return None
    return monitor_repair(machine, plan.count_nodes(), set(names), cancellation)


def measure_load(machine: Machine, options: str, start_time: float) -> Figures:
    """Return this machine's figures. Its costs are totals."""
    timestamp = f"{datetime.fromtimestamp(start_time, UTC):%Y-%m-%dT%H:%M:%S.%fZ}"
    options += f" --duration {machine.plan.seconds}s --warmup 0s --start-at {timestamp}"
    paths = {"gateway_metrics": "/metrics/gateway"}
    if machine.index == machine.plan.machine_count - 1:
        paths["node_metrics"] = "/metrics/nodes"

    def scrape_gateway() -> list[dict[str, float]]:
        return [fetch_metrics(machine.admin_endpoint, path) for path in paths.values()]

    with ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor())
        cancellation, load_end = threading.Event(), threading.Event()
        stack.callback(cancellation.set)
        stack.callback(load_end.set)
        bench = BenchProcess(stack, machine, Path(machine.program), options)
        bench.wait_for_phase("started")
        outage = executor.submit(run_outage, machine, cancellation)
        if fraction := machine.plan.stall_fraction:
            names = machine.plan.list_node_names(machine.index)
            executor.submit(machine.faults.inject_stalls, names, fraction, machine.index, load_end)
        start, first_scrapes = machine.take_sample(), scrape_gateway()
        bench.wait_for_phase("finished")
        load_end.set()
        end, last_scrapes = machine.take_sample(), scrape_gateway()
        figures = summarize_report(bench.wait_for_report()) | compute_costs(
            start, end, "machine", 1
        )
        for name, first, last in zip(paths, first_scrapes, last_scrapes, strict=True):
            figures[name] = sum_increases([first], [last])
        figures["histograms"] = json.loads(bench.histogram_path.read_text())
        if repair := outage.result():
            figures["repair"] = repair.compute_figures(end.time)
    return figures


def measure_plain_tcp(machine: Machine) -> list[float]:
    """Request this machine's share of the reads from the next storage machine of each site."""
    plan, index = machine.plan, machine.index
    positions = range(index + 1, index + 1 + plan.get_site_count())
    peers = [machine.addresses[position % plan.count_storage_machines()] for position in positions]
    return time_responses(
        peers, plan.get_read_rate(index, plan.rate or GOAL_RATE), plan.tcp_seconds
    )


def run_machine(machine: Machine) -> None:
    plan, index = machine.plan, machine.index
    result: Figures = {"plan": asdict(plan), "index": index}
    with serve_responses(machine.addresses[index]), machine.disks.suspend_delays():
        machine.wait_for_cluster()
        print_progress(f"Machine {index}: measuring plain TCP")
        sleep_until(machine.wait_at_barrier("ready"))
        result["tcp_latencies_ms"] = measure_plain_tcp(machine)
        sleep_until(machine.wait_at_barrier("measured"))
        print_progress(f"Machine {index}: storing the dataset")
        start_time, share = time.monotonic(), f"--store-share {index}/{plan.machine_count}"
        run_bench(machine, f"{plan.dataset_options} {share} --duration 0s --warmup 0s")
        result["store_seconds"] = time.monotonic() - start_time
        start_time = machine.wait_at_barrier("stored")
    if plan.is_outage_lasting:
        sleep_until(start_time)
        start_lasting_outage(machine)
    result["measurements"] = []
    for number, step in enumerate(SCENARIOS[plan.scenario](plan, index)):
        options = f"{plan.dataset_options} --assume-stored {step.options}"
        if number or plan.is_outage_lasting:
            start_time = machine.wait_at_barrier(f"step-{number}")
        if plan.warmup_seconds:
            sleep_until(start_time)
            run_bench(machine, f"{options} --duration {plan.warmup_seconds:g}s --warmup 0s")
            start_time = machine.wait_at_barrier(f"warm-{number}")
        print_progress(f"Machine {index}: measuring {step.name}")
        figures = measure_load(machine, options, start_time + START_MARGIN_SECONDS)
        result["measurements"].append({"name": step.name} | figures)
    (machine.output_directory / RESULT_FILE_NAME).write_text(json.dumps(result))
    sleep_until(machine.wait_at_barrier("finished"))
