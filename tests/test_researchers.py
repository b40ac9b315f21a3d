"""The Python package, and the examples of docs/researchers.md with a copy that pip installs."""

import io
import os
import pickle
import random
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import h5py
import numpy as np
import pytest
import zarr

from clastfs import ClastFileSystem
from clastfs.cache import MAX_CACHED_LENGTH, WindowCache
from clastfs.gateways import Gateways
from support.clients import get_storage_options
from support.cluster import COMMAND_TIMEOUT_SECONDS, REPOSITORY_ROOT, wait_until
from support.s3 import MIB, generate_bytes
from support.waveforms import MIDNIGHT, generate_samples, pack_records

KIB = 1 << 10
SAMPLES = {name: generate_samples(180_000, index) for index, name in enumerate(["BALST", "DAVOX"])}
STRAIN = np.random.default_rng(0).random((18_000, 400), dtype=np.float32)
RESULT_NAMES = ["event", "windows", "day", "strain", "zarr_strain"]


@pytest.fixture(scope="module")
def cluster(start_small_cluster):
    with start_small_cluster() as cluster:
        cluster.wait_for_latest_format()
        yield cluster


@pytest.fixture
def file_system(cluster):
    return ClastFileSystem(**get_storage_options(cluster))


def state_time_range(source: str, start) -> dict[str, str]:
    """Return the metadata of a minute at 100 Hz."""
    values = {"source": source, "start": start, "end": start + 59.99}
    return {f"clast-index-{name}": str(value) for name, value in values.items()}


def store_archive(cluster, file_system, directory) -> None:
    """Store what the examples read. The first version of each day file is incomplete."""
    file_system.mkdir("archive")
    for station, samples in SAMPLES.items():
        path = f"archive/2024/CH/{station}/HHZ.D/CH.{station}..HHZ.D.2024.061"
        records = pack_records(f"CH.{station}..HHZ", MIDNIGHT, samples)
        for content in (records[:10], records):
            (directory / "day").write_bytes(b"".join(content))
            cluster.get_report("put", "--supersede", directory / "day", f"s3://{path}")
        wait_until(lambda path=path: file_system.resolve_path(path) == f"{path}#2", "superseded")
    for index, strain in enumerate(np.split(STRAIN, 3)):
        with h5py.File(directory / "das.h5", "w") as container:
            container.create_dataset("strain", data=strain, chunks=(1000, 100))
        metadata = state_time_range("DAS.fibre1", MIDNIGHT + 600 + 60 * index)
        file_system.put(str(directory / "das.h5"), f"archive/das/{index}.h5", Metadata=metadata)
    zarr.create_array(directory / "zarr", data=STRAIN, chunks=(1000, 100), shards=(3000, 400))
    cluster.get_report("put", directory / "zarr", "s3://archive/das/fibre1/20240301.zarr/")


def test_examples_for_researchers(cluster, file_system, tmp_path):
    store_archive(cluster, file_system, tmp_path)
    # The test environment has the dependencies and the build backend.
    command = [sys.executable, "-m", "pip", "install", "--no-deps", "--no-build-isolation"]
    command += ["--no-index", "--target", tmp_path / "site", REPOSITORY_ROOT / "python"]
    subprocess.run(command, check=True, timeout=COMMAND_TIMEOUT_SECONDS)
    page = (REPOSITORY_ROOT / "docs/researchers.md").read_text()
    program = "".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL))
    program += f"import pickle, sys; pickle.dump([{', '.join(RESULT_NAMES)}], sys.stdout.buffer)"
    key = cluster.create_key("--read", "archive")
    environment = os.environ | {name.upper(): value for name, value in key.items()}
    environment |= {"AWS_ENDPOINT_URL": cluster.endpoint, "PYTHONPATH": str(tmp_path / "site")}
    output = subprocess.check_output(
        [sys.executable, "-c", program], env=environment, timeout=COMMAND_TIMEOUT_SECONDS
    )

    event, windows, day, strain, zarr_strain = pickle.loads(output)
    for stream, expected_lengths in [
        (event, [15_001] * 2),
        ([trace for window in windows for trace in window], [1001] * 50),
        (day, [180_000] * 2),
    ]:
        assert [len(trace) for trace in stream] == expected_lengths
        for trace in stream:
            index = round((trace.stats.starttime - MIDNIGHT) * 100)
            assert np.array_equal(trace.data, SAMPLES[trace.stats.station][index:][: len(trace)])
    for array in (strain, zarr_strain):
        assert np.array_equal(array, STRAIN[2000:8000, 100:200])


def test_files_are_found_by_time_on_all_pages(cluster, file_system, bucket, monkeypatch):
    for index in range(5):
        for source in ("DAS.a+b", "other"):
            metadata = state_time_range(source, MIDNIGHT + 60 * index)
            file_system.pipe_file(f"{bucket}/{source} é{index}", b"data", Metadata=metadata)
    fetch_body = Gateways.fetch_body
    monkeypatch.setattr(
        Gateways,
        "fetch_body",
        lambda *arguments, ClastQuery: fetch_body(*arguments, ClastQuery=ClastQuery | {"limit": 2}),
    )
    start = datetime.fromisoformat("2024-03-01T01:01:30+01:00")
    files = file_system.find_files(f"clast://{bucket}/", "DAS.a+?", start, "2024-03-01T00:03:00")
    assert [file.path for file in files] == [f"{bucket}/DAS.a+b é{index}" for index in (1, 2, 3)]
    assert (files[0].size, files[0].start) == (4, start.replace(second=0))
    assert len(file_system.find_files(bucket, ["DAS.a+b", "other"])) == 10
    assert file_system.find_files(bucket, asof=MIDNIGHT) == []
    with pytest.raises(OSError, match="yesterday"):
        file_system.find_files(bucket, start="yesterday")
    with pytest.raises(FileNotFoundError, match="absent"):
        file_system.find_files("absent")
    anonymous = ClastFileSystem(endpoint_url=cluster.endpoint, anon=True)
    with pytest.raises(PermissionError):
        anonymous.find_files(bucket)
    cluster.get_report("bucket", "anonymous-read", bucket, "on")
    assert len(anonymous.find_files(bucket)) == 10


def test_ranges_behave_like_slices(file_system, bucket):
    content, path = generate_bytes(5000), f"{bucket}/key"
    file_system.pipe(path, content)
    bounds = [None, 0, 1, 4999, 5000, 6000, -1, -100, -6000]
    pairs = [(start, end) for start in bounds for end in bounds]
    starts, ends = zip(*pairs, strict=True)
    actual = file_system.cat_ranges([path] * len(pairs), starts, ends)
    assert actual == [content[start:end] for start, end in pairs]


def test_directories_writes_and_absent_keys(file_system, bucket, tmp_path):
    files = {"empty": b"", "a/séisme +&=%20;#.txt": b"text", "a/b/long": generate_bytes(17 * MIB)}
    with pytest.raises(FileNotFoundError, match='key "empty" does not exist'):
        file_system.open(f"{bucket}/empty")
    for key, content in files.items():
        assert not file_system.exists(f"{bucket}/{key}")
        with file_system.open(f"clast://{bucket}/{key}", "wb") as file:
            file.write(content)
        assert file_system.size(f"{bucket}/{key}") == len(content)
    assert file_system.isdir(f"{bucket}/a")
    assert file_system.info(bucket)["type"] == "directory"
    file_system.get(f"{bucket}/", str(tmp_path), recursive=True)
    paths = [path for path in tmp_path.rglob("*") if path.is_file()]
    assert {str(path.relative_to(tmp_path)): path.read_bytes() for path in paths} == files


def test_read_outlasts_a_restart_of_its_gateway(cluster, file_system, bucket):
    file_system.pipe(f"{bucket}/key", b"data")
    failures = []
    file_system.s3.meta.events.register(
        "response-received.s3.GetObject", lambda exception, **_: failures.append(exception)
    )
    cluster.run_dev_command("kill", "gateway-0")
    with ThreadPoolExecutor() as executor:
        read = executor.submit(file_system.cat, f"{bucket}/key")
        try:
            wait_until(lambda: len(failures) > 3, "botocore's default attempts have failed")
        finally:
            cluster.run_dev_command("start", "gateway-0")
        assert read.result() == b"data"


def test_missing_endpoint_is_refused():
    with pytest.raises(ValueError, match="pass endpoint_url"):
        ClastFileSystem(key="access", secret="secret")


def create_cache(content: bytes) -> tuple[WindowCache, list[int]]:
    """Return a cache, and the list to which it appends the length of each fetch."""
    lengths = []

    def fetch_range(start: int, end: int) -> bytes:
        lengths.append(end - start)
        return content[start:end]

    return WindowCache(256 * KIB, fetch_range, len(content)), lengths


def test_cache_grows_its_window_only_for_sequential_reads():
    cache, lengths = create_cache(bytes(200 * MIB))
    for offset in range(0, 150 * MIB, 64 * KIB):
        cache._fetch(offset, offset + 64 * KIB)
    assert lengths == [min(256 * KIB << index, 32 * MIB) for index in range(11)]
    assert sum(len(data) for _, data in cache._extents) <= MAX_CACHED_LENGTH
    lengths.clear()
    for start, end in [(0, 10), (10 * MIB, 11 * MIB), (100, 200)]:
        cache._fetch(start, end)
    assert lengths == [256 * KIB, MIB]


def test_cache_returns_the_bytes_of_random_reads():
    content, generator = generate_bytes(5 * MIB), random.Random(0)
    for _ in range(20):
        (cache, _), file = create_cache(content), io.BytesIO(content)
        for _ in range(50):
            start = generator.choice([file.tell(), generator.randrange(6 * MIB)])
            length = generator.randrange(1 << generator.randrange(22))
            file.seek(start)
            assert cache._fetch(start, start + length) == file.read(length)
