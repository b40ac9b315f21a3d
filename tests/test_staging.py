"""Short parts are staged, rewritten as full stripes by their completion, and then freed."""

import shutil
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
import s3fs
from botocore.exceptions import BotoCoreError

from support.clients import run_client
from support.cluster import wait_until
from support.raw_http import read_counter
from support.records import list_records, recover_cluster
from support.s3 import MIB, NO_RETRIES, Upload, expect_error, generate_bytes, read_object

STRIPE_SIZE = 16 * MIB
PART_SIZE = 5 * MIB + 1
STAGING_BASE = 10**15
DATA = generate_bytes(2 * STRIPE_SIZE + 1001)
EXPECTED_DEPTHS = [8, 9]


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    """Its stripes are longer than the default parts of most clients."""
    with start_small_cluster("--cache-size", "0", profile="4,3,3,3,2MiB") as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off", "--max-stripe-depth", "8")
        yield cluster


def list_staging_volumes(cluster) -> list[dict]:
    volumes = cluster.get_report("volume", "list")
    return [volume for volume in volumes if volume["class"] == "staging"]


def list_staged_records(cluster) -> set:
    return {record for record in list_records(cluster) if record.volume > STAGING_BASE}


def wait_for_staging_deletion(cluster) -> None:
    def is_deleted() -> bool:
        paths = cluster.directory.glob("data/*/volumes/*.slot")
        has_files = any(int(path.name.split("-")[0]) > STAGING_BASE for path in paths)
        return not has_files and not list_staging_volumes(cluster)

    wait_until(is_deleted, "all staging volumes and their files are deleted")


def upload_parts(cluster, bucket: str, key: str, data: bytes = DATA) -> tuple[Upload, list[dict]]:
    """Upload short parts in reverse order, alternating between the gateways."""
    clients = [cluster.create_client(index) for index in range(2)]
    upload, parts = Upload(clients[0], bucket, key), []
    for index, offset in reversed(list(enumerate(range(0, len(data), PART_SIZE)))):
        body = data[offset : offset + PART_SIZE]
        parts.insert(0, upload.upload_part(index + 1, body, clients[index % 2]))
    return upload, parts


def assert_stripes(cluster, bucket: str, key: str, data=DATA, depths=EXPECTED_DEPTHS) -> None:
    stat = cluster.get_report("stat", f"s3://{bucket}/{key}")
    assert [stripe["depth"] for stripe in stat["stripes"]] == depths
    assert len(stat["part_sizes"]) > 1
    assert max(stat["volumes"]) < STAGING_BASE
    assert read_object(cluster.create_client(1), bucket, key) == data


@pytest.fixture
def start_paused_completion(cluster):
    """Start a completion on the first gateway, and return once it has rewritten one stripe."""

    def start_completion(upload: Upload, parts: list[dict]) -> Future:
        expected_bytes = read_counter(cluster, "written_bytes") + STRIPE_SIZE
        complete = cluster.create_client(0, NO_RETRIES).complete_multipart_upload
        future = executor.submit(complete, **upload.identity, MultipartUpload={"Parts": parts})
        wait_until(
            lambda: read_counter(cluster, "written_bytes") >= expected_bytes,
            "the first stripe is rewritten",
        )
        assert not future.done()
        return future

    cluster.set_gateway_faults(["pause_rewrite"], [0])
    with ThreadPoolExecutor() as executor:
        yield start_completion
        cluster.set_gateway_faults([])


@pytest.mark.parametrize(
    ("command_line", "size", "depths"),
    [
        ("aws s3 cp source s3://{}/key", len(DATA), EXPECTED_DEPTHS),
        # Only the threshold differs from the default, which is 200 MiB.
        ("rclone copyto --s3-upload-cutoff 5M source clast:{}/key", len(DATA), EXPECTED_DEPTHS),
        ("s5cmd cp source s3://{}/key", 56 * MIB, [8, 8, 9, 3]),
    ],
)
def test_command_line_clients(cluster, bucket, tmp_path, command_line, size, depths):
    data, credentials = generate_bytes(size), cluster.create_key("--read-write", bucket)
    (tmp_path / "source").write_bytes(data)
    run_client(cluster, credentials, tmp_path, command_line.format(bucket))
    assert_stripes(cluster, bucket, "key", data, depths)


def test_boto3_upload_is_rewritten_and_its_copy_is_shared(cluster, client, bucket, tmp_path):
    (tmp_path / "source").write_bytes(DATA)
    client.upload_file(tmp_path / "source", bucket, "key")
    written_bytes = read_counter(cluster, "written_bytes")
    client.copy({"Bucket": bucket, "Key": "key"}, bucket, "copy")
    assert read_counter(cluster, "written_bytes") - written_bytes < MIB // 16
    for key in ["key", "copy"]:
        assert_stripes(cluster, bucket, key)


def test_long_parts_of_s3fs_and_clast_put_are_written_once(cluster, bucket, tmp_path):
    data, description = generate_bytes(65 * MIB), cluster.description
    long_data = generate_bytes(129 * MIB)
    (tmp_path / "source").write_bytes(long_data)
    written_bytes = read_counter(cluster, "written_bytes")
    cluster.get_report("put", tmp_path / "source", f"s3://{bucket}/put")
    file_system = s3fs.S3FileSystem(
        endpoint_url=cluster.endpoint,
        key=description["access_key"],
        secret=description["secret_key"],
    )
    with file_system.open(f"{bucket}/s3fs", "wb") as file:
        for offset in range(0, len(data), MIB):
            file.write(data[offset : offset + MIB])
    # The second part of s3fs has 15 MiB, and is written twice.
    assert (read_counter(cluster, "written_bytes") - written_bytes) // MIB == 129 + 65 + 15
    assert_stripes(cluster, bucket, "put", long_data, [8] * 7 + [9])
    assert_stripes(cluster, bucket, "s3fs", data, [8, 8, 9, 8])


def test_short_parts_are_joined_around_long_and_copied_ones(cluster, client, bucket):
    bodies = [generate_bytes(size * MIB, seed) for seed, size in enumerate([5, 7, 16, 6, 5, 1])]
    source, upload = {"Bucket": bucket, "Key": "source"}, Upload(client, bucket, "key")
    client.put_object(**source, Body=bodies[3])
    parts = upload.upload_parts([*bodies, b"omitted"])
    parts[3] = upload.copy_part(4, source)
    upload.complete(parts[:-1])
    assert_stripes(cluster, bucket, "key", b"".join(bodies), [6, 8, 3, 3])


def test_completion_survives_the_deletion_of_its_parts_by_another_request(
    cluster, other_client, bucket, start_paused_completion
):
    uploads = [upload_parts(cluster, bucket, key) for key in ["completed", "aborted"]]
    futures = [start_paused_completion(*upload) for upload in uploads]
    (completed, parts), (aborted, _) = uploads
    completed.client = other_client
    with ThreadPoolExecutor() as executor:
        [etag] = {response["ETag"] for response in executor.map(completed.complete, [parts] * 2)}
    other_client.abort_multipart_upload(**aborted.identity)
    wait_for_staging_deletion(cluster)

    cluster.set_gateway_faults([])
    assert futures[0].result()["ETag"] == etag
    assert futures[1].exception().response["Error"]["Code"] == "NoSuchUpload"
    assert_stripes(cluster, bucket, "completed")


def test_killed_gateway_leaves_no_staged_data(
    cluster, other_client, bucket, start_paused_completion
):
    upload, parts = upload_parts(cluster, bucket, "key")
    open_upload = Upload(upload.client, bucket, "open")
    open_parts = open_upload.upload_parts([b"part"])
    future = start_paused_completion(upload, parts)
    cluster.run_dev_command("kill", "gateway-0")
    assert isinstance(future.exception(), BotoCoreError)
    upload.client = open_upload.client = other_client
    upload.complete(parts)
    cluster.run_dev_command("start", "gateway-0")

    wait_until(lambda: len(list_staged_records(cluster)) == 1, "only the open part is staged")
    open_upload.complete(open_parts)
    wait_for_staging_deletion(cluster)
    assert read_object(other_client, bucket, "open") == b"part"
    assert_stripes(cluster, bucket, "key")


def test_staged_part_is_repaired(cluster, client, bucket):
    data, upload = generate_bytes(3 * MIB), Upload(client, bucket, "key")
    parts = upload.upload_parts([data])
    volume = [volume for volume in list_staging_volumes(cluster) if volume["committed_length"]][-1]

    def count_replaced_slots() -> int:
        slots = cluster.get_report("volume", "show", str(volume["id"]))["slots"]
        return sum(
            slot["state"] == "active" and slot["generation"] != original["generation"]
            for slot, original in zip(slots, volume["slots"], strict=True)
        )

    # The three remaining original files cannot decode the part.
    for indices in [range(3), range(3, 6)]:
        names = [volume["slots"][index]["node"] for index in indices]
        cluster.run_dev_command("kill", *names)
        for index in indices:
            [path] = cluster.directory.glob(f"data/*/volumes/{volume['id']}-{index}-*.slot")
            path.unlink()
        cluster.run_dev_command("start", *names)
        wait_until(lambda count=indices.stop: count_replaced_slots() >= count, "slots are repaired")
    upload.complete(parts)
    assert read_object(client, bucket, "key") == data


@pytest.mark.parametrize("lost_groups", ["cluster*", "*"])
def test_recovery_keeps_staged_parts_as_long_as_their_upload(cluster, bucket, lost_groups):
    data = DATA[: 6 * MIB]
    (completed, parts), (upload, open_parts) = (
        upload_parts(cluster, bucket, key, data) for key in ["completed", "open"]
    )
    completed.complete(parts)
    cluster.run_dev_command("kill", "--all")
    for path in cluster.directory.glob(f"data/*/raft/replicas/{lost_groups}"):
        shutil.rmtree(path)
    nodes = [node["name"] for node in cluster.description["nodes"]]
    assert recover_cluster(cluster, nodes)["is_complete"]
    cluster.run_dev_command("up")

    if lost_groups == "*":
        with expect_error(404, "NoSuchUpload"):
            upload.complete(open_parts)
    else:
        wait_until(lambda: len(list_staged_records(cluster)) == 4, "only the open parts are staged")
        upload.complete(open_parts)
        assert_stripes(cluster, bucket, "open", data, [3])
    wait_for_staging_deletion(cluster)
    assert_stripes(cluster, bucket, "completed", data, [3])
