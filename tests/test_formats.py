"""The current binary opens the clusters that earlier releases wrote.

If a test here fails, a change has broken existing archives: fix the change, and never regenerate
a fixture. The fixtures' credentials are public test values.
"""

import json
import subprocess
import tarfile
from hashlib import sha256

import pytest
from obspy import UTCDateTime
from obspy.clients.fdsn import Client
from obspy.clients.fdsn.header import FDSNNoDataException

from support.cluster import COMMAND_TIMEOUT_SECONDS, Cluster, start_cluster, wait_until
from support.format_fixture import extract_fixture, get_fixture_path
from support.s3 import MIB, expect_error, generate_bytes, read_object
from support.waveforms import MIDNIGHT, list_fixture_extents

OLDEST_RUNNING_FORMAT = 18


@pytest.fixture(scope="class")
def fixture_directory(request, tmp_path_factory):
    return extract_fixture(request.cls.version, tmp_path_factory.mktemp("format"))


@pytest.fixture(scope="class")
def expected(fixture_directory):
    return json.loads((fixture_directory / "expected.json").read_text())


@pytest.fixture(scope="class")
def cluster(clast_binary, fixture_directory):
    # A node that starts slowly must not cause a repair, which the scrub test would report.
    options = ["--repair-delay", "10m", "--site-outage-delay", "10m"]
    # The open upload of a fixture is as old as the fixture.
    environment = {"CLAST_UPLOAD_EXPIRY": "100years"}
    directory = fixture_directory / "cluster"
    with start_cluster(clast_binary, directory, *options, **environment) as cluster:
        cluster.wait_for_latest_format()
        yield cluster


@pytest.fixture(scope="class")
def client(cluster):
    return cluster.create_client()


def create_fdsn_client(cluster: Cluster) -> Client:
    user, password = (cluster.description[name] for name in ["access_key", "secret_key"])
    return Client(cluster.endpoint, user=user, password=password)


def test_earlier_format_is_upgraded_without_waiting_for_an_absent_node(clast_binary, tmp_path):
    cluster = Cluster(clast_binary, extract_fixture(1, tmp_path) / "cluster")
    try:
        cluster.run_dev_command("start", *(f"node-{index}" for index in range(8)), "gateway-0")
        client = cluster.create_client()
        wait_until(lambda: cluster.get_report("status")["nodes_down"] == 1, "node-8 is down")
        report = cluster.get_report("cluster", "format")
        assert report["active_version"] == OLDEST_RUNNING_FORMAT
        if report["latest_version"] > OLDEST_RUNNING_FORMAT:
            assert report["down_processes"] == ["node-8"]
        assert read_object(client, "archive", "short") == b"shorter than one symbol"
        report = cluster.get_report("cluster", "format", "--force-activation")
        assert report["active_version"] == report["latest_version"]
        cluster.run_dev_command("up")
        client.put_object(Bucket="private", Key="new", Body=b"written after the upgrade")
        assert read_object(client, "private", "new") == b"written after the upgrade"
    finally:
        cluster.run_dev_command("down")


class FixtureTests:
    """The tests that the fixture of every format `version` passes."""

    version: int
    # The number of time indices that have the latest version. A reindexing keeps the others too.
    current_index_count: int

    def test_every_file_is_listed_and_readable(self, client, expected):
        keys = [entry["Key"] for entry in client.list_objects_v2(Bucket="archive")["Contents"]]
        digests = {key: sha256(read_object(client, "archive", key)).hexdigest() for key in keys}
        assert digests == expected["file_digests"]
        for key in keys:
            assert client.head_object(Bucket="archive", Key=key)["Metadata"] == {
                "origin": "fixture"
            }

    def test_du_includes_the_files_of_the_earlier_release(self, cluster, client):
        sizes = [entry["Size"] for entry in client.list_objects_v2(Bucket="archive")["Contents"]]
        totals = {"object_count": len(sizes), "size": sum(sizes), "is_complete": True}
        totals |= {"unfinished_size": 0, "quota": None}
        assert cluster.get_report("du", "archive") == [{"bucket": "archive"} | totals]

    def test_access_key_keeps_its_scope(self, cluster, expected):
        client = cluster.create_client(**expected["read_key"])
        digest = sha256(read_object(client, "archive", "copy")).hexdigest()
        assert digest == expected["file_digests"]["copy"]
        with expect_error(403, "AccessDenied"):
            client.put_object(Bucket="archive", Key="new", Body=b"")
        with expect_error(403, "AccessDenied"):
            client.list_objects_v2(Bucket="private")

    @pytest.mark.parametrize("network", ["XA", "XB"], ids=["inline index", "coded index"])
    def test_time_query_returns_the_stored_samples(self, cluster, network):
        client = create_fdsn_client(cluster)
        start = UTCDateTime("2024-03-01") + 1000
        [trace] = client.get_waveforms(network, "S1", "", "LHZ", start, start + 999)
        assert trace.stats.starttime == start
        assert trace.data.tolist() == list(range(1001, 2001))

    def test_availability_trees_get_the_earlier_files(self, cluster):
        extents = list_fixture_extents(cluster)
        assert extents["XA"] == extents["XB"] == str(MIDNIGHT)
        assert "XC" not in extents

    def test_reindexing_keeps_correct_answers(self, cluster):
        for _ in range(2):
            report = cluster.get_report("waveform", "reindex", "s3://archive")
            assert report["corrected_count"] == 0
            assert report["current_count"] == self.current_index_count
        for network in ["XA", "XB"]:
            self.test_time_query_returns_the_stored_samples(cluster, network)

    def test_scrub_accepts_every_original_slot_file(self, cluster, fixture_directory, expected):
        report = cluster.get_report("scrub", "--wait")
        assert (report["damaged_slot_count"], report["skipped_slot_count"]) == (0, 0)
        with tarfile.open(get_fixture_path(self.version)) as archive:
            slot_names = [name for name in archive.getnames() if name.endswith(".slot")]
        assert slot_names
        assert [name for name in slot_names if not (fixture_directory / name).exists()] == []
        status = cluster.get_report("status")
        assert status["degraded_volume_count"] == 0
        assert status["repair"]["restored_bytes"] == expected.get("restored_bytes", 0)

    def test_cluster_accepts_a_new_file(self, client):
        data = generate_bytes(MIB)
        client.put_object(Bucket="private", Key="new", Body=data)
        assert read_object(client, "private", "new") == data

    @pytest.mark.parametrize("indices", [(0, 1, 3, 4), (2, 5, 6, 7, 8)])
    def test_exported_fragments_decode(
        self, clast_binary, fixture_directory, expected, tmp_path, indices
    ):
        paths = sorted((fixture_directory / "fragments").iterdir())
        output_path = tmp_path / "chunk"
        command = [clast_binary, "fragment", "decode", "--output", output_path]
        command += [paths[index] for index in indices]
        subprocess.run(command, check=True, timeout=COMMAND_TIMEOUT_SECONDS)
        assert sha256(output_path.read_bytes()).hexdigest() == expected["chunk_digest"]


class TestFormat1(FixtureTests):
    version = 1
    current_index_count = 0

    def test_existing_buckets_stay_marked_and_status_asks_for_a_review(self, cluster, client):
        def list_review_requests() -> list[str]:
            notices = cluster.get_report("status")["notices"]
            return [notice["message"] for notice in notices if notice["kind"] == "waveform_review"]

        assert [row["waveforms"] for row in cluster.get_report("bucket", "list")] == [True, True]
        assert "for archive, private." in list_review_requests()[0]
        cluster.get_report("bucket", "waveforms", "archive", "on")
        assert "for private." in list_review_requests()[0]
        cluster.get_report("bucket", "waveforms", "private", "on")
        assert list_review_requests() == []
        client.create_bucket(Bucket="later")
        assert not cluster.get_report("bucket", "waveforms", "later")["waveforms"]


class Format2Tests(FixtureTests):
    """The further tests of the fixtures from version 2 on."""

    def test_only_the_first_bucket_is_marked(self, cluster):
        assert [row["waveforms"] for row in cluster.get_report("bucket", "list")] == [True, False]

    def test_exclusion_stays_until_it_is_lifted(self, cluster):
        with pytest.raises(FDSNNoDataException):
            self.test_time_query_returns_the_stored_samples(cluster, "XC")
        cluster.get_report("waveform", "include", "s3://archive/excluded.mseed")
        self.test_time_query_returns_the_stored_samples(cluster, "XC")

    def test_settings_are_kept_and_a_stored_stripe_depth_blocks_no_change(self, cluster):
        settings = cluster.get_report("cluster", "set", "--rebalance", "off")
        assert (settings["retirement_delay_seconds"], settings["rebalance"]) == (3 * 86400, False)

    def test_open_upload_is_completed(self, client, expected):
        client.complete_multipart_upload(**expected["open_upload"]["completion"])
        digest = sha256(read_object(client, "private", "open")).hexdigest()
        assert digest == expected["open_upload"]["digest"]


class TestFormat2(Format2Tests):
    version = 2
    current_index_count = 3


class TestFormat15(Format2Tests):
    version = 15
    current_index_count = 5

    def test_range_of_interleaved_stripes_is_readable(self, cluster, client):
        stripes = cluster.get_report("stat", "s3://archive/multipart")["stripes"]
        assert stripes[0]["depth"] == 8
        expected = read_object(client, "archive", "multipart")[MIB + 7 : 3 * MIB]
        byte_range = f"bytes={MIB + 7}-{3 * MIB - 1}"
        assert read_object(client, "archive", "multipart", Range=byte_range) == expected

    def test_tags_are_kept(self, client):
        tags = client.get_object_tagging(Bucket="archive", Key="tagged")["TagSet"]
        assert {tag["Key"]: tag["Value"] for tag in tags} == {"project": "alps", "city": "Zürich"}

    def test_supersession_keeps_its_time(self, cluster, expected):
        start = UTCDateTime("2024-03-01")

        def list_stations(**parameters) -> set[str]:
            client = create_fdsn_client(cluster)
            stream = client.get_waveforms("XD", "*", "", "LHZ", start, start + 9, **parameters)
            return {trace.stats.station for trace in stream}

        assert list_stations() == {"S0", "S1"}
        assert list_stations(asof=UTCDateTime(expected["uncorrected_time"])) == {"S0", "S1", "S2"}

    def test_withdrawal_stays_until_it_is_undone(self, cluster, client):
        with expect_error(403, "AccessDenied"):
            read_object(client, "private", "withdrawn.mseed")
        cluster.get_report("withdraw", "s3://private/withdrawn.mseed", "--undo")
        assert read_object(client, "private", "withdrawn.mseed")


class TestFormat16(TestFormat15):
    version = 16


class TestFormat17(TestFormat15):
    version = 17


class TestFormat18(TestFormat15):
    version = 18
