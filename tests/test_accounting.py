"""The access log, `clast usage`, `clast du` and the space in `clast status`."""

import csv
import json
import os
import signal
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
import requests
from botocore.config import Config

from support.cluster import wait_until
from support.monitoring import fetch_metrics
from support.records import rebuild_catalog
from support.s3 import MIB, Upload, expect_error, generate_bytes, read_object
from support.waveforms import Archive, generate_samples

COUNT_FIELDS = ["request_count", "read_bytes", "written_bytes"]
# The default period would make a test fail at the turn of a month.
ALL_DAYS = ["--from", "2020-01-01"]


@pytest.fixture(scope="module")
def log_path(tmp_path_factory):
    return tmp_path_factory.mktemp("log") / "access.log"


@pytest.fixture(scope="module")
def cluster(start_small_cluster, log_path):
    with start_small_cluster(node_count=9, CLAST_ACCESS_LOG=str(log_path)) as cluster:
        yield cluster


def wait_for_line(log_path, **fields) -> dict:
    """Return the only line of the log that has `fields`."""

    def find_lines() -> list[dict]:
        text = log_path.read_text("ascii") if log_path.exists() else ""
        lines = map(json.loads, text.split("\n")[:-1])
        return [line for line in lines if fields.items() <= line.items()]

    wait_until(lambda: find_lines() != [], f"the log has a line with {fields}")
    [line] = find_lines()
    return line


def get_usage(cluster, key: dict) -> dict:
    """Return the counts of `key` by bucket and network."""
    return {
        (row["bucket"], row["network"]): tuple(row[field] for field in COUNT_FIELDS)
        for row in cluster.get_report("usage", *ALL_DAYS)
        if row["access_key"] == key["aws_access_key_id"]
    }


def wait_for_usage(cluster, key: dict, expected: dict) -> None:
    def count_requests(usage: dict) -> int:
        return sum(counts[0] for counts in usage.values())

    wait_until(
        lambda: count_requests(get_usage(cluster, key)) >= count_requests(expected),
        "every gateway has committed its usage",
    )
    assert get_usage(cluster, key) == expected


def test_log_describes_a_request_without_its_signature(cluster, client, bucket, log_path):
    key = 'caf\u00e9 "x"\u2028\U0001f30b'
    client.put_object(Bucket=bucket, Key=key, Body=bytes(1000))
    signer = cluster.create_client(config=Config(signature_version="s3v4"))
    url = signer.generate_presigned_url("get_object", {"Bucket": bucket, "Key": key})
    user_agent = '"}\t\u009b31m'
    headers = {"Range": b"bytes=0-99", "User-Agent": user_agent.encode()}
    response = requests.get(url, headers=headers)
    line = wait_for_line(log_path, request_id=response.headers["x-amz-request-id"])
    expected = {
        "client": "127.0.0.1",
        "user_agent": user_agent,
        "access_key": cluster.description["access_key"],
        "service": "s3",
        "operation": "GetObject",
        "bucket": bucket,
        "key": key,
        "range": "bytes=0-99",
        "status": 206,
        "sent_bytes": 100,
        "is_complete": True,
    }
    assert {name: line[name] for name in expected} == expected
    assert 0 < line["authentication_us"] <= line["headers_us"] <= line["total_us"]
    assert wait_for_line(log_path, bucket=bucket, operation="PutObject")["written_bytes"] == 1000
    requests.get(url, headers={"If-None-Match": response.headers["ETag"]})
    assert wait_for_line(log_path, bucket=bucket, status=304)["is_complete"]
    for secret in [url.rpartition("X-Amz-Signature=")[2], cluster.description["secret_key"]]:
        assert secret not in log_path.read_text()


def test_refused_request_is_logged_after_a_rotation_but_not_counted(cluster, log_path):
    log_path.rename(log_path.with_suffix(".1"))
    with requests.Session() as session:
        signer = cluster.create_client(config=Config(signature_version="s3v4"))
        assert session.get(signer.generate_presigned_url("list_buckets")).status_code == 200
        session.get(f"{cluster.endpoint}/absent-bucket/key")
    line = wait_for_line(log_path, bucket="absent-bucket")
    assert (line["status"], line["error"], line["access_key"]) == (403, "AccessDenied", None)
    assert all(row["bucket"] != "absent-bucket" for row in cluster.get_report("usage", *ALL_DAYS))


def test_aborted_download_counts_only_the_bytes_that_were_sent(cluster, client, bucket, log_path):
    client.put_object(Bucket=bucket, Key="key", Body=bytes(8 * MIB))
    key = cluster.create_key("--read", bucket)
    cluster.get_report("key", "limit", key["aws_access_key_id"], "--max-rate", "64KiB")
    body = cluster.create_client(**key).get_object(Bucket=bucket, Key="key")["Body"]
    body.read(100_000)
    body.close()
    line = wait_for_line(log_path, bucket=bucket, operation="GetObject")
    assert not line["is_complete"]
    assert 100_000 <= line["sent_bytes"] < 8 * MIB
    wait_for_usage(cluster, key, {(bucket, None): (1, line["sent_bytes"], 0)})


def test_usage_sums_gateways_restarts_and_rotated_keys(cluster, bucket):
    key = cluster.create_key("--read-write", bucket)
    cluster.create_client(0, **key).put_object(Bucket=bucket, Key="key", Body=bytes(5000))
    read_object(cluster.create_client(1, **key), bucket, "key")
    pid = cluster.description["gateways"][1]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{pid}/exe").exists(), "the gateway has exited")
    cluster.run_dev_command("up")
    successor = cluster.rotate_key(key)
    for index in range(2):
        client = cluster.create_client(index, **successor)
        read_object(client, bucket, "key", Range="bytes=0-9")
        client.head_object(Bucket=bucket, Key="key")
        client.list_objects_v2(Bucket=bucket)
        with expect_error(409, "ObjectAlreadyExists"):
            client.put_object(Bucket=bucket, Key="key", Body=b"other")
    wait_for_usage(cluster, key, {(bucket, None): (8, 5020, 5000)})


def test_usage_divides_a_query_by_bucket_and_network(cluster, log_path):
    first, second = Archive(cluster, "10"), Archive(cluster, "11")
    # The answer is too long to be buffered whole.
    long_records = first.pack_records(0, generate_samples(2_000_000))
    other_records = first.pack_records(0, generate_samples(1000), codes="STB..HHZ")
    second_records = second.pack_records(0, generate_samples(3000))
    first.store_file("long", long_records)
    second.store_file("mixed", other_records + second_records)
    second.store_file("duplicate", second_records)
    key = cluster.create_key("--read", f"{first.bucket},{second.bucket}")
    credentials = tuple(key.values())
    response = first.query_records(credentials, net="10,11")
    assert first.query_records(credentials, net="XX").status_code == 204
    sizes = {
        (first.bucket, "10"): sum(map(len, long_records)),
        (second.bucket, "10"): sum(map(len, other_records)),
        (second.bucket, "11"): sum(map(len, second_records)),
    }
    assert len(response.content) == sum(sizes.values())
    line = wait_for_line(log_path, request_id=response.headers["x-amz-request-id"])
    assert (line["service"], line["access_key"], line["is_complete"]) == (
        "fdsn",
        credentials[0],
        True,
    )
    assert {(row["bucket"], row["network"]): row["read_bytes"] for row in line["networks"]} == sizes
    expected = {source: (1, size, 0) for source, size in sizes.items()}
    wait_for_usage(cluster, key, expected | {(None, ""): (1, 0, 0)})


def test_anonymous_reads_are_counted_without_a_key(cluster, client, bucket, object_url):
    client.put_object(Bucket=bucket, Key="key", Body=bytes(70))
    cluster.get_report("bucket", "anonymous-read", bucket, "on")
    requests.get(object_url)
    wait_for_usage(cluster, {"aws_access_key_id": None}, {(bucket, None): (1, 70, 0)})


def test_usage_has_a_period_and_prints_descriptions_as_text(cluster, bucket):
    start = datetime.now(UTC).date()
    key = cluster.create_key("--read", bucket, "--description", '=SUM(1,"2")\n\x1b[2J')
    cluster.create_client(**key).head_bucket(Bucket=bucket)
    wait_for_usage(cluster, key, {(bucket, None): (1, 0, 0)})
    rows = csv.DictReader(cluster.run_command("usage", "--csv", *ALL_DAYS).stdout.splitlines())
    [row] = [row for row in rows if row["access_key"] == key["aws_access_key_id"]]
    escaped = r'=SUM(1,"2")\n\u{1b}[2J'
    assert (row["description"], row["bucket"], row["request_count"]) == (f"'{escaped}", bucket, "1")
    assert escaped in cluster.run_command("usage").stdout or datetime.now(UTC).month != start.month
    assert cluster.get_report("usage", "--to", str(start - timedelta(2))) == []
    assert (
        cluster.get_report("usage", "--from", str(start + timedelta(2)), "--to", "2999-01-01") == []
    )
    assert "YYYY-MM-DD" in cluster.run_command("usage", "--from", "2027-02-30").stderr
    assert "is later than" in cluster.run_command("usage", "--from", "2999-01-01").stderr


def test_status_has_space_and_growth(cluster, client, bucket):
    def get_space() -> dict:
        return cluster.get_report("status")["space"]

    wait_until(lambda: get_space()["growth_bytes_per_day"] is not None, "a sample exists")
    before = get_space()
    client.put_object(Bucket=bucket, Key="key", Body=generate_bytes(MIB))
    after = get_space()
    added_bytes = after["stored_bytes"] - before["stored_bytes"]
    # The small profile stores 9 fragments for 4 symbols.
    assert 9 / 4 * MIB < added_bytes < 3 * MIB
    assert after["growth_bytes_per_day"] == before["growth_bytes_per_day"] + added_bytes
    assert after["days_until_full"] == after["available_bytes"] // after["growth_bytes_per_day"]
    assert 0 < after["used_bytes"] < after["capacity_bytes"] - after["available_bytes"]
    assert " a day, full in " in cluster.run_command("status").stdout


def test_du_counts_each_object_once_and_survives_a_catalog_recovery(cluster, client, bucket):
    for _ in range(2):
        client.put_object(Bucket=bucket, Key="key", Body=bytes(1000))
    client.copy_object(Bucket=bucket, Key="copy", CopySource={"Bucket": bucket, "Key": "key"})
    upload = Upload(client, bucket, "multipart")
    upload.complete(upload.upload_parts([bytes(30)]))
    Upload(client, bucket, "open").upload_part(1, bytes(4))
    expected = {"bucket": bucket, "object_count": 3, "size": 2030, "is_complete": True}
    expected |= {"unfinished_size": 0, "quota": None}
    assert cluster.get_report("du", f"s3://{bucket}") == [expected | {"unfinished_size": 4}]
    assert "NoSuchBucket" in cluster.run_command("du", "s3://absent").stderr
    rebuild_catalog(cluster)
    assert expected in cluster.get_report("du")


def test_blocked_log_drops_lines_instead_of_delaying_requests(cluster, log_path):
    log_path.unlink(missing_ok=True)
    os.mkfifo(log_path)
    session = requests.Session()
    session.headers["User-Agent"] = "\u00e9".encode() * 500

    def has_dropped_lines() -> bool:
        for _ in range(200):
            assert session.get(f"{cluster.endpoint}/fdsnws/dataselect/1/version", timeout=60).ok
        return fetch_metrics(cluster)["clast_access_log_dropped_lines_total"] > 0

    try:
        wait_until(has_dropped_lines, "a buffer of the log is full")
    finally:
        reader = os.open(log_path, os.O_RDONLY | os.O_NONBLOCK)
        log_path.unlink()
        os.close(reader)
    wait_until(log_path.exists, "the gateway writes a new log")
