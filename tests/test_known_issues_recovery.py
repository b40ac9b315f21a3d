"""Open bugs of restored metadata. Each test states the correct behaviour."""

from random import Random

from support.backups import (
    NARROW_PROFILE,
    NODE_NAMES,
    choose_absent_holders,
    create_backup,
    restore_backup,
)
from support.cluster import wait_until
from support.known_issues import check_behavior, known_issue
from support.miniseed_generator import generate_file
from support.raw_http import SignedRequest
from support.records import (
    collect_new_records,
    corrupt_records,
    delete_replicas,
    recover_cluster,
    send_request,
)

pytestmark = known_issue


def test_key_in_an_undecodable_tail_is_not_denied_after_a_restore(start_small_cluster, tmp_path):
    options = ["--gateways=1", "--catalog-shards=1", "--repair-delay=1h"]
    with start_small_cluster(
        *options, node_count=9, profile=NARROW_PROFILE, CLAST_MAX_ACTIVE_VOLUMES="1"
    ) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="before", Body=b"before")
        absent_nodes = choose_absent_holders(cluster)
        create_backup(cluster, tmp_path)
        client.put_object(Bucket="archive", Key="after", Body=b"after")
        cluster.run_dev_command("kill", "--all")
        restore_backup(cluster, tmp_path)
        cluster.run_dev_command("start", *(set(NODE_NAMES) - absent_nodes))
        cluster.run_dev_command("start", "gateway-0")

        def get_response(key: str):
            return SignedRequest(cluster, "HEAD", f"{cluster.endpoint}/archive/{key}").send()

        wait_until(
            lambda: (
                get_response("before").status == 200
                or "lost_history" in str(cluster.get_report("status")["notices"])
            ),
            "the gateway serves, or has a proof",
        )
        check_behavior(get_response("after").status != 404, "the key is not found")


def test_restored_withdrawal_survives_exclude_and_include(start_small_cluster):
    options = ["--gateways=1", "--catalog-shards=1", "--repair-delay=1h"]
    with start_small_cluster(*options, node_count=9) as cluster:
        cluster.wait_for_latest_format()
        client, url = cluster.create_client(), "s3://archive/day.mseed"
        client.create_bucket(Bucket="archive")
        body = generate_file(Random(0), b"XX", [b"AAA"])
        client.put_object(Bucket="archive", Key="day.mseed", Body=body)
        cluster.get_report("withdraw", url, "--reason=first")
        cluster.get_report("withdraw", url, "--undo")
        with collect_new_records(cluster) as records:
            cluster.get_report("withdraw", url, "--reason=second")
        assert records
        delete_replicas(cluster, NODE_NAMES, "*")
        # The last readable manifest copy is now that of the reinstatement.
        corrupt_records(cluster, records, range(9))
        recover_cluster(cluster, NODE_NAMES, "--accept-data-loss")
        cluster.run_dev_command("start", "gateway-0")
        assert send_request(cluster, "GET", "archive/day.mseed").status == 403

        # A correct program may refuse either command.
        for command in ["exclude", "include"]:
            cluster.run_command("waveform", command, url)
        # A restarted gateway has no cached withdrawals.
        cluster.run_dev_command("kill", "gateway-0")
        cluster.run_dev_command("start", "gateway-0")
        status = send_request(cluster, "GET", "archive/day.mseed").status
        assert status in (200, 403)
        check_behavior(status == 403, "the withdrawn file is readable")
