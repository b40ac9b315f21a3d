"""What every machine must agree on. `prepare` stores it beside the credentials."""

import json
import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path

from testbed.emulators import SITE_NUMBERS
from testbed.main_scenario import FAILED_SITE_FRACTION
from testbed.options import MAIN_JOB_SCENARIOS

PLAN_FILE_NAME = "plan.json"
# `clast bench` ingests for a given duration only beside reads.
SEPARATE_WRITER_READ_RATE = 1


@dataclass(frozen=True)
class Plan:
    """Machine `index` has a gateway, and is in site `index` modulo the site count.

    The last machines also ingest. With `has_separate_writers`, those have no nodes.
    """

    scenario: str
    machine_count: int
    nodes_per_machine: int
    writer_machine_count: int
    has_separate_writers: bool
    rate: float | None
    seconds: int
    warmup_seconds: float
    tcp_seconds: float
    dataset_options: str
    failed_node_count: int | None
    is_outage_lasting: bool
    stall_fraction: float
    disks_per_node: int
    gateway_options: list[str]

    def get_site_count(self) -> int:
        return min(self.machine_count, len(SITE_NUMBERS))

    def count_storage_machines(self) -> int:
        return self.machine_count - self.has_separate_writers * self.writer_machine_count

    def count_nodes(self) -> int:
        return self.count_storage_machines() * self.nodes_per_machine

    def has_nodes(self, index: int) -> bool:
        return index < self.count_storage_machines()

    def list_node_names(self, index: int) -> list[str]:
        count = self.has_nodes(index) * self.nodes_per_machine
        return [f"node-{index}-{number}" for number in range(count)]

    def get_read_rate(self, index: int, total_rate: float) -> float:
        """Return the share of `total_rate` that machine `index` reads."""
        writer_rate = min(SEPARATE_WRITER_READ_RATE, total_rate / self.machine_count)
        writer_count = self.machine_count - self.count_storage_machines()
        storage_rate = (total_rate - writer_count * writer_rate) / self.count_storage_machines()
        return storage_rate if self.has_nodes(index) else writer_rate

    def list_disk_names(self, node_name: str) -> list[str]:
        return [f"{node_name}-disk-{number}" for number in range(self.disks_per_node)]

    def is_writer(self, index: int) -> bool:
        """Only the last machines ingest, because each one starts its first upload at once."""
        return index >= self.machine_count - self.writer_machine_count

    def list_first_site_nodes(self) -> list[str]:
        """Consecutive names are on different machines."""
        indices = range(0, self.count_storage_machines(), self.get_site_count())
        machines = map(self.list_node_names, indices)
        return [name for names in zip(*machines, strict=True) for name in names]

    def list_failed_nodes(self) -> list[str]:
        names = self.list_first_site_nodes()
        counts = dict.fromkeys(MAIN_JOB_SCENARIOS, round(FAILED_SITE_FRACTION * len(names)))
        default_count = (counts | {"degraded": len(names), "repair-saturated": 1}).get(
            self.scenario, 0
        )
        return names[: default_count if self.failed_node_count is None else self.failed_node_count]

    def is_repaired(self) -> bool:
        """Repair waits for a site that is down as a whole."""
        is_partial = 0 < len(self.list_failed_nodes()) < len(self.list_first_site_nodes())
        return is_partial and not self.is_outage_lasting


def prepare_directory(plan: Plan, program: Path, directory: Path, init_options: list[str]) -> None:
    def run_authority(subcommand: str, *arguments: str) -> None:
        command = [str(program), "cluster", subcommand, f"--dir={directory}", *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    run_authority("init", *init_options)
    for index in range(plan.machine_count):
        site = f"--site=site-{SITE_NUMBERS[index % plan.get_site_count()]}"
        run_authority("issue", site, "--role=gateway", f"gateway-{index}")
        if plan.has_nodes(index):
            run_authority("issue", site, *plan.list_node_names(index))
    (directory / PLAN_FILE_NAME).write_text(json.dumps(asdict(plan)))


def load_plan(directory: Path) -> Plan:
    return Plan(**json.loads((directory / PLAN_FILE_NAME).read_text()))
