"""Ranges and conditional reads."""

from datetime import timedelta

import pytest

from support.raw_http import SignedRequest, get_error, send_request
from support.s3 import expect_error, read_object

DATA = b"0123456789"


@pytest.fixture(autouse=True)
def stored_object(client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=DATA)
    return client.head_object(Bucket=bucket, Key="key")


@pytest.mark.parametrize(
    ("specification", "first", "last"),
    [
        *[("2-4", 2, 4), ("7-", 7, 9), ("-3", 7, 9), ("-99", 0, 9), ("8-99", 8, 9), ("0-0", 0, 0)],
        *[(f"8-{2**63}", 8, 9), (f"8-{2**70}", 8, 9), (f"-{2**70}", 0, 9)],
    ],
)
def test_range_forms(client, bucket, specification, first, last):
    header = f"bytes={specification}"
    assert read_object(client, bucket, "key", Range=header) == DATA[first : last + 1]
    for operation in (client.get_object, client.head_object):
        response = operation(Bucket=bucket, Key="key", Range=header)
        assert response["ResponseMetadata"]["HTTPStatusCode"] == 206
        assert response["ContentRange"] == f"bytes {first}-{last}/10"
        assert response["ContentLength"] == last + 1 - first


@pytest.mark.parametrize("specification", ["10-", "10-20", "-0", f"{2**63}-", f"{2**70}-{2**71}"])
def test_unsatisfiable_range(cluster, object_url, specification):
    response = SignedRequest(cluster, "GET", object_url, {"Range": f"bytes={specification}"}).send()
    assert get_error(response) == (416, "InvalidRange")
    assert response.headers["Content-Range"] == "bytes */10"


@pytest.mark.parametrize(
    "header", ["bytes=5-2", "bytes=0-1,4-5", "lines=1-2", "bytes=", "bytes=-", "bytes=+1-2", "0-1"]
)
def test_malformed_or_multiple_range_is_ignored(client, bucket, header):
    assert read_object(client, bucket, "key", Range=header) == DATA
    for operation in (client.get_object, client.head_object):
        response = operation(Bucket=bucket, Key="key", Range=header)
        assert response["ResponseMetadata"]["HTTPStatusCode"] == 200
        assert (response["ContentLength"], response.get("ContentRange")) == (len(DATA), None)


def test_ignored_range_needs_the_same_permission(client, bucket, object_url):
    headers = {"Range": "bytes=5-2"}
    assert get_error(send_request("GET", object_url, headers)) == (403, "AccessDenied")
    url = client.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "key"})
    assert send_request("GET", url, headers).data == DATA


def test_ranges_of_an_empty_object(client, bucket):
    client.put_object(Bucket=bucket, Key="empty", Body=b"")
    assert read_object(client, bucket, "empty", Range="bytes=-5") == b""
    assert read_object(client, bucket, "empty", PartNumber=1) == b""
    with expect_error(416, "InvalidRange"):
        read_object(client, bucket, "empty", Range="bytes=0-")


def test_conditional_reads(client, bucket, stored_object):
    etag, modified = stored_object["ETag"], stored_object["LastModified"]
    earlier = modified - timedelta(seconds=1)
    for conditions in [
        {"IfMatch": etag},
        {"IfMatch": etag.strip('"')},
        {"IfMatch": f'"other", {etag}'},
        {"IfMatch": "*", "IfUnmodifiedSince": earlier},
        {"IfNoneMatch": '"other"', "IfModifiedSince": modified},
        {"IfModifiedSince": earlier, "IfUnmodifiedSince": modified},
    ]:
        assert read_object(client, bucket, "key", **conditions) == DATA
    for conditions in [
        {"IfMatch": '"x"'},
        {"IfMatch": f"W/{etag}"},
        {"IfUnmodifiedSince": earlier},
    ]:
        with expect_error(412, "PreconditionFailed"):
            read_object(client, bucket, "key", **conditions)
    for conditions in [
        {"IfNoneMatch": etag},
        {"IfNoneMatch": f"W/{etag}"},
        {"IfModifiedSince": modified},
    ]:
        with expect_error(304, "304"):
            read_object(client, bucket, "key", **conditions)


def test_if_range(cluster, object_url, stored_object):
    for validator, expected in [(stored_object["ETag"], DATA[:2]), ('"other"', DATA)]:
        headers = {"Range": "bytes=0-1", "If-Range": validator}
        assert SignedRequest(cluster, "GET", object_url, headers).send().data == expected


def test_missing_key_bucket_and_version(client, bucket):
    with expect_error(404, "NoSuchKey"):
        read_object(client, bucket, "missing")
    with expect_error(404, "NoSuchBucket"):
        read_object(client, "missing", "key")
    with expect_error(400, "InvalidArgument"):
        read_object(client, bucket, "key", VersionId="1")
