"""Uploads of a rate-limited key, whose callers decide whether to wait for the response body."""

from collections.abc import Callable
from http.client import HTTPResponse
from urllib.request import Request, urlopen

from botocore.config import Config

from support.cluster import Cluster
from support.s3 import MIB, generate_bytes

RATE = 64 << 10
BODY_LENGTH = 8 * MIB


def create_upload_sender(cluster: Cluster) -> Callable[[str, float], HTTPResponse]:
    """Return a function of an object key and a socket timeout, which returns at the status line."""
    cluster.create_client().create_bucket(Bucket="limited")
    key = cluster.create_key("--read-write", "limited")
    cluster.get_report("key", "limit", key["aws_access_key_id"], "--max-rate", str(RATE))
    client = cluster.create_client(config=Config(signature_version="s3v4"), **key)
    body, headers = generate_bytes(BODY_LENGTH), {"Content-Type": "application/octet-stream"}

    def send_upload(name: str, timeout: float) -> HTTPResponse:
        url = client.generate_presigned_url("put_object", {"Bucket": "limited", "Key": name})
        return urlopen(Request(url, body, headers, method="PUT"), timeout=timeout)

    return send_upload
