"""The options and results of one invocation, and the steps that scenarios share."""

import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

from testbed.cluster import ClusterConfig, Testbed, start_testbed
from testbed.costs import Figures
from testbed.load import measure_load, store_dataset
from testbed.outage import Outage

MIN_FILE_SIZE, MAX_FILE_SIZE = 50_000_000, 120_000_000
# Exceeds what the gateways queue, so that they, and not the client, have to shed the load.
OVERLOAD_CONCURRENCY = 16_000
GATEWAY_SETTINGS = {
    "cache_size": "0",
    "volume_size": "128MiB",
    "repair_delay": "5s",
    "site_outage_delay": "5s",
}


@dataclass
class Run:
    directory: Path
    config: ClusterConfig
    data_gibibytes: float
    seconds: float
    warmup_seconds: float
    rate: float | None
    search_start_rate: float
    concurrency: int
    writer_count: int
    part_size: str | None
    failed_node_count: int | None
    station_count: int
    sample_rate: int
    command: Sequence[str]
    # Replaces the usual dataset.
    dataset_options: str | None = None
    # One column of the report each.
    measurements: list[Figures] = field(default_factory=list)
    # Figures that follow from several measurements.
    summary: Figures = field(default_factory=dict)
    missed_targets: list[str] = field(default_factory=list)

    def build_dataset_options(self) -> str:
        if self.dataset_options:
            return self.dataset_options
        count = math.ceil(self.data_gibibytes * 2**30 / ((MIN_FILE_SIZE + MAX_FILE_SIZE) / 2))
        sizes = f"--object-size {MIN_FILE_SIZE} --max-object-size {MAX_FILE_SIZE}"
        if self.part_size:
            sizes += f" --part-size {self.part_size}"
        return f"--object-count {count} {sizes}"

    @contextmanager
    def start_cluster(self, has_dataset: bool = True, **gateway_settings: str) -> Iterator[Testbed]:
        config = replace(self.config, gateway_settings=GATEWAY_SETTINGS | gateway_settings)
        with start_testbed(self.directory, config) as testbed:
            if has_dataset:
                store_dataset(testbed, self.build_dataset_options())
            yield testbed

    def record_measurement(self, testbed: Testbed, name: str, figures: Figures) -> Figures:
        self.measurements.append({"name": name, "cluster": asdict(testbed.config)} | figures)
        return self.measurements[-1]

    def measure_reads(
        self,
        testbed: Testbed,
        name: str,
        rate: float | None,
        options: str = "",
        outage: Outage | None = None,
    ) -> Figures:
        """Read the dataset in an open loop at `rate`, or in a closed loop if that is None."""
        options += f" --rate {rate:.3f}" if rate else f" --concurrency {self.concurrency}"
        options += f" --duration {self.seconds:g}s --warmup {self.warmup_seconds:g}s"
        figures = measure_load(testbed, f"{self.build_dataset_options()} {options.strip()}", outage)
        offer = {"offered_read_rate": rate} if rate else {"read_concurrency": self.concurrency}
        return self.record_measurement(testbed, name, offer | figures)

    def measure_capacity(self, testbed: Testbed) -> float:
        """Return the 4 MiB reads per second of a closed loop."""
        capacity: float = self.measure_reads(testbed, "capacity", None)["read_rate"]
        if not capacity:
            raise SystemExit("error: no read succeeded in the closed loop")
        return capacity

    def check_target(self, description: str, is_met: bool) -> None:
        if not is_met:
            self.missed_targets.append(description)
