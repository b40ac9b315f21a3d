"""Whether the machine or the load generator limited a measurement, and the memory that it took."""

import os
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

# On the slowed clock. journal/full-size.md has the runs from which it was chosen.
MAX_PROCESSOR_WAIT_MS = 0.25
MAX_THREAD_UTILIZATION = 0.9
# A tenth of the limit of the p99, of which this delay is a part.
MAX_START_DELAY_MS = 25


class ThreadTimes(NamedTuple):
    """The fields of /proc/PID/task/TID/schedstat, which are on the real clock."""

    running_nanoseconds: int = 0
    waiting_nanoseconds: int = 0
    timeslice_count: int = 0


class ProcessorSample(NamedTuple):
    """The figures of about one second that ended at `time`. Times are on the slowed clock."""

    time: float
    processor_wait_ms: float
    max_thread_utilization: float


def read_thread_times() -> dict[str, ThreadTimes]:
    """Return the times of each thread in this PID namespace."""
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            for thread in (process / "task").iterdir():
                with suppress(OSError):
                    fields = (thread / "schedstat").read_bytes().split()
                    threads[thread.name] = ThreadTimes(*map(int, fields))
    return threads


def compare_thread_times(
    start: dict[str, ThreadTimes], end: dict[str, ThreadTimes], seconds: float, dilation: float
) -> tuple[float, float]:
    """Return the mean wait per timeslice in ms, and the highest utilization of a thread.

    A thread counts as utilized while it waits for a processor, because it cannot take more work.
    """
    increases = [
        [new - old for new, old in zip(times, start.get(thread, ThreadTimes()), strict=True)]
        for thread, times in end.items()
    ]
    _, waiting, timeslice_counts = zip(*increases, strict=True)
    runnable_seconds = max(running + waiting for running, waiting, _ in increases) / 1e9 / dilation
    # The kernel adds a wait when it ends, so it may have begun before `start`.
    utilization = min(1, runnable_seconds / seconds)
    return sum(waiting) / 1e6 / dilation / max(1, sum(timeslice_counts)), utilization


def monitor_processors(
    samples: list[ProcessorSample], dilation: float, stop: threading.Event
) -> None:
    """Append to `samples` once a second until `stop` is set."""
    start_time, start = time.monotonic(), read_thread_times()
    while not stop.wait(start_time + 1 - time.monotonic()):
        end_time, end = time.monotonic(), read_thread_times()
        figures = compare_thread_times(start, end, end_time - start_time, dilation)
        samples.append(ProcessorSample(end_time, *figures))
        start_time, start = end_time, end


def find_worst_figures(
    samples: list[ProcessorSample], start_time: float, end_time: float
) -> dict[str, float]:
    """Return the highest value of each figure among the samples that ended in that period."""
    selected = [sample for sample in samples if start_time < sample.time <= end_time]
    names = ProcessorSample._fields[1:] if selected else ()
    return {name: max(getattr(sample, name) for sample in selected) for name in names}


def measure_footprint(directory: Path) -> dict[str, float]:
    """Return the private memory of all processes, and the space of the files in `directory`."""
    kibibytes: Counter[str] = Counter()
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, IndexError):
            role = (path / "cmdline").read_text().split("\0")[1]
            size = int((path / "status").read_text().partition("RssAnon:")[2].split()[0])
            kibibytes.update({"process": size, role: size})
    block_count = 0
    for name in ["backing", "data"]:
        for parent, _, file_names in os.walk(directory / name):
            for file_name in file_names:
                with suppress(OSError):
                    block_count += Path(parent, file_name).lstat().st_blocks
    memory = {
        f"{role}_memory_gb": kibibytes[role] * 1024 / 1e9 for role in ["process", "node", "gateway"]
    }
    return memory | {"data_gb": block_count * 512 / 1e9}


def list_invalidating_limits(figures: dict[str, Any]) -> list[str]:
    """Return the requirements on the machine and the load generator that `figures` violates."""
    requirements = [
        (
            "read_start_delay_p99_ms",
            MAX_START_DELAY_MS,
            f"the load generator starts 99% of the reads within {MAX_START_DELAY_MS} ms",
        ),
        (
            "processor_wait_ms",
            MAX_PROCESSOR_WAIT_MS,
            f"in each second, threads wait at most {MAX_PROCESSOR_WAIT_MS} ms for a processor",
        ),
        (
            "max_thread_utilization",
            MAX_THREAD_UTILIZATION,
            f"no thread is runnable for over {MAX_THREAD_UTILIZATION:.0%} of a second",
        ),
    ]
    return [
        f"{description} (otherwise the machine is the limit: raise --time-dilation)"
        for name, limit, description in requirements
        if figures.get(name, 0) > limit
    ]
