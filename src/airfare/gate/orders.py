"""Hands an operator's cap or stop on from one of a household's streams to the next.

A relay remembers a stopped stream for ten minutes, with its cap and who stopped it. So that is where the gate reads
them, even after it has restarted. A stop can stand for longer, so the stopped households are also kept in a file.
"""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TypeAlias

from airfare.client import Client, ClientError
from airfare.client.errors import UnknownStream
from airfare.gate.household import Household
from airfare.model.gate import NAME_PREFIX
from airfare.model.status import SessionStatus
from airfare.model.stream import Borrowing, Grant, Match, Packets, Result, State, Stream, is_own_number
from airfare.radio.linux.files import save_lines

log = logging.getLogger(__name__)

STOPS_FILE = "stopped-households"  # in the relay's data directory
ASKER = 1  # given with the gate's starts and stops, so that its own stops can be told from an operator's
FORGET_S = 660.0  # after a stream was last listed. Its relay has forgotten it by then.
REPLACING_S = 10.0  # after an operator's stop, within which the gate ends a stream that was replacing the stopped one
SUFFIX_BYTES = 4  # of a stream's name. A store of 2.0.0 has shorter ones, and does not say who stopped those.

_Names: TypeAlias = dict[str, float]
"""Streams, each with the time at which it was last known to exist."""


def is_an_operators_stop(grant: Grant) -> bool:
    """A relay that stops a stream by itself gives a cause."""
    return grant.state is State.STOPPED and grant.cause is None and not grant.by_asker


class Stops:
    """The operators' stops of earlier gates' streams. One stands until its household has been quiet."""

    def __init__(self, quiet_s: float, path: Path | None = None) -> None:
        self._quiet_s, self._path = quiet_s, path
        self._known: _Names = {}  # this gate's own streams, and those whose stops it has judged
        self._saved, self._is_failing = _read_stops(path) if path else set(), False
        self._held_until = dict.fromkeys(self._saved, math.inf)  # Their time to be quiet begins at the first listing.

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
        self._held_until = {each: min(at, now + self._quiet_s) for each, at in self._held_until.items() if now < at}

    def holds(self, now: float, household: Household) -> bool:
        """Whether a household that draws now has had no time to be quiet since its stop was read."""
        return bool(self._held_until) and now < self._held_until.get(_prefixes(household.match(Borrowing.NEVER)), now)

    async def save(self, now: float, still_drawing: Iterable[Household] = ()) -> None:
        """Takes the stopped households that have not been quiet. After a failure, the next call tries again."""
        standing = {prefixes for prefixes, until in self._held_until.items() if now < until}
        standing |= {_prefixes(each.match(Borrowing.NEVER)) for each in still_drawing}
        if self._path is None or standing == self._saved:
            return
        try:
            await asyncio.to_thread(save_lines, self._path, sorted(standing))
            self._saved, self._is_failing = standing, False
        except OSError as error:
            if not self._is_failing:
                log.warning("cannot save the stopped households, so a restart may undo their stops: %s", error)
            self._is_failing = True


async def save_for_a_dead_gate(path: Path | None, sessions: Sequence[SessionStatus]) -> None:
    """Its relay adds the stops that the gate may not have seen, since it may forget them before the gate is back."""
    if any(is_an_operators_stop(each.grant) for each in sessions):
        stops = await asyncio.to_thread(Stops, math.inf, path)
        stops.read(now := time.monotonic(), sessions)
        await stops.save(now)


def _read_stops(path: Path) -> set[str]:
    try:
        return set(path.read_text(errors="replace").splitlines())
    except FileNotFoundError:
        return set()
    except OSError as error:
        log.warning("cannot read the stopped households: %s", error)
        return set()


def _prefixes(match: Match | None) -> str:
    """The source and the destination that all of a household's streams match."""
    return f"from {match.source or 'anywhere'} to {match.destination}" if match else ""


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
