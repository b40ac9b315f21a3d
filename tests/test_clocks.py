"""Gateways with a wrong clock."""

import time

import requests

from support.clocks import build_clock_library, restart_with_clock_offset
from support.cluster import start_cluster, wait_until
from support.disk_faults import inject_fault, install_shim
from support.processes import get_pid, read_log
from support.s3 import generate_bytes

# Each is assigned to one of the two gateways.
VOLUME_COUNT = 24
UPLOAD_EXPIRY_SECONDS = 10


def test_gateway_with_a_slow_clock_blocks_no_repair(start_small_cluster, tmp_path):
    options = ["--catalog-shards=1", "--volume-size=1MiB", "--repair-delay=1s"]
    with start_small_cluster(*options) as cluster:
        client = cluster.create_client(0)
        client.create_bucket(Bucket="archive")
        for index in range(VOLUME_COUNT):
            client.put_object(Bucket="archive", Key=str(index), Body=generate_bytes(700_000, index))
        restart_with_clock_offset(cluster, "gateway-1", -3600, tmp_path)
        node = max(cluster.get_report("status")["nodes"], key=lambda node: node["slot_count"])
        cluster.run_dev_command("destroy", node["name"])
        statuses = []

        def has_repair_ended() -> bool:
            statuses.append(status := cluster.get_report("status"))
            is_repaired = status["nodes_down"] > 0 and status["degraded_volume_count"] == 0
            return is_repaired or status["stuck_volume_count"] > 0

        wait_until(has_repair_ended, "the volumes are repaired or stuck")
        assert statuses[-1]["stuck_volumes"] == []


def test_gateway_that_refuses_signatures_for_its_clock_is_not_healthy(
    start_small_cluster, tmp_path
):
    library = build_clock_library(1200, tmp_path, is_switched=True)
    with start_small_cluster("--catalog-shards=1", node_count=9, LD_PRELOAD=library) as cluster:
        cluster.wait_for_latest_format()
        endpoints = [gateway["admin_endpoint"] for gateway in cluster.description["gateways"]]

        def wait_for_statuses(*expected: int) -> None:
            def have_statuses() -> bool:
                return all(
                    requests.get(endpoint + path, timeout=30).status_code == status
                    for endpoint, status in zip(endpoints, expected, strict=True)
                    for path in ["/health", "/health/read"]
                )

            wait_until(have_statuses, f"the health checks answer {expected}")

        switches = [tmp_path / str(get_pid(cluster, f"gateway-{index}")) for index in range(2)]
        switches[1].touch()
        wait_for_statuses(200, 503)
        assert (
            "last_gateway"
            in cluster.run_command("cluster", "ok-to-stop", "gateway-0", "--json").stdout
        )
        # The nodes may be the ones that are wrong.
        switches[0].touch()
        wait_for_statuses(200, 200)


def test_fast_clock_of_the_only_gateway_expires_no_upload_early(clast_binary, tmp_path):
    shim = str(install_shim(tmp_path, [*(f"node-{index}" for index in range(9)), "gateway-0"]))
    options = ["--profile=small", "--nodes=9", "--sites=3", "--gateways=1", "--catalog-shards=1"]
    environment = {"LD_PRELOAD": shim, "CLAST_UPLOAD_EXPIRY": f"{UPLOAD_EXPIRY_SECONDS}s"}
    with start_cluster(clast_binary, tmp_path, *options, **environment) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        start_time = time.monotonic()
        client.create_multipart_upload(Bucket="archive", Key="key")
        with inject_fault(tmp_path, "gateway-0", clock_offset_seconds=86_400):
            wait_until(
                lambda: "aborted an expired" in read_log(cluster, "gateway-0"), "the upload expires"
            )
        # The nodes' clocks are read with an error of up to one round trip.
        assert time.monotonic() - start_time > UPLOAD_EXPIRY_SECONDS - 1
