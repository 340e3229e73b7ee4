"""Remembers a relay's neighbours through a restart, because its radio lists only those that are running.

A neighbour that is off has streams whose seats are still owed. So for `OWED_S` after a start, the relay counts each
saved neighbour as heard and its link as down, until the radio finds it. Starts then wait as beside any silent relay.
"""

from collections.abc import Callable
from typing import TypeAlias

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import MAX_PEERS, OWED_S, ROUND_TRIP_S
from airfare.protocol.disk import Disk
from airfare.protocol.ports import Link, Survey

KEY = "neighbours"

Neighbour: TypeAlias = tuple[str, int, bool]
"""A name, a channel, and whether that is the channel of a link to it."""

_decode = msgpack.Decoder(frozenset[Neighbour]).decode


class FormerNeighbours:
    def __init__(self, clock: Clock, disk: Disk, on_lapse: Callable[[], None]) -> None:
        """`on_lapse` is called when `added_to` has stopped adding any."""
        try:
            self._saved = _decode(disk.image.get(KEY, b"\x90"))
        except DecodeError as error:
            raise ValueError(f"the neighbours are damaged: {error}") from None
        self._missing, self._present = self._saved, frozenset[Neighbour]()
        self._disk, self._on_lapse = disk, on_lapse
        self._adding, self._pruning = Alarm(clock, self._add), Alarm(clock, self._prune)
        if self._missing:
            Alarm(clock, self._lapse).within(OWED_S)

    def added_to(self, survey: Survey) -> Survey:
        if not self._missing:
            return survey
        found = {name for name, _ in survey.hears}
        self._missing = frozenset(each for each in self._missing if each[0] not in found)
        links = {name: Link(channel, 0) for name, channel, is_linked in sorted(self._missing) if is_linked}
        hears = survey.hears | {(name, channel) for name, channel, _ in self._missing}
        return replace(survey, links=links | survey.links, hears=hears)

    def save(self, survey: Survey) -> None:
        """A new neighbour is saved soon. One that has gone is kept for as long as its seats may be owed."""
        links = {(name, link.channel) for name, link in survey.links.items()}
        heard = (each for each in survey.hears if each[0] not in survey.faint)
        self._present = frozenset((name, channel, (name, channel) in links) for name, channel in heard)
        if self._present - self._saved:
            self._adding.within(ROUND_TRIP_S)
        if self._saved - self._present:
            self._pruning.within(OWED_S)

    def _lapse(self) -> None:
        if self._missing:
            self._missing = frozenset()
            self._on_lapse()

    def _add(self) -> None:
        self._write(self._saved | self._present)

    def _prune(self) -> None:
        self._write(self._present)

    def _write(self, neighbours: frozenset[Neighbour]) -> None:
        if neighbours != self._saved:
            self._saved = neighbours
            self._disk.put(KEY, sorted(neighbours)[:MAX_PEERS])
