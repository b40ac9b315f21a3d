"""Open bugs that need a wrong clock. Each test states the correct behaviour."""

import subprocess

from support.cluster import Cluster, wait_until
from support.known_issues import check_behavior, known_issue
from support.s3 import generate_bytes

pytestmark = known_issue

SLOW_CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec -= 3600;
    return result;
}
"""
# Each is assigned to one of the two gateways.
VOLUME_COUNT = 24


def test_gateway_with_a_slow_clock_blocks_no_repair(start_small_cluster, tmp_path):
    library = tmp_path / "slow_clock.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"]
    subprocess.run(command, input=SLOW_CLOCK_SOURCE, text=True, check=True)
    options = ["--catalog-shards=1", "--volume-size=1MiB", "--repair-delay=1s"]
    with start_small_cluster(*options) as cluster:
        client = cluster.create_client(0)
        client.create_bucket(Bucket="archive")
        for index in range(VOLUME_COUNT):
            client.put_object(Bucket="archive", Key=str(index), Body=generate_bytes(700_000, index))
        cluster.run_dev_command("kill", "gateway-1")
        slow_cluster = Cluster(cluster.binary, cluster.directory, {"LD_PRELOAD": str(library)})
        slow_cluster.run_dev_command("start", "gateway-1")
        node = max(cluster.get_report("status")["nodes"], key=lambda node: node["slot_count"])
        cluster.run_dev_command("destroy", node["name"])
        statuses = []

        def has_repair_ended() -> bool:
            statuses.append(status := cluster.get_report("status"))
            is_repaired = status["nodes_down"] > 0 and status["degraded_volume_count"] == 0
            return is_repaired or status["stuck_volume_count"] > 0

        wait_until(has_repair_ended, "the volumes are repaired or stuck")
        reasons = [volume["reason"] for volume in statuses[-1]["stuck_volumes"]]
        assert not any("no spare node" in reason for reason in reasons), reasons
        check_behavior(not reasons, reasons)
