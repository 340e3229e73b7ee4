"""Lets only one of two boxes under one name use its links, so that all others see just one relay that has restarted.

A neighbour takes one epoch for a name, as `boxes.py` chooses, and tells the other one so. A box that is told
*stands by*: it answers polls, but its links count as down at both ends. So it has no streams that the neighbour would
need to see. But one that carries streams, and may appeal, takes only that neighbour's link for down meanwhile.
A box that stands by starts afresh, to be chosen anew, in two cases:

- The other box has fallen silent, or stands by too. Or it carries no more streams, and was chosen only for those.
- The other box cannot replace it. It then *takes its name back*, and gives its `Reason`. That stalls the other's
  streams, so if there are any, it does so only for streams that are stalled already. A box that has given way takes
  the name again only for a higher reason, so two cannot alternate.
"""

from collections.abc import Callable, Collection
from typing import NamedTuple

from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import SILENCE_S
from airfare.protocol.transport.constants import MIN_RETRY_S, NOTICE_S
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Displaced, Poll, Reason
from airfare.protocol.transport.peer import Peer, TransportListener


class Notice(NamedTuple):
    said: Displaced
    until: float


class Duplicates:
    def __init__(
        self, epoch: int, clock: Clock, peers: Collection[Peer], listener: Callable[[], TransportListener]
    ) -> None:
        self.stands_by = False
        self.must_start_afresh = False
        self._takes_name_for = Reason.NONE  # if that is why it must
        self.took_name_for = Reason.NONE  # if that is how this epoch began
        self._clock, self._peers, self._listener = clock, peers, listener
        self._gave_way_to = Reason.NONE  # the highest, at any time since this process started
        self._hears_an_older_box = False
        self._notices: dict[Peer, Notice] = {}
        self._heard_twice_at: dict[Peer, float] = {}
        self._review_s = SILENCE_S * (1 + epoch % 1000 / 1000)  # differs, or two boxes could start afresh together
        self._alarm = Alarm(clock, self._review)

    def follow(self, earlier: "Duplicates") -> None:
        """Carries on from the relay's last epoch, when it has started afresh."""
        self.took_name_for, self._gave_way_to = earlier._takes_name_for, earlier._gave_way_to

    def names(self) -> list[str]:
        """Returns the neighbours' names that a second box is known to use."""
        return [peer.name for peer in self._peers if peer.alive and (peer.stands_by or self.hears_twice(peer))]

    def hears_twice(self, peer: Peer) -> bool:
        return peer in self._heard_twice_at and self._clock.now < self._heard_twice_at[peer] + NOTICE_S

    def on_former_epoch(self, peer: Peer, polls: list[Poll], notice: Displaced) -> None:
        """Tells a box that another has its name here. While it stands by, the other is asked for its stake."""
        peer.check_if_quiet()
        if any(poll.stands_by for poll in polls):
            self._heard_twice_at[peer] = self._clock.now
        if polls and (notice.may_appeal or self.hears_twice(peer)):
            peer.challenge()
        peer.handshake.on_possible_restart()
        peer.post([notice], Urgency.PROMPT)

    def on_notice(self, peer: Peer, notice: Displaced) -> None:
        is_new = peer not in self._notices
        self._notices[peer] = Notice(notice, self._clock.now + NOTICE_S)
        self._update()
        if self.stands_by:
            self._gave_way_to = max(self._gave_way_to, notice.took_name_for)
        elif is_new:
            self._poll_all()

    def on_taken_back(self, peer: Peer) -> None:
        self._notices.pop(peer, None)
        self._update()

    def on_radio(self, hears_an_older_box: bool) -> None:
        """Two boxes that hear each other are rivals that cannot be neighbours, so the newer stands by in any case."""
        self._hears_an_older_box = hears_an_older_box
        self._update()

    @property
    def _appeals(self) -> bool:
        may_appeal = not self.stands_by and all(notice.said.may_appeal for notice in self._notices.values())
        return may_appeal and self._listener().stake().carries_some

    def _update(self) -> None:
        stands_by = self._hears_an_older_box or (bool(self._notices) and not self._appeals)
        if stands_by != self.stands_by:
            self.stands_by = stands_by
            self._poll_all()
            self._listener().on_standing_by()

    def _poll_all(self) -> None:
        """A poll says whether we stand by, and has each notice repeated. A neighbour needs our epoch to read it."""
        for peer in self._peers:
            if peer.channels:
                if peer in self._notices:
                    peer.handshake.on_possible_restart()
                peer.challenge()
        self._alarm.within(self._review_s)

    def _review(self) -> None:
        self._notices = {peer: each for peer, each in self._notices.items() if self._clock.now < each.until}
        if self._notices and self.stands_by and not self._hears_an_older_box:
            said = [notice.said for notice in self._notices.values()]
            is_free = all(each.is_free or (each.is_deferred and not each.stake.carries_some) for each in said)
            if (reason := self._reason_to_take_name(said)) > self._gave_way_to and not is_free:
                self._takes_name_for = reason
            self.must_start_afresh = is_free or self._takes_name_for > Reason.NONE
        self._update()
        if self.must_start_afresh:
            self._alarm.within(MIN_RETRY_S)  # The relay does so when it next wakes.
        elif self.stands_by or self._notices:
            self._poll_all()

    def _reason_to_take_name(self, said: list[Displaced]) -> Reason:
        own_neighbours = {peer for peer in self._peers if peer.link and peer.reachable and peer not in self._notices}
        sources = self._listener().stream_sources()
        if None in sources and (own_neighbours or any(each.is_deferred for each in said)):
            return Reason.STREAMS
        if not own_neighbours:
            return Reason.NONE
        if own_neighbours & sources or any(each.stake.strands_some for each in said):
            return Reason.STREAMS
        return Reason.NONE if any(each.stake.carries_some for each in said) else Reason.NEIGHBOURS
