"""The samples in an answer do not depend on how the data was cut into files, parts or records."""

import struct
from collections import defaultdict
from itertools import pairwise
from random import Random

import numpy as np
import pytest
from obspy import UTCDateTime
from pymseed import DataEncoding, MS3Record, nstime2timestr

from support.miniseed_generator import update_crc
from support.s3 import MIB, Upload
from support.waveforms import MIDNIGHT, Archive, generate_samples, pack_records

SAMPLE_COUNT = 600
SAMPLE_RATES = [0.1, 3, 30, 40, 256]
CHANNEL_COUNT = 20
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


def test_answers_have_the_best_samples_of_the_windows_for_any_cuts(archive, miniseed_seed):
    rng, files = Random(miniseed_seed), defaultdict(list)
    lines, expected, longest = [], {}, {}
    for station in (f"S{index}" for index in range(CHANNEL_COUNT)):
        codes, rate = f"{archive.network}.{station}..HHZ", rng.choice(SAMPLE_RATES)
        versions = rng.choice([[2], [1, 4], [1, 0], [1, 2, 3]])
        for version in versions:
            fields = {"pubversion": version, "formatversion": rng.choice([2, 3]) if version else 3}
            file_ranges = split_range(rng, range(SAMPLE_COUNT), 5)
            for file_index, indices in enumerate(file_ranges):
                for record_indices in split_range(rng, indices, rng.randint(1, 4)):
                    [record] = pack_range(codes, MIDNIGHT, rate, record_indices, **fields)
                    if version == 0:
                        record = update_crc(record[:32] + b"\0" + record[33:])
                    files[f"{version}-{file_index}"].append(record)
        # Windows begin and end between two samples, most of which are in different files.
        edges = {indices.start for indices in file_ranges[1:]}
        edges |= set(rng.sample(range(1, SAMPLE_COUNT), 6))
        windows = [range(*pair) for pair in pairwise(sorted(edges))][::2]
        for window in windows:
            times = (MIDNIGHT.ns + round((i - 0.5) / rate * 1e9) for i in (window[0], window.stop))
            lines.append(format_line(archive, station, *times))
        values = [[VERSION_FACTOR * versions[-1] + index for index in w] for w in windows]
        expected[station] = [value for run in values for value in run]
        longest[station] = [run for run in values if len(run) == max(map(len, values))]
    for key, records in files.items():
        archive.store_file(key, records)

    assert fetch_samples(archive, lines) == expected
    samples = fetch_samples(archive, ["longestonly=true", *lines])
    assert all(samples[station] in runs for station, runs in longest.items())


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
