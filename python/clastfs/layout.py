"""The response to `GET /BUCKET/KEY?layout`."""

import json
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import NamedTuple, Self


class SiteRange(NamedTuple):
    """The bytes from `start` to before `end`, and the gateways of the site that stores them."""

    start: int
    end: int
    endpoints: Sequence[str]


@dataclass(frozen=True)
class Layout:
    bucket: str
    key: str
    size: int
    etag: str
    last_modified: datetime
    is_excluded: bool = False
    superseded_by: str | None = None
    ranges: Sequence[SiteRange] = ()

    @classmethod
    def parse_response(cls, bucket: str, key: str, body: bytes) -> Self:
        fields = json.loads(body)
        return cls(
            bucket,
            key,
            fields["size"],
            fields["etag"],
            datetime.fromisoformat(fields["last_modified"]),
            fields["is_excluded"],
            fields["superseded_by"],
            [
                SiteRange(entry["start"], entry["end"], fields["endpoints"][entry["site"]])
                for entry in fields["ranges"]
            ],
        )

    @property
    def path(self) -> str:
        return f"{self.bucket}/{self.key}"

    def split_range(self, start: int, end: int, max_length: int) -> Iterator[SiteRange]:
        """Split a range wherever its site changes, and into parts of at most `max_length` bytes."""
        while start < end:
            part = SiteRange(start, min(end, start + max_length), ())
            index = bisect_right(self.ranges, start, key=lambda entry: entry.end)
            if index < len(self.ranges):
                entry = self.ranges[index]
                if entry.start > start:
                    part = SiteRange(start, min(part.end, entry.start), ())
                else:
                    part = SiteRange(start, min(part.end, entry.end), entry.endpoints)
            yield part
            start = part.end
