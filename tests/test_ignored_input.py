"""A header or parameter that changes the meaning of a request is honoured or refused."""

import pytest

from support.raw_http import SignedRequest, get_error
from support.s3 import Upload, assert_bucket_is_empty, compute_crc32, encode_base64, expect_error


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--gateways=1", node_count=9) as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("headers", "expected"),
    [
        ({"content-range": "bytes 5-18/100"}, (501, "NotImplemented")),
        ({"content-encoding": "gzip, aws-chunked"}, (400, "InvalidArgument")),
        ({"x-amz-meta-line": "=?UTF-8?Q?A?= to =?UTF-8?Q?B?="}, (400, "InvalidArgument")),
    ],
)
def test_put_is_refused(cluster, client, bucket, object_url, headers, expected):
    response = SignedRequest(cluster, "PUT", object_url, headers).send(b"4\r\ndata\r\n0\r\n\r\n")
    assert get_error(response) == expected
    assert_bucket_is_empty(client, bucket)


def test_consecutive_encoded_words_are_joined(client, bucket):
    metadata = {"line": "=?UTF-8?Q?A_to?= =?UTF-8?Q?_B?="}
    client.put_object(Bucket=bucket, Key="key", Metadata=metadata)
    assert client.head_object(Bucket=bucket, Key="key")["Metadata"] == {"line": "A to B"}


def test_copy_object_refuses_a_source_range(cluster, client, bucket, object_url):
    client.put_object(Bucket=bucket, Key="source", Body=b"data")
    headers = {"x-amz-copy-source": f"{bucket}/source", "x-amz-copy-source-range": "bytes=0-1"}
    response = SignedRequest(cluster, "PUT", object_url, headers).send()
    assert get_error(response) == (501, "NotImplemented")


def test_part_copy_onto_its_source_is_refused(client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=b"data")
    upload = Upload(client, bucket, "key", Metadata={"license": "open"})
    with expect_error(501, "NotImplemented"):
        upload.copy_part(1, {"Bucket": bucket, "Key": "key"})


def test_repeated_completion_checks_its_size_and_checksum(client, bucket):
    options = {"ChecksumType": "FULL_OBJECT"}
    upload = Upload(client, bucket, "key", ChecksumAlgorithm="CRC32", **options)
    parts = upload.upload_parts([b"data"], ChecksumAlgorithm="CRC32")
    options |= {"ChecksumCRC32": encode_base64(compute_crc32(b"data")), "MpuObjectSize": 4}
    for _ in range(2):
        upload.complete(parts, **options)
    with expect_error(400, "InvalidRequest"):
        upload.complete(parts, **options | {"MpuObjectSize": 5})
    with expect_error(400, "BadDigest"):
        upload.complete(parts, **options | {"ChecksumCRC32": encode_base64(bytes(4))})


def test_listing_without_a_bucket_is_not_answered_with_the_buckets(cluster):
    response = SignedRequest(cluster, "GET", f"{cluster.endpoint}/?list-type=2").send()
    assert get_error(response) == (501, "NotImplemented")
