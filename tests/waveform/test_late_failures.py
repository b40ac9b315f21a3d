"""A failure after the status of an answer still names its cause."""

import pytest
import requests
from pymseed import DataEncoding

from support.miniseed_generator import update_crc
from support.waveforms import ALL_TIMES, generate_samples

ENCODING_OFFSET, UNKNOWN_ENCODING = 15, 99


def test_late_record_with_an_unknown_encoding_is_named(archive, tmp_path):
    records = archive.pack_records(0, generate_samples(1 << 20), "AAA..HHZ", reclen=4096)
    fields = {"formatversion": 3, "encoding": DataEncoding.INT32}
    [late] = map(bytearray, archive.pack_records(0, generate_samples(9), "ZZZ..HHZ", **fields))
    late[ENCODING_OFFSET] = UNKNOWN_ENCODING
    archive.store_file("key", [*records, update_crc(bytes(late))])
    description = f"record of {archive.network}.ZZZ..HHZ at 2024-03-01T00:00:00"

    parameters, chunks = {"net": archive.network} | ALL_TIMES, []
    response = archive.send_request("dataselect/1/queryauth", params=parameters, stream=True)
    with pytest.raises(requests.exceptions.ChunkedEncodingError):
        chunks.extend(response.iter_content(None))
    received, _, message = b"".join(chunks).partition(b"\n#STREAMERROR# ")
    assert b"".join(records).startswith(received)
    assert description.encode() in message

    arguments = [f"{archive.network}.*.*.*", *ALL_TIMES.values(), tmp_path / "answer"]
    result = archive.run_command("waveform", "get", *arguments)
    assert (result.returncode, list(tmp_path.iterdir())) == (1, [])
    assert description in result.stderr
