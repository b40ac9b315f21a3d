"""The file system and its files."""

import asyncio
import os
import re
from collections import deque
from collections.abc import AsyncGenerator, Collection
from contextlib import aclosing, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from botocore.session import Session
from fsspec.asyn import sync
from fsspec.callbacks import DEFAULT_CALLBACK
from s3fs import S3File, S3FileSystem

from clastfs.cache import WindowCache
from clastfs.corrections import Resolver, warn_of_correction
from clastfs.gateways import Gateways
from clastfs.layout import Layout
from clastfs.time_ranges import Time, TimedFile, fetch_timed_files

# journal/python-package.md has the measurements behind these.
READ_BLOCK_SIZE = 256 << 10
MAX_REQUEST_LENGTH = 16 << 20
# The keys of `clast put --supersede`.
VERSION_PATTERN = re.compile(r"(.+)#\d+", re.DOTALL)
DEFAULT_CONFIG = {
    "max_pool_connections": 64,
    # A busy gateway may queue a request for longer than the default of s3fs.
    "read_timeout": 60,
    # These attempts span about 30 s, and so the restart of a gateway.
    "retries": {"mode": "standard", "total_max_attempts": 12},
    "s3": {"addressing_style": "path"},
}


def check_endpoint(options: dict[str, Any]) -> None:
    """Fail if botocore would send the requests to AWS."""
    sources = [options, options.get("client_kwargs") or {}]
    variables = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]
    if any(source.get("endpoint_url") for source in sources) or any(map(os.getenv, variables)):
        return
    session = options.get("session") or Session(profile=options.get("profile"))
    if not session.get_scoped_config().keys() & {"endpoint_url", "services"}:
        raise ValueError("no gateway is configured: pass endpoint_url, or set AWS_ENDPOINT_URL")


class ClastFileSystem(S3FileSystem):  # type: ignore[misc]
    """An `S3FileSystem` that reads each range from the site that stores it.

    It takes the options of s3fs. With `follow_corrections`, a superseded path has the size and the
    bytes of its last successor.
    """

    protocol = "clast"

    def __init__(self, *, follow_corrections: bool = True, **options: Any) -> None:
        check_endpoint(options)
        options["config_kwargs"] = DEFAULT_CONFIG | (options.get("config_kwargs") or {})
        options.setdefault("default_cache_type", WindowCache.name)
        super().__init__(**options)
        self._read_block_size = options.get("default_block_size") or READ_BLOCK_SIZE
        self._gateways = Gateways(self, options)
        self._resolver = Resolver(self._gateways, follow_corrections)
        self._block_cached_paths: set[str] = set()

    def find_files(
        self,
        bucket: str,
        source: str | Collection[str] = "*",
        start: Time | str | None = None,
        end: Time | str | None = None,
        asof: Time | str | None = None,
    ) -> list[TimedFile]:
        """Return the files whose stated time ranges overlap `start` to `end`, by start time.

        `source` has patterns with `*` and `?`, in a list or separated by commas. Times are in UTC
        unless they have an offset. To read the files of a past `asof`, turn
        `follow_corrections` off.
        """
        name, times = self._strip_protocol(bucket), {"start": start, "end": end, "asof": asof}
        patterns = source if isinstance(source, str) else ",".join(source)
        files: list[TimedFile] = sync(
            self.loop, fetch_timed_files, self._gateways, name, patterns, **times
        )
        return files

    def resolve_path(self, path: str) -> str:
        """Return the BUCKET/KEY that a read of `path` now returns."""
        layout: Layout = sync(self.loop, self._resolve_layout, path, True)
        return layout.path

    async def _resolve_layout(self, path: str, is_refreshed: bool) -> Layout:
        bucket, key, _ = self.split_path(path)
        if not key:
            raise IsADirectoryError(f"{path!r} names no key")
        return await self._resolver.resolve_key(bucket, key, is_refreshed)

    async def _prepare_read(self, path: str, is_refreshed: bool = True) -> Layout:
        layout = await self._resolve_layout(path, is_refreshed)
        warn_of_correction(self.split_path(path)[1], layout)
        return layout

    async def _stream_range(
        self, layout: Layout, start: int, end: int
    ) -> AsyncGenerator[bytes, None]:
        """Yield the parts of a range in order, with up to `max_concurrency` requests in flight."""
        tasks: deque[asyncio.Task[bytes]] = deque()
        try:
            for part in layout.split_range(start, end, MAX_REQUEST_LENGTH):
                if len(tasks) == self.max_concurrency:
                    yield await tasks.popleft()
                tasks.append(asyncio.create_task(self._gateways.fetch_range(layout, part)))
            while tasks:
                yield await tasks.popleft()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _read_range(self, layout: Layout, start: int | None, end: int | None) -> bytes:
        start, end, _ = slice(start, end).indices(layout.size)
        return b"".join([data async for data in self._stream_range(layout, start, end)])

    async def _cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **_: Any
    ) -> bytes:
        layout = await self._prepare_read(path, is_refreshed=start is None and end is None)
        if path in self._block_cached_paths:
            check_cacheable(path, layout)
        return await self._read_range(layout, start, end)

    async def _get_file(
        self, rpath: str, lpath: str, callback: Any = DEFAULT_CALLBACK, **_: Any
    ) -> None:
        destination = Path(lpath)
        if destination.is_dir():
            return
        layout = await self._prepare_read(rpath)
        callback.set_size(layout.size)
        # The file gets its name only when it is complete.
        with TemporaryDirectory(dir=destination.parent, prefix=".clast-") as directory:
            temporary_path = Path(directory, "partial")
            with temporary_path.open("wb") as file:
                async with aclosing(self._stream_range(layout, 0, layout.size)) as parts:
                    async for data in parts:
                        callback.relative_update(file.write(data))
            temporary_path.replace(destination)

    async def _cp_file(self, path1: str, path2: str, **options: Any) -> None:
        await super()._cp_file((await self._prepare_read(path1)).path, path2, **options)

    async def open_async(self, path: str, mode: str = "rb", **options: Any) -> Any:
        return await super().open_async((await self._prepare_read(path)).path, mode, **options)

    async def _info(
        self,
        path: str,
        bucket: str | None = None,
        key: str | None = None,
        refresh: bool = False,
        version_id: str | None = None,
    ) -> Any:
        path = self._strip_protocol(path)
        if self.split_path(path)[1] and path not in self.dircache:
            try:
                return describe_file(path, await self._resolve_layout(path, refresh))
            except FileNotFoundError:
                pass
        return await super()._info(path, refresh=refresh, version_id=version_id)

    async def _find_duplicates(self, paths: Collection[str]) -> set[str]:
        """Return each KEY#N of `paths` that is read from the same key as the KEY among them."""

        async def find_duplicate(version: str, original: str) -> str | None:
            # Directories and withdrawn successors have no layout.
            with suppress(FileNotFoundError, PermissionError):
                first, second = [await self._resolve_layout(p, True) for p in (original, version)]
                return version if first.key == second.key else None
            return None

        matches = filter(None, map(VERSION_PATTERN.fullmatch, paths))
        lookups = [find_duplicate(match[0], match[1]) for match in matches if match[1] in paths]
        return set(filter(None, await asyncio.gather(*lookups)))

    async def _glob(self, path: str, detail: bool = False, **options: Any) -> Any:
        entries = await super()._glob(path, detail=True, **options)
        for duplicate in await self._find_duplicates(entries):
            del entries[duplicate]
        return entries if detail else list(entries)

    async def _expand_path(
        self, path: Any, recursive: bool = False, *arguments: Any, **options: Any
    ) -> list[str]:
        paths = await super()._expand_path(path, recursive, *arguments, **options)
        duplicates = await self._find_duplicates(set(paths)) if recursive else set()
        return [path for path in paths if path not in duplicates]

    def _open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_type: str | None = None,
        cache_options: dict[str, Any] | None = None,
        **options: Any,
    ) -> S3File:
        if mode != "rb":
            return super()._open(path, mode, block_size, **options)
        layout = sync(self.loop, self._prepare_read, path)
        # Only the caller `blockcache::` passes both. It later fetches its blocks by `path`.
        if cache_type == "none" and "size" in options:
            check_cacheable(path, layout)
            self._block_cached_paths.add(path)
        cache_type = cache_type or self.default_cache_type
        if cache_type == "blockcache":
            # Its default fetcher reads by path, and so would not keep the file's version.
            cache_options = {"multi_fetcher": None, **(cache_options or {})}
        return ClastFile(
            self,
            layout,
            block_size=block_size or self._read_block_size,
            cache_type=cache_type,
            cache_options=cache_options,
        )


def check_cacheable(path: str, layout: Layout) -> None:
    """Fail if the blocks that a cache keeps under `path` could be of two versions."""
    if layout.path != path:
        raise OSError(
            f"{path} is superseded, so blockcache:: could mix its versions;"
            f" open {layout.path}, or pass follow_corrections=False"
        )


def describe_file(path: str, layout: Layout) -> dict[str, Any]:
    return {
        "name": path,
        "type": "file",
        "size": layout.size,
        "ETag": layout.etag,
        "LastModified": layout.last_modified,
        "resolved_path": layout.path,
        "is_excluded": layout.is_excluded,
        "superseded_by": layout.superseded_by,
    }


class ClastFile(S3File):  # type: ignore[misc]
    """A file that is open for reading. It keeps its version, whatever corrections follow."""

    def __init__(self, file_system: ClastFileSystem, layout: Layout, **options: Any) -> None:
        self._layout = layout
        super().__init__(file_system, layout.path, size=layout.size, **options)
        self.details = describe_file(layout.path, layout)

    def _fetch_range(self, start: int, end: int) -> bytes:
        data: bytes = sync(self.fs.loop, self.fs._read_range, self._layout, start, end)
        return data
