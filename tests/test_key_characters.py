"""Every accepted key and its metadata can be listed and read."""

import json
from xml.etree import ElementTree

import pytest
from botocore.config import Config

from support.cluster import start_cluster
from support.format_fixture import extract_fixture
from support.raw_http import send_request
from support.s3 import expect_error, read_object


def fetch_texts(cluster, method: str, operation: str, element: str, **parameters) -> list[str]:
    """Return the text of each `element` of a response without URL encoding."""
    client = cluster.create_client(config=Config(signature_version="s3v4"))
    client.meta.events.register_last(
        "before-parameter-build.s3", lambda params, **_: params.pop("EncodingType", None)
    )
    url = client.generate_presigned_url(operation, parameters)
    assert "encoding-type" not in url
    document = ElementTree.fromstring(send_request(method, url).data)
    return [node.text for node in document.iterfind(f".//{{*}}{element}")]


def test_whitespace_in_a_key_is_listed_exactly(cluster, client, bucket):
    key = "day\r\n\t<&>.mseed\r"
    client.put_object(Bucket=bucket, Key=key, Body=b"<a>\r\x1b</a>", ContentType="application/xml")
    created = fetch_texts(cluster, "POST", "create_multipart_upload", "Key", Bucket=bucket, Key=key)
    assert created == [key]
    for operation in ["list_objects", "list_objects_v2", "list_multipart_uploads"]:
        assert fetch_texts(cluster, "GET", operation, "Key", Bucket=bucket) == [key]
    assert read_object(client, bucket, key) == b"<a>\r\x1b</a>"


@pytest.mark.parametrize("key", ["a\x00", "a\x1b[D", "a\ufffe", "a\ufdd0"], ids=ascii)
def test_key_that_xml_cannot_represent_is_refused(cluster, client, bucket, key):
    client.put_object(Bucket=bucket, Key="source", Body=b"data")
    with expect_error(400, "InvalidArgument"):
        client.put_object(Bucket=bucket, Key=key, Body=b"data")
    with expect_error(400, "InvalidArgument"):
        client.copy_object(Bucket=bucket, Key=key, CopySource=f"{bucket}/source")
    with expect_error(400, "InvalidArgument"):
        client.create_multipart_upload(Bucket=bucket, Key=key)
    assert fetch_texts(
        cluster, "GET", "list_objects_v2", "KeyCount", Bucket=bucket, Prefix=key
    ) == ["0"]


def test_refused_keys_of_an_earlier_release_are_listed_and_read(clast_binary, tmp_path):
    expected = json.loads((extract_fixture("2-keys", tmp_path) / "expected.json").read_text())
    keys, metadata = expected["keys"], expected["metadata"]
    with start_cluster(clast_binary, tmp_path / "cluster") as cluster:
        cluster.wait_for_latest_format()
        listed = [""]
        page = {"Bucket": "archive", "MaxKeys": 1}
        for _ in range(len(keys) + 1):
            listed += fetch_texts(cluster, "GET", "list_objects", "Key", Marker=listed[-1], **page)
        assert listed[1:] == ["a\ufdea", "a b", "a\ue000", "a\ufdd9", "b"]
        client = cluster.create_client()
        assert [entry["Key"] for entry in client.list_objects(Bucket="archive")["Contents"]] == keys
        stored = client.get_object(Bucket="archive", Key=keys[0])
        assert (stored["Body"].read(), len(stored["Metadata"]), stored["MissingMeta"]) == (
            b"data",
            75,
            45,
        )
        assert cluster.get_report("stat", "s3://archive/b")["user_metadata"] == metadata
        client.put_object(Bucket="archive", Key=keys[0], Body=b"data")
