"""Replace 1,000 nodes under reads, and print memory and descriptors.

The amount of data is constant, unlike in the churn test, so any growth comes from the replacements.
"""

import random
import time
from collections import Counter
from typing import Any

from nodes import count_sockets
from resources import read_memory_mib
from scenarios import has_live_voters, wait_until_repaired
from systems import Clast, start_clast, wait_until

CLUSTER_OPTIONS = (
    "--volume-size 48MiB --repair-mode fresh --cache-size 0 --repair-delay 1s "
    "--site-outage-delay 1s --voter-replacement-delay 2s"
)
READS = "--object-count 500 --object-size 8MiB --rate 20 --duration 2s --warmup 0s"
BURST_SIZE = 10
REPLACEMENT_COUNT = 1000
REPLACEMENTS_PER_PAUSE = 100
# Servers release unused buffers within 20 s of becoming idle.
PAUSE_SECONDS = 25


def replace_nodes(clast: Clast) -> None:
    nodes = random.sample(clast.load_cluster_file()["nodes"], BURST_SIZE)
    clast.run_dev("destroy", *(node["name"] for node in nodes))
    for site, count in Counter(node["site"] for node in nodes).items():
        clast.run_dev("add", "--site", site, "--count", str(count))
    clast.run_bench(READS)
    wait_until_repaired(clast)
    wait_until("the dead voters are replaced", lambda: has_live_voters(clast))


def describe_usage(processes: list[Any]) -> str:
    pids = [process["pid"] for process in processes]
    mebibytes = sum(read_memory_mib(pid, "status", "RssAnon") for pid in pids)
    return f"{mebibytes:.0f} MiB, {sum(map(count_sockets, pids))} sockets"


def print_usage(clast: Clast, label: str) -> None:
    description = clast.load_cluster_file()
    gateways, nodes = (describe_usage(description[role]) for role in ["gateways", "nodes"])
    print(f"{label}: gateways {gateways}; nodes {nodes}", flush=True)


def main() -> None:
    with start_clast(CLUSTER_OPTIONS) as clast:
        clast.run_command("cluster", "set", "--retirement-delay", "5s")
        clast.run_bench(READS)
        for count in range(BURST_SIZE, REPLACEMENT_COUNT + 1, BURST_SIZE):
            replace_nodes(clast)
            print_usage(clast, f"{count} replacements")
            if count % REPLACEMENTS_PER_PAUSE == 0:
                time.sleep(PAUSE_SECONDS)
                print_usage(clast, f"{count} replacements, idle")


if __name__ == "__main__":
    main()
