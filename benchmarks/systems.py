"""Temporary local clusters of the systems under test, driven by `clast bench`."""

import json
import os
import re
import secrets
import shutil
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

PROGRAM = os.environ.get("CLAST_PROGRAM", str(Path(__file__).parents[1] / "target/release/clast"))
MINIO_NODE_COUNT = 12
MINIO_BASE_PORT = 9400
# A MinIO node reports health before it has connected to all drives, and retries every 15 s.
MINIO_RECONNECT_SECONDS = 17
WAIT_TIMEOUT_SECONDS = 300


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.02)


def fetch_text(url: str, ca_bundle: str | None = None) -> str:
    https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca_bundle))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)
    with opener.open(url, timeout=10) as response:
        return str(response.read(), "utf-8")


def sum_cpu_seconds(pids: list[int]) -> float:
    """Sum the user and system time of the processes `pids`."""
    lines = (Path(f"/proc/{pid}/stat").read_text() for pid in pids)
    ticks = sum(int(value) for line in lines for value in line.split()[13:15])
    return ticks / os.sysconf("SC_CLK_TCK")


@dataclass
class System:
    """A running S3 service. `environment` points the CLI at it."""

    directory: Path
    environment: dict[str, str]
    bench_options: list[str] = field(default_factory=list)
    pids: list[int] = field(default_factory=list)
    program: str = PROGRAM

    def list_pids(self) -> list[int]:
        return self.pids

    def measure_cpu_seconds(self) -> float:
        return sum_cpu_seconds(self.list_pids())

    def fetch_read_counters(self) -> dict[str, float]:
        """Sum the gateways' `clast_read_*_total` metrics, which only Clast has."""
        return {}

    def run_command(self, *arguments: str | Path) -> str:
        environment = os.environ | self.environment
        return subprocess.check_output([self.program, *arguments], env=environment, text=True)

    def list_volumes(self) -> Any:
        return json.loads(self.run_command("volume", "list", "--json"))

    def run_bench(self, options: str) -> Any:
        output = self.run_command("bench", "--json", *self.bench_options, *options.split())
        return json.loads(output)


class Clast(System):
    def list_pids(self) -> list[int]:
        description = self.load_cluster_file()
        processes = description["nodes"] + description["gateways"]
        return [process["pid"] for process in processes if process["pid"]]

    def fetch_admin_page(self, gateway: Any, path: str) -> str:
        return fetch_text(
            gateway["admin_endpoint"] + path, self.load_cluster_file().get("ca_bundle")
        )

    def fetch_read_counters(self) -> dict[str, float]:
        counters: dict[str, float] = defaultdict(float)
        for gateway in self.load_cluster_file()["gateways"]:
            text = self.fetch_admin_page(gateway, "/metrics")
            for name, value in re.findall(r"^clast_read_(\w+)_total (\S+)", text, re.MULTILINE):
                counters[name] += float(value)
        return counters

    def run_dev(self, subcommand: str, *arguments: str) -> None:
        self.run_command("dev", subcommand, "--dir", self.directory, *arguments)

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json"))

    def load_cluster_file(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())


@contextmanager
def start_clast(options: str = "", program: str = PROGRAM) -> Iterator[Clast]:
    """Run `clast dev up` with `options`."""
    with tempfile.TemporaryDirectory(prefix="clast-benchmark-") as directory:
        cluster = Clast(
            Path(directory), {"CLAST_CLUSTER": f"{directory}/cluster.json"}, program=program
        )
        cluster.run_dev("up", "--port", "0", *options.split())
        try:
            yield cluster
        finally:
            cluster.run_dev("kill", "--all")


def is_minio_healthy(endpoint: str, ca_bundle: str | None) -> bool:
    try:
        fetch_text(f"{endpoint}/minio/health/cluster", ca_bundle)
    except OSError:
        return False
    return True


def create_minio_certificate(directory: Path) -> str:
    """Write a self-signed certificate for 127.0.0.1 where MinIO expects it, and return its path."""
    (directory / "CAs").mkdir(parents=True)
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=minio "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE "
        "-keyout private.key -out public.crt"
    )
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    return str(shutil.copy(directory / "public.crt", directory / "CAs"))


@contextmanager
def start_minio(uses_tls: bool = False) -> Iterator[System]:
    """Start 12 MinIO processes with one drive each, as one 8+4 erasure set."""
    program = shutil.which("minio")
    if program is None:
        raise SystemExit("minio is not on PATH; conda-forge packages it as minio-server")
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="minio-")))
        access_key, secret_key = secrets.token_hex(8), secrets.token_hex(16)
        addresses = [f"127.0.0.1:{MINIO_BASE_PORT + index}" for index in range(MINIO_NODE_COUNT)]
        ca_bundle = create_minio_certificate(directory / "certs") if uses_tls else None
        endpoints = [f"{'https' if uses_tls else 'http'}://{address}" for address in addresses]
        drives = [f"{url}{directory}/drive-{index}" for index, url in enumerate(endpoints)]
        settings = os.environ | {
            "MINIO_ROOT_USER": access_key,
            "MINIO_ROOT_PASSWORD": secret_key,
            "MINIO_ERASURE_SET_DRIVE_COUNT": str(MINIO_NODE_COUNT),
            "MINIO_STORAGE_CLASS_STANDARD": "EC:4",
            "MINIO_CI_CD": "on",  # Allows drives on the root file system.
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_UPDATE": "off",
        }
        log = stack.enter_context((directory / "minio.log").open("a"))
        pids = []
        for address in addresses:
            process = subprocess.Popen(
                [program, "server", "--address", address, "-S", f"{directory}/certs", *drives],
                env=settings | {"_MINIO_SERVER_LOCAL": address},
                stdout=log,
                stderr=log,
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            pids.append(process.pid)
        wait_until(
            "MinIO is healthy", lambda: all(is_minio_healthy(url, ca_bundle) for url in endpoints)
        )
        time.sleep(MINIO_RECONNECT_SECONDS)
        yield System(
            directory,
            {"AWS_ACCESS_KEY_ID": access_key, "AWS_SECRET_ACCESS_KEY": secret_key}
            | ({"AWS_CA_BUNDLE": ca_bundle} if ca_bundle else {}),
            ["--endpoint", ",".join(endpoints), "--server-pids", ",".join(map(str, pids))],
            pids,
        )
