"""A short part keeps its bytes until it is recorded, whatever else needs the write memory."""

import signal
from hashlib import md5

import pytest

from support.cluster import wait_until
from support.processes import list_followers, stop_process
from support.raw_http import receive_response
from support.s3 import MIB, Upload, generate_bytes, read_object
from support.staged_parts import begin_staged_part, list_filled_volumes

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


def test_short_part_survives_a_holder_failure_beside_a_large_upload(
    cluster, client, bucket, object_url
):
    """The large upload exceeds `write_memory`, so it waits for the memory of the part."""
    upload, data = Upload(client, bucket, "key"), generate_bytes(MIB)
    connection, trailer = begin_staged_part(cluster, upload, object_url, data)
    volume = list_filled_volumes(cluster, "staging")[0]
    stop_process(cluster, list_followers(cluster, volume)[0], signal.SIGTERM)
    wait_until(lambda: not list_filled_volumes(cluster, "staging"), "the staging volume is deleted")
    client.put_object(Bucket=bucket, Key="large", Body=generate_bytes(WRITE_MEMORY_MIB * MIB, 1))

    connection.send(trailer)
    response = receive_response(connection)
    assert response.status == 200, response.data
    upload.complete([{"PartNumber": 1, "ETag": md5(data).hexdigest()}])
    assert read_object(client, bucket, "key") == data
