"""Runs a cluster on this machine with `clast dev`."""

import json
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import boto3
from botocore.config import Config

REPOSITORY_ROOT = Path(__file__).parents[2]
COMMAND_TIMEOUT_SECONDS = 300
CONDITION_TIMEOUT_SECONDS = 180


def build_binary() -> Path:
    """Build `clast` and return its path. `--workspace` reuses the output of `cargo test`."""
    command = ["cargo", "build", "--workspace", "--bin", "clast"]
    command.append("--message-format=json-render-diagnostics")
    output = subprocess.check_output(command, cwd=REPOSITORY_ROOT)
    messages = map(json.loads, output.splitlines())
    return next(Path(message["executable"]) for message in messages if message.get("executable"))


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + CONDITION_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not true after {CONDITION_TIMEOUT_SECONDS} s: {description}")
        time.sleep(0.2)


class Cluster:
    """A development cluster in `directory`."""

    def __init__(self, binary: Path, directory: Path):
        self.binary = binary
        self.directory = directory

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

    def run_dev_command(self, subcommand: str, *arguments: str) -> None:
        command = [self.binary, "dev", subcommand, "--dir", self.directory, *arguments]
        subprocess.run(command, check=True, timeout=COMMAND_TIMEOUT_SECONDS)

    def create_client(self, gateway_index: int = 0, config: Config | None = None, **overrides):
        """Return a boto3 client, with default settings unless `config` is given."""
        description = self.description
        arguments = {
            "endpoint_url": description["gateways"][gateway_index]["endpoint"],
            "aws_access_key_id": description["access_key"],
            "aws_secret_access_key": description["secret_key"],
            "config": config,
        }
        return boto3.client("s3", **(arguments | overrides))


@contextmanager
def start_cluster(binary: Path, directory: Path, *options: str) -> Iterator[Cluster]:
    cluster = Cluster(binary, directory)
    try:
        cluster.run_dev_command("up", "--port", "0", *options)
        yield cluster
    finally:
        cluster.run_dev_command("down")
