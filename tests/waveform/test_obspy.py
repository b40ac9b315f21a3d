"""ObsPy, unchanged, gets exactly the stored samples."""

import numpy as np
import obspy
import pytest
from obspy.clients.fdsn import Client
from obspy.clients.fdsn.header import (
    FDSNBadRequestException,
    FDSNNoDataException,
    FDSNUnauthorizedException,
)
from obspy.clients.fdsn.mass_downloader import GlobalDomain, MassDownloader, Restrictions
from pymseed import DataEncoding

from support import station_service
from support.s3 import MIB, Upload
from support.waveforms import MIDNIGHT, generate_samples, pack_records


def fetch_window(archive, start: float, end: float, **options) -> obspy.Stream:
    window = (MIDNIGHT + start, MIDNIGHT + end)
    return archive.create_obspy_client().get_waveforms(
        archive.network, "*", "", "HHZ", *window, **options
    )


def assert_traces(stream: obspy.Stream, *expected: tuple[float, np.ndarray]) -> None:
    """Compare each trace with its start, in seconds after `MIDNIGHT`, and its samples."""
    assert [trace.stats.starttime - MIDNIGHT for trace in stream] == [
        start for start, _ in expected
    ]
    for trace, (_, samples) in zip(stream, expected, strict=True):
        np.testing.assert_array_equal(trace.data, samples)


def test_windows_inside_a_record_across_midnight_and_around_a_gap(archive):
    samples = generate_samples(300_000)
    archive.store_file("b", archive.pack_records(-1000, samples[:100_000]))
    after_gap = archive.pack_records(1100, samples[200_000:])
    archive.store_file("a", after_gap + archive.pack_records(0, samples[100_000:200_000]))

    assert_traces(fetch_window(archive, 0.1, 0.2), (0.1, samples[100_010:100_021]))
    assert_traces(fetch_window(archive, -600, 600), (-600, samples[40_000:160_001]))
    assert_traces(
        fetch_window(archive, 990, 1110),
        (990, samples[199_000:200_000]),
        (1100, samples[200_000:201_001]),
    )
    assert_traces(fetch_window(archive, 1000, 1100), (1100, samples[200_000:200_001]))
    with pytest.raises(FDSNNoDataException):
        fetch_window(archive, 1000, 1099.999)


@pytest.mark.parametrize("version", [2, 3])
def test_parts_that_split_records_in_any_order_through_both_gateways(archive, version):
    samples = generate_samples(2_700_000)
    fields = {"formatversion": version, "reclen": 4096, "encoding": DataEncoding.INT32}
    data = b"".join(archive.pack_records(0, samples, **fields))
    # The last part is only the end of a record.
    boundaries = [0, 5 * MIB + 21, len(data) - 100, len(data)]
    upload = Upload(archive.s3_client, archive.bucket, "parts")
    upload.upload_part(2, b"".join(archive.pack_records(-500, samples[:1000])))
    parts = {
        number: upload.upload_part(
            number,
            data[boundaries[number - 1] : boundaries[number]],
            archive.cluster.create_client(number % 2),
        )
        for number in [3, 1, 2]
    }
    upload.complete([parts[number] for number in sorted(parts)])

    assert_traces(fetch_window(archive, -1000, 30_000), (0, samples))
    report = archive.get_index_report("parts")
    assert (report["indexed_bytes"], report["skipped"]) == (len(data), [])
    assert report["index_size"] < len(data) / 1000


def test_bulk_request_on_a_multiplexed_file(archive):
    samples = {f"S{index}..HHZ": generate_samples(10_000, index) for index in range(200)}
    channels = [
        archive.pack_records(0, values, codes, encoding=DataEncoding.INT32)
        for codes, values in samples.items()
    ]
    archive.store_file("all", [record for row in zip(*channels, strict=True) for record in row])
    lines = [("S1?", 10, 30), ("S15", 20, 40), ("S199", 90, 200), ("NONE", 0, 100)]
    stream = archive.create_obspy_client().get_waveforms_bulk(
        [
            (archive.network, station, "", "HH?", MIDNIGHT + start, MIDNIGHT + end)
            for station, start, end in lines
        ]
    )
    windows = {f"S{index}": (10, 30) for index in range(10, 20)} | {
        "S15": (10, 40),
        "S199": (90, 200),
    }
    assert [trace.stats.station for trace in stream] == sorted(windows)
    for trace in stream:
        start, end = windows[trace.stats.station]
        expected = samples[f"{trace.stats.station}..HHZ"][100 * start : 100 * end + 1]
        assert_traces([trace], (start, expected))


@pytest.mark.parametrize(
    ("encoding", "dtype", "max_bit_count"),
    [
        (DataEncoding.INT16, np.int32, 16),
        (DataEncoding.INT32, np.int32, 32),
        (DataEncoding.FLOAT32, np.float32, 24),
        (DataEncoding.FLOAT64, np.float64, 32),
        (DataEncoding.STEIM1, np.int32, 30),
        (DataEncoding.STEIM2, np.int32, 28),
    ],
)
def test_version_3_records_of_any_size_arrive_as_version_2(archive, encoding, dtype, max_bit_count):
    runs = [generate_samples(5000, bit_count=count) for count in range(1, max_bit_count + 1)]
    samples = np.concatenate(runs).astype(dtype)
    for start, length in [(0, 1001), (10_000, 900_000)]:
        fields = {"formatversion": 3, "reclen": length, "encoding": encoding}
        archive.store_file(str(length), archive.pack_records(start, samples, **fields))
        assert_traces(fetch_window(archive, start, start + 5000), (start, samples))


def test_unconvertible_record_is_reported_and_available_in_its_original_form(archive):
    records = archive.pack_records(0, generate_samples(100), "LONGNAME..HHZ", formatversion=3)
    archive.store_file("key", records)
    with pytest.raises(FDSNBadRequestException, match=r"LONGNAME.*format=original"):
        fetch_window(archive, 0, 10)
    assert archive.fetch_records(format="original") == b"".join(records)


def test_wrong_password_is_refused(archive):
    client = Client(archive.endpoint, user=archive.credentials[0], password="wrong")
    with pytest.raises(FDSNUnauthorizedException):
        client.get_waveforms("*", "*", "*", "*", MIDNIGHT, MIDNIGHT + 1)


def test_mass_downloader_gets_waveforms_and_stations(archive, tmp_path):
    stations = [f"{station_service.NETWORK}.{code}" for code in station_service.STATIONS]
    channels = [f"{station}..{code}" for station in stations for code in station_service.CHANNELS]
    samples = {codes: generate_samples(60_000, seed) for seed, codes in enumerate(channels)}
    for codes, values in samples.items():
        archive.store_file(codes, pack_records(codes, MIDNIGHT - 300, values))

    window = (MIDNIGHT - 60, MIDNIGHT + 60)
    MassDownloader([archive.create_obspy_client()], configure_logging=False).download(
        GlobalDomain(), Restrictions(*window), str(tmp_path / "data"), str(tmp_path / "stations")
    )

    assert sorted(path.stem for path in (tmp_path / "stations").iterdir()) == stations
    stream = obspy.read(tmp_path / "data/*").sort().trim(*window)
    assert [trace.id for trace in stream] == channels
    assert_traces(stream, *[(-60, values[24_000:36_001]) for values in samples.values()])
