"""The answer for a past time does not change when a write completes later."""

import json

import pytest
from botocore.exceptions import ClientError
from obspy import UTCDateTime

from support.clocks import build_clock_library, restart_with_clock_offset
from support.cluster import wait_until
from support.processes import get_pid
from support.raw_http import SignedRequest, hash_sha256
from support.s3 import NO_RETRIES
from support.waveforms import Archive, generate_samples


def test_time_after_a_pending_change_is_refused(start_small_cluster):
    with start_small_cluster(node_count=9) as cluster:
        corrected, uploaded = (Archive(cluster, "XX", name) for name in ["corrected", "uploaded"])
        [record] = corrected.pack_records(0, generate_samples(100))
        corrected.store_file("key", [record])
        earlier_time = UTCDateTime()
        cluster.set_gateway_faults(["fail_publication"])
        # A running process would notice the fault only after a delay.
        cluster.run_dev_command("kill", "gateway-0", "gateway-1")
        cluster.run_dev_command("up")
        with pytest.raises(ClientError, match="fail_publication"):
            cluster.create_client(0, NO_RETRIES).put_object(
                Bucket="uploaded", Key="key", Body=record
            )
        exclusion = corrected.run_command("waveform", "exclude", "s3://corrected/key")
        assert "fail_publication" in exclusion.stderr

        cited_time = UTCDateTime()
        for archive, expected in [(corrected, record), (uploaded, b"")]:
            response = archive.query_records(asof=cited_time)
            assert (response.status_code, "not final" in response.text) == (503, True)
            assert archive.fetch_records(asof=earlier_time) == expected

        cluster.set_gateway_faults([])
        for archive, expected in [(corrected, b""), (uploaded, record)]:
            wait_until(
                lambda archive=archive: archive.query_records(asof=cited_time).ok,
                "a gateway has published the change",
            )
            assert archive.fetch_records(asof=cited_time) == expected


def test_exclusion_in_an_outage_of_writes_changes_no_answer_of_that_time(start_small_cluster):
    with start_small_cluster("--repair-delay=1h", node_count=9) as cluster:
        archive = Archive(cluster, "XX", "archive")
        [record] = archive.pack_records(0, generate_samples(100))
        archive.store_file("key", [record])
        cluster.run_dev_command("kill", "node-8")
        wait_until(lambda: cluster.get_report("status")["nodes_down"] == 1, "writes have stopped")
        exclusion = archive.run_command("waveform", "exclude", "s3://archive/key")
        assert "writes are unavailable" in exclusion.stderr
        cited_time = UTCDateTime()
        assert archive.fetch_records() == record

        cluster.run_dev_command("up")
        wait_until(lambda: archive.query_records(asof=cited_time).ok, "the time is final")
        assert archive.fetch_records(asof=cited_time) == record


def test_gateway_with_a_slow_clock_changes_no_past_answer(start_small_cluster, tmp_path):
    with start_small_cluster(node_count=9) as cluster:
        cluster.wait_for_latest_format()
        archive = Archive(cluster, "XX", "archive")
        old, new, late = (archive.pack_records(0, generate_samples(100, i))[0] for i in range(3))
        # Uploads and commands go to the first gateway, and queries to the second.
        restart_with_clock_offset(cluster, "gateway-0", -600, tmp_path)
        empty_time = UTCDateTime()
        archive.store_file("old", [old])
        past_time = UTCDateTime()
        assert archive.fetch_records() == old
        cluster.create_client(1).put_object(Bucket=archive.bucket, Key="new", Body=new)

        def send_command(resource: str, **fields) -> None:
            body = json.dumps({"bucket": archive.bucket, **fields}).encode()
            headers = {"x-amz-content-sha256": hash_sha256(body)}
            url = f"{cluster.endpoint}/clast-admin/v1/{resource}"
            response = SignedRequest(cluster, "POST", url, headers).send(body)
            assert response.status == 200, response.data

        send_command("supersession", old_key="old", new_key="new")
        assert archive.fetch_records(asof=empty_time) == b""
        assert archive.fetch_records(asof=past_time) == old

        cited_time = UTCDateTime()
        assert archive.fetch_records(asof=cited_time) == new
        archive.store_file("late", [late])
        send_command("waveforms/exclusion", key="new", excluded=True)
        assert archive.fetch_records() == late
        assert archive.fetch_records(asof=cited_time) == new


def test_query_through_a_fast_gateway_postdates_no_later_change(start_small_cluster, tmp_path):
    with start_small_cluster(node_count=9) as cluster:
        cluster.wait_for_latest_format()
        archive = Archive(cluster, "XX", "archive")
        [record] = archive.pack_records(0, generate_samples(100))
        restart_with_clock_offset(cluster, "gateway-1", 600, tmp_path)
        response = archive.query_records(asof=UTCDateTime() + 590)
        assert (response.status_code, "synchronize" in response.text) == (503, True)
        archive.store_file("key", [record])
        assert archive.fetch_records(asof=UTCDateTime()) == record


def test_fast_clock_of_a_gateway_and_a_leader_postdates_no_later_change(
    start_small_cluster, tmp_path
):
    library = build_clock_library(600, tmp_path, is_switched=True)
    with start_small_cluster("--catalog-shards=3", node_count=9, LD_PRELOAD=library) as cluster:
        cluster.wait_for_latest_format()
        archive = Archive(cluster, "XX", "archive")

        def list_leaders() -> list[str | None]:
            return [group["leader"] for group in cluster.get_report("status")["raft_groups"]]

        wait_until(lambda: len(set(list_leaders()) - {None}) > 1, "the groups have two leaders")
        cluster_leader, *shard_leaders = list_leaders()
        fast_names = {"gateway-1", *shard_leaders} - {cluster_leader, None}
        switches = [tmp_path / str(get_pid(cluster, name)) for name in fast_names]
        past_time = UTCDateTime()
        for path in switches:
            path.touch()
        assert archive.query_records(asof=past_time + 590).status_code == 503
        assert archive.fetch_records(asof=past_time) == b""
        for path in switches:
            path.unlink()

        records = [archive.pack_records(200 * i, generate_samples(100))[0] for i in range(12)]
        for index, record in enumerate(records):
            archive.store_file(f"key-{index}", [record])
        assert archive.fetch_records(asof=UTCDateTime()) == b"".join(records)


def test_postdated_change_is_acknowledged_only_at_its_time(start_small_cluster, tmp_path):
    """A slightly slow clock postdates a change, as repeated refusals at final times do."""
    clock_offset = -4
    with start_small_cluster(node_count=9) as cluster:
        cluster.wait_for_latest_format()
        archive = Archive(cluster, "XX", "archive")
        [record] = archive.pack_records(0, generate_samples(100))
        restart_with_clock_offset(cluster, "gateway-0", clock_offset, tmp_path)
        archive.store_file("first", [b"opens a volume"])
        assert archive.fetch_records(asof=UTCDateTime()) == b""
        archive.store_file("key", [record])
        assert archive.fetch_records(asof=UTCDateTime() + clock_offset) == record

        assert archive.fetch_records(asof=UTCDateTime()) == record
        archive.get_report("waveform", "exclude", "s3://archive/key")
        assert archive.fetch_records(asof=UTCDateTime() + clock_offset) == b""


def test_answer_for_a_past_time_has_the_marks_of_that_time(archive):
    [record] = archive.pack_records(0, generate_samples(100))
    archive.store_file("day", [record])
    answers = []
    for mark, expected in [("off", record), ("off", b""), ("on", b""), ("on", record)]:
        answers.append((time := UTCDateTime(), expected))
        assert archive.fetch_records(asof=time) == expected
        archive.cluster.get_report("bucket", "waveforms", archive.bucket, mark)
    for time, expected in answers:
        assert archive.fetch_records(asof=time) == expected


def test_past_answer_with_files_of_a_bucket_that_is_unmarked_now_is_refused(archive):
    [record] = archive.pack_records(0, generate_samples(100))
    earlier_time = UTCDateTime()
    archive.store_file("day", [record])
    cited_time = UTCDateTime()
    assert archive.fetch_records(asof=cited_time) == record
    archive.cluster.get_report("bucket", "waveforms", archive.bucket, "off")

    base_path = f"/fdsnws/buckets/{archive.bucket}"
    for send_query in [archive.query_records, archive.query_availability]:
        response = send_query(asof=cited_time)
        assert (response.status_code, base_path in response.text) == (403, True)
    assert archive.fetch_records(asof=cited_time, sta="OTHER") == b""
    assert archive.fetch_records(asof=earlier_time) == b""
    archive.endpoint += base_path
    assert archive.fetch_records(asof=cited_time) == record
