"""A query parameter that stands for a header acts as that header."""

import hashlib
from urllib.parse import quote, urlencode

import pytest
from botocore.auth import HmacV1QueryAuth, S3SigV4Auth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from support.raw_http import get_error, send_request
from support.s3 import (
    Upload,
    assert_bucket_is_empty,
    compute_crc32,
    encode_base64,
    expect_error,
    read_object,
)

DATA = b"0123456789"
DATA_MD5 = encode_base64(hashlib.md5(DATA).digest())
DATA_SHA256 = encode_base64(hashlib.sha256(DATA).digest())
SOURCE_KEY = "source +%20ü&"


@pytest.fixture(params=[HmacV1QueryAuth, S3SigV4QueryAuth, S3SigV4Auth])
def send_signed(request, cluster, object_url):
    """Sends a request for `object_url` that has `fields` in its signed query string."""
    description = cluster.description
    admin_key = description["access_key"], description["secret_key"]
    signs_in_header = request.param is S3SigV4Auth
    scope = [] if request.param is HmacV1QueryAuth else ["s3", description["region"]]

    def send_with_fields(method, fields, body=None, *, headers=None, suffix="", key=admin_key):
        query, signed_headers = dict(fields), {}
        if request.param is HmacV1QueryAuth:
            # This signer copies the headers into the query string itself.
            signed_headers = {name: query.pop(name) for name in fields if "-" in name}
        url = f"{object_url}?{urlencode(query, quote_via=quote)}".replace("uploads=", "uploads")
        signed = AWSRequest(method, url, signed_headers, body if signs_in_header else None)
        request.param(Credentials(*key), *scope).add_auth(signed)
        sent_headers = dict(signed.headers) if signs_in_header else {}
        return send_request(method, signed.url + suffix, sent_headers | (headers or {}), body)

    return send_with_fields


@pytest.fixture
def copy_fields(client, bucket):
    client.put_object(Bucket=bucket, Key=SOURCE_KEY, Body=DATA, Metadata={"origin": "source"})
    return {"x-amz-copy-source": quote(f"{bucket}/{SOURCE_KEY}")}


@pytest.mark.parametrize("headers", [{}, {"Content-Type": "text/csv", "Content-MD5": DATA_MD5}])
def test_default_boto3_url_stores_its_attributes(client, bucket, headers):
    attributes = {"ContentType": "text/csv", "Metadata": {"a": "b"}, "ChecksumSHA256": DATA_SHA256}
    identity = {"Bucket": bucket, "Key": "key"}
    url = client.generate_presigned_url(
        "put_object", identity | attributes | {"ContentMD5": DATA_MD5}
    )
    assert get_error(send_request("PUT", url, headers, b"other")) == (400, "BadDigest")
    assert send_request("PUT", url, headers, DATA).status == 200
    stored = client.head_object(**identity, ChecksumMode="ENABLED")
    assert {name: stored[name] for name in attributes} == attributes


@pytest.mark.usefixtures("copy_fields")
def test_default_boto3_url_copies(client, bucket):
    parameters = {"Bucket": bucket, "Key": "key", "CopySource": f"{bucket}/{SOURCE_KEY}"}
    assert (
        send_request("PUT", client.generate_presigned_url("copy_object", parameters)).status == 200
    )
    assert read_object(client, bucket, "key") == DATA


def test_metadata_and_checksum_are_stored_and_returned(send_signed):
    fields = {
        "X-Amz-Meta-Site": "a b+c",
        "x-amz-checksum-sha256": DATA_SHA256,
        "content-type": "a/b",
    }
    assert send_signed("PUT", fields, DATA).status == 200
    response = send_signed("GET", {"x-amz-checksum-mode": "ENABLED"})
    assert (response.data, {name: response.headers.get(name) for name in fields}) == (DATA, fields)


def test_invalid_and_unsupported_values_are_refused(send_signed, client, bucket):
    for name, value, expected in [
        ("content-md5", DATA_MD5, (400, "BadDigest")),
        ("x-amz-checksum-sha256", DATA_SHA256, (400, "BadDigest")),
        ("x-amz-acl", "public-read", (501, "NotImplemented")),
        ("x-amz-server-side-encryption", "AES256", (501, "NotImplemented")),
        ("X-Amz-Tagging", "=b", (400, "InvalidTag")),
        ("x-amz-meta-note", "x" * 2048, (400, "MetadataTooLarge")),
        ("x-amz-note", "x" * 16_384, (400, "RequestHeaderSectionTooLarge")),
        ("x-amz-meta-note", "two\nlines", (400, "InvalidArgument")),
        ("x-amz-meta-(note)", "value", (400, "InvalidArgument")),
        ("x-amz-copy-source", f"{bucket}/missing", (404, "NoSuchKey")),
    ]:
        assert get_error(send_signed("PUT", {name: value}, b"other")) == expected, name
    payload_hash = {"x-amz-content-sha256": hashlib.sha256(DATA).hexdigest()}
    assert send_signed("PUT", payload_hash, b"other").status == 400
    form = send_signed("POST", {"content-type": "multipart/form-data; boundary=x"}, b"--x--\r\n")
    assert b"POST form uploads are not supported" in form.data
    assert_bucket_is_empty(client, bucket)


def test_copy_applies_its_conditions_and_directive(send_signed, client, bucket, copy_fields):
    response = send_signed("PUT", copy_fields | {"x-amz-copy-source-if-match": '"other"'})
    assert get_error(response) == (412, "PreconditionFailed")
    fields = {"x-amz-metadata-directive": "REPLACE", "x-amz-meta-origin": "copy"}
    assert send_signed("PUT", copy_fields | fields).status == 200
    stored = client.get_object(Bucket=bucket, Key="key")
    assert (stored["Body"].read(), stored["Metadata"]) == (DATA, {"origin": "copy"})


def test_copy_needs_permission_to_read_its_source(send_signed, cluster, client, bucket):
    client.create_bucket(Bucket=f"{bucket}-private")
    client.put_object(Bucket=f"{bucket}-private", Key="key", Body=DATA)
    key = cluster.create_key("--read-write", bucket).values()
    response = send_signed("PUT", {"x-amz-copy-source": f"{bucket}-private/key"}, key=key)
    assert get_error(response) == (403, "AccessDenied")
    assert_bucket_is_empty(client, bucket)


def test_multipart_requests_apply_their_parameters(send_signed, client, bucket, copy_fields):
    response = send_signed("POST", {"uploads": "", "x-amz-tagging": "=b"})
    assert get_error(response) == (400, "InvalidTag")
    upload = Upload(client, bucket, "key", ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT")
    identity = {"uploadId": upload.identity["UploadId"]}
    fields = {"partNumber": "1", "x-amz-copy-source-range": "bytes=2-5"}
    assert send_signed("PUT", identity | copy_fields | fields).status == 200
    part = f"<PartNumber>1</PartNumber><ETag>{hashlib.md5(DATA[2:6]).hexdigest()}</ETag>"
    document = f"<CompleteMultipartUpload><Part>{part}</Part></CompleteMultipartUpload>".encode()
    for content, expected in [(DATA, (400, "BadDigest")), (DATA[2:6], (200, None))]:
        fields = {"x-amz-checksum-crc32": encode_base64(compute_crc32(content))}
        assert get_error(send_signed("POST", identity | fields, document)) == expected
    assert read_object(client, bucket, "key") == DATA[2:6]


def test_header_must_equal_the_parameter_of_its_name(send_signed, client, bucket):
    fields = {"x-amz-meta-station": "ANMO"}
    for arguments in [
        {"headers": {"x-amz-meta-station": "ULN"}},
        {"suffix": "&X-Amz-Meta-Station=ULN"},
    ]:
        response = send_signed("PUT", fields, DATA, **arguments)
        assert get_error(response) == (400, "InvalidArgument")
        assert all(text in response.data for text in [b"x-amz-meta-station", b"ANMO", b"ULN"])
    assert send_signed("PUT", fields, DATA, headers=fields).status == 200
    assert client.head_object(Bucket=bucket, Key="key")["Metadata"] == {"station": "ANMO"}


def test_unsigned_parameter_is_refused(send_signed, client, bucket, object_url, copy_fields):
    for fields in [copy_fields, {"x-amz-meta-added": "value"}, {"content-type": "text/html"}]:
        response = send_signed("PUT", {"x-amz-acl": "private"}, suffix=f"&{urlencode(fields)}")
        assert get_error(response) == (403, "SignatureDoesNotMatch")
    response = send_request("PUT", f"{object_url}?{urlencode(copy_fields)}")
    assert get_error(response) == (403, "AccessDenied")
    with expect_error(404, "NoSuchKey"):
        read_object(client, bucket, "key")


def test_checksum_of_an_empty_body_is_ignored_only_in_a_query(send_signed, client, bucket):
    empty_checksum = encode_base64(compute_crc32(b""))
    parameters = {"Bucket": bucket, "Key": "key", "ChecksumCRC32": empty_checksum}
    url = client.generate_presigned_url("put_object", parameters)
    header = {"x-amz-checksum-crc32": empty_checksum}
    header_only_url = url.replace(f"&{urlencode(header)}", "")
    assert get_error(send_request("PUT", header_only_url, header, DATA)) == (400, "BadDigest")
    assert (
        send_signed("PUT", header | {"x-amz-sdk-checksum-algorithm": "CRC32"}, DATA).status == 200
    )
    stored = client.head_object(Bucket=bucket, Key="key", ChecksumMode="ENABLED")
    assert stored["ChecksumCRC32"] == encode_base64(compute_crc32(DATA))


def test_accepted_metadata_is_readable(send_signed, client, bucket):
    metadata = {f"name{index}": "value" for index in range(75)}
    fields = {f"x-amz-meta-{name}": value for name, value in metadata.items()}
    response = send_signed("PUT", fields | {"x-amz-meta-excess": "value"}, DATA)
    assert get_error(response) == (400, "MetadataTooLarge")
    response = send_signed("PUT", {}, DATA, headers={"Content-Disposition": "x" * 8193})
    assert get_error(response) == (400, "RequestHeaderSectionTooLarge")
    assert send_signed("PUT", fields, DATA).status == 200
    assert client.get_object(Bucket=bucket, Key="key")["Metadata"] == metadata
