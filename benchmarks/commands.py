"""Time every command and endpoint on small and large inputs. Run it with .venv/bin/python.

Each workload has its own 60-node cluster. Only `waveforms` has a data cache. `large` needs disk
space of 2.6 times --large-size, or up to 3.1 times if that is below 8 GB.
"""

import argparse
import filecmp
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import chdir
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlencode

import boto3  # type: ignore[import-untyped]
import requests
from botocore.config import Config
from botocore.exceptions import ClientError
from requests.auth import HTTPDigestAuth
from systems import PROGRAM, Clast, start_clast
from waveform_data import EPOCH, RECORD_LENGTH, Layout

Result = TypeVar("Result")

BUCKET = "archive"
MIB = 1 << 20
MAX_PUT_SIZE = 5 << 30
RUN_COUNT = 5
# These run until they are stopped. `dev up` and `dev start` include their start-up.
SERVER_COMMANDS = {"node", "nodes", "gateway"}


def list_commands(*parents: str) -> list[str]:
    """Return the commands without subcommands under `parents`, as --help lists them."""
    text = subprocess.check_output([PROGRAM, *parents, "--help"], text=True)
    section = text.partition("Commands:\n")[2].partition("\n\n")[0]
    names = [name for name in re.findall(r"^  (\S+)", section, re.MULTILINE) if name != "help"]
    return [leaf for name in names for leaf in list_commands(*parents, name)] or [" ".join(parents)]


def check_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise ValueError(f"expected {expected}, got {actual}")


class Timer:
    """Runs operations on one cluster, and prints a line for each. Any failure ends the run."""

    def __init__(self, cluster: Clast):
        file = cluster.load_cluster_file()
        self.cluster = cluster
        self.gateway = file["gateways"][0]
        self.command_lines: list[str] = []
        self.session = requests.Session()
        self.session.trust_env = False
        self.session.auth = HTTPDigestAuth(file["access_key"], file["secret_key"])
        self.s3 = boto3.client(
            "s3",
            endpoint_url=self.gateway["endpoint"],
            region_name=file["region"],
            aws_access_key_id=file["access_key"],
            aws_secret_access_key=file["secret_key"],
            config=Config(retries={"total_max_attempts": 1}, s3={"payload_signing_enabled": False}),
        )

    def time_call(self, label: str, operation: Callable[[], Result], run_count: int = 1) -> Result:
        durations, cpu_start = [], self.cluster.measure_cpu_seconds()
        for _ in range(run_count):
            start = time.monotonic()
            result = operation()
            durations.append(1000 * (time.monotonic() - start))
        cpu_time = 1000 * (self.cluster.measure_cpu_seconds() - cpu_start) / run_count
        # The CPU time of a process that stops is lost.
        cpu_text = f"{cpu_time:.0f}" if cpu_time >= 0 else "-"
        median = statistics.median(durations)
        print(f"{median:9.1f} {max(durations):9.1f} {cpu_text:>13}  {label}", flush=True)
        return result

    def time_command(
        self, command_line: str, run_count: int = 1, paths: Sequence[Path] = ()
    ) -> str:
        self.command_lines.append(command_line)
        return self.time_call(
            f"clast {command_line.replace(str(self.cluster.directory), 'DIR')}",
            lambda: self.cluster.run_command(*command_line.split(), *paths),
            run_count,
        )

    def time_commands(self, *command_lines: str, run_count: int = 1) -> None:
        for command_line in command_lines:
            self.time_command(command_line, run_count)

    def time_s3(self, operation: str, run_count: int = 1, **parameters: Any) -> Any:
        def send_request() -> Any:
            response = getattr(self.s3, operation)(Bucket=BUCKET, **parameters)
            return compute_crc(response["Body"].read) if "Body" in response else response

        details = [parameters[name] for name in ["Key", "Range", "Delimiter"] if name in parameters]
        return self.time_call(" ".join(["S3", operation, *details]), send_request, run_count)

    def time_http(self, path: str, body: str | None = None, run_count: int = RUN_COUNT) -> bytes:
        endpoint = self.gateway["endpoint" if path.startswith("/fdsnws") else "admin_endpoint"]
        method = "POST" if body else "GET"

        def send_request() -> bytes:
            response = self.session.request(method, endpoint + path, data=body, stream=True)
            check_equal(response.status_code, 200)
            return b"".join(response.iter_content(MIB))

        suffix = f" ({len(body.splitlines())} lines)" if body else ""
        return self.time_call(f"{method} {path}{suffix}", send_request, run_count)


def compute_crc(read: Callable[[int], bytes]) -> int:
    crc = 0
    while block := read(MIB):
        crc = zlib.crc32(block, crc)
    return crc


def time_file(timer: Timer, name: str, size: int) -> None:
    """Time what can be done with one file. It is sparse, but no two of its chunks are equal."""
    source, url = Path(name), f"s3://{BUCKET}/{name}"
    with source.open("w+b") as file:
        for offset in range(0, size, MIB):
            os.pwrite(file.fileno(), os.urandom(4096), offset)
        file.truncate(size)
        expected_crc = compute_crc(file.read)
    # The second `put` and `get` find the content present.
    timer.time_commands(*[f"put {name} {url}"] * 2, *[f"get {url} download"] * 2)
    timer.time_command(f"verify download {url}")
    Path("download").unlink()
    last_bytes = f"{size - 100}-"
    timer.time_commands(f"stat {url}", f"get {url} tail --range {last_bytes}", run_count=RUN_COUNT)
    check_equal(timer.time_s3("get_object", Key=name), expected_crc)
    timer.time_s3("get_object", RUN_COUNT, Key=name, Range=f"bytes={last_bytes}")
    timer.time_s3("head_object", RUN_COUNT, Key=name)
    timer.time_s3("get_object_tagging", RUN_COUNT, Key=name)
    timer.time_s3("copy_object", Key="copy", CopySource=f"{BUCKET}/{name}")
    timer.time_commands("scrub --wait", f"fragment export {url} --chunk 0 --output-dir exported")
    os.truncate(source, min(size, MAX_PUT_SIZE))
    with source.open("rb") as body:
        timer.time_s3("put_object", Key="one-request", Body=body)
    upload_id = timer.time_s3("create_multipart_upload", Key="parts")["UploadId"]
    upload = {"Key": "parts", "UploadId": upload_id}
    part = timer.time_s3(
        "upload_part_copy", **upload, PartNumber=1, CopySource=f"{BUCKET}/one-request"
    )
    parts = [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]
    timer.time_s3("complete_multipart_upload", **upload, MultipartUpload={"Parts": parts})


def time_reports(timer: Timer) -> None:
    volume = json.loads(timer.time_command("volume list --json", RUN_COUNT))[0]["id"]
    timer.time_commands(
        *["status", "bucket list", "key list", "integrity findings", "scrub --status"],
        *["integrity unreadable", "cluster format", "cluster nodes", "cluster ok-to-stop node-0"],
        *[f"volume show {volume}", f"volume files {volume}", f"ls s3://{BUCKET}"],
        run_count=RUN_COUNT,
    )
    # The volume is reconciled, so this times only the lookup, not a scan of slot files.
    timer.time_command(f"volume finalize {volume}", RUN_COUNT)
    for path in ["/health", "/", "/status.json", "/metrics", "/metrics/nodes"]:
        timer.time_http(path)
    for operation in ["list_objects", "list_objects_v2"]:
        timer.time_s3(operation, RUN_COUNT)
    timer.time_s3("list_objects_v2", RUN_COUNT, Delimiter="/")


def run_small(timer: Timer, _: argparse.Namespace) -> None:
    time_file(timer, "small", 1000)
    time_reports(timer)
    upload_id = timer.s3.create_multipart_upload(Bucket=BUCKET, Key="aborted")["UploadId"]
    upload = {"Key": "aborted", "UploadId": upload_id}
    timer.time_s3("upload_part", RUN_COUNT, **upload, PartNumber=1, Body=b"part")
    timer.time_s3("list_parts", RUN_COUNT, **upload)
    for operation in ["list_multipart_uploads", "head_bucket", "get_bucket_location"]:
        timer.time_s3(operation, RUN_COUNT)
    timer.time_s3("abort_multipart_upload", **upload)
    fragments = list(Path("exported").iterdir())
    for action in ["recode", "decode"]:
        timer.time_command(f"fragment {action} --output {action}d", paths=fragments)
    check_equal(Path("decoded").read_bytes(), Path("small").read_bytes())
    timer.time_command("completions bash", RUN_COUNT)


def run_large(timer: Timer, arguments: argparse.Namespace) -> None:
    time_file(timer, "large", arguments.large_size)
    time_reports(timer)
    timer.time_command("cluster drain node-0 --wait")


def run_directory(timer: Timer, arguments: argparse.Namespace) -> None:
    names = [f"{index % 100}/{index}" for index in range(arguments.file_count)]
    for path in (Path("source", name) for name in names):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(4096))
    timer.time_commands(*[f"put source s3://{BUCKET}"] * 2, *[f"get s3://{BUCKET} download"] * 2)
    check_equal(filecmp.cmpfiles("source", "download", names, shallow=False)[1:], ([], []))
    time_reports(timer)


def run_waveforms(timer: Timer, arguments: argparse.Namespace) -> None:
    size = arguments.waveform_size
    timer.time_command(f"bucket anonymous-read {BUCKET} on")
    timer.time_command(f"bucket waveforms {BUCKET} on")
    for layout in [Layout("AA", 3, size), Layout("BB", 9000, size), Layout("CC", 9000, size, True)]:
        print(layout)
        network, url = layout.network, f"s3://{BUCKET}/{layout.network}"
        layout.write_file(Path("source"))
        timer.time_commands(f"put source {url}", f"stat {url}")
        timer.time_commands(f"waveform exclude {url}", f"waveform include {url}")
        timer.time_command(f"waveform reindex {url}")
        [window] = layout.draw_windows(1)
        for resource in ["query", "queryauth"]:
            path = f"/fdsnws/dataselect/1/{resource}?{window.format_query()}"
            window.check_answer(timer.time_http(path))
        times = f"{EPOCH:%FT%T} {EPOCH + timedelta(minutes=1):%FT%T}"
        body = "".join(f"{network} {index:05} -- HH? {times}\n" for index in range(1000))
        timer.time_http("/fdsnws/dataselect/1/query", body, run_count=1)
        for resource in ["query", "queryauth", "extent", "extentauth"]:
            timer.time_http(f"/fdsnws/availability/1/{resource}?net={network}")
        timer.time_command(f"waveform get {network}.*.*.* 2024-01-01 2025-01-01 download")
        record_count = layout.records_per_channel * layout.channel_count
        check_equal(Path("download").stat().st_size, record_count * RECORD_LENGTH)
    for resource in ["version", "application.wadl"]:
        timer.time_http(f"/fdsnws/dataselect/1/{resource}")


def run_time_ranges(timer: Timer, arguments: argparse.Namespace) -> None:
    """Ten sources have a file for each minute."""
    lines = []
    Path("source").mkdir()
    for index in range(arguments.file_count):
        Path("source", str(index)).write_bytes(os.urandom(4096))
        minute = f"{EPOCH + timedelta(minutes=index // 10):%FT%H:%M}"
        lines.append(f"DAS.{index % 10} {minute} {minute}:59.999 {index}\n")
    Path("list").write_text("".join(lines))
    timer.time_command(f"bucket anonymous-read {BUCKET} on")
    timer.time_command(f"put source s3://{BUCKET}/plain/")
    timer.time_commands(*[f"put source s3://{BUCKET}/stated/ --time-ranges list"] * 2)
    time_text, now = f"{EPOCH:%FT%T}", f"{datetime.now(UTC):%FT%T.%f}"
    for query, expected_count in [
        ({"source": "DAS.0", "start": time_text, "end": time_text}, 1),
        ({"source": "DAS.*", "start": time_text, "end": time_text}, 10),
        ({"source": "DAS.*"}, arguments.file_count),
        ({"asof": now}, arguments.file_count),
    ]:
        options = " ".join(f"--{name} {value}" for name, value in query.items())
        output = timer.time_command(f"find {BUCKET} {options}", RUN_COUNT)
        check_equal(len(output.splitlines()), expected_count)
        page = timer.time_http(f"/clast-admin/v1/time-ranges?bucket={BUCKET}&{urlencode(query)}")
        check_equal(len(json.loads(page)["files"]), min(expected_count, 1000))


def run_quotas(timer: Timer, arguments: argparse.Namespace) -> None:
    """Far from its quota, a gateway reuses its sample of the usage. Near it, each upload waits."""
    Path("source").mkdir()
    for index in range(arguments.file_count):
        Path("source", str(index)).write_bytes(os.urandom(4096))
    large_body = os.urandom(100 * MIB)
    for name, quota in [("none", "none"), ("far", "1PB"), ("near", None)]:
        used_bytes = json.loads(timer.time_command(f"du {BUCKET} --json"))[0]["size"]
        timer.time_command(f"bucket quota {BUCKET} {quota or used_bytes + 400 * MIB}")
        for label, body, count in [("4 KiB", bytes(4096), 51), ("100 MiB", large_body, 3)]:
            keys = (f"{name}/{label}/{index}" for index in range(count))

            def upload_body(keys: Iterator[str] = keys, body: bytes = body) -> None:
                timer.s3.put_object(Bucket=BUCKET, Key=next(keys), Body=body)

            timer.time_call(f"S3 put_object {label}", upload_body, count)
        timer.time_command(f"put source s3://{BUCKET}/{name}/")
        timer.time_commands("status", f"bucket quota {BUCKET}", run_count=RUN_COUNT)

    def upload_beyond_quota() -> None:
        try:
            timer.s3.put_object(Bucket=BUCKET, Key="refused", Body=large_body)
        except ClientError as error:
            return check_equal(error.response["Error"]["Code"], "QuotaExceeded")
        raise ValueError("the upload was not refused")

    timer.time_command(f"bucket quota {BUCKET} 0")
    timer.time_call("S3 put_object 100 MiB, refused", upload_beyond_quota, RUN_COUNT)


def run_administration(timer: Timer, _: argparse.Namespace) -> None:
    directory = timer.cluster.directory
    key = json.loads(timer.time_command("key create --monitor --json"))["access_key"]
    timer.time_commands(
        "bench --duration 1s --object-count 1",
        *[f"key resume {key}", f"key revoke {key}"],
        *["cluster init --dir ca", "cluster issue --dir ca --site a node-a"],
        *["cluster set --scrub-interval 14d", "cluster rotate-tag-key"],
        *["integrity quarantine node-0", "integrity lift node-0"],
        *["cluster drain node-1 --wait", "cluster activate node-1"],
        *[f"dev {action} --dir {directory} node-2" for action in ["kill", "start", "destroy"]],
        *["cluster remove node-2 --wait", f"cluster revoke --dir {directory}/credentials node-2"],
        f"dev add --dir {directory} --site site-2",
        *[f"dev {action} --dir {directory}" for action in ["down", "up"]],
    )
    voters = timer.cluster.get_status()["raft_groups"][0]["voters"]
    timer.cluster.run_dev("destroy", *voters[: len(voters) // 2 + 1])
    timer.time_commands("cluster recover", "cluster recover --apply")


def run_standalone(timer: Timer, _: argparse.Namespace) -> None:
    timer.cluster.run_dev("kill", "--all")
    timer.time_commands("simulate", "demo")


WORKLOADS: dict[str, Callable[[Timer, argparse.Namespace], None]] = {
    "small": run_small,
    "large": run_large,
    "directory": run_directory,
    "waveforms": run_waveforms,
    "time_ranges": run_time_ranges,
    "quotas": run_quotas,
    "administration": run_administration,
    "standalone": run_standalone,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--large-size", type=int, default=20_000_000_000, metavar="BYTES")
    parser.add_argument("--waveform-size", type=int, default=1_000_000_000, metavar="BYTES")
    parser.add_argument("--file-count", type=int, default=2000, help="files in a directory")
    arguments = parser.parse_args()
    command_lines = []
    for name in arguments.workloads:
        print(f"median ms    max ms server CPU ms  == {name}")
        cache_size = "1GiB" if name == "waveforms" else "0"
        with (
            start_clast(f"--cache-size {cache_size}", str(Path(PROGRAM).resolve())) as cluster,
            tempfile.TemporaryDirectory(prefix="commands-") as directory,
            chdir(directory),
        ):
            timer = Timer(cluster)
            timer.time_command(f"bucket create {BUCKET}")
            WORKLOADS[name](timer, arguments)
            command_lines += timer.command_lines
    if set(arguments.workloads) == set(WORKLOADS):
        timed = {" ".join(line.split()[:count]) for line in command_lines for count in [1, 2]}
        check_equal(set(list_commands()) - timed, SERVER_COMMANDS)


if __name__ == "__main__":
    main()
