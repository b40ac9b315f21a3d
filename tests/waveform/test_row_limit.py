"""Only the catalog rows that a query needs count against its limit."""

import numpy as np
import pytest

from support.waveforms import MIDNIGHT, Archive, pack_records


@pytest.fixture
def archive(start_small_cluster):
    """So many rows would slow down the bulk requests of other tests in a shared cluster."""
    with start_small_cluster(node_count=9) as cluster:
        yield Archive(cluster, "XX", "archive")


def test_slow_channel_does_not_widen_the_search_for_fast_ones(archive):
    """The 41 files have 205,000 catalog rows within the margin of the slow channel.

    They all count for an extent, whose limit must apply only to its 5,000 lines.
    """
    station_count, start = 5000, MIDNIGHT + 3600
    for index in range(41):
        time = start + 60 * (index - 20)
        samples, codes = np.zeros(60, np.int32), f"{archive.network}.STA..LHZ"
        [record] = pack_records(codes, time, samples, samprate=1, reclen=256)
        stations = (b"%05d" % station for station in range(station_count))
        archive.store_file(str(index), [record[:8] + code + record[13:] for code in stations])
    slow_records = pack_records("XX.STA..RKO", MIDNIGHT, np.zeros(3, np.int32), samprate=1 / 3600)
    archive.store_file("slow", slow_records)
    window = {"start": start - 5, "end": start + 5}
    response = archive.query_records(**window)
    assert response.status_code == 200, response.text
    assert b"RKO" in response.content
    assert response.content.count(b"LHZ") == 2 * station_count
    archive.cluster.wait_for_availability_trees()
    response = archive.query_availability("extent", cha="LHZ")
    assert response.status_code == 200, response.text
    extents = [line.split() for line in response.text.splitlines()[1:]]
    assert len(extents) == station_count
    expected = (str(start - 20 * 60), str(start + 21 * 60 - 1), "1")
    assert {(*extent[6:8], extent[9]) for extent in extents} == {expected}


def test_rows_of_slow_channels_count_once(archive):
    """The window has 102,000 catalog rows, and is short enough to need a second search."""
    codes, station_count = f"{archive.network}.STA..UHZ", 6000
    [record] = pack_records(codes, MIDNIGHT, np.zeros(10, np.int32), samprate=0.01, reclen=256)
    for index in range(17):
        stations = (b"%05d%02d" % (station, index) for station in range(station_count))
        archive.store_file(str(index), [record[:8] + code + record[15:] for code in stations])
    response = archive.query_records(start=MIDNIGHT + 95, end=MIDNIGHT + 105)
    assert response.status_code == 200, response.text
    assert response.content.count(b"UHZ") == 17 * station_count
