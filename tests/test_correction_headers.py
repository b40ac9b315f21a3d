"""S3 reads and the Python package report corrections."""

import pickle
import warnings
from urllib.parse import unquote

import fsspec
import pytest
from botocore.exceptions import ClientError

from clastfs import ClastFileSystem, CorrectionWarning
from support.clients import get_storage_options
from support.cluster import wait_until
from support.s3 import NO_RETRIES, generate_bytes

CONTENTS = {key: generate_bytes(1000 + len(key)) for key in ["day", "day#2", "jour é\t+%20?3"]}
FIRST, SECOND, THIRD = CONTENTS


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster() as cluster:
        cluster.wait_for_latest_format()
        yield cluster


@pytest.fixture(autouse=True)
def store_versions(client, bucket):
    for key, content in CONTENTS.items():
        client.put_object(Bucket=bucket, Key=key, Body=content)


def get_status(client, bucket: str, key: str) -> tuple[bool, str | None] | None:
    """Return whether `key` is excluded and its successor, if GET and HEAD agree on them."""
    statuses = set()
    for operation in (client.head_object, client.get_object):
        response = operation(Bucket=bucket, Key=key, Range="bytes=0-9")
        if body := response.get("Body"):
            assert body.read() == CONTENTS[key][:10]
        headers = response["ResponseMetadata"]["HTTPHeaders"]
        successor = headers.get("x-clast-superseded-by")
        statuses.add((headers.get("x-clast-excluded") == "true", successor and unquote(successor)))
    return statuses.pop() if len(statuses) == 1 else None


def wait_for_status(client, bucket: str, key: str, expected: tuple[bool, str | None]) -> None:
    wait_until(lambda: get_status(client, bucket, key) == expected, f"{key} has {expected}")


def correct_key(cluster, bucket: str, action: str, key: str, *successor: str) -> None:
    cluster.get_report("waveform", action, *(f"s3://{bucket}/{name}" for name in [key, *successor]))
    expected = (action != "include", *(successor or [None]))
    for index in range(2):
        wait_for_status(cluster.create_client(index), bucket, key, expected)


def test_gateways_with_a_cached_manifest_report_each_correction(cluster, bucket, other_client):
    for index in range(2):
        assert get_status(cluster.create_client(index), bucket, FIRST) == (False, None)
    correct_key(cluster, bucket, "supersede", FIRST, THIRD)
    assert get_status(other_client, bucket, THIRD) == (False, None)
    etag = other_client.head_object(Bucket=bucket, Key=FIRST)["ETag"]
    with pytest.raises(ClientError, match="304") as raised:
        other_client.get_object(Bucket=bucket, Key=FIRST, IfNoneMatch=etag)
    assert "x-clast-superseded-by" in raised.value.response["ResponseMetadata"]["HTTPHeaders"]
    correct_key(cluster, bucket, "include", FIRST)
    correct_key(cluster, bucket, "exclude", FIRST)


def test_correction_that_a_background_task_completes_is_reported(cluster, bucket, other_client):
    assert get_status(other_client, bucket, FIRST) == (False, None)
    cluster.set_gateway_faults(["fail_publication"])
    try:
        assert cluster.run_command("waveform", "exclude", f"s3://{bucket}/{FIRST}").returncode
        assert get_status(other_client, bucket, FIRST) == (False, None)
    finally:
        cluster.set_gateway_faults([])
    wait_for_status(other_client, bucket, FIRST, (True, None))


def test_get_warns_of_a_successor(cluster, bucket, tmp_path):
    correct_key(cluster, bucket, "supersede", FIRST, SECOND)
    result = cluster.run_command("get", f"s3://{bucket}/{FIRST}", tmp_path / "file")
    assert result.stderr == f'warning: s3://{bucket}/day is superseded by the key "day#2"\n'
    assert (tmp_path / "file").read_bytes() == CONTENTS[FIRST]


def test_package_reads_the_last_successor(cluster, bucket, tmp_path):
    file_system, path = ClastFileSystem(**get_storage_options(cluster)), f"{bucket}/{FIRST}"
    assert len(file_system.ls(bucket)) == len(CONTENTS)
    open_file = file_system.open(path, cache_type="none")
    correct_key(cluster, bucket, "supersede", FIRST, SECOND)
    correct_key(cluster, bucket, "supersede", SECOND, THIRD)
    assert open_file.read() == CONTENTS[FIRST]

    def download_file() -> bytes:
        file_system.get(path, str(tmp_path / "file"))
        return (tmp_path / "file").read_bytes()

    def copy_file() -> bytes:
        file_system.copy(path, f"{bucket}/copy")
        return file_system.cat(f"{bucket}/copy")

    for read_file in [
        lambda: file_system.cat(path),
        lambda: file_system.cat_file(path, 0, 10**6),
        lambda: pickle.loads(pickle.dumps(file_system)).open(path).read(),
        download_file,
        copy_file,
    ]:
        with pytest.warns(CorrectionWarning, match="day is superseded, so .*jour"):
            assert read_file() == CONTENTS[THIRD]
    assert file_system.size(path) == len(CONTENTS[THIRD])
    assert file_system.resolve_path(path) == f"{bucket}/{THIRD}"

    exact = ClastFileSystem(follow_corrections=False, **get_storage_options(cluster))
    with pytest.warns(CorrectionWarning, match="day is superseded by .*day#2"):
        assert pickle.loads(pickle.dumps(exact)).cat(path) == CONTENTS[FIRST]


@pytest.mark.filterwarnings("ignore::clastfs.CorrectionWarning")
def test_globs_and_directories_have_a_corrected_file_once(cluster, bucket, tmp_path):
    options = get_storage_options(cluster)
    file_system = ClastFileSystem(**options)
    assert len(file_system.glob(f"{bucket}/day*")) == 2
    correct_key(cluster, bucket, "supersede", FIRST, SECOND)
    with fsspec.open_files(f"clast://{bucket}/day*", **options) as files:
        assert [file.read() for file in files] == [CONTENTS[SECOND]]
    assert file_system.glob(f"{bucket}/*#2") == [f"{bucket}/{SECOND}"]
    file_system.get(f"{bucket}/", str(tmp_path), recursive=True)
    actual = {path.name: path.read_bytes() for path in tmp_path.iterdir()}
    assert actual == {FIRST: CONTENTS[SECOND], THIRD: CONTENTS[THIRD]}
    assert len(ClastFileSystem(follow_corrections=False, **options).glob(f"{bucket}/day*")) == 2


@pytest.mark.filterwarnings("ignore::clastfs.CorrectionWarning")
def test_block_caches_never_mix_versions(cluster, bucket, tmp_path):
    file_system, path = ClastFileSystem(**get_storage_options(cluster)), f"{bucket}/{FIRST}"
    on_disk = fsspec.filesystem("blockcache", fs=file_system, cache_storage=str(tmp_path))
    with (
        on_disk.open(path, block_size=100) as disk_file,
        file_system.open(path, block_size=100, cache_type="blockcache") as memory_file,
    ):
        assert disk_file.read(10) == memory_file.read(10) == CONTENTS[FIRST][:10]
        correct_key(cluster, bucket, "supersede", FIRST, SECOND)
        assert file_system.resolve_path(path) == f"{bucket}/{SECOND}"
        assert memory_file.read() == CONTENTS[FIRST][10:]
        # The wrapper stores the exception of a range in place of its bytes, and fails on that.
        with pytest.raises((OSError, TypeError)):
            disk_file.read()
    with pytest.raises(OSError, match=r"could mix its versions; open .*day#2"):
        on_disk.open(path, block_size=100)
    with on_disk.open(file_system.resolve_path(path)) as file:
        assert file.read() == CONTENTS[SECOND]


def test_package_reports_an_excluded_or_withdrawn_successor(cluster, bucket):
    file_system, path = ClastFileSystem(**get_storage_options(cluster)), f"{bucket}/{FIRST}"
    with warnings.catch_warnings(action="error", category=CorrectionWarning):
        assert file_system.cat(path) == CONTENTS[FIRST]
    correct_key(cluster, bucket, "supersede", FIRST, SECOND)
    correct_key(cluster, bucket, "exclude", SECOND)
    with pytest.warns(CorrectionWarning) as records:
        assert file_system.cat(path) == CONTENTS[SECOND]
    assert any("day#2 is excluded" in str(record.message) for record in records)
    cluster.get_report("withdraw", f"s3://{bucket}/{SECOND}", "--reason", "test")
    with pytest.raises(PermissionError, match='withdrawn key "day#2"'):
        file_system.cat(path)


def test_status_is_loaded_after_a_restart_and_needs_no_quorum_afterwards(cluster, bucket):
    correct_key(cluster, bucket, "supersede", FIRST, SECOND)
    cluster.run_dev_command("kill", "gateway-1")
    cluster.run_dev_command("up")
    client = cluster.create_client(1, NO_RETRIES)
    assert get_status(client, bucket, FIRST) == (True, SECOND)
    cluster.run_dev_command("kill", *(node["name"] for node in cluster.description["nodes"]))
    try:
        assert get_status(client, bucket, FIRST) == (True, SECOND)
    finally:
        cluster.run_dev_command("up")
