"""The header parser agrees with libmseed.

Each record has its own station code, so the availability service shows how its header was parsed.
"""

import random
import struct

import pytest
from obspy import UTCDateTime
from pymseed import MS3Record, sourceid2nslc

from support.waveforms import generate_samples, pack_records

RECORD_COUNT = 1500


def generate_version_2(rng: random.Random, network: str, station: str) -> bytes:
    """Return a record with random times, rate fields, byte order and blockettes."""
    order, exponent = rng.choice("<>"), rng.randint(8, 12)
    blockettes = [(1000, bytes([3, order == ">", exponent, 0]))]
    optional_blockettes = [
        (1001, struct.pack("Bbxx", 100, rng.randint(-50, 99))),
        (100, struct.pack(f"{order}f4x", 10 ** rng.uniform(-2, 4))),
        (200, bytes(20) + b" " * 28),
    ]
    blockettes += rng.sample(optional_blockettes, rng.randint(0, 3))
    rng.shuffle(blockettes)
    codes = f"{station:5}{rng.choice(['', '0', '00']):2}{rng.choice(['HHZ', 'LH1'])}{network}"
    record = f"{rng.choice(['000001', ' ' * 6, chr(0) * 6])}{rng.choice('RDQM')} {codes}".encode()
    # libmseed shortens a record that contains a leap second, and those occur on other days.
    day = rng.choice([rng.randint(2, 170), rng.randint(190, 350)])
    time = [rng.randint(1900, 2050), day, rng.randrange(24), rng.randrange(60), rng.randrange(61)]
    record += struct.pack(f"{order}HHBBBxH", *time, rng.randrange(10_000))
    rate_fields = [rng.choice([-rng.randint(1, 100), rng.randint(1, 1000)]) for _ in range(2)]
    record += struct.pack(f"{order}Hhh", rng.randint(1, 16), *rate_fields)
    correction = rng.choice([0, rng.randint(-100_000, 100_000)])
    record += struct.pack(
        f"{order}BxxBiHH", rng.choice([0, 2]), len(blockettes), correction, 192, 48
    )
    for index, (number, body) in enumerate(blockettes, 1):
        next_offset = len(record) + 4 + len(body) if index < len(blockettes) else 0
        record += struct.pack(f"{order}HH", number, next_offset) + body
    return record.ljust(1 << exponent, b"\0")


def generate_version_3(rng: random.Random, network: str, station: str) -> bytes:
    return pack_records(
        f"{network}.{station}.{rng.choice(['', 'LOCATION'])}.HHZ",
        UTCDateTime(ns=rng.randrange(-(10**18), 4 * 10**18)),
        generate_samples(rng.randint(1, 100)),
        formatversion=3,
        samprate=rng.choice([-1, 1]) * 10 ** rng.uniform(0, 2),
        pubversion=rng.randint(1, 4),
    )[0]


@pytest.mark.parametrize("generate_record", [generate_version_2, generate_version_3])
def test_random_headers_are_parsed_as_libmseed_parses_them(archive, generate_record):
    rng = random.Random(1)
    records = [
        generate_record(rng, archive.network, f"{index:04}") for index in range(RECORD_COUNT)
    ]
    archive.store_file("key", records)
    report = archive.get_index_report("key")
    assert (report["record_count"], report["skipped_bytes"]) == (RECORD_COUNT, 0)

    extents = archive.query_availability("extent", format="json").json()["datasources"]
    for record, extent in zip(records, extents, strict=True):
        expected = MS3Record.parse(record)
        codes = tuple(extent[name] for name in ["network", "station", "location", "channel"])
        assert (codes, len(record)) == (sourceid2nslc(expected.sourceid), expected.reclen)
        assert extent["quality"] == "RDQM"[expected.pubversion - 1]
        assert extent["samplerate"] == pytest.approx(expected.samprate, rel=1e-12)
        for name, nanoseconds in [("earliest", expected.starttime), ("latest", expected.endtime)]:
            # The service prints microseconds.
            assert abs(UTCDateTime(extent[name]).ns - nanoseconds) <= 501, codes
