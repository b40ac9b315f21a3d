"""Writes the archive of a stopped cluster that test_formats.py opens. See docs/formats.md.

The archive holds the development cluster in `cluster/`, the fragments of one chunk in
`fragments/`, and `expected.json`, whose digests are computed from the uploaded bytes.
"""

import argparse
import io
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import numpy as np
from obspy import Stream, Trace, UTCDateTime

from support.cluster import Cluster, start_cluster, wait_until
from support.raw_http import SignedRequest, send_request
from support.records import FILE_DATA, collect_new_records, corrupt_records, list_records
from support.s3 import MIB, Upload, generate_bytes

CLUSTER_OPTIONS = ["--profile", "small", "--nodes", "9", "--sites", "3", "--gateways", "1"]
CLUSTER_OPTIONS += ["--cache-size", "0"]
CHUNK_SIZE = 256 << 10
# Linear combinations of periodic data are periodic, so parity slots compress too.
PERIOD = 251
# The key of the last purged entry, in the store of a replica.
PURGED_KEY = b"purged"


def generate_periodic_bytes(size: int, seed: int) -> bytes:
    return (generate_bytes(PERIOD, seed) * (size // PERIOD + 1))[:size]


def generate_miniseed(network: str, station_count: int) -> bytes:
    """Return an hour at 1 Hz from 2024-03-01, in which sample `i` of station `s` is `i + s`."""
    header = {"network": network, "channel": "LHZ", "starttime": UTCDateTime("2024-03-01")}
    traces = [
        Trace(np.arange(3600, dtype=np.int32) + index, header | {"station": f"S{index}"})
        for index in range(station_count)
    ]
    output = io.BytesIO()
    Stream(traces).write(output, format="MSEED", reclen=512, encoding="STEIM2")
    return output.getvalue()


def store_files(client) -> dict[str, bytes]:
    """Fill the bucket "archive" and return the content of each key."""
    files = {
        "empty": b"",
        "short": b"shorter than one symbol",
        "plain": generate_periodic_bytes(CHUNK_SIZE, seed=9),
        "chunks/Zürich": generate_periodic_bytes(2 * CHUNK_SIZE + 5000, seed=1),
        "inline-index.mseed": generate_miniseed("XA", station_count=2),
        "coded-index.mseed": generate_miniseed("XB", station_count=150),
        "excluded.mseed": generate_miniseed("XC", station_count=2),
        "superseded.mseed": generate_miniseed("XD", station_count=3),
        "successor.mseed": generate_miniseed("XD", station_count=2),
        "tagged": b"an object with tags",
    }
    for key, body in files.items():
        tags = {"Tagging": "project=alps&city=Z%C3%BCrich"} if key == "tagged" else {}
        metadata = {"origin": "fixture"}
        client.put_object(Bucket="archive", Key=key, Body=body, Metadata=metadata, **tags)

    client.copy_object(Bucket="archive", Key="copy", CopySource="archive/chunks/Zürich")
    parts = [generate_periodic_bytes(5 * MIB + 1, seed=2), generate_periodic_bytes(9000, seed=3)]
    upload = Upload(client, "archive", "multipart", Metadata={"origin": "fixture"})
    # The replaced part leaves a released range in a volume.
    upload.upload_part(1, generate_periodic_bytes(CHUNK_SIZE, seed=4))
    upload.complete(upload.upload_parts(parts))
    return files | {"copy": files["chunks/Zürich"], "multipart": b"".join(parts)}


def store_revised_file(cluster: Cluster, key: str) -> bytes:
    """Upload `key`, destroy its chunk and upload it again, which revises its manifest."""
    client, body = cluster.create_client(), generate_periodic_bytes(7000, seed=5)
    arguments = {"Bucket": "archive", "Key": key, "Body": body, "Metadata": {"origin": "fixture"}}
    with collect_new_records(cluster) as records:
        client.put_object(**arguments)
    data_records = {record for record in records if record.kind == FILE_DATA}
    corrupt_records(cluster, data_records, range(9))
    client.put_object(**arguments)
    wait_until(lambda: not data_records & list_records(cluster), "the first chunk is released")
    return body


def correct_files(cluster: Cluster) -> str:
    """Exclude, supersede and withdraw one file each, and return a time before the corrections."""
    body = generate_miniseed("XE", station_count=2)
    cluster.create_client().put_object(Bucket="private", Key="withdrawn.mseed", Body=body)
    time.sleep(1)
    uncorrected_time = str(UTCDateTime())
    time.sleep(1)
    cluster.get_report("waveform", "exclude", "s3://archive/excluded.mseed")
    urls = ["s3://archive/superseded.mseed", "s3://archive/successor.mseed"]
    cluster.get_report("waveform", "supersede", *urls)
    cluster.get_report("withdraw", "s3://private/withdrawn.mseed", "--reason", "fixture")
    return uncorrected_time


def compact_log(cluster: Cluster, group_pattern: str, append_entries: Callable[[], None]) -> None:
    """Call `append_entries` until every node has purged entries of a group that matches."""

    def has_purged_entries(node: Path) -> bool:
        paths = node.glob(f"raft/replicas/{group_pattern}/**/*")
        with suppress(FileNotFoundError):
            return any(path.is_file() and PURGED_KEY in path.read_bytes() for path in paths)
        return False

    nodes = list(cluster.directory.glob("data/node-*/"))
    while not all(map(has_purged_entries, nodes)):
        for _ in range(500):
            append_entries()


def compact_logs(cluster: Cluster) -> None:
    """Fill the logs of `cluster` and of one catalog shard with commands that leave no rows."""
    client = cluster.create_client()

    def toggle_setting() -> None:
        url = f"{cluster.admin_endpoint}/clast-admin/v1/settings"
        for is_enabled in [False, True]:
            body = json.dumps({"rebalance": is_enabled}).encode()
            headers = {"x-amz-content-sha256": sha256(body).hexdigest()}
            response = SignedRequest(cluster, "POST", url, headers).send(body)
            assert response.status == 200, response.data

    def abort_new_upload() -> None:
        client.abort_multipart_upload(**Upload(client, "private", "open").identity)

    compact_log(cluster, "cluster*", toggle_setting)
    compact_log(cluster, "catalog*", abort_new_upload)


def start_open_upload(client) -> dict:
    """Leave an upload of "private/open" with one staged part, and return what completes it."""
    body = generate_periodic_bytes(3000, seed=6)
    name = {"Bucket": "private", "Key": "open"}
    name["UploadId"] = client.create_multipart_upload(**name)["UploadId"]
    part = {"PartNumber": 1, "ETag": client.upload_part(**name, PartNumber=1, Body=body)["ETag"]}
    completion = name | {"MultipartUpload": {"Parts": [part]}}
    return {"completion": completion, "digest": sha256(body).hexdigest()}


def populate_cluster(cluster: Cluster, fragment_directory: Path) -> dict:
    """Store files, create a key, export fragments, and return the content of expected.json."""
    client = cluster.create_client()
    for bucket in ["archive", "private"]:
        client.create_bucket(Bucket=bucket)
    files = store_files(client) | {"revised": store_revised_file(cluster, "revised")}
    uncorrected_time = correct_files(cluster)
    compact_logs(cluster)
    cluster.get_report("cluster", "set", "--retirement-delay", "3d", "--max-stripe-depth", "4")
    open_upload = start_open_upload(client)
    source = ["s3://archive/plain", "--chunk", "0"]
    cluster.get_report("fragment", "export", *source, "--output-dir", fragment_directory)
    cluster.get_report("scrub", "--wait")
    wait_until(lambda: not cluster.get_report("status")["degraded_volume_count"], "repairs end")
    return {
        "file_digests": {key: sha256(body).hexdigest() for key, body in files.items()},
        "chunk_digest": sha256(files["plain"]).hexdigest(),
        "open_upload": open_upload,
        "uncorrected_time": uncorrected_time,
        "restored_bytes": cluster.get_report("status")["repair"]["restored_bytes"],
        "read_key": cluster.create_key("--read", "archive"),
    }


def store_unrestricted_keys(cluster: Cluster) -> dict:
    """Store keys and metadata that only programs up to format 2 accept, and return them."""
    keys = ["a\x1b", "a b", "a\ue000", "a\ufffe", "b"]
    metadata = {f"name{index}": "value" for index in range(120)}
    client = cluster.create_client()
    client.create_bucket(Bucket="archive")
    for key in keys:
        parameters = {"Bucket": "archive", "Key": key, "Metadata": metadata}
        url = client.generate_presigned_url("put_object", parameters)
        assert send_request("PUT", url, {}, b"data").status == 200
    return {"keys": keys, "metadata": metadata}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the clast binary that writes the cluster")
    parser.add_argument("output", type=Path, help="the .tar.xz file to create")
    parser.add_argument(
        "--unrestricted-keys", action="store_true", help="store only keys that are now refused"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        with start_cluster(arguments.binary, directory / "cluster", *CLUSTER_OPTIONS) as cluster:
            members = ["cluster/dev.json", "cluster/credentials", "cluster/data"]
            if arguments.unrestricted_keys:
                expected = store_unrestricted_keys(cluster)
            else:
                expected = populate_cluster(cluster, directory / "fragments")
                members.append("fragments")
            (directory / "expected.json").write_text(json.dumps(expected, indent=2))
            cluster.run_dev_command("down")
            # The large dictionary of level 9 spans the replicas, which are nearly equal.
            command = ["tar", "--create", "--use-compress-program=xz -9 -T1", "--sparse"]
            # A ballast file is random, and a node creates it again.
            command += ["--exclude=ballast", "expected.json", *members]
            with arguments.output.open("xb") as output:
                subprocess.run(command, cwd=directory, stdout=output, check=True)


if __name__ == "__main__":
    main()
