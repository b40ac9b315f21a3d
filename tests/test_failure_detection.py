"""Nodes that are neither plainly up nor plainly down."""

import time

from support.cluster import wait_until
from support.processes import read_log
from support.s3 import MIB, generate_bytes, read_object

REPAIR_DELAY_SECONDS = 4


def test_gateways_that_reach_one_site_do_not_stop_the_writes_of_another(start_small_cluster):
    options = ["--gateways=3", "--catalog-shards=1", "--repair-delay=1h"]
    log_filter = "info,clast_maintenance::health=debug"
    with start_small_cluster(*options, CLAST_LOG=log_filter) as cluster:
        client = cluster.create_client(0)
        client.create_bucket(Bucket="archive")
        status = cluster.get_report("status")
        leader = status["raft_groups"][0]["leader"]
        [site] = [node["site"] for node in status["nodes"] if node["name"] == leader]
        senders = [node["name"] for node in status["nodes"] if node["site"] != site]
        gateways = ["gateway-1", "gateway-2"]
        for name in gateways:
            cluster.set_faults(name, {"network": [{"senders": senders, "is_blocked": True}]})

        def have_both_voted() -> bool:
            """A gateway votes after two failed probes."""
            logs = [read_log(cluster, name) for name in gateways]
            return all(
                log.count(f'a probe failed node="{name}"') >= 4 for log in logs for name in senders
            )

        wait_until(have_both_voted, "both gateways suspect the nodes of the other sites")
        wait_until(lambda: cluster.get_report("status")["nodes_down"] == 0, "all nodes are up")
        client.put_object(Bucket="archive", Key="key", Body=b"data")


def test_node_in_a_crash_loop_is_replaced_although_the_transfer_outlasts_each_outage(
    start_small_cluster,
):
    options = ["--gateways=1", "--catalog-shards=1", f"--repair-delay={REPAIR_DELAY_SECONDS}s"]
    with start_small_cluster(*options) as cluster:
        # A slot of 512 KiB takes 8 s.
        cluster.get_report("cluster", "set", "--rebalance", "off", "--node-repair-rate", "64KiB")
        client, data = cluster.create_client(0), generate_bytes(2 * MIB)
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=data)
        [volume_id] = cluster.get_report("stat", "s3://archive/key")["volumes"]

        def get_volume() -> dict:
            return cluster.get_report("volume", "show", str(volume_id))

        leaders = {group["leader"] for group in cluster.get_report("status")["raft_groups"]}
        holder = next(slot["node"] for slot in get_volume()["slots"] if slot["node"] not in leaders)

        def is_replaced() -> bool:
            return all(slot["node"] != holder for slot in get_volume()["slots"])

        def count_down_nodes() -> int:
            return cluster.get_report("status")["nodes_down"]

        def restart_holder() -> bool:
            cluster.run_dev_command("kill", holder)
            wait_until(lambda: count_down_nodes() == 1, "the holder is down")
            time.sleep(REPAIR_DELAY_SECONDS)
            wait_until(lambda: get_volume()["transfers"] or is_replaced(), "a transfer has begun")
            cluster.run_dev_command("start", holder)
            wait_until(lambda: count_down_nodes() == 0, "the holder is up")
            return is_replaced()

        wait_until(restart_holder, "the holder is replaced")
        assert read_object(client, "archive", "key") == data
