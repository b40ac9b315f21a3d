"""A cluster on the emulators, set up as in docs/deployment.md, with any build of the servers."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

from systems import Clast, wait_until

from testbed.clock import Clock
from testbed.emulators import (
    CLIENT_NETWORK,
    SITE_NUMBERS,
    WAN_NETWORK,
    Disks,
    Links,
    configure_routes,
    start_network,
    start_process,
)
from testbed.faults import FaultInjector
from testbed.host import SOURCE_DIRECTORY
from testbed.machine import ProcessorSample

NODE_PORT, S3_PORT, ADMIN_PORT = 7000, 9000, 9100
SEEDS = ",".join(f"{WAN_NETWORK}.{number}:{NODE_PORT}" for number in SITE_NUMBERS[:3])
LOG_TAIL_LENGTH = 2000
FETCH_SCRIPT = "import sys, systems; print(systems.fetch_text(sys.argv[1]))"


@dataclass(frozen=True)
class ClusterConfig:
    program: Path
    load_generator: Path
    node_count: int = 60
    disks_per_node: int = 1
    gateway_count: int = 6
    catalog_shard_count: int = 2
    links: Links = field(default_factory=Links)
    # Passed as CLAST_* variables, so that options override them and older builds ignore them.
    gateway_settings: dict[str, str] = field(default_factory=dict)
    node_settings: dict[str, str] = field(default_factory=dict)
    gateway_options: Sequence[str] = ()
    node_options: Sequence[str] = ()
    # Of `clast cluster init`, and of a `clast cluster set` before any data is stored.
    init_options: Sequence[str] = ()
    set_options: Sequence[str] = ()
    time_dilation: float = 1
    stall_fraction: float = 0
    log_directory: Path | None = None


def print_progress(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


def locate_server(index: int) -> tuple[int, int]:
    """Return the site number of the node or gateway `index`, and its index within that site."""
    return SITE_NUMBERS[index % len(SITE_NUMBERS)], index // len(SITE_NUMBERS)


def get_gateway_endpoint(index: int) -> str:
    site_number, port_offset = locate_server(index)
    return f"http://{CLIENT_NETWORK}.{site_number}:{S3_PORT + port_offset}"


class Testbed(Clast):
    """Servers are reaped only when `stack` closes, so a killed one's CPU time stays readable."""

    def __init__(self, stack: ExitStack, directory: Path, config: ClusterConfig) -> None:
        cluster_path = directory / "cluster.json"
        super().__init__(
            directory, {"CLAST_CLUSTER": str(cluster_path)}, program=str(config.program)
        )
        self.stack = stack
        self.config = config
        self.authority_directory = directory / "authority"
        self.servers: dict[str, subprocess.Popen[bytes]] = {}
        self.faults = FaultInjector(self.servers)
        self.disk_names: list[str] = []
        self.processor_samples: list[ProcessorSample] = []
        self.clock = Clock(config.time_dilation, partial(configure_routes, config.links))
        self.link_emulator = start_network(stack, config.links)
        self.disks = Disks(stack, directory)
        self.run_authority(
            "init", f"--catalog-shards={config.catalog_shard_count}", *config.init_options
        )
        key = tomllib.loads((self.authority_directory / "admin-key.toml").read_text())
        description = {
            "access_key": key["access_key"],
            "secret_key": key["secret_key"],
            "region": "us-east-1",
            "nodes": [self.start_node(index) for index in range(config.node_count)],
            "gateways": [self.start_gateway(index) for index in range(config.gateway_count)],
        }
        cluster_path.write_text(json.dumps(description))

    def run_authority(self, subcommand: str, *arguments: str) -> None:
        self.run_command("cluster", subcommand, "--dir", self.authority_directory, *arguments)

    def start_server(
        self, role: str, index: int, options: list[str], settings: dict[str, str]
    ) -> dict[str, Any]:
        name, site = f"{role}-{index}", f"site-{locate_server(index)[0]}"
        bundle = self.authority_directory / f"bundles/{name}.toml"
        if not bundle.exists():
            self.run_authority("issue", f"--site={site}", f"--role={role}", name)
        command = ["ip", "netns", "exec", site, self.program, role, f"--bundle={bundle}"]
        command += [f"--seeds={SEEDS}", *(option.replace("{name}", name) for option in options)]
        variables = {
            f"CLAST_{key.upper()}": value.replace("{name}", name) for key, value in settings.items()
        }
        with (self.directory / f"{name}.log").open("a") as log:
            self.servers[name] = start_process(
                self.stack,
                *command,
                cwd=self.directory,
                env=os.environ | variables,
                stdout=log,
                stderr=log,
            )
        return {"name": name, "site": site, "pid": self.servers[name].pid}

    def start_node(self, index: int) -> dict[str, Any]:
        names = [f"node-{index}-disk-{number}" for number in range(self.config.disks_per_node)]
        directories = [self.disks.create_data_directory(name) for name in names]
        self.disk_names += names
        site_number, port_offset = locate_server(index)
        address = f"{WAN_NETWORK}.{site_number}:{NODE_PORT + port_offset}"
        options = [f"--listen={address}", f"--data-directories={','.join(map(str, directories))}"]
        entry = self.start_server(
            "node",
            index,
            [*options, *self.config.node_options],
            {"threads": "1"} | self.config.node_settings,
        )
        return entry | {"address": address, "data_directory": str(directories[0])}

    def start_gateway(self, index: int) -> dict[str, Any]:
        _, port_offset = locate_server(index)
        s3_port, admin_port = S3_PORT + port_offset, ADMIN_PORT + port_offset
        options = [
            f"--listen=0.0.0.0:{s3_port}",
            f"--admin-listen=127.0.0.1:{admin_port}",
            f"--admin-key-file={self.authority_directory}/admin-key.toml",
            *self.config.gateway_options,
        ]
        site_endpoints = ",".join(
            f"site-{locate_server(other)[0]}={get_gateway_endpoint(other)}"
            for other in range(self.config.gateway_count)
        )
        settings = {"site_endpoints": site_endpoints} | self.config.gateway_settings
        return self.start_server("gateway", index, options, settings) | {
            "endpoint": get_gateway_endpoint(index),
            "admin_endpoint": f"http://127.0.0.1:{admin_port}",
        }

    def restart_gateways(self) -> None:
        description = self.load_cluster_file()
        for index, gateway in enumerate(description["gateways"]):
            self.servers[gateway["name"]].terminate()
            self.servers[gateway["name"]].wait()
            gateway.update(self.start_gateway(index))
        (self.directory / "cluster.json").write_text(json.dumps(description))
        wait_until("the restarted gateways are ready", self.is_ready)

    def fetch_admin_page(self, gateway: Any, path: str) -> str:
        """Fetch it from within the gateway's site, because the endpoint listens on loopback."""
        command = ["ip", "netns", "exec", gateway["site"], sys.executable, "-c", FETCH_SCRIPT]
        url = gateway["admin_endpoint"] + path
        result = subprocess.run(
            [*command, url], cwd=SOURCE_DIRECTORY.parent, capture_output=True, text=True
        )
        if result.returncode:
            raise OSError(f"cannot fetch {url} in {gateway['site']}:\n{result.stderr}")
        return result.stdout

    def is_ready(self) -> bool:
        for name, process in self.servers.items():
            if (status := process.poll()) is not None:
                log = (self.directory / f"{name}.log").read_text()[-LOG_TAIL_LENGTH:]
                raise SystemExit(f"error: {name} exited with status {status}:\n{log}")
        try:
            for gateway in self.load_cluster_file()["gateways"]:
                self.fetch_admin_page(gateway, "/health")
        except OSError:
            return False
        return bool(self.get_status()["nodes_up"] == self.config.node_count)

    def list_node_names(self, site: str | None = None) -> list[str]:
        nodes = self.load_cluster_file()["nodes"]
        return [node["name"] for node in nodes if site in (None, node["site"])]

    def build_client_environment(self) -> dict[str, str]:
        """Return an environment that points `clast` and S3 clients at this cluster."""
        description = self.load_cluster_file()
        return {
            **os.environ,
            **self.environment,
            "AWS_ACCESS_KEY_ID": description["access_key"],
            "AWS_SECRET_ACCESS_KEY": description["secret_key"],
            "AWS_DEFAULT_REGION": description["region"],
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ENDPOINT_URL": description["gateways"][0]["endpoint"],
            "TESTBED_DIRECTORY": str(self.directory),
            "TESTBED_HDD_PID": str(self.disks.process.pid),
        }


def copy_logs(directory: Path, log_directory: Path) -> None:
    """Give each cluster a subdirectory, because a search starts several."""
    destination = log_directory / directory.name
    destination.mkdir(parents=True)
    for path in directory.glob("*.log"):
        shutil.copy(path, destination)
    print_progress(f"The servers' logs are in {destination}")


@contextmanager
def start_testbed(parent_directory: Path, config: ClusterConfig) -> Iterator[Testbed]:
    print_progress(f"Starting {config.node_count} nodes and {config.gateway_count} gateways")
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory, ExitStack() as stack:
        if config.log_directory:
            stack.callback(copy_logs, Path(directory), config.log_directory)
        testbed = Testbed(stack, Path(directory), config)
        wait_until("all nodes and gateways are ready", testbed.is_ready)
        if config.set_options:
            testbed.run_command("cluster", "set", *config.set_options)
        yield testbed
