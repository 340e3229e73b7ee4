"""Hands an operator's cap or stop on from one of a household's streams to the next.

The gate saves nothing. Its relay remembers a stopped stream for ten minutes, with its cap and who stopped it. So that
is where the gate reads them, even after it has restarted.
"""

import secrets
import time
from collections.abc import Iterable, Sequence
from typing import TypeAlias

from airfare.client import Client, ClientError
from airfare.client.errors import UnknownStream
from airfare.gate.household import Household
from airfare.model.gate import NAME_PREFIX
from airfare.model.status import SessionStatus
from airfare.model.stream import Borrowing, Grant, Match, Packets, Result, State, Stream, is_own_number

ASKER = 1  # given with the gate's starts and stops, so that its own stops can be told from an operator's
FORGET_S = 660.0  # after a stream was last listed. Its relay has forgotten it by then.
REPLACING_S = 10.0  # after an operator's stop, within which the gate ends a stream that was replacing the stopped one
SUFFIX_BYTES = 4  # of a stream's name. A store of 2.0.0 has shorter ones, and does not say who stopped those.

_Names: TypeAlias = dict[str, float]
"""Streams, each with the time at which it was last known to exist."""

_Prefixes: TypeAlias = tuple[str | None, str | None]
"""The source and the destination that all of a household's streams match."""


def is_an_operators_stop(grant: Grant) -> bool:
    """A relay that stops a stream by itself gives a cause."""
    return grant.state is State.STOPPED and grant.cause is None and not grant.by_asker


class Stops:
    """The operators' stops of earlier gates' streams. One stands until its household has been quiet."""

    def __init__(self, quiet_s: float) -> None:
        self._quiet_s = quiet_s
        self._known: _Names = {}  # this gate's own streams, and those whose stops it has judged
        self._held_until: dict[_Prefixes, float] = {}

    def new_name(self, now: float, household: Household) -> str:
        name = f"{NAME_PREFIX}{household.prefix} {secrets.token_hex(SUFFIX_BYTES)}"
        self._known[name] = now
        return name

    def read(self, now: float, sessions: Sequence[SessionStatus]) -> None:
        """Takes each listing of the gates' streams, since a relay that has restarted may recover some late."""
        earlier = [each for each in sessions if each.stream.name not in self._known]
        latest = {_prefixes(each.stream.match): each for each in sorted(earlier, key=_ended_s, reverse=True)}
        for each in earlier:
            name, prefixes = each.stream.name, _prefixes(each.stream.match)
            if is_an_operators_stop(each.grant) and len(name.split()[-1]) == 2 * SUFFIX_BYTES:
                self._known[name] = now
                if _ended_s(each) < _ended_s(latest[prefixes]) + REPLACING_S:
                    self._held_until[prefixes] = now + self._quiet_s
        self._known |= {each.stream.name: now for each in sessions if each.stream.name in self._known}
        self._known = {name: at for name, at in self._known.items() if at > now - FORGET_S}
        self._held_until = {prefixes: until for prefixes, until in self._held_until.items() if now < until}

    def holds(self, now: float, household: Household) -> bool:
        """Whether a household that draws now has had no time to be quiet since its stop was read."""
        return bool(self._held_until) and now < self._held_until.get(_prefixes(household.match(Borrowing.NEVER)), now)


def _prefixes(match: Match | None) -> _Prefixes:
    return (match.source, match.destination) if match else (None, None)


def _ended_s(session: SessionStatus) -> float:
    return session.ended_s or 0


class Caps:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._unread: dict[Packets | None, _Names] = {}  # by household: streams that may have a cap to hand on

    def note(self, streams: Iterable[Stream]) -> None:
        for stream in streams:
            self._unread.setdefault(stream.packets, {})[stream.name] = time.monotonic()

    def forget_old(self) -> None:
        since, before, self._unread = time.monotonic() - FORGET_S, self._unread, {}
        for household, names in before.items():
            if recent := {name: at for name, at in names.items() if at > since}:
                self._unread[household] = recent

    async def hand_on(self, to: Stream) -> list[SessionStatus]:
        """Gives a stream the latest cap of its household's earlier ones, and returns those. Raises ClientError.

        An earlier stream is read at each call until it has ended, since until then it can still be capped. The relay
        lets no copy replace a cap that an operator has given to the new stream.
        """
        names = self._unread.get(to.packets, {}).keys() - {to.name}
        earlier = [session for name in names if (session := await self._read(name))]
        if any(each.cap_number for each in earlier):
            await self._copy(earlier, await self._client.session(to.name))
        for name in names - {each.stream.name for each in earlier if not each.grant.state.final}:
            self._unread.get(to.packets, {}).pop(name, None)
        return earlier

    async def _read(self, name: str) -> SessionStatus | None:
        try:
            return await self._client.session(name)
        except UnknownStream:
            return None

    async def _copy(self, earlier: list[SessionStatus], own: SessionStatus) -> None:
        """Operators' caps are numbered in the order in which they were given, and all above the numbers of copies."""
        caps = {each.cap_number: each.cap for each in (*earlier, own) if each.cap_number}
        latest = max(caps)
        if latest != own.cap_number:
            number = 1 + max((each[1] for each in caps if is_own_number(each)), default=0)
            reply = await self._client.cap(own.stream.name, caps[latest], own_number=number)
            if reply.result is not Result.OK:
                raise ClientError(f"a cap was answered with {reply.result}")
