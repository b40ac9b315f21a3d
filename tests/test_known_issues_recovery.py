"""Open bugs of restored metadata. Each test states the correct behaviour."""

import shutil

from support.backups import NODE_NAMES
from support.known_issues import check_behavior, known_issue
from support.records import delete_replicas, recover_cluster, send_request

pytestmark = known_issue


def test_withdrawal_survives_a_recovery_from_nodes_that_missed_it(start_small_cluster, tmp_path):
    """Copies of the data directories stand for holders that stopped before the withdrawal."""
    options = ["--gateways=1", "--catalog-shards=1", "--repair-delay=1h"]
    with start_small_cluster(*options, node_count=9) as cluster:
        cluster.wait_for_latest_format()
        client, data_directory = cluster.create_client(), cluster.directory / "data"
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=b"data")
        for name in NODE_NAMES:
            shutil.copytree(data_directory / name / "volumes", tmp_path / name)
        cluster.get_report("withdraw", "s3://archive/key", "--reason=test")
        delete_replicas(cluster, NODE_NAMES, "*")
        for name in NODE_NAMES:
            (data_directory / name / "restrictions").unlink(missing_ok=True)
            shutil.rmtree(data_directory / name / "volumes")
            shutil.move(tmp_path / name, data_directory / name / "volumes")
        recover_cluster(cluster, NODE_NAMES, "--accept-data-loss")
        cluster.run_dev_command("start", "gateway-0")
        status = send_request(cluster, "GET", "archive/key").status
        assert status in (200, 403)
        check_behavior(status == 403, "the withdrawn file is readable")
