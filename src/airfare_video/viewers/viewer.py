"""One screen that watches one title. It has a stream on the mesh for as long as it keeps fetching.

| status of the viewer | a request for media | what comes next                                            |
| idle                 | starts a stream     |                                                            |
| starting             | waits               | the mesh's answer                                          |
| active               | is paced            | a village's stream is replaced when its audience changes   |
| stalled, preempted   | is held             | the stream comes back; one that was lost is asked for anew |
| unmanaged            | is paced            | the mesh is asked again now and then                       |
| refused, stopped     | is turned away      | idle, after the time that it was told to wait              |
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from airfare.model.ladder import Kbps
from airfare.model.stream import Cause, Why
from airfare_video.manifests.title import Title
from airfare_video.viewers.bid import Bid
from airfare_video.viewers.booking import Booking, Bookings, Screen, Status
from airfare_video.viewers.chooser import Chooser
from airfare_video.viewers.pacer import Allowance, Pacer

HOLD_S = 600.0
"""How long a request is held through an outage, and a viewer who is not heard from keeps its stream in one."""
RETRY_AFTER_S = {Status.REFUSED: 10, Status.STOPPED: 30}
"""Until then the answer stands, so a player that hammers the origin does not hammer the mesh."""
ASK_AGAIN_S = {Status.STALLED: 2, Status.UNMANAGED: 30}
"""How soon the origin asks for another stream by itself, after the mesh has found no path."""
AUDIENCE_STEP = 1.5
SETTLE_S = 5.0
"""A stream's weight is fixed, so a village gets a new one when its audience has changed by the factor above.

The old one runs for this long beside it, while the new one climbs from its base layer.
"""
MANIFEST_BYTES, MANIFEST_BYTES_PER_S = 256_000, 8000
"""What a viewer may fetch of manifests and initialization segments without waiting: at once, and in the long run."""


class NoVideo(Exception):
    """The viewer will get none for now. Its status says why."""

    def __init__(self, viewer: "Viewer") -> None:
        self.viewer = viewer


class Viewer:
    def __init__(self, title: Title, screen: Screen, bookings: Bookings, may_start: Callable[[], None]) -> None:
        """`may_start` raises if this viewer may not start a stream just now."""
        self.title = title
        self.village_audience: int | None = None
        self.allowance = Allowance(MANIFEST_BYTES, MANIFEST_BYTES_PER_S)
        self.pacer = Pacer()
        self.chooser = Chooser()
        self.seen_at = time.monotonic()
        """When it last asked for anything, or took bytes."""
        self._screen = screen
        self._bookings = bookings
        self._may_start = may_start
        self._changed = asyncio.Event()

        self._booking: Booking | None = None
        self._successor: Booking | None = None  # It takes over once the mesh has decided on it.
        self._predecessor: Booking | None = None
        self._was_admitted = False
        self._dismissed = False
        self._idle_since = self.seen_at
        self._booked_at = self.seen_at
        self._manifest_at: float | None = None

    @property
    def status(self) -> Status:
        if self._dismissed:
            return Status.STOPPED
        if self._booking is None:
            return Status.IDLE
        why = self.cause and self.cause.why
        if self._booking.status is not Status.REFUSED or why is Why.FULL:
            return self._booking.status
        if self._was_admitted:  # It had a path before, so this is an outage.
            return Status.STALLED
        if why is Why.UNREACHABLE and self._bookings.terms.unmanaged_kbps:
            return Status.UNMANAGED
        return Status.REFUSED

    @property
    def cause(self) -> Cause | None:
        return self._booking.cause if self._booking else None

    @property
    def stream_name(self) -> str | None:
        return self._booking.stream.name if self._booking else None

    @property
    def kbps(self) -> Kbps:
        if self.status is Status.UNMANAGED:
            return self._bookings.terms.unmanaged_kbps or 0
        return sum(booking.kbps for booking in (self._booking, self._predecessor) if booking)

    @property
    def rendition(self) -> int:
        """The best that the grant carries, or else the lowest."""
        best = self._booking.bid.rendition(self.kbps) if self._booking else 0
        return min(best, len(self.title.media_kbps) - 1)

    @property
    def retry_after_s(self) -> float:
        if self._booking is None or not self.status.ended:
            return 0
        return self._booking.changed_at + RETRY_AFTER_S[self.status] - time.monotonic()

    def reads_manifest(self) -> None:
        """A player that opens a title is about to watch it. One that only keeps a live manifest fresh may be paused."""
        now = time.monotonic()
        opens_title = self._manifest_at is None or now - self._manifest_at > self._bookings.terms.idle_s
        if opens_title:
            self.watches()
        self.seen_at = self._manifest_at = now

    def watches(self) -> None:
        """Starts its stream, if it has none."""
        self.seen_at = self._idle_since = time.monotonic()
        if self.status.ended and self.retry_after_s <= 0:
            self._release()
        if self.status is Status.IDLE:
            self._may_start()
            self._booking = self._book(asked_at=time.time())

    async def admitted(self) -> None:
        """Waits for the mesh to decide. Raises NoVideo."""
        await self._wait_until(lambda: self.status is not Status.STARTING)

    async def flowing(self) -> None:
        """Waits through any outage. Raises NoVideo."""
        await self._wait_until(lambda: self.pacer.kbps > 0)

    async def take(self, wanted: int) -> int:
        """Waits until some of the wanted bytes may go, and says how many. Raises NoVideo."""
        while True:
            await self.flowing()
            if allowed := await self.pacer.take(wanted):
                return allowed

    def dismiss(self) -> None:
        """Ends its stream and its downloads, for good."""
        self._dismissed = True
        self._release()

    def review(self) -> None:
        """Does what the passing of time calls for."""
        booking, now = self._booking, time.monotonic()
        if booking is None:
            return
        if self.status.paused or self.status is Status.STARTING:
            self._idle_since = now  # A player with no answer may well fall silent.
        if self._predecessor and now > booking.changed_at + SETTLE_S:
            self._predecessor.release()
            self._predecessor = None
            self._announce()
        if self._has_left(now):
            self._release()
        elif self._successor is None and self._predecessor is None and self._needs_another(booking, now):
            self._successor = self._book(booking.stream.asked_at)

    def _has_left(self, now: float) -> bool:
        if self.status.ended:
            return self.retry_after_s <= 0
        return now > self._idle_since + self._bookings.terms.idle_s or now > self.seen_at + HOLD_S

    def _needs_another(self, booking: Booking, now: float) -> bool:
        if self.status.ended:
            return False
        if booking.status is Status.REFUSED:
            return now > booking.changed_at + ASK_AGAIN_S[self.status]
        audience = self.village_audience or 1
        outgrown = not 1 / AUDIENCE_STEP < audience / booking.bid.audience < AUDIENCE_STEP
        return outgrown and booking.status is Status.ACTIVE and now > self._booked_at + SETTLE_S

    def _book(self, asked_at: float) -> Booking:
        self._booked_at = time.monotonic()
        audience = self.village_audience
        bid = Bid.of_village(self.title, audience) if audience else Bid.of_player(self.title)
        return self._bookings.make(self._screen, bid, asked_at, self._on_change)

    def _on_change(self) -> None:
        if self._booking and self._successor and self._successor.status is not Status.STARTING:
            self._hand_over(self._booking, self._successor)
        if self._booking and self._booking.status is Status.ACTIVE:
            self._was_admitted = True
        self._announce()

    def _hand_over(self, old: Booking, new: Booking) -> None:
        self._successor = None
        if old.status is Status.REFUSED:
            old.release()
            self._booking = new
        elif new.status.ended or old.status.ended:
            new.release()
        else:
            self._booking, self._predecessor = new, old

    def _release(self) -> None:
        for booking in filter(None, (self._booking, self._successor, self._predecessor)):
            booking.release()
        self._booking = self._successor = self._predecessor = None
        self._announce()

    def _announce(self) -> None:
        self.pacer.kbps = self._booking.bid.pace_kbps(self.kbps) if self._booking else 0
        if not self.kbps:
            self.chooser.begin_again()
        self._changed.set()
        self._changed = asyncio.Event()

    async def _wait_until(self, condition: Callable[[], bool]) -> None:
        self.watches()
        if not condition():
            with suppress(TimeoutError):
                async with asyncio.timeout(HOLD_S):
                    while not condition() and not self.status.ended:
                        await self._changed.wait()
        if self.status.ended or not condition():
            raise NoVideo(self)
