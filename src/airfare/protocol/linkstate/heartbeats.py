"""Notices that a busy neighbour's heartbeats are missing, well before the failure detector gives it up.

The failure detector must be slow to decide, because its verdict stalls streams. An overdue neighbour costs only an
inquiry, which gives a detour time to form before news of a fade needs it.
"""

import math
from collections.abc import Callable, Collection

from airfare.protocol.clock import Alarm
from airfare.protocol.linkstate.adjacency import Adjacency, MirrorStanding
from airfare.protocol.linkstate.constants import FAST_OVERDUE_S, FAST_PROBE_S, OVERDUE_S
from airfare.protocol.transport.peers import Peers


class HeartbeatWatch:
    def __init__(self, peers: Peers, adjacencies: Collection[Adjacency], on_change: Callable[[], None]) -> None:
        """Sets `is_overdue` in the adjacencies, which are a live view."""
        self._peers, self._adjacencies, self._on_change = peers, adjacencies, on_change
        self._alarm = Alarm(peers.clock, self._review)

    def review_soon(self) -> None:
        self._alarm.within(0)

    def _review(self) -> None:
        has_changed = False
        for adjacency in self._adjacencies:
            is_overdue = self._watch(adjacency)
            has_changed |= is_overdue != adjacency.is_overdue
            adjacency.is_overdue = is_overdue
        if has_changed:
            self._on_change()

    def _watch(self, adjacency: Adjacency) -> bool:
        """Returns whether the neighbour is overdue, and sets the alarm for when that may change.

        A relay that is short of processor time has its own reason to be late, and more datagrams would not help it.
        """
        peer, now = adjacency.peer, self._peers.clock.now
        if not (adjacency.lane.followed and adjacency.standing is MirrorStanding.SHOWN):
            return False
        if peer.is_behind or self._peers.pace.is_behind:
            self._alarm.within(OVERDUE_S)
            return False
        since = adjacency.spoke_at + peer.gap_s + peer.liveness.loss_allowance.seconds(now, peer.trips.fast)
        probe_at = since + FAST_PROBE_S if peer.trips.fast else math.inf
        overdue_at = since + (FAST_OVERDUE_S if peer.trips.fast else OVERDUE_S)
        if now >= overdue_at:
            self._alarm.within(OVERDUE_S)
            return True
        self._alarm.by(min(overdue_at, peer.challenge() if now >= probe_at else probe_at))
        return False
