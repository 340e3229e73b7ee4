"""One viewer's stream, from its first request until it leaves."""

import asyncio
import logging
import secrets
import time
from contextlib import suppress
from dataclasses import dataclass
from enum import StrEnum

from airfare.client import Client, Rejected, Sender, Unreachable
from airfare.model.ladder import Kbps
from airfare.model.stream import Cause, Grant, Result, State, Stream
from airfare.video.pacer import Pacer
from airfare.video.title import PAYLOAD, Title

log = logging.getLogger(__name__)

START_WAIT_S = 8.0
"""How long a first request waits for admission. Players give up on a manifest after 10 s."""
STALL_WAIT_S = 2.0
"""How long a request waits for a stalled stream to resume."""


class Outage(StrEnum):
    """Why a viewer gets no video."""

    REFUSED = "refused"
    PREEMPTED = "preempted"
    STALLED = "stalled"
    STOPPED = "stopped"


RETRY_AFTER_S = {Outage.REFUSED: 10, Outage.PREEMPTED: 15, Outage.STALLED: 2, Outage.STOPPED: 30}
"""Until then the answer stands, so a player that hammers the origin does not hammer the mesh."""


@dataclass(frozen=True)
class Terms:
    """The same for all of an origin's viewers."""

    priority: int = 0
    weight: float = 1.0
    idle_s: float = 15.0  # a viewer that fetches nothing for this long has left


class Viewer:
    def __init__(self, title: Title, to: str, terms: Terms) -> None:
        self.title = title
        name = f"video-{secrets.token_hex(4)}"
        self.stream = Stream(name, to, title.ladder, time.time(), terms.priority, terms.weight)
        self.pacer = Pacer()
        self.kbps: Kbps = 0
        self.outage = Outage.STALLED  # whenever `kbps` is 0
        self.cause: Cause | None = None
        self._idle_s = terms.idle_s
        self._seen_at = time.monotonic()
        self._answered = False
        self._ended_at: float | None = None
        self._left = False
        self._changed = asyncio.Event()

    @property
    def over(self) -> bool:
        """Its next request would be a new viewer's."""
        return self._left or self.retry_after_s <= 0

    @property
    def retry_after_s(self) -> float:
        waited_s = 0 if self._ended_at is None else time.monotonic() - self._ended_at
        return RETRY_AFTER_S[self.outage] - waited_s

    def leave(self) -> None:
        self._left = True
        self._end(Outage.STOPPED, None)

    async def admitted(self) -> bool:
        """Whether video may flow, after a short wait if that may help. It also shows that the viewer is still there."""
        self._seen_at = time.monotonic()
        with suppress(TimeoutError):
            async with asyncio.timeout(STALL_WAIT_S if self._answered else START_WAIT_S):
                while not self.kbps and self._ended_at is None:
                    await self._changed.wait()
        return self.kbps > 0

    async def run(self, client: Client) -> None:
        """Holds the stream for as long as the viewer stays."""
        async with Sender(client, self.stream.name, on_grant=self._apply) as sender:
            starting = asyncio.create_task(self._start(sender))
            try:
                await self._stay()
            finally:
                starting.cancel()
                await asyncio.wait([starting])
                with suppress(Unreachable, Rejected):  # then the home ends it, as abandoned
                    await sender.stop()

    async def _start(self, sender: Sender) -> None:
        try:
            reply = await sender.start(self.stream)
            if reply.result is not Result.OK:
                self._end(Outage.REFUSED, reply.cause)
            async for _ in sender:  # to learn if the relay no longer knows the stream
                pass
        except (Unreachable, Rejected) as error:
            log.warning("%s: the relay does not carry it: %s", self.stream.name, error)
            self._end(Outage.STALLED, None)

    async def _stay(self) -> None:
        while self._ended_at is None:
            left_s = self._seen_at + self._idle_s - time.monotonic()
            if left_s <= 0:
                return self.leave()
            with suppress(TimeoutError):
                await asyncio.wait_for(self._changed.wait(), left_s)

    def _apply(self, grant: Grant) -> None:
        if grant.state.final:
            self._end(Outage.PREEMPTED if grant.state is State.PREEMPTED else Outage.STOPPED, grant.cause)
        elif self._ended_at is None:
            self._set(grant.kbps, grant.cause)

    def _end(self, outage: Outage, cause: Cause | None) -> None:
        if self._ended_at is None:
            log.info("%s to %s: %s", self.stream.name, self.stream.to, "left" if self._left else outage)
            self._ended_at, self.outage = time.monotonic(), outage
            self._set(0, cause)

    def _set(self, kbps: Kbps, cause: Cause | None) -> None:
        self.kbps, self.cause, self._answered = kbps, cause, True
        self.pacer.kbps = kbps * PAYLOAD
        self._changed.set()
        self._changed = asyncio.Event()
