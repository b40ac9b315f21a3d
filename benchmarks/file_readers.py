#!/usr/bin/env python3
"""Compare the caches and block sizes of fsspec on typical reads. See docs/researchers.md.

The AWS_* variables name the gateway and a key. The files stay in the bucket `file-readers`.
"""

import io
import random
import statistics
import sys
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from aiobotocore.session import AioSession
from s3fs import S3FileSystem

sys.path.append(str(Path(__file__).parents[1] / "python"))
from clastfs import ClastFileSystem

KIB, MIB = 1 << 10, 1 << 20
PATH = "file-readers/das.h5"
# One minute of 1,000 channels at 1 kHz, in chunks of 1 MB.
SHAPE, CHUNK_SHAPE = (60_000, 1000), (1000, 250)
REPETITION_COUNT = 3
READERS: dict[str, tuple[type[S3FileSystem], dict[str, Any]]] = {
    "s3fs": (S3FileSystem, {}),
    "s3fs, blockcache 1 MiB": (S3FileSystem, {"cache_type": "blockcache", "block_size": MIB}),
    "s3fs, adaptive": (S3FileSystem, {"cache_type": "adaptive"}),
    "clastfs, 64 KiB": (ClastFileSystem, {"block_size": 64 * KIB}),
    "clastfs": (ClastFileSystem, {}),
    "clastfs, 1 MiB": (ClastFileSystem, {"block_size": MIB}),
}


def read_slice(index: tuple[slice, slice], file: Any) -> Any:
    with h5py.File(file) as container:
        return container["strain"][index].tobytes()


def read_windows(file: Any) -> bytes:
    parts = []
    for offset in random.Random(0).sample(range(200_000_000), 20):
        file.seek(offset)
        parts.append(file.read(64 * KIB))
    return b"".join(parts)


WORKLOADS: dict[str, Callable[[Any], bytes]] = {
    "1 chunk": partial(read_slice, np.s_[30_000:31_000, 250:500]),
    "10 s of all channels": partial(read_slice, np.s_[30_000:40_000, :]),
    "30 s of 250 channels": partial(read_slice, np.s_[:30_000, 250:500]),
    "20 windows of 64 KiB": read_windows,
    "100 MB in 4 KiB reads": lambda file: b"".join(file.read(4 * KIB) for _ in range(24_414)),
    "the whole file": lambda file: file.read(),
}


def generate_file() -> bytes:
    buffer = io.BytesIO()
    with h5py.File(buffer, "w") as container:
        strain = np.random.default_rng(0).random(SHAPE, dtype=np.float32)
        container.create_dataset("strain", data=strain, chunks=CHUNK_SHAPE)
    return buffer.getvalue()


def main() -> None:
    content, session, totals = generate_file(), AioSession(), Counter[str]()

    def count_response(response_dict: dict[str, Any], **_: Any) -> None:
        totals.update(requests=1, bytes=int(response_dict["headers"]["content-length"]))

    session.register("before-parse.s3.GetObject", count_response)
    S3FileSystem().makedirs(PATH.split("/")[0], exist_ok=True)
    S3FileSystem().pipe(PATH, content)
    print("| Workload | Needed, MB | Reader | Fetched, MB | GET requests | Seconds: median, max |")
    for workload_name, read_file in WORKLOADS.items():
        expected = read_file(io.BytesIO(content))
        durations: dict[str, list[float]] = {name: [] for name in READERS}
        for repetition in range(1, REPETITION_COUNT + 1):
            for name, (file_system_class, options) in READERS.items():
                file_system = file_system_class(session=session)
                totals.clear()
                start_time = time.monotonic()
                with file_system.open(PATH, **options) as file:
                    actual = read_file(file)
                durations[name].append(time.monotonic() - start_time)
                if actual != expected:
                    raise SystemExit(f"error: {name} read wrong bytes in {workload_name!r}")
                if repetition == REPETITION_COUNT:
                    print(
                        f"| {workload_name} | {len(expected) / 1e6:.1f} | {name}"
                        f" | {totals['bytes'] / 1e6:.1f} | {totals['requests']}"
                        f" | {statistics.median(durations[name]):.2f}, {max(durations[name]):.2f} |"
                    )


if __name__ == "__main__":
    main()
