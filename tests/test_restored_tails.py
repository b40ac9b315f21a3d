"""A key that was written after a backup is found although a slot cannot show its manifest copy."""

import shutil
from contextlib import suppress

import pytest
from botocore.exceptions import ClientError

from support.backups import (
    NARROW_PROFILE,
    NODE_NAMES,
    choose_absent_holders,
    create_backup,
    restore_backup,
)
from support.cluster import wait_until
from support.records import MANIFEST_COPY, collect_new_records, corrupt_records


def put_key(cluster, key: str) -> bool:
    with suppress(ClientError):
        cluster.create_client().put_object(Bucket="archive", Key=key, Body=key.encode() * 4000)
        return True
    return False


@pytest.fixture
def cluster(start_small_cluster):
    with start_small_cluster(
        "--gateways=1",
        "--catalog-shards=1",
        "--repair-delay=1h",
        node_count=9,
        profile=NARROW_PROFILE,
        CLAST_MAX_ACTIVE_VOLUMES="1",
    ) as cluster:
        cluster.wait_for_latest_format()
        cluster.create_client().create_bucket(Bucket="archive")
        wait_until(lambda: put_key(cluster, "before"), "the key is acknowledged")
        yield cluster


def write_key_and_restore_backup(cluster, directory):
    """Return the records of the key `after`. Every process is stopped."""
    create_backup(cluster, directory)
    with collect_new_records(cluster) as records:
        # The pause for the backup can mark nodes as down.
        wait_until(lambda: put_key(cluster, "after"), "the key is acknowledged")
    cluster.run_dev_command("kill", "gateway-0")
    cluster.run_dev_command("kill", "--all")
    restore_backup(cluster, directory)
    return records


def is_history_lost(cluster) -> bool:
    return "lost_history" in str(cluster.get_report("status")["notices"])


def test_damaged_copy_in_the_first_slot_does_not_hide_the_backup(cluster, tmp_path):
    choose_absent_holders(cluster)  # Waits for the voters.
    records = write_key_and_restore_backup(cluster, tmp_path)
    copies = [record for record in records if record.kind == MANIFEST_COPY]
    assert 0 < len(copies) < len(records)
    corrupt_records(cluster, copies, range(1))
    cluster.run_dev_command("start", *NODE_NAMES)
    cluster.run_dev_command("start", "gateway-0")
    wait_until(lambda: is_history_lost(cluster), "the gateway has the proof")


def test_finalization_keeps_a_tail_that_a_file_on_another_node_completes(cluster, tmp_path):
    absent_nodes = choose_absent_holders(cluster)
    running_nodes = sorted(set(NODE_NAMES) - absent_nodes)
    write_key_and_restore_backup(cluster, tmp_path)
    # The old volume table does not name these files on these nodes, as after a repair or a move.
    for source, destination in zip(absent_nodes, running_nodes, strict=False):
        for path in cluster.directory.glob(f"data/{source}/volumes/1-*.slot"):
            shutil.move(path, cluster.directory / "data" / destination / "volumes")
    cluster.run_dev_command("start", *running_nodes)
    cluster.run_dev_command("start", "gateway-0")

    def finalize_until_proven() -> bool:
        cluster.run_command("volume", "finalize", "1", "--accept-data-loss")
        return is_history_lost(cluster)

    wait_until(finalize_until_proven, "the gateway has the proof")
