"""SIGTERM drains a gateway, and a rolling restart fails no request of a client that retries."""

import itertools
import os
import select
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from botocore.config import Config

from support.cluster import COMMAND_TIMEOUT_SECONDS, wait_until
from support.raw_http import SignedRequest, read_counter, receive_response
from support.s3 import MIB, Upload, generate_bytes, read_object


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--cache-size", "0") as cluster:
        cluster.get_report("cluster", "set", "--max-stripe-depth", "8")
        yield cluster


@contextmanager
def restart_process(cluster, process: dict) -> Iterator[None]:
    """Send SIGTERM, run the block, wait for the exit, and start the process again."""
    with os.fdopen(os.pidfd_open(process["pid"])) as descriptor:
        os.kill(process["pid"], signal.SIGTERM)
        yield
        assert select.select([descriptor], [], [], COMMAND_TIMEOUT_SECONDS)[0]
    cluster.run_dev_command("start", process["name"])


def is_refused(request: SignedRequest) -> bool:
    try:
        request.begin().close()
    except ConnectionError:
        return True
    return False


def create_round_robin_client(cluster):
    """Send each attempt to the next gateway, running or not, as round-robin DNS does."""
    endpoints = [gateway["endpoint"] for gateway in cluster.description["gateways"]]
    rotation = itertools.cycle(endpoints)

    def redirect_request(request, **_) -> None:
        request.url = request.url.replace(endpoints[0], next(rotation))

    config = Config(retries={"mode": "standard", "total_max_attempts": 10})
    client = cluster.create_client(config=config)
    client.meta.events.register("before-sign.s3", redirect_request)
    return client


def test_sigterm_lets_transfers_finish(cluster, client, other_client, bucket, object_url):
    data = generate_bytes(16 * MIB)
    client.put_object(Bucket=bucket, Key="key", Body=data)
    download = SignedRequest(cluster, "GET", object_url).begin().getresponse()
    written_bytes = read_counter(cluster, "written_bytes")
    upload = SignedRequest(cluster, "PUT", f"{object_url}-2").begin(4 * MIB, data[: 2 * MIB])
    wait_until(lambda: read_counter(cluster, "written_bytes") > written_bytes, "the upload runs")

    with restart_process(cluster, cluster.description["gateways"][0]):
        request = SignedRequest(cluster, "HEAD", object_url)
        wait_until(lambda: is_refused(request), "the gateway stops listening")
        upload.send(data[2 * MIB : 4 * MIB])
        assert receive_response(upload).status == 200
        assert download.read() == data
    assert read_object(other_client, bucket, "key-2") == data[: 4 * MIB]


def test_rolling_restart_fails_no_request(cluster, client, other_client, bucket):
    description, stop_event = cluster.description, threading.Event()
    data = generate_bytes(300_000)
    keys = []

    def write_and_read(worker_index: int, client) -> None:
        while not stop_event.wait(0.05):
            key = f"{worker_index}-{len(keys)}"
            if worker_index < 2:
                client.put_object(Bucket=bucket, Key=key, Body=key.encode() + data)
            else:
                upload = Upload(client, bucket, key)
                upload.complete(upload.upload_parts([key.encode() + data]))
            assert read_object(client, bucket, key) == key.encode() + data
            keys.append(key)

    with ThreadPoolExecutor() as executor:
        workers = [
            executor.submit(write_and_read, index, create_round_robin_client(cluster))
            for index in range(4)
        ]
        try:
            for process in description["nodes"] + description["gateways"]:
                with restart_process(cluster, process):
                    expected_count = len(keys) + len(workers)
                wait_until(
                    lambda count=expected_count: (
                        len(keys) > count or any(worker.done() for worker in workers)
                    ),
                    "requests succeed after a restart",
                )
        finally:
            stop_event.set()
    for worker in workers:
        worker.result()
    # Retries on the other gateway would hide one that no longer serves after its restart.
    for index, gateway_client in enumerate([client, other_client]):
        gateway_client.put_object(Bucket=bucket, Key=f"final-{index}", Body=data)
        for key in keys:
            assert read_object(gateway_client, bucket, key) == key.encode() + data
