"""For any cuts of a channel into files, parts and records, an answer has the windows' best samples.

libmseed reads both the stored records and the answer. The only other samples in an answer are those
that docs/miniseed.md lists as impossible to trim.
"""

from collections import defaultdict
from itertools import pairwise
from random import Random

import numpy as np
import pytest
from obspy import UTCDateTime
from pymseed import MS3Record, nstime2timestr

from support.miniseed_generator import update_crc
from support.s3 import MIB, Upload
from support.waveforms import MIDNIGHT, Archive, pack_records

SAMPLE_COUNT = 600
SAMPLE_RATES = [0.1, 0.99999, 3, 30, 40, 256]
CHANNEL_COUNT = 30
LEAP_SECOND = UTCDateTime("2017-01-01").ns
SECOND = 10**9
# A sample's value is its index plus this multiple of its publication version.
VERSION_FACTOR = 10_000

Window = tuple[int, int]
Sample = tuple[int, int]


class Recording:
    """The samples of one channel, from a recorder that counts leap seconds."""

    def __init__(self, rng: Random, codes: str, has_leap_second: bool):
        self.rng, self.codes, self.rate = rng, codes, rng.choice(SAMPLE_RATES)
        center = LEAP_SECOND if has_leap_second else MIDNIGHT.ns
        start = center - round(200.5 / self.rate * 1e6) * 1000
        elapsed = [start + round(index / self.rate * 1e9) for index in range(SAMPLE_COUNT)]
        leap_end = center + SECOND * has_leap_second
        self.times = [time - (leap_end - center) * (time >= leap_end) for time in elapsed]
        # No request can name a time within the leap second.
        self.cut_indices = [
            index
            for index in range(1, SAMPLE_COUNT)
            if elapsed[index] < center or elapsed[index - 1] >= leap_end
        ]

    def split_range(self, indices: range, count: int) -> list[range]:
        candidates = [index for index in self.cut_indices if index in indices[1:]]
        cuts = sorted(self.rng.sample(candidates, min(count - 1, len(candidates))))
        return [range(*pair) for pair in pairwise([indices.start, *cuts, indices.stop])]

    def pack_record(self, indices: range, version: int, format_version: int) -> bytes:
        samples = np.array(indices, dtype=np.int32) + VERSION_FACTOR * version
        fields = {"samprate": self.rate, "pubversion": version, "formatversion": format_version}
        start = UTCDateTime(ns=self.times[indices.start])
        [record] = pack_records(self.codes, start, samples, reclen=1024, **fields)
        return record if version else update_crc(record[:32] + b"\0" + record[33:])

    def choose_windows(self, edges: set[int]) -> list[Window]:
        """Return windows that begin and end between two samples."""
        edges = edges | set(self.rng.sample(self.cut_indices, 6))
        times = [self.times[index] - round(0.5e9 / self.rate) for index in sorted(edges)]
        return list(pairwise(times))[::2]


def list_samples(record: MS3Record) -> list[Sample]:
    """Return the time in nanoseconds and the value of each sample."""
    return [
        (record.starttime + round(index / record.samprate * 1e9), value)
        for index, value in enumerate(record.datasamples.tolist())
    ]


def select_samples(data: bytes, windows: list[Window]) -> list[Sample]:
    """Return the samples that an answer has of the record `data`."""
    record = MS3Record.parse(data, unpack_data=True)
    samples = list_samples(record)
    first_time, last_time = samples[0][0], samples[-1][0]
    if first_time < LEAP_SECOND <= last_time:
        overlaps = any(start <= last_time and first_time <= end for start, end in windows)
        return samples if overlaps else []
    selected, needs_predecessor = [], False
    for time, value in reversed(samples):
        if needs_predecessor or any(start <= time <= end for start, end in windows):
            selected.append((time, value))
            needs_predecessor = record.formatversion == 2 and time % 1000 != 0
    return selected[::-1]


def has_samples(actual: list[Sample], records: list[bytes], windows: list[Window]) -> bool:
    """Times may differ by the rounding to nanoseconds."""
    expected = [sample for record in records for sample in select_samples(record, windows)]
    return len(actual) == len(expected) and all(
        abs(left[0] - right[0]) <= 1 and left[1] == right[1]
        for left, right in zip(actual, expected, strict=True)
    )


def fetch_samples(archive: Archive, lines: list[str]) -> dict[str, list[Sample]]:
    body = "\n".join(["format=original", *lines])
    response = archive.send_request("dataselect/1/queryauth", data=body)
    assert response.status_code == 200, response.text
    samples = defaultdict(list)
    for record in MS3Record.from_buffer(response.content, unpack_data=True):
        samples[record.sourceid.split("_")[1]] += list_samples(record)
    return samples


def store_in_parts(archive: Archive, key: str, content: bytes, boundary: int) -> None:
    upload = Upload(archive.s3_client, archive.bucket, key)
    parts = [content[:boundary].rjust(5 * MIB, b"x"), content[boundary:]]
    upload.complete([upload.upload_part(number, part) for number, part in enumerate(parts, 1)])


@pytest.mark.parametrize("has_leap_second", [False, True])
def test_answers_have_the_best_samples_for_any_cuts(archive, miniseed_seed, has_leap_second):
    rng, files = Random(miniseed_seed), defaultdict(list)
    lines, best_records, windows = [], {}, {}
    for station in (f"S{index}" for index in range(CHANNEL_COUNT)):
        recording = Recording(rng, f"{archive.network}.{station}..HHZ", has_leap_second)
        for version in rng.choice([[2], [1, 4], [1, 0], [1, 2, 3]]):
            format_version, best_records[station] = rng.choice([2, 3]) if version else 3, []
            file_ranges = recording.split_range(range(SAMPLE_COUNT), 5)
            for file_index, file_range in enumerate(file_ranges):
                for indices in recording.split_range(file_range, rng.randint(1, 4)):
                    record = recording.pack_record(indices, version, format_version)
                    files[f"{version}-{file_index}"].append(record)
                    best_records[station].append(record)
        windows[station] = recording.choose_windows({indices.start for indices in file_ranges[1:]})
        lines += [
            f"{archive.network} {station} -- HHZ {nstime2timestr(start)} {nstime2timestr(end)}"
            for start, end in windows[station]
        ]
    content = b"".join(files.pop("2-2"))
    store_in_parts(archive, "2-2", content, rng.randrange(len(content)))
    for key, records in files.items():
        archive.store_file(key, records)

    samples = fetch_samples(archive, lines)
    longest_samples = fetch_samples(archive, ["longestonly=true", *lines])
    for station, records in best_records.items():
        assert has_samples(samples[station], records, windows[station]), station
        max_duration = max(end - start for start, end in windows[station])
        assert any(
            has_samples(longest_samples[station], records, [(start, end)])
            for start, end in windows[station]
            if end - start > max_duration - 1000
        ), station
