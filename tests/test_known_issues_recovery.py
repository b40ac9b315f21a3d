"""Open bugs of restored metadata. Each test states the correct behaviour."""

from support.backups import (
    NARROW_PROFILE,
    NODE_NAMES,
    choose_absent_holders,
    create_backup,
    restore_backup,
)
from support.cluster import wait_until
from support.known_issues import check_behavior, known_issue
from support.raw_http import SignedRequest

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
