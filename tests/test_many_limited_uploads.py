"""The uploads of a rate-limited key hear from their gateway, however many are in flight."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.limited_uploads import create_upload_sender

# Their bytes exceed the 256 MiB that clients may abandon.
UPLOAD_COUNT = 36
CLIENT_TIMEOUT_SECONDS = 60
# Longer than the 5 s after which a gateway reads ahead.
PACED_TIMEOUT_SECONDS = 8


def test_only_abandoned_responses_end_the_read_ahead(
    start_small_cluster,
):
    with start_small_cluster("--gateways=1", node_count=9) as cluster:
        send_upload = create_upload_sender(cluster)
        names = map(str, range(UPLOAD_COUNT))
        try:
            with ThreadPoolExecutor(UPLOAD_COUNT) as pool:
                futures = [pool.submit(send_upload, name, CLIENT_TIMEOUT_SECONDS) for name in names]
            responses = [future.result() for future in futures]
            assert all(response.status == 200 for response in responses)
            for response in responses:
                response.close()
            # The gateway notices a closed connection when it sends the next space.
            later_uploads = (send_upload(f"later-{i}", PACED_TIMEOUT_SECONDS) for i in range(5))
            with pytest.raises(OSError, match="timed out"):
                list(later_uploads)
        finally:
            # A shutdown would wait for the paced upload.
            cluster.run_dev_command("kill", "gateway-0")
