"""Open bugs of uploads. Each test states the correct behaviour."""

import signal

import pytest

from support.cluster import wait_until
from support.known_issues import check_behavior, known_issue
from support.processes import list_followers, stop_process
from support.raw_http import SignedRequest, receive_response
from support.s3 import MIB, Upload, generate_bytes
from support.staged_parts import begin_staged_part, list_filled_volumes

pytestmark = known_issue

WRITE_MEMORY_MIB = 32


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    """Parts below 2 MiB are staged."""
    options = ["--gateways=1", "--catalog-shards=1", "--cache-size=0", "--repair-delay=1h"]
    options.append("--voter-replacement-delay=1h")
    settings = {"CLAST_WRITE_MEMORY": f"{WRITE_MEMORY_MIB}MiB", "CLAST_CLIENT_TIMEOUT": "1h"}
    with start_small_cluster(*options, **settings) as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        yield cluster


def test_bare_upload_to_an_unknown_virtual_host_creates_no_bucket(cluster, client, bucket):
    """The request equals a CreateBucket of a path-style endpoint with this host name."""
    headers = {"Host": f"{bucket}.s3.example.test"}
    response = SignedRequest(cluster, "PUT", f"{cluster.endpoint}/marker", headers).send()
    assert response.status in (200, 400), response.data
    check_behavior(response.status == 400, 'the upload has created the bucket "marker"')


def test_short_part_survives_a_holder_failure_beside_a_large_upload(
    cluster, client, bucket, object_url
):
    """The large upload exceeds `write_memory`, so it evicts the retained stripe of the part."""
    upload = Upload(client, bucket, "key")
    connection, trailer = begin_staged_part(cluster, upload, object_url, generate_bytes(MIB))
    volume = list_filled_volumes(cluster, "staging")[0]
    stop_process(cluster, list_followers(cluster, volume)[0], signal.SIGTERM)
    wait_until(lambda: not list_filled_volumes(cluster, "staging"), "the staging volume is deleted")
    client.put_object(Bucket=bucket, Key="large", Body=generate_bytes(WRITE_MEMORY_MIB * MIB, 1))

    connection.send(trailer)
    response = receive_response(connection)
    assert response.status in (200, 503), response.data
    check_behavior(response.status == 200, response.data)
