"""/fdsnws/ serves only marked buckets, and each bucket has a base URL of its own."""

import shutil
import subprocess

import numpy as np
import pytest
import requests
from obspy.clients.fdsn import Client

from support.cluster import COMMAND_TIMEOUT_SECONDS, wait_until
from support.s3 import expect_error, read_object
from support.waveforms import ALL_TIMES, MIDNIGHT, Archive, generate_samples

CONSTANT_SAMPLES = np.full(100, 7, dtype=np.int32)


def query_shared_url(archive, resource="dataselect/1/queryauth") -> requests.Response:
    """Query the network of `archive` at /fdsnws/ of the second gateway."""
    return requests.get(
        f"{archive.cluster.description['gateways'][1]['endpoint']}/fdsnws/{resource}",
        params={"net": archive.network} | ALL_TIMES,
        auth=requests.auth.HTTPDigestAuth(*archive.credentials),
        timeout=COMMAND_TIMEOUT_SECONDS,
    )


def test_writer_in_a_public_bucket_cannot_override_the_first_bucket(start_small_cluster, tmp_path):
    with start_small_cluster() as cluster:
        archive, derived = [Archive(cluster, "XX", name) for name in ["raw", "derived"]]
        [original] = archive.pack_records(0, generate_samples(100))
        [constant] = archive.pack_records(0, CONSTANT_SAMPLES, pubversion=3)
        archive.store_file("key", [original])
        writer = cluster.create_client(**cluster.create_key("--read-write", "derived"))
        writer.put_object(Bucket="derived", Key="key", Body=constant)
        for bucket in ["raw", "derived"]:
            cluster.get_report("bucket", "anonymous-read", bucket, "on")

        def download_window(*options: str) -> bytes:
            window = ["XX.*.*.*", *ALL_TIMES.values(), tmp_path / "window"]
            cluster.get_report("waveform", "get", *window, *options)
            return (tmp_path / "window").read_bytes()

        def assert_served(record: bytes, qualities: list[str]) -> None:
            for resource in ["query", "queryauth"]:
                assert query_shared_url(archive, f"dataselect/1/{resource}").content == record
            for resource in ["query", "queryauth", "extent", "extentauth"]:
                rows = query_shared_url(archive, f"availability/1/{resource}").text.splitlines()
                assert [row.split()[4] for row in rows[1:]] == qualities
            assert download_window() == record

        assert_served(original, ["D"])
        assert derived.fetch_records() == download_window("--bucket", "derived") == constant
        cluster.get_report("bucket", "waveforms", "derived", "on")
        assert_served(constant, ["D", "Q"])
        assert archive.fetch_records() == original
        cluster.get_report("bucket", "waveforms", "derived", "off")
        writer.create_bucket(Bucket="derived")
        with expect_error(403, "AccessDenied"):
            writer.copy_object(Bucket="raw", Key="copy", CopySource="derived/key")
        assert_served(original, ["D"])
        archive.s3_client.copy_object(Bucket="raw", Key="copy", CopySource="derived/key")
        assert_served(constant, ["D", "Q"])


def test_only_an_administrator_sets_a_mark(archive):
    derived = Archive(archive.cluster, archive.network, "limited")
    key = archive.cluster.create_key("--read-write", derived.bucket)

    def run_as_writer(*arguments: str) -> subprocess.CompletedProcess:
        return subprocess.run(
            [archive.cluster.binary, "bucket", *arguments, "--endpoint", archive.endpoint],
            env={name.upper(): value for name, value in key.items()},
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )

    assert "not an administrator key" in run_as_writer("waveforms", "limited", "on").stderr
    assert "is not served at /fdsnws/" in run_as_writer("waveforms", "limited").stdout
    assert "AccessDenied" in run_as_writer("waveforms", archive.bucket).stderr
    assert [line.split()[1] for line in run_as_writer("list").stdout.splitlines()] == ["limited"]
    assert "NoSuchBucket" in archive.run_command("bucket", "waveforms", "missing", "on").stderr


# ObsPy's service discovery looks for the names of services anywhere in a URL.
@pytest.mark.parametrize("bucket", ["group.a-1", "events", "dataselect", "stations", "buckets"])
def test_obspy_uses_the_base_url_of_a_bucket(archive, bucket):
    derived = Archive(archive.cluster, archive.network, bucket)
    archive.store_file("key", archive.pack_records(0, generate_samples(100), pubversion=4))
    records = derived.pack_records(0, CONSTANT_SAMPLES)
    derived.store_file("fdsnws/dataselect/1/query", records)
    assert read_object(derived.s3_client, bucket, "fdsnws/dataselect/1/query") == records[0]
    user, password = archive.cluster.create_key("--read", bucket).values()
    reported_url = archive.get_report("bucket", "waveforms", bucket)["base_url"]
    clients = [
        Client(url, user=user, password=password) for url in [reported_url, derived.endpoint]
    ]
    selection = (archive.network, "STA", "", "HHZ", MIDNIGHT, MIDNIGHT + 1)
    for client in clients:
        assert "event" not in client.services
        for [trace] in [client.get_waveforms(*selection), client.get_waveforms_bulk([selection])]:
            np.testing.assert_array_equal(trace.data, CONSTANT_SAMPLES)
    assert len(clients[0].get_stations()[0]) == 2


def test_base_url_needs_permission_and_does_not_reveal_buckets(archive):
    private = Archive(archive.cluster, archive.network, "private")
    private.store_file("key", private.pack_records(0, CONSTANT_SAMPLES))
    other_key = tuple(archive.cluster.create_key("--read", archive.bucket).values())
    for service in ["dataselect", "availability"]:
        for bucket, administrator_status in [("private", 200), ("missing", 404)]:
            path = f"buckets/{bucket}/fdsnws/{service}/1/query"
            responses = [
                archive.send_request(path + suffix, credentials, params=ALL_TIMES)
                for suffix, credentials in [("", None), ("auth", other_key), ("auth", None)]
            ]
            statuses = [response.status_code for response in responses]
            assert statuses == [403, 403, administrator_status]
    for pattern in ["*", "privat%3F", "private,private", ""]:
        path = f"buckets/{pattern}/fdsnws/dataselect/1/queryauth"
        assert archive.send_request(path, params=ALL_TIMES).status_code == 404
    archive.get_report("bucket", "anonymous-read", "private", "on")
    assert private.send_request("dataselect/1/query", params=ALL_TIMES).status_code == 200
    assert private.query_records(other_key).status_code == 200


def test_put_stat_and_bucket_list_say_when_miniseed_is_not_served(archive, tmp_path):
    Archive(archive.cluster, archive.network, "reported")
    (tmp_path / "notes.txt").write_text("no records")
    assert archive.run_command("put", tmp_path, "s3://reported/").stderr == ""
    for name in ["first", "second"]:
        (tmp_path / name).write_bytes(archive.pack_records(0, CONSTANT_SAMPLES)[0])

    def count_warnings() -> list[int]:
        upload = archive.run_command("put", tmp_path, "s3://reported/")
        assert upload.returncode == 0, upload.stderr
        lines = archive.run_command("bucket", "list").stdout.splitlines()
        outputs = [upload.stderr, archive.run_command("stat", "s3://reported/first").stdout]
        outputs += [line for line in lines if line.split()[1] == "reported"]
        return [output.count("not served at /fdsnws/") for output in outputs]

    assert count_warnings() == [1, 1, 1]
    assert count_warnings() == [1, 1, 1], "files that are already present need the warning too"
    assert not archive.get_report("stat", "s3://reported/first")["waveform_service"]["waveforms"]
    assert archive.get_report("stat", "s3://reported/notes.txt")["waveform_service"] is None
    archive.get_report("bucket", "waveforms", "reported", "on")
    assert count_warnings() == [0, 0, 0]


def test_recovery_does_not_restore_a_mark_that_the_lost_history_removed(start_small_cluster):
    with start_small_cluster(node_count=9) as cluster:
        archive, derived, _ = [Archive(cluster, "XX", name) for name in ["raw", "derived", "other"]]
        [original] = archive.pack_records(0, generate_samples(100))
        constant = archive.pack_records(0, CONSTANT_SAMPLES, pubversion=3)
        cluster.get_report("bucket", "waveforms", "derived", "on")
        archive.store_file("key", [original])
        derived.store_file("key", constant)
        groups = cluster.get_report("status")["raft_groups"]
        survivor = next(group["leader"] for group in groups if group["name"] == "cluster")
        cluster.run_dev_command("kill", survivor)
        removal = ["bucket", "waveforms", "derived", "off"]
        wait_until(lambda: archive.run_command(*removal).returncode == 0, "the mark is removed")
        cluster.run_dev_command("kill", "--all")
        nodes = [node["name"] for node in cluster.description["nodes"]]
        for path in cluster.directory.glob("data/*/raft/replicas/cluster*"):
            if survivor not in path.parts:
                shutil.rmtree(path)
        cluster.run_dev_command("start", *nodes)
        wait_until(
            lambda: archive.run_command("cluster", "recover").stdout.startswith("9 nodes answered"),
            "every node answers",
        )

        report = cluster.get_report("cluster", "recover", "--apply")
        assert report["waveform_marks"] == {"raw": "suspended", "derived": "suspended"}
        cluster.run_dev_command("up")
        response = query_shared_url(archive)
        assert (response.status_code, "clast bucket waveforms" in response.text) == (503, True)
        assert archive.fetch_records() == original
        cluster.get_report("bucket", "waveforms", "raw", "on")
        assert query_shared_url(archive).content == original
        assert "/fdsnws/ does not serve derived." in archive.run_command("status").stdout
        cluster.get_report(*removal)
        assert "/fdsnws/" not in archive.run_command("status").stdout
