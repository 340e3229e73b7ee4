"""Answers questions from the history's file, without delaying the event loop that it runs in.

A thread fetches the rows, and they are unpacked a few in each turn of the loop.
"""

import asyncio
import logging
import sqlite3
import time
import zlib
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Collection, Container, Sequence
from contextlib import asynccontextmanager, closing
from dataclasses import dataclass, field
from operator import add
from pathlib import Path
from typing import Any, NamedTuple

from airfare.history.settings import DAY, HOUR, SPANS, HistorySettings
from airfare.history.sums import ACTIVITIES, BLOCK, WAYS, WIDTH, Figure, Packed, Subject, period_of
from airfare.history.writer import check_format
from airfare.model.history import Activities, BusiestHour, Kind, Period, Series, Sufferer, Worst

log = logging.getLogger(__name__)

MOST_PERIODS = 1500  # in a series, which is a day by the minute
MOST_HOURS = 8 * 24  # from which the worst are added up. A longer time is added up from its days
TURN_ROWS = 32  # about 2 ms
LEAST_CONGESTED_S = 10  # Any link is full for a moment when a transfer begins.
LEAST_HOUR_S = 600  # that must have been recorded for an hour to be the busiest
SUFFERING = {Kind.LINK: Figure.HOUSEHOLD_S, Kind.HOUSEHOLD: Figure.CONGESTED_S}
NO_BLOCK = -1
ONE_BLOCK = """
    SELECT start, seconds, data FROM periods LEFT JOIN blocks ON period = id AND number = ?
    WHERE span = ? AND start > ? - span AND start < ? ORDER BY start
"""


class NoHistory(Exception):
    """The message says why there is no answer."""


class _Row(NamedTuple):
    start: int
    seconds: float
    data: bytes | None  # None if no subject of the block had anything to record


class _Named(NamedTuple):
    kind: Kind
    key: str
    name: str


class Listed(NamedTuple):
    """A household as it is listed today."""

    name: str
    prefixes: Collection[str]
    everyones: Container[str]  # the prefixes of all that are listed

    def was(self, recorded: _Named) -> bool:
        has_moved = recorded.name == self.name and recorded.key not in self.everyones
        return recorded.kind == Kind.HOUSEHOLD and (recorded.key in self.prefixes or has_moved)


@dataclass
class _Total:
    figures: list[float] = field(default_factory=lambda: [0.0] * WIDTH)
    causes: Counter[tuple[int, int]] = field(default_factory=Counter)
    worst: tuple[float, int] = 0, 0  # how much it suffered in one period, and when that began


class Reader:
    """Its methods raise NoHistory."""

    def __init__(self) -> None:
        self._one_at_a_time = asyncio.Lock()

    async def series(
        self, path: Path, subject: Subject, span_s: int, since: float, until: float, listed: Listed | None = None
    ) -> Series:
        """A `listed` household may have been recorded under any of its prefixes. If under none, it has been idle.

        A period is left out if its name then had traffic at an address that has gone, since that may be a namesake's.
        """
        async with self._reading(path) as file:
            subjects = await file.subjects()
            numbers = [n for n, each in subjects.items() if each[:2] == subject or (listed and listed.was(each))]
            if not (numbers or listed):
                raise NoHistory(f"the history has no {subject.kind} {subject.key}")
            records: list[dict[int, Period]] = []
            for block, place in (divmod(number, BLOCK) for number in numbers or [NO_BLOCK * BLOCK]):
                records.append({})
                async for start, seconds, packed in file.blocks(block, span_s, since, until):
                    figures, causes = packed.row(place) if packed else ([0.0] * WIDTH, {})
                    records[-1][start] = period_of(start, seconds, figures, causes, file.name_of)
            is_own = [not listed or subjects[number].key in listed.prefixes for number in numbers] or [True]
            periods = []
            for start in (start for start in records[0] if all(start in each for each in records)):
                found = [each[start] for each in records]
                if not any(_traffic_kbps(each) for each, own in zip(found, is_own, strict=True) if not own):
                    periods.append(max(found, key=_traffic_kbps))
            return Series(listed.name if listed else subjects[numbers[0]].name, span_s, periods)

    async def worst(self, path: Path, since: float, until: float, count: int) -> Worst:
        span_s = HOUR if until - since <= MOST_HOURS * HOUR else DAY
        async with self._reading(path) as file:
            subjects = await file.subjects()
            suffering = await _suffering(file, subjects, span_s, since, until)
            worst_first = sorted(suffering, key=suffering.__getitem__, reverse=True)
            ranked = {kind: [each for each in worst_first if subjects[each].kind == kind][:count] for kind in Kind}
            totals = await _totals(file, {each: kind for kind in Kind for each in ranked[kind]}, span_s, since, until)
            rows = await file.fetch(ONE_BLOCK, NO_BLOCK, span_s, since, until)
            first, seconds = rows[0][0] if rows else 0, sum(row[1] for row in rows)

            def sufferer(number: int) -> Sufferer:
                total = period_of(first, seconds, totals[number].figures, totals[number].causes, file.name_of)
                return Sufferer(subjects[number].key, subjects[number].name, total, totals[number].worst[1])

            return Worst(span_s, seconds, *(list(map(sufferer, ranked[kind])) for kind in Kind))

    async def busiest_hour(self, path: Path, since: float, until: float) -> BusiestHour:
        async with self._reading(path) as file:
            subjects = await file.subjects()
            links = _by_block([number for number, each in subjects.items() if each.kind == Kind.LINK])
            busy: dict[int, float] = defaultdict(float)
            for block in links:
                async for start, seconds, packed in file.blocks(block, HOUR, since, until):
                    if packed and seconds >= LEAST_HOUR_S:
                        busy[start] += sum(sum(packed.column(each)) for each in ACTIVITIES) / seconds
            if not busy:
                raise NoHistory(f"no hour has {LEAST_HOUR_S // 60} minutes of history in that time")
            at, demands = max(busy, key=busy.__getitem__), {}
            for block, numbers in links.items():
                async for _, seconds, packed in file.blocks(block, HOUR, at, at + HOUR):
                    rows = {number: packed.row(number % BLOCK)[0] for number in numbers} if packed else {}
                    for number, figures in rows.items():
                        demands[subjects[number].key] = Activities(
                            *(round(figures[i] / seconds, 2) for i in ACTIVITIES)
                        )
            return BusiestHour(at, demands)

    @asynccontextmanager
    async def _reading(self, path: Path) -> AsyncIterator["_File"]:
        async with self._one_at_a_time:
            if not await asyncio.to_thread(path.exists):
                raise NoHistory("this relay has no history. A gate writes its first within a minute of its start")
            try:
                yield _File(path)
            except sqlite3.Error as error:
                raise NoHistory(f"the history cannot be read: {error}") from error


def finest_span_s(settings: HistorySettings, now: float, since: float, until: float) -> int:
    """The shortest periods that are kept for so long, and of which there are not too many."""
    fitting = (each for each in SPANS if until - since <= MOST_PERIODS * each and since >= now - settings.kept_s(each))
    return next(fitting, DAY)


class _File:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._subjects: dict[int, _Named] = {}

    def name_of(self, number: int) -> str | None:
        return self._subjects[number].name if number in self._subjects else None

    async def subjects(self) -> dict[int, _Named]:
        rows = await self.fetch("SELECT number, kind, key, name FROM subjects")
        self._subjects = {number: _Named(*rest) for number, *rest in rows}
        return self._subjects

    async def blocks(
        self, number: int, span_s: int, since: float, until: float
    ) -> AsyncIterator[tuple[int, float, Packed | None]]:
        """Leaves out the periods in which the block is damaged, as nothing is known of those."""
        for count, row in enumerate(map(_Row._make, await self.fetch(ONE_BLOCK, number, span_s, since, until)), 1):
            try:
                yield row.start, row.seconds, Packed(row.data, row.seconds) if row.data else None
            except zlib.error:
                log.warning("%s is damaged at %s, so some figures are left out", self._path, time.ctime(row.start))
            if count % TURN_ROWS == 0:
                await asyncio.sleep(0)

    async def fetch(self, query: str, *values: object) -> list[Any]:
        def fetch() -> list[Any]:
            with closing(sqlite3.connect(f"{self._path.absolute().as_uri()}?mode=ro", uri=True)) as db:
                check_format(db)
                return db.execute(query, values).fetchall()

        return await asyncio.to_thread(fetch)


async def _suffering(
    file: _File, subjects: dict[int, _Named], span_s: int, since: float, until: float
) -> dict[int, float]:
    """By subject, for those that were congested for long enough to count."""
    suffering: dict[int, float] = {}
    for block, numbers in _by_block([*subjects]).items():
        figures = {Figure.CONGESTED_S, *(SUFFERING[subjects[number].kind] for number in numbers)}
        sums = {way + figure: [0.0] * BLOCK for way in WAYS for figure in figures}
        async for _, _, packed in file.blocks(block, span_s, since, until):
            if packed is None:
                continue
            for column in sums:
                sums[column] = list(map(add, sums[column], packed.column(column)))
        for number in numbers:
            place, figure = number % BLOCK, SUFFERING[subjects[number].kind]
            congested_s = max(round(sums[way + Figure.CONGESTED_S][place], 1) for way in WAYS)
            if congested_s >= LEAST_CONGESTED_S and (total := sum(sums[way + figure][place] for way in WAYS)):
                suffering[number] = total
    return suffering


async def _totals(file: _File, kinds: dict[int, Kind], span_s: int, since: float, until: float) -> dict[int, _Total]:
    totals = {number: _Total() for number in kinds}
    for block, numbers in _by_block([*kinds]).items():
        async for start, _, packed in file.blocks(block, span_s, since, until):
            if packed is None:
                continue
            for number in numbers:
                total, (figures, causes) = totals[number], packed.row(number % BLOCK)
                total.figures = list(map(add, total.figures, figures))
                total.causes.update(causes)
                total.worst = max(total.worst, (sum(figures[way + SUFFERING[kinds[number]]] for way in WAYS), start))
    return totals


def _traffic_kbps(period: Period) -> float:
    return period.down.kbps + period.up.kbps


def _by_block(numbers: Sequence[int]) -> dict[int, list[int]]:
    blocks = defaultdict(list)
    for number in numbers:
        blocks[number // BLOCK].append(number)
    return blocks
