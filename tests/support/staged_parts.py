"""Short parts whose data is in a staging volume before their request has ended."""

from http.client import HTTPConnection

from support.cluster import wait_until
from support.raw_http import SignedRequest
from support.s3 import Upload, compute_crc32, encode_base64


def list_filled_volumes(cluster, volume_class: str) -> list[dict]:
    volumes = cluster.get_report("volume", "list")
    return [item for item in volumes if item["class"] == volume_class and item["committed_length"]]


def begin_staged_part(
    cluster, upload: Upload, object_url: str, data: bytes
) -> tuple[HTTPConnection, bytes]:
    """Send `data` as part 1 of `upload`. Return the connection and the unsent trailer."""
    upload_id = upload.identity["UploadId"]
    headers = {
        "content-encoding": "aws-chunked",
        "x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        "x-amz-decoded-content-length": str(len(data)),
        "x-amz-trailer": "x-amz-checksum-crc32",
    }
    url = f"{object_url}?partNumber=1&uploadId={upload_id}"
    request = SignedRequest(cluster, "PUT", url, headers)
    checksum = encode_base64(compute_crc32(data))
    body = request.encode_chunks([data], f"x-amz-checksum-crc32:{checksum}")
    trailer_offset = body.rindex(b"0\r\nx-amz-checksum")
    connection = request.begin(len(body), body[:trailer_offset])
    wait_until(lambda: bool(list_filled_volumes(cluster, "staging")), "the data is staged")
    return connection, body[trailer_offset:]
