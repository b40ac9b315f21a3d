"""What operators see while the metadata is older than the slot files, and the end of that state."""

import shutil

from support.cluster import start_cluster, wait_until
from support.monitoring import start_prometheus, wait_for_series
from support.processes import read_log, run_stop_check

CLUSTER_OPTIONS = ["--profile=small", "--nodes=9", "--sites=3", "--gateways=1"]


def restore_old_metadata(cluster, backup_directory) -> None:
    client, nodes = cluster.create_client(), cluster.description["nodes"]
    client.create_bucket(Bucket="archive")
    client.put_object(Bucket="archive", Key="before", Body=b"before")
    paths = {node["name"]: cluster.directory / "data" / node["name"] / "raft" for node in nodes}
    cluster.run_dev_command("kill", "--all")
    for name, path in paths.items():
        shutil.copytree(path, backup_directory / name)
    cluster.run_dev_command("up")
    cluster.create_client().put_object(Bucket="archive", Key="after", Body=b"after")
    cluster.run_dev_command("kill", "--all")
    for name, path in paths.items():
        shutil.rmtree(path)
        shutil.copytree(backup_directory / name, path)
    cluster.run_dev_command("start", *paths)
    cluster.run_dev_command("start", "gateway-0")


def test_lost_history_alerts_and_an_upgraded_gateway_survives_the_recovery(clast_binary, tmp_path):
    program_path = shutil.copy(clast_binary, tmp_path / "clast")
    with start_cluster(program_path, tmp_path / "cluster", *CLUSTER_OPTIONS) as cluster:
        restore_old_metadata(cluster, tmp_path / "backup")
        with start_prometheus(cluster, tmp_path, "6s") as url:
            wait_for_series(url, 'ALERTS{alertname="ClastHistoryLost"}', 1)
        result = run_stop_check(cluster, "node-0")
        assert result.returncode != 0
        assert "older than the slot files" in result.stderr

        program_path.unlink()
        shutil.copy(clast_binary, program_path)
        start_count = count_starts(cluster)
        cluster.get_report("cluster", "recover", "--apply")
        wait_until(lambda: count_starts(cluster) > start_count, "the gateway has restarted")
    program_path.unlink()


def count_starts(cluster) -> int:
    return read_log(cluster, "gateway-0").count("serving HTTP")
