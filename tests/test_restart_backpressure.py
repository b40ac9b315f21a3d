"""A rolling restart waits for a write whose rewritten stripes keep losing holders."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

from support.cluster import wait_until
from support.processes import count_events, list_followers, run_stop_check, stop_process
from support.raw_http import SignedRequest
from support.s3 import NO_RETRIES, read_object
from support.staged_parts import list_filled_volumes

RESULT_TIMEOUT_SECONDS = 120


def list_stop_reasons(cluster, gateway_index: int, name: str) -> str:
    endpoint = cluster.description["gateways"][gateway_index]["admin_endpoint"]
    request = SignedRequest(cluster, "POST", f"{endpoint}/clast-admin/v1/ok-to-stop")
    response = request.send(json.dumps({"names": [name], "require_writes": True}))
    assert response.status == 200, response.data
    return " ".join(reason["message"] for reason in response.json()["reasons"])


def test_every_gateway_refuses_a_stop_until_a_repeated_rewrite_has_ended(start_small_cluster):
    options = ["--catalog-shards=1", "--repair-delay=1h", "--voter-replacement-delay=1h"]
    with start_small_cluster(*options, node_count=15) as cluster, ThreadPoolExecutor() as pool:
        cluster.wait_for_latest_format()
        cluster.get_report("cluster", "set", "--rebalance", "off")
        client = cluster.create_client(0, NO_RETRIES)
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="source", Body=b"text")
        [source_id] = cluster.get_report("stat", "s3://archive/source")["volumes"]
        cluster.set_gateway_faults(["pause_relocation_check"], [0])
        lengths = {
            volume["id"]: volume["committed_length"]
            for volume in list_filled_volumes(cluster, "archive")
        }
        first = list_followers(cluster, cluster.get_report("volume", "show", str(source_id)))[0]
        stop_process(cluster, first, signal.SIGTERM)
        copy = pool.submit(
            client.copy_object, Bucket="archive", Key="copy", CopySource="archive/source"
        )
        try:
            wait_until(lambda: count_events(cluster, "pause_relocation_check"), "it is rewritten")
            [volume] = [
                volume
                for volume in list_filled_volumes(cluster, "archive")
                if volume["committed_length"] != lengths.get(volume["id"])
            ]
            second = list_followers(cluster, volume)[0]
            stop_process(cluster, second, signal.SIGTERM)
            cluster.set_gateway_faults(["pause_relocation"], [0])
            for index in range(2):
                wait_until(
                    lambda index=index: "gateway-0" in list_stop_reasons(cluster, index, first),
                    f"gateway-{index} knows of the write",
                )
            cluster.run_dev_command("start", first, second)
            copy.result(RESULT_TIMEOUT_SECONDS)
        finally:
            cluster.set_gateway_faults([])
        assert read_object(client, "archive", "copy") == b"text"
        wait_until(lambda: not list_stop_reasons(cluster, 1, first), "a stop is safe")
        assert run_stop_check(cluster, "--wait", "--require-writes", first).returncode == 0


def test_stop_is_refused_while_a_key_that_lost_a_holder_after_its_check_is_revised(
    start_small_cluster,
):
    options = ["--gateways=1", "--catalog-shards=1", "--repair-delay=1h"]
    with start_small_cluster(*options) as cluster, ThreadPoolExecutor() as pool:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        client = cluster.create_client(0, NO_RETRIES)
        arguments = {"Bucket": "archive", "Key": "key", "CopySource": "archive/source"}
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="source", Body=b"text")
        client.copy_object(**arguments)
        cluster.set_gateway_faults(["pause_confirmation"], [0])
        [volume_id] = cluster.get_report("stat", "s3://archive/key")["volumes"]
        holder = list_followers(cluster, cluster.get_report("volume", "show", str(volume_id)))[0]
        try:
            write = pool.submit(client.copy_object, **arguments)
            wait_until(lambda: count_events(cluster, "pause_confirmation") > 0, "it is checked")
            stop_process(cluster, holder, signal.SIGTERM)
            wait_until(lambda: cluster.get_report("status")["nodes_down"] == 1, "it is down")
            cluster.set_gateway_faults(["pause_relocation"], [0])
            wait_until(lambda: count_events(cluster, "pause_relocation") > 0, "it is rewritten")
            assert "gateway-0" in list_stop_reasons(cluster, 0, holder)
        finally:
            cluster.set_gateway_faults([], [0])
        write.result(RESULT_TIMEOUT_SECONDS)
