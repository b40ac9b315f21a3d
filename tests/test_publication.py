"""Whatever a client has seen survives the loss of the catalog, wherever its writer stopped."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from support.cluster import wait_until
from support.records import collect_new_records, corrupt_records, list_records, rebuild_catalog
from support.s3 import NO_RETRIES, expect_error, generate_bytes, read_object
from support.waveforms import Archive, generate_samples


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--nodes", "9", "--cache-size", "0") as cluster:
        yield cluster


def list_keys(client, bucket: str) -> set[str]:
    return {entry["Key"] for entry in client.list_objects_v2(Bucket=bucket).get("Contents", [])}


def try_put(client, bucket: str, key: str, data: bytes) -> str:
    """Return "OK" or the text of the error."""
    try:
        client.put_object(Bucket=bucket, Key=key, Body=data)
    except ClientError as error:
        return str(error)
    return "OK"


def abandon_writes(cluster, fault: str, bucket: str, keys: list[str]) -> None:
    """Set `fault`, let it fail a write of each key, and kill the gateway of these writes."""
    cluster.set_gateway_faults([fault])
    # A running process would notice the fault only after a delay.
    cluster.run_dev_command("kill", "gateway-0")
    cluster.run_dev_command("start", "gateway-0")
    writer = cluster.create_client(0, NO_RETRIES)
    for key in keys:
        wait_until(lambda key=key: fault in try_put(writer, bucket, key, b"first"), "it fails")
    cluster.run_dev_command("kill", "gateway-0")


def test_changes_without_a_manifest_copy_are_not_seen(cluster):
    archive, client = Archive(cluster, "10"), cluster.create_client(0, NO_RETRIES)
    archive.store_file("day", archive.pack_records(0, generate_samples(1000)))
    # The catalog keeps its quorum, but no volume can be written. An empty object needs no chunk.
    cluster.run_dev_command("kill", "node-0")
    # An append to a volume that is still open would leave a copy on the other holders.
    wait_until(
        lambda: all(volume["owner"] is None for volume in cluster.get_report("volume", "list")),
        "every volume is sealed",
    )
    wait_until(
        lambda: "writes are unavailable" in try_put(client, archive.bucket, "empty", b""),
        "the write fails at its manifest copy",
    )
    exclusion = ["waveform", "exclude", f"s3://{archive.bucket}/day"]
    wait_until(
        lambda: "writes are unavailable" in archive.run_command(*exclusion).stderr,
        "the exclusion fails at its manifest copy",
    )
    seen_state = (list_keys(client, archive.bucket), archive.fetch_records())
    rebuild_catalog(cluster)
    client = cluster.create_client()
    assert (list_keys(client, archive.bucket), archive.fetch_records()) == seen_state
    client.put_object(Bucket=archive.bucket, Key="empty", Body=b"the key is free")


@pytest.mark.parametrize("fault", ["fail_manifest_copy", "fail_publication"])
def test_key_of_a_dead_writer_is_finished_by_other_gateways(cluster, other_client, bucket, fault):
    abandon_writes(cluster, fault, bucket, ["abandoned", "contested"])
    assert list_keys(other_client, bucket) == set()
    cluster.set_gateway_faults([])
    with expect_error(409, "ObjectAlreadyExists"):
        other_client.put_object(Bucket=bucket, Key="contested", Body=b"second")
    assert read_object(other_client, bucket, "contested") == b"first"
    cluster.run_dev_command("start", "gateway-0")
    wait_until(lambda: "abandoned" in list_keys(other_client, bucket), "the key is published")
    assert read_object(other_client, bucket, "abandoned") == b"first"


def test_unreadable_key_of_a_dead_writer_stays_invisible(cluster, other_client, bucket):
    with collect_new_records(cluster) as records:
        abandon_writes(cluster, "fail_manifest_copy", bucket, ["lost"])
    corrupt_records(cluster, records, range(9))
    cluster.set_gateway_faults([])
    cluster.run_dev_command("start", "gateway-0")
    logs = list(cluster.directory.glob("logs/gateway-*"))
    wait_until(
        lambda: any(f'"{bucket}" is unreadable' in path.read_text() for path in logs),
        "a gateway has tried to publish the key",
    )
    assert list_keys(other_client, bucket) == set()
    other_client.put_object(Bucket=bucket, Key="lost", Body=b"first")
    assert read_object(other_client, bucket, "lost") == b"first"
    wait_until(lambda: not records & list_records(cluster), "the lost chunk is released")


def test_winners_of_races_survive_a_recovery(cluster, bucket):
    clients = [cluster.create_client(index) for index in range(2)]
    writes = [(str(key), seed) for key in range(20) for seed in range(4)]

    def run_write(write: tuple[str, int]) -> str:
        key, seed = write
        return try_put(clients[seed % 2], bucket, key, generate_bytes(1000, seed))

    with ThreadPoolExecutor(8) as pool:
        results = zip(writes, pool.map(run_write, writes), strict=True)
        winners = [write for write, result in results if result == "OK"]
    assert [key for key, _ in winners] == [str(key) for key in range(20)]
    assert rebuild_catalog(cluster)["losses"]["conflicting_objects"] == []
    for key, seed in winners:
        assert read_object(clients[0], bucket, key) == generate_bytes(1000, seed)
