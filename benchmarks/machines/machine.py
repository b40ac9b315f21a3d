"""One machine's servers, and the barriers at which the machines meet."""

import json
import os
import re
import subprocess
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

from systems import System, wait_until
from testbed.cluster import ADMIN_PORT, NODE_PORT, S3_PORT
from testbed.costs import Sample, read_cpu_ticks
from testbed.emulators import Disks, start_process
from testbed.faults import FaultInjector
from testbed.main_scenario import CACHE_MEBIBYTES
from testbed.options import MAIN_JOB_SCENARIOS
from testbed.run import DEFERRED_REPAIR, GATEWAY_SETTINGS

from machines.plan import load_plan

SEED_COUNT = 3
BARRIER_BUCKET = "barriers"
# All machines together list the keys of a barrier at most this often.
BARRIER_POLLS_PER_SECOND = 100
MIN_BARRIER_POLL_SECONDS = 0.2
BARRIER_MARGIN_SECONDS = 2


class Machine(System):
    """Servers are reaped only when `stack` closes, so a killed one's CPU time stays readable."""

    def __init__(
        self,
        stack: ExitStack,
        program: Path,
        plan_directory: Path,
        addresses: list[str],
        index: int,
        data_directory: Path,
        output_directory: Path,
    ) -> None:
        key = tomllib.loads((plan_directory / "admin-key.toml").read_text())
        environment = {
            "AWS_ACCESS_KEY_ID": key["access_key"],
            "AWS_SECRET_ACCESS_KEY": key["secret_key"],
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ENDPOINT_URL": f"http://{addresses[index]}:{S3_PORT}",
        }
        super().__init__(data_directory, environment, program=str(program))
        self.stack, self.plan_directory, self.output_directory = (
            stack,
            plan_directory,
            output_directory,
        )
        self.plan, self.addresses, self.index = load_plan(plan_directory), addresses, index
        self.admin_endpoint = f"127.0.0.1:{ADMIN_PORT + index}"
        self.servers: dict[str, subprocess.Popen[bytes]] = {}
        self.faults = FaultInjector(self.servers)
        self.disk_names: list[str] = []
        self.disks = Disks(stack, data_directory)
        for number, name in enumerate(self.plan.list_node_names(index)):
            disk_names = self.plan.list_disk_names(name)
            self.disk_names += disk_names
            directories = map(self.disks.create_data_directory, disk_names)
            options = [f"--data-directories={','.join(map(str, directories))}"]
            options.append(f"--listen={addresses[index]}:{NODE_PORT + number}")
            self.start_server("node", name, options, {"threads": "1"})
        settings = GATEWAY_SETTINGS | ({} if self.plan.is_repaired() else DEFERRED_REPAIR)
        if self.plan.scenario in MAIN_JOB_SCENARIOS:
            settings["cache_size"] = f"{CACHE_MEBIBYTES}MiB"
        options = [
            f"--listen={addresses[index]}:{S3_PORT}",
            f"--admin-listen={self.admin_endpoint}",
            f"--admin-key-file={plan_directory}/admin-key.toml",
            *self.plan.gateway_options,
        ]
        self.start_server("gateway", f"gateway-{index}", options, settings)

    def start_server(
        self, role: str, name: str, options: list[str], settings: dict[str, str]
    ) -> None:
        seeds = ",".join(f"{address}:{NODE_PORT}" for address in self.addresses[:SEED_COUNT])
        command = [self.program, role, f"--bundle={self.plan_directory}/bundles/{name}.toml"]
        variables = {f"CLAST_{key.upper()}": value for key, value in settings.items()}
        with (self.output_directory / f"{name}.log").open("w") as log:
            self.servers[name] = start_process(
                self.stack,
                *command,
                f"--seeds={seeds}",
                *options,
                cwd=self.directory,
                env=os.environ | variables,
                stdout=log,
                stderr=log,
            )
        self.pids.append(self.servers[name].pid)

    def try_command(self, *arguments: str | Path) -> str | None:
        """Return the output of `clast`, or None after the poll interval if it fails."""
        environment = os.environ | self.environment
        result = subprocess.run(
            [self.program, *arguments], env=environment, capture_output=True, text=True
        )
        if result.returncode:
            with (self.output_directory / "commands.log").open("a") as log:
                log.write(result.stderr)
            time.sleep(self.get_poll_seconds())
        return None if result.returncode else result.stdout

    def retry_command(self, *arguments: str | Path) -> None:
        description = f"`clast {arguments[0]}` succeeds; see {self.output_directory}/commands.log"
        wait_until(description, lambda: self.try_command(*arguments) is not None)

    def get_poll_seconds(self) -> float:
        return max(MIN_BARRIER_POLL_SECONDS, len(self.addresses) / BARRIER_POLLS_PER_SECOND)

    def count_nodes(self, state: str) -> int | None:
        """Return the number of nodes that are `up` or `down`, or None if `clast status` fails."""
        report = json.loads(self.try_command("status", "--json") or "{}")
        count: int | None = report.get(f"nodes_{state}")
        return count

    def wait_for_cluster(self) -> None:
        """The first machine creates the bucket of the barriers once all nodes are up."""

        def is_ready() -> bool:
            for name, process in self.servers.items():
                if (status := process.poll()) is not None:
                    log_path = self.output_directory / f"{name}.log"
                    raise SystemExit(f"error: {name} exited with status {status}; see {log_path}")
            if self.index:
                return self.try_command("ls", f"s3://{BARRIER_BUCKET}/") is not None
            return self.count_nodes("up") == self.plan.count_nodes()

        wait_until("all nodes are up", is_ready)
        if not self.index:
            self.retry_command("bucket", "create", BARRIER_BUCKET)

    def wait_at_barrier(self, name: str) -> float:
        """Return a time of day, equal on all machines, by which all have left the barrier.

        Each machine stores a key with its time of arrival in the cluster under test.
        """
        prefix, path = f"s3://{BARRIER_BUCKET}/{name}/", self.directory / "marker"
        path.touch()
        self.retry_command("put", path, f"{prefix}{self.index}@{time.time():.2f}")
        times: list[str] = []

        def is_complete() -> bool:
            time.sleep(self.get_poll_seconds())
            times[:] = re.findall(r"\d@([\d.]+)", self.try_command("ls", prefix) or "")
            return len(times) == len(self.addresses)

        wait_until(f"all machines reach the barrier `{name}`", is_complete)
        return max(map(float, times)) + BARRIER_MARGIN_SECONDS + 2 * self.get_poll_seconds()

    def take_sample(self) -> Sample:
        counters = self.disks.read_counters()
        return Sample(
            time=time.monotonic(),
            server_cpu_seconds=self.measure_cpu_seconds(),
            emulator_cpu_seconds={},
            cpu_ticks=read_cpu_ticks(),
            disks={name: counters.get(name, {}) for name in self.disk_names},
            cross_site_bytes=0,
            processor_samples=[],
        )
