"""Test data and assertions for boto3 calls."""

import base64
import random
import zlib
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

MIB = 1 << 20
NO_RETRIES = Config(retries={"total_max_attempts": 1})


def generate_bytes(size: int, seed: int = 0) -> bytes:
    return random.Random(f"{size}-{seed}").randbytes(size)


def encode_base64(digest: bytes) -> str:
    return base64.b64encode(digest).decode()


def compute_crc32(data: bytes) -> bytes:
    return zlib.crc32(data).to_bytes(4, "big")


def read_object(client, bucket: str, key: str, **arguments) -> bytes:
    return client.get_object(Bucket=bucket, Key=key, **arguments)["Body"].read()


@contextmanager
def expect_error(status: int, code: str, message: str | None = None) -> Iterator[None]:
    """Assert that the block raises an S3 error whose text matches the pattern `message`."""
    with pytest.raises(ClientError, match=message) as raised:
        yield
    response = raised.value.response
    actual = (response["ResponseMetadata"]["HTTPStatusCode"], response["Error"]["Code"])
    assert actual == (status, code), raised.value


def assert_bucket_is_empty(client, bucket: str) -> None:
    assert client.list_objects_v2(Bucket=bucket)["KeyCount"] == 0


class Upload:
    """A multipart upload."""

    def __init__(self, client, bucket: str, key: str, **arguments):
        self.client = client
        upload_id = client.create_multipart_upload(Bucket=bucket, Key=key, **arguments)["UploadId"]
        self.identity = {"Bucket": bucket, "Key": key, "UploadId": upload_id}

    def upload_part(self, number: int, data: bytes, client=None, **arguments) -> dict:
        """Upload one part and return its entry for the completion request."""
        response = (client or self.client).upload_part(
            **self.identity, PartNumber=number, Body=data, **arguments
        )
        del response["ResponseMetadata"]
        return {"PartNumber": number, **response}

    def copy_part(self, number: int, source: dict, **arguments) -> dict:
        response = self.client.upload_part_copy(
            **self.identity, PartNumber=number, CopySource=source, **arguments
        )
        return {"PartNumber": number, "ETag": response["CopyPartResult"]["ETag"]}

    def upload_parts(self, bodies: list[bytes], **arguments) -> list[dict]:
        return [self.upload_part(index + 1, body, **arguments) for index, body in enumerate(bodies)]

    def complete(self, parts: list[dict], **arguments) -> dict:
        return self.client.complete_multipart_upload(
            **self.identity, MultipartUpload={"Parts": parts}, **arguments
        )
