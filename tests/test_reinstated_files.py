"""A recovery from an old survivor returns a slot to a file that the lost history had replaced."""

import shutil

from support.cluster import wait_until
from support.records import FILE_DATA, collect_new_records, corrupt_records, recover_cluster
from support.s3 import generate_bytes

CLUSTER_OPTIONS = ["--gateways=1", "--catalog-shards=1", "--repair-delay=1h"]
NODES = [f"node-{index}" for index in range(9)]


def test_reinstated_file_with_bit_rot_is_repaired_again(start_small_cluster, tmp_path):
    with start_small_cluster(*CLUSTER_OPTIONS, "--scrub-interval=36500d", node_count=9) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        with collect_new_records(cluster) as records:
            client.put_object(Bucket="archive", Key="key", Body=generate_bytes(50_000, 0))
        [record] = [record for record in records if record.kind == FILE_DATA]

        def get_slot() -> dict:
            return cluster.get_report("volume", "show", str(record.volume))["slots"][0]

        def list_files() -> list:
            return list(cluster.directory.glob(f"data/*/volumes/{record.volume}-0-*.slot"))

        old_slot, [old_path] = get_slot(), list_files()
        survivor, *_ = reachable_nodes = [node for node in NODES if node != old_slot["node"]]
        [replica] = cluster.directory.glob(f"data/{survivor}/raft/replicas/cluster*")
        cluster.run_dev_command("kill", survivor)
        shutil.copytree(replica, tmp_path / "replica")
        cluster.run_dev_command("up")
        corrupt_records(cluster, [record], range(1))
        old_content = old_path.read_bytes()
        cluster.get_report("scrub", "--wait", "--node", old_slot["node"])
        wait_until(lambda: get_slot()["generation"] != old_slot["generation"], "it is repaired")

        cluster.run_dev_command("kill", "--all")
        old_path.write_bytes(old_content)
        [replacement_path] = set(list_files()) - {old_path}
        for path in cluster.directory.glob("data/*/raft/replicas/cluster*"):
            shutil.rmtree(path)
        shutil.copytree(tmp_path / "replica", replica)
        recover_cluster(cluster, reachable_nodes)
        cluster.run_dev_command("start", "gateway-0")
        assert get_slot()["generation"] == old_slot["generation"]

        cluster.run_dev_command("start", old_slot["node"])
        wait_until(lambda: not replacement_path.exists(), "the replacement is deleted")
        assert get_slot()["generation"] != old_slot["generation"]
