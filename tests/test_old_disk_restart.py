"""`ok-to-stop` counts no slot of a node that has restarted on an old disk."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from support.cluster import wait_until
from support.processes import list_followers, run_stop_check, stop_process
from support.staged_parts import list_filled_volumes

SLOT_HEADER_LENGTH = 4096


def test_old_disk_counts_neither_before_nor_after_its_restart_check(start_small_cluster):
    options = ["--gateways=1", "--catalog-shards=1", "--repair-delay=1h"]
    with start_small_cluster(*options, node_count=9) as cluster, ThreadPoolExecutor() as pool:
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=b"text")
        volume = list_filled_volumes(cluster, "archive")[0]
        restarted, other, *_ = list_followers(cluster, volume)
        wait_until(lambda: run_stop_check(cluster, other).returncode == 0, "a stop is safe")

        cluster.set_gateway_faults(["hang_before_repair_audit"], [0])
        stop_process(cluster, restarted, signal.SIGKILL)
        for path in cluster.directory.glob(f"data/{restarted}/volumes/{volume['id']}-*.slot"):
            os.truncate(path, SLOT_HEADER_LENGTH)
        cluster.set_faults(restarted, {"restart_check_delay_ms": 4000})
        start = pool.submit(cluster.run_dev_command, "start", restarted)

        def is_loss_recorded() -> bool:
            slots = cluster.get_report("volume", "show", str(volume["id"]))["slots"]
            report = json.loads(run_stop_check(cluster, other, "--json").stdout)
            assert not report["is_safe"]
            assert (report["loss_margin"] or 0) < 2, report
            return any(slot["state"] in ("lost", "repairing") for slot in slots)

        wait_until(is_loss_recorded, "the restart check has found the old file")
        start.result()
