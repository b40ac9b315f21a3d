"""Real miniSEED files, with the queries and results in the sample directory's expected.json."""

import hashlib
import io
import json

import numpy as np
import obspy
import pytest
from obspy import UTCDateTime
from obspy.clients.fdsn.header import FDSNNoDataException

pytestmark = pytest.mark.sample_directory


def summarize_window(stream: obspy.Stream, query: dict) -> dict:
    """Describe the samples in the window of `query` as expected.json does."""
    start, end = UTCDateTime(query["starttime"]).ns, UTCDateTime(query["endtime"]).ns
    samples = []
    for trace in stream:
        rate = trace.stats.sampling_rate
        values = trace.data.view(np.uint8) if trace.data.dtype.kind == "S" else trace.data
        for index, value in enumerate(values.tolist()):
            time = trace.stats.starttime.ns + (round(index * 1e9 / rate) if rate else 0)
            if start <= time <= end:
                samples.append((trace.id, time, value))
    samples = sorted(set(samples) if query.get("deduplicate") else samples)
    encoded = np.array([value for _, _, value in samples], "<f8").tobytes()
    return {
        "trace_ids": sorted({trace_id for trace_id, _, _ in samples}),
        "sample_count": len(samples),
        "sha256": hashlib.sha256(encoded).hexdigest(),
    }


def test_obspy_gets_the_expected_samples_of_every_file(archive, pytestconfig, subtests):
    directory = pytestconfig.getoption("sample_directory")
    expected = json.loads((directory / "expected.json").read_text())
    for name in expected:
        archive.store_file(name, [(directory / name).read_bytes()])
    client = archive.create_obspy_client()

    def fetch_stream(query: dict, is_bulk: bool) -> obspy.Stream:
        selector = [query[field] for field in ["network", "station", "location", "channel"]]
        selector += [UTCDateTime(query["starttime"]), UTCDateTime(query["endtime"])]
        if is_bulk:
            return client.get_waveforms_bulk([selector])
        if not query.get("zero_sample_rate"):
            return client.get_waveforms(*selector)
        # The client's own trimming would discard text.
        output = io.BytesIO()
        client.get_waveforms(*selector, filename=output)
        return obspy.read(io.BytesIO(output.getvalue()))

    cases = [
        (name, query, is_bulk)
        for name in expected
        for query in expected[name]
        for is_bulk in [False, True]
    ]
    assert cases
    for name, query, is_bulk in cases:
        with subtests.test(name, start=query["starttime"], is_bulk=is_bulk):
            if query["status"] == 204:
                with pytest.raises(FDSNNoDataException):
                    fetch_stream(query, is_bulk)
            else:
                actual = summarize_window(fetch_stream(query, is_bulk), query)
                assert actual == {field: query[field] for field in actual}
