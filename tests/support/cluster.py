"""Runs a cluster on this machine with `clast dev`."""

import json
import os
import random
import shutil
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import boto3
from botocore.config import Config

REPOSITORY_ROOT = Path(__file__).parents[2]
COMMAND_TIMEOUT_SECONDS = 300
CONDITION_TIMEOUT_SECONDS = 180
# Below the ephemeral ports, which an outgoing connection could take before a server starts.
SERVER_PORTS = range(20_000, 32_768)
GATEWAY_PORTS = range(10_000, 16_000)
# Each cluster has this many ports for its gateways, and as many for their admin endpoints.
PORT_BLOCK_LENGTH = 10
ADMIN_PORT_OFFSET = 100


def build_binary() -> Path:
    """Build `clast` and return its path. After the same `cargo test`, nothing is compiled."""
    command = ["cargo", "test", "--workspace", "--all-features", "--locked", "--no-run"]
    command.append("--message-format=json-render-diagnostics")
    output = subprocess.check_output(command, cwd=REPOSITORY_ROOT)
    messages = map(json.loads, output.splitlines())
    executables = (Path(message.get("executable") or "") for message in messages)
    return next(path for path in executables if path.name == "clast")


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + CONDITION_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not true after {CONDITION_TIMEOUT_SECONDS} s: {description}")
        time.sleep(0.2)


def iterate_free_addresses() -> Iterator[str]:
    """Yield free ports of a random loopback address, so that concurrent runs do not collide."""
    host = ".".join(["127", *(str(random.randrange(1, 255)) for _ in range(3))])
    for port in SERVER_PORTS:
        try:
            socket.create_server((host, port)).close()
        except OSError:
            continue
        yield f"{host}:{port}"


def reserve_gateway_ports() -> tuple[int, socket.socket]:
    """Return the first of a block of free ports, and a socket on its last that reserves the block.

    A port that `clast dev up --port 0` has chosen is free until its gateway starts, and while that
    is stopped, so a concurrent cluster could choose it too.
    """
    blocks = GATEWAY_PORTS[::PORT_BLOCK_LENGTH]
    ports = [port for port in blocks if port % (2 * ADMIN_PORT_OFFSET) < ADMIN_PORT_OFFSET]
    for first_port in random.sample(ports, len(ports)):
        *gateway_ports, last_port = range(first_port, first_port + PORT_BLOCK_LENGTH)
        with suppress(OSError), socket.create_server(("127.0.0.1", last_port)) as reservation:
            for port in gateway_ports:
                for offset in (0, ADMIN_PORT_OFFSET):
                    socket.create_server(("127.0.0.1", port + offset)).close()
            return first_port, reservation.dup()
    raise OSError(f"no block of ports is free in {GATEWAY_PORTS}")


class Cluster:
    """A development cluster in `directory`."""

    def __init__(self, binary: Path, directory: Path, environment: dict[str, str] | None = None):
        self.binary = binary
        self.directory = directory
        self.environment = os.environ | (environment or {})

    @property
    def description(self) -> dict:
        """The current content of cluster.json."""
        return json.loads((self.directory / "cluster.json").read_text())

    @property
    def endpoint(self) -> str:
        return self.description["gateways"][0]["endpoint"]

    @property
    def admin_endpoint(self) -> str:
        return self.description["gateways"][0]["admin_endpoint"]

    def run_dev_command(self, subcommand: str, *arguments: str, prefix=()) -> None:
        command = [*prefix, self.binary, "dev", subcommand, "--dir", self.directory, *arguments]
        subprocess.run(command, check=True, env=self.environment, timeout=COMMAND_TIMEOUT_SECONDS)

    def get_report(self, *arguments: str):
        """Run a `clast` command against this cluster and return its JSON output."""
        command = [self.binary, *arguments, "--json", "--cluster", self.directory / "cluster.json"]
        return json.loads(subprocess.check_output(command, timeout=COMMAND_TIMEOUT_SECONDS))

    def run_command(self, *arguments) -> subprocess.CompletedProcess:
        """Run a `clast` command against this cluster and capture its output. It may fail."""
        command = [self.binary, *arguments, "--cluster", self.directory / "cluster.json"]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS
        )

    def run_command_as(self, key: dict[str, str], *arguments) -> subprocess.CompletedProcess:
        """Like `run_command`, with a result of `create_key` instead of the administrator's key."""
        command = [self.binary, *arguments, "--endpoint", self.endpoint]
        environment = os.environ | {name.upper(): value for name, value in key.items()}
        return subprocess.run(
            command,
            env=environment,
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )

    def wait_for_latest_format(self) -> None:
        def is_latest_format_active() -> bool:
            report = self.get_report("cluster", "format")
            return report["active_version"] == report["latest_version"]

        wait_until(is_latest_format_active, "the latest format is active")

    def wait_for_availability_trees(self) -> None:
        """Wait until a gateway has logged their completion for the first time."""

        def is_completion_logged() -> bool:
            logs = (path.read_text() for path in self.directory.glob("logs/gateway-*.log"))
            return any("the availability trees are complete" in log for log in logs)

        wait_until(is_completion_logged, "the availability trees are complete")

    def set_faults(self, server_name: str, faults: dict) -> None:
        """Replace the faults of a server, which needs a build with `fault-injection`."""
        path = self.directory / "config" / f"{server_name}.tmp"
        path.write_text(json.dumps(faults))
        path.rename(path.with_suffix(".faults"))

    def set_gateway_faults(self, names: list[str], indices: Iterable[int] = (0, 1)) -> None:
        for index in indices:
            self.set_faults(f"gateway-{index}", dict.fromkeys(names, True))

    def create_key(self, *options: str) -> dict[str, str]:
        """Create an access key and return it as overrides for `create_client`."""
        return self._request_key("create", *options)

    def rotate_key(self, key: dict[str, str], *options: str) -> dict[str, str]:
        """Return the successor of `key`, in the form of `create_key`."""
        return self._request_key("rotate", key["aws_access_key_id"], *options)

    def _request_key(self, *arguments: str) -> dict[str, str]:
        key = self.get_report("key", *arguments)
        return {"aws_access_key_id": key["access_key"], "aws_secret_access_key": key["secret_key"]}

    def create_client(self, gateway_index: int = 0, config: Config | None = None, **overrides):
        """Return a boto3 client, with default settings unless `config` is given."""
        description = self.description
        arguments = {
            "endpoint_url": description["gateways"][gateway_index]["endpoint"],
            "aws_access_key_id": description["access_key"],
            "aws_secret_access_key": description["secret_key"],
            "verify": description.get("ca_bundle"),
            "config": config,
        }
        return boto3.client("s3", **(arguments | overrides))


@contextmanager
def start_cluster(
    binary: Path, directory: Path, *options: str, **environment: str
) -> Iterator[Cluster]:
    """Run `clast dev up` with `options`. The servers inherit `environment`."""
    cluster = Cluster(binary, directory, environment)
    port, reservation = reserve_gateway_ports()
    try:
        cluster.run_dev_command("up", "--port", str(port), *options)
        yield cluster
    finally:
        cluster.run_dev_command("down")
        reservation.close()
        # The logs stay for diagnosis.
        shutil.rmtree(directory / "data")
