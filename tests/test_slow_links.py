"""Uploads over a link that is slow, but that makes progress."""

import time
import uuid

from support.cluster import wait_until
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


def get_slow_notice(cluster) -> str:
    notices = cluster.get_report("status")["notices"]
    return "".join(notice["message"] for notice in notices if notice["kind"] == "slow_nodes")


def test_uploads_leave_a_slow_holder_that_never_stalls_them(start_small_cluster):
    """The holder answers probes at once, and takes 1.3 s for an append."""
    with start_small_cluster("--repair-delay=1h", "--gateways=1", node_count=12) as cluster:
        client, data = cluster.create_client(0, NO_RETRIES), generate_bytes(512 << 10)
        client.create_bucket(Bucket="archive")

        def upload_and_list_holders() -> list[str]:
            key = uuid.uuid4().hex
            client.put_object(Bucket="archive", Key=key, Body=data)
            [volume_id] = cluster.get_report("stat", f"s3://archive/{key}")["volumes"]
            slots = cluster.get_report("volume", "show", str(volume_id))["slots"]
            return [slot["node"] for slot in slots]

        holder = upload_and_list_holders()[0]
        rule = {"senders": ["gateway-0"], "bytes_per_second": 100 << 10}
        cluster.set_faults(holder, {"network": [rule]})
        wait_until(lambda: holder not in upload_and_list_holders(), "uploads avoid the holder")
        assert f"{holder} (since " in get_slow_notice(cluster)
        assert len(cluster.get_report("volume", "list")) <= 3


def test_status_names_a_slow_site(start_small_cluster):
    with start_small_cluster("--repair-delay=1h", "--gateways=1", node_count=12) as cluster:
        rule = {"senders": ["gateway-0"], "delay_ms": 900}
        for node in cluster.description["nodes"]:
            if node["site"] == "site-2":
                cluster.set_faults(node["name"], {"network": [rule]})
        wait_until(lambda: "site site-2 (since " in get_slow_notice(cluster), "the site is named")
