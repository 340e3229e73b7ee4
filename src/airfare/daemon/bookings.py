"""A gateway's bookings: the API's routes for them, their file, and the room that is kept for them.

Room is kept from the streams of the API from the moment of booking, so none is ever evicted for it. Households use it
until the meeting's viewers do.
"""

import asyncio
import logging
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec
from aiohttp import web
from msgspec import Struct

from airfare.daemon.files import replace_durably
from airfare.daemon.parameters import BadRequest, name_of, read_body
from airfare.daemon.rooms import most_booked_kbps, objection, rooms_for
from airfare.daemon.seats import Seats
from airfare.daemon.setbacks import address_of
from airfare.daemon.settings import Settings
from airfare.model.bookings import MAX_BOOKINGS, Attendance, Booking, Meeting, Seat
from airfare.radio.base import Radio
from airfare.radio.settings import LinuxSettings

log = logging.getLogger(__name__)

FILE = "bookings.json"
TIDY_S = 1.0


class _Saved(Struct, frozen=True):
    changes: int = 0  # Of two disks' copies, the one with more is the later.
    bookings: dict[str, Booking] = {}


class Bookings:
    """The methods that take a request raise BadRequest, and must not be cancelled."""

    def __init__(self, settings: Settings, radio: Radio) -> None:
        self._settings, self._radio = settings, radio
        self._paths = [each / FILE for each in settings.config.data_dirs]
        self._saved, self._damage = _load(self._paths)
        if self._damage:
            log.error("no booking holds, because %s", self._damage)
        self._pending: dict[str, Booking] = {}
        self._kept: list[Booking] = []  # for which the radio keeps room
        self._changing, self._seats = asyncio.Lock(), Seats()
        self._keep_room()

    def listed(self) -> dict[str, Booking]:
        if self._damage:
            raise BadRequest(self._damage, "bookings")
        return self._coming()

    def meeting_now(self) -> dict[str, Meeting]:
        return {name: each.meeting for name, each in self._coming().items() if each.meeting.since <= time.time()}

    def seated_by_senders(self) -> tuple[Meeting, ...]:
        return tuple(each for each in self.meeting_now().values() if not each.sources)

    def seat(self, attendance: Attendance, *, takes_newcomers: bool) -> Seat:
        """A seat gives nothing to a household that is behind no stated link, or while no gate shapes.

        One that has a seat keeps it through a gate's restart, since a stream might be refused.
        """
        is_wanted = takes_newcomers or self._seats.has(attendance.to)
        if not is_wanted or self.on_the_way_to(attendance.to) is None:
            return Seat()
        return self._seats.take(time.monotonic(), self.meeting_now(), attendance)

    def seated(self) -> dict[str, list[str]]:
        return self._seats.addresses(self.meeting_now())

    def on_the_way_to(self, to: str) -> str | None:
        way = self._settings.households.way_to(address) if (address := address_of(to)) else ()
        links = {f"link {link.name}" for link in way}
        return next((name for name, each in self._coming().items() if links & each.rooms_kbps.keys()), None)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TIDY_S)
            self._seats.forget_lapsed(time.monotonic())
            self._keep_room()

    async def book(self, request: web.Request) -> dict[str, Booking]:
        name, meeting, config = name_of(request), await read_body(request, Meeting), self._settings.config
        if not (config.gate and isinstance(config.radio, LinuxSettings)) or config.radio.observe_only:
            raise BadRequest("only a relay with a gate that shapes takes bookings", "bookings")
        if not (config.one_disk or config.second_data_dir or request.query.get("one_disk") in ("1", "true")):
            raise BadRequest("it would be saved on this relay's disk alone. Agree to that with --one-disk", "one_disk")
        if meeting.until <= time.time():
            raise BadRequest("that time has passed", "until")
        async with self._changing:
            households, pools = (
                self._settings.households,
                [half.prefix for each in config.pools for half in each.halves],
            )
            new = Booking(meeting, await asyncio.to_thread(rooms_for, meeting, households, pools))
            if name in self.listed() and self.listed()[name].meeting == meeting:
                return {name: self.listed()[name]}
            self._check(name, new)
            await self._save(self.listed() | {name: new})
            return {name: new}

    async def cancel(self, request: web.Request) -> dict[str, Booking]:
        """Returns the booking, or nothing if there was none."""
        async with self._changing:
            name, rest = name_of(request), self.listed()
            cancelled = {name: rest.pop(name)} if name in rest else {}
            if cancelled:
                await self._save(rest)
            return cancelled

    def _check(self, name: str, new: Booking) -> None:
        others = self.listed()
        if name in others:
            raise BadRequest("another booking has that name. Cancel it first", "name")
        if len(others) >= MAX_BOOKINGS:
            raise BadRequest(f"a relay keeps at most {MAX_BOOKINGS} bookings", "bookings")
        if clash := next((other for other, each in others.items() if each.meeting.overlaps(new.meeting)), None):
            raise BadRequest(f"the booking {clash} has some of the same addresses at the same time", "sources")
        if words := objection(new, others.values(), self._settings.households.tree, self._radio.stated_bases_kbps()):
            raise BadRequest(f"it does not fit, because {words}", "viewers")

    async def _save(self, bookings: dict[str, Booking]) -> None:
        """The room is kept while the disk works, so that no stream is admitted into it meanwhile."""
        saved, self._pending = _Saved(self._saved.changes + 1, bookings), bookings
        self._keep_room()
        try:
            for path in self._paths:
                await asyncio.to_thread(replace_durably, path, msgspec.json.encode(saved))
            self._saved = saved
        except OSError as error:
            raise BadRequest(f"the change could not be saved: {error.strerror}", "bookings") from error
        finally:
            self._pending = {}
            self._keep_room()

    def _coming(self) -> dict[str, Booking]:
        return {name: each for name, each in self._saved.bookings.items() if each.meeting.until > time.time()}

    def _keep_room(self) -> None:
        if (wanted := list((self._coming() | self._pending).values())) != self._kept:
            self._kept = wanted
            self._radio.keep_room(most_booked_kbps(wanted, time.time()))


def damage_in(data_dirs: Iterable[Path]) -> str:
    """Says why the bookings cannot be read, if they cannot."""
    return _load([each / FILE for each in data_dirs])[1]


def _load(paths: list[Path]) -> tuple[_Saved, str]:
    """Also returns why no copy can be read, if there is one. It is then left as it is."""
    copies, damage = [], ""
    for path in paths:
        try:
            copies.append(msgspec.json.decode(path.read_bytes(), type=_Saved))
        except (FileNotFoundError, NotADirectoryError):
            pass
        except (OSError, ValueError) as error:
            damage = f"{path} cannot be read ({error}). Restore or delete it, and restart the relay"
    return max(copies, key=lambda each: each.changes, default=_Saved()), "" if copies else damage
