"""A server-side copy that a recovery could not restore yet keeps the chunks that it shares."""

import shutil
import time

from support.cluster import wait_until
from support.records import (
    FILE_DATA,
    collect_new_records,
    corrupt_records,
    recover_cluster,
)
from support.s3 import generate_bytes, read_object

CLUSTER_OPTIONS = ["--cache-size=0", "--catalog-shards=1", "--repair-delay=1h"]
CLUSTER_OPTIONS += ["--site-outage-delay=1h", "--scrub-interval=36500d"]
# Twice the periods of the sweep of superseded chunks and of the release queue.
RELEASE_SECONDS = 12


def test_revision_releases_no_chunk_of_an_absent_copy(start_small_cluster):
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=16) as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        client, data = cluster.create_client(0), generate_bytes(50_000)
        client.create_bucket(Bucket="archive")

        def store_files() -> None:
            client.put_object(Bucket="archive", Key="source", Body=data)
            client.put_object(Bucket="archive", Key="unshared", Body=data[::-1])

        with collect_new_records(cluster) as records:
            store_files()
        data_records = [record for record in records if record.kind == FILE_DATA]
        [data_volume] = {record.volume for record in data_records}
        # Each gateway writes manifest copies to a volume of its own.
        with collect_new_records(cluster) as records:
            cluster.create_client(1).copy_object(
                Bucket="archive", Key="copy", CopySource="archive/source"
            )
        [copy_record] = records
        assert copy_record.volume != data_volume
        slots = cluster.get_report("volume", "show", str(copy_record.volume))["slots"]
        absent_nodes = [slots[index]["node"] for index in [0, 3, 6]]

        cluster.run_dev_command("kill", "--all")
        corrupt_records(cluster, [copy_record], [2, 5, 8])
        for path in cluster.directory.glob("data/*/raft/replicas/catalog*"):
            shutil.rmtree(path)
        nodes = [node["name"] for node in cluster.description["nodes"]]
        reachable_nodes = [node for node in nodes if node not in absent_nodes]
        report = recover_cluster(
            cluster, reachable_nodes, "--accept-data-loss", "--accept-lost-withdrawals"
        )
        assert (report["object_count"], report["unreconciled_volumes"]) == (2, [copy_record.volume])
        cluster.run_dev_command("start", "gateway-0")

        def list_released_ranges() -> list:
            return cluster.get_report("volume", "show", str(data_volume))["released"]

        corrupt_records(cluster, data_records, range(9))
        store_files()
        time.sleep(RELEASE_SECONDS)
        assert list_released_ranges() == []

        cluster.run_dev_command("start", *absent_nodes)
        wait_until(lambda: client.list_objects_v2(Bucket="archive")["KeyCount"] == 3, "it returns")
        assert read_object(client, "archive", "copy") == data
        wait_until(list_released_ranges, "the unshared chunk is released")
