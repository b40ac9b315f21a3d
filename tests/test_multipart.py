"""Multipart uploads."""

import hashlib

import pytest

from support.s3 import (
    MIB,
    Upload,
    assert_bucket_is_empty,
    expect_error,
    generate_bytes,
    read_object,
)


@pytest.fixture
def upload(client, bucket):
    return Upload(client, bucket, "key", ContentType="text/plain", Metadata={"station": "ULN"})


def test_parts_of_any_size_arrive_in_any_order_through_any_gateway(other_client, bucket, upload):
    bodies = [generate_bytes(size) for size in (5 * MIB + 1, 9 * MIB - 7, 3)]
    last = upload.upload_part(10_000, bodies[2], other_client)
    upload.upload_part(7, b"replaced")
    upload.upload_part(8, b"not listed")
    first = upload.upload_part(2, bodies[0])
    second = upload.upload_part(7, bodies[1], other_client)
    assert_bucket_is_empty(other_client, bucket)

    etag = upload.complete([first, second, last])["ETag"]
    digests = b"".join(hashlib.md5(body).digest() for body in bodies)
    assert etag == f'"{hashlib.md5(digests).hexdigest()}-3"'
    response = other_client.get_object(Bucket=bucket, Key="key", PartNumber=2)
    assert response["Body"].read() == bodies[1]
    assert (response["ETag"], response["PartsCount"]) == (etag, 3)
    assert (response["ContentType"], response["Metadata"]) == ("text/plain", {"station": "ULN"})
    assert read_object(other_client, bucket, "key") == b"".join(bodies)
    with expect_error(416, "InvalidPartNumber"):
        read_object(other_client, bucket, "key", PartNumber=4)


def test_completion_can_be_repeated_only_with_the_same_parts(upload):
    first, second = upload.upload_parts([b"first", b"second"])
    etag = upload.complete([first])["ETag"]
    assert upload.complete([first])["ETag"] == etag
    with expect_error(404, "NoSuchUpload"):
        upload.complete([second])


def test_invalid_completion_leaves_the_upload_open(client, bucket, upload):
    first, second = upload.upload_parts([b"first", b"second"])
    for parts, code in [
        ([first, second], "EntityTooSmall"),
        ([], "MalformedXML"),
        ([second, first], "InvalidPartOrder"),
        ([first | {"ETag": second["ETag"]}], "InvalidPart"),
        ([first | {"PartNumber": 3}], "InvalidPart"),
        ([first | {"ChecksumCRC32": second["ChecksumCRC32"]}], "InvalidPart"),
    ]:
        with expect_error(400, code):
            upload.complete(parts)
    with expect_error(400, "InvalidRequest", "x-amz-mp-object-size"):
        upload.complete([second], MpuObjectSize=5)
    upload.complete([second], MpuObjectSize=6)
    assert read_object(client, bucket, "key") == b"second"


@pytest.mark.parametrize("part_number", [-1, 0, 10_001])
def test_part_number_out_of_range_is_refused(upload, part_number):
    with expect_error(400, "InvalidArgument"):
        upload.upload_part(part_number, b"data")


def test_aborted_upload_accepts_nothing(client, other_client, bucket, upload):
    parts = upload.upload_parts([b"data"])
    other_client.abort_multipart_upload(**upload.identity)
    with expect_error(404, "NoSuchUpload"):
        upload.upload_part(2, b"data")
    with expect_error(404, "NoSuchUpload"):
        upload.complete(parts)
    assert "Uploads" not in client.list_multipart_uploads(Bucket=bucket)
    assert_bucket_is_empty(client, bucket)


@pytest.mark.parametrize("change", [{"UploadId": "unknown"}, {"Key": "other"}])
def test_unknown_upload_is_refused(client, upload, change):
    with expect_error(404, "NoSuchUpload"):
        client.list_parts(**(upload.identity | change))


def test_parts_are_listed_in_pages(other_client, upload):
    upload.upload_parts([b"a", b"bb", b"ccc"])
    paginator = other_client.get_paginator("list_parts")
    pages = paginator.paginate(**upload.identity, PaginationConfig={"PageSize": 2})
    assert [[part["Size"] for part in page["Parts"]] for page in pages] == [[1, 2], [3]]


def test_uploads_are_listed_in_pages(client, other_client, bucket):
    uploads = [Upload(client, bucket, key) for key in ["a", "b", "b", "c/1", "c/2", "d"]]
    paginator = other_client.get_paginator("list_multipart_uploads")
    pages = paginator.paginate(Bucket=bucket, Delimiter="/", PaginationConfig={"PageSize": 2})
    listing = pages.build_full_result()
    expected = [
        upload.identity["UploadId"] for upload in uploads if "/" not in upload.identity["Key"]
    ]
    assert [entry["UploadId"] for entry in listing["Uploads"]] == expected
    assert listing["CommonPrefixes"] == [{"Prefix": "c/"}]


def test_completion_needs_write_permission(cluster, bucket, upload):
    parts = upload.upload_parts([b"data"])
    upload.client = cluster.create_client(**cluster.create_key("--read", bucket))
    with expect_error(403, "AccessDenied"):
        upload.complete(parts)
