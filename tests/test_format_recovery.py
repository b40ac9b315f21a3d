"""A cluster of each earlier format loses its metadata, and is recovered from its slot files."""

import json
import shutil
from contextlib import suppress
from hashlib import sha256

import pytest
from botocore.exceptions import ClientError

from support.cluster import Cluster, wait_until
from support.format_fixture import FIXTURE_VERSIONS, extract_fixture
from support.records import recover_cluster
from support.s3 import expect_error, read_object
from support.waveforms import MIDNIGHT, list_fixture_extents

# The only released range of a fixture, if it is the first chunk of the revised key, in volume 1.
REPLACED_CHUNKS = {version: {"start": 1_638_912, "end": 1_640_960} for version in [15, 16, 17, 18]}


def assert_attributes_are_recovered(cluster: Cluster) -> None:
    """Check the tags, the supersession and the withdrawal, which only manifest copies still had."""
    assert cluster.get_report("stat", "s3://archive/tagged")["tags"]["city"] == "Zürich"
    entries = {entry["key"]: entry for entry in cluster.get_report("ls", "s3://archive/")}
    assert entries["superseded.mseed"]["superseded_by"] == "successor.mseed"
    with expect_error(403, "AccessDenied"):
        read_object(cluster.create_client(), "private", "withdrawn.mseed")


@pytest.mark.parametrize("version", FIXTURE_VERSIONS)
def test_slot_files_are_recovered_when_their_holders_return(clast_binary, tmp_path, version):
    """One volume of each fixture has a released range, which is marked after the activation."""
    extract_fixture(version, tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())["file_digests"]
    cluster = Cluster(clast_binary, tmp_path / "cluster", {"CLAST_MAY_BOOTSTRAP": "true"})
    for path in cluster.directory.glob("data/*/raft"):
        shutil.rmtree(path)
    # The gateway still knows the origin of the lost cluster, and no node does.
    assert (cluster.directory / "data/gateway-0.peers").exists()

    def read_digests() -> dict[str, str] | None:
        client = cluster.create_client()
        with suppress(ClientError):
            listing = client.list_objects_v2(Bucket="archive").get("Contents", [])
            keys = [entry["Key"] for entry in listing]
            return {key: sha256(read_object(client, "archive", key)).hexdigest() for key in keys}
        return None

    def has_notice(kind: str) -> bool:
        return any(notice["kind"] == kind for notice in cluster.get_report("status")["notices"])

    def is_hole_explained() -> bool:
        """If a key's first revision returns before its second, the latter releases the chunk."""
        released = cluster.get_report("volume", "show", "1")["released"]
        is_released = version in REPLACED_CHUNKS and released == [REPLACED_CHUNKS[version]]
        return is_released or has_notice("unreferenced_ranges")

    try:
        report = recover_cluster(
            cluster,
            ["node-0", "node-1", "node-2"],
            "--accept-data-loss",
            "--accept-lost-withdrawals",
        )
        assert report["object_count"] == 0
        assert report["unreconciled_volumes"] == report["losses"]["unreadable_volumes"] != []
        cluster.run_dev_command("up")
        wait_until(lambda: read_digests() == expected, "every file is listed and readable")
        wait_until(lambda: not has_notice("unreconciled_volumes"), "every volume is reconciled")
        wait_until(is_hole_explained, "the released range is marked or released again")
        extents = list_fixture_extents(cluster)
        assert extents["XA"] == extents["XB"] == str(MIDNIGHT)
        assert "XC" not in extents
        if version >= 15:
            assert_attributes_are_recovered(cluster)
    finally:
        cluster.run_dev_command("down")
