"""The copy of a catalog replica, while its processes are killed."""

import re
import shutil

import pytest

from support.cluster import wait_until
from support.processes import read_log

NODE_NAMES = [f"node-{index}" for index in range(9)]
# More entries than a log retains, and several chunks of rows.
FILE_COUNT = 16_000
SLOW_COPY_RATE = 100_000


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    options = ["--catalog-shards=1", "--voter-replacement-delay=1h", "--repair-delay=1h"]
    with start_small_cluster(*options, node_count=9) as cluster:
        yield cluster


def get_shard(cluster) -> dict:
    return cluster.get_report("status")["raft_groups"][1]


def list_copy_sources(cluster, name: str, message: str) -> list[str]:
    return re.findall(f'{message} group=catalog-0 node="?([\\w-]+)', read_log(cluster, name))


def test_copy_continues_after_kills_of_its_source_its_target_and_the_leader(cluster):
    def has_replica_file(name: str, path: str) -> bool:
        return any((cluster.directory / "data" / name).glob(f"raft/replicas/catalog-0.*/{path}"))

    def are_all_compared() -> bool:
        paths = list(cluster.directory.glob("data/*/raft/replicas/catalog-0.*/identity"))
        return [b"Equal" in path.read_bytes() for path in paths] == [True] * len(NODE_NAMES)

    for seed in range(FILE_COUNT // 2000):
        options = ["--object-count=2000", "--object-size=100", "--writers=128", f"--seed={seed}"]
        assert cluster.run_command("bench", "--workload=put", *options).returncode == 0
    wait_until(are_all_compared, "every replica is compared")
    sites = {node["name"]: node["site"] for node in cluster.description["nodes"]}
    leader = get_shard(cluster)["leader"]
    target = next(name for name in reversed(NODE_NAMES) if sites[name] != sites[leader])
    for name in NODE_NAMES:
        cluster.set_faults(name, {"raft_copy_rate": SLOW_COPY_RATE})
    cluster.run_dev_command("kill", target)
    shutil.rmtree(cluster.directory / "data" / target / "raft")
    cluster.run_dev_command("start", target)
    wait_until(lambda: has_replica_file(target, "store/import"), "a segment is recorded")
    [source] = list_copy_sources(cluster, target, "copying the state")
    assert sites[source] == sites[target]

    # The source sends no further chunk until its restart, and the target waits for it.
    for name in (source, target):
        cluster.set_faults(name, {"raft_copy_rate": 1})
    cluster.run_dev_command("kill", leader)
    cluster.run_dev_command("start", leader)
    wait_until(lambda: get_shard(cluster)["inactive_voters"] == [target], "the others vote")
    cluster.run_dev_command("kill", source, target)
    assert list_copy_sources(cluster, target, "installed a copy of the state") == []
    cluster.set_faults(source, {})
    cluster.run_dev_command("start", source, target)

    wait_until(lambda: get_shard(cluster)["quorum_margin"] == 4, "the target votes")
    assert list_copy_sources(cluster, target, "copying the state") == [source]
    assert list_copy_sources(cluster, target, "installed a copy of the state") == [source]
    wait_until(are_all_compared, "the copy equals the other replicas")
