"""Exit status 0 of `get`, `put` and `verify` means the right bytes, and no other file changed."""

import json
import mmap
import os
import signal
import subprocess
from threading import Event

import pytest

from support.cluster import COMMAND_TIMEOUT_SECONDS
from support.proxy import start_proxied_command
from support.s3 import MIB, assert_bucket_is_empty, generate_bytes

MARKER = b"\xa5" * 64
MARKED_DATA = generate_bytes(MIB) + 4 * MARKER + generate_bytes(1000)


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--gateways", "1", node_count=9) as cluster:
        yield cluster


def write_files(directory, contents: dict[str, str]) -> None:
    for name, text in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


def list_keys(client, bucket: str) -> list[str]:
    return [entry["Key"] for entry in client.list_objects_v2(Bucket=bucket)["Contents"]]


def test_get_replaces_a_link_below_its_destination_and_not_the_target(cluster, bucket, tmp_path):
    write_files(tmp_path, {"day-5": "five", "day-6": "six"})
    (tmp_path / "current").symlink_to("day-5")
    cluster.get_report("put", tmp_path, f"s3://{bucket}/")
    # The link has the stored content only until its new target is restored.
    write_files(tmp_path, {"day-6": "five"})
    (tmp_path / "current").unlink()
    (tmp_path / "current").symlink_to("day-6")
    cluster.get_report("get", f"s3://{bucket}/", tmp_path, "--concurrency", "1")
    actual = {path.name: path.read_text() for path in tmp_path.iterdir()}
    assert actual == {"current": "five", "day-5": "five", "day-6": "six"}


def test_get_replaces_no_file_behind_a_directory_link(cluster, bucket, tmp_path):
    write_files(tmp_path, {"2025/day": "old", "2025/other": "other"})
    (tmp_path / "current").symlink_to("2025")
    cluster.get_report("put", tmp_path, f"s3://{bucket}/")
    assert cluster.get_report("get", f"s3://{bucket}/", tmp_path)["skipped_file_count"] == 4
    write_files(tmp_path, {"2026/day": "new"})
    (tmp_path / "current").unlink()
    (tmp_path / "current").symlink_to("2026")
    result = cluster.run_command("get", f"s3://{bucket}/", tmp_path)
    assert (tmp_path / "2026/day").read_text() == "new"
    assert result.returncode == 1
    assert "symbolic link" in result.stderr
    assert (tmp_path / "current/other").read_text() == "other"


def test_get_follows_a_named_link_and_keeps_the_mode(cluster, client, bucket, tmp_path):
    client.put_object(Bucket=bucket, Key="key", Body=b"stored")
    write_files(tmp_path, {"private": "local"})
    (tmp_path / "private").chmod(0o600)
    (tmp_path / "link").symlink_to("private")
    cluster.get_report("get", f"s3://{bucket}/key", tmp_path / "link")
    assert (tmp_path / "private").read_text() == "stored"
    assert (tmp_path / "private").stat().st_mode & 0o777 == 0o600


def test_get_creates_the_missing_target_of_a_named_link(cluster, client, bucket, tmp_path):
    client.put_object(Bucket=bucket, Key="key", Body=b"stored")
    (tmp_path / "link").symlink_to("target")
    cluster.get_report("get", f"s3://{bucket}/key", tmp_path / "link")
    assert (tmp_path / "link").is_symlink()
    assert (tmp_path / "target").read_text() == "stored"


def test_get_refuses_a_link_to_its_redirected_output(cluster, client, bucket, tmp_path):
    client.put_object(Bucket=bucket, Key="key", Body=b"stored")
    write_files(tmp_path, {"output": "earlier output"})
    (tmp_path / "link").symlink_to("/proc/self/fd/1")
    command = [cluster.binary, "get", f"s3://{bucket}/key", tmp_path / "link"]
    command += ["--cluster", cluster.directory / "cluster.json"]
    with (tmp_path / "output").open("a") as output:
        result = subprocess.run(command, stdout=output, timeout=COMMAND_TIMEOUT_SECONDS)
    assert (tmp_path / "output").read_text().startswith("earlier output")
    assert result.returncode == 1
    assert (tmp_path / "link").is_symlink()


def test_get_saves_no_bytes_that_changed_on_the_network(cluster, client, bucket, tmp_path):
    client.put_object(Bucket=bucket, Key="key", Body=MARKED_DATA)

    def corrupt_marker(data: bytes) -> bytes:
        return data.replace(MARKER, b"\xa4" + MARKER[1:])

    arguments = ["get", f"s3://{bucket}/key", tmp_path / "file"]
    with start_proxied_command(cluster, corrupt_marker, *arguments) as process:
        assert "content hash" in process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[1]
    assert (process.returncode, list(tmp_path.iterdir())) == (1, [])


@pytest.mark.parametrize(
    ("handler", "expected_names"), [(signal.SIG_DFL, []), (signal.SIG_IGN, ["file"])]
)
def test_hangup_leaves_no_partial_download(
    cluster, client, bucket, tmp_path, handler, expected_names
):
    client.put_object(Bucket=bucket, Key="key", Body=MARKED_DATA)
    is_paused, may_resume = Event(), Event()

    def pause_at_marker(data: bytes) -> bytes:
        if MARKER in data:
            is_paused.set()
            may_resume.wait(COMMAND_TIMEOUT_SECONDS)
        return data

    arguments = ["get", f"s3://{bucket}/key", tmp_path / "file"]
    with start_proxied_command(
        cluster, pause_at_marker, *arguments, hangup_handler=handler
    ) as process:
        assert is_paused.wait(COMMAND_TIMEOUT_SECONDS)
        process.send_signal(signal.SIGHUP)
        if handler == signal.SIG_IGN:
            may_resume.set()
        process.wait(COMMAND_TIMEOUT_SECONDS)
        may_resume.set()
    assert [path.name for path in tmp_path.iterdir()] == expected_names


def test_put_refuses_the_file_of_a_killed_download(cluster, client, bucket, tmp_path):
    unfinished = {".clast-a1B2c3": "partial", ".clast-qwerty": "x" * 8192}
    unfinished[".clast-asdfgh"] = "\0" * 16 * MIB + "last part"
    ordinary = {".clast-config": "notes", ".clast-ignore": "", ".clast-notes": "x" * 8192}
    ordinary[".clast-notes2.txt"] = "notes"
    write_files(tmp_path, unfinished | ordinary)
    result = cluster.run_command("put", tmp_path, f"s3://{bucket}/")
    assert result.returncode == 1
    assert result.stderr.count("unfinished download") == len(unfinished)
    assert list_keys(client, bucket) == sorted(ordinary)


def test_put_excludes_a_source_file_that_matches(cluster, client, bucket, tmp_path):
    write_files(tmp_path, {"day.mseed": "day", "day.partial": "partial"})
    for path in tmp_path.iterdir():
        cluster.get_report("put", path, f"s3://{bucket}/", "--exclude", "*.partial")
    assert list_keys(client, bucket) == ["day.mseed"]


def test_put_detects_a_change_that_keeps_the_modification_time(cluster, client, bucket, tmp_path):
    path = tmp_path / "mapped"
    with path.open("w+b") as file:
        file.truncate(128 * MIB)
        mapping = mmap.mmap(file.fileno(), 0)
    mapping[: 4 * len(MARKER)] = 4 * MARKER
    times = (path.stat().st_atime_ns, path.stat().st_mtime_ns)

    def change_file(data: bytes) -> bytes:
        if MARKER in data:
            mapping[0] = mapping[-1] = 1
            os.utime(path, ns=times)
        return data

    arguments = ["put", path, f"s3://{bucket}/key", "--concurrency", "1"]
    with mapping, start_proxied_command(cluster, change_file, *arguments) as process:
        assert "the file changed" in process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[1]
    assert_bucket_is_empty(client, bucket)


def test_exclusion_with_a_leading_dot_matches_only_at_the_top(cluster, client, bucket, tmp_path):
    write_files(tmp_path, {"tmp/scratch": "scratch", "station/tmp/day": "day"})
    cluster.get_report("put", tmp_path, f"s3://{bucket}/", "--exclude", "./tmp")
    assert list_keys(client, bucket) == ["station/tmp/day"]


def test_anchored_exclusion_matches_the_given_path_of_a_source_file(
    cluster, client, bucket, tmp_path, monkeypatch
):
    write_files(tmp_path, {"tmp": "scratch", "station/tmp": "day"})
    monkeypatch.chdir(tmp_path)
    client.put_object(Bucket=bucket, Key="other", Body=b"other")
    for index, path in enumerate(["station/tmp", "tmp", "./tmp"]):
        cluster.get_report("put", path, f"s3://{bucket}/{index}/", "--exclude", "./tmp")
    assert list_keys(client, bucket) == ["0/tmp", "other"]


def test_exclusion_with_a_directory_matches_the_given_path_of_a_source_file(
    cluster, client, bucket, tmp_path, monkeypatch
):
    write_files(tmp_path, {"2025/XX/day": "day"})
    monkeypatch.chdir(tmp_path)
    for index, pattern in enumerate(["2025/XX/*", "2025/XX/day", "*/XX/*", "2025/YY/*", "*XX*"]):
        cluster.get_report("put", "2025/XX/day", f"s3://{bucket}/{index}/", "--exclude", pattern)
    assert list_keys(client, bucket) == ["3/day", "4/day"]


def test_verify_fails_for_a_withdrawn_key(cluster, bucket, tmp_path):
    write_files(tmp_path, {"day": "day"})
    path, url = tmp_path / "day", f"s3://{bucket}/day"
    cluster.get_report("put", path, url)
    cluster.get_report("withdraw", url, "--reason", "mistake")
    result = cluster.run_command("verify", path, url, "--json")
    assert (result.returncode, json.loads(result.stdout)["readable"]) == (1, False)
    assert "is withdrawn" in result.stderr


def test_dry_run_fails_for_a_file_that_cannot_be_opened(cluster, bucket, tmp_path):
    write_files(tmp_path, {"day": "day"})
    (tmp_path / "day").chmod(0)
    # Root opens any file unless it lacks these capabilities.
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
    command = [*prefix, cluster.binary, "put", "--dry-run", "--json", tmp_path, f"s3://{bucket}/"]
    command += ["--cluster", cluster.directory / "cluster.json"]
    result = subprocess.run(command, stdout=subprocess.PIPE, timeout=COMMAND_TIMEOUT_SECONDS)
    assert [entry["state"] for entry in json.loads(result.stdout)] == ["failed"]


def test_salvage_lists_no_gap_while_the_gateway_is_cut_off(cluster, client, bucket, tmp_path):
    client.put_object(Bucket=bucket, Key="key", Body=b"intact")
    body = b"<Error><Code>ServiceUnavailable</Code><Message>no quorum</Message></Error>"
    refusal = b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: %d\r\n\r\n" % len(body) + body

    def refuse_reads(data: bytes) -> bytes:
        """Answer as a gateway that has only its cached manifest."""
        if data.startswith(b"HTTP/1.1 206") or b"application/xml" in data:
            return refusal
        return b"" if data == b"intact" or data.startswith(b"<?xml") else data

    arguments = ["get", "--salvage", "--json", f"s3://{bucket}/key", tmp_path / "file"]
    with start_proxied_command(cluster, refuse_reads, *arguments) as process:
        output, errors = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    assert "incomplete_files" not in json.loads(output)
    assert "does not reach the cluster" in errors
    assert not (tmp_path / "file").exists()
