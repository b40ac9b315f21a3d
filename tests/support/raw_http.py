"""Sends requests that boto3 cannot produce. botocore computes the signatures."""

import hashlib
import re
from http.client import HTTPConnection
from xml.etree import ElementTree

import urllib3
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from support.cluster import Cluster

REQUEST_TIMEOUT_SECONDS = 120


def send_request(method: str, url: str, headers=None, body=None) -> urllib3.BaseHTTPResponse:
    return urllib3.request(
        method, url, headers=headers, body=body, retries=False, timeout=REQUEST_TIMEOUT_SECONDS
    )


def get_error(response: urllib3.BaseHTTPResponse) -> tuple[int, str | None]:
    """Return the status and the S3 error code of `response`."""
    code = ElementTree.fromstring(response.data).findtext("Code") if response.data else None
    return response.status, code


def receive_response(connection: HTTPConnection) -> urllib3.HTTPResponse:
    """Read the whole response to `SignedRequest.begin`, and close the connection."""
    response = connection.getresponse()
    body = response.read()
    connection.close()
    return urllib3.HTTPResponse(body, status=response.status)


def read_counter(cluster: Cluster, name: str) -> int:
    return read_metric(cluster, f"{name}_total")


def read_metric(cluster: Cluster, name: str) -> int:
    """Return a metric of the first gateway."""
    metrics = send_request("GET", f"{cluster.admin_endpoint}/metrics").data.decode()
    return int(re.search(rf"^clast_{name} (\d+)$", metrics, re.MULTILINE)[1])


def hash_sha256(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


class SignedRequest:
    """A request whose headers are signed. The body is unsigned unless `headers` say otherwise."""

    def __init__(self, cluster: Cluster, method: str, url: str, headers: dict | None = None):
        description = cluster.description
        credentials = Credentials(description["access_key"], description["secret_key"])
        self.signer = SigV4Auth(credentials, "s3", description["region"])
        headers = {"x-amz-content-sha256": "UNSIGNED-PAYLOAD"} | (headers or {})
        self.request = AWSRequest(method, url, headers)
        self.signer.add_auth(self.request)
        self.headers = dict(self.request.headers)
        self.previous_signature = self.headers["Authorization"].rpartition("=")[2]

    def send(self, body=None) -> urllib3.BaseHTTPResponse:
        return send_request(self.request.method, self.request.url, self.headers, body)

    def begin(self, content_length: int = 0, body_prefix: bytes = b"") -> HTTPConnection:
        """Send the headers and the start of the body, and return the open connection."""
        url = urllib3.util.parse_url(self.request.url)
        connection = HTTPConnection(url.host, url.port, timeout=REQUEST_TIMEOUT_SECONDS)
        headers = self.headers | {"Content-Length": str(content_length)}
        connection.request(self.request.method, url.request_uri, body_prefix, headers)
        return connection

    def encode_chunks(self, chunks: list[bytes], trailer: str | None = None) -> bytes:
        """Return an aws-chunked body, signed if x-amz-content-sha256 asks for that."""
        is_signed = "HMAC" in self.headers["x-amz-content-sha256"]
        lines = []
        for chunk in [*chunks, b""]:
            header = f"{len(chunk):x}"
            if is_signed:
                signature = self.sign_next("PAYLOAD", hash_sha256(b""), hash_sha256(chunk))
                header += f";chunk-signature={signature}"
            lines += [header.encode(), chunk] if chunk else [header.encode()]
        if trailer:
            lines.append(trailer.encode())
        if trailer and is_signed:
            signature = self.sign_next("TRAILER", hash_sha256(f"{trailer}\n".encode()))
            lines.append(f"x-amz-trailer-signature:{signature}".encode())
        return b"\r\n".join([*lines, b"", b""])

    def sign_next(self, kind: str, *hashes: str) -> str:
        """Extend the chain of signatures by a chunk or a trailer."""
        fields = [
            f"AWS4-HMAC-SHA256-{kind}",
            self.request.context["timestamp"],
            self.signer.credential_scope(self.request),
            self.previous_signature,
            *hashes,
        ]
        self.previous_signature = self.signer.signature("\n".join(fields), self.request)
        return self.previous_signature


def get_report(cluster: Cluster, resource: str):
    """Return the JSON document of an admin API resource."""
    url = f"{cluster.admin_endpoint}/clast-admin/v1/{resource}"
    response = SignedRequest(cluster, "GET", url).send()
    assert response.status == 200, response.data
    return response.json()
