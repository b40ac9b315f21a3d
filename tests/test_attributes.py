"""Object tags, GetObjectAttributes and the owner in listings."""

from urllib.parse import urlencode

import pytest
from botocore import UNSIGNED
from botocore.config import Config

from support.clients import run_client
from support.records import rebuild_catalog
from support.s3 import MIB, Upload, assert_bucket_is_empty, expect_error, generate_bytes

TAGS = {"network": "IU", "site name": "Genève +/=", "empty": ""}


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster(node_count=9) as cluster:
        yield cluster


def get_tags(client, bucket: str, key: str) -> dict[str, str]:
    tags = client.get_object_tagging(Bucket=bucket, Key=key)["TagSet"]
    return {tag["Key"]: tag["Value"] for tag in tags}


def test_invalid_tags_are_refused(client, bucket):
    eleven_tags = urlencode(dict.fromkeys(range(11), "a"))
    for tagging in ["a=1&a=2", "=a", "k" * 129, "a=" + "v" * 257, "a=%00", "a=%FF", eleven_tags]:
        with expect_error(400, "InvalidTag"):
            client.put_object(Bucket=bucket, Key="key", Tagging=tagging)
    assert_bucket_is_empty(client, bucket)
    largest_tags = {str(index) * 128: "v" * 255 + "é" for index in range(10)}
    client.put_object(Bucket=bucket, Key="key", Tagging=urlencode(largest_tags))
    assert get_tags(client, bucket, "key") == largest_tags


def test_tags_are_immutable_and_as_public_as_their_object(cluster, client, bucket):
    target = {"Bucket": bucket, "Key": "key"}
    client.put_object(**target, Tagging="a=first")
    client.put_object(**target, Tagging="a=second")
    with expect_error(501, "NotImplemented"):
        client.put_object_tagging(**target, Tagging={"TagSet": []})
    anonymous_client = cluster.create_client(config=Config(signature_version=UNSIGNED))
    with expect_error(403, "AccessDenied"):
        get_tags(anonymous_client, bucket, "key")
    cluster.get_report("bucket", "anonymous-read", bucket, "on")
    assert get_tags(anonymous_client, bucket, "key") == {"a": "first"}


def test_mc_and_the_aws_cli_preserve_tags(cluster, client, bucket, tmp_path):
    tags = {"network": "IU", "site name": "a b"}
    for key, size in [("small", 10), ("large", 9 * MIB)]:
        body = generate_bytes(size)
        client.put_object(Bucket=bucket, Key=f"source/{key}", Body=body, Tagging=urlencode(tags))
    credentials = cluster.create_key("--read-write", bucket)
    # Between two aliases, mc downloads and uploads.
    other_endpoint = cluster.description["gateways"][1]["endpoint"]
    for command_line in [
        f"mc alias set --api s3v4 -- other {other_endpoint} {' '.join(credentials.values())}",
        f"mc mirror --preserve other/{bucket}/source clast/{bucket}/mc",
        f"aws s3 sync s3://{bucket}/source s3://{bucket}/aws",
    ]:
        run_client(cluster, credentials, tmp_path, command_line)
    for key in ["mc/small", "mc/large", "aws/small", "aws/large"]:
        assert get_tags(client, bucket, key) == tags, key


def test_object_attributes(client, bucket):
    names = ["ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"]
    stored = client.put_object(Bucket=bucket, Key="single", Body=b"data")
    attributes = client.get_object_attributes(Bucket=bucket, Key="single", ObjectAttributes=names)
    del attributes["ResponseMetadata"]
    assert attributes == {
        "ETag": stored["ETag"].strip('"'),
        "Checksum": {"ChecksumCRC32": stored["ChecksumCRC32"], "ChecksumType": "FULL_OBJECT"},
        "LastModified": client.head_object(Bucket=bucket, Key="single")["LastModified"],
        "ObjectSize": 4,
        "StorageClass": "STANDARD",
    }

    upload = Upload(client, bucket, "multipart", ChecksumAlgorithm="CRC32")
    stored = upload.complete(upload.upload_parts([bytes(5 * MIB), b"end"]))
    request = {"Bucket": bucket, "Key": "multipart", "ObjectAttributes": names[1:3], "MaxParts": 1}
    for marker, size, is_truncated in [(0, 5 * MIB, True), (1, 3, False)]:
        attributes = client.get_object_attributes(**request, PartNumberMarker=marker)
        assert "ETag" not in attributes
        assert attributes["Checksum"]["ChecksumCRC32"] + "-2" == stored["ChecksumCRC32"]
        page = attributes["ObjectParts"]
        assert page["Parts"] == [{"PartNumber": marker + 1, "Size": size}]
        assert (page["TotalPartsCount"], page["IsTruncated"]) == (2, is_truncated)
    with expect_error(404, "NoSuchKey"):
        client.get_object_attributes(**request | {"Key": "absent"})
    with expect_error(400, "InvalidArgument"):
        client.get_object_attributes(**request | {"ObjectAttributes": ["Unknown"]})


def test_listings_name_the_owner(client, bucket):
    client.put_object(Bucket=bucket, Key="key")
    owner = {"ID": "clast", "DisplayName": "clast"}
    assert client.list_objects(Bucket=bucket)["Contents"][0]["Owner"] == owner
    assert client.list_objects_v2(Bucket=bucket, FetchOwner=True)["Contents"][0]["Owner"] == owner
    assert "Owner" not in client.list_objects_v2(Bucket=bucket)["Contents"][0]


def test_tags_of_every_write_survive_a_disaster_recovery(cluster, client, bucket):
    client.put_object(Bucket=bucket, Key="put", Body=b"data", Tagging=urlencode(TAGS))
    upload = Upload(client, bucket, "multipart", Tagging=urlencode(TAGS))
    upload.complete(upload.upload_parts([b"data"]))
    copy = {"Bucket": bucket, "CopySource": f"{bucket}/put", "Tagging": "a=b"}
    client.copy_object(**copy, Key="copied", MetadataDirective="REPLACE")
    client.copy_object(**copy, Key="replaced", TaggingDirective="REPLACE")
    expected = {"put": TAGS, "multipart": TAGS, "copied": TAGS, "replaced": {"a": "b"}}

    def assert_tags() -> None:
        reader = cluster.create_client(1)
        assert {key: get_tags(reader, bucket, key) for key in expected} == expected
        assert reader.get_object(Bucket=bucket, Key="put")["TagCount"] == len(TAGS)

    assert_tags()
    rebuild_catalog(cluster)
    assert_tags()
