"""A shard that is recovered from checkpoints equals one that is recovered by a full scan."""

import subprocess
from contextlib import suppress
from random import Random

import pytest
from botocore.exceptions import ClientError

from support.cluster import Cluster, wait_until
from support.processes import read_log
from support.records import (
    ATTACHMENT,
    FILE_DATA,
    MANIFEST_COPY,
    Record,
    collect_new_records,
    corrupt_records,
    delete_replicas,
    recover_cluster,
)
from support.s3 import NO_RETRIES, Upload
from support.waveforms import Archive, generate_samples

SHARD_COUNT = 3
CLUSTER_OPTIONS = [f"--catalog-shards={SHARD_COUNT}", "--volume-size=1MiB", "--cache-size=0"]
GATEWAYS = ["gateway-0", "gateway-1"]
NODES = [f"node-{index}" for index in range(9)]
SCAN_COUNTERS = ["used_checkpoint_count", "unusable_checkpoint_count", "scanned_copy_count"]


def restart_gateways(cluster: Cluster, checkpoint_interval: str) -> None:
    cluster.run_dev_command("kill", *GATEWAYS)
    cluster.environment["CLAST_CHECKPOINT_INTERVAL"] = checkpoint_interval
    cluster.run_dev_command("up")


def count_log_lines(cluster: Cluster, text: str) -> int:
    return sum(read_log(cluster, name).count(text) for name in GATEWAYS)


def count_checkpointed_copies(cluster: Cluster) -> int:
    lines = [line for name in GATEWAYS for line in read_log(cluster, name).splitlines()]
    counts = [line.split("copy_count=")[1] for line in lines if "stored a checkpoint" in line]
    return sum(int(count.split()[0]) for count in counts)


class Workload:
    """Changes one bucket at random."""

    def __init__(self, cluster: Cluster, seed: int):
        self.cluster, self.random = cluster, Random(seed)
        self.archive = Archive(cluster, "XX", "archive")
        self.client = self.archive.s3_client
        self.contents: dict[str, bytes] = {}
        self.uploads: list[tuple[Upload, list[dict], bytes]] = []
        self.served_keys: list[str] = []
        self.hidden_keys: list[tuple[str, list[str]]] = []
        self.key_count = 0

    def generate_file(self, channel_count: int = 1) -> tuple[str, bytes]:
        self.key_count += 1
        samples = generate_samples(50, self.key_count)
        [record] = self.archive.pack_records(self.random.randrange(100_000), samples)
        stations = [f"{index:03}".encode() for index in range(channel_count)]
        return f"file-{self.key_count}", b"".join(record.replace(b"STA", name) for name in stations)

    def add_key(self, key: str, content: bytes) -> str:
        self.contents[key] = content
        self.served_keys.append(key)
        return key

    def take_served_key(self) -> str:
        self.put_file()
        return self.served_keys.pop(self.random.randrange(len(self.served_keys)))

    def put_file(self, channel_count: int = 1) -> str:
        key, content = self.generate_file(channel_count)
        self.client.put_object(Bucket="archive", Key=key, Body=content)
        return self.add_key(key, content)

    def put_file_with_coded_index(self) -> None:
        self.put_file(channel_count=600)

    def copy_file(self) -> None:
        source, (key, _) = self.put_file(), self.generate_file()
        self.client.copy_object(Bucket="archive", Key=key, CopySource=f"archive/{source}")
        self.add_key(key, self.contents[source])

    def open_upload(self) -> None:
        key, content = self.generate_file()
        upload = Upload(self.client, "archive", key)
        self.uploads.append((upload, upload.upload_parts([content]), content))

    def complete_upload(self) -> None:
        self.open_upload()
        upload, parts, content = self.uploads.pop(0)
        upload.complete(parts)
        self.add_key(upload.identity["Key"], content)

    def exclude_file(self) -> None:
        url = f"s3://archive/{self.take_served_key()}"
        self.cluster.get_report("waveform", "exclude", url)
        self.hidden_keys.append((url, ["waveform", "include"]))

    def supersede_file(self) -> None:
        urls = [f"s3://archive/{key}" for key in (self.take_served_key(), self.put_file())]
        self.cluster.get_report("waveform", "supersede", *urls)

    def withdraw_file(self) -> None:
        url = f"s3://archive/{self.take_served_key()}"
        self.cluster.get_report("withdraw", url, "--reason=test")
        self.hidden_keys.append((url, ["withdraw", "--undo"]))

    def undo_correction(self) -> None:
        self.random.choice([self.exclude_file, self.withdraw_file])()
        url, command = self.hidden_keys.pop(0)
        self.cluster.get_report(*command, url)

    def repeat_damaged_write(self, kind: int) -> None:
        with collect_new_records(self.cluster) as records:
            key = self.put_file()
        corrupt_records(self.cluster, [item for item in records if item.kind == kind], range(1))
        self.client.put_object(Bucket="archive", Key=key, Body=self.contents[key])

    def revise_manifest(self) -> None:
        self.repeat_damaged_write(FILE_DATA)

    def replace_manifest_copy(self) -> None:
        self.repeat_damaged_write(MANIFEST_COPY)

    def crash_gateways(self) -> None:
        """A checkpoint lacks its entry, and a key is not published although it has a copy."""
        self.cluster.set_gateway_faults(["fail_publication", "fail_checkpoint"])
        restart_gateways(self.cluster, "1s")
        failure_count = count_log_lines(self.cluster, "fail_checkpoint")
        key, content = self.generate_file()

        def has_publication_failed() -> bool:
            client = self.cluster.create_client(config=NO_RETRIES)
            with pytest.raises(ClientError) as failure:
                client.put_object(Bucket="archive", Key=key, Body=content)
            return "fail_publication" in str(failure.value)

        wait_until(has_publication_failed, "the copy is stored")
        self.contents[key] = content
        wait_until(
            lambda: count_log_lines(self.cluster, "fail_checkpoint") > failure_count,
            "the chunks of a checkpoint are stored",
        )
        self.cluster.set_gateway_faults([])
        restart_gateways(self.cluster, "1s")

    def run_round(self, *other_operations) -> None:
        operations = [self.put_file] * 8 + [*other_operations]
        operations += [self.put_file_with_coded_index, self.copy_file]
        operations += [self.open_upload, self.complete_upload]
        operations += [self.exclude_file, self.supersede_file]
        operations += [self.withdraw_file, self.undo_correction]
        operations += [self.revise_manifest, self.replace_manifest_copy]
        self.random.shuffle(operations)
        for operation in operations:
            operation()

    def describe_catalog(self) -> dict:
        """Return what clients can see, once every key is published and has a recorded copy."""
        reports = {}

        def has_every_key() -> bool:
            with suppress(subprocess.CalledProcessError):
                for key in self.contents.keys() - reports.keys():
                    reports[key] = self.cluster.get_report("stat", f"s3://archive/{key}")
                backfill = self.cluster.get_report("status")["backfill"]
                return backfill is not None and backfill["unfinished_shard_count"] == 0
            return False

        wait_until(has_every_key, "every key is published")
        availability = self.archive.query_availability()
        assert availability.status_code == 200, availability.text
        listing = self.client.list_objects_v2(Bucket="archive")["Contents"]
        return {
            "reports": reports,
            "listing": listing,
            "availability": availability.text,
            "records": self.archive.fetch_records(sta="000,599"),
            "backfilled_key_count": self.cluster.get_report("status")["backfill"][
                "copied_key_count"
            ],
        }


def recover_shards(cluster: Cluster, pattern: str, *options: str) -> tuple[dict, list[int]]:
    """Return the report of the recovery, and its `SCAN_COUNTERS` separately."""
    delete_replicas(cluster, NODES, pattern)
    report = recover_cluster(cluster, NODES, *options)
    cluster.run_dev_command("up")
    return report, [report.pop(name) for name in SCAN_COUNTERS]


@pytest.mark.parametrize("seed", [0, 1])
def test_recovery_from_checkpoints_equals_the_full_scan(start_small_cluster, seed):
    with start_small_cluster(
        *CLUSTER_OPTIONS, node_count=9, CLAST_CHECKPOINT_INTERVAL="1s"
    ) as cluster:
        workload = Workload(cluster, seed)
        workload.run_round(workload.crash_gateways)
        workload.run_round()
        wait_until(
            lambda: count_checkpointed_copies(cluster) >= len(workload.contents),
            "checkpoints have most copies",
        )
        restart_gateways(cluster, "12h")
        workload.run_round()
        expected = workload.describe_catalog()

        pattern = ["catalog*", f"catalog-{seed % SHARD_COUNT}*"][seed % 2]
        report, (used_count, unusable_count, scanned_count) = recover_shards(cluster, pattern)
        assert used_count > 0
        assert unusable_count == 0
        assert workload.describe_catalog() == expected
        full_report, full_counters = recover_shards(cluster, pattern, "--ignore-checkpoints")
        assert workload.describe_catalog() == expected
        assert full_counters[0] == 0
        assert 0 < scanned_count < full_counters[2] * 2 / 3
        # The order in which the revisions of a key are found decides how many are inserted.
        del report["restored_manifest_count"], full_report["restored_manifest_count"]
        assert report == full_report


def store_checkpoints(cluster: Cluster, copy_count: int) -> list[Record]:
    """Return the records of checkpoints that have `copy_count` further copies."""
    copy_count += count_checkpointed_copies(cluster)
    with collect_new_records(cluster) as records:
        restart_gateways(cluster, "1s")
        wait_until(lambda: count_checkpointed_copies(cluster) >= copy_count, "all have a copy")
        restart_gateways(cluster, "12h")
    return [record for record in records if record.kind == ATTACHMENT]


def test_damaged_checkpoint_is_replaced_by_a_scan_and_then_by_another(start_small_cluster):
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=9) as cluster:
        workload = Workload(cluster, 0)
        for _ in range(20):
            workload.put_file()
        records = store_checkpoints(cluster, 20)
        expected = workload.describe_catalog()
        _, counters = recover_shards(cluster, "catalog*")
        assert counters == [len(records), 0, 0]
        assert workload.describe_catalog() == expected

        cluster.run_dev_command("kill", "--all")
        corrupt_records(cluster, records, range(8))
        report, counters = recover_shards(cluster, "catalog*")
        assert (report["is_complete"], counters) == (True, [0, len(records), 20])
        assert workload.describe_catalog() == expected

        def count_ranges(state: str) -> int:
            volume_ids = {str(record.volume) for record in records}
            return sum(bool(cluster.get_report("volume", "show", id)[state]) for id in volume_ids)

        volume_count = len({record.volume for record in records})
        cluster.run_command("scrub", "--wait")
        wait_until(lambda: count_ranges("unreferenced") == volume_count, "the chunks are marked")
        store_checkpoints(cluster, 20)
        wait_until(lambda: count_ranges("released") == volume_count, "the chunks are released")
        _, counters = recover_shards(cluster, "catalog*")
        assert counters[0] > 0
        assert counters[1:] == [0, 0]
        assert workload.describe_catalog() == expected


def test_copy_that_was_released_after_its_checkpoint_is_not_recorded(start_small_cluster):
    with start_small_cluster(*CLUSTER_OPTIONS, node_count=9) as cluster:
        workload = Workload(cluster, 0)
        with collect_new_records(cluster) as records:
            key = workload.put_file()
        [copy] = [record for record in records if record.kind == MANIFEST_COPY]
        store_checkpoints(cluster, 1)
        corrupt_records(cluster, [copy], range(9))
        cluster.run_command("scrub", "--wait")

        def is_released() -> bool:
            cluster.run_command("volume", "release-unreferenced", str(copy.volume))
            return bool(cluster.get_report("volume", "show", str(copy.volume))["released"])

        wait_until(is_released, "the copy is replaced and released")
        store_checkpoints(cluster, 1)
        # Checkpoints are restored in any order. A repeated write would replace a released copy.
        for _ in range(2):
            _, counters = recover_shards(cluster, "catalog*")
            assert counters == [2, 0, 0]
            with collect_new_records(cluster) as records:
                workload.client.put_object(Bucket="archive", Key=key, Body=workload.contents[key])
            assert [record for record in records if record.kind == MANIFEST_COPY] == []
