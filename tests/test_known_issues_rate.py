"""Open bugs of rate limits. Each test states the correct behaviour."""

import time

from support.known_issues import check_behavior, known_issue
from support.limited_uploads import BODY_LENGTH, RATE, create_upload_sender

pytestmark = known_issue


def test_client_that_ignores_response_bodies_keeps_its_limit(start_small_cluster):
    with start_small_cluster("--gateways=1", node_count=9) as cluster:
        send_upload = create_upload_sender(cluster)
        start_time = time.monotonic()
        with send_upload("key", 300) as response:
            assert response.status == 200
        duration = time.monotonic() - start_time
        check_behavior(duration >= BODY_LENGTH / RATE - 1, f"stored after {duration} s")
