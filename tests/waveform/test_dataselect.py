"""Selection rules, request parsing, limits, access control and the `clast waveform` commands."""

import obspy
import pytest
import requests

from support.cluster import COMMAND_TIMEOUT_SECONDS, start_cluster, wait_until
from support.s3 import Upload, generate_bytes, read_object
from support.waveforms import ALL_TIMES, MIDNIGHT, Archive, generate_samples

QUERY_PATH = "dataselect/1/queryauth"


def test_identical_records_are_returned_once_in_time_order(archive):
    records = archive.pack_records(0, generate_samples(200_000))
    renumbered = [b"999999" + record[6:] for record in records[:50]]
    archive.store_file("first", records[:400] + renumbered)
    archive.store_file("second", records[:299:-1])
    data = archive.fetch_records()
    assert [data[offset + 6 : offset + 512] for offset in range(0, len(data), 512)] == [
        record[6:] for record in records
    ]


def test_alternating_channels_are_returned_channel_by_channel(archive):
    channels = [
        archive.pack_records(0, generate_samples(100_000, index), f"S{index:02}..HHZ")[:120]
        for index in range(40)
    ]
    rounds = [b"".join(records) for records in zip(*channels, strict=True)]
    # Both files have a record at each offset, and the answer exceeds one batch of reads.
    archive.store_file("even", rounds[::2])
    archive.store_file("odd", rounds[1::2])
    expected = [b"".join(records) for records in channels]
    assert sum(map(len, expected)) > 2 << 20
    assert archive.fetch_records() == b"".join(expected)
    assert archive.fetch_records(sta="S?7") == b"".join(expected[7::10])


def test_best_quality_replaces_only_the_times_that_it_covers(archive):
    def pack_second(second: int, version: int) -> bytes:
        return archive.pack_records(second, generate_samples(100, version), pubversion=version)[0]

    raw = [pack_second(second, 1) for second in range(6)]
    checked = [pack_second(second, 3) for second in [2, 3]]
    archive.store_file("raw", raw)
    archive.store_file("checked", checked)
    assert archive.fetch_records() == b"".join(raw[:2] + checked + raw[4:])
    assert archive.fetch_records(quality="R") == b"".join(raw)
    assert archive.fetch_records(quality="Q") == b"".join(checked)
    assert archive.fetch_records(quality="D") == b""


def test_segments_are_selected_by_length_across_files(archive):
    short, first_half, second_half, medium = [
        archive.pack_records(start, generate_samples(100 * duration))
        for start, duration in [(0, 10), (100, 30), (130, 30), (200, 40)]
    ]
    archive.store_file("first", short + first_half)
    archive.store_file("second", second_half + medium)
    assert archive.fetch_records(minimumlength=35) == b"".join(first_half + second_half + medium)
    assert archive.fetch_records(longestonly="TRUE") == b"".join(first_half + second_half)


def test_excluded_file_keeps_its_bytes_and_copies_have_their_own_index(archive):
    # The index of this many channels is stored in a chunk.
    records = [
        archive.pack_records(0, generate_samples(100), f"S{index:03}..HHZ")[0]
        for index in range(100)
    ]
    data = b"".join(records)
    archive.store_file("source", records)
    client, source = archive.s3_client, {"Bucket": archive.bucket, "Key": "source"}

    def assert_exclusion_hides_data(key: str) -> None:
        assert archive.fetch_records() == data
        archive.get_report("waveform", "exclude", f"s3://{archive.bucket}/{key}")
        assert archive.fetch_records() == b""
        assert archive.query_availability().status_code == 204
        assert archive.get_index_report(key)["excluded"]
        assert read_object(client, archive.bucket, key) == data

    assert_exclusion_hides_data("source")
    client.copy_object(Bucket=archive.bucket, Key="copy", CopySource=source)
    assert_exclusion_hides_data("copy")
    upload = Upload(client, archive.bucket, "part-copy")
    result = client.upload_part_copy(**upload.identity, PartNumber=1, CopySource=source)
    upload.complete([{"PartNumber": 1, "ETag": result["CopyPartResult"]["ETag"]}])
    assert_exclusion_hides_data("part-copy")
    archive.get_report("waveform", "include", f"s3://{archive.bucket}/source")
    assert archive.fetch_records() == data
    assert (
        "NoSuchKey" in archive.run_command("waveform", "exclude", f"s3://{archive.bucket}/x").stderr
    )


def test_damaged_file_is_stored_exactly_and_stat_explains_it(archive):
    first, second, third, fourth = archive.pack_records(0, generate_samples(2000))[:4]
    content = [generate_bytes(33), first, second[:200], third, fourth[:300]]
    archive.store_file("damaged", content)
    archive.store_file("other", [generate_bytes(100_000)])
    assert read_object(archive.s3_client, archive.bucket, "damaged") == b"".join(content)
    assert archive.fetch_records() == first + third
    assert archive.get_index_report("damaged")["skipped"] == [
        {"offset": 0, "length": 33, "reason": "not miniSEED"},
        {"offset": 545, "length": 200, "reason": "truncated record"},
        {"offset": 1257, "length": 300, "reason": "truncated record"},
    ]
    text = archive.run_command("stat", f"s3://{archive.bucket}/other").stdout
    assert "100000 bytes at offset 0: not miniSEED" in text


def test_waveform_get_writes_a_window_and_keeps_the_file_on_failure(archive, tmp_path):
    records = [archive.pack_records(second, generate_samples(100))[0] for second in range(4)]
    archive.store_file("key", records)
    path, command = tmp_path / "window.mseed", ["waveform", "get", f"{archive.network}.sta..HH?"]
    window = [str(MIDNIGHT + 1), str(MIDNIGHT + 2)]
    archive.get_report(*command, *window, path)
    assert [trace.stats.npts for trace in obspy.read(path)] == [101]
    assert archive.get_report(*command, *window, path, "--no-trim")["size"] == 1024
    for start, message in [("2000-01-01", "no data"), ("1/2/2000", "invalid time")]:
        result = archive.run_command(*command, start, "2001-01-01", path)
        assert result.returncode != 0
        assert message in result.stderr
    assert path.read_bytes() == records[1] + records[2]


def test_request_file_as_an_editor_saves_it(archive):
    records = archive.pack_records(0, generate_samples(100))
    archive.store_file("key", records)
    line = f" {archive.network}\tsta  --  hh?  2024-03-01  2024-03-01t00:01:00z "
    for newline in ["\n", "\r\n", "\r"]:
        body = newline.join(["Quality = b", "", "# comment", line, line, ""]).encode("utf-8-sig")
        assert archive.send_request(QUERY_PATH, data=body).content == records[0]


def test_invalid_and_oversized_requests_name_their_cause(archive):
    for parameters, status, message in [
        ({"colour": "red"}, 400, '"colour" is not supported'),
        ({"network": "XX"}, 400, '"network" is given twice'),
        ({"start": "2024-02-30"}, 400, "invalid time"),
        ({"start": None}, 400, "starttime and endtime are required"),
        ({"end": "1800-01-01"}, 400, "is after the end time"),
        ({"quality": "X"}, 400, "invalid quality"),
        ({"minimumlength": "nan"}, 400, "invalid minimumlength"),
        ({"nodata": "404"}, 404, "no data"),
    ]:
        response = archive.query_records(**parameters)
        assert response.status_code == status
        assert response.text.startswith(f"Error {status}: ")
        assert message in response.text
    for body, status, message in [
        ("\nXX STA HHZ 2024-01-01 2024-01-02", 400, "line 2: expected NET STA LOC CHA"),
        ("XX STA 2024-01-01 2024-01-02", 400, "line 1: expected NET STA LOC CHA"),
        *[
            (f"* * * * * *\nXX STA {codes} * *".encode(), 400, "line 2: invalid code")
            for codes in ['"" HHZ', "\N{EM DASH} HHZ", "-- HHZ;HHN", "-- HH[ZN]"]
        ],
        ("quality=B", 400, "has no line"),
        ("* * * * * *\n" * 50_001, 413, "more than 50000 lines"),
        (" " * (5 << 20), 413, "exceeds 4194304 bytes"),
    ]:
        response = archive.send_request(QUERY_PATH, data=body)
        assert response.status_code == status
        assert message in response.text


def test_caller_sees_only_readable_buckets(archive):
    private = Archive(archive.cluster, "01")
    records = archive.pack_records(0, generate_samples(1000))
    archive.store_file("key", records[:1])
    private.store_file("key", records[1:])

    def query_anonymously() -> requests.Response:
        return archive.send_request("dataselect/1/query", params=ALL_TIMES)

    key = archive.get_report("key", "create", "--read", archive.bucket)
    credentials = (key["access_key"], key["secret_key"])
    assert archive.fetch_records() == b"".join(records)
    assert archive.fetch_records(credentials=credentials) == records[0]
    assert archive.query_records(("unknown", "secret")).status_code == 401
    assert query_anonymously().status_code == 403
    archive.get_report("bucket", "anonymous-read", archive.bucket, "on")
    assert query_anonymously().content == records[0]
    assert archive.query_availability("extent").text.split()[-1] == "PARTIAL"
    assert archive.query_availability("extent", includerestricted=False).text.split()[-1] == "OPEN"


def test_expired_key_is_refused_and_not_asked_to_retry(archive):
    key = archive.get_report("key", "create", "--read", archive.bucket, "--valid-for", "1s")
    credentials = (key["access_key"], key["secret_key"])
    wait_until(lambda: "has expired" in archive.query_records(credentials).text, "the key expires")
    assert archive.query_records(credentials).status_code == 401


def test_station_proxy_forwards_no_credentials_and_no_other_path(archive):
    url = f"{archive.endpoint}/fdsnws/station/1/query"
    response = requests.get(url, auth=("user", "password"), timeout=COMMAND_TIMEOUT_SECONDS)
    assert (response.status_code, response.headers["Content-Type"]) == (200, "application/xml")
    assert archive.send_request("station/1/other").status_code == 404


def test_unreadable_file_fails_the_whole_query(clast_binary, tmp_path):
    options = ["--profile", "small", "--nodes", "9", "--sites", "3", "--cache-size", "0"]
    with start_cluster(clast_binary, tmp_path, *options) as cluster:
        archive = Archive(cluster, "00")
        archive.store_file("intact", archive.pack_records(0, generate_samples(2_000_000)))
        intact_sizes = {path: path.stat().st_size for path in tmp_path.glob("data/**/*.slot")}
        archive.store_file("lost", archive.pack_records(20_000, generate_samples(1000)))
        for path in tmp_path.glob("data/**/*.slot"):
            with path.open("r+b") as file:
                file.seek(intact_sizes.get(path, 0))
                file.write(bytes(path.stat().st_size - file.tell()))

        start = MIDNIGHT + 19_990
        assert archive.query_records(start=start, end=start + 5).status_code == 200
        response = archive.query_records(start=start)
        assert response.status_code == 503
        assert 'cannot read 00.STA..HHZ from "lost" in bucket network-00' in response.text
        [log_path] = tmp_path.glob("**/gateway-1.log")
        assert 'key="lost" channel=00.STA..HHZ' in log_path.read_text()
        with pytest.raises(requests.exceptions.ChunkedEncodingError):
            archive.query_records()


def test_late_conversion_failure_names_its_station(archive):
    """Version 2 has no room for a station code of six characters."""
    samples = generate_samples(1 << 20)
    first = archive.pack_records(0, samples, "AAA..HHZ", reclen=4096)
    archive.store_file("first", first)
    for offset in [0, 20_000]:
        records = archive.pack_records(offset, samples[:9], "ZZZZZZ..HHZ", formatversion=3)
        archive.store_file(str(offset), records)
    response = archive.query_records()
    assert not response.ok
    assert "ZZZZZZ" in response.text
    # The window overlaps a block of that station, but none of its records.
    assert len(archive.fetch_records(start=MIDNIGHT + 0.5, end=MIDNIGHT + 19_000)) > 1 << 20
