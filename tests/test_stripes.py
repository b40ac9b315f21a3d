"""Every consumer of a file's bytes handles interleaved stripes, in the small profile."""

import os
import random
import signal
import subprocess

import pytest

from support.cluster import wait_until
from support.raw_http import SignedRequest, read_counter, receive_response
from support.records import (
    FILE_DATA,
    collect_new_records,
    corrupt_records,
    list_records,
    rebuild_catalog,
)
from support.s3 import MIB, NO_RETRIES, Upload, expect_error, generate_bytes, read_object
from support.waveforms import MIDNIGHT, Archive, generate_samples

CHUNK_SIZE = 256 << 10
STRIPE_SIZE = 8 * CHUNK_SIZE
FIRST_GROUP, ALL_SLOTS = range(3), range(9)


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    options = ["--cache-size", "0", "--repair-delay", "10m", "--site-outage-delay", "10m"]
    with start_small_cluster(*options) as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off", "--max-stripe-depth", "8")
        yield cluster


@pytest.fixture
def assert_content(cluster, bucket, tmp_path):
    """Compare a key with `expected`: whole, in random ranges, and by its content hash."""

    def compare_key(key: str, expected: bytes) -> None:
        client, rng = cluster.create_client(1, NO_RETRIES), random.Random(1)
        assert read_object(client, bucket, key) == expected
        for _ in range(8):
            start = rng.randrange(len(expected))
            end = start + rng.randint(1, 1 << rng.randrange(22))
            actual = read_object(client, bucket, key, Range=f"bytes={start}-{end - 1}")
            assert actual == expected[start:end]
        (tmp_path / "expected").write_bytes(expected)
        assert cluster.get_report("verify", tmp_path / "expected", f"s3://{bucket}/{key}")[
            "matches"
        ]

    return compare_key


def get_stat(cluster, bucket: str, key: str) -> dict:
    return cluster.get_report("stat", f"s3://{bucket}/{key}")


def list_depths(cluster, bucket: str, key: str) -> list[int]:
    return [stripe["depth"] for stripe in get_stat(cluster, bucket, key)["stripes"]]


def select_file_data(records):
    return {record for record in records if record.kind == FILE_DATA}


def copy_ranges(upload: Upload, source_key: str, ranges: list[tuple[int, int]]) -> list[dict]:
    source = {"Bucket": upload.identity["Bucket"], "Key": source_key}
    return [
        upload.copy_part(number, source, CopySourceRange=f"bytes={start}-{end - 1}")
        for number, (start, end) in enumerate(ranges, 1)
    ]


@pytest.mark.parametrize(
    ("size", "depths"),
    [
        (CHUNK_SIZE, [1]),
        (CHUNK_SIZE + 1, [2]),
        (STRIPE_SIZE, [8]),
        (2 * STRIPE_SIZE - 1, [16]),
        (2 * STRIPE_SIZE + 300_000, [8, 10]),
    ],
)
def test_last_stripe_absorbs_the_remainder(cluster, client, bucket, assert_content, size, depths):
    data = generate_bytes(size)
    client.put_object(Bucket=bucket, Key="key", Body=data)
    assert list_depths(cluster, bucket, "key") == depths
    assert_content("key", data)


def test_depth_setting_changes_neither_stored_files_nor_content_hashes(
    cluster, client, bucket, assert_content, request
):
    def set_depth(depth: int) -> None:
        report = cluster.get_report("cluster", "set", "--max-stripe-depth", str(depth))
        assert report["max_stripe_depth"] == depth

    request.addfinalizer(lambda: set_depth(8))
    data = generate_bytes(6 * CHUNK_SIZE + 77)
    with collect_new_records(cluster) as records:
        client.put_object(Bucket=bucket, Key="key", Body=data)
    original = get_stat(cluster, bucket, "key")
    for depth, expected in [(1, [1] * 7), (3, [3, 4])]:
        set_depth(depth)
        client.put_object(Bucket=bucket, Key=str(depth), Body=data)
        assert list_depths(cluster, bucket, str(depth)) == expected
        assert get_stat(cluster, bucket, str(depth))["content_hash"] == original["content_hash"]
        assert_content(str(depth), data)

    # A restoration keeps the geometry, so the copy finds the new chunks by their hashes.
    client.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/key")
    corrupt_records(cluster, [sorted(select_file_data(records))[3]], ALL_SLOTS)
    with expect_error(409, "ObjectAlreadyExists"):
        client.put_object(Bucket=bucket, Key="key", Body=data[::-1])
    client.put_object(Bucket=bucket, Key="key", Body=data)
    assert get_stat(cluster, bucket, "key")["stripes"] == original["stripes"]
    wait_until(
        lambda: not select_file_data(records) & list_records(cluster), "the stripe is released"
    )
    assert_content("key", data)
    assert read_object(client, bucket, "copy") == data


def test_parts_are_stripes_that_get_reassembles(cluster, client, bucket, assert_content, tmp_path):
    data, upload = generate_bytes(6 * MIB), Upload(client, bucket, "key")
    upload.complete(upload.upload_parts([data[: 5 * MIB + 1], data[5 * MIB + 1 :]]))
    assert list_depths(cluster, bucket, "key") == [8, 13, 4]
    client.put_object(Bucket=bucket, Key="key", Body=data)
    assert_content("key", data)
    cluster.get_report("get", f"s3://{bucket}/key", tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == data


@pytest.mark.parametrize(
    ("ranges", "written_chunk_count"),
    [
        ([(0, 5 * MIB + 1), (5 * MIB + 1, 7 * MIB)], 0),
        ([(7 * CHUNK_SIZE + 1, 7 * MIB)], 1),
        ([(MIB, 6 * MIB), (10, 20)], 4 + 8 + 1),
        ([(2 * MIB, 7 * MIB), (4 * MIB, 7 * MIB)], 0),
    ],
)
def test_part_copies_share_the_stripes_that_they_cover(
    cluster, client, bucket, assert_content, ranges, written_chunk_count
):
    data, upload = generate_bytes(7 * MIB), Upload(client, bucket, "copy")
    client.put_object(Bucket=bucket, Key="source", Body=data)
    with collect_new_records(cluster) as records:
        upload.complete(copy_ranges(upload, "source", ranges))
    assert len(select_file_data(records)) == written_chunk_count
    assert_content("copy", b"".join(data[start:end] for start, end in ranges))


def test_aborted_upload_releases_its_stripes_but_not_shared_ones(
    cluster, client, bucket, assert_content
):
    data, upload = generate_bytes(STRIPE_SIZE), Upload(client, bucket, "copy")
    with collect_new_records(cluster) as source_records:
        client.put_object(Bucket=bucket, Key="source", Body=data)
    with collect_new_records(cluster) as records:
        copy_ranges(upload, "source", [(5, MIB - 5)])
        upload.upload_part(2, data[::-1])
    assert len(records) == 8
    client.abort_multipart_upload(**upload.identity)
    wait_until(lambda: not records & list_records(cluster), "the uploaded part is released")
    assert source_records <= list_records(cluster)
    assert_content("source", data)


def test_time_queries_return_the_records_of_uploads_and_copies(cluster, client):
    archive = Archive(cluster, "10")
    channels = [
        b"".join(archive.pack_records(0, generate_samples(800_000, seed), f"S{seed}..HHZ"))
        for seed in range(3)
    ]
    data, boundary = b"".join(channels), 5 * MIB + 1
    assert len(data) > boundary
    client.put_object(Bucket=archive.bucket, Key="put", Body=data)
    upload = Upload(client, archive.bucket, "parts")
    upload.complete(upload.upload_parts([data[:boundary], data[boundary:]]))
    upload = Upload(client, archive.bucket, "copy")
    upload.complete(copy_ranges(upload, "put", [(0, boundary), (boundary, len(data))]))
    urls = [f"s3://{archive.bucket}/{key}" for key in ["put", "parts", "copy"]]
    for url in urls:
        archive.get_report("waveform", "exclude", url)
    for url in urls:
        archive.get_report("waveform", "include", url)
        assert archive.fetch_records() == data
        times = {"start": MIDNIGHT + 3000, "end": MIDNIGHT + 3600}
        window = archive.fetch_records(sta="S1", trim="false", **times)
        assert 0 < len(window) < len(channels[1]) // 10
        assert window in channels[1]
        archive.get_report("waveform", "exclude", url)


def test_exported_stripe_is_decoded_to_the_bytes_of_its_file(cluster, client, bucket, tmp_path):
    data, output_path = generate_bytes(2 * STRIPE_SIZE + 1001), tmp_path / "output"
    client.put_object(Bucket=bucket, Key="key", Body=data)
    export = ["fragment", "export", f"s3://{bucket}/key", "--output-dir", tmp_path]
    report = cluster.get_report(*export, "--stripe", "1")
    assert (report["stripe"]["file_offset"], len(report["files"])) == (STRIPE_SIZE, 9 * 9)

    def decode_files(paths: list[str]) -> int:
        command = [cluster.binary, "fragment", "decode", "--output", output_path, *paths]
        return subprocess.run(command).returncode

    assert decode_files(report["files"][:-9]) != 0
    assert not output_path.exists()
    paths = [path for index, path in enumerate(report["files"]) if index % 9 not in FIRST_GROUP]
    assert decode_files(paths) == 0
    assert output_path.read_bytes() == data[STRIPE_SIZE:]


@pytest.mark.parametrize("is_restarted", [True, False])
def test_stripes_of_a_killed_gateway_are_marked(cluster, client, bucket, object_url, is_restarted):
    data = generate_bytes(STRIPE_SIZE)
    client.put_object(Bucket=bucket, Key="before", Body=data)
    expected_bytes = read_counter(cluster, "written_bytes") + len(data)
    with collect_new_records(cluster) as records:
        connection = SignedRequest(cluster, "PUT", object_url).begin(2 * len(data), data)
        wait_until(
            lambda: read_counter(cluster, "written_bytes") >= expected_bytes, "a stripe is stored"
        )
    upload = Upload(client, bucket, "open")
    parts = upload.upload_parts([data])
    client.put_object(Bucket=bucket, Key="after", Body=data)
    cluster.run_dev_command("kill", "gateway-0")
    connection.close()

    def count_marked_bytes() -> int:
        url = f"{cluster.description['gateways'][1]['endpoint']}/clast-admin/v1/volumes"
        volumes = SignedRequest(cluster, "GET", url).send(b"").json()
        marks = [mark for volume in volumes for mark in volume["unreferenced"]]
        return sum(mark["end"] - mark["start"] for mark in marks)

    if not is_restarted:
        wait_until(count_marked_bytes, "the other gateway marks the stripe")
    cluster.run_dev_command("up")
    wait_until(count_marked_bytes, "the stripe is marked")
    # Each of the 8 records has 64 KiB and a header.
    assert count_marked_bytes() == 8 * (65_536 + 512)
    cluster.get_report("volume", "release-unreferenced", "--all")
    assert not records & list_records(cluster)
    upload.complete(parts)
    for key in ["before", "after", "open"]:
        assert read_object(client, bucket, key) == data


def test_catalog_recovery_restores_the_geometry(cluster, client, bucket, assert_content):
    data = generate_bytes(2 * STRIPE_SIZE + 5)
    client.put_object(Bucket=bucket, Key="key", Body=data)
    stripes = get_stat(cluster, bucket, "key")["stripes"]
    assert rebuild_catalog(cluster)["is_complete"]
    assert get_stat(cluster, bucket, "key")["stripes"] == stripes
    assert_content("key", data)


def test_upload_moves_its_stripes_away_from_a_paused_holder_without_reading_them(
    cluster, bucket, object_url, assert_content
):
    data = generate_bytes(2 * STRIPE_SIZE + 9)
    written_bytes = read_counter(cluster, "written_bytes")
    with collect_new_records(cluster) as records:
        connection = SignedRequest(cluster, "PUT", object_url).begin(len(data), data[:STRIPE_SIZE])
        wait_until(
            lambda: read_counter(cluster, "written_bytes") >= written_bytes + STRIPE_SIZE,
            "the first stripe is committed",
        )
    [volume] = {record.volume for record in select_file_data(records)}
    holder = cluster.get_report("volume", "show", str(volume))["slots"][0]["node"]
    [pid] = [node["pid"] for node in cluster.description["nodes"] if node["name"] == holder]
    fetched_symbol_count = read_counter(cluster, "read_fetched_symbols")
    os.kill(pid, signal.SIGSTOP)
    try:
        connection.send(data[STRIPE_SIZE:])
        assert receive_response(connection).status == 200
        assert read_counter(cluster, "read_fetched_symbols") == fetched_symbol_count
        assert volume not in get_stat(cluster, bucket, "key")["volumes"]
        assert list_depths(cluster, bucket, "key") == [8, 9]
        assert_content("key", data)
    finally:
        os.kill(pid, signal.SIGCONT)
