"""A header or parameter that changes the meaning of a request is honoured or refused."""

import json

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


@pytest.mark.parametrize("parameter", ["part", "unknown=1", "versionIds=1", "response-other=1"])
def test_every_operation_refuses_an_unknown_parameter(cluster, client, bucket, parameter):
    client.put_object(Bucket=bucket, Key="stored", Body=b"data")
    upload_id = client.create_multipart_upload(Bucket=bucket, Key="key")["UploadId"]
    stored, upload = f"{bucket}/stored?", f"{bucket}/key?uploadId={upload_id}&"
    source = {"x-amz-copy-source": f"{bucket}/stored"}
    queries = ["", "list-type=2&", "uploads=&", "location=&"]
    for method, target, headers in [
        ("GET", "?", {}),
        *((method, f"{bucket}?", {}) for method in ["PUT", "HEAD", "DELETE"]),
        *(("GET", f"{bucket}?{query}", {}) for query in queries),
        ("POST", f"{bucket}?delete=&", {}),
        *((method, stored, {}) for method in ["GET", "HEAD", "DELETE"]),
        ("GET", f"{stored}tagging=&", {}),
        ("GET", f"{stored}attributes=&", {"x-amz-object-attributes": "ETag"}),
        *(("PUT", f"{bucket}/key?", headers) for headers in [{}, source]),
        ("POST", f"{bucket}/key?uploads=&", {}),
        *(("PUT", f"{upload}partNumber=1&", headers) for headers in [{}, source]),
        *((method, upload, {}) for method in ["GET", "POST", "DELETE"]),
        ("GET", f"{upload}partNumber=1&", {}),
    ]:
        url = f"{cluster.endpoint}/{target}{parameter}"
        assert SignedRequest(cluster, method, url, headers).send().status == 501, (method, url)
    assert "Parts" not in client.list_parts(Bucket=bucket, Key="key", UploadId=upload_id)
    assert len(client.list_multipart_uploads(Bucket=bucket)["Uploads"]) == 1


@pytest.mark.parametrize(
    "name", ["x-amz-expected-bucket-owner", "x-amz-if-match-initiated-time", "x-amz-unknown"]
)
def test_unknown_header_is_refused(cluster, client, bucket, object_url, name):
    response = SignedRequest(cluster, "PUT", object_url, {name: "1"}).send(b"data")
    assert get_error(response) == (501, "NotImplemented")
    assert_bucket_is_empty(client, bucket)


def test_buckets_are_filtered_by_region(cluster, client, bucket):
    for region, expected in [(cluster.description["region"], [bucket]), ("eu-north-1", [])]:
        buckets = client.list_buckets(BucketRegion=region, Prefix=bucket)["Buckets"]
        assert [entry["Name"] for entry in buckets] == expected


def test_bucket_with_an_unsupported_configuration_is_not_created(client):
    tags = [{"Key": "project", "Value": "test"}]
    for configuration in [{"Bucket": {"Type": "Directory"}}, {"Tags": tags}]:
        with expect_error(501, "NotImplemented"):
            client.create_bucket(Bucket="configured", CreateBucketConfiguration=configuration)
    assert not client.list_buckets(Prefix="configured")["Buckets"]
    configuration = {"LocationConstraint": "eu-north-1"}
    client.create_bucket(Bucket="configured", CreateBucketConfiguration=configuration)


def test_admin_api_refuses_an_unknown_parameter(cluster, bucket):
    url = f"{cluster.admin_endpoint}/clast-admin/v1"
    assert SignedRequest(cluster, "GET", f"{url}/nodes?site=site-0").send().status == 200
    command = json.dumps({"bucket": bucket, "waveforms": True}).encode()
    for method, target, body in [
        ("GET", "nodes?sites=site-0", None),
        ("POST", "buckets/waveforms?dry-run=true", command),
    ]:
        response = SignedRequest(cluster, method, f"{url}/{target}").send(body)
        assert (response.status, b"query parameter" in response.data) == (400, True)
    assert not cluster.get_report("bucket", "waveforms", bucket)["waveforms"]
