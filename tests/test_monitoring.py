"""The status page in a real browser, the metrics, the alert rules, JSON logs and `clast status`."""

import json
import re
import subprocess
from datetime import UTC, datetime

import pytest

from support.browser import get_texts, wait_for_text
from support.cluster import REPOSITORY_ROOT, start_cluster, wait_until
from support.monitoring import (
    count_series,
    fetch_metrics,
    start_prometheus,
    sum_series,
    wait_for_series,
)
from support.raw_http import send_request
from support.records import MANIFEST_COPY, collect_new_records, corrupt_records

CLUSTER_OPTIONS = ["--profile=small", "--nodes=9", "--sites=3", "--gateways=1", "--repair-delay=1h"]
OBJECT_SIZE = 300_000


@pytest.fixture(scope="module")
def small_cluster(clast_binary, tmp_path_factory):
    """Nine nodes that each hold a slot of every volume, after one write and one read."""
    directory = tmp_path_factory.mktemp("monitoring")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("CLAST_LOG_FORMAT", "json")
        patch.setenv("CLAST_DISK_CACHE_DIRECTORY", str(tmp_path_factory.mktemp("cache")))
        patch.setenv("CLAST_DISK_CACHE_SIZE", "64MiB")
        with start_cluster(clast_binary, directory, *CLUSTER_OPTIONS) as cluster:
            client = cluster.create_client()
            client.create_bucket(Bucket="archive")
            cluster.wait_for_latest_format()
            cluster.get_report("bucket", "quota", "archive", "1GB")
            client.put_object(Bucket="archive", Key="key", Body=bytes(OBJECT_SIZE))
            client.get_object(Bucket="archive", Key="key")["Body"].read()
            yield cluster


@pytest.fixture
def page(browser, small_cluster):
    browser.get(small_cluster.admin_endpoint)
    wait_for_text(browser, "#verdict.safe", "The data is safe")
    yield browser
    # Script errors, failed requests and violations of the content security policy appear here.
    assert browser.get_log("browser") == []


def wait_for_status_output(cluster, pattern):
    command = [cluster.binary, "status", "--cluster", cluster.directory / "cluster.json"]
    wait_until(
        lambda: re.match(pattern, subprocess.check_output(command, text=True), re.DOTALL),
        f"the output of `clast status` matches {pattern!r}",
    )


def test_gateway_and_nodes_count_a_read(small_cluster):
    metrics = fetch_metrics(small_cluster)
    assert metrics["clast_read_requests_total"] == 1
    assert metrics["clast_read_first_byte_seconds_count"] == 1
    assert metrics["clast_read_manifest_seconds_count"] == 1
    assert sum_series(metrics, 'clast_read_fetches_total.*"direct"') == 1
    assert sum_series(metrics, 'clast_read_fetch_seconds_total.*"link"') > 0
    assert metrics["clast_read_served_bytes_total"] == OBJECT_SIZE
    assert metrics["clast_read_cross_site_bytes_total"] > 0
    assert sum_series(metrics, "clast_node_ready") == 9
    assert sum_series(metrics, 'clast_node_sent_bytes_total.*"read"') >= OBJECT_SIZE
    assert sum_series(metrics, 'clast_node_received_bytes_total.*"append"') >= OBJECT_SIZE * 9 / 4


@pytest.mark.parametrize("paths", [["deploy/alerts.yml"], ["docs/monitoring.md", "docs/disks.md"]])
def test_every_named_metric_exists(small_cluster, paths):
    text = "".join((REPOSITORY_ROOT / path).read_text() for path in paths)
    expected = set(re.findall(r"\bclast_\w+[a-z]\b", text))
    actual = {series.partition("{")[0] for series in fetch_metrics(small_cluster)}
    assert len(expected) > 15
    # That series exists only while a disk is faulty, which test_disks.py covers.
    assert "clast_cluster_disk_fault" not in actual
    # The other exists once a fetch has been slow.
    assert expected - actual <= {"clast_cluster_disk_fault", "clast_read_tail_fetches_total"}


@pytest.fixture
def prometheus_url(small_cluster, tmp_path):
    with start_prometheus(small_cluster, tmp_path, "6s") as url:
        yield url


def test_prometheus_scrapes_the_cluster_and_evaluates_every_rule(prometheus_url):
    wait_for_series(prometheus_url, "up == 1", 2)
    for query, expected_count in [
        ("abs(clast_cluster_gateway_time_seconds - time()) < 300", 1),
        ("abs(clast_node_time_seconds - time()) < 300", 9),
        ("clast_node_certificate_expiry_timestamp_seconds > time() + 86400", 9),
    ]:
        assert count_series(prometheus_url, query) == expected_count
    scrape_time = datetime.now(UTC)

    def are_rules_healthy():
        groups = send_request("GET", f"{prometheus_url}/rules").json()["data"]["groups"]
        return all(
            rule["health"] == "ok" and datetime.fromisoformat(rule["lastEvaluation"]) > scrape_time
            for group in groups
            for rule in group["rules"]
        ) and bool(groups)

    wait_until(are_rules_healthy, "every rule has been evaluated on the metrics without an error")


def test_logs_are_json_lines(small_cluster):
    for name in ("node-0", "gateway-0"):
        lines = (small_cluster.directory / "logs" / f"{name}.log").read_text().splitlines()
        assert lines
        assert all({"timestamp", "level", "message"} <= json.loads(line).keys() for line in lines)


def test_page_shows_the_nodes_and_plots_a_read(page):
    assert get_texts(page, "#sites h3") == ["site-0", "site-1", "site-2"]
    assert len(get_texts(page, "#sites button.up")) == 9
    page.find_element("css selector", "#sites button").click()
    wait_for_text(page, "#node-name", "node-0: up")
    latency_line = '[aria-label="Time to first byte"] .series-0[d^="M"]'
    wait_until(lambda: get_texts(page, latency_line), "the latency plot has a point")


def test_node_losses_reach_the_page_the_alerts_and_the_status_command(
    page, small_cluster, prometheus_url
):
    wait_for_status_output(small_cluster, r"The data is safe\..* any 3 of .*What to do")
    for name, safety, margin in [("node-7", "degraded", 2), ("node-8", "at_risk", 1)]:
        small_cluster.run_dev_command("kill", name)
        wait_for_text(page, f"#verdict.{safety}", f"any {margin} more")
        assert fetch_metrics(small_cluster)["clast_cluster_loss_margin"] == margin
    assert len(get_texts(page, "#sites button.down")) == 2
    assert sum_series(fetch_metrics(small_cluster), "clast_node_ready") == 7
    wait_for_status_output(small_cluster, r"The data is at risk.* Restart node-[78], node-[78] ")
    wait_for_series(prometheus_url, 'ALERTS{alertname="ClastNodeDown"}', 2)
    metadata_alert = 'count(ALERTS{alertname="ClastMetadataUnavailable"})'
    wait_for_series(prometheus_url, "up == 1", 2)
    assert count_series(prometheus_url, metadata_alert) == 0

    small_cluster.run_dev_command("kill", "node-4", "node-5", "node-6")
    wait_for_status_output(small_cluster, r"The state .* unknown.* 1\. Restore the metadata quorum")
    wait_for_series(prometheus_url, metadata_alert, 1)
    small_cluster.run_dev_command("start", *(f"node-{index}" for index in range(4, 9)))


def test_a_lost_file_hides_neither_a_risk_nor_the_next_loss(page, small_cluster, prometheus_url):
    cluster = small_cluster

    def write_and_destroy_file(key):
        with collect_new_records(cluster) as records:
            cluster.create_client().put_object(Bucket="archive", Key=key, Body=key.encode() * 1000)
        corrupt_records(cluster, [item for item in records if item.kind != MANIFEST_COPY], range(9))
        cluster.get_report("scrub")
        wait_until(lambda: key in list_losses(), f"{key} is listed as unreadable")

    def list_losses():
        files = cluster.get_report("integrity", "unreadable")
        return {file["key"]: file.get("is_acknowledged") for file in files}

    def acknowledge_loss(*options):
        command = [cluster.binary, "integrity", "acknowledge", "s3://archive/first", *options]
        subprocess.run([*command, "--cluster", cluster.directory / "cluster.json"], check=True)

    def get_verdict():
        verdict = cluster.get_report("status")["verdict"]
        return verdict["safety"], verdict["risk"], verdict["loss"]

    write_and_destroy_file("first")
    cluster.run_dev_command("kill", "node-7", "node-8")
    wait_for_series(prometheus_url, 'ALERTS{alertname=~"ClastData(AtRisk|Unreadable)"}', 2)
    wait_for_text(page, "#verdict.unreadable", "Some data is unreadable, and more is at risk")
    cluster.run_dev_command("start", "node-7", "node-8")
    wait_until(lambda: get_verdict() == ("unreadable", "safe", "unacknowledged"), "no risk is left")

    acknowledge_loss()
    assert get_verdict() == ("safe", "safe", "acknowledged")
    assert cluster.get_report("scrub", "--wait")["undecodable_volume_count"] == 1
    wait_for_text(page, "#verdict.safe", "The remaining data is safe")
    wait_for_series(prometheus_url, "clast_cluster_unacknowledged_volumes == 0", 1)
    wait_for_series(prometheus_url, 'ALERTS{alertname=~"Clast(Data|Loss|Redundancy|Repair).*"}', 0)
    acknowledge_loss("--undo")
    assert get_verdict()[0] == "unreadable"

    acknowledge_loss()
    write_and_destroy_file("second")
    assert list_losses() == {"first": True, "second": False}
    wait_for_series(prometheus_url, 'ALERTS{alertname="ClastDataUnreadable"}', 1)
