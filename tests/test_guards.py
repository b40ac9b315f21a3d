"""Authentication, limits and unsupported features."""

import time

import pytest
from botocore import UNSIGNED
from botocore.config import Config

from support.cluster import wait_until
from support.raw_http import SignedRequest, get_error, send_request
from support.s3 import MIB, assert_bucket_is_empty, expect_error, read_object


@pytest.fixture(params=[None, "s3", "s3v4"])
def presign_url(request, cluster, bucket):
    client = cluster.create_client(config=Config(signature_version=request.param))

    def generate_url(operation: str, expiry_seconds: int = 600) -> str:
        parameters = {"Bucket": bucket, "Key": "key"}
        return client.generate_presigned_url(operation, parameters, expiry_seconds)

    return generate_url


@pytest.mark.parametrize(
    ("overrides", "status", "code"),
    [
        ({"config": Config(signature_version=UNSIGNED)}, 403, "AccessDenied"),
        ({"aws_access_key_id": "UNKNOWN"}, 403, "InvalidAccessKeyId"),
        ({"aws_secret_access_key": "wrong"}, 403, "SignatureDoesNotMatch"),
        ({"config": Config(signature_version="s3")}, 400, "InvalidRequest"),
    ],
)
def test_request_without_a_valid_sigv4_is_refused(cluster, client, bucket, overrides, status, code):
    invalid_client = cluster.create_client(**overrides)
    with expect_error(status, code):
        invalid_client.put_object(Bucket=bucket, Key="key", Body=b"data")
    with expect_error(status, code):
        read_object(invalid_client, bucket, "key")
    assert_bucket_is_empty(client, bucket)


def test_any_region_is_accepted(cluster, bucket):
    assert_bucket_is_empty(cluster.create_client(region_name="eu-central-1"), bucket)


def test_presigned_urls_work(presign_url):
    assert send_request("PUT", presign_url("put_object"), body=b"data").status == 200
    assert send_request("GET", presign_url("get_object", 604_800)).data == b"data"


def test_expired_presigned_url_is_refused(presign_url):
    url = presign_url("get_object", 1)
    time.sleep(2)
    assert get_error(send_request("GET", url)) == (403, "AccessDenied")


def test_presigned_expiry_is_limited_to_a_week(presign_url):
    response = send_request("GET", presign_url("get_object", 8 * 86_400))
    assert get_error(response) == (400, "AuthorizationQueryParametersError")


def test_presigned_url_allows_only_its_own_request(presign_url, client, bucket):
    url = presign_url("get_object")
    assert get_error(send_request("PUT", url, body=b"data")) == (403, "SignatureDoesNotMatch")
    response = send_request("GET", url.replace("/key?", "/other?"))
    assert get_error(response) == (403, "SignatureDoesNotMatch")
    url = presign_url("get_object", 1)
    wait_until(lambda: get_error(send_request("GET", url))[1] == "AccessDenied", "the URL expires")


def test_sigv2_url_cannot_be_extended_with_unsigned_parameters(cluster, bucket):
    client = cluster.create_client(config=Config(signature_version="s3"))
    url = client.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "key"})
    listing_url = client.generate_presigned_url("list_objects", {"Bucket": bucket})
    for refused_url in [f"{url}&attributes", f"{url}&uploadId=1&uploadId=1", listing_url]:
        assert get_error(send_request("GET", refused_url)) == (400, "InvalidRequest")


def test_unsigned_amz_header_is_refused(cluster, client, bucket, object_url, presign_url):
    unsigned_header = {"x-amz-meta-added": "value"}
    request = SignedRequest(cluster, "PUT", object_url)
    request.headers |= unsigned_header
    assert get_error(request.send(b"data")) == (403, "AccessDenied")
    url = presign_url("put_object")
    # SigV2 signs every x-amz header that is present.
    expected_code = "AccessDenied" if "X-Amz-Signature" in url else "SignatureDoesNotMatch"
    assert get_error(send_request("PUT", url, unsigned_header, b"data")) == (403, expected_code)
    assert_bucket_is_empty(client, bucket)


def test_form_upload_is_refused(cluster, bucket):
    headers = {"Content-Type": "Multipart/Form-Data; boundary=x"}
    response = send_request("POST", f"{cluster.endpoint}/{bucket}", headers, b"--x--\r\n")
    assert get_error(response) == (501, "NotImplemented")


@pytest.mark.parametrize(
    ("headers", "code"),
    [
        ({"content-length": str((5 << 30) + 1)}, "EntityTooLarge"),
        ({"x-amz-meta-note": "x" * 2048}, "MetadataTooLarge"),
        ({"cache-control": "x" * 16_384}, "RequestHeaderSectionTooLarge"),
    ],
)
def test_size_limits_apply_before_the_body_is_read(cluster, object_url, headers, code):
    assert get_error(SignedRequest(cluster, "PUT", object_url, headers).send()) == (400, code)


def test_header_section_is_not_buffered_without_bound(object_url):
    assert (
        send_request("GET", object_url, {f"x-{index}": "x" for index in range(200)}).status == 431
    )


def test_key_length_is_limited(client, bucket):
    with expect_error(400, "KeyTooLongError"):
        client.put_object(Bucket=bucket, Key="k" * 1025, Body=b"data")


def test_xml_size_is_limited(cluster, object_url):
    response = SignedRequest(cluster, "POST", f"{object_url}?uploadId=1").send(b" " * (5 * MIB))
    assert get_error(response) == (400, "MaxMessageLengthExceeded")


def test_client_receives_the_error_of_a_refused_large_upload(cluster):
    request = SignedRequest(cluster, "PUT", f"{cluster.endpoint}/missing/key")
    assert get_error(request.send(bytes(32 * MIB))) == (404, "NoSuchBucket")


@pytest.mark.parametrize(
    "feature",
    [
        {"ACL": "public-read"},
        {"ObjectLockLegalHoldStatus": "ON"},
        {"ServerSideEncryption": "AES256"},
        {"WriteOffsetBytes": 4},
    ],
)
def test_unsupported_feature_gets_no_false_success(client, bucket, feature):
    with expect_error(501, "NotImplemented"):
        client.put_object(Bucket=bucket, Key="key", Body=b"data", **feature)
    assert_bucket_is_empty(client, bucket)


def test_unsupported_operation_gets_no_false_success(cluster, client, bucket, object_url):
    with expect_error(501, "NotImplemented"):
        client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    response = SignedRequest(cluster, "PUT", f"{object_url}?annotation").send(b"data")
    assert get_error(response) == (501, "NotImplemented")
    assert_bucket_is_empty(client, bucket)
