"""Bucket quotas."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

from support.browser import wait_for_text
from support.monitoring import start_prometheus, wait_for_series
from support.raw_http import SignedRequest, get_error, receive_response, send_request
from support.records import delete_replicas, rebuild_catalog, recover_cluster
from support.s3 import MIB, Upload, expect_error


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--catalog-shards=3", "--repair-delay=1h", node_count=9) as cluster:
        cluster.wait_for_latest_format()
        yield cluster


def set_quota(cluster, bucket: str, quota: int | str) -> None:
    cluster.get_report("bucket", "quota", bucket, str(quota))
    # This makes the view of the other gateway current.
    cluster.create_client(1).list_buckets()


def get_usage(cluster, bucket: str) -> tuple[int, int]:
    report = cluster.get_report("bucket", "quota", bucket)
    return report["size"], report["unfinished_size"]


def expect_refusal():
    return expect_error(403, "QuotaExceeded", "of its quota of")


def test_bucket_fills_exactly_through_alternating_gateways(cluster, client, other_client, bucket):
    client.put_object(Bucket=bucket, Key="earlier", Body=bytes(400))
    set_quota(cluster, bucket, 1000)
    client.put_object(Bucket=bucket, Key="first", Body=bytes(100))
    other_client.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/earlier")
    with expect_error(403, "QuotaExceeded", "used 900 bytes of its quota of 1000, so 101 more"):
        client.put_object(Bucket=bucket, Key="last", Body=bytes(101))
    with expect_refusal():
        client.copy_object(Bucket=bucket, Key="last", CopySource=f"{bucket}/earlier")
    for writer in [client, other_client, client]:
        writer.put_object(Bucket=bucket, Key="last", Body=bytes(100))
    with expect_error(409, "ObjectAlreadyExists"):
        client.put_object(Bucket=bucket, Key="last", Body=bytes(101))
    assert get_usage(cluster, bucket) == (1000, 0)
    for index, quota in enumerate([1001, "none"]):
        with expect_refusal():
            other_client.put_object(Bucket=bucket, Key=str(index), Body=b"x")
        cluster.get_report("bucket", "quota", bucket, str(quota))
        other_client.put_object(Bucket=bucket, Key=str(index), Body=b"x")


def test_parts_count_until_their_upload_is_closed(cluster, client, other_client, bucket):
    set_quota(cluster, bucket, "12MiB")
    client.put_object(Bucket=bucket, Key="source", Body=bytes(MIB))
    upload, other_upload = Upload(client, bucket, "key"), Upload(other_client, bucket, "other")
    parts = upload.upload_parts([bytes(5 * MIB), bytes(MIB)])
    for _ in range(2):
        other_upload.upload_part(1, bytes(5 * MIB))
    assert get_usage(cluster, bucket) == (MIB, 11 * MIB)
    with expect_refusal():
        upload.upload_part(3, b"x")
    with expect_refusal():
        upload.upload_part(2, bytes(MIB + 1))
    with expect_refusal():
        upload.copy_part(3, {"Bucket": bucket, "Key": "source"})
    with expect_refusal():
        client.put_object(Bucket=bucket, Key="small", Body=b"x")
    upload.complete(parts[:1])
    assert get_usage(cluster, bucket) == (6 * MIB, 5 * MIB)
    client.abort_multipart_upload(**other_upload.identity)
    client.put_object(Bucket=bucket, Key="large", Body=bytes(6 * MIB))
    assert get_usage(cluster, bucket) == (12 * MIB, 0)


@pytest.mark.parametrize("mode", ["legacy", "standard", "adaptive"])
def test_sdk_does_not_retry_the_refusal(cluster, bucket, mode):
    set_quota(cluster, bucket, "1MiB")
    client = cluster.create_client(0, Config(retries={"mode": mode}))
    with pytest.raises(ClientError, match="QuotaExceeded") as raised:
        client.put_object(Bucket=bucket, Key="key", Body=bytes(64 * MIB))
    assert raised.value.response["ResponseMetadata"]["RetryAttempts"] == 0


def test_upload_is_refused_before_its_body(cluster, bucket, object_url):
    set_quota(cluster, bucket, "1MiB")
    connection = SignedRequest(cluster, "PUT", object_url).begin(1024 * MIB)
    assert get_error(receive_response(connection)) == (403, "QuotaExceeded")


@pytest.mark.parametrize("size", [2 * MIB, 100 * MIB, 200 * MIB])
def test_put_command_reports_the_quota(cluster, client, bucket, tmp_path, size):
    set_quota(cluster, bucket, "1MiB")
    (tmp_path / "file").write_bytes(bytes(size))
    result = cluster.run_command("put", tmp_path / "file", f"s3://{bucket}/")
    assert (result.returncode, "of its quota of 1048576" in result.stderr) == (1, True), result
    assert "Uploads" not in client.list_multipart_uploads(Bucket=bucket)


def test_concurrent_uploads_through_one_gateway_do_not_overshoot(cluster, bucket):
    set_quota(cluster, bucket, 40_500)
    client = cluster.create_client(0, Config(max_pool_connections=32))

    def upload_file(index: int) -> str:
        try:
            client.put_object(Bucket=bucket, Key=str(index), Body=bytes(1000))
        except ClientError as error:
            return error.response["Error"]["Code"]
        return "OK"

    with ThreadPoolExecutor(32) as executor:
        codes = sorted(executor.map(upload_file, range(100)))
    assert codes == ["OK"] * 40 + ["QuotaExceeded"] * 60
    assert get_usage(cluster, bucket) == (40_000, 0)


def test_only_an_administrator_sets_a_valid_quota(cluster, bucket):
    for text in ["", "lots", "-1", "20XB", "99999PB"]:
        result = cluster.run_command("bucket", "quota", bucket, text)
        assert (result.returncode, "error:" in result.stderr) == (2, True), text
    assert "does not exist" in cluster.run_command("bucket", "quota", "absent", "1TB").stderr
    url = f"{cluster.endpoint}/clast-admin/v1/buckets/quota"
    response = SignedRequest(cluster, "POST", url).send(json.dumps({"bucket": bucket}))
    assert b"missing field `quota`" in response.data
    assert send_request("POST", url, body=json.dumps({"bucket": bucket, "quota": 1})).status == 403
    key = cluster.create_key("--read-write", bucket)
    result = cluster.run_command_as(key, "bucket", "quota", bucket, "1TB")
    assert "not an administrator key" in result.stderr
    assert "It has no quota" in cluster.run_command_as(key, "bucket", "quota", bucket).stdout


def test_status_its_page_and_an_alert_warn_before_the_quota(
    cluster, client, bucket, browser, tmp_path
):
    for report in cluster.get_report("status")["quotas"]:
        set_quota(cluster, report["bucket"], "none")
    set_quota(cluster, bucket, "100KiB")
    client.put_object(Bucket=bucket, Key="key", Body=bytes(79 * 1024))
    assert "quota" not in cluster.run_command("status").stdout
    Upload(client, bucket, "unfinished").upload_part(1, bytes(1024))
    expected = f"{bucket} (80% of 100.0 KiB)"
    assert expected in cluster.run_command("status").stdout
    browser.get(cluster.admin_endpoint)
    wait_for_text(browser, "#notices", expected)
    with start_prometheus(cluster, tmp_path, "6s") as url:
        wait_for_series(url, f'ALERTS{{alertname="ClastBucketNearQuota", bucket="{bucket}"}}', 1)


def test_quota_survives_recoveries(cluster, client, bucket):
    set_quota(cluster, bucket, 1000)
    client.put_object(Bucket=bucket, Key="key", Body=bytes(600))
    Upload(client, bucket, "unfinished").upload_part(1, bytes(300))
    rebuild_catalog(cluster)
    nodes = [f"node-{index}" for index in range(9)]
    delete_replicas(cluster, nodes[1:], "cluster*")
    recover_cluster(cluster, nodes)
    cluster.run_dev_command("up")
    with expect_error(403, "QuotaExceeded", "used 600 bytes of its quota of 1000"):
        client.put_object(Bucket=bucket, Key="other", Body=bytes(401))
    client.put_object(Bucket=bucket, Key="other", Body=bytes(400))
