"""The limit on an answer applies to the bytes that are sent."""

import struct

import numpy as np
import requests
from obspy import UTCDateTime

MAX_ANSWER_LENGTH = 10 << 30
RECORD_LENGTH_EXPONENT = 20
SAMPLE_COUNT = 60_000
WINDOW_COUNT = (MAX_ANSWER_LENGTH >> RECORD_LENGTH_EXPONENT) + 1


def build_long_record(network: str) -> bytes:
    """Return a version 2 record of 32-bit samples at 1 Hz from the start of 2024."""
    header = f"000001D STA    HHZ{network:2}".encode()
    header += struct.pack(">HH6xHhh3xB4xHH", 2024, 1, SAMPLE_COUNT, 1, 1, 1, 64, 48)
    header += struct.pack(">HHBBB9x", 1000, 0, 3, 1, RECORD_LENGTH_EXPONENT)
    record = header + np.arange(SAMPLE_COUNT, dtype=">i4").tobytes()
    return record.ljust(1 << RECORD_LENGTH_EXPONENT, b"\0")


def query_windows(archive, window_count: int) -> requests.Response:
    start_times = [UTCDateTime(2024, 1, 1) + 5 * index for index in range(window_count)]
    body = "".join(f"{archive.network} STA -- HHZ {time} {time + 1}\n" for time in start_times)
    return archive.send_request("dataselect/1/queryauth", data=body, stream=True)


def test_record_that_is_trimmed_to_many_windows_does_not_exceed_the_limit(archive):
    record = build_long_record(archive.network)
    archive.s3_client.put_object(Bucket=archive.bucket, Key="key", Body=record)
    with query_windows(archive, WINDOW_COUNT) as response:
        assert response.status_code == 413


def test_answer_with_many_windows_below_the_limit_is_complete(archive):
    record, window_count = build_long_record(archive.network), 700
    archive.s3_client.put_object(Bucket=archive.bucket, Key="key", Body=record)
    response = query_windows(archive, window_count)
    assert sum(map(len, response.iter_content(len(record)))) == window_count * len(record)
