"""With too few nodes, clients get explicit errors, and service resumes when the nodes return."""

import pytest
from botocore.exceptions import IncompleteReadError, ResponseStreamingError

from support.cluster import wait_until
from support.raw_http import get_report, send_request
from support.s3 import MIB, NO_RETRIES, expect_error, generate_bytes, read_object

BUCKET = "outage"


@pytest.fixture
def small_cluster(start_small_cluster):
    with start_small_cluster("--cache-size", "0") as cluster:
        yield cluster


def test_outage_gives_explicit_errors_until_the_nodes_return(small_cluster):
    health_url = f"{small_cluster.admin_endpoint}/health"
    client = small_cluster.create_client(config=NO_RETRIES)
    # Larger than the gateway's read-ahead and the socket buffers together.
    data = generate_bytes(96 * MIB)
    client.create_bucket(Bucket=BUCKET)
    client.put_object(Bucket=BUCKET, Key="key", Body=data)
    body = client.get_object(Bucket=BUCKET, Key="key")["Body"]

    node_names = [node["name"] for node in small_cluster.description["nodes"]]
    small_cluster.run_dev_command("kill", *node_names)
    with pytest.raises((IncompleteReadError, ResponseStreamingError)):
        body.read()
    # The first gateway has the manifest in its cache, and the second does not.
    for reader in (client, small_cluster.create_client(1, NO_RETRIES)):
        with expect_error(503, "ServiceUnavailable"):
            read_object(reader, BUCKET, "key")
    with expect_error(503, "ServiceUnavailable"):
        client.put_object(Bucket=BUCKET, Key="refused", Body=data)
    with expect_error(503, "ServiceUnavailable"):
        client.list_objects_v2(Bucket=BUCKET)
    assert send_request("GET", health_url).status == 503
    assert not get_report(small_cluster, "status")["is_current"]

    small_cluster.run_dev_command("start", *node_names)
    wait_until(lambda: send_request("GET", health_url).status == 200, "/health answers 200")
    client = small_cluster.create_client()
    assert read_object(client, BUCKET, "key") == data
    client.put_object(Bucket=BUCKET, Key="refused", Body=b"data")
    assert read_object(client, BUCKET, "refused") == b"data"
