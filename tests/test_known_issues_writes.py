"""Open bugs of uploads. Each test states the correct behaviour."""

import pytest

from support.known_issues import check_behavior, known_issue
from support.raw_http import SignedRequest

pytestmark = known_issue


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--gateways=1", "--catalog-shards=1", node_count=9) as cluster:
        yield cluster


def test_bare_upload_to_an_unknown_virtual_host_creates_no_bucket(cluster, client, bucket):
    """The request equals a CreateBucket of a path-style endpoint with this host name."""
    headers = {"Host": f"{bucket}.s3.example.test"}
    response = SignedRequest(cluster, "PUT", f"{cluster.endpoint}/marker", headers).send()
    assert response.status in (200, 400), response.data
    check_behavior(response.status == 400, 'the upload has created the bucket "marker"')
