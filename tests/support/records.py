"""Finds and damages the records in the slot files of a cluster, and destroys its catalog."""

import shutil
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

from support.cluster import Cluster, wait_until
from support.raw_http import SignedRequest

RECORD_ALIGNMENT = 512
KIND_OFFSET = 11
FILE_DATA, MANIFEST_COPY, ATTACHMENT = 1, 2, 3


class Record(NamedTuple):
    volume: int
    file_offset: int
    kind: int


def list_records(cluster: Cluster) -> set[Record]:
    """Return the records that any slot file has."""
    records = set()
    for path in cluster.directory.glob("data/*/volumes/*.slot"):
        with suppress(FileNotFoundError):
            data, volume = path.read_bytes(), int(path.name.split("-")[0])
            for offset in range(0, len(data), RECORD_ALIGNMENT):
                if data.startswith(b"CLRC", offset):
                    records.add(Record(volume, offset, data[offset + KIND_OFFSET]))
    return records


@contextmanager
def collect_new_records(cluster: Cluster) -> Iterator[set[Record]]:
    """Yield a set that has the records which the block wrote, once the block has ended."""
    earlier_records = list_records(cluster)
    records: set[Record] = set()
    yield records
    records |= list_records(cluster) - earlier_records


def corrupt_records(cluster: Cluster, records: Iterable[Record], slot_indices: range) -> None:
    """Overwrite the chunk hash of `records` in the slots `slot_indices`."""
    for record in records:
        for index in slot_indices:
            for path in cluster.directory.glob(f"data/*/volumes/{record.volume}-{index}-*.slot"):
                with suppress(FileNotFoundError), path.open("r+b") as file:
                    file.seek(record.file_offset + 40)
                    file.write(bytes(32))


def delete_replicas(cluster: Cluster, nodes: list[str], group_pattern: str) -> None:
    cluster.run_dev_command("kill", "--all")
    for node in nodes:
        for path in cluster.directory.glob(f"data/{node}/raft/replicas/{group_pattern}"):
            shutil.rmtree(path)


def start_nodes_for_recovery(cluster: Cluster, nodes: list[str]) -> None:
    cluster.run_dev_command("start", *nodes)

    def are_all_nodes_reachable() -> bool:
        with suppress(subprocess.CalledProcessError):
            return len(cluster.get_report("cluster", "recover")["reachable_nodes"]) == len(nodes)
        return False

    wait_until(are_all_nodes_reachable, "every node answers")


def recover_cluster(cluster: Cluster, nodes: list[str], *options: str) -> dict:
    """Start `nodes`, run a recovery with `options`, and return its report."""
    start_nodes_for_recovery(cluster, nodes)
    return cluster.get_report("cluster", "recover", "--apply", *options)


def rebuild_catalog(cluster: Cluster) -> dict:
    """Delete every replica of the catalog, recover it, and return the report of the recovery."""
    cluster.run_dev_command("kill", "--all")
    for path in cluster.directory.glob("data/*/raft/replicas/catalog*"):
        shutil.rmtree(path)
    nodes = [node["name"] for node in cluster.description["nodes"]]
    report = recover_cluster(cluster, nodes)
    cluster.run_dev_command("up")
    return report


def send_request(cluster: Cluster, method: str, path: str):
    """Return the first response that is not a 503."""
    responses = []

    def is_answered() -> bool:
        responses.append(SignedRequest(cluster, method, f"{cluster.endpoint}/{path}").send())
        return responses[-1].status != 503

    wait_until(is_answered, f"{method} {path} is answered")
    return responses[-1]
