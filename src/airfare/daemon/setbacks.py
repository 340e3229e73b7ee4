"""Remembers the last refusal, stall or preemption of the streams to each address, for as long as the relay runs."""

import math
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache
from ipaddress import IPv4Address, IPv6Address, ip_address

from msgspec.structs import replace

from airfare.model.households import Setback, SetbackKind
from airfare.model.stream import Cause, Grant, State, Stream

MAX_ADDRESSES = 8192
WAKING_S = 2.0  # A stall that is reported this soon after a pause of the relay began with that pause.


class Setbacks:
    """Its times are on the monotonic clock, since a router's wall clock often steps after it has booted."""

    def __init__(self) -> None:
        self.since = time.monotonic()  # It has forgotten nothing that is later than this.
        self.counts: Counter[SetbackKind] = Counter()
        self.latest: dict[IPv4Address | IPv6Address, Setback] = {}  # the oldest first
        self._paused_at = self._woke_at = -math.inf

    def note_pause(self, lasted_s: float) -> None:
        self._woke_at = time.monotonic()
        self._paused_at = self._woke_at - lasted_s

    def note_refusal(self, stream: Stream, cause: Cause | None) -> None:
        self._note(stream, SetbackKind.REFUSAL, cause)

    def note_grant(self, stream: Stream, grant: Grant, *, was_paused: bool) -> None:
        if grant.state in (State.STALLED, State.PREEMPTED):
            if not was_paused:
                kind = SetbackKind.STALL if grant.state is State.STALLED else SetbackKind.PREEMPTION
                self._note(stream, kind, grant.cause)
        elif was_paused and grant.state is State.ACTIVE and (address := address_of(stream.to)):
            last = self.latest.get(address)
            if last and last.stream == stream.name:
                self.latest[address] = replace(last, lasted_s=time.monotonic() - last.at)

    def last(self, is_wanted: Callable[[IPv4Address | IPv6Address], bool]) -> Setback | None:
        """Gives it with its Unix time, by the wall clock as it now stands."""
        last = next((each for address, each in reversed(self.latest.items()) if is_wanted(address)), None)
        return last and replace(last, at=last.at + time.time() - time.monotonic())

    def _note(self, stream: Stream, kind: SetbackKind, cause: Cause | None) -> None:
        self.counts[kind] += 1
        if address := address_of(stream.to):
            self.latest.pop(address, None)
            now = time.monotonic()
            at = self._paused_at if kind is SetbackKind.STALL and now < self._woke_at + WAKING_S else now
            self.latest[address] = Setback(kind, at, stream.name, cause and replace(cause, group=None))
        if len(self.latest) > MAX_ADDRESSES:
            self.since = self.latest.pop(next(iter(self.latest))).at


@lru_cache(maxsize=4096)
def address_of(text: str) -> IPv4Address | IPv6Address | None:
    """A stream's destination is a relay's name in an emulated mesh."""
    with suppress(ValueError):
        return ip_address(text)
    return None
