"""Every acknowledgement means P1, and uploading the original bytes restores a key.

The small profile has three groups of three slots. It survives the loss of one group, not of two.
"""

import itertools
from contextlib import contextmanager

import pytest

from support.cluster import wait_until
from support.processes import read_log
from support.raw_http import read_counter
from support.records import (
    ATTACHMENT,
    MANIFEST_COPY,
    collect_new_records,
    corrupt_records,
    list_records,
    rebuild_catalog,
)
from support.s3 import MIB, NO_RETRIES, Upload, expect_error, generate_bytes, read_object
from support.waveforms import Archive, generate_samples

# No read of a healthy file touches the last group, so its corruption stays undetected.
FIRST_GROUP, LAST_GROUP, ALL_SLOTS = range(3), range(6, 9), range(9)
NETWORK_NUMBERS = itertools.count(10)


@contextmanager
def start_cluster(start_small_cluster):
    options = ["--cache-size", "0", "--repair-delay", "10m", "--site-outage-delay", "10m"]
    with start_small_cluster(*options) as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        yield cluster


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_cluster(start_small_cluster) as cluster:
        yield cluster


@pytest.fixture
def idle_cluster(start_small_cluster):
    """A cluster in which no repair or rewrite of another test adds records."""
    with start_cluster(start_small_cluster) as cluster:
        yield cluster


@pytest.fixture
def archive(cluster):
    return Archive(cluster, str(next(NETWORK_NUMBERS)))


@pytest.fixture
def data():
    """Bytes that no other test has, because a lost chunk can be read from any restored key."""
    return generate_bytes(MIB // 2, seed=next(NETWORK_NUMBERS))


def select_content(records):
    return {record for record in records if record.kind != MANIFEST_COPY}


def test_upload_restores_an_unreadable_key_and_its_copy(cluster, client, archive):
    bucket, reader = archive.bucket, cluster.create_client(1, NO_RETRIES)
    # With this many channels, the time index is too long to be inline.
    channels = [
        b"".join(archive.pack_records(0, generate_samples(12_000, seed), f"S{seed}..HHZ"))
        for seed in range(200)
    ]
    data = b"".join(channels)
    assert len(data) > 5 * MIB + 1
    with collect_new_records(cluster) as records:
        upload = Upload(client, bucket, "key", Metadata={"origin": "first"})
        parts = upload.upload_parts([data[: 5 * MIB + 1], data[5 * MIB + 1 :]])
        etag = upload.complete(parts)["ETag"]
    assert ATTACHMENT in {record.kind for record in records}
    client.copy_object(Bucket=bucket, Key="copy", CopySource={"Bucket": bucket, "Key": "key"})
    archive.get_report("waveform", "exclude", f"s3://{bucket}/copy")

    def assert_readable():
        assert archive.fetch_records(sta="S99") == channels[99]
        assert read_object(reader, bucket, "key") == read_object(reader, bucket, "copy") == data
        head = reader.head_object(Bucket=bucket, Key="key")
        assert (head["ETag"], head["Metadata"]) == (etag, {"origin": "first"})

    corrupt_records(cluster, select_content(records), ALL_SLOTS)
    # This also puts the first revision into the manifest cache of the second gateway.
    with expect_error(503, "ServiceUnavailable"):
        read_object(reader, bucket, "key")
    with expect_error(409, "ObjectAlreadyExists"):
        client.put_object(Bucket=bucket, Key="key", Body=b"other")
    assert client.put_object(Bucket=bucket, Key="key", Body=data)["ETag"] == etag
    assert_readable()

    wait_until(
        lambda: not select_content(records) & list_records(cluster), "the lost chunks are released"
    )
    assert_readable()
    assert rebuild_catalog(cluster)["is_complete"]
    assert_readable()
    archive.get_report("waveform", "include", f"s3://{bucket}/copy")
    archive.get_report("waveform", "exclude", f"s3://{bucket}/key")
    assert_readable()


def test_failed_restoration_of_a_copy_is_repeated(cluster, client, archive):
    """The index of the multipart upload differs from its replacement, so only this rebuilds it."""
    bucket, samples = archive.bucket, generate_samples(1000)
    channels = [b"".join(archive.pack_records(0, samples, f"S{i}..HHZ")) for i in range(200)]
    data = b"".join(channels)
    parts = [data[:1000].rjust(5 * MIB, b"x"), data[1000:]]
    with collect_new_records(cluster) as records:
        upload = Upload(client, bucket, "key")
        upload.complete(upload.upload_parts(parts))
    client.copy_object(Bucket=bucket, Key="copy", CopySource={"Bucket": bucket, "Key": "key"})
    corrupt_records(cluster, {each for each in records if each.kind == ATTACHMENT}, ALL_SLOTS)
    cluster.set_gateway_faults(["fail_copy_restoration"])
    try:
        client.put_object(Bucket=bucket, Key="key", Body=b"".join(parts))
        wait_until(
            lambda: any("fail_copy_rest" in read_log(cluster, f"gateway-{i}") for i in range(2)),
            "the restoration of the copy has failed",
        )
        assert archive.query_records(sta="S99").status_code == 503
    finally:
        cluster.set_gateway_faults([])
    wait_until(lambda: archive.query_records(sta="S99").content == channels[99], "a new index")


def test_repeated_write_replaces_a_lost_manifest_copy(cluster, client, bucket, data):
    with collect_new_records(cluster) as records:
        client.put_object(Bucket=bucket, Key="key", Body=data)
    corrupt_records(cluster, records - select_content(records), LAST_GROUP)
    with collect_new_records(cluster) as new_records:
        client.put_object(Bucket=bucket, Key="key", Body=data)
    assert new_records - select_content(new_records)


def test_put_restores_only_the_degraded_files_of_a_batch(cluster, client, bucket, tmp_path):
    records = []
    for index in range(12):
        data = generate_bytes(1000, seed=index)
        (tmp_path / str(index)).write_bytes(data)
        with collect_new_records(cluster) as new_records:
            client.put_object(Bucket=bucket, Key=str(index), Body=data)
        records.append(new_records)
        # This leaves a released range between the files.
        with collect_new_records(cluster) as released_records:
            client.put_object(Bucket=bucket, Key=str(index), Body=data)
    wait_until(lambda: not released_records & list_records(cluster), "the ranges are released")
    (tmp_path / "new").write_bytes(b"new")
    corrupt_records(cluster, select_content(records[3]), LAST_GROUP)
    corrupt_records(cluster, records[7] - select_content(records[7]), LAST_GROUP)
    for expected in [[1, 2, 10], [0, 0, 13]]:
        report = cluster.get_report("put", tmp_path, f"s3://{bucket}/")
        outcomes = ["transferred", "restored", "skipped"]
        assert [report[f"{outcome}_file_count"] for outcome in outcomes] == expected


@pytest.mark.parametrize("method", ["command", "PutObject"])
def test_restoration_writes_a_file_once(cluster, client, bucket, data, tmp_path, method):
    path, url = tmp_path / "file", f"s3://{bucket}/key"
    path.write_bytes(data)
    with collect_new_records(cluster) as records:
        client.put_object(Bucket=bucket, Key="key", Body=data)
    corrupt_records(cluster, select_content(records), LAST_GROUP)
    initial_bytes = read_counter(cluster, "written_bytes")
    if method == "command":
        assert cluster.get_report("put", path, url)["restored_file_count"] == 1
    else:
        client.put_object(Bucket=bucket, Key="key", Body=data)
    assert len(data) < read_counter(cluster, "written_bytes") - initial_bytes < 1.1 * len(data)
    wait_until(
        lambda: not select_content(records) & list_records(cluster), "the old chunks are released"
    )
    assert cluster.get_report("verify", path, url)["durable"]
    assert read_object(client, bucket, "key") == data


def test_repeated_write_of_a_healthy_key_leaves_no_record(cluster, client, bucket, data):
    client.put_object(Bucket=bucket, Key="key", Body=data)
    records = list_records(cluster)
    client.put_object(Bucket=bucket, Key="key", Body=data)
    upload = Upload(client, bucket, "key")
    parts = upload.upload_parts([data])
    for _ in range(2):
        upload.complete(parts)
    wait_until(lambda: list_records(cluster) <= records, "the new records are released")


@pytest.mark.parametrize(
    "operation",
    ["put", "completion", "long part completion", "repeated completion", "copy", "part copy"],
)
def test_acknowledgement_after_undetected_corruption(cluster, client, bucket, data, operation):
    if operation == "long part completion":
        data = generate_bytes(2 * MIB)
    upload, source = Upload(client, bucket, "key"), {"Bucket": bucket, "Key": "source"}
    with collect_new_records(cluster) as records:
        client.put_object(**source, Body=data)
        parts = upload.upload_parts([data])
        if operation in ["put", "repeated completion"]:
            upload.complete(parts)
    corrupt_records(cluster, select_content(records), LAST_GROUP)
    with collect_new_records(cluster) as new_records:
        match operation:
            case "put":
                client.put_object(Bucket=bucket, Key="key", Body=data)
            case "copy":
                client.copy_object(Bucket=bucket, Key="key", CopySource=source)
            case "part copy":
                parts = [upload.copy_part(1, source)]
            case _:
                upload.complete(parts)
    corrupt_records(cluster, select_content(records | new_records), FIRST_GROUP)
    if operation == "part copy":
        upload.complete(parts)
    assert read_object(cluster.create_client(1, NO_RETRIES), bucket, "key") == data


def test_put_and_verify_commands_check_the_stored_file(idle_cluster, data, tmp_path):
    cluster, archive = idle_cluster, Archive(idle_cluster, str(next(NETWORK_NUMBERS)))
    path, url = tmp_path / "key", f"s3://{archive.bucket}/key"
    path.write_bytes(data)
    with collect_new_records(cluster) as records:
        archive.get_report("put", path, url)
    assert archive.get_report("put", path, url)["skipped_file_count"] == 1
    corrupt_records(cluster, [max(select_content(records))], ALL_SLOTS)
    result = archive.run_command("verify", path, url)
    assert result.returncode != 0
    assert "is unreadable" in result.stderr
    result = archive.run_command("verify", tmp_path, f"s3://{archive.bucket}/")
    assert result.returncode != 0
    assert result.stdout.startswith(f"unreadable  {url}: ")
    assert archive.get_report("put", path, url)["transferred_file_count"] == 1
    report = archive.get_report("verify", path, url)
    assert (report["matches"], report["readable"], report["durable"]) == (True, True, True)


def test_repeated_write_avoids_a_holder_that_has_just_stopped(cluster, client, bucket, data):
    def list_holders() -> list[str]:
        volume_ids = cluster.get_report("stat", f"s3://{bucket}/key")["volumes"]
        volumes = [cluster.get_report("volume", "show", str(volume_id)) for volume_id in volume_ids]
        return [slot["node"] for volume in volumes for slot in volume["slots"]]

    client.put_object(Bucket=bucket, Key="key", Body=data)
    holder = list_holders()[0]
    cluster.run_dev_command("kill", holder)
    cluster.create_client(1).put_object(Bucket=bucket, Key="key", Body=data)
    assert holder not in list_holders()
    assert read_object(client, bucket, "key") == data
    cluster.run_dev_command("start", holder)
