"""Answers have the samples of the window, with the values and times that libmseed reads."""

import os
import struct
import subprocess
import sys
from collections import defaultdict
from itertools import product
from pathlib import Path
from random import Random

import numpy as np
import obspy
import pytest
from obspy import UTCDateTime
from pymseed import DataEncoding, MS3Record, nstime2timestr

from support.cluster import COMMAND_TIMEOUT_SECONDS
from support.miniseed_generator import SAMPLE_WIDTHS, STEIM1, STEIM2, update_crc
from support.waveforms import MIDNIGHT, Archive, generate_samples, pack_records

ENCODINGS = [STEIM1, STEIM2, *(code for code in SAMPLE_WIDTHS if code != DataEncoding.TEXT)]
RECORDS_PER_VARIANT = 40


def generate_payload(rng: Random, encoding: int, order: str) -> tuple[int, bytes]:
    """Return a sample count and its payload. Steim frames are full, and have every word layout."""
    if encoding in SAMPLE_WIDTHS:
        count = rng.choice([384 // SAMPLE_WIDTHS[encoding], rng.randint(1, 48)])
        return count, bytes(rng.choices(range(1, 120), k=count * SAMPLE_WIDTHS[encoding]))
    bit_counts = rng.choices([3, 4, 5, 7, 7, 9, 14, 28], k=100)
    runs = [generate_samples(8, rng.getrandbits(32), bit_count) for bit_count in bit_counts]
    record = pack_records("XX.S..HHZ", MIDNIGHT, np.concatenate(runs), encoding=encoding)[0]
    payload = record[64:] if order == ">" else swap_frames(record[64:], encoding)
    return MS3Record.parse(record).samplecnt, payload


def swap_frames(payload: bytes, encoding: int) -> bytes:
    """Convert big-endian Steim frames to little-endian ones."""
    output = b""
    for offset in range(0, len(payload), 4):
        [control] = struct.unpack_from(">I", payload, offset - offset % 64)
        code = control >> (30 - offset % 64 // 2) & 3
        fields = "4b" if code == 1 else "2h" if (code, encoding) == (2, STEIM1) else "i"
        output += struct.pack(f"<{fields}", *struct.unpack_from(f">{fields}", payload, offset))
    return output


def generate_version_2(rng: Random, network: str, station: str, encoding: int) -> bytes:
    order, payload_order = rng.choices("<>", k=2)
    sample_count, payload = generate_payload(rng, encoding, payload_order)
    rate = rng.choice([100, 64, 1, -10])
    optional = [(100, struct.pack(f"{order}f4x", 31.25)), (1001, bytes([90, 37, 0, 7]))]
    blockettes = rng.sample(optional, rng.randint(0, 2))
    data_offset = 56 + sum(4 + len(body) for _, body in blockettes)
    if encoding not in SAMPLE_WIDTHS:
        data_offset += -data_offset % 64
    exponent = max(7, (data_offset + len(payload) - 1).bit_length())
    required = (1000, bytes([encoding, payload_order == ">", exponent, 0]))
    blockettes.insert(rng.randint(0, 2), required)

    record = f"000001D {station:5}  HHZ{network}".encode()
    start = [rng.choice([1969, 2023]), 365, 23, 59, 59, rng.randrange(10_000)]
    record += struct.pack(f"{order}HHBBBxHHhh", *start, sample_count, rate, 1)
    record += bytes([rng.choice([0, 2]), 0x20, 0, len(blockettes)])
    record += struct.pack(f"{order}iHH", rng.choice([0, -1500, 10_000]), data_offset, 48)
    for index, (kind, body) in enumerate(blockettes, 1):
        next_offset = len(record) + 4 + len(body) if index < len(blockettes) else 0
        record += struct.pack(f"{order}HH", kind, next_offset) + body
    return (record.ljust(data_offset, b"\0") + payload).ljust(1 << exponent, b"\0")


def generate_version_3(rng: Random, network: str, station: str, encoding: int) -> bytes:
    sample_count, payload = generate_payload(rng, encoding, ">")
    identifier = f"FDSN:{network}_{station}__H_H_Z".encode()
    extra = rng.choice([b"", b'{"FDSN":{"Time":{"Quality":90}}}'])
    record = b"MS\x03" + struct.pack("<BIHHBBB", 4, rng.randrange(10**9), 2023, 365, 23, 59, 59)
    record += struct.pack("<BdI4xB", encoding, rng.choice([100, 128, -10]), sample_count, 2)
    record += struct.pack("<BHI", len(identifier), len(extra), len(payload))
    return update_crc(record + identifier + extra + payload)


def list_samples(record: MS3Record) -> list[tuple[int, float]]:
    """Return the time in nanoseconds and the value of each sample."""
    return [
        (record.starttime + round(index / record.samprate * 1e9), value)
        for index, value in enumerate(record.datasamples.tolist())
    ]


def describe_header(record: MS3Record) -> tuple:
    timing_quality = record.get_extra_header("/FDSN/Time/Quality") or 0
    return record.formatversion, record.encoding, record.flags, record.samprate, timing_quality


def test_every_encoding_keeps_its_values_and_times(archive, miniseed_seed):
    rng = Random(miniseed_seed)
    records, lines, expected, headers = [], [], {}, {}
    variants = product([generate_version_2, generate_version_3], ENCODINGS * RECORDS_PER_VARIANT)
    for index, (generate_record, encoding) in enumerate(variants):
        station = f"{index:04}"
        records.append(generate_record(rng, archive.network, station, encoding))
        source = MS3Record.parse(records[-1], unpack_data=True)
        samples = list_samples(source)
        # Bounds near the ends leave a record nearly full, so that it may have to grow.
        candidates = rng.choice([samples, samples[:3] + samples[-2:]])
        times = [time for time, _ in rng.choices(candidates, k=rng.choice([2, 4]))]
        bounds = sorted(time + rng.choice([-1000, 0, 1000]) for time in times)
        windows = list(zip(bounds[::2], bounds[1::2], strict=True))
        lines += [
            f"{archive.network} {station} -- HHZ {nstime2timestr(start)} {nstime2timestr(end)}"
            for start, end in windows
        ]
        headers[source.sourceid] = describe_header(source)
        expected[source.sourceid] = [
            sample for sample in samples if any(start <= sample[0] <= end for start, end in windows)
        ]
    archive.store_file("key", records)

    body = "\n".join(["format=original", *lines])
    answer = archive.send_request("dataselect/1/queryauth", data=body).content
    actual = defaultdict(list)
    for record in MS3Record.from_buffer(answer, unpack_data=True):
        assert describe_header(record) == headers[record.sourceid]
        actual[record.sourceid] += list_samples(record)
    for identifier, samples in expected.items():
        assert actual[identifier] == samples, (identifier, headers[identifier])


@pytest.mark.filterwarnings("error")  # ObsPy warns if the integrity check of Steim frames fails.
def test_only_the_first_and_last_record_change(archive):
    samples = generate_samples(10_000)
    records = [
        archive.pack_records(second, samples[100 * second :][:100])[0] for second in range(100)
    ]
    archive.store_file("key", records)
    archive.store_file("duplicate", records)
    window = {"start": MIDNIGHT + 10.5, "end": MIDNIGHT + 20.5}
    assert archive.fetch_records(**window)[512:-512] == b"".join(records[11:20])
    assert archive.fetch_records(**window, trim="false") == b"".join(records[10:21])
    selector = (archive.network, "STA", "", "HHZ", *window.values())
    [trace] = archive.create_obspy_client().get_waveforms_bulk([selector])
    assert trace.stats.starttime == window["start"]
    np.testing.assert_array_equal(trace.data, samples[1050:2051])
    assert archive.fetch_records(start=MIDNIGHT + 0.501, end=MIDNIGHT + 0.509) == b""


def test_samples_stay_if_their_removal_would_be_inexact(archive):
    def pack_record(station: str, start=MIDNIGHT, **fields) -> bytes:
        codes = f"{archive.network}.{station}..HHZ"
        return pack_records(codes, start, generate_samples(100), **fields)[0]

    damaged, unknown = bytearray(pack_record("A")), bytearray(pack_record("B"))
    damaged[72] ^= 1  # The declared last sample.
    unknown[52] = 19  # Steim-3.
    leap_second = UTCDateTime("2017-01-01")
    leap_record = pack_record("C", leap_second - 50, samprate=1)
    odd_rate = pack_record("D", samprate=3)
    archive.store_file("key", [damaged, unknown, leap_record, odd_rate])

    window = {"start": MIDNIGHT + 0.2, "end": MIDNIGHT + 0.8}
    assert archive.fetch_records(sta="A,B", **window) == damaged + unknown
    assert archive.fetch_records(sta="C", start=leap_second + 10) == leap_record
    trimmed, source = (
        list_samples(MS3Record.parse(record, unpack_data=True))
        for record in [archive.fetch_records(sta="D", **window), odd_rate]
    )
    assert trimmed == source[:3]


def test_trimmed_record_starts_with_the_last_sample_at_a_whole_microsecond(archive):
    [record] = archive.pack_records(0, generate_samples(100), samprate=3)
    archive.store_file("key", [record])
    source = list_samples(MS3Record.parse(record, unpack_data=True))
    for indices, expected in [([30], [30]), ([32], [30, 31, 32]), ([3, 5, 61], [3, 4, 5, 60, 61])]:
        times = [MIDNIGHT + index / 3 for index in indices]
        lines = [f"{archive.network} STA -- HHZ {time - 0.1} {time + 0.1}" for time in times]
        answer = archive.send_request("dataselect/1/queryauth", data="\n".join(lines)).content
        records = MS3Record.from_buffer(answer, unpack_data=True)
        samples = [sample for record in records for sample in list_samples(record)]
        assert samples == [source[index] for index in expected]


def test_many_windows_of_a_long_record_take_linear_time(waveform_cluster):
    # With the files of other tests, a query of all buckets would exceed the limit on combinations.
    archive = Archive(waveform_cluster, "XX", bucket="long-record")
    samples, indices = generate_samples(1_500_000, bit_count=2), range(0, 1_500_000, 75)
    [record] = archive.pack_records(0, samples, formatversion=3, reclen=1_000_000)
    archive.store_file("key", [record])
    times = (nstime2timestr(MIDNIGHT.ns + index * 10**7) for index in indices)
    body = "\n".join(f"{archive.network} STA -- HHZ {time} {time}" for time in times)
    stat_path = Path(f"/proc/{archive.cluster.description['gateways'][1]['pid']}/stat")

    def read_cpu_seconds() -> float:
        return int(stat_path.read_text().rpartition(")")[2].split()[11]) / os.sysconf("SC_CLK_TCK")

    initial_seconds = read_cpu_seconds()
    response = archive.send_request("dataselect/1/queryauth", data=f"format=original\n{body}")
    assert response.status_code == 200, response.text
    assert read_cpu_seconds() - initial_seconds < 10
    records = MS3Record.from_buffer(response.content, unpack_data=True)
    assert [record.datasamples.tolist() for record in records] == samples[indices, None].tolist()


def test_rover_retrieves_days_whose_records_cross_midnight(waveform_cluster, tmp_path):
    archive = Archive(waveform_cluster, "RV", bucket="rover")
    samples = generate_samples(100_000)
    archive.store_file("key", archive.pack_records(-5000.25, samples, "STA..LHZ", samprate=1))
    archive.get_report("bucket", "anonymous-read", archive.bucket, "on")
    options = ["--no-web", "--download-retries", "2", "--download-workers", "2"]
    for service in ["availability", "dataselect", "station"]:
        options += [f"--{service}-url", f"{archive.endpoint}/fdsnws/{service}/1/query"]
    # ROVER starts itself and mseedindex by name.
    search_path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"

    def run_rover(*arguments: str) -> None:
        subprocess.run(
            ["rover", *options, *arguments],
            cwd=tmp_path,
            env={"PATH": search_path},
            check=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )

    run_rover("init-repository", ".")
    run_rover("retrieve", "RV_STA__LHZ", "2024-02-29", "2024-03-03")

    days = [obspy.read(path) for path in sorted(tmp_path.glob("data/RV/2024/*/*"))]
    assert [[trace.stats.starttime - MIDNIGHT for trace in day] for day in days] == [
        [-5000.25],
        [0.75],
        [86_400.75],
    ]
    np.testing.assert_array_equal(np.concatenate([day[0].data for day in days]), samples)
