"""An operator's cap or stop names one stream, but is meant for its household. `Interventions` is its one owner.

It is saved in the origin's `Memory`. It can also be rebuilt from the relay's listing, so it outlasts the origin's disk:

- A stream's name says which origin and which run started it, for whom, and in what order. It also marks the first
  stream after an operator's stop has had its time.
- The origin stops its streams with their askers, so a stop with none is an operator's.
- The origin caps its streams with its own numbers, which never replace an operator's cap. A copy of an operator's cap
  has its `Limit.rank` as that number.
"""

import asyncio
import hashlib
import math
import re
import secrets
import time
from collections.abc import Container
from dataclasses import dataclass, field
from ipaddress import ip_address
from typing import NamedTuple

from airfare.client import Client, ClientError
from airfare.client.errors import UnknownStream
from airfare.model.ladder import Kbps, Ladder
from airfare.model.status import SessionStatus
from airfare.model.stream import Stream, Version, is_operators_stop, is_own_number
from airfare_video.memory import Memory

LEAST_RANK = 2**32
"""Lower numbers are for the caps with which the origin gives back unused bandwidth."""
KEPT_S = 660.0
"""For a household with no stream. That is a little longer than the relay lists a stopped one."""
RETURN_S = 15.0
"""After the origin's restart, those who were watching have this long to take their places again."""
READ_S, READS_AT_ONCE = 3.0, 16
"""A stream that the relay does not show in this time may hide a cap."""
UNSAVED_SERIALS = 100_000
"""More streams than an origin can start between two syncs of its memory."""
LIMITS, SERIAL, RAN_AT = ("limits",), ("serial",), ("ran at",)
"""Keys in the origin's memory."""


class Names:
    """Those of one origin's streams."""

    def __init__(self, origin: str, saved_serial: int = 0) -> None:
        """Caps are ordered by their streams' serials, so those must rise even if the clock has gone back."""
        prefix = f"video-{hashlib.sha256((origin or secrets.token_hex()).encode()).hexdigest()[:16]}-"
        rest = "[0-9a-f]{8}(?P<household>[0-9a-f]{6})?-(?P<serial>[0-9a-f]{12})(?P<afresh>n?)(?P<after_stop>s?)"
        rest += "(~[0-9a-f]+)?"  # Release 4.0 gave this ending to some streams, which a relay may still have.
        self.parse = re.compile(prefix + rest).fullmatch
        self.of_this_run = prefix + secrets.token_hex(4)
        self.first_serial = max(LEAST_RANK, time.time_ns() // 10**6, saved_serial + UNSAVED_SERIALS)
        self.serial = self.first_serial  # the highest so far, of any run that is known

    def serial_of(self, name: str) -> int:
        parts = self.parse(name)
        return int(parts["serial"], 16) if parts else 0

    def new(self, recipient: "Recipient", is_afresh: bool, is_after_stop: bool = False) -> str:
        """`is_afresh` says that the household has stopped watching since its earlier streams."""
        self.serial += 1
        return f"{self.of_this_run}{recipient.digest}-{self.serial:012x}{'n' * is_afresh}{'s' * is_after_stop}"


def asker_of(name: str) -> int:
    """Any run of the origin can work it out, and so stop a stream without passing for an operator."""
    return int.from_bytes(hashlib.sha256(name.partition("~")[0].encode()).digest()[:6])


class Recipient(NamedTuple):
    """A household, as far as one of its streams shows it."""

    address: str | None
    relay: str | None

    @classmethod
    def at(cls, address: str | None, to: str) -> "Recipient":
        try:
            ip_address(to)
        except ValueError:
            return cls(address, to)
        return cls(address, None)  # It is whichever of the household's addresses asked first.

    @property
    def digest(self) -> str:
        return hashlib.sha256(ascii(tuple(self)).encode()).hexdigest()[:6]

    @property
    def key(self) -> bytes:
        """Stands for it on the disk, which has no addresses."""
        return hashlib.sha256(ascii(tuple(self)).encode()).digest()[:12]

    @classmethod
    def of(cls, stream: Stream) -> "Recipient":
        return cls.at(stream.match.destination if stream.match else None, stream.to)


class Limit(NamedTuple):
    rank: int = 0  # twice the serial of the stream that was capped, plus one if it was read after that stream's end
    kbps: Kbps | None = None


@dataclass(frozen=True)
class Viewing:
    """What the origin saves about a stream, because the relay's listing does not show it."""

    was_left: bool = False  # Its household stopped watching. Otherwise it was stopped because the origin ended.
    has_air: bool = False
    screens: tuple[int, ...] = ()  # the checksums of its viewers, in the order in which they play
    limit: Limit = field(default_factory=Limit)  # It may be under the base layer, which the stream's cap cannot be.


@dataclass
class Intervention:
    """What is in force for one household."""

    limit: Limit = field(default_factory=Limit)
    cap_number: Version = (0, 0)  # the relay's, of the operator's cap from which `limit` was read
    stopped_at: float = -math.inf
    stopped_serial: int = 0
    resumed_serial: int = 0  # of its first stream after the last stop that has had its time
    last_name: str = ""  # of its last stream of this run that the relay has saved
    has_left: bool = False  # since its last stream that the relay has saved
    earlier_ladder: Ladder | None = None  # of its last stream from an earlier run, whose manifest this run has not seen
    earlier_serial: int = 0
    earlier_viewing: Viewing = field(default_factory=Viewing)
    earlier_asked_at: float = math.inf
    expected_until: float = -math.inf
    used_at: float = 0.0

    @property
    def is_returning(self) -> bool:
        """Whether it was watching when the origin's last run ended, and this run has only just learned so."""
        return time.monotonic() < self.expected_until

    @property
    def is_owed_air(self) -> bool:
        return self.is_returning and self.earlier_viewing.has_air and not self.last_name


class Interventions:
    def __init__(self, names: Names, memory: Memory) -> None:
        self._names, self._memory = names, memory
        self._all: dict[Recipient, Intervention] = {}
        self._saved_limits = memory.get(LIMITS, dict[bytes, Limit]) or {}
        if time.time() > (memory.get(RAN_AT, float) or math.inf) + KEPT_S:
            # Their households have long stopped watching. If the clock is wrong, the relay still lists their caps.
            self._saved_limits = {}
            self._save_limits()
        self._began_at = time.monotonic()
        self._reading = asyncio.Semaphore(READS_AT_ONCE)
        memory.put(SERIAL, names.serial, sync=True)

    def __getitem__(self, recipient: Recipient) -> Intervention:
        if (found := self._all.get(recipient)) is None:
            found = self._all[recipient] = Intervention(self._saved_limits.get(recipient.key, Limit()))
        found.used_at = time.monotonic()
        return found

    def _set_limit(self, recipient: Recipient, limit: Limit) -> None:
        its = self[recipient]
        its.limit, was = limit, its.limit
        if limit != was and (limit.kbps or was.kbps):
            self._saved_limits[recipient.key] = limit
            self._save_limits()

    def _save_limits(self) -> None:
        self._memory.put(SERIAL, self._names.serial)
        self._memory.put(RAN_AT, time.time())
        self._memory.put(LIMITS, self._saved_limits, sync=True)

    def serial_of(self, name: str) -> int:
        return self._names.serial_of(name)

    async def read(self, client: Client, name: str, within_s: float | None = None) -> SessionStatus | None:
        """Takes in a stream's cap and stop. Returns None if the relay has no such stream. Raises ClientError."""
        try:
            async with asyncio.timeout(within_s or READ_S), self._reading:
                self.note(session := await client.session(name))
                return session
        except UnknownStream:
            return None
        except TimeoutError:
            raise ClientError(f"the relay cannot show {name} just now") from None

    def note(self, session: SessionStatus) -> None:
        """Takes in what the relay says of a stream. Of several, give it the latest first."""
        if not (name := self._names.parse(session.stream.name)):
            return
        recipient, serial = Recipient.of(session.stream), int(name["serial"], 16)
        its = self[recipient]
        self._names.serial = max(self._names.serial, serial)
        viewing = self._memory.get(session.stream.name, Viewing) or Viewing()
        if serial > its.earlier_serial and not session.stream.name.startswith(self._names.of_this_run):
            its.earlier_serial = serial
            its.earlier_viewing, its.earlier_asked_at = viewing, session.stream.asked_at
            has_ended = viewing.was_left or is_operators_stop(session.grant)
            its.expected_until = -math.inf if has_ended else time.monotonic() + RETURN_S
        limit, number = Limit(2 * serial - 1 if name["afresh"] else 0), session.cap_number
        if viewing.was_left:
            limit, number = Limit(2 * serial + 2), None
            its.has_left |= serial == its.earlier_serial and not its.last_name
        elif number and not is_own_number(number):
            limit = Limit(2 * serial + session.grant.state.final, session.cap)
        elif number and number[1] >= LEAST_RANK:
            limit = viewing.limit if viewing.limit.rank == number[1] else Limit(number[1], session.cap)
        operators_number = number if number and not is_own_number(number) else (0, 0)
        if (limit.rank, operators_number) > (its.limit.rank, its.cap_number):  # An older reading may arrive later.
            its.cap_number = operators_number
            self._set_limit(recipient, limit)
        its.resumed_serial = max(its.resumed_serial, serial if name["after_stop"] else 0)
        if is_operators_stop(session.grant):
            self.note_stop(recipient, session.stream.name, session.ended_s or 0)

    def note_stop(self, recipient: Recipient, name: str, ago_s: float) -> None:
        """A crash or a pause of the relay makes a stop seem younger, so each counts once, and none that was outlived.

        It is saved, since after a power cut the relay may be unable to list the stream.
        """
        its, serial = self[recipient], self._names.serial_of(name)
        if its.stopped_serial < serial >= its.resumed_serial:
            its.stopped_at, its.stopped_serial = time.monotonic() - ago_s, serial
            self._memory.put(("stopped", *recipient), time.time() - ago_s, sync=True)

    async def saved(self) -> None:
        await self._memory.synced()

    def stopped_at(self, recipient: Recipient) -> float:
        """When an operator last stopped a stream of that household, on the monotonic clock."""
        its = self[recipient]
        saved_s = time.time() - (self._memory.get(("stopped", *recipient), float) or -math.inf)
        return its.stopped_at if its.stopped_serial or its.last_name or saved_s < 0 else time.monotonic() - saved_s

    def note_admission(self, stream: Stream) -> None:
        its = self[Recipient.of(stream)]
        its.last_name, its.has_left = stream.name, False
        self._memory.put(SERIAL, self._names.serial)
        if (name := self._names.parse(stream.name)) and name["after_stop"]:
            its.resumed_serial = int(name["serial"], 16)

    def note_leaving(self, recipient: Recipient) -> None:
        """A cap holds until its household stops watching. The serial that this skips outranks all its streams."""
        self._names.serial += 1
        its = self[recipient]
        self._set_limit(recipient, Limit(2 * self._names.serial))
        its.has_left = True
        its.earlier_serial = self._names.serial
        its.expected_until = -math.inf
        if its.last_name:
            self._memory.put(its.last_name, Viewing(was_left=True))

    def note_viewing(self, stream: Stream, has_air: bool, screens: tuple[int, ...]) -> None:
        self._memory.put(stream.name, Viewing(False, has_air, screens, self[Recipient.of(stream)].limit))

    def is_air_owed_to_others(self, recipient: Recipient) -> bool:
        """A household that was last served unmanaged takes nobody's."""
        is_exempt = self[recipient].is_owed_air or self._memory.get(recipient, bool) is False
        return not is_exempt and any(each.is_owed_air for each in self._all.values())

    def forget_old(self, in_use: Container[Recipient]) -> None:
        now = time.monotonic()
        for recipient, each in list(self._all.items()):
            if recipient in in_use:
                each.used_at = now
            elif now > each.used_at + KEPT_S:
                del self._all[recipient]
        if self._saved_limits:
            self._memory.put(RAN_AT, time.time())
        if self._saved_limits and now > self._began_at + KEPT_S:
            kept = {recipient.key for recipient in self._all}
            if not kept.issuperset(self._saved_limits):
                self._saved_limits = {key: limit for key, limit in self._saved_limits.items() if key in kept}
                self._save_limits()
