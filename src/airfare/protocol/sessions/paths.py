"""Opens paths for a home's streams. Requests, saving and grants reach the mesh only through this and `Session`."""

from collections.abc import Callable
from functools import lru_cache
from typing import cast

from msgspec.structs import replace

from airfare.model.ladder import Ladder, rates_of, slopes
from airfare.model.stream import MOST_PATIENCE_S, QUIET_S, Borrowing, Stream, Version
from airfare.protocol.allocation.policy import Policy
from airfare.protocol.clock import Alarm
from airfare.protocol.flows.head_end import HeadEnd, release_seats
from airfare.protocol.flows.transit import Transit
from airfare.protocol.sessions.session import Session
from airfare.protocol.wire import Standing, Terms, to_log_scale
from airfare.protocol.wire.packets import pack

HALF = 2**32  # a path's id has 64 bits: the home's epoch, and a count that no run can exhaust


@lru_cache(256)
def _slopes_per_mbps(ladder: Ladder, weight: float) -> tuple[int, ...]:
    """The viewers of one title share them."""
    return tuple(to_log_scale(1000 * slope) for slope in slopes(ladder, weight))


def terms_of(home: str, stream: Stream) -> Terms:
    rates = rates_of(stream.ladder)
    per_mbps = _slopes_per_mbps(stream.ladder, stream.weight)
    terms = home, stream.name, stream.to, stream.port, stream.priority, stream.seniority, rates, per_mbps
    borrows, ends_early = stream.borrows is not Borrowing.NEVER, stream.match is not None and stream.match.ends_early
    return Terms(*terms, borrows=borrows, packets=pack(stream.packets), ends_early=ends_early)


class Paths:
    def __init__(self, transit: Transit, policy: Policy, next_serial: Callable[[], Version]) -> None:
        """The values of `next_serial` rise, across restarts too."""
        self.peers, self._pulses = transit.peers, transit.pulses
        self._transit, self._policy, self._next_serial = transit, policy, next_serial

    @property
    def takes_starts(self) -> bool:
        return self._transit.takes_starts

    def open(self, terms: Terms, standing: Standing, wake: Alarm) -> HeadEnd:
        return HeadEnd(self._transit, terms, standing, self._policy, wake)

    def release(self, terms: Terms) -> None:
        release_seats(self._transit, terms)

    def short_of_lease(self, now: float) -> list[str]:
        """Returns the streams whose leases are so near their end that a sender's patience could outlast them."""
        holders = self._pulses.holders_of_leases_ending_by(now + QUIET_S + MOST_PATIENCE_S)
        return [cast(HeadEnd, holder).stream for holder in holders]

    def new_terms(self, terms: Terms, session: Session, waited_s: int | None) -> Terms:
        """Returns the terms for a stream's next path. `waited_s` is None if the stream may be owed a seat."""
        self.peers.mesh_time.reach(terms.asked_at)  # After a power cut, every clock may have gone back.
        epoch, count = self._next_serial()
        path_id = epoch % HALF * HALF + count % HALF
        return replace(terms, path_id=path_id, lapsed=session.lapsed, waited_s=waited_s)
