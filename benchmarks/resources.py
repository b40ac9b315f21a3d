"""Measure start-up time, memory and storage overhead of a default development cluster."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from systems import Clast, start_clast

FILE_SIZE = 2_000_000_000
BLOCK_SIZE = 10_000_000
TRANSFER_COUNT = 4
IDLE_SECONDS = 30


def read_memory_mib(pid: int, file_name: str, field: str) -> float:
    words = Path(f"/proc/{pid}/{file_name}").read_text().split()
    return int(words[words.index(f"{field}:") + 1]) / 1024


def report_idle_memory(cluster: Clast, label: str) -> None:
    time.sleep(IDLE_SECONDS)
    voters = {name for group in cluster.get_status()["raft_groups"] for name in group["voters"]}
    for role, is_voter in [("non-voter", False), ("voter", True)]:
        largest = max(
            read_memory_mib(node["pid"], "smaps_rollup", "Pss")
            for node in cluster.load_cluster_file()["nodes"]
            if (node["name"] in voters) == is_voter
        )
        print(f"Largest proportional set size of an idle {role}, {label}: {largest:.1f} MiB")


def report_transfers(cluster: Clast) -> None:
    """Upload and then download all files at once, through the first gateway."""
    source = cluster.directory / "source"
    with source.open("wb") as file:
        file.writelines(os.urandom(BLOCK_SIZE) for _ in range(FILE_SIZE // BLOCK_SIZE))
    cluster.run_command("bucket", "create", "resources")
    urls = [f"s3://resources/{index}" for index in range(TRANSFER_COUNT)]
    copies = {url: f"{source}-{index}" for index, url in enumerate(urls)}
    for commands in [
        [["put", str(source), url, "--concurrency", "10"] for url in urls],
        [["get", url, copies[url], "--concurrency", "10"] for url in urls],
        [["verify", copies[url], url] for url in urls],
    ]:
        start = time.monotonic()
        with ThreadPoolExecutor(TRANSFER_COUNT) as executor:
            list(executor.map(lambda command: cluster.run_command(*command), commands))
        print(f"{TRANSFER_COUNT} x clast {commands[0][0]}: {time.monotonic() - start:.1f} s")
    peak = read_memory_mib(cluster.load_cluster_file()["gateways"][0]["pid"], "status", "VmHWM")
    print(f"Peak resident size of the gateway, with a 256 MiB cache: {peak:.0f} MiB")


def report_storage_overhead(cluster: Clast) -> None:
    stats = [path.stat() for path in cluster.directory.glob("data/*/volumes/**/*")]
    stored_bytes = sum(max(stat.st_size, stat.st_blocks * 512) for stat in stats)
    print(f"Slot file bytes per file byte: {stored_bytes / (TRANSFER_COUNT * FILE_SIZE):.3f}")


def main() -> None:
    start = time.monotonic()
    with start_clast() as cluster:
        print(f"dev up, new cluster: {time.monotonic() - start:.1f} s")
        report_idle_memory(cluster, "before the transfers")
        report_transfers(cluster)
        report_storage_overhead(cluster)
        report_idle_memory(cluster, "after the transfers")
        cluster.run_dev("kill", "--all")
        start = time.monotonic()
        cluster.run_dev("up")
        print(f"dev up after SIGKILL of every process: {time.monotonic() - start:.1f} s")


if __name__ == "__main__":
    main()
