"""A requested scrub audits only its target, and can be cancelled."""

import pytest

from support.records import FILE_DATA, collect_new_records, corrupt_records
from support.s3 import generate_bytes


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    options = ["--repair-delay=10m", "--site-outage-delay=10m", "--scrub-interval=36500d"]
    with start_small_cluster(*options, node_count=9) as cluster:
        cluster.get_report("cluster", "set", "--rebalance", "off")
        yield cluster


@pytest.fixture(scope="module")
def records(cluster):
    """The data record of each key. Each gateway writes to a volume of its own."""
    cluster.create_client().create_bucket(Bucket="archive")
    records = {}
    for seed, (gateway_index, key) in enumerate([(0, "a/1"), (0, "b"), (0, "a/2"), (1, "c")]):
        with collect_new_records(cluster) as new_records:
            client = cluster.create_client(gateway_index)
            client.put_object(Bucket="archive", Key=key, Body=generate_bytes(50_000, seed))
        [records[key]] = [record for record in new_records if record.kind == FILE_DATA]
    assert records["a/1"].volume == records["b"].volume != records["c"].volume
    return records


def test_each_scope_finds_only_its_own_damage(cluster, records):
    volume = records["b"].volume
    slots = cluster.get_report("volume", "show", str(volume))["slots"]
    other_slots = cluster.get_report("volume", "show", str(records["c"].volume))["slots"]
    node = slots[2]["node"]
    other_index = next(index for index, slot in enumerate(other_slots) if slot["node"] != node)
    steps = [
        (["s3://archive/a/"], [("a/1", 0), ("a/2", 4)]),
        (["--node", node], [("b", 2)]),
        (["--volume", str(volume)], [("b", 8)]),
        ([], [("c", other_index)]),
    ]
    corrupt_records(cluster, [records["c"]], [other_index])
    corrupt_records(cluster, [records["b"]], [8])
    expected = set()
    for step_index, (arguments, damage) in enumerate(steps):
        # A repair reads its group, so each of the first two steps damages its records itself.
        for key, index in damage if step_index < 2 else []:
            corrupt_records(cluster, [records[key]], [index])
        report = cluster.get_report("scrub", "--wait", *arguments)
        expected |= {(records[key].volume, index) for key, index in damage}
        findings = cluster.get_report("integrity", "findings")["findings"]
        assert {(finding["volume"], finding["slot"]) for finding in findings} == expected
        assert (report["damaged_slot_count"], report["unrepaired_slot_count"]) == (len(damage), 0)
        # A pass over some slots or ranges does not count as one over the volume.
        assert (report["oldest_pass_time"] is None) == (step_index < 2)


@pytest.mark.parametrize("target", ["--node=absent", "--volume=999999", "s3://archive/absent"])
def test_unknown_target_is_refused(cluster, records, target):
    result = cluster.run_command("scrub", target)
    assert (result.returncode, "does not exist" in result.stderr) == (1, True)


def test_running_scrub_blocks_another_target_until_it_is_cancelled(cluster, records):
    cluster.set_gateway_faults(["pause_scrub"])
    # A process reads its faults before it starts any task.
    cluster.run_dev_command("kill", "gateway-0", "gateway-1")
    cluster.run_dev_command("up")
    try:
        assert cluster.get_report("scrub")["pending_volume_count"] > 0
        for arguments in [["s3://archive/c"], ["--cancel", "s3://archive/c"]]:
            result = cluster.run_command("scrub", *arguments)
            assert "a scrub of all volumes is running" in result.stderr
        pass_time = cluster.get_report("scrub", "--status")["oldest_pass_time"]
        report = cluster.get_report("scrub", "--cancel")
        assert (report["target"], report["pending_volume_count"]) == (None, 0)
    finally:
        cluster.set_gateway_faults([])
    report = cluster.get_report("scrub", "--wait", "s3://archive/")
    assert report["target"] == {"prefix": {"bucket": "archive", "key": ""}}
    assert report["oldest_pass_time"] == pass_time


def test_wait_fails_if_no_slot_was_audited(cluster, records):
    volume = cluster.get_report("volume", "show", str(records["b"].volume))
    node = volume["slots"][0]["node"]
    cluster.run_dev_command("kill", node)
    try:
        result = cluster.run_command("scrub", "--wait", "--node", node)
        assert (result.returncode, "no slot was audited" in result.stderr) == (1, True)
        assert cluster.get_report("scrub", "--wait")["skipped_slot_count"] > 0
    finally:
        cluster.run_dev_command("up")
