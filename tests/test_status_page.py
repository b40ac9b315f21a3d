"""The status page in a real browser, and the same advice in `clast status`."""

import os
import re
import signal

import pytest
from selenium.webdriver.common.keys import Keys

from support.browser import get_texts, set_viewport, wait_for_text
from support.cluster import wait_until
from support.processes import get_pid
from support.raw_http import send_request

MARKUP = '<img src="x" onerror="document.title=1"></section>&amp;'
OBJECT_SIZE = 300_000


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    """Three sites with one spare node each. Nothing is repaired or replaced by itself."""
    delays = ["--repair-delay=1h", "--site-outage-delay=1h", "--voter-replacement-delay=1h"]
    with start_small_cluster(*delays) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket="archive")
        client.put_object(Bucket="archive", Key="key", Body=bytes(OBJECT_SIZE))
        yield cluster


@pytest.fixture
def page(browser, cluster):
    cluster.run_dev_command("start", *(node["name"] for node in cluster.description["nodes"]))
    set_viewport(browser, 1280, 1000)
    browser.get(cluster.admin_endpoint)
    wait_for_text(browser, "#totals", "12 of 12")
    wait_for_text(browser, "#verdict.safe", "The data is safe")
    yield browser
    # Script errors and violations of the content security policy appear here.
    assert browser.get_log("browser") == []


def list_site_nodes(cluster, *sites):
    return [node["name"] for node in cluster.description["nodes"] if node["site"] in sites]


def list_actions(page):
    """Omit the advice on space, which depends on the file system that runs the test."""
    return [text for text in get_texts(page, "#actions li") if not text.startswith("Add capacity")]


def find_holder(cluster):
    [volume_id] = cluster.get_report("stat", "s3://archive/key")["volumes"]
    return cluster.get_report("volume", "show", str(volume_id))["slots"][0]["node"]


def search_nodes(page, *keys):
    field = page.find_element("id", "search")
    field.clear()
    field.send_keys(*keys)


def get_focused_name(page):
    return page.execute_script("return document.activeElement.dataset.key")


def replace_response(page, path, document):
    script = """const [path, body] = arguments, original = window.fetch;
        window.fetch = async (url, options) =>
            url.pathname.startsWith(path) ? Response.json(body) : original(url, options)"""
    page.execute_script(script, path, document)


def test_totals_have_the_space_and_the_traffic_of_another_gateway(page, cluster, other_client):
    def get_total(name):
        return next(text for text in get_texts(page, "#totals > div") if text.startswith(name))

    assert re.match(r"Space used[\d.,]+ \w+% of [\d.,]+ \wiB", get_total("Space"))

    def is_traffic_shown():
        key = os.urandom(8).hex()
        other_client.put_object(Bucket="archive", Key=key, Body=bytes(OBJECT_SIZE))
        other_client.get_object(Bucket="archive", Key=key)["Body"].read()
        pattern = r"[KM]iB/s.*all gateways"
        has_rates = all(re.search(pattern, get_total(name)) for name in ("Reads", "Writes"))
        return has_rates and "to the first byte" in get_total("Reads")

    wait_until(is_traffic_shown, "gateway-0 shows the reads and writes of gateway-1")
    pattern = r"Traffic .*/s read in .*/s written; first bytes after [\d.]+ ms, p99 [\d.]+ ms"
    wait_until(
        lambda: is_traffic_shown() and re.search(pattern, cluster.run_command("status").stdout),
        "the command shows them",
    )


@pytest.mark.parametrize(("width", "max_grid_height"), [(1280, 350), (360, 1300)])
def test_600_nodes_fit_and_can_be_searched(page, cluster, width, max_grid_height):
    document = send_request("GET", f"{cluster.admin_endpoint}/status.json").json()
    [disk] = send_request("GET", f"{cluster.admin_endpoint}/disks/node-0").json()
    status = document["status"]
    status["nodes"] = [
        status["nodes"][0]
        | {"name": f"node-{index}", "site": f"site-{index % 6}", "is_slow": index == 77}
        for index in range(600)
    ]
    status["nodes"][5] |= {"is_up": False, "maintenance_end": "2030-01-01T00:00:00Z"}
    status["backfill"] = {
        "unfinished_shard_count": 1,
        "is_paused": False,
        "examined_key_count": 1000,
        "remaining_key_count": 6000,
        "keys_per_second": 50,
        "remaining_seconds": 120,
    }
    set_viewport(page, width, 800)
    replace_response(page, "/status.json", document)
    replace_response(page, "/disks/", [disk | {"directory": MARKUP}])
    wait_until(lambda: len(get_texts(page, "#sites button")) == 600, "the page has 600 nodes")
    assert page.find_element("id", "sites").rect["height"] < max_grid_height
    assert get_texts(page, "#matches button") == ["node-77: slow", "node-5: maintenance, down"]
    wait_for_text(page, "#integrity", "about 6,000 left · 50 keys/s · about 2 min")
    search_nodes(page, "NODE-43", Keys.ENTER)
    assert len(get_texts(page, "#matches button")) == 11
    assert get_texts(page, "#node-name") == ["node-43: up"]

    status["nodes"][0] |= {"name": MARKUP, "site": MARKUP}
    status["verdict"] |= {"actions": [MARKUP], "warnings": [MARKUP]}
    status["drains"] = [{"node": MARKUP, "summary": MARKUP}]
    replace_response(page, "/status.json", document)
    wait_for_text(page, "#actions li", MARKUP)
    search_nodes(page, "<img", Keys.ENTER)
    for selector in ["#warnings", "#drains", "#sites h3", "#matches", "#node-name", "#node-disks"]:
        wait_for_text(page, selector, MARKUP)
    assert get_texts(page, "img") == []
    assert page.execute_script("return document.documentElement.scrollWidth") <= width


def test_selection_follows_its_node_and_keeps_the_focus(page, cluster):
    name = find_holder(cluster)
    search_nodes(page, name, Keys.ENTER)
    wait_for_text(page, "#node-disks dt", f"data/{name}")
    page.execute_script("document.querySelector('#sites [aria-pressed=true]').focus()")
    cluster.run_dev_command("kill", name)
    wait_for_text(page, "#node-name", f"{name}: down")
    wait_for_text(page, "#node-disks", "last known: ")
    wait_for_text(page, "#totals", "Repairwaiting")
    assert get_focused_name(page) == name

    page.execute_script("document.querySelector('#sites button').focus()")
    page.switch_to.active_element.send_keys(Keys.ARROW_RIGHT)
    assert get_focused_name(page) == get_texts(page, "#sites button")[1]


def test_site_outage_leads_the_advice(page, cluster):
    cluster.run_dev_command("kill", *list_site_nodes(cluster, "site-2"))
    expected_warnings = [
        "The whole site site-2 is down.",
        "Uploads are refused: they need 9 live nodes with free space, and there are 8.",
        "The loss of any one of the sites site-0, site-1 would make data unreadable.",
    ]
    wait_until(lambda: get_texts(page, "#warnings li") == expected_warnings, "all warnings show")
    actions = get_texts(page, "#actions li")
    assert actions[0] == "Check the power and network of site-2, and start the nodes there."
    assert actions[1].startswith("Do not wipe or remove any node")
    assert not any(re.search("cluster remove|repair begins", action) for action in actions)
    wait_for_text(page, "#totals .fault", "blocked")
    wait_for_text(page, "#repair", "too few spare nodes")
    lines = cluster.run_command("status").stdout.splitlines()
    assert lines[:4] == ["The data is at risk.", *(f"  ! {text}" for text in expected_warnings)]
    assert f"  1. {actions[0]}" in lines


def test_states_are_last_known_without_a_quorum(page, cluster):
    names = list_site_nodes(cluster, "site-1", "site-2")
    voters = cluster.get_report("status")["raft_groups"][0]["voters"]
    missing_voters = [name for name in voters if name in names]
    cluster.run_dev_command("kill", *names)
    wait_for_text(page, "#metadata", f"no leader · missing: {', '.join(missing_voters)}")
    wait_for_text(page, "#node-heading", "last known")
    wait_for_text(page, "#warnings", "voters do not answer, including all in site-1, site-2.")
    assert get_texts(page, "#sites button.up") == []
    assert set(missing_voters) <= set(get_texts(page, "#sites .unreachable")) <= set(names)
    assert get_texts(page, "#error:not([hidden])") == []
    output = cluster.run_command("status").stdout
    assert f"restart the missing voters {min(get_texts(page, '#sites .unreachable'))}" in output
    assert f"no answer from {', '.join(missing_voters)}" in output
    assert "repair begins" not in output


def test_hung_gateway_shows_before_the_status_request_times_out(page, cluster):
    # Only the timeouts that fit in 10 s after the refresh interval remain.
    page.execute_script("""const createSignal = AbortSignal.timeout.bind(AbortSignal);
        AbortSignal.timeout = (ms) => ms <= 4000 ? createSignal(ms) : undefined""")
    pid = get_pid(cluster, "gateway-0")
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_for_text(page, "#error:not([hidden])", "the gateway does not answer")
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: get_texts(page, "#error[hidden]"), "the page is current again")
    page.execute_script("window.fetch = async () => new Response('', {status: 503})")
    wait_for_text(page, "#error:not([hidden])", "out of date: cannot load the status (HTTP 503)")


def test_drain_shows_what_is_left_and_then_safe_to_stop(page, cluster):
    name = find_holder(cluster)
    # A volume with a slot that is down has no moves, so the drain cannot finish yet.
    cluster.run_dev_command("kill", name)
    wait_for_text(page, "#matches", f"{name}: down")
    cluster.get_report("cluster", "drain", name)
    wait_for_text(page, "#drains", "left to move")
    [drain] = cluster.get_report("status")["drains"]
    assert drain["remaining_bytes"] >= OBJECT_SIZE / 4
    assert not drain["is_safe_to_stop"]

    cluster.run_dev_command("start", name)
    wait_for_text(page, "#drains .finished", "safe to stop")
    assert re.search(rf"Drain of {name} +safe to stop", cluster.run_command("status").stdout)
    cluster.run_dev_command("kill", name)
    wait_for_text(page, "#drains", "drained and stopped")
    wait_for_text(page, "#verdict.safe", f"The drain of {name} is complete")
    assert len(list_actions(page)) == 1
    cluster.get_report("cluster", "activate", name)
