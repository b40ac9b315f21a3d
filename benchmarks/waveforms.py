"""Measure the ingest of miniSEED, and 60 s windows against portable-fdsnws-dataselect.

Needs numpy, pymseed, and on PATH the programs of mseedindex and portable-fdsnws-dataselect.
"""

import argparse
import json
import os
import socket
import sqlite3
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path

from systems import Clast, start_clast, wait_until
from waveform_data import Layout, Window

SERVICE_PATH = "/fdsnws/dataselect/1"
CLIENT_PROCESS_COUNT = 4
# Server 2.0.2 reads the flag "latest=>1" as a byte offset, and then misses a channel's last hour.
SETUP_STATEMENTS = """
UPDATE tsindex SET timeindex = replace(timeindex, ',latest=>1', '');
CREATE TABLE tsindex_summary AS
SELECT network, station, location, channel, min(starttime) AS earliest, max(endtime) AS latest,
    datetime('now') AS updt FROM tsindex GROUP BY 1, 2, 3, 4;
CREATE INDEX summary_codes ON tsindex_summary (network, station, location, channel);
"""


@dataclass(frozen=True)
class Service:
    name: str
    address: str
    pids: list[int]
    credentials: tuple[str, str] | None = None

    def read_cpu_seconds(self) -> float:
        rows = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in self.pids]
        return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")

    def fetch_windows(self, windows: list[Window]) -> list[tuple[Window, bytes, float]]:
        """Return each window with its answer and latency, using one connection and one nonce."""
        passwords = urllib.request.HTTPPasswordMgr()
        authenticator = urllib.request.HTTPDigestAuthHandler(passwords)
        path = f"{SERVICE_PATH}/query"
        results, headers = [], {}
        with closing(HTTPConnection(self.address, timeout=300)) as connection:
            if self.credentials:
                path += "auth"
                passwords.add_password("FDSN", self.address, *self.credentials)
                connection.request("GET", path)
                response = connection.getresponse()
                response.read()
                fields = response.headers["WWW-Authenticate"].removeprefix("Digest ")
                challenge = urllib.request.parse_keqv_list(urllib.request.parse_http_list(fields))
            for window in windows:
                target = f"{path}?{window.format_query()}"
                if self.credentials:
                    request = urllib.request.Request(f"http://{self.address}{target}")
                    headers["Authorization"] = (
                        f"Digest {authenticator.get_authorization(request, challenge)}"
                    )
                start = time.monotonic()
                connection.request("GET", target, headers=headers)
                response = connection.getresponse()
                body = response.read()
                if response.status != 200:
                    raise ValueError(f"{self.name} answered {response.status}: {body!r}")
                results.append((window, body, time.monotonic() - start))
        return results

    def fetch_batches(self, batches: list[list[Window]]) -> list[tuple[Window, bytes, float]]:
        with ThreadPoolExecutor(len(batches)) as executor:
            return [item for batch in executor.map(self.fetch_windows, batches) for item in batch]


def describe_clast(cluster: Clast) -> Service:
    file = cluster.load_cluster_file()
    address = file["gateways"][0]["endpoint"].removeprefix("http://")
    pids = [process["pid"] for process in file["gateways"] + file["nodes"]]
    return Service("clast", address, pids, (file["access_key"], file["secret_key"]))


def read_fetched_bytes(cluster: Clast) -> float:
    endpoint = cluster.load_cluster_file()["gateways"][0]["admin_endpoint"]
    with closing(HTTPConnection(endpoint.removeprefix("http://"))) as connection:
        connection.request("GET", "/metrics")
        words = connection.getresponse().read().decode().split()
    return float(words[words.index("clast_read_fetched_bytes_total") + 1])


def is_listening(port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def start_portable_service(directory: Path, files: list[Path]) -> Iterator[Service]:
    database = directory / "index.sqlite"
    subprocess.run(["mseedindex", "-sqlite", database, *files], check=True)
    with closing(sqlite3.connect(database)) as connection:
        connection.executescript(SETUP_STATEMENTS)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    configuration = directory / "server.ini"
    configuration.write_text(
        f"[index_db]\npath={database}\nsummary_table=tsindex_summary\n"
        f"[server]\ninterface=127.0.0.1\nport={port}\nmaxsectiondays=366\n"
    )
    command = ["portable-fdsnws-dataselect", str(configuration)]
    with (
        (directory / "server.log").open("w") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as process,
    ):
        try:
            wait_until("portable-fdsnws-dataselect listens", lambda: is_listening(port))
            yield Service("portable", f"127.0.0.1:{port}", [process.pid])
        finally:
            process.kill()


def measure_windows(service: Service, layout: Layout, connection_count: int, count: int) -> str:
    process_count = min(CLIENT_PROCESS_COUNT, connection_count)
    windows = layout.draw_windows(count)
    batches = [windows[index::connection_count] for index in range(connection_count)]
    shares = [batches[index::process_count] for index in range(process_count)]
    with ProcessPoolExecutor(process_count) as executor:
        start, cpu_start = time.monotonic(), service.read_cpu_seconds()
        results = [item for share in executor.map(service.fetch_batches, shares) for item in share]
        duration, cpu_seconds = time.monotonic() - start, service.read_cpu_seconds() - cpu_start
    for window, body, _ in results:
        window.check_answer(body)
    percentiles = statistics.quantiles([1000 * latency for _, _, latency in results], n=100)
    return (
        f"{service.name:8} {connection_count:3} connections: {count / duration:5.0f} windows/s, "
        f"p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms, "
        f"{1000 * cpu_seconds / count:.2f} ms CPU per window"
    )


def upload_file(cluster: Clast, path: Path, key: str) -> str:
    service, url = describe_clast(cluster), f"s3://waveforms/{key}"
    start, cpu_start = time.monotonic(), service.read_cpu_seconds()
    cluster.run_command("put", path, url)
    duration, cpu_seconds = time.monotonic() - start, service.read_cpu_seconds() - cpu_start
    gigabytes = path.stat().st_size / 1e9
    return f"{1000 * gigabytes / duration:.0f} MB/s, {cpu_seconds / gigabytes:.2f} s CPU per GB"


def run_windows(directory: Path, arguments: argparse.Namespace) -> None:
    size = arguments.size
    layouts = [Layout("AA", 9000, size), Layout("BB", 3, size)]
    files = [directory / layout.network for layout in layouts]
    with start_clast("--cache-size 0") as cluster:
        cluster.run_command("bucket", "create", "waveforms")
        for layout, path in zip(layouts, files, strict=True):
            layout.write_file(path)
            result = upload_file(cluster, path, path.name)
            report = json.loads(
                cluster.run_command("stat", "--json", f"s3://waveforms/{path.name}")
            )
            print(f"{layout}: {result}, index {report['waveform_index']['index_size'] / size:.3%}")
        with start_portable_service(directory, files) as portable:
            for layout in layouts * arguments.runs:
                print(layout)
                for connection_count, count in [(1, 300), (96, 10_000)]:
                    bytes_before = read_fetched_bytes(cluster)
                    result = measure_windows(
                        describe_clast(cluster), layout, connection_count, count
                    )
                    fetched_kib = (read_fetched_bytes(cluster) - bytes_before) / count / 1024
                    print(f"  {result}, {fetched_kib:.0f} KiB fetched per window")
                for connection_count in [1, 8]:
                    print(f"  {measure_windows(portable, layout, connection_count, 400)}")


def run_ingest(directory: Path, arguments: argparse.Namespace) -> None:
    """Upload each kind of file to a new cluster. CLAST_PROGRAM selects the build to compare."""
    path, size = directory / "file", arguments.size
    for layout in [Layout("BB", 3, size), Layout("CC", 9000, size, is_interleaved=True), None]:
        if layout:
            layout.write_file(path)
        else:
            with path.open("wb") as file:
                file.writelines(os.urandom(size // 100) for _ in range(100))
        with start_clast() as cluster:
            cluster.run_command("bucket", "create", "waveforms")
            for run_index in range(arguments.runs):
                print(f"{layout or 'Random bytes'}: {upload_file(cluster, path, str(run_index))}")


def main() -> None:
    workloads = {"windows": run_windows, "ingest": run_ingest}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=workloads)
    parser.add_argument("--size", type=int, default=2_000_000_000, help="bytes in each file")
    parser.add_argument("--runs", type=int, default=3, help="repetitions of each measurement")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="waveforms-") as directory:
        workloads[arguments.workload](Path(directory), arguments)


if __name__ == "__main__":
    main()
