"""Fixtures: a small-profile cluster with a station proxy, and an archive for each test."""

import itertools

import pytest

from support.cluster import start_cluster
from support.station_service import start_station_service
from support.waveforms import Archive

# Two-digit codes would not suffice for one process that runs every test.
NETWORK_CODES = map("".join, itertools.product("123456789ABCDEFGH", "0123456789"))


@pytest.fixture(scope="package")
def waveform_cluster(clast_binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("waveform-cluster")
    options = ["--profile", "small", "--nodes", "9", "--sites", "3", "--cache-size", "0"]
    with (
        start_station_service() as url,
        start_cluster(clast_binary, directory, *options, "--station-url", url) as cluster,
    ):
        yield cluster


@pytest.fixture(scope="package")
def create_archive(waveform_cluster):
    return lambda: Archive(waveform_cluster, next(NETWORK_CODES))


@pytest.fixture
def archive(create_archive):
    return create_archive()
