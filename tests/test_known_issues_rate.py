"""Open bugs of rate limits. Each test states the correct behaviour."""

from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait

from botocore.config import Config
from botocore.exceptions import ConnectionClosedError, ReadTimeoutError

from support.known_issues import check_behavior, known_issue
from support.s3 import generate_bytes

pytestmark = known_issue

# A gateway reads at most 32 bodies of 8 MiB ahead of an identity's limit.
UPLOAD_COUNT = 40
TIMEOUT_SECONDS = 15


def test_limited_uploads_beyond_256_mib_outlast_the_client_timeout(start_small_cluster):
    with start_small_cluster("--gateways=1", node_count=9) as cluster:
        cluster.create_client().create_bucket(Bucket="archive")
        key = cluster.create_key("--read-write", "archive")
        cluster.get_report("key", "limit", key["aws_access_key_id"], "--max-rate", "256KiB")
        config = Config(
            connect_timeout=TIMEOUT_SECONDS,
            read_timeout=TIMEOUT_SECONDS,
            max_pool_connections=UPLOAD_COUNT,
            retries={"total_max_attempts": 1},
        )
        client, body = cluster.create_client(config=config, **key), generate_bytes(8 << 20)
        with ThreadPoolExecutor(UPLOAD_COUNT) as pool:
            futures = [
                pool.submit(client.put_object, Bucket="archive", Key=str(index), Body=body)
                for index in range(UPLOAD_COUNT)
            ]
            finished, _ = wait(futures, 3 * TIMEOUT_SECONDS, FIRST_EXCEPTION)
            # The remaining uploads would take 20 minutes.
            cluster.run_dev_command("kill", "gateway-0")
        errors = [error for future in finished if (error := future.exception())]
        # botocore reports a timeout while it sends as a closed connection.
        assert all(isinstance(error, ConnectionClosedError | ReadTimeoutError) for error in errors)
        check_behavior(not errors, errors)
