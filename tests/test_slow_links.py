"""Uploads over a link that is slow, but that makes progress."""

import time

from support.s3 import MIB, NO_RETRIES, generate_bytes, read_object


def test_upload_waits_for_a_slow_site_that_every_volume_needs(start_small_cluster):
    """The other holders take milliseconds for the stripe, and those of the slow site 5 s."""
    with start_small_cluster("--repair-delay=1h", node_count=9) as cluster:
        client, data = cluster.create_client(0, NO_RETRIES), generate_bytes(2 * MIB)
        client.create_bucket(Bucket="archive")
        rule = {"senders": ["gateway-0"], "bytes_per_second": 100 << 10}
        for node in cluster.description["nodes"]:
            if node["site"] == "site-2":
                cluster.set_faults(node["name"], {"network": [rule]})
        # A node reloads its faults every 20 ms.
        time.sleep(1)
        client.put_object(Bucket="archive", Key="key", Body=data)
        assert read_object(client, "archive", "key") == data
