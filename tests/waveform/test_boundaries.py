"""Answers at the boundaries of files, parts and leap seconds."""

import struct
from collections import defaultdict
from itertools import pairwise
from random import Random

import numpy as np
import pytest
from obspy import UTCDateTime
from pymseed import DataEncoding, MS3Record, nstime2timestr

from support.known_issues import check_behavior, known_issue
from support.s3 import MIB, Upload
from support.waveforms import MIDNIGHT, Archive, generate_samples, pack_records

SAMPLE_COUNT = 600
LEAP_SECOND = UTCDateTime("2017-01-01")
# A sample's value is its index plus this multiple of its publication version.
VERSION_FACTOR = 10_000


def pack_range(
    codes: str, start: UTCDateTime, rate: float, indices: range, **fields
) -> list[bytes]:
    """Return records with the samples at `indices`, from a recorder that ignores leap seconds."""
    samples = np.array(indices, dtype=np.int32) + VERSION_FACTOR * fields.get("pubversion", 2)
    time = UTCDateTime(ns=start.ns + round(indices[0] / rate * 1e9))
    [record] = pack_records(codes, time, samples, samprate=rate, reclen=1024, **fields)
    return [record]


def split_range(rng: Random, indices: range, count: int) -> list[range]:
    cuts = sorted(rng.sample(indices[1:], min(count, len(indices)) - 1))
    return [range(*pair) for pair in pairwise([indices.start, *cuts, indices.stop])]


def fetch_samples(archive: Archive, lines: list[str]) -> dict[str, list[int]]:
    """Return the sample values of each station, as libmseed decodes them."""
    response = archive.send_request("dataselect/1/queryauth", data="\n".join(lines))
    assert response.status_code in (200, 204), response.text
    samples = defaultdict(list)
    for record in MS3Record.from_buffer(response.content, unpack_data=True):
        samples[record.sourceid.split("_")[1]] += record.datasamples.tolist()
    return samples


def format_line(archive: Archive, station: str, start: int, end: int) -> str:
    return f"{archive.network} {station} -- HHZ {nstime2timestr(start)} {nstime2timestr(end)}"


def test_minimum_length_counts_the_time_up_to_the_next_file(archive):
    codes = f"{archive.network}.STA..HHZ"
    for first in [0, 100, 200]:
        archive.store_file(
            str(first), pack_range(codes, MIDNIGHT + 0.5, 1, range(first, first + 100))
        )
    line = format_line(archive, "STA", (MIDNIGHT + 100).ns, (MIDNIGHT + 200).ns)
    assert len(fetch_samples(archive, ["minimumlength=100", line])["STA"]) == 100


def test_window_between_two_files_of_a_better_quality_is_covered(archive):
    codes = f"{archive.network}.STA..HHZ"
    archive.store_file("raw", pack_range(codes, MIDNIGHT + 0.5, 1, range(20), pubversion=1))
    for first in [0, 10]:
        archive.store_file(str(first), pack_range(codes, MIDNIGHT, 1, range(first, first + 10)))
    assert archive.fetch_records(start=MIDNIGHT + 9.25, end=MIDNIGHT + 9.75) == b""


@pytest.mark.parametrize(("rate", "channel"), [(1, "HHZ"), (0.01, "UHZ")])
def test_availability_does_not_depend_on_the_files_at_the_edges_of_a_window(archive, rate, channel):
    ranges = [range(100), range(100, 200), range(200, 300), range(301, 400)]
    for station, file_count in [("ONE", 1), ("MANY", len(ranges))]:
        codes = f"{archive.network}.{station}..{channel}"
        records = [pack_range(codes, MIDNIGHT, rate, indices)[0] for indices in ranges]
        for index in range(file_count):
            archive.store_file(f"{station}-{index}", records[index::file_count])
    windows = [(99.5, 199.5), (99, 200), (50, 199.7), (199.5, 300), (299.5, 350)]
    for window in [*windows, (99.2, 99.8), (199.4, 199.5)]:
        start, end = (MIDNIGHT + index / rate for index in window)
        expected, actual = (
            [line.split()[-2:] for line in response.text.splitlines()[1:]]
            for response in (
                archive.query_availability(sta=station, start=start, end=end)
                for station in ["ONE", "MANY"]
            )
        )
        assert actual == expected != [], window


@pytest.mark.parametrize(("rate", "has_span"), [(1 / 86_400, True), (0.01, True), (1, False)])
def test_availability_lists_a_window_between_two_files_with_gaps(archive, rate, has_span):
    """The catalog has no sample rate for such files. At 1 Hz, the window is in a real gap."""
    codes, period = f"{archive.network}.STA..UHZ", max(1 / rate, 100)
    files = [(-9 / rate, [range(3), range(7, 10)]), (period, [range(3), range(7, 10)])]
    for index, (offset, ranges) in enumerate(files):
        records = [pack_range(codes, MIDNIGHT + offset, rate, indices)[0] for indices in ranges]
        archive.store_file(str(index), records)
    start, end = MIDNIGHT + 0.4 * period, MIDNIGHT + 0.6 * period
    lines = archive.query_availability(start=start, end=end).text.splitlines()[1:]
    assert [line.split()[-2:] for line in lines] == [[str(start), str(end)]] * has_span


def store_slow_files(archive: Archive, channel: str) -> dict:
    """Store two consecutive files of 0.01 Hz, and return a window between them."""
    codes = f"{archive.network}.STA..{channel}"
    for first in [0, 10]:
        archive.store_file(str(first), pack_range(codes, MIDNIGHT, 0.01, range(first, first + 10)))
    return {"start": MIDNIGHT + 930, "end": MIDNIGHT + 970}


def test_every_channel_pattern_finds_a_window_between_two_files(archive):
    window = store_slow_files(archive, "UHZ")
    for pattern in ["UHZ", "U*", "?HZ", "*", "*Z", "**UHZ", "*?HZ", "BHZ,???"]:
        assert archive.query_availability(cha=pattern, **window).status_code == 200, pattern
    for pattern in ["VHZ", "?HN", "*N", "??"]:
        assert archive.query_availability(cha=pattern, **window).status_code == 204, pattern


def test_past_window_between_two_files_of_an_unmarked_bucket_is_refused(archive):
    window = store_slow_files(archive, "UHZ") | {"asof": UTCDateTime()}
    assert archive.query_availability(**window).status_code == 200
    archive.get_report("bucket", "waveforms", archive.bucket, "off")
    assert archive.query_availability(**window).status_code == 403
    assert archive.query_records(**window).status_code == 204
    later_window = window | {"start": MIDNIGHT + 3000, "end": MIDNIGHT + 3060}
    assert archive.query_availability(**later_window).status_code == 204


def test_slow_channel_with_a_fast_band_code_has_a_span_between_two_files(archive):
    archive.cluster.wait_for_availability_trees()
    window = store_slow_files(archive, "HHZ")
    [_, line] = archive.query_availability(**window).text.splitlines()
    assert line.split()[-2:] == [str(window["start"]), str(window["end"])]


def test_merged_qualities_continue_each_other_at_the_edges_of_a_window(archive):
    codes = f"{archive.network}.STA..HHZ"
    for version in [1, 2, 3]:
        indices = range(100 * version, 100 * version + 100)
        archive.store_file(
            str(version), pack_range(codes, MIDNIGHT, 1, indices, pubversion=version)
        )
    window = {"start": MIDNIGHT + 199.5, "end": MIDNIGHT + 299.5}
    for parameters, offsets in [({"merge": "quality"}, [199.5, 299.5]), ({}, [200, 299])]:
        [_, line] = archive.query_availability(**window, **parameters).text.splitlines()
        assert line.split()[-2:] == [str(MIDNIGHT + offset) for offset in offsets]


def test_request_lines_select_every_sample(archive):
    records, expected = [], {}
    for count in range(100, 106):
        codes, fields = f"{archive.network}.{count}..HHZ", {"formatversion": 2 + count % 2}
        records += pack_range(codes, MIDNIGHT, 30, range(count % 4, count), **fields)
        expected[str(count)] = [2 * VERSION_FACTOR + index for index in range(count % 4, count)]
    archive.store_file("key", records)
    lines = archive.query_availability(format="request").text.splitlines()
    assert fetch_samples(archive, lines) == expected


def test_windows_around_an_ignored_leap_second_lack_no_sample(archive, miniseed_seed):
    rng, rate, start = Random(miniseed_seed), 30, LEAP_SECOND - 5
    stations, files = [f"S{index}" for index in range(6)], defaultdict(list)
    for station in stations:
        for file_index, indices in enumerate(split_range(rng, range(SAMPLE_COUNT), 3)):
            for record_indices in split_range(rng, indices, rng.randint(1, 2)):
                codes = f"{archive.network}.{station}..HHZ"
                files[str(file_index)] += pack_range(codes, start, rate, record_indices)
    for key, records in files.items():
        archive.store_file(key, records)
    for first in range(0, SAMPLE_COUNT, 20):
        times = (start.ns + round((index - 0.5) / rate * 1e9) for index in [first, first + 20])
        samples = fetch_samples(archive, [format_line(archive, "*", *times)])
        expected = {2 * VERSION_FACTOR + index for index in range(first, first + 20)}
        for station in stations:
            assert expected <= set(samples[station]), (station, first)


@pytest.mark.parametrize("first_indices", [[0, 400], [0]])
def test_leap_second_of_a_better_quality_hides_no_later_samples(archive, first_indices):
    """The better quality has counted the leap second, and ends 29 s after it."""
    codes, records = f"{archive.network}.STA..HHZ", []
    for first, stop in pairwise([*first_indices, 800]):
        start = LEAP_SECOND - (11 if first else 10)
        records += pack_range(codes, start, 20, range(first, stop), pubversion=3)
    archive.store_file("better", records)
    archive.store_file("raw", pack_range(codes, LEAP_SECOND + 20, 20, range(400), pubversion=1))
    line = format_line(archive, "STA", (LEAP_SECOND + 29).ns, (LEAP_SECOND + 29.9).ns)
    raw_values = [value for value in fetch_samples(archive, [line])["STA"] if value < 20_000]
    assert raw_values == [VERSION_FACTOR + index for index in range(180, 199)]


@pytest.mark.parametrize("case", ["unsized", "resumed"])
def test_unusual_record_at_a_part_boundary_is_served(archive, case):
    first, middle, last = (
        archive.pack_records(second, generate_samples(100, second), encoding=DataEncoding.STEIM1)[0]
        for second in range(3)
    )
    if case == "unsized":
        # It has no blockettes, and the first part ends with a quarter of it.
        middle = middle[:39] + b"\0" + middle[40:46] + struct.pack(">H", 0) + middle[48:]
        content = middle = middle.ljust(2048, b"\0")
    else:
        content = middle[:480] + middle
    file = first.rjust(5 * MIB - 512, b"\0") + content + last
    upload = Upload(archive.s3_client, archive.bucket, "key")
    upload.complete(
        [upload.upload_part(1, file[: 5 * MIB]), upload.upload_part(2, file[5 * MIB :])]
    )
    assert archive.fetch_records() == first + middle + last


@known_issue
def test_better_quality_that_ignored_a_leap_second_hides_the_worse_one(archive):
    """A recorder that counted the leap second, and then lost 1 s, writes the same records."""
    codes, start = f"{archive.network}.STA..HHZ", LEAP_SECOND - 5
    better = [pack_range(codes, start, 20, indices)[0] for indices in [range(200), range(200, 400)]]
    archive.store_file("better", better)
    archive.store_file("raw", pack_range(codes, start, 20, range(150, 250), pubversion=1))
    line = format_line(archive, "STA", start.ns, (start + 20).ns)
    values = fetch_samples(archive, [line])["STA"]
    expected = [2 * VERSION_FACTOR + index for index in range(400)]
    assert set(expected) <= set(values)
    check_behavior(values == expected, "the answer has raw samples")
