"""Repairs, a join and a drain on one cluster, each beside the limit of its disks and rates."""

import json
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from typing import Any

from systems import wait_until

from testbed.breakdown import DISK_BYTES_PER_MS
from testbed.cluster import Testbed, print_progress
from testbed.conditions import apply_conditions
from testbed.costs import Figures, compute_costs, take_sample
from testbed.emulators import SITE_NUMBERS
from testbed.load import BenchProcess, compute_quantile, select_repair_seconds, store_dataset
from testbed.metrics import scrape_gateways, sum_increases
from testbed.outage import REPAIR_TIMEOUT_SECONDS, Repair
from testbed.run import Run

# A full volume has slots of 69 MiB.
GATEWAY_SETTINGS = {
    "volume_size": "2200MiB",
    "max_active_volumes": "1",
    "repair_delay": "1s",
    "site_outage_delay": "1s",
}
DISK_BYTES_PER_SECOND = 1e3 * DISK_BYTES_PER_MS
# A new slot is written, and read again by its audit.
NEWCOMER_PASS_COUNT = 2
POLL_SECONDS = 0.1
# Longer than the pause between two sweeps for moves.
QUIET_SECONDS = 3
BASELINE_SECONDS = 2
# Gateways correct a small imbalance only 15 s after the last new volume.
REBALANCING_DELAY_SECONDS = 20


@dataclass
class Events:
    """What has been done to the cluster, by node name."""

    testbed: Testbed
    site_size: int
    sites: dict[str, str]
    killed_nodes: set[str] = field(default_factory=set)
    drained_nodes: set[str] = field(default_factory=set)
    joined_nodes: set[str] = field(default_factory=set)
    lost_disk_nodes: set[str] = field(default_factory=set)

    def select_nodes(self, site_number: int, count: int | None = None) -> list[str]:
        """Return `count` nodes of the site that no event has changed, by default a fifth of it."""
        used = self.killed_nodes | self.drained_nodes | self.lost_disk_nodes
        names = self.testbed.list_node_names(f"site-{site_number}")
        return [name for name in reversed(names) if name not in used][
            : count or round(self.site_size / 5)
        ]

    def lose_disk(self, site_number: int) -> None:
        [name] = self.select_nodes(site_number, 1)
        directory = self.testbed.directory / f"data/{name}-disk-1"
        directory.rename(directory.with_suffix(".lost"))
        # Otherwise the node would create the path again, without an emulated disk.
        directory.symlink_to("absent")
        self.lost_disk_nodes.add(name)

    def kill_nodes(self, site_number: int, count: int | None = None) -> None:
        for name in self.select_nodes(site_number, count):
            self.testbed.faults.fail_node(name, signal.SIGKILL)
            self.killed_nodes.add(name)

    def drain_nodes(self, site_number: int) -> None:
        names = self.select_nodes(site_number)
        self.testbed.run_command("cluster", "drain", *names)
        self.drained_nodes.update(names)

    def add_nodes(self, site_number: int) -> None:
        """They stay empty while rebalancing is off."""
        for offset in range(self.site_size, self.site_size + round(self.site_size / 5)):
            node = self.testbed.start_node(offset * len(SITE_NUMBERS) + site_number - 1)
            self.sites[node["name"]] = node["site"]
            self.joined_nodes.add(node["name"])
        up_count = len(self.sites) - len(self.killed_nodes)
        wait_until(
            "the new nodes are up", lambda: self.testbed.get_status()["nodes_up"] == up_count
        )

    def set_rebalancing(self, value: str) -> None:
        self.testbed.run_command("cluster", "set", f"--rebalance={value}")

    def start_all(self) -> None:
        self.lose_disk(2)
        self.kill_nodes(3, 1)
        self.kill_nodes(1)
        self.drain_nodes(5)
        self.set_rebalancing("on")


@dataclass(frozen=True)
class Replacement:
    """A slot whose file has been replaced."""

    volume: int
    group_size: int
    length: int
    old_node: str
    new_node: str
    was_lost: bool
    commit_time: float


def monitor_transfers(events: Events, volumes: Any) -> tuple[Repair, list[Replacement]]:
    """Poll until no slot needs a transfer. A slot that moves twice counts at its last commit."""
    event_time = start_time = change_time = time.monotonic()
    old_slots = {
        (volume["id"], index): slot
        for volume in volumes
        for index, slot in enumerate(volume["slots"])
    }
    generations = {key: slot["generation"] for key, slot in old_slots.items()}
    replacements: dict[tuple[int, int], Replacement] = {}
    lost_keys, has_started = set(), False
    while (now := time.monotonic()) < event_time + REPAIR_TIMEOUT_SECONDS:
        try:
            volumes = events.testbed.list_volumes()
        except subprocess.CalledProcessError:
            continue  # The `cluster` group is electing a leader.
        has_transfers = any(volume["transfers"] for volume in volumes)
        has_work = has_transfers
        for volume in volumes:
            group_sizes = Counter(slot["group"] for slot in volume["slots"])
            for index, slot in enumerate(volume["slots"]):
                key = (volume["id"], index)
                has_work |= slot["state"] != "active" or slot["node"] in events.drained_nodes
                if slot["state"] in ["down", "lost"] or slot["node"] in events.killed_nodes:
                    lost_keys.add(key)
                if slot["generation"] != generations.get(key, slot["generation"]):
                    generations[key] = slot["generation"]
                    replacements[key] = Replacement(
                        volume["id"],
                        group_sizes[slot["group"]],
                        volume["committed_length"],
                        old_slots[key]["node"],
                        slot["node"],
                        key in lost_keys,
                        time.monotonic(),
                    )
        has_started |= has_transfers or bool(replacements)
        start_time = start_time if has_started else now
        change_time = now if has_work or not has_started else change_time
        if now > change_time + QUIET_SECONDS:
            break
        time.sleep(POLL_SECONDS)
    # Other moves correct an imbalance that the event has not caused.
    slots = [
        slot
        for slot in replacements.values()
        if slot.was_lost
        or slot.old_node in events.drained_nodes
        or slot.new_node in events.joined_nodes
    ]
    ordered = sorted(slots, key=lambda slot: slot.commit_time)
    repair, total_length = Repair(event_time, start_time, progress=[]), 0
    for slot in ordered:
        total_length += slot.length
        repair.progress.append((slot.commit_time, total_length))
    if ordered and now > change_time + QUIET_SECONDS:
        repair.end_time = ordered[-1].commit_time
    return repair, ordered


def compute_limit_seconds(
    events: Events, slots: list[Replacement], disk_rate: float, node_rate: float
) -> float:
    """Return the least time for `slots`, if a disk has `disk_rate` to spare and never seeks.

    A move is a copy. The last loss of a volume in a site is recoded from its group, and the others
    from other sites. The work of a site is spread evenly, as is that of its new or drained nodes.
    """
    # For each set of nodes: the bytes through its disks, and the bytes that it sends or receives.
    disk_bytes: Counter[frozenset[str]] = Counter()
    link_bytes: Counter[frozenset[str]] = Counter()

    def add_work(node: str, disk_length: int, link_length: int, subset: set[str]) -> None:
        site_nodes = {name for name, site in events.sites.items() if site == events.sites[node]}
        if node in subset:
            site_nodes &= subset
        disk_bytes[frozenset(site_nodes - events.killed_nodes)] += disk_length
        link_bytes[frozenset(site_nodes - events.killed_nodes)] += link_length

    last_losses = {
        (slot.volume, events.sites[slot.old_node]): slot for slot in slots if slot.was_lost
    }
    for slot in slots:
        add_work(slot.new_node, NEWCOMER_PASS_COUNT * slot.length, slot.length, set())
        if slot in last_losses.values():
            helper_count = slot.group_size - 1
            add_work(
                slot.old_node, helper_count * slot.length, (helper_count - 1) * slot.length, set()
            )
        elif not slot.was_lost:
            add_work(slot.old_node, slot.length, 0, set())
            if slot.old_node in events.drained_nodes:
                add_work(slot.old_node, slot.length, slot.length, events.drained_nodes)
            if slot.new_node in events.joined_nodes:
                length = NEWCOMER_PASS_COUNT * slot.length
                add_work(slot.new_node, length, slot.length, events.joined_nodes)
    node_disk_rate = disk_rate * events.testbed.config.disks_per_node
    return max(
        max(slot.length for slot in slots) * max(NEWCOMER_PASS_COUNT / disk_rate, 1 / node_rate),
        *(length / len(nodes) / node_disk_rate for nodes, length in disk_bytes.items()),
        *(length / len(nodes) / node_rate for nodes, length in link_bytes.items()),
    )


def get_node_rate(testbed: Testbed) -> int:
    settings = json.loads(testbed.run_command("cluster", "set", "--json"))
    disk_rate = settings.get("node_repair_rate_per_disk") or 0
    return int(max(settings["node_repair_rate"], disk_rate * testbed.config.disks_per_node))


def store_balanced_dataset(run: Run, testbed: Testbed) -> None:
    node_rate = get_node_rate(testbed)
    testbed.run_command("cluster", "set", "--node-repair-rate=1TiB")
    # Slowed clocks keep uploads on a busy machine from leaving short volumes.
    with testbed.clock.dilate_time():
        store_dataset(testbed, run.build_dataset_options())
    with testbed.disks.suspend_delays():
        time.sleep(REBALANCING_DELAY_SECONDS)
        wait_until(
            "the cluster is balanced",
            lambda: not any(volume["transfers"] for volume in testbed.list_volumes()),
        )
    testbed.run_command("cluster", "set", f"--node-repair-rate={node_rate}")


def measure_event(
    events: Events, name: str, start_event: Callable[[], None], read_utilization: float
) -> tuple[Repair, Figures]:
    print_progress(f"Measuring: {name}")
    testbed = events.testbed
    node_rate = get_node_rate(testbed)
    gateways = testbed.load_cluster_file()["gateways"]
    volumes, first_scrapes = testbed.list_volumes(), scrape_gateways(gateways)
    start = take_sample(testbed)
    start_event()
    repair, slots = monitor_transfers(events, volumes)
    figures = repair.compute_figures()
    figures |= compute_costs(start, take_sample(testbed), "MB restored", figures["repair_mb"])
    figures["gateway_metrics"] = sum_increases(first_scrapes, scrape_gateways(gateways))
    if figures["repair_end_seconds"] is not None:
        seconds = repair.end_time - repair.start_time
        disk_rate = (1 - read_utilization) * DISK_BYTES_PER_SECOND
        limit_seconds = compute_limit_seconds(events, slots, disk_rate, node_rate)
        tail_seconds = figures["repair_end_seconds"] - figures["repair_90_percent_seconds"]
        busiest_seconds = (figures["max_disk_utilization"] - read_utilization) * figures["seconds"]
        figures |= {
            "repair_slot_count": len(slots),
            "repair_seconds": seconds,
            "repair_limit_seconds": limit_seconds,
            "repair_limit_fraction": limit_seconds / seconds,
            "repair_busiest_disk_fraction": busiest_seconds / seconds,
            "repair_tail_fraction": tail_seconds / seconds,
        }
    return repair, figures


@contextmanager
def generate_reads(
    run: Run, testbed: Testbed, results: dict[str, tuple[Repair, Figures]]
) -> Iterator[float]:
    """Read at --rate, yield the disks' utilization by that alone, and add the p99 to `results`."""
    if not run.rate:
        yield 0
        return
    options = f"{run.build_dataset_options()} --rate {run.rate:g} --duration {run.seconds:g}s"
    options += f" --warmup {run.warmup_seconds:g}s"
    with ExitStack() as stack:
        bench = BenchProcess(stack, testbed, testbed.config.load_generator, options)
        bench.wait_for_phase("started")
        start = take_sample(testbed)
        time.sleep(BASELINE_SECONDS)
        yield compute_costs(start, take_sample(testbed), "", 1)["mean_disk_utilization"]
        bench.wait_for_report()
    histograms = json.loads(bench.histogram_path.read_text())
    for name, (repair, figures) in results.items():
        is_covered = repair.end_time < start.time + run.seconds
        run.check_target(f"{name}: ends within the --seconds of the reads", is_covered)
        if seconds := select_repair_seconds(histograms, start.time, repair):
            figures["read_p99_during_repair_ms"] = compute_quantile(seconds, 0.99)


def run_transfers(run: Run) -> None:
    """A join, a drain, the loss of a disk, a node and a fifth of a site, and then all at once."""
    if run.config.disks_per_node < 2:
        raise SystemExit("error: `transfers` needs --disks-per-node of at least 2")
    results: dict[str, tuple[Repair, Figures]] = {}
    with run.start_cluster(False, **GATEWAY_SETTINGS) as testbed:
        sites = {node["name"]: node["site"] for node in testbed.load_cluster_file()["nodes"]}
        events = Events(testbed, run.config.node_count // len(SITE_NUMBERS), sites)
        store_balanced_dataset(run, testbed)
        events.set_rebalancing("off")
        events.add_nodes(4)
        steps: dict[str, Callable[[], None]] = {
            "join": lambda: events.set_rebalancing("on"),
            "disk": lambda: events.lose_disk(1),
            "node": lambda: events.kill_nodes(5, 1),
            "fifth": lambda: events.kill_nodes(2),
            "drain": lambda: events.drain_nodes(3),
            "all": events.start_all,
        }
        with apply_conditions(testbed), generate_reads(run, testbed, results) as read_utilization:
            for name, start_event in steps.items():
                events.set_rebalancing("off")
                if name == "all":
                    events.joined_nodes.clear()
                    events.add_nodes(6)
                repair, figures = measure_event(events, name, start_event, read_utilization)
                results[name] = (repair, run.record_measurement(testbed, name, figures))
                run.check_target(f"{name}: completes", figures["repair_end_seconds"] is not None)
