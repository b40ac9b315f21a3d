"""The page cache, and the limits of the disk under direct I/O."""

import mmap
import os
import random
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

READ_LENGTH = 128 << 10
READ_SECONDS = 3
READER_COUNT = 64
READS_PER_FILE = 32
WRITE_LENGTH = 4 << 20
WRITER_COUNT = 8


def evict_files(paths: Iterable[Path]) -> None:
    for path in paths:
        with suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def open_direct(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_DIRECT)


def measure_rate(thread_count: int, transfer_bytes: Callable[[int], int]) -> float:
    """Return the bytes per second of concurrent calls, each of which gets its thread's index."""
    start_time = time.monotonic()
    with ThreadPoolExecutor(thread_count) as executor:
        byte_count = sum(executor.map(transfer_bytes, range(thread_count)))
    return byte_count / (time.monotonic() - start_time)


def measure_read_limit(paths: list[Path], length: int = READ_LENGTH) -> float:
    """Return the bytes per second of reads of `length` bytes at random offsets of `paths`."""
    paths = [path for path in paths if path.stat().st_size >= length]
    deadline = time.monotonic() + READ_SECONDS

    def read_blocks(_: int) -> int:
        buffer, byte_count = mmap.mmap(-1, length), 0
        while time.monotonic() < deadline:
            with open(random.choice(paths), "rb", buffering=0, opener=open_direct) as file:
                offsets = range(0, file.seek(0, os.SEEK_END), length)
                for offset in random.choices(offsets, k=READS_PER_FILE):
                    byte_count += os.preadv(file.fileno(), [buffer], offset)
        return byte_count

    return measure_rate(READER_COUNT, read_blocks)


def measure_write_limit(byte_count: int) -> float:
    """Return the bytes per second at which sequential writers store `byte_count` bytes."""
    buffer = mmap.mmap(-1, WRITE_LENGTH)
    buffer.write(random.randbytes(WRITE_LENGTH))
    with tempfile.TemporaryDirectory() as directory:

        def write_file(index: int) -> int:
            with open(f"{directory}/{index}", "wb", buffering=0, opener=open_direct) as file:
                while file.tell() < byte_count / WRITER_COUNT:
                    file.write(buffer)
                os.fdatasync(file.fileno())
                return file.tell()

        return measure_rate(WRITER_COUNT, write_file)
