"""The API's routes for the history that this relay's gate has written."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from aiohttp import web
from msgspec.structs import replace

from airfare.daemon.complaints import Complaints, choice_words
from airfare.daemon.parameters import BadRequest, query_of
from airfare.daemon.settings import Settings
from airfare.history.reader import Listed, NoHistory, Reader, finest_span_s
from airfare.history.settings import DAY
from airfare.history.sums import Subject
from airfare.model.history import BusiestHour, Kind, Series, Worst

WORST_COUNT = 10
WEEK = 7 * DAY


class History:
    """Its methods raise BadRequest."""

    def __init__(self, settings: Settings, complaints: Complaints) -> None:
        self._settings, self._complaints, self._reader = settings, complaints, Reader()

    async def of_household(self, request: web.Request) -> Series:
        if len(found := await self._complaints.find(request.query.get("search", ""))) != 1:
            raise BadRequest(choice_words(found), "search")
        name, prefixes, everyones = found[0].name, found[0].prefixes, self._settings.households.by_prefix
        listed = Listed(name, prefixes, everyones) if prefixes[0] in everyones else None
        return await self._series(request, Subject(Kind.HOUSEHOLD, prefixes[0]), listed)

    async def of_link(self, request: web.Request) -> Series:
        return await self._series(request, Subject(Kind.LINK, request.query.get("link", "")))

    async def worst(self, request: web.Request) -> Worst:
        """A household has the name under which its prefix is listed now."""
        with self._file() as path:
            found = await self._reader.worst(path, *_times_of(request, WEEK), query_of(request, "count") or WORST_COUNT)
        listed = self._settings.households.by_prefix
        named = [replace(each, name=listed[each.key].name) if each.key in listed else each for each in found.households]
        return replace(found, households=named)

    async def busiest_hour(self, request: web.Request) -> BusiestHour:
        with self._file() as path:
            return await self._reader.busiest_hour(path, *_times_of(request, WEEK))

    async def _series(self, request: web.Request, subject: Subject, listed: Listed | None = None) -> Series:
        since, until = _times_of(request, DAY)
        span_s = finest_span_s(self._settings.config.history, time.time(), since, until)
        with self._file() as path:
            return await self._reader.series(path, subject, span_s, since, until, listed)

    @contextmanager
    def _file(self) -> Iterator[Path]:
        config = self._settings.config
        if not config.history.days:
            raise BadRequest("this relay keeps none, since `history.days` is 0", "history")
        try:
            yield config.history_file
        except NoHistory as error:
            raise BadRequest(str(error), "history") from error


def _times_of(request: web.Request, usual_s: float) -> tuple[float, float]:
    since, until = query_of(request, "since"), query_of(request, "until")
    until = time.time() if until is None else until
    since = until - usual_s if since is None else since
    if since >= until:
        raise BadRequest("it must be before `until`, which is now by default", "since")
    return since, until
