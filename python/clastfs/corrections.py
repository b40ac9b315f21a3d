"""Finds the key from which a path is read."""

import asyncio
import time
import warnings
from collections import OrderedDict

from clastfs.gateways import Gateways
from clastfs.layout import Layout

MAX_IDLE_SECONDS = 60
MAX_CACHED_PATH_COUNT = 4096


class CorrectionWarning(UserWarning):
    """A path that is being read is superseded or excluded."""


def warn_of_correction(key: str, layout: Layout) -> None:
    """Describe the corrections of `key`, for which `layout` is being read."""
    bucket = layout.bucket
    if layout.key != key:
        message = f"{bucket}/{key} is superseded, so {layout.path} is read instead"
        warnings.warn(message, CorrectionWarning, stacklevel=1)
    if layout.superseded_by is not None:
        message = f"{layout.path} is superseded by {bucket}/{layout.superseded_by}"
        warnings.warn(message, CorrectionWarning, stacklevel=1)
    elif layout.is_excluded:
        message = f"{layout.path} is excluded from time queries, and has no successor"
        warnings.warn(message, CorrectionWarning, stacklevel=1)


class Resolver:
    """Remembers each result while it is in use, so that related ranges come from one version."""

    def __init__(self, gateways: Gateways, is_following: bool) -> None:
        self._gateways = gateways
        self._is_following = is_following
        # The time of its last use and the lookup of each bucket and key, least recent first.
        self._lookups: OrderedDict[tuple[str, str], tuple[float, asyncio.Task[Layout]]]
        self._lookups = OrderedDict()

    async def resolve_key(self, bucket: str, key: str, is_refreshed: bool) -> Layout:
        """Return the layout of `key` or of its last successor."""
        name, now = (bucket, key), time.monotonic()
        use_time, lookup = self._lookups.pop(name, (now, None))
        if (
            lookup is None
            or is_refreshed
            or now - use_time > MAX_IDLE_SECONDS
            or (lookup.done() and (lookup.cancelled() or lookup.exception()))
        ):
            lookup = asyncio.create_task(self._follow_successors(bucket, key))
        self._lookups[name] = (now, lookup)
        if len(self._lookups) > MAX_CACHED_PATH_COUNT:
            self._lookups.popitem(last=False)
        return await asyncio.shield(lookup)

    async def _follow_successors(self, bucket: str, key: str) -> Layout:
        layout, visited_keys = await self._gateways.fetch_layout(bucket, key), {key}
        while self._is_following and (successor := layout.superseded_by) is not None:
            if successor in visited_keys:
                raise OSError(f"the successors of {bucket}/{key} form a cycle at {successor!r}")
            visited_keys.add(successor)
            layout = await self._gateways.fetch_layout(bucket, successor)
        return layout
