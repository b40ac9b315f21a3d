"""The scenarios of the testbed that need no central control, as steps that each machine runs."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from scenarios import SMALL_READS
from testbed.main_scenario import GOAL_RATE, build_burst_options, build_load_options
from testbed.options import MIN_WRITER_COUNT, READ_RATE_PER_WRITER, READS_IN_FLIGHT_PER_NODE
from testbed.scenarios import (
    OCCASIONAL_CHUNK_RATE,
    OCCASIONAL_SMALL_RATE,
    WHOLE_FILES_PER_GATEWAY,
)

from machines.plan import Plan


@dataclass(frozen=True)
class Step:
    """One measurement, with one machine's options of `clast bench`."""

    name: str
    options: str


def build_rate_options(plan: Plan, index: int, default_rate: float | None = None) -> str:
    """Return a machine's share of the open loop, or a closed loop if there is no rate."""
    if rate := plan.rate or default_rate:
        return f"--rate {plan.get_read_rate(index, rate):.3f}"
    return f"--concurrency {READS_IN_FLIGHT_PER_NODE * plan.nodes_per_machine}"


def list_main_steps(plan: Plan, index: int) -> list[Step]:
    total_rate = plan.rate or GOAL_RATE
    rate = plan.is_writer(index) * total_rate / plan.writer_machine_count
    count = max(MIN_WRITER_COUNT, math.ceil(rate / READ_RATE_PER_WRITER))
    options = f"{build_rate_options(plan, index, total_rate)} {build_load_options(rate, count)}"
    if plan.scenario == "burst":
        options += " " + build_burst_options(plan.get_read_rate(index, total_rate), plan.seconds)
    return [Step(f"{total_rate:g}/s", options)]


def list_chunk_steps(plan: Plan, index: int) -> list[Step]:
    return [Step("4 MiB", build_rate_options(plan, index))]


def list_small_steps(plan: Plan, index: int) -> list[Step]:
    return [Step("64 KiB", f"{build_rate_options(plan, index)} {SMALL_READS}")]


def list_occasional_steps(plan: Plan, index: int) -> list[Step]:
    return [
        Step("4 MiB", build_rate_options(plan, index, OCCASIONAL_CHUNK_RATE)),
        Step("64 KiB", f"{build_rate_options(plan, index, OCCASIONAL_SMALL_RATE)} {SMALL_READS}"),
    ]


def list_degraded_steps(plan: Plan, index: int) -> list[Step]:
    return [
        Step("aligned", build_rate_options(plan, index)),
        Step("unaligned", f"{build_rate_options(plan, index)} --unaligned"),
        Step("whole files", f"--concurrency {WHOLE_FILES_PER_GATEWAY} --whole-objects"),
    ]


def list_ingest_steps(plan: Plan, index: int) -> list[Step]:
    writes = f"--unlimited-ingest --writers {MIN_WRITER_COUNT}" if plan.is_writer(index) else ""
    return [Step("ingest", f"{build_rate_options(plan, index)} {writes}")]


SCENARIOS: dict[str, Callable[[Plan, int], list[Step]]] = {
    "main": list_main_steps,
    "burst": list_main_steps,
    "read-4mib": list_chunk_steps,
    "read-64kib": list_small_steps,
    "occasional": list_occasional_steps,
    "degraded": list_degraded_steps,
    "repair-saturated": list_chunk_steps,
    "ingest": list_ingest_steps,
}
