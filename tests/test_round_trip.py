"""boto3 with default settings stores a file through one gateway and reads it through the other."""

import filecmp
import hashlib
import random
from pathlib import Path

import pytest

from support.s3 import MIB, generate_bytes, read_object

CHUNK_SIZE = 4 * MIB
SYMBOL_SIZE = CHUNK_SIZE // 32
BOTO3_PART_SIZE = 8 * MIB


def generate_ranges(size: int) -> list[range]:
    """Return ranges at both ends, across symbol, chunk and part boundaries, and at random."""
    generator = random.Random(size)
    spans = [(0, 1), (size - 1, 1)]
    spans += [(boundary - 1, 2) for boundary in (SYMBOL_SIZE, CHUNK_SIZE, BOTO3_PART_SIZE)]
    spans += [(generator.randint(0, size), generator.randint(1, 4**power)) for power in range(13)]
    return [range(start, min(start + length, size)) for start, length in spans if 0 <= start < size]


@pytest.fixture
def check_round_trip(client, other_client, bucket, tmp_path):
    def check_file(source: Path) -> None:
        size = source.stat().st_size
        client.upload_file(source, bucket, source.name)
        assert other_client.head_object(Bucket=bucket, Key=source.name)["ContentLength"] == size
        # The ranges come first, because the whole read fills the gateway's cache.
        with source.open("rb") as file:
            for byte_range in generate_ranges(size):
                header = f"bytes={byte_range.start}-{byte_range.stop - 1}"
                file.seek(byte_range.start)
                expected = file.read(len(byte_range))
                assert read_object(other_client, bucket, source.name, Range=header) == expected
        download = tmp_path / f"{source.name}.download"
        other_client.download_file(bucket, source.name, download)
        assert filecmp.cmp(source, download, shallow=False), source
        download.unlink()

    return check_file


@pytest.mark.parametrize(
    "size",
    [
        0,
        1,
        CHUNK_SIZE - 1,
        CHUNK_SIZE,
        CHUNK_SIZE + 1,
        50_000_000,
        pytest.param(2_000_000_000, marks=pytest.mark.large_file),
    ],
)
def test_random_file_round_trips(check_round_trip, tmp_path, size):
    source = tmp_path / "random.bin"
    with source.open("wb") as file:
        for offset in range(0, size, MIB):
            file.write(generate_bytes(min(MIB, size - offset), seed=offset))
    check_round_trip(source)
    source.unlink()


@pytest.mark.sample_directory
def test_sample_files_round_trip(check_round_trip, pytestconfig):
    directory = pytestconfig.getoption("sample_directory")
    sources = sorted(path for path in directory.iterdir() if path.is_file())
    assert sources, f"{directory} has no files"
    for source in sources:
        check_round_trip(source)


@pytest.mark.parametrize(
    "key",
    [
        "2025/CH/BALST/LHE.D/CH.BALST..LHE.D.2025.314",
        "miniseed/IU/2015/199/ULN.IU.2015.199#2",
        "a b+c%20d&e=f?<g>'\"",
        "/leading//and/../trailing/",
        "Zürich/地震\t\r\x7f",
        pytest.param("k" * 1024, id="longest"),
    ],
)
def test_any_legal_key_round_trips(client, other_client, bucket, key):
    client.put_object(Bucket=bucket, Key=key, Body=b"data")
    assert read_object(other_client, bucket, key) == b"data"
    for list_objects in (other_client.list_objects, other_client.list_objects_v2):
        assert [entry["Key"] for entry in list_objects(Bucket=bucket)["Contents"]] == [key]


def test_headers_and_user_metadata_are_stored(client, other_client, bucket):
    attributes = {
        "CacheControl": "max-age=60",
        "ContentDisposition": 'attachment; filename="day.mseed"',
        "ContentEncoding": "identity",
        "ContentLanguage": "en",
        "ContentType": "application/vnd.fdsn.mseed",
        "Metadata": {"station": "BALST", "note": "<a & b>"},
    }
    etag = client.put_object(Bucket=bucket, Key="key", Body=b"data", **attributes)["ETag"]
    assert etag == f'"{hashlib.md5(b"data").hexdigest()}"'
    for operation in (other_client.head_object, other_client.get_object):
        response = operation(Bucket=bucket, Key="key")
        assert {name: response[name] for name in attributes} == attributes
        assert response["ETag"] == etag
        response = operation(Bucket=bucket, Key="key", ResponseContentType="text/plain")
        assert response["ContentType"] == "text/plain"


def test_upload_after_an_empty_upload_gets_its_own_response(client, bucket):
    client.put_object(Bucket=bucket, Key="empty", Body=b"")
    response = client.put_object(Bucket=bucket, Key="key", Body=b"data")
    assert response["ETag"] == f'"{hashlib.md5(b"data").hexdigest()}"'
