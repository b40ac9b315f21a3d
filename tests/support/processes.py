"""Signals the servers of a development cluster, and runs commands that may fail."""

import json
import os
import select
import signal
import subprocess

from support.cluster import COMMAND_TIMEOUT_SECONDS, Cluster


def get_pid(cluster: Cluster, name: str) -> int:
    processes = cluster.description["nodes"] + cluster.description["gateways"]
    return next(process["pid"] for process in processes if process["name"] == name)


def stop_process(cluster: Cluster, name: str, signal_number: int) -> None:
    """Send the signal and wait for the exit."""
    with os.fdopen(os.pidfd_open(get_pid(cluster, name))) as descriptor:
        signal.pidfd_send_signal(descriptor.fileno(), signal_number)
        assert select.select([descriptor], [], [], COMMAND_TIMEOUT_SECONDS)[0]


def read_log(cluster: Cluster, name: str) -> str:
    return (cluster.directory / "logs" / f"{name}.log").read_text()


def count_events(cluster: Cluster, name: str) -> int:
    """Return how often the first gateway has recorded the fault event `name`."""
    path = cluster.directory / "config/gateway-0.events"
    lines = path.read_text().splitlines() if path.exists() else []
    return sum(json.loads(line)[0] == name for line in lines)


def list_followers(cluster: Cluster, volume: dict) -> list[str]:
    """Return the holders of `volume` that lead no Raft group."""
    leaders = {group["leader"] for group in cluster.get_report("status")["raft_groups"]}
    return [slot["node"] for slot in volume["slots"] if slot["node"] not in leaders]


def run_stop_check(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [cluster.binary, "cluster", "ok-to-stop", *arguments]
    command += ["--cluster", cluster.directory / "cluster.json"]
    return subprocess.run(
        list(map(str, command)), capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS
    )
