"""Metadata from a backup, while the proof of that is out of a gateway's reach."""

import shutil
import subprocess
from contextlib import suppress

import pytest
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from support.backups import (
    NARROW_PROFILE,
    NODE_NAMES,
    choose_absent_holders,
    create_backup,
    get_raft_directory,
    restore_backup,
)
from support.cluster import wait_until
from support.records import recover_cluster
from support.s3 import Upload, generate_bytes, read_object

CLUSTER_OPTIONS = ["--gateways=1", "--catalog-shards=1", "--repair-delay=1h", "--cache-size=0"]
SINGLE_ATTEMPT = Config(retries={"total_max_attempts": 1})


def lose_metadata(cluster) -> None:
    cluster.run_dev_command("kill", "--all")
    for path in cluster.directory.glob("data/*/raft/replicas/*"):
        shutil.rmtree(path)


def move_slot_files(source, target, skipped_volumes=()) -> None:
    """Moving them out of the data directories stands for the absence of all their holders."""
    for path in source.glob("*/volumes/*.slot"):
        if int(path.name.split("-")[0]) not in skipped_volumes:
            target_path = target / path.relative_to(source)
            target_path.parent.mkdir(parents=True, exist_ok=True)
            path.rename(target_path)


def store_key(cluster, key: str) -> None:
    client = cluster.create_client()
    with suppress(client.exceptions.BucketAlreadyOwnedByYou):
        client.create_bucket(Bucket="archive")
    client.put_object(Bucket="archive", Key=key, Body=key.encode())


def wait_for_keys(cluster, *keys: str) -> None:
    client = cluster.create_client(config=SINGLE_ATTEMPT)

    def are_readable() -> bool:
        with suppress(BotoCoreError, ClientError):
            return all(read_object(client, "archive", key) == key.encode() for key in keys)
        return False

    wait_until(are_readable, f"{keys} are readable")


def test_nothing_is_freed_while_absent_nodes_may_have_newer_files(start_small_cluster, tmp_path):
    with start_small_cluster(
        *CLUSTER_OPTIONS, node_count=9, profile=NARROW_PROFILE, CLAST_MAX_ACTIVE_VOLUMES="1"
    ) as cluster:
        client, data = cluster.create_client(), generate_bytes(3 << 20)
        client.create_bucket(Bucket="archive")
        upload = Upload(client, "archive", "key")
        parts = upload.upload_parts([data])

        absent_nodes = choose_absent_holders(cluster)
        create_backup(cluster, tmp_path)
        upload.complete(parts)
        cluster.run_dev_command("kill", "--all")
        restore_backup(cluster, tmp_path)
        cluster.run_dev_command("start", *(set(NODE_NAMES) - absent_nodes))
        cluster.run_dev_command("start", "gateway-0")

        def abort_upload() -> bool:
            with suppress(ClientError):
                return bool(cluster.create_client().abort_multipart_upload(**upload.identity))
            return False

        wait_until(abort_upload, "the upload is aborted")
        # The refusal takes longer than two passes over the release queue.
        result = cluster.run_command("volume", "release-unreferenced", "1")
        assert result.returncode != 0
        assert all(name in result.stderr for name in absent_nodes), result.stderr
        assert cluster.get_report("volume", "show", "1")["released"] == []
        assert "unchecked_history" in str(cluster.get_report("status")["notices"])
        cluster.get_report("volume", "release-unreferenced", "1", "--ignore-absent-nodes")

        cluster.run_dev_command("start", *absent_nodes)
        wait_until(lambda: "lost_history" in str(cluster.get_report("status")["notices"]), "proof")
        cluster.run_dev_command("kill", "gateway-0")
        cluster.get_report("cluster", "recover", "--apply")
        cluster.run_dev_command("up")
        assert read_object(cluster.create_client(), "archive", "key") == data


def test_running_gateway_uses_no_restored_shard_before_comparing_it(start_small_cluster, tmp_path):
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=9) as cluster:
        cluster.wait_for_latest_format()
        client = cluster.create_client(config=SINGLE_ATTEMPT)
        cluster.create_client().create_bucket(Bucket="archive")
        create_backup(cluster, tmp_path)
        cluster.create_client().put_object(Bucket="archive", Key="key", Body=b"data")
        cluster.run_dev_command("kill", *NODE_NAMES)
        # Without `cluster`, the time before the periodic comparison does not end.
        for name in NODE_NAMES:
            replicas = get_raft_directory(cluster, name) / "replicas"
            for path in list(replicas.glob("c*")):
                shutil.rmtree(path)
            for path in (tmp_path / name / "replicas").glob("catalog*"):
                shutil.move(path, replicas)
        cluster.run_dev_command("start", *NODE_NAMES)

        def has_shard_leader() -> bool:
            with suppress(subprocess.CalledProcessError):
                groups = cluster.get_report("cluster", "recover")["groups"]
                return groups[1]["quorum"] == "available"
            return False

        wait_until(has_shard_leader, "the shard has a leader")
        with pytest.raises(ClientError, match="ServiceUnavailable"):
            client.list_objects_v2(Bucket="archive")


def test_cluster_group_that_lacks_only_a_withdrawal_is_recovered(start_small_cluster, tmp_path):
    with start_small_cluster(
        *CLUSTER_OPTIONS, node_count=9, CLAST_MAX_ACTIVE_VOLUMES="1"
    ) as cluster:
        cluster.create_client().create_bucket(Bucket="archive")
        cluster.create_client().put_object(Bucket="archive", Key="key", Body=b"data")
        create_backup(cluster, tmp_path)
        cluster.get_report("withdraw", "s3://archive/key", "--reason=test")
        cluster.run_dev_command("kill", "--all")
        for name in NODE_NAMES:
            replicas = get_raft_directory(cluster, name) / "replicas"
            for path in list(replicas.glob("cluster*")):
                shutil.rmtree(path)
            for path in (tmp_path / name / "replicas").glob("cluster*"):
                shutil.move(path, replicas)
        cluster.run_dev_command("start", *NODE_NAMES)
        cluster.run_dev_command("start", "gateway-0")

        def get_read_error() -> str:
            with pytest.raises(ClientError) as raised:
                read_object(cluster.create_client(config=SINGLE_ATTEMPT), "archive", "key")
            return str(raised.value)

        wait_until(lambda: "older than the slot files" in get_read_error(), "the proof is found")
        cluster.run_dev_command("kill", "gateway-0")
        result = cluster.run_command("cluster", "recover", "--apply")
        assert result.returncode == 0, result.stderr
        # The steps name the suspended access, because the report follows the opening of the groups.
        assert cluster.description["access_key"] in result.stderr
        cluster.run_dev_command("up")
        assert "withdrawn" in get_read_error()


def test_backup_is_detected_without_the_files_of_newer_volumes(start_small_cluster, tmp_path):
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=9) as cluster:
        cluster.wait_for_latest_format()
        data_directory = cluster.directory / "data"
        create_backup(cluster, tmp_path)
        old_volumes = {volume["id"] for volume in cluster.get_report("volume", "list")}
        # The key then needs a new volume.
        cluster.get_report("cluster", "rotate-tag-key")
        # A long pause for the backup leaves nodes listed as down until their next probe.
        wait_until(lambda: cluster.get_report("status")["nodes_down"] == 0, "every node is up")
        store_key(cluster, "first")
        newest_id = max(volume["id"] for volume in cluster.get_report("volume", "list"))

        def are_marks_stored() -> bool:
            marks = [path.read_bytes() for path in data_directory.glob("*/volume-mark")]
            return sum(newest_id.to_bytes(8, "big") in mark for mark in marks) >= 5

        wait_until(are_marks_stored, "a majority of the voters has the mark")
        cluster.run_dev_command("kill", "--all")
        restore_backup(cluster, tmp_path)
        move_slot_files(data_directory, tmp_path / "absent", old_volumes)
        cluster.run_dev_command("start", *NODE_NAMES)
        cluster.run_dev_command("start", "gateway-0")
        wait_until(lambda: "lost_history" in str(cluster.get_report("status")["notices"]), "proof")

        cluster.run_dev_command("kill", "gateway-0")
        cluster.get_report("cluster", "recover", "--apply")
        cluster.run_dev_command("up")
        store_key(cluster, "second")
        cluster.run_dev_command("kill", "--all")
        move_slot_files(tmp_path / "absent", data_directory)
        cluster.run_dev_command("up")
        wait_for_keys(cluster, "first", "second")


def test_backup_that_precedes_a_recovery_loses_no_key(start_small_cluster, tmp_path):
    with start_small_cluster(
        *CLUSTER_OPTIONS, node_count=9, CLAST_MAX_ACTIVE_VOLUMES="1"
    ) as cluster:
        store_key(cluster, "first")
        client = cluster.create_client()
        upload = Upload(client, "archive", "aborted")
        upload.upload_parts([generate_bytes(2 << 20)])
        create_backup(cluster, tmp_path)
        client.abort_multipart_upload(**upload.identity)
        paths = list(cluster.directory.glob("data/*/volumes/1-*.slot"))
        wait_until(
            lambda: all(len(path.read_bytes().rstrip(b"\0")) < 100_000 for path in paths),
            "the part is deallocated",
        )
        lose_metadata(cluster)
        recover_cluster(cluster, NODE_NAMES)
        cluster.run_dev_command("up")
        store_key(cluster, "second")
        assert all(path.stat().st_size < 100_000 for path in paths)

        cluster.run_dev_command("kill", "--all")
        restore_backup(cluster, tmp_path)
        recover_cluster(cluster, NODE_NAMES)
        cluster.run_dev_command("up")
        wait_for_keys(cluster, "first", "second")


def test_volume_between_two_recoveries_keeps_its_tag_key(start_small_cluster, tmp_path):
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=9) as cluster:
        data_directory = cluster.directory / "data"
        cluster.get_report("cluster", "rotate-tag-key")
        for key in ["first", "second"]:
            store_key(cluster, key)
            lose_metadata(cluster)
            move_slot_files(data_directory, tmp_path / key)
            if key == "second":
                move_slot_files(tmp_path / "first", data_directory)
            recover_cluster(cluster, NODE_NAMES)
            cluster.run_dev_command("up")
        cluster.run_dev_command("kill", "--all")
        move_slot_files(tmp_path / "second", data_directory)
        cluster.run_dev_command("up")
        wait_for_keys(cluster, "first", "second")
