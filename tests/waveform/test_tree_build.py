"""Availability before the trees are complete, and the rate and progress of their build."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from support.cluster import Cluster, start_cluster, wait_until
from support.waveforms import MIDNIGHT, Archive, pack_records

STATION_COUNT = 5000


@pytest.fixture
def archive(clast_binary, tmp_path):
    """An archive in one shard, whose trees are not built until the gateways' faults are cleared."""

    def pause_build() -> None:
        """`dev up` creates the directory of the fault files before it starts any server."""
        wait_until((tmp_path / "config").exists, "the cluster has a configuration")
        Cluster(clast_binary, tmp_path, {}).set_gateway_faults(["pause_tree_build"])

    options = ["--profile", "small", "--nodes", "9", "--sites", "3", "--catalog-shards", "1"]
    with ThreadPoolExecutor() as executor:
        pause = executor.submit(pause_build)
        with start_cluster(clast_binary, tmp_path, *options) as cluster:
            pause.result()
            assert cluster.get_report("status")["availability_trees"]["unfinished_shard_count"] == 1
            yield Archive(cluster, "XX", "archive")


def store_stations(archive: Archive, key: str, offset: int) -> None:
    """Store a minute of every station, from `offset` seconds after `MIDNIGHT`."""
    samples = np.zeros(60, np.int32)
    [record] = pack_records("XX.STA..LHZ", MIDNIGHT + offset, samples, samprate=1, reclen=256)
    codes = (b"%05d" % station for station in range(STATION_COUNT))
    archive.store_file(key, [record[:8] + code + record[13:] for code in codes])


def test_window_between_two_files_is_listed_or_refused(archive):
    for index in range(2):
        samples = np.zeros(10, np.int32)
        records = pack_records("XX.SLOW..HHZ", MIDNIGHT + 1000 * index, samples, samprate=0.01)
        archive.store_file(f"slow-{index}", records)
    window = {"start": MIDNIGHT + 930, "end": MIDNIGHT + 970}
    [_, line] = archive.query_availability(**window).text.splitlines()
    assert line.split()[-2:] == [str(window["start"]), str(window["end"])]

    for index in range(41):
        store_stations(archive, str(index), 3600 + 60 * index)
    response = archive.query_availability(**window)
    assert response.status_code == 413
    assert "until the availability trees can answer" in response.text
    assert archive.query_availability(sta="SLOW", **window).text.splitlines()[1:] == [line]


def test_build_obeys_its_rate_and_reports_its_progress(archive):
    cluster = archive.cluster

    def get_tree_report() -> dict:
        return cluster.get_report("status")["availability_trees"]

    result = cluster.run_command("cluster", "set", "--tree-build-rate", "0")
    assert "tree_build_rate is 0" in result.stderr
    assert cluster.get_report("cluster", "set", "--tree-build-rate", "1")["tree_build_rate"] == 1
    for index in range(2):
        store_stations(archive, str(index), 60 * index)
    archive.s3_client.put_object(Bucket=archive.bucket, Key="notes", Body=b"text")
    assert get_tree_report()["indexed_file_count"] == 0

    cluster.set_gateway_faults([])
    wait_until(lambda: get_tree_report()["indexed_file_count"] == 2, "the build has started")
    # An unlimited build takes a few seconds. Its absence is no condition to wait for.
    time.sleep(8)
    assert get_tree_report() == {
        "unfinished_shard_count": 1,
        "indexed_file_count": 2,
        "stored_file_count": 3,
        "queued_row_count": 1024,
    }
    assert "2 of at most 3 files indexed" in cluster.run_command("status").stdout

    cluster.get_report("cluster", "set", "--tree-build-rate", "1000000")
    cluster.wait_for_availability_trees()
    assert get_tree_report()["unfinished_shard_count"] == 0
    assert "Availability trees" not in cluster.run_command("status").stdout
    assert len(archive.query_availability("extent").text.splitlines()) == 1 + STATION_COUNT
