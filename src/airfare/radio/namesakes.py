"""Finds two relays that run under one name, which would mix up their links and overwrite each other's saved streams.

Each process puts a random instance number in its beacons. Two instances of a name are different relays, and not one
that has restarted, if the earlier one proves that it was alive after we first heard the later one. A relay that hears
both says so in its own beacons, because the two may not hear each other.
"""

import math
import os
import zlib
from dataclasses import dataclass
from itertools import pairwise

INSTANCE_BYTES = 4
MAX_REPORTED = 2  # names in one beacon
RECENT_S = 15.0  # for which a proof or a report counts


@dataclass
class _Instance:
    first_heard_at: float
    proven_at: float


class Namesakes:
    """One relay's findings, over all its interfaces."""

    def __init__(self, name: str) -> None:
        self.name, self.instance = name, os.urandom(INSTANCE_BYTES)
        self._instances: dict[str, dict[bytes, _Instance]] = {}  # by name
        self._reported_at: dict[str, float] = {}  # by each neighbour that hears a second relay with our name
        self._swept_at = -math.inf

    def hear(self, now: float, name: str, instance: bytes, proven_at: float, reported: tuple[int, ...]) -> None:
        """Takes in a beacon, which proves that its sender was alive at `proven_at`."""
        if now - proven_at >= RECENT_S:
            return
        known = self._instances.setdefault(name, {}).setdefault(instance, _Instance(now, proven_at))
        known.proven_at = max(known.proven_at, proven_at)
        if _digest(self.name) in reported:
            self._reported_at[name] = proven_at

    def report(self, now: float) -> tuple[int, ...]:
        """What to put in a beacon."""
        if now < self._swept_at + RECENT_S and self.name not in self._instances and not self._has_rivals:
            return ()
        return tuple(map(_digest, self._heard_twice(now)[:MAX_REPORTED]))

    def duplicates(self, now: float) -> dict[str, str]:
        """Each name that two relays are using, with a relay that hears both."""
        self._reported_at = {name: at for name, at in self._reported_at.items() if now - at < RECENT_S}
        reported = {self.name: min(self._reported_at)} if self._reported_at else {}
        return reported | dict.fromkeys(self._heard_twice(now), self.name)

    @property
    def _has_rivals(self) -> bool:
        return sum(map(len, self._instances.values())) > len(self._instances)

    def _heard_twice(self, now: float) -> list[str]:
        self._swept_at = now
        for name, instances in list(self._instances.items()):
            self._instances[name] = {key: each for key, each in instances.items() if now - each.proven_at < RECENT_S}
            if not self._instances[name]:
                del self._instances[name]
        return [name for name, each in self._instances.items() if name == self.name or _overlap([*each.values()])]


def _overlap(instances: list[_Instance]) -> bool:
    """They are in the order in which they were first heard."""
    return any(earlier.proven_at > later.first_heard_at for earlier, later in pairwise(instances))


def _digest(name: str) -> int:
    return zlib.crc32(name.encode())
