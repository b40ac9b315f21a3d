"""Buckets and object listings."""

import pytest

from support.s3 import expect_error

BUCKET = "listing"
KEYS = ["a", "a b/1", "a+b/1", "a/1", "a/2", "a/x/1", "a/x/2", "a0", "b/1", "é"]


@pytest.fixture(scope="module", autouse=True)
def store_keys(client):
    client.create_bucket(Bucket=BUCKET)
    for key in KEYS:
        client.put_object(Bucket=BUCKET, Key=key, Body=key.encode())


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
@pytest.mark.parametrize("page_size", [1, 3, 1000])
@pytest.mark.parametrize(
    ("arguments", "expected_keys", "expected_prefixes"),
    [
        ({}, KEYS, []),
        ({"Delimiter": "/"}, ["a", "a0", "é"], ["a b/", "a+b/", "a/", "b/"]),
        ({"Prefix": "a/", "Delimiter": "/"}, ["a/1", "a/2"], ["a/x/"]),
        ({"Prefix": "a/x", "Delimiter": ""}, ["a/x/1", "a/x/2"], []),
        ({"Prefix": "missing"}, [], []),
    ],
)
def test_listing(other_client, operation, page_size, arguments, expected_keys, expected_prefixes):
    paginator = other_client.get_paginator(operation)
    pages = paginator.paginate(Bucket=BUCKET, **arguments, PaginationConfig={"PageSize": page_size})
    listing = pages.build_full_result()
    assert [entry["Key"] for entry in listing.get("Contents", [])] == expected_keys
    assert [entry["Prefix"] for entry in listing.get("CommonPrefixes", [])] == expected_prefixes


def test_start_after_and_max_keys(client):
    page = client.list_objects_v2(Bucket=BUCKET, StartAfter="a/x/2", MaxKeys=2)
    assert [entry["Key"] for entry in page["Contents"]] == ["a0", "b/1"]
    assert (page["KeyCount"], page["IsTruncated"]) == (2, True)
    page = client.list_objects_v2(Bucket=BUCKET, MaxKeys=0)
    assert (page["KeyCount"], page["IsTruncated"]) == (0, False)


@pytest.mark.parametrize("arguments", [{"MaxKeys": -1}, {"ContinuationToken": "not a token"}])
def test_invalid_listing_parameter_is_refused(client, arguments):
    with expect_error(400, "InvalidArgument"):
        client.list_objects_v2(Bucket=BUCKET, **arguments)


def test_listing_agrees_with_head_object(client):
    entry = client.list_objects_v2(Bucket=BUCKET)["Contents"][0]
    head = client.head_object(Bucket=BUCKET, Key=entry["Key"])
    assert entry["Size"] == head["ContentLength"]
    assert (entry["ETag"], entry["LastModified"]) == (head["ETag"], head["LastModified"])


def test_new_bucket_is_visible_through_the_other_gateway(other_client, bucket):
    assert other_client.head_bucket(Bucket=bucket)["BucketRegion"] == "us-east-1"
    assert other_client.get_bucket_location(Bucket=bucket)["LocationConstraint"] is None
    other_client.create_bucket(Bucket=bucket)
    pages = other_client.get_paginator("list_buckets").paginate(PaginationConfig={"PageSize": 1})
    names = list(pages.search("Buckets[].Name"))
    assert {bucket, BUCKET} <= set(names)
    assert names == sorted(set(names))


def test_missing_bucket_is_not_listed_as_empty(client):
    with expect_error(404, "NoSuchBucket"):
        client.list_objects_v2(Bucket="missing")
