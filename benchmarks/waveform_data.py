"""Generates large miniSEED files whose every sample can be recomputed, and checks answers."""

import random
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import cache
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from pymseed import DataEncoding, MS3Record

EPOCH = datetime(2024, 1, 1, tzinfo=UTC)
RECORD_LENGTH = 512
RECORD_SECONDS = 4
SAMPLE_RATE = 100
WINDOW_SECONDS = 60
TEMPLATE_COUNT = 1009
BATCH_RECORD_COUNT = 100_000


@cache
def generate_template_samples() -> NDArray[np.int32]:
    shape = (TEMPLATE_COUNT, RECORD_SECONDS * SAMPLE_RATE)
    return np.random.default_rng(0).integers(-60, 60, shape, dtype=np.int32)


@cache
def pack_templates() -> NDArray[np.uint8]:
    """Return Steim-2 records, one in each row, whose codes and times are still to be set."""
    record = MS3Record(reclen=RECORD_LENGTH, encoding=DataEncoding.STEIM2)
    record.sourceid = "FDSN:XX_00000__H_H_Z"
    record.formatversion = 2
    record.samprate = SAMPLE_RATE
    record.starttime_seconds = EPOCH.timestamp()
    records = [
        packed for row in generate_template_samples() for packed in record.generate(row, "i")
    ]
    return np.frombuffer(b"".join(records), np.uint8).reshape(TEMPLATE_COUNT, RECORD_LENGTH)


@dataclass(frozen=True)
class Window:
    network: str
    channel_index: int
    start_second: int

    def format_query(self) -> str:
        start = EPOCH + timedelta(seconds=self.start_second)
        end = start + timedelta(seconds=WINDOW_SECONDS)
        return (
            f"net={self.network}&sta={self.channel_index // 3:05}&loc=--"
            f"&cha=HH{'ENZ'[self.channel_index % 3]}&start={start:%FT%T}&end={end:%FT%T}"
        )

    def check_answer(self, body: bytes) -> None:
        """Fail unless the samples of `body` in the window are exactly the generated ones."""
        times, values = [], []
        for record in MS3Record.from_buffer(body, unpack_data=True):
            first_time = round((record.starttime_seconds - EPOCH.timestamp()) * SAMPLE_RATE)
            times.append(first_time + np.arange(record.numsamples))
            values.append(np.array(record.np_datasamples))
        expected_times = self.start_second * SAMPLE_RATE + np.arange(
            WINDOW_SECONDS * SAMPLE_RATE + 1
        )
        positions, offsets = np.divmod(expected_times, RECORD_SECONDS * SAMPLE_RATE)
        expected = generate_template_samples()[
            (positions + self.channel_index) % TEMPLATE_COUNT, offsets
        ]
        actual = np.concatenate(values)[np.isin(np.concatenate(times), expected_times)]
        if not np.array_equal(actual, expected):
            raise ValueError(f"wrong samples in {self}")


@dataclass(frozen=True)
class Layout:
    """A file of one network, ordered by time if `is_interleaved` and otherwise by channel."""

    network: str
    channel_count: int
    size: int
    is_interleaved: bool = False

    @property
    def records_per_channel(self) -> int:
        return self.size // RECORD_LENGTH // self.channel_count

    def write_file(self, path: Path) -> None:
        record_count = self.records_per_channel * self.channel_count
        with path.open("wb") as file:
            for start in range(0, record_count, BATCH_RECORD_COUNT):
                indices = np.arange(start, min(start + BATCH_RECORD_COUNT, record_count))
                file.write(self.build_records(indices).data)

    def build_records(self, indices: NDArray[np.int64]) -> NDArray[np.uint8]:
        if self.is_interleaved:
            positions, channels = np.divmod(indices, self.channel_count)
        else:
            channels, positions = np.divmod(indices, self.records_per_channel)
        records: NDArray[np.uint8] = pack_templates()[(positions + channels) % TEMPLATE_COUNT]
        records[:, 8:13] = ord("0") + channels[:, None] // 3 // 10 ** np.arange(4, -1, -1) % 10
        records[:, 17] = np.frombuffer(b"ENZ", np.uint8)[channels % 3]
        records[:, 18:20] = list(self.network.encode())
        days, seconds = np.divmod(positions * RECORD_SECONDS, 86_400)
        time_fields = [*np.divmod(days + 1, 256), seconds // 3600, seconds // 60 % 60, seconds % 60]
        records[:, 22:27] = np.column_stack(time_fields)
        return records

    def draw_windows(self, count: int) -> list[Window]:
        max_start = self.records_per_channel * RECORD_SECONDS - WINDOW_SECONDS
        return [
            Window(self.network, random.randrange(self.channel_count), random.randrange(max_start))
            for _ in range(count)
        ]
