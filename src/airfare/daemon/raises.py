"""Keeps a raise from a stream's followers until the path lets it through, since they would only lose the extra.

Every raise waits for the kernel. A large one also waits for the radios near the path to move their fences.
"""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass

from airfare.model.stream import Grant
from airfare.protocol.ports import FENCES_MOVE_S
from airfare.radio.base import Enforcer, clock


@dataclass
class _Climb:
    """A stream's grants since its last cut. Its sender knows of one of them, so it never exceeds the newest."""

    kbps: float  # the highest
    fenced_at: float = -math.inf  # when the fences will have made room for it
    newest: int = 0  # counts the grants
    told: int = 0  # the newest of those that the followers have


class Raises:
    def __init__(self, enforcer: Enforcer, tell: Callable[[Grant], None]) -> None:
        self._enforcer, self._tell = enforcer, tell
        self._climbs: dict[str, _Climb] = {}

    def announce(self, grant: Grant, step_kbps: float = math.inf) -> None:
        """The enforcer has been given this grant. A cut never waits, and it cancels the raises that are waiting.

        A raise of more than `step_kbps` is large.
        """
        climb = self._climbs.get(grant.stream)
        if grant.kbps - (climb.kbps if climb else 0) > step_kbps:
            climb = self._climbs.setdefault(grant.stream, _Climb(0))
            climb.fenced_at = clock() + FENCES_MOVE_S
        if climb and grant.kbps and grant.kbps >= climb.kbps:
            self._raise(climb, grant)
            return
        self._climbs[grant.stream] = _Climb(grant.kbps)
        if grant.state.final:
            del self._climbs[grant.stream]
        self._tell(grant)

    def note_answer(self, grant: Grant) -> None:
        """Answers do not wait, so anything below this grant may be a cut for the sender that has asked."""
        if climb := self._climbs.get(grant.stream):
            climb.kbps = max(climb.kbps, grant.kbps)

    def wait_s(self, stream: str) -> float:
        """Returns the time until the fences have made room for the stream's grant."""
        climb = self._climbs.get(stream)
        return max(climb.fenced_at - clock(), 0) if climb else 0

    def _raise(self, climb: _Climb, grant: Grant) -> None:
        def applied() -> None:
            if self._climbs.get(grant.stream) is climb and number > climb.told:
                climb.told = number
                self._tell(grant)

        climb.kbps = grant.kbps
        climb.newest = number = climb.newest + 1
        if wait_s := self.wait_s(grant.stream):
            asyncio.get_running_loop().call_later(wait_s, self._enforcer.when_applied, applied)
        else:
            self._enforcer.when_applied(applied)
