"""Withdrawal, supersession and queries of a past time."""

import os
import shutil
import signal
import subprocess

import pytest
from botocore.exceptions import ClientError
from obspy import UTCDateTime

from support.cluster import COMMAND_TIMEOUT_SECONDS
from support.records import recover_cluster
from support.s3 import Upload, read_object
from support.waveforms import MIDNIGHT, Archive, generate_samples


def store_record(archive: Archive, key: str, seed: int) -> bytes:
    [record] = archive.pack_records(0, generate_samples(100, seed))
    archive.store_file(key, [record])
    return record


def assert_forbidden(operation, **arguments) -> None:
    with pytest.raises(ClientError) as error:
        operation(**arguments)
    assert error.value.response["ResponseMetadata"]["HTTPStatusCode"] == 403


def list_successors(archive: Archive) -> dict[str, str | None]:
    entries = archive.get_report("ls", f"s3://{archive.bucket}")
    return {entry["key"]: entry.get("superseded_by") for entry in entries}


def test_withdrawn_object_is_closed_on_every_gateway_until_that_is_undone(archive, tmp_path):
    cluster, bucket, url = archive.cluster, archive.bucket, f"s3://{archive.bucket}/secret/key"
    record, name = store_record(archive, "secret/key", 1), {"Bucket": bucket, "Key": "secret/key"}
    archive.store_file("unrelated", [b"text"])
    clients = [cluster.create_client(index) for index in [1, 0]]
    clients[0].create_bucket(Bucket=f"{bucket}-copies")
    clients[0].copy_object(Bucket=f"{bucket}-copies", Key="copy", CopySource=name)
    assert [read_object(client, bucket, "secret/key") for client in clients] == [record] * 2
    earlier_time = UTCDateTime()

    report = archive.get_report("withdraw", url, "--reason", "embargo")
    assert report["copies"] == [{"bucket": f"{bucket}-copies", "key": "copy"}]
    assert report["unconfirmed_gateways"] == []
    for client in clients:
        for operation in [client.get_object, client.head_object, client.get_object_tagging]:
            assert_forbidden(operation, **name)
        assert_forbidden(client.put_object, **name, Body=record)
        assert_forbidden(client.copy_object, Bucket=bucket, Key="copy", CopySource=name)
        upload = Upload(client, bucket, "parts")
        assert_forbidden(client.upload_part_copy, **upload.identity, PartNumber=1, CopySource=name)
        listing = client.list_objects_v2(Bucket=bucket, Delimiter="/", MaxKeys=1)
        assert (listing["Contents"][0]["Key"], listing["IsTruncated"]) == ("unrelated", False)
    export = archive.run_command("fragment", "export", url, "--chunk=0", "--output-dir", tmp_path)
    assert (export.returncode, list(tmp_path.iterdir())) == (1, [])
    assert archive.fetch_records() == archive.fetch_records(asof=earlier_time) == b""
    assert archive.query_availability().status_code == 204
    assert 'withdrawn because of "embargo"' in archive.run_command("stat", url).stdout

    archive.get_report("withdraw", url, "--undo")
    assert [read_object(client, bucket, "secret/key") for client in clients] == [record] * 2
    assert archive.fetch_records() == record
    assert list(list_successors(archive)) == ["secret/key", "unrelated"]
    corrections = archive.get_index_report("secret/key")["corrections"]
    assert [entry["action"] for entry in corrections] == [{"withdraw": "embargo"}, "reinstate"]
    assert {entry["access_key"] for entry in corrections} == {archive.credentials[0]}


def test_only_an_administrator_withdraws_and_only_a_writer_supersedes(archive):
    old, new = (f"s3://{archive.bucket}/{key}" for key in ["old", "new"])
    for seed, key in enumerate(["old", "new"]):
        store_record(archive, key, seed)

    def assert_denied(permission: str, *arguments: str) -> None:
        key = archive.get_report("key", "create", permission, archive.bucket)
        result = subprocess.run(
            [archive.cluster.binary, *arguments, "--endpoint", archive.cluster.endpoint],
            env={
                "AWS_ACCESS_KEY_ID": key["access_key"],
                "AWS_SECRET_ACCESS_KEY": key["secret_key"],
            },
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )
        assert "AccessDenied" in result.stderr

    assert_denied("--read", "waveform", "supersede", old, new)
    archive.get_report("withdraw", old, "--reason", "embargo")
    assert_denied("--read-write", "withdraw", old, "--undo")
    assert_denied("--read-write", "stat", old)


def test_past_answers_are_repeated_after_a_supersession(archive):
    old_url, new_url, text_url = (f"s3://{archive.bucket}/{key}" for key in ["old", "new", "text"])
    history = []

    def record_answers(expected: bytes) -> None:
        assert archive.fetch_records() == expected
        history.append((UTCDateTime(), expected, archive.query_availability("extent").text))

    record_answers(b"")
    old = store_record(archive, "old", 1)
    record_answers(old)
    new = archive.pack_records(0, generate_samples(1000, 2))
    archive.store_file("new", new)
    archive.get_report("waveform", "supersede", old_url, new_url)
    record_answers(b"".join(new))
    assert list_successors(archive) == {"new": None, "old": "new"}
    assert "old  (superseded by new)" in archive.run_command("ls", old_url).stdout
    assert 'superseded by "new"' in archive.run_command("stat", old_url).stdout
    archive.store_file("text", [b"text"])
    for successor, message in [
        (old_url, "itself excluded"),
        (new_url, "same key"),
        (text_url, "no miniSEED"),
        (f"{new_url}er", "NoSuchKey"),
        ("s3://other/new", "same bucket"),
    ]:
        assert message in archive.run_command("waveform", "supersede", new_url, successor).stderr
    archive.get_report("waveform", "include", old_url)
    archive.get_report("waveform", "exclude", new_url)
    record_answers(old)

    for time, records, extents in history:
        for station in ["STA", "*"]:
            assert archive.fetch_records(sta=station, asof=time) == records
        assert archive.query_availability("extent", asof=time).text == extents
    selector = (archive.network, "STA", "", "HHZ", MIDNIGHT, MIDNIGHT + 60)
    [trace] = archive.create_obspy_client().get_waveforms(*selector, asof=history[2][0])
    assert trace.stats.npts == 1000
    assert archive.query_records(asof=UTCDateTime() + 3600).status_code == 400


def test_put_stores_a_changed_file_under_a_derived_key(archive, tmp_path):
    path, url = tmp_path / "day", f"s3://{archive.bucket}/"
    for seed in [1, 1, 2, 2, 1]:
        [record] = archive.pack_records(0, generate_samples(100, seed))
        path.write_bytes(record)
        archive.get_report("put", "--supersede", tmp_path, url)
        assert archive.fetch_records() == record
    # A run that was interrupted after its upload.
    path.write_bytes(store_record(archive, "day#4", 3))
    archive.get_report("put", "--supersede", tmp_path, url)
    assert archive.fetch_records() == path.read_bytes()
    expected = {"day": "day#2", "day#2": "day#3", "day#3": "day#4", "day#4": None}
    assert list_successors(archive) == expected
    assert "write-once" in archive.run_command("put", tmp_path, url).stderr


def test_corrections_survive_a_paused_gateway_and_the_loss_of_each_group(start_small_cluster):
    with start_small_cluster(node_count=9) as cluster:
        archive = Archive(cluster, "XX", "archive")
        store_record(archive, "secret", 0)
        old = store_record(archive, "old", 1)
        earlier_time = UTCDateTime()
        new = store_record(archive, "new", 2)
        archive.get_report("waveform", "supersede", "s3://archive/old", "s3://archive/new")
        paused_pid = cluster.description["gateways"][1]["pid"]
        os.kill(paused_pid, signal.SIGSTOP)
        try:
            report = archive.get_report("withdraw", "s3://archive/secret", "--reason", "mistake")
        finally:
            os.kill(paused_pid, signal.SIGCONT)
        assert report["unconfirmed_gateways"] == ["gateway-1"]

        for lost_paths in ["raft/replicas/cluster*", "raft"]:
            cluster.run_dev_command("kill", "--all")
            for path in list(cluster.directory.glob(f"data/*/{lost_paths}")):
                shutil.rmtree(path)
            recover_cluster(cluster, [node["name"] for node in cluster.description["nodes"]])
            cluster.run_dev_command("up")
            for index in range(2):
                assert_forbidden(
                    cluster.create_client(index).get_object, Bucket="archive", Key="secret"
                )
            assert list_successors(archive) == {"new": None, "old": "new"}
            assert (archive.fetch_records(), archive.fetch_records(asof=earlier_time)) == (new, old)
