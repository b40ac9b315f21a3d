"""The admin API, /health and /metrics."""

import pytest

from support.cluster import wait_until
from support.raw_http import SignedRequest, get_report, send_request


def test_status_describes_the_cluster(cluster):
    wait_until(lambda: get_report(cluster, "status")["nodes_up"] == 60, "60 nodes are up")
    status = get_report(cluster, "status")
    assert len({node["site"] for node in status["nodes"]}) == 6
    assert len(status["gateways"]) == 2
    assert "cluster" in [group["name"] for group in status["raft_groups"]]


def test_stat_names_a_volume_on_50_nodes(cluster, client, bucket):
    client.put_object(Bucket=bucket, Key="a b&c", Body=b"123456789")
    stat = get_report(cluster, f"stat?bucket={bucket}&key=a%20b%26c")
    assert (stat["size"], stat["part_sizes"], stat["crc64nvme"]) == (9, [9], "ae8b14860a799888")
    [volume_id] = stat["volumes"]
    assert volume_id in [volume["id"] for volume in get_report(cluster, "volumes")]
    slots = get_report(cluster, f"volumes/{volume_id}")["slots"]
    assert len({slot["node"] for slot in slots}) == 50
    assert [slot["group"] for slot in slots] == sorted([*range(6)] * 8 + [0, 1])
    assert {len(bytes.fromhex(slot["coefficients"])) for slot in slots} == {32}


@pytest.mark.parametrize(
    ("resource", "status", "code"),
    [
        ("volumes/999999", 404, "NoSuchResource"),
        ("volumes/first", 400, "InvalidArgument"),
        ("stat?bucket=missing&key=key", 404, "NoSuchBucket"),
        ("stat", 400, "InvalidArgument"),
        ("unknown", 404, "NoSuchResource"),
    ],
)
def test_errors_are_json(cluster, resource, status, code):
    response = SignedRequest(cluster, "GET", f"{cluster.endpoint}/clast-admin/v1/{resource}").send()
    assert (response.status, response.json()["code"]) == (status, code)


def test_admin_api_needs_a_signature(cluster):
    for endpoint in (cluster.endpoint, cluster.admin_endpoint):
        assert send_request("GET", f"{endpoint}/clast-admin/v1/status").status == 403


def test_admin_endpoint_does_not_serve_s3(cluster, bucket):
    assert SignedRequest(cluster, "GET", f"{cluster.admin_endpoint}/{bucket}").send().status == 404


def test_metrics_count_requests(cluster, client, bucket):
    client.head_bucket(Bucket=bucket)
    metrics = send_request("GET", f"{cluster.admin_endpoint}/metrics").data.decode()
    assert 'clast_s3_request_duration_seconds_count{method="HEAD",status="200"}' in metrics
