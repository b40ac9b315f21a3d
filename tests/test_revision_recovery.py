"""A recovery keeps a key readable if only an earlier revision has its chunks."""

import shutil

from support.records import (
    FILE_DATA,
    collect_new_records,
    corrupt_records,
    list_records,
    recover_cluster,
)
from support.s3 import MIB, generate_bytes, read_object


def select_file_data(records):
    return {record for record in records if record.kind == FILE_DATA}


def test_recovery_keeps_the_readable_revision(start_small_cluster):
    with start_small_cluster("--cache-size", "0", "--repair-delay", "10m") as cluster:
        client, data = cluster.create_client(0), generate_bytes(MIB // 2)
        client.create_bucket(Bucket="archive")
        with collect_new_records(cluster) as old_records:
            client.put_object(Bucket="archive", Key="key", Body=data)
        paths = cluster.directory.glob("data/*/volumes/*.slot")
        backup = {path: path.read_bytes() for path in paths}
        corrupt_records(cluster, select_file_data(old_records), range(9))
        with collect_new_records(cluster) as new_records:
            client.put_object(Bucket="archive", Key="key", Body=data)

        cluster.run_dev_command("kill", "--all")
        for path, content in backup.items():
            with path.open("r+b") as file:
                file.write(content)
        corrupt_records(cluster, select_file_data(new_records), range(9))
        for path in cluster.directory.glob("data/*/raft/replicas/*"):
            shutil.rmtree(path)
        nodes = [node["name"] for node in cluster.description["nodes"]]
        report = recover_cluster(cluster, nodes, "--accept-data-loss")
        assert report["losses"]["unreadable_objects"] == []
        cluster.run_dev_command("up")
        assert read_object(cluster.create_client(0), "archive", "key") == data
        assert old_records <= list_records(cluster)
