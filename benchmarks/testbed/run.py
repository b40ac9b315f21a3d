"""The options and results of one invocation, and the steps that scenarios share."""

import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

from testbed.cluster import ClusterConfig, Testbed, start_testbed
from testbed.costs import Figures
from testbed.load import measure_load, store_dataset
from testbed.machine import list_invalidating_limits
from testbed.outage import Outage

MIN_FILE_SIZE, MAX_FILE_SIZE, MAX_LARGE_FILE_SIZE = 50_000_000, 120_000_000, 2_000_000_000
REPAIR_DELAY_SECONDS = 5
DEFERRED_REPAIR = {"repair_delay": "24h", "site_outage_delay": "24h"}
GATEWAY_SETTINGS = {
    "cache_size": "0",
    "volume_size": "128MiB",
    "repair_delay": f"{REPAIR_DELAY_SECONDS}s",
    "site_outage_delay": f"{REPAIR_DELAY_SECONDS}s",
}


def describe_dataset(gibibytes: float, max_file_size: int = MAX_FILE_SIZE) -> str:
    """Return the options of `clast bench` for a dataset of about `gibibytes`."""
    count = math.ceil(gibibytes * 2**30 / ((MIN_FILE_SIZE + max_file_size) / 2))
    return f"--object-count {count} --object-size {MIN_FILE_SIZE} --max-object-size {max_file_size}"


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
    ingest_factor: float
    part_size: str | None
    failed_node_count: int | None
    is_outage_lasting: bool
    max_file_size: int
    station_count: int
    sample_rate: int
    command: Sequence[str]
    # The value of `clast bench --layouts`.
    layouts: str | None = None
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
        sizes = describe_dataset(self.data_gibibytes, self.max_file_size)
        if self.part_size:
            sizes += f" --part-size {self.part_size}"
        return sizes

    @contextmanager
    def start_cluster(self, has_dataset: bool = True, **gateway_settings: str) -> Iterator[Testbed]:
        config = replace(
            self.config,
            gateway_settings=GATEWAY_SETTINGS | self.config.gateway_settings | gateway_settings,
        )
        with start_testbed(self.directory, config) as testbed:
            if has_dataset:
                store_dataset(testbed, self.build_dataset_options())
            yield testbed

    def record_measurement(self, testbed: Testbed, name: str, figures: Figures) -> Figures:
        self.measurements.append({"name": name, "cluster": asdict(testbed.config)} | figures)
        self.missed_targets += [f"{name}: {limit}" for limit in list_invalidating_limits(figures)]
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
        if self.layouts:
            options += f" --layouts {self.layouts}"
            name += f", {self.layouts} layouts"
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
