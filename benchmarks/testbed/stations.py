"""A miniSEED file for each station, whose every sample can be recomputed, and checks of answers."""

import random
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import cache

import numpy as np
from numpy.typing import NDArray
from pymseed import DataEncoding, MS3Record, MS3TraceList

EPOCH = datetime(2024, 7, 1, tzinfo=UTC)
COMPONENTS = "ENZ"
RECORD_LENGTH = 512
RECORD_SAMPLE_COUNT = 375
TEMPLATE_COUNT = 1009
WINDOW_SECONDS = 60
TICKS_PER_SECOND = 10_000
# An answer is decoded in pieces of this many bytes.
PIECE_LENGTH = 16 << 20


@cache
def generate_samples() -> NDArray[np.int32]:
    """Return the sequence that every channel repeats, each from an offset of its own."""
    count = TEMPLATE_COUNT * RECORD_SAMPLE_COUNT
    return np.random.default_rng(0).integers(-60, 60, count, dtype=np.int32)


@cache
def pack_templates(sample_rate: int) -> NDArray[np.uint8]:
    """Return Steim-2 records, one in each row, whose codes and times are still to be set."""
    record = MS3Record(reclen=RECORD_LENGTH, encoding=DataEncoding.STEIM2)
    record.sourceid = "FDSN:XX_00000__H_H_Z"
    record.formatversion = 2
    record.samprate = sample_rate
    record.starttime_seconds = EPOCH.timestamp()
    rows = generate_samples().reshape(TEMPLATE_COUNT, -1)
    records = b"".join(packed for row in rows for packed in record.generate(row, "i"))
    return np.frombuffer(records, np.uint8).reshape(TEMPLATE_COUNT, RECORD_LENGTH)


def build_file(stations: Iterable[int], positions: Iterable[int], sample_rate: int) -> bytes:
    """Return the records at `positions` of one channel after another. 0 starts at `EPOCH`."""
    channel_indices = [3 * station + component for station in stations for component in range(3)]
    grid = np.meshgrid(channel_indices, list(positions), indexing="ij")
    channels, numbers = (axis.ravel() for axis in grid)
    records: NDArray[np.uint8] = pack_templates(sample_rate)[(numbers + channels) % TEMPLATE_COUNT]
    records[:, 8:13] = ord("0") + channels[:, None] // 3 // 10 ** np.arange(4, -1, -1) % 10
    records[:, 17] = np.frombuffer(COMPONENTS.encode(), np.uint8)[channels % 3]
    record_ticks = RECORD_SAMPLE_COUNT * TICKS_PER_SECOND // sample_rate
    seconds, ticks = np.divmod(numbers * record_ticks, TICKS_PER_SECOND)
    days = EPOCH.timetuple().tm_yday + seconds // 86_400
    time_of_day = [seconds // 3600 % 24, seconds // 60 % 60, seconds % 60]
    records[:, 22:27] = np.column_stack([*np.divmod(days, 256), *time_of_day])
    records[:, 28:30] = np.column_stack(np.divmod(ticks, 256))
    return records.tobytes()


@dataclass(frozen=True)
class Window:
    """`WINDOW_SECONDS` of all channels of `stations`."""

    stations: range
    start_second: int
    sample_rate: int

    def format_request(self) -> bytes:
        start = EPOCH + timedelta(seconds=self.start_second)
        times = f"{start:%FT%T} {start + timedelta(seconds=WINDOW_SECONDS):%FT%T}"
        return "".join(f"XX {station:05} -- HH? {times}\n" for station in self.stations).encode()

    def check_answer(self, body: bytes) -> None:
        """Fail unless `body` has exactly the samples of the window, in order and at their times."""
        first_index = self.start_second * self.sample_rate
        channels = {
            f"FDSN:XX_{station:05}__H_H_{code}": 3 * station + component
            for station in self.stations
            for component, code in enumerate(COMPONENTS)
        }
        next_indices = dict.fromkeys(channels, first_index)
        for offset in range(0, len(body), PIECE_LENGTH):
            traces = MS3TraceList.from_buffer(
                body[offset : offset + PIECE_LENGTH], unpack_data=True
            )
            for name, segment in ((trace.sourceid, part) for trace in traces for part in trace):
                index, actual = next_indices[name], segment.np_datasamples
                next_indices[name] += len(actual)
                start = (index + channels[name] * RECORD_SAMPLE_COUNT) % len(generate_samples())
                expected = generate_samples().take(start + np.arange(len(actual)), mode="wrap")
                expected_time = int(EPOCH.timestamp()) * 10**9 + index * 10**9 // self.sample_rate
                if segment.starttime != expected_time or not np.array_equal(actual, expected):
                    raise ValueError(f"wrong samples of {name} in {self}")
        if set(next_indices.values()) != {first_index + WINDOW_SECONDS * self.sample_rate + 1}:
            raise ValueError(f"wrong sample counts in {self}")


@dataclass(frozen=True)
class Dataset:
    station_count: int
    sample_rate: int
    size: int

    @property
    def records_per_channel(self) -> int:
        return self.size // (self.station_count * len(COMPONENTS) * RECORD_LENGTH)

    @property
    def seconds(self) -> int:
        return self.records_per_channel * RECORD_SAMPLE_COUNT // self.sample_rate

    def draw_window(self, stations: range) -> Window:
        return Window(stations, random.randrange(self.seconds - WINDOW_SECONDS), self.sample_rate)
