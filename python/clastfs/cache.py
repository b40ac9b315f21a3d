"""The default cache of an open file."""

from collections import deque
from collections.abc import Callable

from fsspec.caching import BaseCache, register_cache

MAX_WINDOW_LENGTH = 32 << 20
MAX_CACHED_LENGTH = 2 * MAX_WINDOW_LENGTH
MAX_EXTENT_COUNT = 64


class WindowCache(BaseCache):  # type: ignore[misc]
    """Fetches one block after a seek, and twice the previous length while reads are sequential.

    It keeps the latest extents, because HDF5 returns to its metadata between chunks.
    """

    name = "clast"

    def __init__(self, blocksize: int, fetcher: Callable[[int, int], bytes], size: int) -> None:
        super().__init__(blocksize, fetcher, size)
        # The offset and the bytes of each, most recently used first.
        self._extents: deque[tuple[int, bytes]] = deque(maxlen=MAX_EXTENT_COUNT)

    def _fetch(self, start: int | None, stop: int | None) -> bytes:
        start, stop = start or 0, self.size if stop is None else min(stop, self.size)
        parts = []
        while start < stop:
            offset, data = self._take_extent(start) or self._fetch_extent(start, stop)
            parts.append(data[start - offset : stop - offset])
            start = offset + len(data)
            self._extents.appendleft((offset, data))
            while sum(len(data) for _, data in self._extents) > MAX_CACHED_LENGTH:
                self._extents.pop()
        return b"".join(parts)

    def _take_extent(self, position: int) -> tuple[int, bytes] | None:
        for index, (offset, data) in enumerate(self._extents):
            if offset <= position < offset + len(data):
                self.hit_count += 1
                del self._extents[index]
                return offset, data
        return None

    def _fetch_extent(self, start: int, stop: int) -> tuple[int, bytes]:
        previous_length = next(
            (len(data) for offset, data in self._extents if offset + len(data) == start), 0
        )
        window_length = max(self.blocksize, min(2 * previous_length, MAX_WINDOW_LENGTH))
        stop = min(max(stop, start + window_length), self.size)
        self.miss_count += 1
        self.total_requested_bytes += stop - start
        data = self.fetcher(start, stop)
        if len(data) != stop - start:
            raise OSError(f"expected {stop - start} bytes at offset {start}, received {len(data)}")
        return start, data


register_cache(WindowCache, clobber=True)
