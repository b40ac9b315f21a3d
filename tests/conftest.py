"""Fixtures: one default-profile cluster of 60 nodes and 2 gateways, and a bucket for each test."""

import os
import uuid
from pathlib import Path

import pytest

from support.browser import start_browser
from support.cluster import build_binary, start_cluster

# A test with one of these markers is deselected unless the option of the same name is given.
OPTIONAL_MARKERS = ["large_file", "previous_binary", "sample_directory"]
# These have the marker `quick`, like every test that uses the shared default cluster.
QUICK_MODULES = {
    "test_attributes",
    "test_availability",
    "test_dataselect",
    "test_errors",
    "test_formats",
    "test_obspy",
    "test_scrub",
    "test_settings",
    "test_status",
    "test_stripes",
    "test_upgrade",
}


def pytest_addoption(parser):
    parser.addoption("--clast-binary", type=Path, help="the binary to test; default: build it")
    parser.addoption("--large-file", action="store_true", help="also round-trip a 2 GB file")
    parser.addoption("--previous-binary", type=Path, help="also upgrade clusters of this release")
    parser.addoption("--sample-directory", type=Path, help="also round-trip each file in it")
    parser.addoption("--miniseed-seeds", type=int, default=3, help="seeds to compare with libmseed")


def pytest_generate_tests(metafunc):
    if "miniseed_seed" in metafunc.fixturenames:
        metafunc.parametrize("miniseed_seed", range(metafunc.config.getoption("miniseed_seeds")))


def get_worker_group(item) -> str:
    """Name the tests that share a cluster with `item`, so that one xdist worker runs them all."""
    if "waveform_cluster" in item.fixturenames:
        return "waveform_cluster"
    if "cluster" in item.fixturenames and not hasattr(item.module, "cluster"):
        return "default_cluster"
    return item.path.stem


# The markers must exist before `-m` selects by them.
@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    for item in items:
        group = get_worker_group(item)
        item.add_marker(pytest.mark.xdist_group(group))
        if group == "default_cluster" or item.path.stem in QUICK_MODULES:
            item.add_marker(pytest.mark.quick)
    disabled_markers = [name for name in OPTIONAL_MARKERS if not config.getoption(name)]
    deselected = [item for item in items if any(map(item.get_closest_marker, disabled_markers))]
    config.hook.pytest_deselected(items=deselected)
    items[:] = [item for item in items if item not in deselected]


@pytest.fixture(scope="session", autouse=True)
def isolate_aws_configuration():
    """Make boto3 use its default settings and contact nothing but the test cluster."""
    with pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            patch.delenv(name)
        patch.setenv("AWS_CONFIG_FILE", os.devnull)
        patch.setenv("AWS_SHARED_CREDENTIALS_FILE", os.devnull)
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        yield


@pytest.fixture(scope="session", autouse=True)
def state_directory(tmp_path_factory):
    """Keep the checkpoints of commands out of the home directory."""
    directory = tmp_path_factory.mktemp("state")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(directory))
        yield directory


@pytest.fixture(scope="session")
def clast_binary(pytestconfig):
    return pytestconfig.getoption("clast_binary") or build_binary()


@pytest.fixture(scope="session")
def cluster(clast_binary, tmp_path_factory):
    with start_cluster(clast_binary, tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def start_small_cluster(clast_binary, tmp_path_factory):
    """For a module that overrides `cluster`: 12 nodes with the small profile."""

    def start_with_options(
        *options: str, node_count: int = 12, profile: str = "small", **environment: str
    ):
        topology = ["--profile", profile, "--nodes", str(node_count), "--sites", "3"]
        directory = tmp_path_factory.mktemp("cluster")
        return start_cluster(clast_binary, directory, *topology, *options, **environment)

    return start_with_options


@pytest.fixture(scope="module")
def client(cluster):
    """A client of the first gateway."""
    return cluster.create_client(0)


@pytest.fixture(scope="module")
def other_client(cluster):
    """A client of the second gateway."""
    return cluster.create_client(1)


@pytest.fixture(scope="module")
def browser():
    with start_browser() as browser:
        yield browser


@pytest.fixture
def bucket(client):
    name = f"test-{uuid.uuid4().hex}"
    client.create_bucket(Bucket=name)
    return name


@pytest.fixture
def object_url(cluster, bucket):
    """The URL of the key "key" in `bucket`."""
    return f"{cluster.endpoint}/{bucket}/key"
