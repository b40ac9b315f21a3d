"""`asof` shows no change that a reader of that time lacked, and other queries are not held up."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from botocore.exceptions import ClientError
from obspy import UTCDateTime

from support.backups import create_backup, restore_backup, wait_for_service_or_proof
from support.clocks import restart_with_clock_offset
from support.cluster import wait_until
from support.processes import count_events, get_pid
from support.raw_http import SignedRequest
from support.records import collect_new_records, corrupt_records
from support.s3 import NO_RETRIES
from support.waveforms import MIDNIGHT, Archive, generate_samples

HOUR = 3600


@pytest.fixture
def archive(start_small_cluster):
    with start_small_cluster("--repair-delay=1h", "--cache-size=0", node_count=9) as cluster:
        cluster.wait_for_latest_format()
        yield Archive(cluster, "XX", "archive")


def pack_record(archive: Archive, offset: float = 0, codes: str = "STA..HHZ", **fields) -> bytes:
    [record] = archive.pack_records(offset, generate_samples(100), codes, **fields)
    return record


def restart_with_fault(archive: Archive, fault: str, indices=(0, 1)) -> None:
    """A running process would notice the fault only after a delay."""
    archive.cluster.set_gateway_faults([fault], indices)
    archive.cluster.run_dev_command("kill", *(f"gateway-{index}" for index in indices))
    archive.cluster.run_dev_command("up")


def leave_upload_pending(archive: Archive, body: bytes, fault: str = "fail_publication") -> None:
    client = archive.cluster.create_client(0, NO_RETRIES)
    with pytest.raises(ClientError, match=fault):
        client.put_object(Bucket=archive.bucket, Key="key", Body=body)


def leave_correction_pending(archive: Archive, is_excluded: bool) -> None:
    url = f"{archive.cluster.endpoint}/clast-admin/v1/waveforms/exclusion"
    body = json.dumps({"bucket": archive.bucket, "key": "key", "excluded": is_excluded})
    assert b"fail_publication" in SignedRequest(archive.cluster, "POST", url).send(body).data


def fetch_final_records(archive: Archive, **parameters) -> bytes:
    wait_until(lambda: archive.query_records(**parameters).ok, "the answer is final")
    return archive.fetch_records(**parameters)


@pytest.mark.parametrize("change", ["upload", "exclusion", "inclusion"])
def test_change_that_is_published_late_changes_no_answer_before_that(archive, change):
    record = pack_record(archive)
    other_queries = {
        pack_record(archive, codes="OTHER..HHZ"): {"sta": "O*"},
        pack_record(archive, HOUR): {"start": MIDNIGHT + HOUR},
        pack_record(archive, -HOUR, pubversion=1): {"quality": "R"},
    }
    archive.store_file("other", list(other_queries))
    if change != "upload":
        archive.store_file("key", [record])
    if change == "inclusion":
        archive.get_report("waveform", "exclude", "s3://archive/key")
    selection = {"sta": "S?A", "start": MIDNIGHT - 1, "end": MIDNIGHT + 60}
    old_answer, new_answer = (record, b"") if change == "exclusion" else (b"", record)
    restart_with_fault(archive, "fail_publication")
    earlier_time = UTCDateTime()
    assert archive.fetch_records(**selection) == old_answer

    if change == "upload":
        leave_upload_pending(archive, record)
    else:
        leave_correction_pending(archive, change == "exclusion")
    cited_time = UTCDateTime()
    for past in [{}, {"asof": cited_time}]:
        for expected, parameters in other_queries.items():
            assert archive.fetch_records(**parameters, **past) == expected
            assert archive.query_availability(**parameters, **past).status_code == 200
        for send_query in [archive.query_records, archive.query_availability]:
            response = send_query(**selection, **past)
            assert (response.status_code, '"key"' in response.text) == (503, True)
    assert archive.fetch_records(**selection, asof=earlier_time) == old_answer

    archive.cluster.set_gateway_faults([])
    assert fetch_final_records(archive, **selection) == new_answer
    assert archive.fetch_records(**selection, asof=cited_time) == new_answer
    assert archive.fetch_records(**selection, asof=earlier_time) == old_answer


@pytest.mark.parametrize("change", ["upload", "exclusion"])
@pytest.mark.parametrize("service", ["dataselect", "availability"])
def test_change_whose_reservation_is_late_counts_only_after_the_queries_that_missed_it(
    archive, change, service
):
    cluster, record = archive.cluster, pack_record(archive)
    other_record = pack_record(archive, codes="OTHER..HHZ")
    archive.store_file("other", [other_record])
    if change == "exclusion":
        archive.store_file("key", [record])
    send_query = archive.query_records if service == "dataselect" else archive.query_availability
    old_status, new_status = (204, 200) if change == "upload" else (200, 204)
    restart_with_fault(archive, "pause_announced_change", [0])
    with ThreadPoolExecutor(1) as executor:
        if change == "upload":
            request = executor.submit(archive.store_file, "key", [record])
        else:
            request = executor.submit(archive.get_report, "waveform", "exclude", "s3://archive/key")
        wait_until(lambda: count_events(cluster, "pause_announced_change"), "the change has a time")
        cited_time = UTCDateTime()
        assert archive.fetch_records(sta="OTHER") == other_record
        assert send_query(sta="STA").status_code == old_status
        cluster.set_gateway_faults([])
        request.result()
    assert send_query(sta="STA", asof=cited_time).status_code == old_status
    assert send_query(sta="STA", asof=UTCDateTime()).status_code == new_status


def test_queries_during_ingest_have_every_file_that_asof_shows_for_their_times(archive):
    records = [pack_record(archive, 200 * index) for index in range(40)]

    def store_files() -> None:
        for index, record in enumerate(records):
            archive.store_file(f"key-{index}", [record])

    def collect_answers() -> list[tuple[UTCDateTime, bytes]]:
        answers = []
        while not ingest.done():
            answers.append((UTCDateTime(), archive.fetch_records()))
        return answers

    with ThreadPoolExecutor(5) as executor:
        ingest = executor.submit(store_files)
        readers = [executor.submit(collect_answers) for _ in range(4)]
        answers = [answer for reader in readers for answer in reader.result()]
        ingest.result()
    # The latest query with each answer is the most likely to have missed a file.
    latest_times = {answer: time for time, answer in sorted(answers)}
    assert len(latest_times) > 1
    for answer, time in latest_times.items():
        assert answer.startswith(fetch_final_records(archive, asof=time))


def test_query_waits_for_the_publication(archive):
    record = pack_record(archive)
    restart_with_fault(archive, "fail_publication", [0])
    leave_upload_pending(archive, record)
    with ThreadPoolExecutor(1) as executor:
        answer = executor.submit(archive.fetch_records)
        wait([answer], timeout=0.5)
        archive.cluster.create_client(1).put_object(Bucket="archive", Key="key", Body=record)
        assert answer.result() == record


def test_gateway_with_a_fast_clock_hides_no_file_that_it_publishes(archive, tmp_path):
    cluster, record = archive.cluster, pack_record(archive)
    restart_with_fault(archive, "fail_publication")
    leave_upload_pending(archive, record)
    cluster.run_dev_command("kill", "gateway-0", "gateway-1")
    cluster.set_gateway_faults([])
    restart_with_clock_offset(cluster, "gateway-1", 24 * HOUR, tmp_path)
    assert fetch_final_records(archive) == record
    cited_time = UTCDateTime()

    cluster.run_dev_command("kill", "gateway-1")
    cluster.run_dev_command("up")
    assert fetch_final_records(archive, asof=cited_time) == record


def test_backup_with_a_pending_change_alters_no_cited_answer(archive, tmp_path):
    cluster, record = archive.cluster, pack_record(archive)
    restart_with_fault(archive, "fail_publication")
    earlier_time = UTCDateTime()
    leave_upload_pending(archive, record)
    create_backup(cluster, tmp_path)
    cluster.set_gateway_faults([])
    assert fetch_final_records(archive) == record
    answers = [(earlier_time, b""), (UTCDateTime(), record)]
    for time, expected in answers:
        assert fetch_final_records(archive, asof=time) == expected

    cluster.run_dev_command("kill", "--all")
    restore_backup(cluster, tmp_path)
    cluster.run_dev_command("start", "--all")
    if not wait_for_service_or_proof(cluster, "archive/key"):
        assert archive.query_records(asof=answers[1][0]).status_code == 503
        cluster.run_dev_command("kill", "gateway-0", "gateway-1")
        cluster.get_report("cluster", "recover", "--apply")
    cluster.run_dev_command("up")
    for time, expected in answers:
        assert fetch_final_records(archive, asof=time) == expected


def test_exclusion_of_an_unreadable_pending_upload_ends_the_refusals(archive):
    cluster, record = archive.cluster, pack_record(archive, HOUR)
    archive.store_file("other", [record])
    restart_with_fault(archive, "fail_manifest_copy")
    with collect_new_records(cluster) as records:
        leave_upload_pending(archive, pack_record(archive), "fail_manifest_copy")
    corrupt_records(cluster, records, range(9))
    cluster.set_gateway_faults([])
    assert archive.query_records().status_code == 503
    assert "NoSuchKey" in archive.run_command("waveform", "exclude", "s3://archive/absent").stderr
    archive.get_report("waveform", "exclude", "s3://archive/key")
    assert archive.fetch_records() == record


def test_upload_whose_reservation_meets_an_election_counts_from_its_end(start_small_cluster):
    with start_small_cluster("--catalog-shards=1", "--repair-delay=1h") as cluster:
        archive = Archive(cluster, "XX", "archive")
        record = pack_record(archive)
        restart_with_fault(archive, "pause_reservation", [0])
        with ThreadPoolExecutor(1) as executor:
            upload = executor.submit(archive.store_file, "key", [record])
            wait_until(lambda: count_events(cluster, "pause_reservation"), "the body is stored")
            leader_pid = get_pid(cluster, cluster.get_report("status")["raft_groups"][1]["leader"])
            os.kill(leader_pid, signal.SIGSTOP)
            try:
                cluster.set_gateway_faults([])
                # No election ends so soon.
                cited_time = UTCDateTime() + 0.9
                upload.result()
                assert fetch_final_records(archive, asof=cited_time) == b""
                assert archive.fetch_records(asof=UTCDateTime()) == record
            finally:
                os.kill(leader_pid, signal.SIGCONT)
