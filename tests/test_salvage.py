"""A file with an undecodable chunk: what it lacks, and how to save the rest."""

import json

import pytest
from obspy import UTCDateTime

from support.cluster import COMMAND_TIMEOUT_SECONDS, wait_until
from support.proxy import start_proxied_command
from support.records import ATTACHMENT, FILE_DATA, collect_new_records, corrupt_records
from support.s3 import MIB, generate_bytes, read_object
from support.waveforms import Archive, generate_samples

SYMBOL_COUNT, SLOT_COUNT = 4, 9


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster("--layout", "groups", node_count=9) as cluster:
        yield cluster


@pytest.mark.parametrize("intact_slot_count", [0, 1])
def test_salvage_saves_all_but_the_listed_ranges(cluster, tmp_path, intact_slot_count):
    """The first slot has a unit row, so its block outlives the rest of the chunk."""
    archive = Archive(cluster, f"1{intact_slot_count}")
    url, path = f"s3://{archive.bucket}/day", tmp_path / "day"
    data = bytearray().join(archive.pack_records(0, generate_samples(2_500_000, intact_slot_count)))
    with collect_new_records(cluster) as records:
        archive.store_file("day", [data])
    archive.store_file("intact", [b"intact"])
    assert len(cluster.get_report("stat", url)["stripes"]) > 1
    last_record = max(record for record in records if record.kind == FILE_DATA)
    corrupt_records(cluster, [last_record], range(intact_slot_count, SLOT_COUNT))

    result = cluster.run_command("get", "--salvage", "--json", f"s3://{archive.bucket}/", tmp_path)
    assert (result.returncode, (tmp_path / "intact").read_bytes()) == (1, b"intact")
    [incomplete_file] = json.loads(result.stdout)["incomplete_files"]
    gaps = incomplete_file["gaps"]
    assert (incomplete_file["url"], len(gaps)) == (url, SYMBOL_COUNT - intact_slot_count)
    for gap in gaps:
        data[gap["start"] : gap["end"]] = bytes(gap["end"] - gap["start"])
    assert path.read_bytes() == data
    assert "choose another destination" in cluster.run_command("get", "--salvage", url, path).stderr

    start, end = gaps[0]["start"], gaps[0]["end"]
    path.unlink()
    result = cluster.run_command("get", "--salvage", url, path, f"--range={start - 9}-{end - 1}")
    assert f"  bytes {start}-{end - 1}\n" in result.stdout
    assert path.read_bytes() == data[start - 9 : end]

    def find_loss() -> dict:
        files = cluster.get_report("integrity", "unreadable")
        return next((file for file in files if file["bucket"] == archive.bucket), {})

    cluster.get_report("scrub")
    wait_until(lambda: find_loss().get("byte_ranges") == gaps, "the report lists the same gaps")
    text = cluster.run_command("integrity", "unreadable").stdout
    assert f"{url}\n  bytes {start}-{end - 1}\n" in text
    time_ranges = find_loss()["time_ranges"]
    assert len(time_ranges) == len(gaps)
    for time_range in time_ranges:
        assert f"  {archive.network}.STA..HHZ D {time_range['start']} to " in text
        first, last = UTCDateTime(time_range["start"]), UTCDateTime(time_range["end"])
        assert archive.fetch_records(start=first - 2, end=first - 1)
        assert archive.query_records(start=first + 1, end=last - 1).status_code == 503


def test_salvage_lists_no_gap_in_the_copy_of_a_restored_key(cluster, client, bucket, tmp_path):
    data, path = generate_bytes(MIB), tmp_path / "copy"
    with collect_new_records(cluster) as records:
        client.put_object(Bucket=bucket, Key="day", Body=data)
    client.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/day")
    data_records = [record for record in records if record.kind == FILE_DATA]
    corrupt_records(cluster, data_records, range(SLOT_COUNT))
    client.put_object(Bucket=bucket, Key="day", Body=data)
    assert read_object(client, bucket, "copy") == data
    interrupted_requests = []

    def interrupt_request(message: bytes) -> bytes:
        """Close the connections of the read of the whole file, and of one block."""
        if message.startswith(f"GET /{bucket}/copy".encode()) and len(interrupted_requests) < 2:
            interrupted_requests.append(message)
            raise ConnectionResetError
        return message

    arguments = ["get", "--salvage", f"s3://{bucket}/copy", path]
    with start_proxied_command(cluster, interrupt_request, *arguments) as process:
        output = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    assert (process.returncode, len(interrupted_requests)) == (0, 2), output
    assert path.read_bytes() == data


def test_salvage_saves_the_rest_through_a_gateway_without_loss_reports(
    cluster, client, bucket, tmp_path
):
    data, path = bytearray(generate_bytes(MIB, 1)), tmp_path / "day"
    with collect_new_records(cluster) as records:
        client.put_object(Bucket=bucket, Key="day", Body=bytes(data))
    data_records = [record for record in records if record.kind == FILE_DATA]
    corrupt_records(cluster, data_records, range(1, SLOT_COUNT))

    def replace_report(message: bytes) -> bytes:
        """Answer as the releases before the resource `loss` do."""
        if b'"is_lost"' not in message:
            return message
        assert message.startswith(b"HTTP/1.1 200")
        body = b'{"code": "NoSuchResource", "message": "the admin API has no resource"}'
        return b"HTTP/1.1 404 Not Found\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)

    arguments = ["get", "--salvage", "--json", f"s3://{bucket}/day", path]
    with start_proxied_command(cluster, replace_report, *arguments) as process:
        output, errors = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    assert (process.returncode, errors.count("cannot confirm a loss")) == (1, 1), errors
    [incomplete_file] = json.loads(output)["incomplete_files"]
    for gap in incomplete_file["gaps"]:
        data[gap["start"] : gap["end"]] = bytes(gap["end"] - gap["start"])
    assert path.read_bytes() == data != bytes(len(data))


@pytest.mark.parametrize("has_changed", [False, True])
def test_put_supersede_restores_or_replaces_a_file_with_a_lost_index(
    cluster, tmp_path, has_changed
):
    """So many channels put the index into chunks of its own."""
    archive, path = Archive(cluster, f"2{has_changed:d}"), tmp_path / "day"
    samples = generate_samples(10, has_changed)
    records = [archive.pack_records(0, samples, f"{index:03}..HHZ")[0] for index in range(500)]
    with collect_new_records(cluster) as stored_records:
        archive.store_file("day", records[:-1])
    index_records = [record for record in stored_records if record.kind == ATTACHMENT]
    corrupt_records(cluster, index_records, range(SLOT_COUNT))
    assert archive.get_index_report("day") is None

    path.write_bytes(b"".join(records if has_changed else records[:-1]))
    archive.get_report("put", "--supersede", path, f"s3://{archive.bucket}/")
    assert archive.fetch_records() == path.read_bytes()
