"""The current binary opens a cluster that an earlier one wrote in format version 1.

If a test here fails, a change has broken existing archives: fix the change, and never regenerate
the fixture. The fixture's credentials are public test values.
"""

import json
import subprocess
import tarfile
from hashlib import sha256

import pytest
from obspy import UTCDateTime
from obspy.clients.fdsn import Client

from support.cluster import COMMAND_TIMEOUT_SECONDS, start_cluster, wait_until
from support.format_fixture import FIXTURE_PATH, extract_fixture
from support.records import MANIFEST_COPY, list_records
from support.s3 import MIB, expect_error, generate_bytes, read_object


@pytest.fixture(scope="module")
def fixture_directory(tmp_path_factory):
    return extract_fixture(tmp_path_factory.mktemp("format-1"))


@pytest.fixture(scope="module")
def expected(fixture_directory):
    return json.loads((fixture_directory / "expected.json").read_text())


@pytest.fixture(scope="module")
def cluster(clast_binary, fixture_directory):
    # A node that starts slowly must not cause a repair, which the scrub test would report.
    options = ["--repair-delay", "10m", "--site-outage-delay", "10m"]
    with start_cluster(clast_binary, fixture_directory / "cluster", *options) as cluster:
        yield cluster


def test_every_file_is_listed_and_readable(client, expected):
    keys = [entry["Key"] for entry in client.list_objects_v2(Bucket="archive")["Contents"]]
    digests = {key: sha256(read_object(client, "archive", key)).hexdigest() for key in keys}
    assert digests == expected["file_digests"]
    for key in keys:
        assert client.head_object(Bucket="archive", Key=key)["Metadata"] == {"origin": "fixture"}


def test_access_key_keeps_its_scope(cluster, expected):
    client = cluster.create_client(**expected["read_key"])
    digest = sha256(read_object(client, "archive", "copy")).hexdigest()
    assert digest == expected["file_digests"]["copy"]
    with expect_error(403, "AccessDenied"):
        client.put_object(Bucket="archive", Key="new", Body=b"")
    with expect_error(403, "AccessDenied"):
        client.list_objects_v2(Bucket="private")


@pytest.mark.parametrize("network", ["XA", "XB"], ids=["inline index", "coded index"])
def test_time_query_returns_the_stored_samples(cluster, network):
    description = cluster.description
    client = Client(
        cluster.endpoint, user=description["access_key"], password=description["secret_key"]
    )
    start = UTCDateTime("2024-03-01") + 1000
    [trace] = client.get_waveforms(network, "S1", "", "LHZ", start, start + 999)
    assert trace.stats.starttime == start
    assert trace.data.tolist() == list(range(1001, 2001))


def test_existing_buckets_stay_marked_and_status_asks_for_a_review(cluster, client):
    def list_review_requests() -> list[str]:
        notices = cluster.get_report("status")["notices"]
        return [notice["message"] for notice in notices if notice["kind"] == "waveform_review"]

    assert [row["waveforms"] for row in cluster.get_report("bucket", "list")] == [True, True]
    assert "for archive, private." in list_review_requests()[0]
    wait_until(lambda: cluster.get_report("cluster", "format")["active_version"] > 1, "activation")
    cluster.get_report("bucket", "waveforms", "archive", "on")
    assert "for private." in list_review_requests()[0]
    cluster.get_report("bucket", "waveforms", "private", "on")
    assert list_review_requests() == []
    client.create_bucket(Bucket="later")
    assert not cluster.get_report("bucket", "waveforms", "later")["waveforms"]


def test_every_key_gets_a_recorded_manifest_copy(cluster, expected):
    def count_copies() -> int:
        return sum(record.kind == MANIFEST_COPY for record in list_records(cluster))

    key_count = len(expected["file_digests"])
    wait_until(lambda: count_copies() >= 2 * key_count, "the backfill has copied each key again")


def test_reindexing_keeps_correct_answers(cluster):
    wait_until(lambda: cluster.get_report("cluster", "format")["active_version"] > 1, "activation")
    for current_count in [0, 2]:
        report = cluster.get_report("waveform", "reindex", "s3://archive")
        assert (report["corrected_count"], report["current_count"]) == (0, current_count)
    for network in ["XA", "XB"]:
        test_time_query_returns_the_stored_samples(cluster, network)


def test_scrub_accepts_every_original_slot_file(cluster, fixture_directory):
    report = cluster.get_report("scrub", "--wait")
    assert (report["damaged_slot_count"], report["skipped_slot_count"]) == (0, 0)
    with tarfile.open(FIXTURE_PATH) as archive:
        slot_names = [name for name in archive.getnames() if name.endswith(".slot")]
    assert slot_names
    assert [name for name in slot_names if not (fixture_directory / name).exists()] == []
    status = cluster.get_report("status")
    assert (status["degraded_volume_count"], status["repair"]["restored_bytes"]) == (0, 0)


def test_cluster_accepts_a_new_file(client):
    data = generate_bytes(MIB)
    client.put_object(Bucket="private", Key="new", Body=data)
    assert read_object(client, "private", "new") == data


@pytest.mark.parametrize("indices", [(0, 1, 3, 4), (2, 5, 6, 7, 8)])
def test_exported_fragments_decode(clast_binary, fixture_directory, expected, tmp_path, indices):
    paths = sorted((fixture_directory / "fragments").iterdir())
    output_path = tmp_path / "chunk"
    command = [clast_binary, "fragment", "decode", "--output", output_path]
    command += [paths[index] for index in indices]
    subprocess.run(command, check=True, timeout=COMMAND_TIMEOUT_SECONDS)
    assert sha256(output_path.read_bytes()).hexdigest() == expected["chunk_digest"]
