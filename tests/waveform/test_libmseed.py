"""The answers for generated files are what libmseed reads from them.

Each record has its own station code, so the availability service shows how its header was parsed.
`--miniseed-seeds` sets the number of seeds.
"""

import json
from random import Random

import pytest
from obspy import UTCDateTime
from pymseed import NSTERROR, MS3Record

from support.libmseed import convert_header, get_codes, list_records, parse_record
from support.miniseed_generator import generate_file, generate_version_3
from support.waveforms import generate_samples

FILE_COUNT = 10
RECORD_COUNT = 1000
# The availability service prints microseconds.
TIME_TOLERANCE = 501


@pytest.fixture(scope="module")
def shared_archive(create_archive):
    return create_archive()


@pytest.fixture
def store_files(shared_archive, request):
    """Stores files that are served until the test ends, because network codes are scarce."""
    keys = []

    def store_contents(contents: list[bytes]) -> None:
        for content in contents:
            keys.append(f"{request.node.name}-{len(keys)}")
            shared_archive.store_file(keys[-1], [content])

    yield store_contents
    for key in keys:
        shared_archive.get_report("waveform", "exclude", f"s3://{shared_archive.bucket}/{key}")


def sort_records(records) -> list[MS3Record]:
    return sorted(records, key=lambda record: (get_codes(record), record.starttime))


def list_available_spans(archive) -> list[tuple]:
    """Return the codes, start, end, quality and rate of each span."""
    spans = []
    for source in archive.query_availability(format="json").json()["datasources"]:
        codes = tuple(source[name] for name in ["network", "station", "location", "channel"])
        for times in source["timespans"]:
            start, end = (UTCDateTime(time).ns for time in times)
            spans.append((codes, start, end, source["quality"], source["samplerate"]))
    return sorted(spans)


def test_records_are_found_and_parsed_as_by_libmseed(shared_archive, store_files, miniseed_seed):
    rng, network = Random(miniseed_seed), shared_archive.network.encode()
    stations = [b"%03d" % index for index in range(RECORD_COUNT)]
    files = [
        generate_file(rng, network, stations[index::FILE_COUNT]) for index in range(FILE_COUNT)
    ]
    store_files(files)
    answer = shared_archive.fetch_records(start="1600-01-01", format="original")
    expected = sort_records(
        record
        for data in files
        for record in list_records(data, lambda found: found.record in answer)
    )
    assert len(expected) > RECORD_COUNT / 2

    spans = list_available_spans(shared_archive)
    assert {codes for codes, *_ in spans} == set(map(get_codes, expected))
    for (codes, start, end, quality, rate), record in zip(spans, expected, strict=True):
        assert quality == "DRDQM"[min(record.pubversion, 4)], codes
        assert rate == pytest.approx(record.samprate, rel=1e-12, abs=0), codes
        assert abs(start - record.starttime) < TIME_TOLERANCE, codes
        rounding_error = (end - start) * 1e-15
        if record.endtime != NSTERROR:
            assert abs(end - record.endtime) <= TIME_TOLERANCE + rounding_error, codes
    offset = 0
    for record in expected:
        assert answer[offset : offset + record.reclen] == record.record, get_codes(record)
        offset += record.reclen
    assert offset == len(answer)


def test_conversion_equals_that_of_libmseed(shared_archive, store_files, miniseed_seed):
    rng, network = Random(miniseed_seed), shared_archive.network.encode()
    records = (generate_version_3(rng, network, b"%03d" % index) for index in range(RECORD_COUNT))
    parsed = (parse_record(record, unpack_data=True) for record in records)
    sources = sort_records(
        source
        for source in parsed
        if source is not None and source.samplecnt > 0 and convert_header(source) is not None
    )
    assert len(sources) > RECORD_COUNT / 2
    store_files([b"".join(source.record for source in sources)])
    answer = shared_archive.fetch_records(start="1600-01-01")
    converted = MS3Record.from_buffer(answer, unpack_data=True)

    def describe_header(record: MS3Record) -> tuple:
        extra_headers = json.loads(record.extra or "{}")
        return record.record[:20], record.starttime, record.flags, extra_headers

    for source in sources:
        record, codes = next(converted), get_codes(source)
        assert describe_header(record) == describe_header(convert_header(source)), codes
        assert record.samprate == pytest.approx(source.samprate, rel=1e-7), codes
        samples = bytes(record.datasamples)
        while len(samples) < source.datasamples.nbytes:
            samples += bytes(next(converted).datasamples)
        assert samples == bytes(source.datasamples), codes
    assert next(converted, None) is None


def test_literal_and_blank_locations_are_both_selected_by_hyphens(archive):
    samples = generate_samples(10)
    records = [archive.pack_records(0, samples, f"STA.{code}.HHZ")[0] for code in ["", "--", "00"]]
    archive.store_file("key", records)
    assert archive.fetch_records(loc="--") == records[0] + records[1]


def test_request_lines_of_unusual_codes_select_their_records(archive):
    [template] = archive.pack_records(0, generate_samples(10))
    all_codes = [
        b"A    --HHZ",
        b"B      H\xc4Z",
        b"C\xc3\x84    HHZ",
        b"D\xc4     HHZ",
        b"E\t     HHZ",
    ]
    records = [template[:8] + codes + template[18:] for codes in all_codes]
    archive.store_file("key", records)
    lines = archive.query_availability(format="request").content.splitlines()
    answers = [archive.send_request("dataselect/1/queryauth", data=line).content for line in lines]
    assert answers == records
