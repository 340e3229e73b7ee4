"""Keeps room from the streams for bookings, and never takes room that an admitted stream has.

The streams are counted, and the relay is given the room, in one turn of the event loop. So each start is either counted
against a booking, or judged with its room in place.

A booking gives its room up when it ends, and is then *released*. If the clock is set back, or the store is restored, it
may be coming again. It then gets its room back only once the streams leave that free.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import cache

from airfare.daemon.parameters import BadRequest
from airfare.daemon.rooms import free_kbps, most_booked_kbps, objection, rates_kbps, rooms_for, streams_kbps
from airfare.daemon.setbacks import address_of
from airfare.daemon.shell import Shell
from airfare.model.bookings import Booking, Meeting
from airfare.model.households import Households
from airfare.protocol.constants import MAX_LOAD
from airfare.radio.base import Radio

log = logging.getLogger(__name__)

RELEASED = "released/"  # in the store
READY_POLL_S = 0.1
RECLAIM_S = 30.0  # between tries for room that streams have taken


class RoomKeeper:
    """Its methods take the bookings that have not ended, and must be called one at a time."""

    def __init__(self, radio: Radio, shell: Shell, saved: Iterable[str], coming: Mapping[str, Booking]) -> None:
        self._radio, self._shell, self._records = radio, shell, shell.records
        self._released = set(self._records.take(RELEASED, bool))
        self._release(name for name in saved if name not in coming or self._records.may_be_old)
        self._reclaim_at = time.monotonic()
        self._kept = self._holding(coming)
        radio.keep_room(most_booked_kbps(self._kept.values(), time.time()))

    async def admit(
        self, name: str, meeting: Meeting, coming: Mapping[str, Booking], households: Households, pools: Sequence[str]
    ) -> Booking:
        """Judges a booking, and keeps its room. Raises BadRequest if it is refused."""
        others, holding = [each for other, each in coming.items() if other != name], self._holding(coming)
        held_kbps = holding[name].rooms_kbps if name in holding else {}

        def prepare() -> tuple[Booking, dict[str, Booking], dict[str, float], dict[str, float]]:
            for other, each in coming.items():
                if other != name and each.meeting.overlaps(meeting):
                    raise BadRequest(f"the booking {other} has some of the same addresses at the same time", "sources")
            new = Booking(meeting, rooms_for(meeting, households, pools))
            growth_kbps = {air: kbps for air, kbps in new.rooms_kbps.items() if kbps > held_kbps.get(air, 0)}
            kept = holding | {name: Booking(meeting, held_kbps | growth_kbps)}  # A restart may find the old or the new.
            return new, kept, most_booked_kbps(kept.values(), time.time()), free_kbps(meeting, others, households.tree)

        new, kept, rooms_kbps, unbooked_kbps = await asyncio.to_thread(prepare)
        taken_kbps, astray_kbps = await self._streams_kbps(households)
        most_kbps = {air: taken_kbps.get(air, 0) + astray_kbps for air in new.rooms_kbps}
        for air, kbps in held_kbps.items():
            if new.rooms_kbps.get(air, 0) <= kbps:  # Streams may rightly have filled all but the room that it has.
                taken_kbps[air] = most_kbps[air] = 0
        if words := objection(new, unbooked_kbps, taken_kbps):
            raise BadRequest(f"it does not fit, because {words}", "viewers")
        if objection(new, unbooked_kbps, most_kbps):
            raise BadRequest("streams that have no path at present may need its room. Ask again later", "bookings", 503)
        self._keep(kept, rooms_kbps)
        self.forget(name)
        return new

    def forget(self, name: str) -> None:
        """For a booking that has its room again, or is no longer saved."""
        if name in self._released:
            self._released.remove(name)
            self._records.put(RELEASED + name, None)

    async def follow(self, saved: Mapping[str, Booking], coming: Mapping[str, Booking]) -> None:
        """Lets go of the room of bookings that have ended or gone."""
        self._release(saved.keys() - coming.keys())
        if (holding := self._holding(coming)) != self._kept:
            self._keep(holding, await asyncio.to_thread(most_booked_kbps, holding.values(), time.time()))

    async def reclaim(self, coming: Mapping[str, Booking], households: Households) -> None:
        """Gives released bookings that are coming again their room, if it is free."""
        names = coming.keys() & self._released
        if not (names and self._shell.relay.knows_all_streams) or time.monotonic() < self._reclaim_at:
            return
        rates = await asyncio.to_thread(rates_kbps, households.tree)
        for name in sorted(names, key=lambda each: -coming[each].meeting.since):
            kept = self._holding(coming) | {name: coming[name]}
            rooms_kbps = await asyncio.to_thread(most_booked_kbps, kept.values(), time.time())
            taken_kbps, astray_kbps = await self._streams_kbps(households)
            airs = coming[name].rooms_kbps.keys() & rates.keys()
            left_kbps = {air: MAX_LOAD * max(rates[air] - rooms_kbps.get(air, 0), 0) for air in airs}
            if all(taken_kbps.get(air, 0) + astray_kbps <= kbps for air, kbps in left_kbps.items()):
                self._keep(kept, rooms_kbps)
                self.forget(name)
            else:
                log.warning("streams have the room of the booking %s, which had ended or is from a backup", name)
                self._reclaim_at = time.monotonic() + RECLAIM_S

    def _holding(self, coming: Mapping[str, Booking]) -> dict[str, Booking]:
        return {name: each for name, each in coming.items() if name not in self._released}

    def _release(self, names: Iterable[str]) -> None:
        for name in set(names) - self._released:
            self._released.add(name)
            self._records.put(RELEASED + name, True)

    def _keep(self, bookings: dict[str, Booking], rooms_kbps: Mapping[str, float]) -> None:
        self._kept = bookings
        self._radio.keep_room(rooms_kbps)

    async def _streams_kbps(self, households: Households) -> tuple[dict[str, float], float]:
        """What the admitted streams take of each link and channel, at the very moment at which this returns.

        It also gives the sum of those that have neither a way on nor a stated link, and so may come back on any.
        """

        @cache
        def last_link_to(to: str) -> str | None:
            way = households.way_to(address) if (address := address_of(to)) else households.tree.way(to)
            return way[-1].name if way else None

        relay, slices, tree = self._shell.relay, self._shell.slices, households.tree
        by_tail = dict(await slices.map(lambda link: (link.tail, link.name), tree.links.values()))
        while True:
            if relay.knows_all_streams:
                await slices.map(last_link_to, {each.to for each in relay.admitted_bases()})  # to fill the cache
            if relay.knows_all_streams:
                break
            await asyncio.sleep(READY_POLL_S)
        bases_kbps, astray_kbps = defaultdict[str, float](float), 0.0
        for base in relay.admitted_bases():
            if link := by_tail.get(base.next_hop or "") or last_link_to(base.to):
                bases_kbps[link] += base.kbps
            elif base.next_hop is None:
                astray_kbps += base.kbps
        return streams_kbps(tree, bases_kbps), astray_kbps
