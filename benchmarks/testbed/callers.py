"""The `greedy` and `downloads` scenarios: access keys that compete. They need the package boto3."""

import hashlib
import json
import math
import multiprocessing
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from http.client import HTTPConnection, HTTPException
from typing import Any
from urllib.parse import urlsplit

import boto3  # type: ignore[import-untyped]
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from testbed.cluster import Testbed, print_progress
from testbed.conditions import apply_conditions
from testbed.costs import Figures, compute_costs, take_sample
from testbed.load import (
    CHUNK_SIZE,
    BenchProcess,
    measure_peak_memory,
    summarize_latencies,
    summarize_report,
)
from testbed.run import Run

BUCKET = "callers"
FILE_SIZE = 80 << 20
FILE_COUNT = 4
LIGHT_KEY_COUNT = 299
LIGHT_READ_RATE = 30
MAX_LATENCY_FACTOR = 3
GREEDY_READS_PER_GATEWAY = 1000
# More than the default of `max_connections`.
GREEDY_CONNECTION_COUNT = 8500
DOWNLOAD_COUNT = 100
DOWNLOAD_PROCESS_COUNT = 4
TIMEOUT_SECONDS = 60


def create_client(endpoint: str, key: Any, config: Any = None) -> Any:
    return boto3.client(
        "s3",
        endpoint_url=endpoint,
        region_name="us-east-1",
        aws_access_key_id=key["access_key"],
        aws_secret_access_key=key["secret_key"],
        config=config,
    )


def store_files(testbed: Testbed) -> list[bytes]:
    description = testbed.load_cluster_file()
    client = create_client(description["gateways"][0]["endpoint"], description)
    contents = [random.randbytes(FILE_SIZE) for _ in range(FILE_COUNT)]
    client.create_bucket(Bucket=BUCKET)
    with testbed.disks.suspend_delays():
        for index, content in enumerate(contents):
            client.put_object(Bucket=BUCKET, Key=str(index), Body=content)
    return contents


class LightCallers:
    """Access keys that take turns to read 4 MiB, on a new connection and without retries."""

    def __init__(self, testbed: Testbed) -> None:
        self.testbed, self.contents = testbed, store_files(testbed)
        self.errors: set[str] = set()
        gateways = testbed.load_cluster_file()["gateways"]
        self.gateway_count = len(gateways)
        print_progress(f"Creating {LIGHT_KEY_COUNT} access keys")
        command = ["key", "create", "--read", BUCKET, "--json"]
        with ThreadPoolExecutor(16) as executor:
            keys = executor.map(lambda _: testbed.run_command(*command), range(LIGHT_KEY_COUNT))
        # The presigned URLs of each key, by gateway and file.
        self.urls = [
            [self.presign_urls(gateway["endpoint"], json.loads(key)) for gateway in gateways]
            for key in keys
        ]

    @staticmethod
    def presign_urls(endpoint: str, key: Any) -> list[str]:
        client = create_client(endpoint, key, Config(signature_version="s3v4"))
        targets = [{"Bucket": BUCKET, "Key": str(index)} for index in range(FILE_COUNT)]
        return [client.generate_presigned_url("get_object", target) for target in targets]

    def read_chunk(self, key_index: int, gateway_count: int, scheduled_time: float) -> float:
        """Return the latency of a read from one of the first `gateway_count` gateways."""
        file_index, offset = (
            random.randrange(FILE_COUNT),
            random.randrange(0, FILE_SIZE, CHUNK_SIZE),
        )
        url = urlsplit(self.urls[key_index][random.randrange(gateway_count)][file_index])
        connection = HTTPConnection(url.netloc, timeout=TIMEOUT_SECONDS)
        try:
            headers = {"Range": f"bytes={offset}-{offset + CHUNK_SIZE - 1}"}
            connection.request("GET", f"{url.path}?{url.query}", headers=headers)
            response = connection.getresponse()
            body, latency = response.read(), time.monotonic() - scheduled_time
        except (OSError, HTTPException) as error:
            self.errors.add(repr(error))
            return math.inf
        finally:
            connection.close()
        if response.status != 206:
            self.errors.add(repr(body.partition(b"<Resource>")[0]))
            return math.inf
        if not self.contents[file_index].startswith(body, offset) or len(body) != CHUNK_SIZE:
            raise SystemExit(f"error: wrong bytes at offset {offset} of file {file_index}")
        return latency

    def measure_reads(self, seconds: float, gateway_count: int) -> Figures:
        start, start_time, reads = take_sample(self.testbed), time.monotonic(), []
        self.errors.clear()
        with ThreadPoolExecutor(LIGHT_KEY_COUNT) as executor:
            for index in range(round(seconds * LIGHT_READ_RATE)):
                scheduled_time = start_time + index / LIGHT_READ_RATE
                time.sleep(max(0, scheduled_time - time.monotonic()))
                arguments = (index % LIGHT_KEY_COUNT, gateway_count, scheduled_time)
                reads.append(executor.submit(self.read_chunk, *arguments))
        figures = summarize_latencies([read.result() for read in reads])
        costs = compute_costs(start, take_sample(self.testbed), "read", len(reads))
        return figures | {
            "read_rate": figures["answer_count"] / seconds,
            "disk_utilizations": costs["disk_utilizations"],
            "errors": sorted(self.errors),
        }


@contextmanager
def run_greedy_key(run: Run, testbed: Testbed, name: str, options: str) -> Iterator[None]:
    """Run a closed loop that repeats a refused read at once, and record its measurement."""
    options += f" {run.build_dataset_options()} --duration {run.seconds:g}s --warmup 0s"
    with ExitStack() as stack:
        with apply_conditions(testbed):
            bench = BenchProcess(stack, testbed, testbed.config.load_generator, options)
            bench.wait_for_phase("started")
            start = take_sample(testbed)
            yield
            end = take_sample(testbed)
            bench.wait_for_phase("finished")
        figures = summarize_report(bench.wait_for_report())
    figures |= compute_costs(start, end, "read", figures["read_count"])
    run.record_measurement(testbed, name, figures | measure_peak_memory(testbed))


def run_greedy(run: Run) -> None:
    with run.start_cluster() as testbed:
        testbed.run_command("cluster", "set", "--rebalance=off")
        callers = LightCallers(testbed)
        with apply_conditions(testbed):
            idle = callers.measure_reads(run.seconds, callers.gateway_count)
        run.record_measurement(testbed, "light, idle", idle)
        concurrency = f"--concurrency {GREEDY_READS_PER_GATEWAY * callers.gateway_count}"
        with run_greedy_key(run, testbed, "greedy alone", concurrency):
            time.sleep(run.seconds)
        endpoint = testbed.load_cluster_file()["gateways"][0]["endpoint"]
        flood = f"--concurrency {GREEDY_CONNECTION_COUNT} --endpoint {endpoint}"
        for name, options, gateway_count in [
            ("all gateways", concurrency, callers.gateway_count),
            ("one gateway", flood, 1),
        ]:
            if options == flood:
                # An endpoint on the command line needs the credentials in the environment.
                testbed.environment = testbed.build_client_environment()
            with run_greedy_key(run, testbed, f"greedy, {name}", options):
                light = callers.measure_reads(run.seconds, gateway_count)
            print_progress("\n  ".join([f"Measured {name}", *light["errors"]]))
            run.record_measurement(testbed, f"light, {name}", light)
            run.check_target(f"no failed light read, {name}", not light["read_failure_count"])
            run.check_target(
                f"a light median of at most {MAX_LATENCY_FACTOR} times the idle one, {name}",
                (light["read_p50_ms"] or math.inf) <= MAX_LATENCY_FACTOR * idle["read_p50_ms"],
            )


class HashedOutput:
    """A stream that cannot seek, so that boto3 writes in order."""

    def __init__(self) -> None:
        self.hash = hashlib.sha256()
        self.write = self.hash.update


def download_file(client: Any, digests: list[bytes], index: int) -> float:
    output, start_time = HashedOutput(), time.monotonic()
    try:
        client.download_fileobj(BUCKET, str(index % FILE_COUNT), output)
    except (BotoCoreError, ClientError) as error:
        print_progress(f"A download failed: {error}")
        return math.inf
    if output.hash.digest() != digests[index % FILE_COUNT]:
        raise ValueError(f"wrong bytes in file {index % FILE_COUNT}")
    return time.monotonic() - start_time


def download_files(description: Any, digests: list[bytes], count: int) -> list[float]:
    endpoint = description["gateways"][0]["endpoint"]
    clients = [create_client(endpoint, description) for _ in range(count)]
    with ThreadPoolExecutor(count) as executor:
        return list(executor.map(download_file, clients, [digests] * count, range(count)))


def run_downloads(run: Run) -> None:
    with run.start_cluster(has_dataset=False) as testbed:
        digests = [hashlib.sha256(content).digest() for content in store_files(testbed)]
        download = partial(download_files, testbed.load_cluster_file(), digests)
        counts = [DOWNLOAD_COUNT // DOWNLOAD_PROCESS_COUNT] * DOWNLOAD_PROCESS_COUNT
        with (
            multiprocessing.get_context("fork").Pool(len(counts)) as pool,
            apply_conditions(testbed),
        ):
            start = take_sample(testbed)
            latencies = [latency for values in pool.map(download, counts) for latency in values]
            costs = compute_costs(start, take_sample(testbed), "download", DOWNLOAD_COUNT)
        figures = summarize_latencies(latencies) | costs
        run.record_measurement(testbed, "downloads", figures | measure_peak_memory(testbed))
    run.check_target("no failed download", not figures["read_failure_count"])
