"""The emulated links (wan.c) and hard disks (hdd.c), and their counters."""

import csv
import json
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from systems import wait_until

from testbed.host import SOURCE_DIRECTORY, get_emulator_path

SITE_NUMBERS = range(1, 7)
# Site N has the address ending in .N in both. Only WAN_NETWORK has delay, loss and a rate limit.
WAN_NETWORK = "192.0.2"
CLIENT_NETWORK = "198.51.100"
SYSCTL_PATH = SOURCE_DIRECTORY.parents[1] / "deploy/sysctl.d/60-clast.conf"
# Keeps TCP's bursts at 64 KiB on long links, because the emulator's cost is per burst.
EMULATOR_SYSCTL = "net.ipv4.tcp_tso_rtt_log=20"
MIN_RETRANSMISSION_TIMEOUT_MS = 200
DEVICE_NETWORKS = {"wan0": WAN_NETWORK, "eth0": CLIENT_NETWORK}
Counters = dict[str, float]


@dataclass(frozen=True)
class Links:
    round_trip_ms: float = 30
    loss_percent: float = 0.01
    site_mbit: float = 10_000
    congestion_control: str = "cubic"
    has_sysctl_file: bool = True
    # These apply from the first measurement on.
    slow_site_ms: float = 0
    slow_node_count: int = 0
    slow_node_mbit: float = 100


def start_process(stack: ExitStack, *command: object, **options: Any) -> subprocess.Popen[Any]:
    """Start a process that is killed and reaped when `stack` closes."""
    process = stack.enter_context(subprocess.Popen([str(word) for word in command], **options))
    stack.callback(process.kill)
    return process


def unmount_directory(path: Path) -> None:
    subprocess.run(["umount", "--lazy", path], check=True)


def run_ip(arguments: str) -> str:
    return subprocess.check_output(["ip", *arguments.split()], text=True)


def start_network(stack: ExitStack, links: Links) -> subprocess.Popen[bytes]:
    """Create a network namespace for each site, and return the process of the link emulator.

    The caller must have its own mounts and network.
    """
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    stack.callback(unmount_directory, Path("/run"))
    run_ip("link set lo up")
    run_ip("link add name clients up type bridge")
    stack.callback(run_ip, "link delete clients")
    run_ip(f"address add {CLIENT_NETWORK}.100/24 dev clients")
    for number in SITE_NUMBERS:
        run_ip(f"netns add site-{number}")
    arguments = [len(SITE_NUMBERS), links.round_trip_ms, links.loss_percent, links.site_mbit]
    wan = start_process(
        stack,
        get_emulator_path("wan"),
        "site-",
        *arguments,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    if not (wan.stdout and wan.stdout.readline()):
        raise SystemExit("error: the link emulator did not start")
    for number in SITE_NUMBERS:
        site = f"site-{number}"
        run_ip(
            f"link add name veth{number} up master clients type veth peer name eth0 netns {site}"
        )
        stack.callback(run_ip, f"link delete veth{number}")
        run_ip(f"-n {site} link set lo up")
        sysctl = ["ip", "netns", "exec", site, "sysctl", "--quiet"]
        subprocess.run([*sysctl, "--ignore", EMULATOR_SYSCTL], check=True)
        if links.has_sysctl_file:
            subprocess.run([*sysctl, f"--load={SYSCTL_PATH}"], check=True)
        for device, network in DEVICE_NETWORKS.items():
            run_ip(f"-n {site} address add {network}.{number}/24 dev {device}")
            run_ip(f"-n {site} link set {device} up txqueuelen 10000")
    configure_routes(links, 1)
    return wan


def configure_routes(links: Links, time_dilation: float) -> None:
    """Scale TCP's retransmission timeout, because the kernel's clock is not slowed."""
    timeout = f"rto_min {MIN_RETRANSMISSION_TIMEOUT_MS * time_dilation:.0f}ms"
    for number in SITE_NUMBERS:
        for device, network in DEVICE_NETWORKS.items():
            route = f"{network}.0/24 dev {device} congctl {links.congestion_control} {timeout}"
            run_ip(f"-n site-{number} route replace {route}")


def read_cross_site_bytes() -> int:
    """Sum what the sites have sent to each other, with TCP and TLS overhead."""
    outputs = (run_ip(f"-n site-{number} -json -stats link show wan0") for number in SITE_NUMBERS)
    return sum(json.loads(output)[0]["stats64"]["tx"]["bytes"] for output in outputs)


class Disks:
    """A file system in which each top-level directory has the timing of one hard disk."""

    def __init__(self, stack: ExitStack, directory: Path) -> None:
        self.mount_directory = directory / "disks"
        self.counter_path = directory / "disks.csv"
        self.counter_lock = threading.Lock()
        paths = [directory / "backing", self.mount_directory]
        for path in paths:
            path.mkdir()
        self.process = start_process(stack, get_emulator_path("hdd"), *paths, self.counter_path)
        wait_until("the disks are mounted", self.is_mounted)
        stack.callback(unmount_directory, self.mount_directory)

    def create_data_directory(self, name: str) -> Path:
        """Return a node's data directory, whose slot files are on the new disk `name`."""
        directory = self.mount_directory.with_name("data") / name
        directory.mkdir(parents=True)
        (self.mount_directory / name).mkdir()
        (directory / "volumes").symlink_to(self.mount_directory / name)
        return directory

    def is_mounted(self) -> bool:
        if (status := self.process.poll()) is not None:
            raise SystemExit(f"error: the disk emulator exited with status {status}")
        return self.mount_directory.is_mount()

    def send_signal(self, number: signal.Signals) -> None:
        """Return when the emulator has handled the signal, which ends with writing the counters."""
        self.counter_path.unlink(missing_ok=True)
        self.process.send_signal(number)
        wait_until("the disk emulator writes its counters", self.counter_path.exists)

    def read_counters(self) -> dict[str, Counters]:
        """Return the cumulative counters of each disk on which a file has been opened."""
        with self.counter_lock:
            self.send_signal(signal.SIGUSR1)
            lines = self.counter_path.read_text().splitlines()
        return {
            row.pop("disk"): {name: float(value) for name, value in row.items()}
            for row in csv.DictReader(lines)
        }

    @contextmanager
    def suspend_delays(self) -> Iterator[None]:
        self.send_signal(signal.SIGUSR2)
        try:
            yield
        finally:
            self.send_signal(signal.SIGUSR2)
