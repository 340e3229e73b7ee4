"""Notices of an overload, which go from relay to relay and need no steward.

A guard gives notice of a fall for which its own streams cannot make room, or whose steward seems lost. It withdraws the
notice once the fall is settled. While one stands, every guard of a rival link keeps the overload's deadline by itself.

A notice goes from the guard to its receiver, from both to all who hear them, and from those to the guards of their
incoming links. Each step has a shorter `reach` than the one before, so no notice can keep itself alive.
"""

import math
from collections.abc import Callable, Iterable, Mapping

from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.flows.messages import milliseconds
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Topic
from airfare.protocol.transport.peer import Peer
from airfare.protocol.zones.constants import NOTICE_LAPSE_S, NOTICE_STEP_S
from airfare.protocol.zones.guard import Guard
from airfare.protocol.zones.messages import NOTICE, Notice, Reach


class Notices:
    """Those of one channel. Each is kept as the time by which its overload must end."""

    def __init__(self, clock: Clock, channel: int, slot: int, on_change: Callable[[], None]) -> None:
        self._clock, self._channel, self._first_slot, self._on_change = clock, channel, len(Reach) * slot, on_change
        self._heard: dict[tuple[Peer, int], tuple[Reach, float]] = {}  # by the neighbour's slot
        self._told: dict[tuple[Peer, Reach], float] = {}
        self._lapse = Alarm(clock, on_change)

    def on_notice(self, peer: Peer, slot: int, notice: Notice | None) -> None:
        if notice and notice.channel == self._channel:
            self._heard[peer, slot] = notice.reach, self._clock.now + notice.left_ms / 1000 - peer.trips.delay_s
            self._on_change()
        elif self._heard.pop((peer, slot), None):
            self._on_change()

    def review(self, neighbours: Iterable[Peer], guards: Mapping[Peer, Guard]) -> None:
        """Passes notices on, and gives the guards their deadlines."""
        now = self._clock.now
        self._heard = {key: heard for key, heard in self._heard.items() if now < heard[1] + NOTICE_LAPSE_S}
        own = {peer: guard.deadlines.notice for peer, guard in guards.items()}
        given = {(peer, Reach.EARSHOT): due for peer, due in own.items() if due < math.inf}
        for_earshot = min([self._earliest(Reach.EARSHOT), *given.values()])
        for_senders = min(for_earshot, self._earliest(Reach.SENDERS))
        if for_earshot < math.inf:
            given |= {(peer, Reach.SENDERS): for_earshot for peer in neighbours}
        if for_senders < math.inf:
            informed = {peer for (peer, _), (reach, _) in self._heard.items() if reach}
            senders = [peer for peer, guard in guards.items() if guard.incoming and peer not in informed]
            given |= {(peer, Reach.NOBODY): for_senders for peer in senders}
        self._give(given)
        self._lapse.by(min([due for _, due in self._heard.values()], default=math.inf) + NOTICE_LAPSE_S)
        for guard in guards.values():
            guard.heed(min(for_senders, self._earliest(Reach.NOBODY)), senders_know=for_senders < math.inf)

    def _earliest(self, reach: Reach) -> float:
        return min([due for its_reach, due in self._heard.values() if its_reach is reach], default=math.inf)

    def _give(self, given: dict[tuple[Peer, Reach], float]) -> None:
        for peer, reach in [each for each in self._told if each not in given]:
            peer.lane(Topic.ZONES).feed.drop((NOTICE, 0, self._first_slot + reach), Urgency.URGENT)
        for (peer, reach), due in given.items():
            if (told := self._told.get((peer, reach), math.inf)) <= due + NOTICE_STEP_S:
                given[peer, reach] = told
            elif not peer.is_tail:
                notice = Notice(
                    self._first_slot + reach, self._channel, reach, milliseconds(max(due - self._clock.now, 0))
                )
                peer.lane(Topic.ZONES).feed.put(notice, Urgency.URGENT)
        self._told = given
