"""A recovery that loses a release which only some holders had applied."""

import shutil

from support.backups import NODE_NAMES, create_backup, get_raft_directory
from support.cluster import wait_until
from support.records import delete_replicas, recover_cluster
from support.s3 import Upload, generate_bytes, read_object

SLOT_HEADER_LENGTH = 4096
CLUSTER_OPTIONS = ["--gateways=1", "--catalog-shards=1", "--repair-delay=1h"]


def test_no_slot_lacks_a_record_that_the_verdict_counts(start_small_cluster, tmp_path):
    """Restored slot files stand for holders that were down during the release."""
    with start_small_cluster(
        *CLUSTER_OPTIONS, node_count=9, CLAST_MAX_ACTIVE_VOLUMES="1"
    ) as cluster:
        cluster.wait_for_latest_format()
        client, data = cluster.create_client(), generate_bytes(100_000)
        client.create_bucket(Bucket="archive")
        upload = Upload(client, "archive", "aborted")
        upload.upload_parts([generate_bytes(2 << 20)])
        client.put_object(Bucket="archive", Key="key", Body=data)
        create_backup(cluster, tmp_path)
        paths = {path: path.read_bytes() for path in cluster.directory.glob("data/*/volumes/1-*")}
        cluster.create_client().abort_multipart_upload(**upload.identity)
        wait_until(
            lambda: all(path.read_bytes()[SLOT_HEADER_LENGTH] == 0 for path in paths),
            "every holder has deallocated the part",
        )
        released = cluster.get_report("volume", "show", "1")["released"]

        # Of the two holders that have applied the release, the recovery reaches only one.
        survivor, running_holder, absent_holder = NODE_NAMES[:3]
        delete_replicas(cluster, NODE_NAMES, "cluster*")
        for path in (tmp_path / survivor / "replicas").glob("cluster*"):
            shutil.move(path, get_raft_directory(cluster, survivor) / "replicas")
        for path, content in paths.items():
            if path.parent.parent.name not in (running_holder, absent_holder):
                path.write_bytes(content)
        recover_cluster(cluster, [name for name in NODE_NAMES if name != absent_holder])
        cluster.run_dev_command("up")

        wait_until(lambda: cluster.get_report("status")["verdict"]["safety"] == "safe", "safety")
        assert cluster.get_report("volume", "show", "1")["unreferenced"] == released
        wait_until(
            lambda: cluster.run_command("volume", "release-unreferenced", "1").returncode == 0,
            "the command succeeds",
        )
        # The other holders can decode the range, so a key of the lost history could need it.
        volume = cluster.get_report("volume", "show", "1")
        assert (volume["unreferenced"], volume["released"]) == (released, [])
        assert read_object(cluster.create_client(), "archive", "key") == data
