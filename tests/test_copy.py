"""CopyObject and UploadPartCopy."""

import hashlib
from datetime import timedelta

import pytest

from support.raw_http import read_counter
from support.s3 import MIB, Upload, encode_base64, expect_error, generate_bytes, read_object

DATA = generate_bytes(9 * MIB)
SOURCE = {"Bucket": "copy-sources", "Key": "source +?é"}


@pytest.fixture(scope="module", autouse=True)
def source_head(client):
    client.create_bucket(Bucket=SOURCE["Bucket"])
    client.put_object(**SOURCE, Body=DATA, ContentType="a/b", Metadata={"station": "ANMO"})
    return client.head_object(**SOURCE)


def test_object_and_aligned_parts_are_copied_without_storing_data(cluster, client, bucket):
    written_bytes = read_counter(cluster, "written_bytes")
    result = client.copy_object(Bucket=bucket, Key="whole", CopySource=SOURCE)["CopyObjectResult"]
    assert result["ETag"] == f'"{hashlib.md5(DATA).hexdigest()}"'
    client.copy(SOURCE, bucket, "parts")
    assert client.head_object(Bucket=bucket, Key="parts")["ETag"].endswith('-2"')
    assert read_counter(cluster, "written_bytes") - written_bytes < 10_000
    assert read_object(client, bucket, "whole") == read_object(client, bucket, "parts") == DATA


def test_unaligned_ranges_mix_with_uploaded_parts(client, bucket):
    upload = Upload(client, bucket, "key")
    for invalid_range in [f"bytes=0-{len(DATA)}", "bytes=5-", "bytes=-5", "bytes=5-4"]:
        with expect_error(400, "InvalidArgument"):
            upload.copy_part(1, SOURCE, CopySourceRange=invalid_range)
    part = upload.copy_part(1, SOURCE, CopySourceRange=f"bytes=7-{6 * MIB - 1}")
    assert part["ETag"] == f'"{hashlib.md5(DATA[7 : 6 * MIB]).hexdigest()}"'
    upload.complete([part, upload.upload_part(2, b"end")])
    assert read_object(client, bucket, "key") == DATA[7 : 6 * MIB] + b"end"


@pytest.mark.parametrize(
    ("directive", "expected"), [("COPY", ("a/b", {"station": "ANMO"})), ("REPLACE", ("c/d", {}))]
)
def test_metadata_directive_and_new_checksum(client, bucket, directive, expected):
    target = {"Bucket": bucket, "Key": "key"}
    client.copy_object(
        **target,
        CopySource=SOURCE,
        MetadataDirective=directive,
        ContentType="c/d",
        ChecksumAlgorithm="SHA256",
    )
    head = client.head_object(**target, ChecksumMode="ENABLED")
    assert (head["ContentType"], head["Metadata"]) == expected
    assert head["ChecksumSHA256"] == encode_base64(hashlib.sha256(DATA).digest())


def test_conditions_on_source_and_target(client, bucket, source_head):
    copy = {"Bucket": bucket, "Key": "key", "CopySource": SOURCE}
    client.copy_object(**copy, CopySourceIfMatch=source_head["ETag"], IfNoneMatch="*")
    for condition in [
        {"CopySourceIfMatch": '"other"'},
        {"CopySourceIfNoneMatch": source_head["ETag"]},
        {"CopySourceIfModifiedSince": source_head["LastModified"]},
        {"CopySourceIfUnmodifiedSince": source_head["LastModified"] - timedelta(seconds=1)},
        {"IfNoneMatch": "*"},
    ]:
        with expect_error(412, "PreconditionFailed"):
            client.copy_object(**copy, **condition)


def test_copy_never_changes_an_object(client, bucket):
    client.put_object(Bucket=bucket, Key="key", Body=b"other")
    with expect_error(409, "ObjectAlreadyExists"):
        client.copy_object(Bucket=bucket, Key="key", CopySource=SOURCE)
    with expect_error(501, "NotImplemented", "immutable"):
        client.copy_object(**SOURCE, CopySource=SOURCE, MetadataDirective="REPLACE")


def test_source_must_exist_and_be_readable(cluster, bucket):
    client = cluster.create_client(**cluster.create_key("--read-write", bucket))
    with expect_error(404, "NoSuchKey"):
        client.copy_object(Bucket=bucket, Key="key", CopySource=f"{bucket}/missing")
    with expect_error(403, "AccessDenied"):
        client.copy_object(Bucket=bucket, Key="key", CopySource=SOURCE)
    with expect_error(403, "AccessDenied"):
        Upload(client, bucket, "key").copy_part(1, SOURCE)
