"""The rules for the names of new buckets."""

import re

import pytest

from support.raw_http import SignedRequest, get_error
from support.s3 import expect_error

INVALID_NAMES = {
    "3 to 63 characters": ["ab", "a" * 64],
    "only lowercase letters": ["Upper", "under_score"],
    "begin and end with a letter or digit": ["-foo", "foo."],
    'contain ".."': ["foo..bar"],
    'contain "-."': ["foo-.bar"],
    'contain ".-"': ["foo.-bar"],
    "IP address": ["192.168.5.4", "999.1.1.1", "2024.01.02.03"],
    "must not begin with": ["xn--foo", "sthree-foo", "amzn-s3-demo-foo"],
    "must not end with": ["a-s3alias", "a--ol-s3", "a.mrap", "a--table-s3", "a-an"],
    "is reserved": ["clast-admin", "fdsnws"],
}


@pytest.mark.parametrize("rule", INVALID_NAMES)
def test_refusal_names_the_broken_rule(client, rule):
    for name in INVALID_NAMES[rule]:
        with expect_error(400, "InvalidBucketName", re.escape(rule)):
            client.create_bucket(Bucket=name)
        assert name not in [entry["Name"] for entry in client.list_buckets()["Buckets"]]


@pytest.mark.parametrize(("name", "rule"), [("a--x-s3", b"must not end"), ("ab", b"3 to 63")])
def test_rules_apply_to_both_address_styles(cluster, name, rule):
    for path, headers in [(f"/{name}/", {}), ("/", {"Host": f"{name}.s3.localhost"})]:
        response = SignedRequest(cluster, "PUT", cluster.endpoint + path, headers).send()
        assert get_error(response) == (400, "InvalidBucketName")
        assert rule in response.data


def test_names_that_resemble_invalid_ones_are_accepted(client):
    names = {"a.b", "b" * 63, "a--b", "1.2.3", "1.2.3.4.5", "1.2.3.a", "sthree", "japan", "fdsnws2"}
    for name in names:
        client.create_bucket(Bucket=name)
    assert names <= {entry["Name"] for entry in client.list_buckets()["Buckets"]}
