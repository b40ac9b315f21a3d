"""Grants, rotation, limits, export and import of access keys, and the end of an embargo."""

import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
import requests
from botocore.exceptions import ClientError

from support.cluster import wait_until
from support.records import recover_cluster
from support.s3 import MIB, expect_error, generate_bytes, read_object


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster(node_count=9) as cluster:
        yield cluster


def get_id(key: dict) -> str:
    return key["aws_access_key_id"]


def can_list(cluster, key: dict, bucket: str, gateway_index: int = 0) -> bool:
    try:
        cluster.create_client(gateway_index, **key).list_objects_v2(Bucket=bucket)
    except ClientError as error:
        if error.response["ResponseMetadata"]["HTTPStatusCode"] != 403:
            raise
        return False
    return True


def expect_refusal(cluster, message: str, *arguments) -> None:
    result = cluster.run_command(*arguments)
    assert result.returncode != 0
    assert message in result.stderr


def test_grants_change_without_a_new_secret(cluster, client, bucket):
    key = cluster.create_key("--read", bucket)
    new_buckets = [f"{bucket}-{index}" for index in range(4)]

    def create_and_grant(name: str) -> None:
        client.create_bucket(Bucket=name)
        cluster.get_report("key", "grant", get_id(key), "--read-write", name)

    with ThreadPoolExecutor() as pool:
        list(pool.map(create_and_grant, new_buckets))
    key_client = cluster.create_client(**key)
    for name in new_buckets:
        key_client.put_object(Bucket=name, Key="key", Body=b"")
    cluster.get_report("key", "grant", get_id(key), "--read", new_buckets[0], "--remove", bucket)
    with expect_error(403, "AccessDenied"):
        key_client.put_object(Bucket=new_buckets[0], Key="other", Body=b"")
    assert not can_list(cluster, key, bucket)
    wait_until(lambda: not can_list(cluster, key, bucket, 1), "the other gateway refuses the key")
    expect_refusal(cluster, "does not exist", "key", "grant", get_id(key), "--remove", "absent")
    administrator = cluster.description["access_key"]
    expect_refusal(cluster, "has no grants", "key", "grant", administrator, "--read", bucket)


def test_bucket_key_sees_only_the_sizes_of_its_buckets(cluster, client, bucket, tmp_path):
    client.create_bucket(Bucket="other")
    key = cluster.create_key("--read", bucket)

    def run_command(*arguments) -> subprocess.CompletedProcess:
        command = [cluster.binary, *arguments, "--json", "--endpoint", cluster.endpoint]
        environment = os.environ | {name.upper(): value for name, value in key.items()}
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    assert [row["bucket"] for row in json.loads(run_command("du").stdout)] == [bucket]
    for arguments in [
        ["du", "other"],
        ["usage"],
        ["key", "export", str(tmp_path / "keys.json")],
        ["key", "grant", get_id(key), "--read", "other"],
    ]:
        assert "AccessDenied" in run_command(*arguments).stderr


def test_rotation_overlaps_and_changes_apply_to_both_keys(cluster, bucket):
    first = cluster.create_key("--read", bucket)
    second = cluster.rotate_key(first)
    expect_refusal(cluster, f"replaced by {get_id(second)}", "key", "rotate", get_id(first))
    cluster.get_report("key", "grant", get_id(second), "--remove", bucket)
    assert not can_list(cluster, first, bucket)
    cluster.get_report("key", "grant", get_id(first), "--read", bucket)
    third = cluster.rotate_key(second, "--overlap", "0s")
    keys = [first, second, third]
    assert [can_list(cluster, key, bucket) for key in keys] == [True, False, True]
    reports = [row for row in cluster.get_report("key", "list") if row["identity"] == get_id(first)]
    assert [row["access_key"] for row in reports] == list(map(get_id, keys))
    assert reports[0]["expires_at"] == reports[1]["created_at"] + 7 * 86_400_000
    assert reports[2]["expires_at"] is None
    cluster.get_report("key", "revoke", get_id(third))
    expect_refusal(cluster, "revoked permanently", "key", "rotate", get_id(third))
    administrator = cluster.description["access_key"]
    expect_refusal(cluster, "last administrator", "key", "rotate", administrator, "--valid-for=1d")


def test_unusable_output_path_leaves_the_key_unchanged(cluster, bucket, tmp_path):
    key, path = cluster.create_key("--read", bucket), tmp_path / "key.toml"
    absent_path = tmp_path / "absent/key.toml"
    expect_refusal(cluster, str(absent_path), "key", "rotate", get_id(key), "--output", absent_path)
    expect_refusal(cluster, "no access key", "key", "rotate", "UNKNOWN", "--output", path)
    cluster.get_report("key", "rotate", get_id(key), "--output", path)
    assert "secret_key" in path.read_text()
    assert path.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize(
    ("change", "message"), [({"revoked": True}, "a revocation"), ({"revision": 1}, "a change")]
)
def test_export_keeps_a_change_that_the_cluster_lacks(cluster, bucket, tmp_path, change, message):
    key, path = cluster.create_key("--read", bucket), tmp_path / "keys.json"
    cluster.get_report("key", "export", path)
    export = json.loads(path.read_text())
    next(entry for entry in export["keys"] if entry["id"] == get_id(key)).update(change)
    path.write_text(json.dumps(export))
    expect_refusal(cluster, message, "key", "export", path)
    assert json.loads(path.read_text()) == export
    cluster.get_report("key", "revoke", get_id(key))
    cluster.get_report("key", "export", path)


def test_limit_is_shared_by_uploads_downloads_and_rotated_keys(cluster, client, bucket):
    data = generate_bytes(MIB)
    client.put_object(Bucket=bucket, Key="key", Body=data)
    key = cluster.create_key("--read-write", bucket)
    cluster.get_report("key", "limit", get_id(key), "--max-rate", "1MiB")
    clients = [cluster.create_client(**pair) for pair in [key, cluster.rotate_key(key)]]
    start_time = time.monotonic()
    with ThreadPoolExecutor() as pool:
        downloads = [pool.submit(read_object, reader, bucket, "key") for reader in clients]
        clients[1].put_object(Bucket=bucket, Key="upload", Body=data)
    # The first second's bytes are a burst. A busy machine cannot break a lower bound.
    assert time.monotonic() - start_time >= 2
    assert [download.result() for download in downloads] == [data, data]
    assert read_object(client, bucket, "upload") == data
    expect_refusal(cluster, "at least", "key", "limit", get_id(key), "--max-rate", "50")
    reports = cluster.get_report("key", "limit", get_id(key), "--max-rate", "0")
    assert [report["max_rate"] for report in reports] == [None, None]


def test_limit_is_shared_by_gateways(cluster, client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=bytes(MIB))
    key = cluster.create_key("--read", bucket)
    cluster.get_report("key", "limit", get_id(key), "--max-rate", "128KiB")
    readers = [cluster.create_client(index, **key) for index in range(2)]
    # This linearizable read gives the other gateway the limit.
    readers[1].list_buckets()
    start_time = time.monotonic()
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda reader: read_object(reader, bucket, "key"), readers))
    # Separate limits would take 7 s. A shared one takes 16 s, less bursts and the time to adapt.
    assert time.monotonic() - start_time >= 8.5


def test_bucket_becomes_public_at_its_time(cluster, client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    urls = [
        f"{gateway['endpoint']}/{path}"
        for gateway in cluster.description["gateways"]
        for path in [f"{bucket}/key", f"fdsnws/buckets/{bucket}/fdsnws/availability/1/extent"]
    ]
    command = ["bucket", "anonymous-read", bucket]
    assert not cluster.get_report(*command, "on", "--from", "2999-01-01")["anonymous_read"]
    assert "off until 2999-01-01T00:00:00Z" in cluster.run_command(*command).stdout
    assert [requests.get(url).status_code for url in urls] == [403] * 4
    expect_refusal(cluster, "to be on", *command, "off", "--from", "2999-01-01")

    end_time = int(time.time()) + 3
    cluster.get_report(*command, "on", "--from", f"{datetime.fromtimestamp(end_time, UTC):%FT%TZ}")
    wait_until(lambda: any(requests.get(url).ok for url in urls), "the embargo ends")
    assert time.time() >= end_time
    wait_until(lambda: all(requests.get(url).ok for url in urls), "each gateway serves the bucket")
    assert cluster.get_report(*command)["anonymous_read"]
    assert cluster.get_report(*command, "off") == {"bucket": bucket, "anonymous_read": False}


def recover_cluster_group(cluster) -> None:
    """Delete every replica of the `cluster` group, and recover it."""
    cluster.run_dev_command("kill", "--all")
    for path in cluster.directory.glob("data/*/raft/replicas/cluster*"):
        shutil.rmtree(path)
    recover_cluster(cluster, [node["name"] for node in cluster.description["nodes"]])
    cluster.run_dev_command("up")


def test_import_restores_keys_but_never_makes_one_usable(cluster, client, bucket, tmp_path):
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    rotated, revoked_before, revoked_after = (
        cluster.create_key("--read", bucket) for _ in range(3)
    )
    old_path, path = tmp_path / "old.json", tmp_path / "keys.json"
    cluster.get_report("key", "export", old_path)
    cluster.get_report("key", "limit", get_id(rotated), "--max-rate", "1MiB")
    successor = cluster.rotate_key(rotated, "--overlap", "0s")
    cluster.get_report("key", "revoke", get_id(revoked_before))
    cluster.get_report("cluster", "format", "--hold")
    key_reports = cluster.get_report("key", "list")
    assert cluster.get_report("key", "export", path)["key_count"] == len(key_reports)
    assert path.stat().st_mode & 0o777 == 0o600
    assert successor["aws_secret_access_key"] not in path.read_text()
    cluster.get_report("key", "revoke", get_id(revoked_after))
    keys = [rotated, successor, revoked_before, revoked_after]

    def import_keys(path) -> list[str | None]:
        rows = cluster.get_report("key", "import", path)["keys"]
        outcomes = {row["access_key"]: row["outcome"] for row in rows}
        return [outcomes.get(get_id(key)) for key in keys]

    assert import_keys(old_path) == ["unchanged", None, "revoked", "revoked"]

    recover_cluster_group(cluster)
    expect_refusal(cluster, "which the cluster lacks", "key", "export", path)
    modified = json.loads(path.read_text())
    modified["keys"] = [key | {"scope": "Admin"} for key in modified["keys"]]
    (tmp_path / "modified.json").write_text(json.dumps(modified))
    expect_refusal(cluster, "was modified", "key", "import", tmp_path / "modified.json")

    assert import_keys(old_path) == ["suspended", None, "suspended", "suspended"]
    assert import_keys(path) == ["suspended", "suspended", "revoked", "suspended"]
    assert "lacks every change after" in cluster.run_command("key", "import", old_path).stdout
    assert not any(can_list(cluster, key, bucket) for key in keys)
    cluster.get_report("key", "revoke", get_id(revoked_after))
    cluster.get_report("key", "resume", "--all")
    assert [can_list(cluster, key, bucket) for key in keys] == [False, True, False, False]
    assert read_object(cluster.create_client(1, **successor), bucket, "key") == b"data"
    for report in key_reports:
        report["revoked"] |= report["access_key"] == get_id(revoked_after)
    # The key from `admin_key_file` was the oldest, and the gateways have created it again.
    assert cluster.get_report("key", "list")[:-1] == key_reports[1:]
