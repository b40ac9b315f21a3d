"""A gateway spreads files over volumes with disjoint unit rows, and restarts reuse them."""

import signal
import uuid

import pytest

from support.cluster import wait_until
from support.processes import run_stop_check, stop_process
from support.records import FILE_DATA, collect_new_records
from support.s3 import MIB, Upload, generate_bytes, read_object

NODE_COUNT = 18
ACTIVE_VOLUME_COUNT = 3
SYMBOL_COUNT = 4


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    options = ["--gateways=1", "--repair-delay=1h", "--site-outage-delay=1h"]
    with start_small_cluster(*options, node_count=NODE_COUNT) as cluster:
        # A move would seal a volume in the middle of an upload.
        cluster.get_report("cluster", "set", "--rebalance", "off")
        cluster.wait_for_latest_format()
        wait_for_active_volumes(cluster)
        yield cluster


def list_archive_volumes(cluster) -> list[dict]:
    volumes = cluster.get_report("volume", "list")
    return [volume for volume in volumes if volume["class"] == "archive"]


def wait_for_active_volumes(cluster) -> None:
    def count_open_volumes() -> int:
        return sum(bool(volume["owner"]) for volume in list_archive_volumes(cluster))

    wait_until(lambda: count_open_volumes() == ACTIVE_VOLUME_COUNT, "the volumes are open")


def test_consecutive_files_each_take_one_volume_on_other_nodes(cluster, client, bucket):
    data, volume_ids = generate_bytes(10 * MIB), set()
    for key in ["first", "multipart", "last"]:
        with collect_new_records(cluster) as records:
            if key == "multipart":
                upload = Upload(client, bucket, key)
                upload.complete(upload.upload_parts([data[: 5 * MIB], data[5 * MIB :]]))
            else:
                client.put_object(Bucket=bucket, Key=key, Body=data)
        [volume_id] = {record.volume for record in records if record.kind == FILE_DATA}
        volume_ids.add(volume_id)
        assert read_object(client, bucket, key) == data
    unit_holders = {
        slot["node"]
        for volume in list_archive_volumes(cluster)
        for slot in volume["slots"]
        if volume["id"] in volume_ids and sum(bytes.fromhex(slot["coefficients"])) == 1
    }
    assert len(unit_holders) == ACTIVE_VOLUME_COUNT * SYMBOL_COUNT


def test_rolling_restarts_reuse_volumes(cluster, client, bucket):
    def write_file() -> None:
        client.put_object(Bucket=bucket, Key=uuid.uuid4().hex, Body=b"data")

    initial_count = len(list_archive_volumes(cluster))
    for signal_number in [signal.SIGTERM, signal.SIGKILL]:
        stop_process(cluster, "gateway-0", signal_number)
        cluster.run_dev_command("start", "gateway-0")
        write_file()
        wait_for_active_volumes(cluster)
    assert len(list_archive_volumes(cluster)) == initial_count
    for node in cluster.description["nodes"][: NODE_COUNT // 2]:
        wait_until(
            lambda name=node["name"]: run_stop_check(cluster, name).returncode == 0,
            "the node may stop",
        )
        stop_process(cluster, node["name"], signal.SIGTERM)
        write_file()
        cluster.run_dev_command("start", node["name"])
        # While two nodes count as down, no volume may be usable, and a write needs a new one.
        wait_until(lambda: cluster.get_report("status")["nodes_down"] == 0, "every node is up")
        wait_for_active_volumes(cluster)
    assert len(list_archive_volumes(cluster)) <= initial_count + 1
