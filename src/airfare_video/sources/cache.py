"""Files that many viewers want at once. Each is fetched once."""

import asyncio
import time
from collections.abc import Callable, Hashable, Mapping
from contextlib import AbstractAsyncContextManager
from typing import Any, TypeAlias, cast

from airfare_video.errors import VideoError
from airfare_video.sources.source import Body
from airfare_video.tasks import Result, cancel, outlasting, start_in_thread

MAX_FILES = 2048
MAX_RESULTS = 256
DOWNLOAD_S = 30.0
"""A server that drips is never silent for long, so the whole download has a deadline too."""

Opener: TypeAlias = Callable[[], AbstractAsyncContextManager[Body]]


class Download:
    """It runs by itself, so a viewer who leaves does not take the file from the others."""

    def __init__(self, opener: Opener, most_bytes: int) -> None:
        self.earlier: Download | None = None  # of the same file, whose content may serve until this one has ended
        self.content = b""
        self.headers: Mapping[str, str] = {}
        self.began_at = time.monotonic()
        self.error: VideoError | None = None
        self.ended_at: float | None = None
        self.task = asyncio.create_task(self._run(opener, most_bytes))

    async def whole(self) -> bytes:
        """Every caller gets the same object, so that many readers of a large file cost the memory of one."""
        if self.earlier:
            return self.earlier.content
        await outlasting(self.task)
        if self.error:
            raise self.error
        return self.content

    async def _run(self, opener: Opener, most_bytes: int) -> None:
        error: VideoError | None = VideoError("The origin could not read the file.")
        try:
            async with asyncio.timeout(DOWNLOAD_S), opener() as body:
                self.content, self.headers, error = await body.whole(most_bytes), body.headers, None
        except TimeoutError:
            error = VideoError("The video's server is too slow to answer.", 504)
        except VideoError as raised:
            error = raised
        finally:
            self.error, self.ended_at, self.earlier = error, time.monotonic(), None


class Cache:
    """When it is over its size, the files that were fetched first go first, as suits a live channel."""

    def __init__(
        self, most_bytes: int, file_bytes: int, fresh_s: float, stale_s: float = 0, joinable_s: float = DOWNLOAD_S
    ) -> None:
        """A file is fetched again once it is `fresh_s` old. Until it is `stale_s` old, it serves while that is done.

        A download that has run for `joinable_s` may be stuck, so a new reader gets another.
        """
        self._most_bytes = most_bytes
        self._file_bytes = file_bytes
        self._fresh_s = fresh_s
        self._stale_s = max(stale_s, fresh_s)
        self._joinable_s = joinable_s
        self._downloads: dict[Hashable, Download] = {}

    @property
    def size(self) -> int:
        return sum(len(download.content) for download in self._downloads.values())

    def get(self, key: Hashable) -> Download | None:
        download = self._downloads.get(key)
        return download if download and self._is_good(download, self._fresh_s) else None

    def download(self, key: Hashable, opener: Opener) -> Download:
        """Finds a good one, or starts one."""
        if download := self.get(key):
            return download
        self._make_room()
        download, earlier = Download(opener, self._file_bytes), self._downloads.pop(key, None)
        download.earlier = earlier if earlier and earlier.ended_at else None
        self._downloads[key] = download
        return download

    async def close(self) -> None:
        await cancel(download.task for download in self._downloads.values())

    def _is_good(self, download: Download, for_s: float) -> bool:
        if download.ended_at is None:
            return time.monotonic() < download.began_at + self._joinable_s
        return download.error is None and time.monotonic() < download.ended_at + for_s

    def _make_room(self) -> None:
        self._downloads = {key: each for key, each in self._downloads.items() if self._is_good(each, self._stale_s)}
        excess = self.size + self._file_bytes - self._most_bytes
        while self._downloads and (excess > 0 or len(self._downloads) >= MAX_FILES):
            oldest = self._downloads.pop(next(iter(self._downloads)))
            excess -= len(oldest.content)


class Memo:
    """Works on manifests in a thread, where a long one holds up no video, and does the same work only once."""

    def __init__(self, most_bytes: int, scale: Callable[[], float] = lambda: 1) -> None:
        """`scale` gives the factor by which its bounds are raised at present."""
        self._most_bytes, self._scale, self._bytes = most_bytes, scale, 0
        self._jobs: dict[tuple[Hashable, int], asyncio.Task[Any]] = {}

    async def result(self, key: Hashable, size: int, work: Callable[[], Result]) -> Result:
        """`key` holds all that the work depends on. `size` is that of the manifest, and counts against the bound."""
        if (job := self._jobs.pop((key, size), None)) is None:
            job = start_in_thread(work)
            self._bytes += size
        self._jobs[key, size], scale = job, self._scale()
        while len(self._jobs) > scale * MAX_RESULTS or self._bytes > scale * self._most_bytes:
            del self._jobs[oldest := next(iter(self._jobs))]
            self._bytes -= oldest[1]
        return cast(Result, await outlasting(job))
