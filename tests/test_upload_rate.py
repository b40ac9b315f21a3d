"""A rate limit delays uploads without making their clients time out."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.config import Config

from support.s3 import Upload, expect_error, generate_bytes, read_object

RATE = 64 << 10
BODY_LENGTH = 4 * RATE
UPLOAD_COUNT = 5


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--gateways=1", node_count=9) as cluster:
        yield cluster


def test_uploads_that_fit_into_socket_buffers_outlast_the_read_timeout(cluster, client, bucket):
    key = cluster.create_key("--read-write", bucket)
    cluster.get_report("key", "limit", key["aws_access_key_id"], "--max-rate", str(RATE))
    config = Config(read_timeout=15, retries={"total_max_attempts": 1})
    limited_client = cluster.create_client(config=config, **key)
    data = generate_bytes(BODY_LENGTH)
    client.put_object(Bucket=bucket, Key="existing", Body=b"other")
    upload = Upload(limited_client, bucket, "multipart")

    def put_object(name: str) -> None:
        limited_client.put_object(Bucket=bucket, Key=name, Body=data)

    def put_conflicting_object() -> None:
        with expect_error(409, "ObjectAlreadyExists"):
            put_object("existing")

    names = [str(index) for index in range(UPLOAD_COUNT - 2)]
    start_time = time.monotonic()
    with ThreadPoolExecutor(UPLOAD_COUNT) as pool:
        futures = [pool.submit(put_object, name) for name in names]
        futures += [pool.submit(put_conflicting_object), pool.submit(upload.upload_parts, [data])]
    *_, parts = [future.result() for future in futures]
    # The first second's bytes are a burst. A busy machine cannot break a lower bound.
    assert time.monotonic() - start_time >= UPLOAD_COUNT * BODY_LENGTH / RATE - 1
    upload.complete(parts)
    for name in [*names, "multipart"]:
        assert read_object(client, bucket, name) == data
