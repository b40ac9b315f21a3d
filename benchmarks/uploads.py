#!/usr/bin/env python3
"""Upload files with the default settings of S3 clients, and report the disk time of 4 MiB reads.

Run it with `run_testbed.py exec`. It needs boto3, s3fs, and the other clients on the PATH.
"""

import argparse
import csv
import os
import random
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3  # type: ignore[import-untyped]
import s3fs

BUCKET = "uploads"
READ_SIZE = 4 << 20
READ_COUNT = 200
# Each size has enough files for this total, or reads would be adjacent on the disks.
MIN_TOTAL_MEGABYTES = 200
COMMANDS = {
    "aws": "aws s3 cp --quiet {path} s3://{name}",
    "rclone": "rclone --quiet copyto {path} :s3,provider=Other,env_auth:{name}",
    "s5cmd": "s5cmd --log error cp {path} s3://{name}",
    "clast": "clast put {path} s3://{name}",
}


def upload_file(client: Any, program: str, path: Path, key: str) -> None:
    name, endpoint = f"{BUCKET}/{key}", client.meta.endpoint_url
    if program == "boto3":
        client.upload_file(path, BUCKET, key)
    elif program == "s3fs":
        s3fs.S3FileSystem(endpoint_url=endpoint).put(str(path), name)
    else:
        environment = os.environ | {"S3_ENDPOINT_URL": endpoint, "RCLONE_S3_ENDPOINT": endpoint}
        command = COMMANDS[program].format(path=path, name=name).split()
        subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)


def read_disk_seconds() -> float:
    os.kill(int(os.environ["TESTBED_HDD_PID"]), signal.SIGUSR1)
    time.sleep(0.1)
    lines = Path(os.environ["TESTBED_DIRECTORY"], "disks.csv").read_text().splitlines()
    return sum(float(row["busy_seconds"]) for row in csv.DictReader(lines))


def measure_read_milliseconds(client: Any, keys: list[str], data: bytes) -> float:
    """Return the disk time per aligned read."""

    def check_range(_: int) -> None:
        start = random.randrange(len(data) // READ_SIZE) * READ_SIZE
        header = f"bytes={start}-{start + READ_SIZE - 1}"
        response = client.get_object(Bucket=BUCKET, Key=random.choice(keys), Range=header)
        assert response["Body"].read() == data[start : start + READ_SIZE]

    initial_seconds = read_disk_seconds()
    with ThreadPoolExecutor(10) as executor:
        list(executor.map(check_range, range(READ_COUNT)))
    return 1e3 * (read_disk_seconds() - initial_seconds) / READ_COUNT


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    programs = ["boto3", "s3fs", *COMMANDS]
    parser.add_argument("--clients", nargs="+", choices=programs, default=programs)
    parser.add_argument("--megabytes", nargs="+", type=int, default=[50, 2000])
    arguments = parser.parse_args()
    client = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
    client.create_bucket(Bucket=BUCKET)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "source")
        for size in arguments.megabytes:
            data = b"".join(os.urandom(10**6) for _ in range(size))
            path.write_bytes(data)
            for run_index, program in enumerate(arguments.clients):
                file_count = max(1, MIN_TOTAL_MEGABYTES // size)
                keys = [f"{run_index}-{size}-{index}" for index in range(file_count)]
                start_time = time.monotonic()
                for key in keys:
                    upload_file(client, program, path, key)
                seconds = (time.monotonic() - start_time) / file_count
                disk_time = measure_read_milliseconds(client, keys, data)
                print(f"{program}, {size} MB: {seconds:.2f} s, {disk_time:.1f} disk ms per read")


if __name__ == "__main__":
    main()
