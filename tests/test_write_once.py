"""Keys are write-once, and a repeat with the same bytes succeeds."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.raw_http import SignedRequest, receive_response
from support.s3 import MIB, Upload, expect_error, generate_bytes, read_object

DATA = generate_bytes(7 * MIB)


def write_object(client, bucket: str, data: bytes, first_part_size: int | None) -> dict:
    """Store `data` under "key" in two parts, or with PutObject if `first_part_size` is None."""
    if first_part_size is None:
        return client.put_object(Bucket=bucket, Key="key", Body=data)
    upload = Upload(client, bucket, "key")
    return upload.complete(upload.upload_parts([data[:first_part_size], data[first_part_size:]]))


@pytest.mark.parametrize("original_part_size", [None, 5 * MIB])
@pytest.mark.parametrize("repeated_part_size", [None, 5 * MIB, 6 * MIB + 1])
def test_repeat_succeeds_only_with_the_same_bytes(
    client, other_client, bucket, original_part_size, repeated_part_size
):
    etag = write_object(client, bucket, DATA, original_part_size)["ETag"]
    assert write_object(other_client, bucket, DATA, repeated_part_size)["ETag"] == etag
    changed = DATA[:-1] + bytes([DATA[-1] ^ 1])
    with expect_error(409, "ObjectAlreadyExists", "write-once"):
        write_object(other_client, bucket, changed, repeated_part_size)
    assert read_object(client, bucket, "key") == DATA


def test_exactly_one_of_racing_writers_succeeds(client, other_client, bucket):
    with ThreadPoolExecutor(8) as executor:
        writes = {
            bytes([index]): executor.submit(write_object, writer, bucket, bytes([index]), None)
            for index, writer in enumerate([client, other_client] * 4)
        }
    stored = read_object(client, bucket, "key")
    assert read_object(other_client, bucket, "key") == stored
    assert writes.pop(stored).exception() is None
    for write in writes.values():
        with expect_error(409, "ObjectAlreadyExists"):
            write.result()


def test_deletion_is_refused(client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    with expect_error(405, "MethodNotAllowed", "write-once"):
        client.delete_object(Bucket=bucket, Key="key")
    with expect_error(405, "MethodNotAllowed", "write-once"):
        client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "key"}]})
    with expect_error(405, "MethodNotAllowed", "write-once"):
        client.delete_bucket(Bucket=bucket)
    assert read_object(client, bucket, "key") == b"data"


def test_deletion_of_absent_keys_succeeds(cluster, client, bucket):
    client.delete_object(Bucket=bucket, Key="key")
    objects = [{"Key": "absent"}, {"Key": "key"}]
    assert client.delete_objects(Bucket=bucket, Delete={"Objects": objects})["Deleted"] == objects
    quiet_deletion = {"Objects": objects, "Quiet": True}
    assert "Deleted" not in client.delete_objects(Bucket=bucket, Delete=quiet_deletion)
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    with expect_error(405, "MethodNotAllowed", 'key "key"'):
        client.delete_objects(Bucket=bucket, Delete=quiet_deletion)
    reader = cluster.create_client(**cluster.create_key("--read", bucket))
    with expect_error(403, "AccessDenied"):
        reader.delete_object(Bucket=bucket, Key="absent")


def test_conditional_writes(client, bucket):
    target = {"Bucket": bucket, "Key": "key"}
    with expect_error(404, "NoSuchKey"):
        client.put_object(**target, Body=b"data", IfMatch='"other"')
    etag = client.put_object(**target, Body=b"data", IfNoneMatch="*")["ETag"]
    assert client.put_object(**target, Body=b"data", IfMatch=etag)["ETag"] == etag
    for body in (b"data", b"other data"):
        for condition in ({"IfNoneMatch": "*"}, {"IfMatch": '"other"'}):
            with expect_error(412, "PreconditionFailed"):
                client.put_object(**target, Body=body, **condition)


def test_exactly_one_of_identical_conditional_empty_writes_succeeds(cluster, object_url):
    for index in range(10):
        request = SignedRequest(cluster, "PUT", f"{object_url}{index}", {"if-none-match": "*"})
        connections = [request.begin() for _ in range(8)]
        statuses = sorted(receive_response(connection).status for connection in connections)
        assert statuses == [200] + [412] * 7
