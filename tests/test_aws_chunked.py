"""aws-chunked bodies: chunk signatures, trailing checksums, truncation and the chunk size limit."""

import hashlib

import pytest

from support.raw_http import SignedRequest, get_error
from support.s3 import (
    MIB,
    assert_bucket_is_empty,
    compute_crc32,
    encode_base64,
    generate_bytes,
    read_object,
)

SIGNED = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
SIGNED_WITH_TRAILER = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
UNSIGNED_WITH_TRAILER = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
CHUNKS = [generate_bytes(65_536), b"last chunk"]
DATA = b"".join(CHUNKS)


def build_trailer(data: bytes) -> str:
    return f"x-amz-checksum-crc32:{encode_base64(compute_crc32(data))}"


@pytest.fixture
def create_request(cluster, object_url):
    def create_put_request(mode: str, decoded_length: int = len(DATA)) -> SignedRequest:
        headers = {
            "content-encoding": "aws-chunked",
            "x-amz-content-sha256": mode,
            "x-amz-decoded-content-length": str(decoded_length),
        }
        if mode != SIGNED:
            headers["x-amz-trailer"] = "x-amz-checksum-crc32"
        return SignedRequest(cluster, "PUT", object_url, headers)

    return create_put_request


@pytest.fixture
def assert_refused(client, bucket):
    def check_response(response, status: int, code: str) -> None:
        assert get_error(response) == (status, code)
        assert_bucket_is_empty(client, bucket)

    return check_response


@pytest.mark.parametrize("mode", [SIGNED, SIGNED_WITH_TRAILER, UNSIGNED_WITH_TRAILER])
@pytest.mark.parametrize("has_content_length", [True, False])
def test_body_is_decoded(create_request, other_client, bucket, mode, has_content_length):
    request = create_request(mode)
    body = request.encode_chunks(CHUNKS, None if mode == SIGNED else build_trailer(DATA))
    assert request.send(body if has_content_length else iter([body])).status == 200
    response = other_client.get_object(Bucket=bucket, Key="key")
    assert response["Body"].read() == DATA
    assert "ContentEncoding" not in response


@pytest.mark.parametrize("mode", [SIGNED_WITH_TRAILER, UNSIGNED_WITH_TRAILER])
@pytest.mark.parametrize(
    ("trailer", "code"),
    [
        (build_trailer(b"other data"), "BadDigest"),
        (f"x-amz-checksum-sha1:{encode_base64(hashlib.sha1(DATA).digest())}", "InvalidRequest"),
        (None, "IncompleteBody"),
    ],
)
def test_wrong_or_missing_trailer_is_refused(create_request, assert_refused, mode, trailer, code):
    request = create_request(mode)
    assert_refused(request.send(request.encode_chunks(CHUNKS, trailer)), 400, code)


def test_modified_chunk_is_refused(create_request, assert_refused):
    request = create_request(SIGNED)
    body = request.encode_chunks(CHUNKS).replace(b"last chunk", b"LAST CHUNK")
    assert_refused(request.send(body), 403, "SignatureDoesNotMatch")


def test_body_that_stops_at_a_chunk_boundary_is_refused(create_request, assert_refused):
    request = create_request(SIGNED)
    body = request.encode_chunks(CHUNKS[:1]).rpartition(b"0;chunk-signature=")[0]
    assert_refused(request.send(body), 400, "IncompleteBody")


def test_body_longer_than_declared_is_refused(create_request, assert_refused):
    request = create_request(SIGNED, decoded_length=len(CHUNKS[0]))
    assert_refused(request.send(request.encode_chunks(CHUNKS)), 400, "IncompleteBody")


def test_size_limit_applies_to_each_chunk(create_request, assert_refused, client, bucket):
    data = generate_bytes(20 * MIB)
    request, trailer = create_request(UNSIGNED_WITH_TRAILER, len(data)), build_trailer(data)
    assert_refused(request.send(request.encode_chunks([data], trailer)), 400, "EntityTooLarge")
    chunks = [data[: 16 * MIB], data[16 * MIB :]]
    assert request.send(request.encode_chunks(chunks, trailer)).status == 200
    assert read_object(client, bucket, "key") == data
