"""Keeps asking every relay what it sees. It follows no stream, so it keeps none alive and changes no rate."""

import asyncio
import time
from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from itertools import pairwise
from typing import TypeAlias

from msgspec.structs import replace

from airfare.client import Client, ClientError
from airfare.model.ladder import Kbps
from airfare.model.status import LinkStatus, RelayStatus, Session
from airfare.model.stream import QUIET_S, Cause, State, Why

BUSY_EVERY_S = 1.0
IDLE_EVERY_S = 5.0
SMALL_MESH = 100
"""Up to this many relays, the idle ones are asked as often as the busy."""
MAX_CHANGES = 1000
"""Of one stream's rate; older ones are forgotten."""

Ends: TypeAlias = frozenset[str]
"""A link, whichever way it is used."""


@dataclass
class Watched:
    """One relay."""

    client: Client
    status: RelayStatus | None = None  # None while it does not answer
    sessions: dict[str, Session] = field(default_factory=dict)
    histories: dict[str, deque[tuple[float, Kbps]]] = field(default_factory=dict)
    asked: bool = False
    needed_at: float = 0.0  # when it was last seen on a stream's path

    async def ask(self) -> None:
        try:
            async with asyncio.timeout(QUIET_S):
                self.status = await self.client.status()
                sessions = await self.client.sessions() if self.status.ready else self._stalled()
        except (ClientError, TimeoutError):
            self.status, sessions = None, self._stalled()
        self.asked = True
        self.sessions = {session.stream.name: session for session in sessions}
        self.histories = {name: self.histories.get(name) or deque(maxlen=MAX_CHANGES) for name in self.sessions}
        for name, history in self.histories.items():
            kbps = self.sessions[name].grant.kbps
            if not history or history[-1][1] != kbps:
                history.append((time.time(), kbps))

    def _stalled(self) -> list[Session]:
        """What the senders of a silent home do by themselves."""
        cause = Cause(Why.UNREACHABLE)
        return [
            session
            if session.grant.state.final
            else replace(session, grant=replace(session.grant, state=State.STALLED, kbps=0, cause=cause))
            for session in self.sessions.values()
        ]


class Watcher:
    def __init__(self, urls: Mapping[str, str], token: str | None) -> None:
        self.relays = {name: Watched(Client(url, token, patience_s=0)) for name, url in urls.items()}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for index, relay in enumerate(self.relays.values()):
                tasks.create_task(self._watch(relay, BUSY_EVERY_S * index / len(self.relays)))

    async def _watch(self, relay: Watched, offset_s: float) -> None:
        async with relay.client:
            await asyncio.sleep(offset_s)
            while True:
                await relay.ask()
                asked_at = time.monotonic()
                for session in relay.sessions.values():
                    for name in session.grant.path[:-1]:
                        self.relays[name].needed_at = asked_at
                await asyncio.sleep(BUSY_EVERY_S)
                while self._idle(relay) and time.monotonic() < asked_at + IDLE_EVERY_S:
                    await asyncio.sleep(BUSY_EVERY_S)

    def _idle(self, relay: Watched) -> bool:
        unused = relay.status is not None and not relay.sessions and relay.needed_at < time.monotonic() - IDLE_EVERY_S
        return unused and len(self.relays) > SMALL_MESH

    def sessions(self) -> Iterator[tuple[str, Session]]:
        """Each with its home."""
        return ((home, session) for home, relay in self.relays.items() for session in relay.sessions.values())

    def links(self) -> dict[Ends, list[LinkStatus]]:
        """Those in use, as the guard of each direction sees them."""
        links: dict[Ends, list[LinkStatus]] = {}
        for name, relay in self.relays.items():
            for link in relay.status.links if relay.status else ():
                links.setdefault(Ends((name, link.to)), []).append(link)
        return links


def hops(session: Session) -> list[Ends]:
    return [Ends(hop) for hop in pairwise(session.grant.path)]
