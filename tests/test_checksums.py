"""Every checksum in a request header is verified, and stored checksums are returned."""

import hashlib

import pytest
import xxhash

from support.raw_http import SignedRequest, get_error, hash_sha256
from support.s3 import (
    MIB,
    NO_RETRIES,
    Upload,
    assert_bucket_is_empty,
    compute_crc32,
    encode_base64,
    expect_error,
    generate_bytes,
    read_object,
)

# The input of the published check values of CRC algorithms.
DATA = b"123456789"
DIGESTS = {
    "CRC32": compute_crc32(DATA),
    "CRC32C": bytes.fromhex("e3069283"),
    "CRC64NVME": bytes.fromhex("ae8b14860a799888"),
    "MD5": hashlib.md5(DATA).digest(),
    "SHA1": hashlib.sha1(DATA).digest(),
    "SHA256": hashlib.sha256(DATA).digest(),
    "SHA512": hashlib.sha512(DATA).digest(),
    "XXHASH64": xxhash.xxh64_digest(DATA),
    "XXHASH3": xxhash.xxh3_64_digest(DATA),
    "XXHASH128": xxhash.xxh3_128_digest(DATA),
}
PART_BODIES = [generate_bytes(5 * MIB + 1), DATA]


@pytest.fixture(scope="module")
def client(cluster):
    """boto3 retries BadDigest, which only slows these tests down."""
    return cluster.create_client(config=NO_RETRIES)


@pytest.mark.parametrize("algorithm", DIGESTS)
def test_header_checksum_is_verified_and_stored(client, other_client, bucket, algorithm):
    field, value = f"Checksum{algorithm}", encode_base64(DIGESTS[algorithm])
    with expect_error(400, "BadDigest", algorithm):
        client.put_object(Bucket=bucket, Key="key", Body=b"other data", **{field: value})
    assert_bucket_is_empty(client, bucket)
    assert client.put_object(Bucket=bucket, Key="key", Body=DATA, **{field: value})[field] == value
    head = other_client.head_object(Bucket=bucket, Key="key", ChecksumMode="ENABLED")
    assert (head[field], head["ChecksumType"]) == (value, "FULL_OBJECT")


@pytest.mark.parametrize("body", [b"", b"other data"])
@pytest.mark.parametrize(
    "headers",
    [{"content-md5": encode_base64(DIGESTS["MD5"])}, {"x-amz-content-sha256": hash_sha256(DATA)}],
)
def test_content_md5_and_payload_hash_are_verified(cluster, object_url, headers, body):
    request = SignedRequest(cluster, "PUT", object_url, headers)
    code = "BadDigest" if "content-md5" in headers else "XAmzContentSHA256Mismatch"
    assert get_error(request.send(body)) == (400, code)
    assert request.send(DATA).status == 200


@pytest.mark.parametrize(
    ("headers", "code"),
    [
        ({"content-md5": "c2hvcnQ="}, "InvalidDigest"),
        ({"x-amz-checksum-adler32": "AAAAAA=="}, "InvalidRequest"),
        ({"x-amz-checksum-crc32": "y/Q5Jg==", "x-amz-checksum-sha1": "AAAA"}, "InvalidRequest"),
        (
            {"x-amz-checksum-crc32": "y/Q5Jg==", "x-amz-sdk-checksum-algorithm": "SHA1"},
            "InvalidRequest",
        ),
    ],
)
def test_checksum_that_cannot_be_verified_is_refused(cluster, object_url, headers, code):
    assert get_error(SignedRequest(cluster, "PUT", object_url, headers).send(DATA)) == (400, code)


def test_object_without_a_client_checksum_has_a_crc64(cluster, client, bucket, object_url):
    assert SignedRequest(cluster, "PUT", object_url).send(DATA).status == 200
    head = client.head_object(Bucket=bucket, Key="key", ChecksumMode="ENABLED")
    assert head["ChecksumCRC64NVME"] == encode_base64(DIGESTS["CRC64NVME"])


@pytest.mark.parametrize("algorithm", DIGESTS)
@pytest.mark.parametrize("signing", ["AWS4-HMAC-SHA256", "UNSIGNED"])
def test_trailing_checksum_is_verified(cluster, object_url, algorithm, signing):
    name, value = f"x-amz-checksum-{algorithm.lower()}", encode_base64(DIGESTS[algorithm])
    headers = {
        "x-amz-content-sha256": f"STREAMING-{signing}-PAYLOAD-TRAILER",
        "x-amz-decoded-content-length": str(len(DATA)),
        "x-amz-trailer": name,
    }

    def send_body(body: bytes):
        request = SignedRequest(cluster, "PUT", object_url, headers)
        return request.send(request.encode_chunks([body], f"{name}:{value}"))

    assert get_error(send_body(DATA[::-1])) == (400, "BadDigest")
    assert send_body(DATA).headers[name] == value


@pytest.mark.parametrize("algorithm", DIGESTS)
def test_multipart_upload_supports_the_algorithm(client, bucket, algorithm):
    field = f"Checksum{algorithm}"
    upload = Upload(client, bucket, "key", ChecksumAlgorithm=algorithm)
    part = upload.upload_part(1, DATA, **{field: encode_base64(DIGESTS[algorithm])})
    with expect_error(400, "InvalidPart", algorithm):
        upload.complete([part | {field: encode_base64(DIGESTS[algorithm][::-1])}])
    checksum = upload.complete([part])[field]
    assert client.head_object(Bucket=bucket, Key="key", ChecksumMode="ENABLED")[field] == checksum
    if algorithm.lower() in hashlib.algorithms_guaranteed:
        assert checksum == encode_base64(hashlib.new(algorithm, DIGESTS[algorithm]).digest()) + "-1"


def test_composite_checksum(client, bucket):
    upload = Upload(client, bucket, "key", ChecksumAlgorithm="SHA256")
    with expect_error(400, "InvalidRequest", "SHA256"):
        upload.upload_part(1, DATA, ChecksumAlgorithm="CRC32")
    with expect_error(400, "BadDigest"):
        upload.upload_part(1, b"other data", ChecksumSHA256=encode_base64(DIGESTS["SHA256"]))
    parts = upload.upload_parts(PART_BODIES, ChecksumAlgorithm="SHA256")
    with expect_error(400, "BadDigest"):
        upload.complete(parts, ChecksumSHA256=encode_base64(DIGESTS["SHA256"]))

    digests = b"".join(hashlib.sha256(body).digest() for body in PART_BODIES)
    expected = encode_base64(hashlib.sha256(digests).digest())
    response = upload.complete(parts, ChecksumSHA256=expected)
    assert (response["ChecksumSHA256"], response["ChecksumType"]) == (f"{expected}-2", "COMPOSITE")


def test_full_object_checksum(client, bucket):
    upload = Upload(client, bucket, "key", ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT")
    parts = upload.upload_parts(PART_BODIES)
    with expect_error(400, "BadDigest"):
        upload.complete(parts, ChecksumCRC32=encode_base64(DIGESTS["CRC32"]))

    data = b"".join(PART_BODIES)
    expected = encode_base64(compute_crc32(data))
    response = upload.complete(parts, ChecksumCRC32=expected, ChecksumType="FULL_OBJECT")
    assert (response["ChecksumCRC32"], response["ChecksumType"]) == (expected, "FULL_OBJECT")
    assert read_object(client, bucket, "key", ChecksumMode="ENABLED") == data
