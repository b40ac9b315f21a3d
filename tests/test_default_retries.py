"""Neither an election nor a gateway's restart fails a request of boto3 with its default retries."""

import os
import signal
import socket
import subprocess
import threading
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from configparser import ConfigParser
from contextlib import ExitStack, contextmanager
from urllib.parse import urlsplit

import pytest

from support.cluster import COMMAND_TIMEOUT_SECONDS, REPOSITORY_ROOT, wait_until
from support.processes import get_pid, stop_process
from support.s3 import read_object

WORKER_COUNT = 4


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--gateways=1") as cluster:
        yield cluster


@contextmanager
def run_requests(cluster, bucket: str) -> Iterator[Callable[[], None]]:
    """Write, list and read during the block. Yield a function that waits for further successes."""
    stop_event, keys = threading.Event(), []

    def send_requests(client) -> None:
        while not stop_event.wait(0.05):
            key = uuid.uuid4().hex
            client.put_object(Bucket=bucket, Key=key, Body=key.encode())
            assert client.list_objects_v2(Bucket=bucket, Prefix=key)["KeyCount"] == 1
            assert read_object(client, bucket, key) == key.encode()
            keys.append(key)

    def wait_for_successes() -> None:
        expected_count = len(keys) + 2 * WORKER_COUNT
        wait_until(
            lambda: len(keys) >= expected_count or any(worker.done() for worker in workers),
            "requests succeed",
        )

    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        clients = [cluster.create_client() for _ in range(WORKER_COUNT)]
        workers = [executor.submit(send_requests, client) for client in clients]
        try:
            wait_for_successes()
            yield wait_for_successes
        finally:
            stop_event.set()
    for worker in workers:
        worker.result()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_election_fails_no_request(cluster, bucket, signal_number):
    def list_leaders() -> list[str | None]:
        return [group["leader"] for group in cluster.get_report("status")["raft_groups"]]

    with run_requests(cluster, bucket) as wait_for_successes:
        for group_index in [0, 1]:
            wait_until(lambda: all(list_leaders()), "every group has a leader")
            leader = list_leaders()[group_index]
            os.kill(get_pid(cluster, leader), signal_number)
            wait_until(
                lambda leader=leader: not {None, leader} & set(list_leaders()), "it has a successor"
            )
            wait_for_successes()
            cluster.run_dev_command("kill", leader)
            cluster.run_dev_command("start", leader)
            wait_until(lambda: cluster.get_report("status")["nodes_down"] == 0, "every node is up")


class ServiceManager:
    """Runs the gateway with a file descriptor store, as in systemd's sd_notify(3)."""

    def __init__(self, stack: ExitStack, cluster) -> None:
        self.stack, self.cluster = stack, cluster
        self.socket = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        self.socket.bind(str(cluster.directory / uuid.uuid4().hex[:8]))
        self.socket.settimeout(COMMAND_TIMEOUT_SECONDS)
        self.listener = None

    def start_gateway(self, *options: str) -> subprocess.Popen:
        command = [self.cluster.binary, "gateway", "--config=config/gateway-0.toml", *options]
        if self.listener:
            command = ["sh", "-c", 'LISTEN_FDS=1 LISTEN_PID=$$ exec "$@" 3<&0', "sh", *command]
        environment = os.environ | {"NOTIFY_SOCKET": self.socket.getsockname()}
        process = subprocess.Popen(
            command, cwd=self.cluster.directory, env=environment, stdin=self.listener
        )
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)
        return process

    def receive_notification(self) -> list[str]:
        message, descriptors, _, _ = socket.recv_fds(self.socket, 100, 1)
        if self.listener:
            self.listener.close()
        self.listener = None
        if descriptors:
            self.listener = self.stack.enter_context(socket.socket(fileno=descriptors[0]))
        return message.decode().split()


def test_restart_of_the_only_gateway_fails_no_request(cluster, bucket):
    unit = ConfigParser()
    unit.read(REPOSITORY_ROOT / "deploy/systemd/clast-gateway.service")
    assert unit["Service"]["FileDescriptorStoreMax"] == "1"
    assert unit["Service"]["NotifyAccess"] == "main"
    stop_process(cluster, "gateway-0", signal.SIGTERM)
    with ExitStack() as stack:
        stack.callback(cluster.run_dev_command, "start", "gateway-0")
        manager = ServiceManager(stack, cluster)
        process = manager.start_gateway()
        assert manager.receive_notification() == ["FDSTORE=1", "FDNAME=s3"]
        with run_requests(cluster, bucket) as wait_for_successes:
            for signal_number in [signal.SIGTERM, signal.SIGKILL]:
                process.send_signal(signal_number)
                process.wait(COMMAND_TIMEOUT_SECONDS)
                process = manager.start_gateway()
                wait_for_successes()

        # A proxy must find the port closed, so that it uses another gateway.
        process.terminate()
        process.wait(COMMAND_TIMEOUT_SECONDS)
        process = manager.start_gateway("--trusted-proxies=127.0.0.1")
        assert manager.receive_notification() == ["FDSTOREREMOVE=1", "FDNAME=s3"]
        process.terminate()
        process.wait(COMMAND_TIMEOUT_SECONDS)
        url = urlsplit(cluster.endpoint)
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection((url.hostname, url.port))
