"""All the streams that an origin has at its relay, and those that its earlier runs have left there."""

import asyncio
import logging
import math
import time
from contextlib import suppress

from airfare.client import Client, ClientError, Unreachable
from airfare.model.bookings import Attendance, Meeting
from airfare.model.ladder import Kbps, Ladder
from airfare.model.status import RelayStatus
from airfare.model.stream import QUIET_S, Borrowing, Match, Stream
from airfare_video.memory import Memory
from airfare_video.tasks import cancel
from airfare_video.viewers.booking import OWED_AIR_POLL_S, ROOM_MADE_S, Booking, OnChange, Place, Startup, Status, Terms
from airfare_video.viewers.interventions import SERIAL, Interventions, Names, Recipient, Viewing, asker_of
from airfare_video.viewers.unread import TURNED_AWAY_S, UnreadStreams

log = logging.getLogger(__name__)

CHECK_RELAY_EVERY_S, CHECK_RELAY_S = 2.0, 3.0
CHECK_FOR_STARTS_EVERY_S, LEAST_BETWEEN_CHECKS_S = 0.4, 0.1
"""A relay that shapes is checked as each start is made, and often until it is decided, since video flows meanwhile."""
SWEEP_AFTER_S = 0.0, 3.0, 10.0
"""The pauses before each search for strays. An earlier run's last starts are not listed until they are decided."""
SWEEP_EVERY_S = 60.0
"""After those. They begin again whenever the relay may have learned of more streams."""
SECOND_LOOK_S = 3.0
"""The longest pause after a search has found a stream that nobody follows."""
LEAST_BETWEEN_SEARCHES_S = 0.5
"""While viewers wait for the first listing that is whole."""


class Bookings:
    def __init__(self, client: Client, terms: Terms) -> None:
        self.terms = terms
        self.relay_trouble: str | None = None
        self.relay_refusal: str | None = None  # why it can take no new stream, although it answers
        self.relay_shapes = False
        """Whether the relay holds each stream's packets to its grant, as it did when it last answered."""
        self.meetings: tuple[Meeting, ...] = ()  # that are on, and booked by a title or a priority
        self._client = client
        self._running: dict[asyncio.Task[None], Booking] = {}
        self.memory = Memory(terms.origin)
        self._names = Names(terms.origin, self.memory.get(SERIAL, int) or 0)
        self._interventions = Interventions(self._names, self.memory)
        self._unread = UnreadStreams(self._names, self.memory)
        self._relay_knows_names = self._relay_lists_all = False
        self._last_looks: dict[str, asyncio.Task[None]] = {}
        self._may_list_more, self._check_is_due = asyncio.Event(), asyncio.Event()
        self._relay_was_up_at = -math.inf
        self._awaited_by_relay: object = None  # the streams and disks without which its listing is partial
        self._startup: Startup | None = None

    def __len__(self) -> int:
        return len(self._running)

    @property
    def oldest_asked_at(self) -> float:
        return min((booking.stream.asked_at for booking in self._running.values()), default=time.time())

    def may_start_early(self, booking: Booking) -> bool:
        """Only while the relay shows that it is there to decide. One that is down shapes nothing new."""
        is_up = booking.changed_at <= self._relay_was_up_at and time.monotonic() < self._relay_was_up_at + QUIET_S
        may_start = self.relay_shapes and is_up and booking.has_asked and not self.relay_trouble
        return may_start and self.limit_kbps(booking.recipient, booking) == math.inf

    async def check_relay(self) -> None:
        before, relay, asked_at = self.relay_trouble, f"The relay at {self._client.url}", time.monotonic()
        failure: ClientError | None = None
        try:
            async with asyncio.timeout(CHECK_RELAY_S):  # `wait_for` can lose a cancellation.
                status = await self._client.status()
        except TimeoutError:
            self.relay_trouble = f"{relay} does not answer."
            failure = Unreachable("the relay does not answer")
        except ClientError as error:
            self.relay_trouble, failure = f"{relay} cannot be used: {error}.", error
        else:
            held = [booking for booking in self._starting() if not self.may_start_early(booking)]
            self.relay_trouble = None if status.ready or status.replicas else f"{relay} is still catching up."
            self.relay_refusal = f"{relay} can take no stream: {status.trouble}." if _takes_no_stream(status) else None
            self.relay_shapes, self._relay_was_up_at = status.shapes, asked_at
            self.meetings = status.meetings
            self._relay_knows_names = status.disks_read is None and (status.ready or bool(status.in_doubt))
            self._relay_lists_all = status.ready and not status.missing_voters and status.disks_read is None
            self._unread.note_doubts(status.in_doubt)
            awaited = status.ready, status.in_doubt, status.missing_voters, status.unread, status.disks_read
            if self._awaited_by_relay not in (None, awaited):
                self._may_list_more.set()
            self._awaited_by_relay = awaited
            for booking in filter(self.may_start_early, held):
                booking.on_change()
        if failure:
            self._relay_knows_names = self._relay_lists_all = False
        if self._startup:
            self._startup.relay_error = failure
        if self.relay_trouble and self.relay_trouble != before:
            log.warning("%s Nobody can start watching until that is mended.", self.relay_trouble)
        elif before and not self.relay_trouble:
            log.info("%s is ready.", relay)
            self._may_list_more.set()

    def limit_kbps(self, recipient: Recipient, booking: Booking | None) -> Kbps:
        """An operator's cap on a household, however it is served. It is 0 while the cap cannot be known."""
        limit = self._interventions[recipient].limit
        if self._unread.may_hide_a_cap(recipient, booking.name if booking else "", limit.rank):
            return 0
        return limit.kbps or math.inf

    def is_unrestricted(self, recipient: Recipient, booking: Booking | None) -> bool:
        """Whether a household is known to have no cap and no stop. Only then may it have a seat, or use a village."""
        return not (
            time.monotonic() < self._interventions.stopped_at(recipient) + TURNED_AWAY_S
            or self._unread.may_hide_a_stop(recipient)
            or self.limit_kbps(recipient, booking) < math.inf
            or (booking and (booking.is_in_doubt or booking.status is Status.STOPPED))
        )

    async def read_restrictions(self, recipient: Recipient, booking: Booking | None) -> None:
        """Brings `is_unrestricted` up to date. Raises ClientError."""
        while self._unread.may_hide_a_stop(recipient) and not (self._startup and self._startup.relay_error):
            await asyncio.sleep(OWED_AIR_POLL_S)
        if booking and booking.was_admitted:
            await self._interventions.read(self._client, booking.name)

    async def take_seat(self, place: Place, booking: Booking | None, attendance: Attendance) -> bool | None:
        """Returns None if the relay gives no answer."""
        with suppress(ClientError, TimeoutError):
            await self.read_restrictions(place.recipient, booking)
            if not self.is_unrestricted(place.recipient, booking):
                return False
            async with asyncio.timeout(CHECK_RELAY_S):
                return bool((await self._client.take_seat(attendance)).booking)
        return None

    async def watch_relay(self) -> None:
        while True:
            is_awaited = (self.relay_shapes or self._startup) and self._starting()
            pause_s = min(CHECK_RELAY_EVERY_S, CHECK_FOR_STARTS_EVERY_S if is_awaited else math.inf)
            with suppress(TimeoutError):
                async with asyncio.timeout(pause_s):
                    await self._check_is_due.wait()
            self._check_is_due.clear()
            await self.check_relay()
            await asyncio.sleep(LEAST_BETWEEN_CHECKS_S)

    def _starting(self) -> list[Booking]:
        return [booking for booking in self._running.values() if booking.status is Status.STARTING]

    async def stop_strays(self) -> None:
        """Stops what an earlier run has left, and what could not be stopped in a long outage. It would keep its air.

        Call it only once the earlier run cannot be alive. A clone of this machine may be, and its streams have the same
        prefix. So those of another run are stopped only if two searches in a row find that nobody follows them.
        """
        self._startup = Startup()
        if self.terms.origin:
            self._unread.await_a_listing()
        unfollowed: set[str] = set()
        pauses, searches, first_listed_at = iter(SWEEP_AFTER_S), 0, math.inf
        while True:
            pause_s = min(next(pauses, SWEEP_EVERY_S), SECOND_LOOK_S if unfollowed else math.inf)
            # A clone needs `SECOND_LOOK_S` to follow its streams again.
            least_s = min(
                pause_s, SECOND_LOOK_S, LEAST_BETWEEN_SEARCHES_S if self._startup and not unfollowed else math.inf
            )
            await asyncio.sleep(least_s)
            with suppress(TimeoutError):
                async with asyncio.timeout(pause_s - least_s):
                    await self._may_list_more.wait()
                pauses = iter(SWEEP_AFTER_S[1:])
            self._may_list_more.clear()
            listed, knows_names = await self._listed()
            strays = [name for name in listed if name.startswith(self._names.of_this_run)]
            strays += [name for name in unfollowed if listed.get(name) is False]
            stops = [self._stop_stray(name) for name in strays]
            unfollowed = {name for name, is_followed in listed.items() if not is_followed and name not in strays}
            first_listed_at = min(first_listed_at, time.monotonic())
            searches += knows_names or time.monotonic() > first_listed_at + TURNED_AWAY_S
            if self._startup and (searches > 1 or (searches and not unfollowed)):
                if stops:
                    await asyncio.wait(stops, timeout=ROOM_MADE_S)
                self._startup.are_stopped.set()
                self._startup = None

    def _stop_stray(self, name: str) -> "asyncio.Task[None]":
        log.info("%s is a stray, and is stopped", name)
        return self._look_last(name, self._client.stop_soon(name, asker_of(name)))

    async def _listed(self) -> tuple[dict[str, bool], bool]:
        """For each of the origin's streams that runs with no booking, whether it is followed.

        The second result is whether every stream that the listing lacks is known by name. That must hold both before
        and after the listing, since the relay may have restarted meanwhile.
        """
        while True:
            with suppress(ClientError):
                asked_at, knew_names, was_complete = time.monotonic(), self._relay_knows_names, self._relay_lists_all
                sessions = await self._client.sessions(partial=True)
                break
            await asyncio.sleep(CHECK_RELAY_EVERY_S)
        known = {booking.name for booking in self._running.values()} | self._last_looks.keys()
        sessions = [each for each in sessions if self._names.parse(each.stream.name)]
        for session in sorted(sessions, key=lambda each: each.stream.name.rpartition("-")[2], reverse=True):
            self._interventions.note(session)
        await self.check_relay()
        knows_names, is_complete = knew_names and self._relay_knows_names, was_complete and self._relay_lists_all
        in_use = {booking.recipient for booking in self._running.values()}
        self._interventions.forget_old(in_use)
        listed = {each.stream.name for each in sessions}
        self._unread.note_listing(listed, asked_at, in_use, knows_names=knows_names, is_complete=is_complete)
        strays = (each for each in sessions if not (each.grant.state.final or each.stream.name in known))
        return {each.stream.name: each.followed for each in strays}, knows_names

    def _look_last(self, name: str, stop: "asyncio.Task[None] | None" = None) -> "asyncio.Task[None]":
        """Reads a stream once it has ended, since an operator may have capped or stopped it at the last moment."""

        async def look() -> None:
            if stop:
                await asyncio.wait([stop])
            try:
                if self.relay_trouble:
                    raise Unreachable(self.relay_trouble)
                session = await self._interventions.read(self._client, name)
                if session is None or session.grant.state.final:
                    return
            except ClientError:
                self._unread.note_unread([name])
            self._may_list_more.set()  # The searches take it over.

        task = self._last_looks[name] = asyncio.create_task(look())
        task.add_done_callback(lambda _: self._last_looks.pop(name))
        return task

    def screens_before_restart(self, booking: Booking) -> tuple[int, ...]:
        its = self._interventions[booking.recipient]
        return its.earlier_viewing.screens if its.is_returning else ()

    def note_screens(self, booking: Booking, screens: tuple[int, ...]) -> None:
        if booking.was_admitted:
            self._interventions.note_viewing(booking.stream, booking.status is not Status.PREEMPTED, screens)

    def note_need_of_air(self, booking: Booking, needs_air: bool) -> None:
        if booking.status is not Status.STARTING:
            self.memory.put(booking.recipient, needs_air)

    def note_leaving(self, place: Place) -> None:
        self._interventions.note_leaving(place.recipient)
        self._unread.note_leaving(place.recipient)

    def make(
        self,
        place: Place,
        ladder: Ladder,
        audience: int,
        asked_at: float,
        on_change: OnChange,
        replaces: Booking | None = None,
    ) -> Booking:
        weight = self.terms.weight_for(audience)
        its = self._interventions[recipient := place.recipient]
        name = self._names.new(recipient, its.has_left, is_after_stop=its.stopped_serial >= max(its.resumed_serial, 1))
        match = Match("tcp", source_port=place.server_port, destination=place.address, borrows=Borrowing.FIRST)
        stream = Stream(name, place.to, ladder, asked_at, self.terms.priority, weight, match=match)
        if replaces and (viewing := self.memory.get(replaces.stream.name, Viewing)):
            self.memory.put(name, viewing)
        booking = Booking(
            self._client, stream, audience, on_change, self._interventions, self._unread, replaces, self._startup
        )
        self._running[booking.task] = booking
        booking.task.add_done_callback(self._on_ended)
        if self.relay_shapes:
            self._check_is_due.set()
        return booking

    def _on_ended(self, task: "asyncio.Task[None]") -> None:
        if (booking := self._running.pop(task)).was_admitted:
            self._look_last(booking.name)

    async def close(self) -> None:
        for booking in self._running.values():
            booking.release()
        await asyncio.gather(*self._running, return_exceptions=True)
        await cancel(list(self._last_looks.values()))
        self.memory.close()


def _takes_no_stream(status: RelayStatus) -> bool:
    """Its other troubles, such as a dead replica, do not keep it from starting a stream with a new name."""
    works_alone = not status.neighbours and any(link.is_tail for link in status.radio.surveyed_links)
    cannot_save = (
        status.disk_failing or status.needs_a_second_disk or not (works_alone or any(status.neighbours.values()))
    )
    return bool(status.trouble) and (cannot_save or status.stands_by or not status.takes_starts)
