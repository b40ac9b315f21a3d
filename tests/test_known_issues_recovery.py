"""Open bugs of restored metadata. Each test states the correct behaviour."""

import shutil

from support.backups import NODE_NAMES, create_backup, restore_backup, wait_for_service_or_proof
from support.known_issues import check_behavior, known_issue
from support.raw_http import SignedRequest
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


def test_key_is_not_denied_after_a_restore_without_any_holder(start_small_cluster, tmp_path):
    """Deleted slot files stand for absent holders."""
    options = ["--gateways=1", "--catalog-shards=1", "--repair-delay=1h"]
    for _ in range(5):
        with start_small_cluster(*options, node_count=9, CLAST_MAX_ACTIVE_VOLUMES="1") as cluster:
            client = cluster.create_client()
            client.create_bucket(Bucket="archive")
            client.put_object(Bucket="archive", Key="before", Body=b"before")
            create_backup(cluster, tmp_path)
            assert send_request(cluster, "PUT", "archive/after").status == 200
            cluster.run_dev_command("kill", "gateway-0")
            cluster.run_dev_command("kill", "--all")
            restore_backup(cluster, tmp_path)
            for path in cluster.directory.glob("data/*/volumes/*.slot"):
                path.unlink()
            cluster.run_dev_command("start", *NODE_NAMES)
            cluster.run_dev_command("start", "gateway-0")
            if wait_for_service_or_proof(cluster, "archive/before"):
                request = SignedRequest(cluster, "HEAD", f"{cluster.endpoint}/archive/after")
                check_behavior(request.send().status != 404, "the key is not found")
                return
    raise AssertionError("every gateway opened a volume after the backup")
