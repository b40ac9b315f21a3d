"""A write whose last command is slow checks its holders again before its acknowledgement."""

import signal
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from support.cluster import wait_until
from support.processes import count_events, list_followers, stop_process
from support.s3 import NO_RETRIES, Upload


@pytest.mark.parametrize(
    ("fault", "is_multipart"), [("pause_confirmation", False), ("pause_upload_closing", True)]
)
def test_holder_that_fails_during_the_confirmation_is_not_counted(
    start_small_cluster, fault, is_multipart
):
    options = ["--gateways=1", "--catalog-shards=1", "--repair-delay=1h"]
    with start_small_cluster(*options) as cluster, ThreadPoolExecutor() as pool:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        client, arguments = (
            cluster.create_client(0, NO_RETRIES),
            {"Bucket": "archive", "Key": "key"},
        )
        client.create_bucket(Bucket="archive")
        client.put_object(**arguments, Body=b"text")

        def get_volume() -> dict:
            [volume_id] = cluster.get_report("stat", "s3://archive/key")["volumes"]
            return cluster.get_report("volume", "show", str(volume_id))

        cluster.set_gateway_faults([fault], [0])
        repeat_write = partial(client.put_object, **arguments, Body=b"text")
        if is_multipart:
            upload = Upload(client, "archive", "key")
            repeat_write = partial(upload.complete, upload.upload_parts([b"text"]))
        holder = list_followers(cluster, get_volume())[0]
        try:
            write = pool.submit(repeat_write)
            wait_until(lambda: count_events(cluster, fault) > 0, "it is paused")
            stop_process(cluster, holder, signal.SIGTERM)
            wait_until(lambda: cluster.get_report("status")["nodes_down"] == 1, "it is down")
        finally:
            cluster.set_gateway_faults([], [0])
        write.result()
        assert holder not in [slot["node"] for slot in get_volume()["slots"]]
