"""Files that many viewers want at once. Each is fetched once, and can be read while it is still arriving."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Hashable, Mapping
from contextlib import AbstractAsyncContextManager
from typing import TypeAlias

from airfare_video.errors import SourceError
from airfare_video.sources.source import CHUNK_BYTES, Body

MAX_FILES = 2048

Opener: TypeAlias = Callable[[], AbstractAsyncContextManager[Body]]


class _Download:
    """It runs by itself, so a viewer who leaves does not take the file from the others."""

    def __init__(self, opener: Opener, most_bytes: int) -> None:
        self.content = bytearray()
        self.error: SourceError | None = None
        self.ended_at: float | None = None
        self._head: tuple[int | None, Mapping[str, str]] | None = None
        self._progress = asyncio.Event()
        self.task = asyncio.create_task(self._run(opener, most_bytes))
        self.task.add_done_callback(self._end)

    async def body(self) -> Body:
        while self._head is None:
            await self._wait()
        return Body(self._chunks(), *self._head)

    async def _chunks(self) -> AsyncIterator[bytes]:
        offset = 0
        while offset < len(self.content) or self.ended_at is None or self.error:
            if chunk := bytes(self.content[offset : offset + CHUNK_BYTES]):
                offset += len(chunk)
                yield chunk
            else:
                await self._wait()

    async def _wait(self) -> None:
        if self.error:
            raise self.error
        await self._progress.wait()

    async def _run(self, opener: Opener, most_bytes: int) -> None:
        async with opener() as body:
            self._head = body.size, body.headers
            self._wake()
            while count := await body.ready():
                self.content += body.take(count)
                if len(self.content) > most_bytes:
                    raise SourceError(f"The file is too large: the most is {most_bytes} bytes.", 502)
                self._wake()

    def _end(self, task: asyncio.Task[None]) -> None:
        error = SourceError("The origin is too busy.", 503) if task.cancelled() else task.exception()
        if error:
            self.error = error if isinstance(error, SourceError) else SourceError(f"Cannot read it: {error}", 502)
        self.ended_at = time.monotonic()
        self._wake()

    def _wake(self) -> None:
        self._progress.set()
        self._progress = asyncio.Event()


class Cache:
    """When it is over its size, the files that were fetched first go first, as suits a live channel."""

    def __init__(self, most_bytes: int, file_bytes: int, fresh_s: float) -> None:
        self._most_bytes = most_bytes
        self._file_bytes = file_bytes
        self._fresh_s = fresh_s
        self._downloads: dict[Hashable, _Download] = {}

    def __contains__(self, key: Hashable) -> bool:
        return key in self._downloads and self._is_good(self._downloads[key])

    @property
    def size(self) -> int:
        return sum(len(download.content) for download in self._downloads.values())

    async def open(self, key: Hashable, opener: Opener) -> Body:
        if key not in self:
            self._make_room()
            self._downloads[key] = _Download(opener, self._file_bytes)
        return await self._downloads[key].body()

    async def close(self) -> None:
        tasks = [download.task for download in self._downloads.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _is_good(self, download: _Download) -> bool:
        if download.ended_at is None:
            return True
        return download.error is None and time.monotonic() < download.ended_at + self._fresh_s

    def _make_room(self) -> None:
        self._downloads = {key: download for key, download in self._downloads.items() if self._is_good(download)}
        excess = self.size + self._file_bytes - self._most_bytes
        while self._downloads and (excess > 0 or len(self._downloads) >= MAX_FILES):
            oldest = self._downloads.pop(next(iter(self._downloads)))
            oldest.task.cancel()
            excess -= len(oldest.content)
