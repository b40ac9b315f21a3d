"""fdsnws-availability."""

import pytest
from obspy import UTCDateTime

from support.waveforms import MIDNIGHT, generate_samples


@pytest.fixture(autouse=True)
def store_spans(archive):
    """Store seconds 0-199 in two files, an overlap, a span after a gap, and a better quality."""

    def pack_span(start: int, count: int, **fields) -> list[bytes]:
        return archive.pack_records(start, generate_samples(count), samprate=1, **fields)

    archive.store_file("first", pack_span(0, 100))
    archive.store_file("second", pack_span(100, 100) + pack_span(150, 10) + pack_span(230, 70))
    archive.store_file("checked", pack_span(300, 50, pubversion=3))


def list_spans(archive, **parameters) -> list[tuple[float, ...]]:
    sources = archive.query_availability(format="json", **parameters).json()["datasources"]
    spans = [span for source in sources for span in source["timespans"]]
    return [tuple(UTCDateTime(time) - MIDNIGHT for time in span) for span in spans]


def test_spans_are_joined_across_files_and_merged_on_request(archive):
    assert list_spans(archive) == [(0, 199), (150, 159), (230, 299), (300, 349)]
    assert list_spans(archive, merge="overlap,quality") == [(0, 199), (230, 349)]
    assert list_spans(archive, mergegaps=31) == [(0, 299), (300, 349)]
    assert list_spans(archive, mergegaps=30, quality="D") == [(0, 199), (230, 299)]
    assert list_spans(archive, start=MIDNIGHT + 170, end=MIDNIGHT + 240) == [(170, 199), (230, 240)]
    assert list_spans(archive, orderby="latestupdate_desc", limit=1) == [(300, 349)]
    assert archive.query_availability(start=MIDNIGHT + 200, end=MIDNIGHT + 229).status_code == 204


def test_output_formats(archive):
    times = ["2024-03-01T00:00:00.000000Z", "2024-03-01T00:03:19.000000Z"]
    assert archive.query_availability(limit=1).text.splitlines() == [
        "#Network Station Location Channel Quality SampleRate Earliest Latest",
        " ".join([archive.network, "STA", "--", "HHZ", "D", "1.0", *times]),
    ]
    lines = archive.query_availability(format="geocsv").text.splitlines()
    assert lines[0] == "#dataset: GeoCSV 2.0"
    assert lines[5].split("|") == [archive.network, "STA", "", "HHZ", "D", "1.0", *times]
    extent = archive.query_availability("extent", format="json").json()["datasources"][0]
    assert (extent["earliest"], extent["latest"]) == (times[0], "2024-03-01T00:04:59.000000Z")
    assert (extent["timespanCount"], extent["restriction"]) == (3, "RESTRICTED")


def test_request_format_is_accepted_by_dataselect(archive):
    for station in ["A;B", "A,B", "A=B"]:
        records = archive.pack_records(0, generate_samples(10), f"{station}..HHZ")
        archive.store_file(station, records)
    body = f"format=request\n{archive.network} * * *"
    lines = archive.send_request("availability/1/queryauth", data=body).text
    response = archive.send_request("dataselect/1/queryauth", data=lines)
    assert (response.status_code, response.content) == (200, archive.fetch_records())
