#!/usr/bin/env python3
"""Time the recovery of one lost catalog shard against the number of files in the archive.

It needs boto3. Each file has one miniSEED record for each of three channels.
"""

import argparse
import json
import os
import shutil
import struct
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from typing import Any

import boto3  # type: ignore[import-untyped]
from botocore.config import Config
from systems import Clast, start_clast, sum_cpu_seconds, wait_until

BUCKET = "archive"
PROCESS_COUNT, THREAD_COUNT = 8, 16
STATION_COUNT = 9000


def build_file(index: int) -> bytes:
    day, station = divmod(index, STATION_COUNT)
    # The start time, 100 samples at 1 Hz, and blockette 1000 for 512 bytes of 32-bit integers.
    fields = struct.pack(
        ">18H", 2024, day + 1, 0, 0, 0, 100, 1, 1, 0, 1, 0, 0, 64, 48, 1000, 0, 769, 2304
    )
    headers = (f"000001D {station:05}  LH{channel}XX".encode() + fields for channel in "ENZ")
    return b"".join(header.ljust(512, b"\0") for header in headers)


def upload_files(description: Any, indices: range) -> None:
    client = boto3.client(
        "s3",
        endpoint_url=description["gateways"][0]["endpoint"],
        aws_access_key_id=description["access_key"],
        aws_secret_access_key=description["secret_key"],
        config=Config(max_pool_connections=THREAD_COUNT, retries={"max_attempts": 10}),
    )

    def upload_file(index: int) -> None:
        client.put_object(Bucket=BUCKET, Key=f"file-{index}", Body=build_file(index))

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(upload_file, indices))


def sum_checkpoint_field(cluster: Clast, name: str) -> int:
    lines = (cluster.directory / "logs/gateway-0.log").read_text().splitlines()
    values = (line.split(f"{name}=")[1] for line in lines if "stored a checkpoint" in line)
    return sum(int(value.split()[0]) for value in values)


def store_checkpoints(cluster: Clast, file_count: int) -> None:
    cluster.run_dev("kill", "gateway-0")
    cluster.environment["CLAST_CHECKPOINT_INTERVAL"] = "12s"
    cluster.run_dev("up")
    del cluster.environment["CLAST_CHECKPOINT_INTERVAL"]
    start_time = time.monotonic()
    wait_until(
        "checkpoints have every file",
        lambda: sum_checkpoint_field(cluster, "copy_count") >= file_count,
    )
    byte_count = sum_checkpoint_field(cluster, "byte_count")
    duration = time.monotonic() - start_time
    print(f"checkpoints: {duration:.1f} s, {byte_count / file_count:.0f} bytes per file")


def measure_recovery(cluster: Clast, *options: str) -> None:
    cluster.run_dev("kill", "--all")
    for path in cluster.directory.glob("data/*/raft/replicas/catalog-0[!0-9]*"):
        shutil.rmtree(path)
    names = [node["name"] for node in cluster.load_cluster_file()["nodes"]]
    cluster.run_dev("start", *names)
    command, environment = (
        [cluster.program, "cluster", "recover", "--json"],
        os.environ | cluster.environment,
    )

    def has_every_node_answered() -> bool:
        output = subprocess.run(command, env=environment, capture_output=True).stdout
        plan = json.loads(output or "null")
        return bool(plan) and len(plan["reachable_nodes"]) == len(names)

    wait_until("every node answers", has_every_node_answered)
    pids = cluster.list_pids()
    initial_cpu_seconds = sum_cpu_seconds(pids) + sum(os.times()[2:4])
    step_times = {"start": time.monotonic()}
    with subprocess.Popen(
        [*command, "--apply", *options],
        env=environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        assert process.stdout
        assert process.stderr
        step_times |= {line.split()[0]: time.monotonic() for line in process.stderr}
        report = json.load(process.stdout)
    assert (report["is_complete"], report["recovered_groups"]) == (True, ["catalog-0"]), report
    cpu_seconds = sum_cpu_seconds(pids) + sum(os.times()[2:4]) - initial_cpu_seconds
    scan_seconds = step_times["checking"] - step_times["scanning"]
    restored_count = report["restored_manifest_count"]
    print(
        f"recovery {' '.join(options)}: {restored_count} of {report['object_count']} files, "
        f"{time.monotonic() - step_times['start']:.1f} s in all, {cpu_seconds:.1f} s of CPU, "
        f"scan {scan_seconds:.2f} s ({restored_count / scan_seconds:.0f} restored files/s), "
        f"check {step_times['waiting'] - step_times['checking']:.2f} s"
    )


def measure_tree_build(cluster: Clast) -> None:
    log_path = cluster.directory / "logs/gateway-0.log"
    log_length = len(log_path.read_text())

    def wait_for_message(message: str) -> tuple[float, float]:
        wait_until(message, lambda: message in log_path.read_text()[log_length:])
        return time.monotonic(), sum_cpu_seconds(pids)

    cluster.run_dev("start", "gateway-0")
    pids = cluster.list_pids()
    start_time, start_cpu_seconds = wait_for_message("started to build the availability trees")
    end_time, end_cpu_seconds = wait_for_message("the availability trees are complete")
    print(
        f"availability trees: {end_time - start_time:.1f} s, "
        f"{end_cpu_seconds - start_cpu_seconds:.1f} s of CPU"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file_counts", nargs="+", type=int, help="ascending sizes of the archive")
    parser.add_argument("--cluster-options", default="--profile small --nodes 9 --sites 3")
    parser.add_argument("--catalog-shards", type=int, default=32)
    parser.add_argument("--full-scan", action="store_true", help="also recover without checkpoints")
    arguments = parser.parse_args()
    options = (
        f"{arguments.cluster_options} --gateways 1 --catalog-shards {arguments.catalog_shards}"
    )
    with start_clast(options) as cluster:
        cluster.run_command("bucket", "create", BUCKET)
        stored_count = 0
        for file_count in arguments.file_counts:
            cluster.run_dev("up")
            shares = [
                range(stored_count + offset, file_count, PROCESS_COUNT)
                for offset in range(PROCESS_COUNT)
            ]
            with ProcessPoolExecutor(PROCESS_COUNT) as executor:
                list(executor.map(partial(upload_files, cluster.load_cluster_file()), shares))
            stored_count = file_count
            store_checkpoints(cluster, file_count)
            measure_recovery(cluster)
            measure_tree_build(cluster)
            if arguments.full_scan:
                measure_recovery(cluster, "--ignore-checkpoints")


if __name__ == "__main__":
    main()
