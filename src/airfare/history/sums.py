"""The figures of one link or household over some time, as sums that can be added to another time's.

They are packed in blocks of 64 subjects, since a row for each would take five times the room. A block holds each
figure as a mean over the block's time, in 16 bits, which keeps three digits. It is compressed column by column.
"""

import struct
import zlib
from array import array
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from enum import IntEnum
from operator import add
from typing import NamedTuple

from airfare.model.history import Period, Use

BLOCK = 64
LARGEST = 65_504.0  # in 16 bits


class Figure(IntEnum):
    """The places of one direction's sums. Each is a sum over time, so a rate in Mbps adds up to megabits."""

    MBIT = 0
    LIMITED_S = 1  # for which it had a limit
    LIMIT_MBIT = 2
    CONGESTED_S = 3
    CONGESTED_MBIT = 4  # the limit, over that time
    AT_PLAN_S = 5
    HOUSEHOLD_S = 6
    GAIN_MBIT = 7


DOWN, UP = WAYS = 0, len(Figure)  # where each direction's sums begin
ANSWERS, LOSSES, TRIPS_S = range(2 * len(Figure), 2 * len(Figure) + 3)
VIEWERS_S, DOWNLOADS_S, CALLS_S = ACTIVITIES = range(TRIPS_S + 1, TRIPS_S + 4)  # of the households directly on a link
WIDTH = ACTIVITIES.stop

_MEANS = struct.Struct(f"<{BLOCK * WIDTH}e")
_COLUMN = struct.Struct(f"<{BLOCK}e")
_ROW = struct.Struct("<" + f"{2 * BLOCK - 2}x".join("e" * WIDTH))  # one value from each column
_CAUSES = struct.Struct(f"<{BLOCK * len(WAYS)}I")
_CAUSES_ROW = struct.Struct("<" + f"{4 * BLOCK - 4}x".join("I" * len(WAYS)))


class Subject(NamedTuple):
    kind: str
    key: str


class Sums:
    __slots__ = "causes", "figures", "name"

    def __init__(self, name: str) -> None:
        self.name = name
        self.figures = array("d", bytes(8 * WIDTH))
        self.causes: dict[tuple[int, str], float] = {}  # seconds, by direction and by the link that held it back


class Block:
    """The sums of the subjects whose numbers share a block, over one period. A cause is a link's number."""

    def __init__(self) -> None:
        self.figures = array("d", bytes(8 * WIDTH * BLOCK))  # column by column
        self.causes: dict[int, Counter[int]] = {}  # by place in the packed causes

    def put(self, place: int, figures: "array[float]", causes: Mapping[tuple[int, int], float]) -> None:
        self.figures[place::BLOCK] = figures
        for (way, link), seconds in causes.items():
            self.causes.setdefault(_cause_place(way, place), Counter())[link] += seconds  # type: ignore[assignment]

    def add(self, other: "Block") -> None:
        self.figures = array("d", map(add, self.figures, other.figures))
        for place, causes in other.causes.items():
            self.causes.setdefault(place, Counter()).update(causes)

    def pack(self, seconds: float) -> bytes:
        means = [min(each / seconds, LARGEST) if each else 0 for each in self.figures]
        causes = [0] * (BLOCK * len(WAYS))
        for place, seconds_by_link in self.causes.items():
            causes[place] = max(seconds_by_link, key=seconds_by_link.__getitem__)
        return zlib.compress(_MEANS.pack(*means) + _CAUSES.pack(*causes))


class Packed:
    """A block as it is stored. Raises zlib.error if it is damaged."""

    def __init__(self, data: bytes, seconds: float) -> None:
        self._data, self._seconds = zlib.decompress(data), seconds

    def column(self, figure: int) -> Iterator[float]:
        return map(self._seconds.__mul__, _COLUMN.unpack_from(self._data, figure * _COLUMN.size))

    def row(self, place: int) -> tuple[list[float], dict[tuple[int, int], float]]:
        """Returns a subject's sums and causes. Only its chief cause is stored, so that is blamed for all the time."""
        figures = list(map(self._seconds.__mul__, _ROW.unpack_from(self._data, 2 * place)))
        links = zip(WAYS, _CAUSES_ROW.unpack_from(self._data, _MEANS.size + 4 * place), strict=True)
        return figures, {(way, link): figures[way + Figure.CONGESTED_S] for way, link in links if link}

    def unpack(self) -> Block:
        block = Block()
        for place in range(BLOCK):
            figures, causes = self.row(place)
            block.put(place, array("d", figures), causes)
        return block


def period_of(
    at: int,
    seconds: float,
    figures: Sequence[float],
    causes: Mapping[tuple[int, int], float],
    name_of: Callable[[int], str | None],
) -> Period:
    def use(way: int) -> Use:
        mbit, limited_s, limit_mbit, congested_s, congested_mbit, at_plan_s, household_s, gain_mbit = figures[
            way : way + len(Figure)
        ]
        links = {link: held_s for (its_way, link), held_s in causes.items() if its_way == way}
        return Use(
            kbps=_ratio(1000 * mbit, seconds) or 0,
            limit_kbps=_ratio(1000 * limit_mbit, limited_s),
            congested_s=round(congested_s, 1),
            congested_kbps=_ratio(1000 * congested_mbit, congested_s),
            limited_by=name_of(max(links, key=links.__getitem__)) if links else None,
            at_plan_s=round(at_plan_s, 1),
            households=_ratio(household_s, congested_s) or 0,
            gain_kbps=_ratio(1000 * gain_mbit, seconds) or 0,
        )

    answers, losses = figures[ANSWERS], figures[LOSSES]
    trip_ms, loss = _ratio(1000 * figures[TRIPS_S], answers), _ratio(losses, answers + losses)
    return Period(at, round(seconds, 1), use(DOWN), use(UP), trip_ms, loss)


def _cause_place(way: int, place: int) -> int:
    return WAYS.index(way) * BLOCK + place


def _ratio(total: float, over: float) -> float | None:
    return float(f"{total / over:.3g}") if over else None
