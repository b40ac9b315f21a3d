"""Backs up and restores the Raft stores of a cluster of nine nodes."""

import itertools
import os
import shutil
import signal
import subprocess
from contextlib import suppress

from support.cluster import wait_until
from support.processes import get_pid
from support.raw_http import SignedRequest

NODE_NAMES = [f"node-{index}" for index in range(9)]
# Five voters, and volumes that cannot be decoded without two holders of one group.
NARROW_PROFILE = "6,3,3,1,196608"


def get_raft_directory(cluster, name: str):
    return cluster.directory / "data" / name / "raft"


def create_backup(cluster, directory) -> None:
    pids = [get_pid(cluster, name) for name in NODE_NAMES]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        for name in NODE_NAMES:
            # `shutil.copytree` would fill the holes of the journals, 64 MiB for each replica.
            source = get_raft_directory(cluster, name)
            subprocess.run(["cp", "-a", "--sparse=always", source, directory / name], check=True)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    # A long pause causes elections, and leaves nodes listed as down until their next probe.
    def has_resumed() -> bool:
        with suppress(subprocess.CalledProcessError):
            status = cluster.get_report("status")
            has_leaders = all(group["leader"] for group in status["raft_groups"])
            return has_leaders and status["nodes_down"] == 0
        return False

    wait_until(has_resumed, "every node is up and every group has a leader")


def restore_backup(cluster, directory) -> None:
    for name in NODE_NAMES:
        shutil.rmtree(get_raft_directory(cluster, name))
        shutil.move(directory / name, get_raft_directory(cluster, name))


def choose_absent_holders(cluster, volume_id: int = 1) -> set[str]:
    """In `NARROW_PROFILE`, return two nodes that the volume needs and a cold start does not."""

    def list_voter_sets() -> list[set[str]]:
        return [set(group["voters"]) for group in cluster.get_report("status")["raft_groups"]]

    wait_until(lambda: all(len(names) == 5 for names in list_voter_sets()), "all nodes vote")
    voter_sets = list_voter_sets()
    volume = cluster.get_report("volume", "show", str(volume_id))
    holders = [slot["node"] for slot in volume["slots"]]
    pairs = (
        set(pair)
        for start in (0, 3, 6)
        for pair in itertools.combinations(holders[start : start + 3], 2)
        if not any(set(pair) <= names for names in voter_sets)
    )
    # A test may pause one of them, which must not delay a write until an election.
    leaders = {group["leader"] for group in cluster.get_report("status")["raft_groups"]}
    return min(pairs, key=lambda pair: pair <= leaders)


def wait_for_service_or_proof(cluster, path: str) -> bool:
    """Return true once HEAD of `path` succeeds, or false once status reports a lost history.

    On a loaded machine, the pause for a backup can make a gateway open a volume, which is a proof.
    """

    def is_served() -> bool:
        return SignedRequest(cluster, "HEAD", f"{cluster.endpoint}/{path}").send().status == 200

    wait_until(
        lambda: is_served() or "lost_history" in str(cluster.get_report("status")["notices"]),
        "the gateway serves, or has a proof",
    )
    return is_served()
