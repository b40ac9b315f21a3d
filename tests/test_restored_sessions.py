"""Metadata from a backup that precedes the session of a running gateway."""

import subprocess
from contextlib import suppress

from support.backups import NODE_NAMES, create_backup, restore_backup
from support.cluster import wait_until


def test_gateway_outlives_a_backup_that_lacks_its_session(start_small_cluster, tmp_path):
    with start_small_cluster("--gateways=1", "--catalog-shards=1", node_count=9) as cluster:
        cluster.create_client().create_bucket(Bucket="archive")
        create_backup(cluster, tmp_path)
        cluster.run_dev_command("kill", "gateway-0")
        cluster.run_dev_command("up")
        cluster.create_client().put_object(Bucket="archive", Key="key", Body=b"data")
        cluster.run_dev_command("kill", *NODE_NAMES)
        restore_backup(cluster, tmp_path)
        cluster.run_dev_command("start", *NODE_NAMES)

        def has_reported_lost_history() -> bool:
            log = (cluster.directory / "logs/gateway-0.log").read_text()
            assert "another process has registered" not in log
            with suppress(subprocess.CalledProcessError):
                return "lost_history" in str(cluster.get_report("status")["notices"])
            return False

        wait_until(has_reported_lost_history, "the gateway reports the backup")
