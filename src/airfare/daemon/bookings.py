"""A gateway's bookings and their seats: how each change is checked and saved, one at a time.

Room is kept from the streams of the API from the moment of booking (`keeping.py`), so none is ever evicted for it.
Households use it until the meeting's viewers do.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress

from airfare.daemon.keeping import RoomKeeper
from airfare.daemon.old_bookings import Moved, read_old_bookings, retire_old_bookings
from airfare.daemon.parameters import BadRequest
from airfare.daemon.records import INCOMPLETE
from airfare.daemon.seats import Holder, Seats
from airfare.daemon.setbacks import address_of
from airfare.daemon.settings import Settings
from airfare.daemon.shell import Shell
from airfare.daemon.store import set_aside_in
from airfare.gate.settings import OTHERS
from airfare.model.bookings import MAX_BOOKINGS, Attendance, Booking, Meeting, Seat
from airfare.protocol.constants import DISK_RETRY_S, REQUEST_S
from airfare.radio.base import Radio
from airfare.radio.settings import LinuxSettings
from airfare.tasks import running_tasks

log = logging.getLogger(__name__)

BOOKED, SEATED, MOVED = "booked/", "seated/", "moved file"  # keys in the store
MAX_SAVED = 2 * MAX_BOOKINGS  # One that seems to have ended stays until there are more, as the clock may be wrong.
TIDY_S = 1.0
GATE_RESTART_S = 10.0  # for which seats are renewed while no gate shapes, since a stream might be refused
SEAT_SAVE_S = 2.0  # for which a new seat waits for the disk
UNSURE = "the change could not be saved yet. It will take effect once the disk works, unless the relay restarts first"


class Bookings:
    """`listed`, `book` and `cancel` raise BadRequest. With the status 400 nothing has changed."""

    def __init__(self, settings: Settings, radio: Radio, shell: Shell) -> None:
        self._settings, self._radio, self._shell, self._records = settings, radio, shell, shell.records
        self._saved = self._records.take(BOOKED, Booking)
        self._unsaved: dict[str, Booking | None] = {}  # the change that is being written
        self._changing, self._seats = asyncio.Lock(), Seats(self._record_seat)
        self._has_old_file = False
        self._damage = self._move_old_bookings() or self._check_for_losses()
        if self._damage and settings.config.gate:
            log.error("bookings can be neither listed nor changed, because %s", self._damage)
        self._shaped_at = time.monotonic()
        for holder in self._records.take(SEATED, Holder).values():
            self._seats.keep(time.monotonic(), holder)
        self._rooms = RoomKeeper(radio, shell, self._saved, self._coming())

    def listed(self) -> dict[str, Booking]:
        if self._damage:
            raise BadRequest(self._damage, "bookings")
        if self._shell.store_is_in_doubt:
            raise BadRequest("one disk is a restored copy, and the other cannot be read", "bookings", 503)
        return self._coming()

    def meeting_now(self) -> dict[str, Meeting]:
        now, saved = time.time(), {} if self._shell.store_is_in_doubt else self._saved
        return {name: each.meeting for name, each in saved.items() if each.meeting.since <= now < each.meeting.until}

    def seated_by_senders(self) -> tuple[Meeting, ...]:
        return tuple(each for each in self.meeting_now().values() if not each.sources)

    def seated(self, meetings: Mapping[str, Meeting]) -> dict[str, list[str]]:
        return self._seats.addresses(meetings)

    def on_the_way_to(self, to: str) -> str | None:
        way = self._settings.households.way_to(address) if (address := address_of(to)) else ()
        links = {f"link {link.name}" for link in way}
        return next(
            (name for name, each in self._coming().items() if not each.rooms_kbps.keys().isdisjoint(links)), None
        )

    async def run(self) -> None:
        async with running_tasks(self._keep_saving()):
            while True:
                await asyncio.sleep(TIDY_S)
                self._note_gate()
                self._seats.forget_lapsed(time.monotonic())
                await self._tidy_rooms()

    async def seat(self, attendance: Attendance) -> Seat:
        """A seat gives nothing to a household that is behind no stated link, or while no gate shapes.

        A new seat is saved, so that a restart gives it to nobody else. But a disk that fails turns no viewer away.
        """
        household, is_shaping = self._household_at(attendance.to), self._note_gate()
        if household is None or self.on_the_way_to(attendance.to) is None:
            return Seat()
        is_renewal = self._seats.has(household)
        if not (is_shaping or (is_renewal and time.monotonic() < self._shaped_at + GATE_RESTART_S)):
            return Seat()
        seat = self._seats.take(time.monotonic(), self.meeting_now(), attendance, household)
        if seat.booking and not (is_renewal or self._shell.disk_trouble):
            with suppress(TimeoutError):
                await asyncio.wait_for(self._records.save(), SEAT_SAVE_S)
        return seat

    async def book(self, name: str, meeting: Meeting, *, one_disk: bool) -> dict[str, Booking]:
        """A repeat is judged and saved again, since the tree may have changed, and only one disk may have it."""
        config = self._settings.config
        if not (config.gate and isinstance(config.radio, LinuxSettings)) or config.radio.observe_only:
            raise BadRequest("only a relay with a gate that shapes takes bookings", "bookings")
        if not (config.one_disk or config.second_data_dir or one_disk):
            raise BadRequest("it would be saved on this relay's disk alone. Agree to that with --one-disk", "one_disk")
        if meeting.until <= time.time():
            raise BadRequest("that time has passed", "until")
        async with self._one_change():
            coming = self._coming()
            if name in coming and coming[name].meeting != meeting:
                raise BadRequest("another booking has that name. Cancel it first", "name")
            if name not in coming and len(coming) >= MAX_BOOKINGS:
                raise BadRequest(f"a relay keeps at most {MAX_BOOKINGS} bookings", "bookings")
            pools = [half.prefix for each in (*config.pools, *OTHERS.households) for half in each.halves]
            new = await self._rooms.admit(name, meeting, coming, self._settings.households, pools)
            ended = sorted(self._saved.keys() - {name, *coming}, key=lambda each: self._saved[each].meeting.until)
            surplus = max(len({name, *self._saved}) - MAX_SAVED, 0)
            await self._save({name: new} | dict.fromkeys(ended[:surplus]))
            return {name: new}

    async def cancel(self, name: str) -> dict[str, Booking]:
        """Returns the booking, or nothing if there was none. It is saved either way, as an earlier try may not be."""
        async with self._one_change():
            cancelled = {name: self._saved[name]} if name in self._saved else {}
            await self._save({name: None})
            return cancelled

    @asynccontextmanager
    async def _one_change(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(REQUEST_S), self._changing:
                self.listed()
                if self._unsaved and not await self._finish_change():
                    raise BadRequest(
                        "an earlier change could not be saved yet, and this one must wait", "bookings", 503
                    )
                if trouble := self._shell.disk_trouble:
                    raise BadRequest(f"the change could not be saved, since {trouble}. Nothing has changed", "bookings")
                yield
        except TimeoutError as error:
            words = UNSURE if self._unsaved else "the relay is busy, or does not know all of its streams yet. Ask again"
            raise BadRequest(words, "bookings", 503) from error

    async def _save(self, change: dict[str, Booking | None]) -> None:
        self._unsaved = change
        for name, booking in change.items():
            self._records.put(BOOKED + name, booking)
        if not await self._finish_change():
            raise BadRequest(UNSURE, "bookings", 503)
        await self._rooms.follow(self._saved, self._coming())

    async def _finish_change(self) -> bool:
        change = self._unsaved
        if not await self._records.save():
            return False
        if change is self._unsaved:
            self._unsaved = {}
            self._apply(change)
            for name in change.keys() - self._saved.keys():
                self._rooms.forget(name)
        return True

    def _apply(self, change: Mapping[str, Booking | None]) -> None:
        for name, booking in change.items():
            old = self._saved.pop(name, None)
            if booking:
                self._saved[name] = booking
            if not (old and booking and old.meeting == booking.meeting):
                self._seats.forget_booking(name)

    async def _keep_saving(self) -> None:
        while not await self._finish_change():
            await asyncio.sleep(DISK_RETRY_S)
        if self._has_old_file:
            await asyncio.to_thread(retire_old_bookings, self._settings.config.data_dirs)
        while True:
            await asyncio.sleep(DISK_RETRY_S)
            await self._finish_change()

    async def _tidy_rooms(self) -> None:
        """The room of a change that is in doubt stays as it is."""
        with suppress(TimeoutError):
            async with self._changing, asyncio.timeout(REQUEST_S / 2):
                if not self._unsaved:
                    await self._rooms.follow(self._saved, self._coming())
                    await self._rooms.reclaim(self._coming(), self._settings.households)

    def _coming(self) -> dict[str, Booking]:
        now = time.time()
        return {name: each for name, each in self._saved.items() if each.meeting.until > now}

    def _move_old_bookings(self) -> str:
        """Returns why they cannot be read, if they cannot."""
        moved = self._records.take(MOVED, Moved).get("", Moved())
        try:
            file = read_old_bookings(self._settings.config.data_dirs)
            news = moved.news_in(file) if file else {}
        except ValueError as error:
            return str(error)
        self._has_old_file = file is not None
        for name, booking in news.items():
            self._records.put(BOOKED + name, booking)
        self._apply(news)
        if file and file.changes > moved.changes:
            self._records.put(MOVED, Moved(file.changes, frozenset(file.bookings)))
        return ""

    def _check_for_losses(self) -> str:
        """Returns a message if a damaged store may have had more bookings, until the operator has removed that."""
        if not self._records.take(INCOMPLETE, bool):
            return ""
        if files := [path for folder in self._settings.config.data_dirs for path in set_aside_in(folder)]:
            kept = ", ".join(sorted(self._coming())) or "none"
            advice = f"Move {' and '.join(map(str, files))} away, restart the relay, and book the others again"
            return f"the store was damaged, and some bookings may be lost. Those that are kept: {kept}. {advice}"
        if self._shell.disk_trouble:  # The damaged files have yet to be set aside.
            return "the store is damaged, and some bookings may be lost"
        self._records.put(INCOMPLETE, None)
        return ""

    def _household_at(self, to: str) -> str | None:
        """Returns its first prefix. It finds households as the gate does."""
        if (address := address_of(to)) is None:
            return None
        pools = self._settings.config.gate or OTHERS
        found = self._settings.households.at(address) or pools.household_at(address) or OTHERS.household_at(address)
        return found.prefixes[0] if found else None

    def _note_gate(self) -> bool:
        """Returns whether a gate shapes."""
        gate = self._shell.gate.status
        if is_shaping := gate is not None and gate.running and not (gate.report.trouble or gate.report.observes):
            self._shaped_at = time.monotonic()
        return is_shaping

    def _record_seat(self, holder: Holder, is_seated: bool) -> None:
        self._records.put(f"{SEATED}{holder.household} {holder.booking}", holder if is_seated else None)
