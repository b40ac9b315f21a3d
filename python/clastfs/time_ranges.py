"""Finds files by the source and the time range that their uploader has stated."""

import json
from dataclasses import dataclass
from datetime import datetime
from typing import Protocol

from clastfs.gateways import Gateways


class Time(Protocol):
    """Such as a `datetime` or an `obspy.UTCDateTime`."""

    def isoformat(self) -> str: ...


@dataclass(frozen=True)
class TimedFile:
    """A file with data of `source` from `start` to `end`, both included. `path` is BUCKET/KEY."""

    path: str
    size: int
    source: str
    start: datetime
    end: datetime


async def fetch_timed_files(
    gateways: Gateways, bucket: str, source: str, **times: Time | str | None
) -> list[TimedFile]:
    query, files = {"bucket": bucket, "source": source}, []
    for name, time in times.items():
        if time is not None:
            query[name] = time.isoformat() if hasattr(time, "isoformat") else str(time)
    while True:
        # The admin API is signed like S3, so its path can stand for a bucket and a key.
        body = await gateways.fetch_body("clast-admin", "v1/time-ranges", ClastQuery=query)
        page = json.loads(body)
        for entry in page["files"]:
            start, end = (datetime.fromisoformat(entry[name]) for name in ("start", "end"))
            path = f"{bucket}/{entry['key']}"
            files.append(TimedFile(path, entry["size"], entry["source"], start, end))
        if page["next_cursor"] is None:
            return files
        query["cursor"] = page["next_cursor"]
