"""Withdrawal, supersession and queries of a past time."""

import itertools
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from botocore.exceptions import ClientError
from obspy import UTCDateTime

from support.cluster import COMMAND_TIMEOUT_SECONDS, wait_until
from support.raw_http import get_report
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


def test_query_that_overlaps_a_supersession_serves_a_version_of_each_file(
    waveform_cluster, tmp_path
):
    # The name of the bucket fixes the shard of each key.
    cluster, archive = waveform_cluster, Archive(waveform_cluster, "XX", "overlap")
    stations, seeds = [f"S{index}" for index in range(12)], itertools.count()
    # Only the first of these is batched.
    selections = [",".join(stations), "*"]

    def store_versions() -> list[bytes]:
        for station in stations:
            samples = generate_samples(100, next(seeds))
            [record] = archive.pack_records(0, samples, f"{station}..HHZ")
            (tmp_path / station).write_bytes(record)
        archive.get_report("put", "--supersede", tmp_path, "s3://overlap/")
        return [(tmp_path / station).read_bytes() for station in stations]

    def check_delayed_query() -> bool:
        """Return false if the shards have one leader, or the query is refused."""
        leaders = [group["leader"] for group in cluster.get_report("status")["raft_groups"][1:]]
        if None in leaders or leaders[0] == leaders[1]:
            return False
        old_records = store_versions()
        rule = {"senders": ["gateway-1"], "is_blocked": True}
        with ThreadPoolExecutor() as executor:
            cluster.set_faults(leaders[0], {"network": [rule]})
            try:
                queries = [
                    executor.submit(archive.query_records, sta=codes) for codes in selections
                ]
                new_records = store_versions()
            finally:
                cluster.set_faults(leaders[0], {})
        responses = [query.result() for query in queries]
        if any(response.status_code == 503 for response in responses):
            return False
        for response in responses:
            for station, old, new in zip(stations, old_records, new_records, strict=True):
                assert old in response.content or new in response.content, station
        assert len(archive.fetch_records()) == len(b"".join(new_records))
        return True

    wait_until(check_delayed_query, "a query is answered after a delay of one shard")


def test_successors_omit_withdrawn_keys(archive):
    url = f"s3://{archive.bucket}"
    for seed, key in enumerate("abc"):
        store_record(archive, key, seed)
    for old, new in itertools.pairwise("abc"):
        archive.get_report("waveform", "supersede", f"{url}/{old}", f"{url}/{new}")
    archive.get_report("withdraw", f"{url}/a", "--reason", "mistake")
    resource = f"supersession?bucket={archive.bucket}&first=a&last=z"
    assert get_report(archive.cluster, resource) == {"b": "c"}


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


def test_metadata_backup_that_lacks_only_a_withdrawal_is_detected(start_small_cluster, tmp_path):
    with start_small_cluster(node_count=9) as cluster:
        archive = Archive(cluster, "XX", "archive")
        store_record(archive, "secret", 0)
        nodes = cluster.description["nodes"]
        stores = {node["name"]: Path(node["data_directory"]) / "raft" for node in nodes}
        # A restart would begin a write epoch, which is a proof of its own.
        try:
            for node in nodes:
                os.kill(node["pid"], signal.SIGSTOP)
            for name, store in stores.items():
                shutil.copytree(store, tmp_path / name, ignore=shutil.ignore_patterns("ballast"))
        finally:
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)
        archive.get_report("withdraw", "s3://archive/secret", "--reason", "mistake")

        cluster.run_dev_command("kill", "--all")
        for name, store in stores.items():
            shutil.rmtree(store)
            shutil.move(tmp_path / name, store)
        cluster.run_dev_command("start", *stores, "gateway-0")

        def has_lost_history() -> bool:
            return "lost_history" in cluster.run_command("status", "--json").stdout

        wait_until(has_lost_history, "the gateway finds the withdrawal in a volume")
        cluster.run_dev_command("kill", "--all")
        recover_cluster(cluster, list(stores))
        cluster.run_dev_command("up")
        assert_forbidden(cluster.create_client().get_object, Bucket="archive", Key="secret")
