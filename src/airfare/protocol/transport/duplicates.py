"""Lets only one of two boxes under one name use its links, so that all others see just one relay that has restarted.

A neighbour takes the later epoch for a name, unless `boxes.py` prefers the earlier, and tells the other one so. A box
that is told *stands by*: it answers polls, but its links count as down at both ends. So it has no streams that the
neighbour would need to see. It starts afresh, which makes it the later one, in two cases:

- The other box has fallen silent, or stands by too.
- It has a link to a live neighbour that has not taken the other box for it, so the other box cannot replace it. It
  then *takes its name back*, and says so in its polls. A box that has given way to such a one never does so
  itself, so two cannot alternate.
"""

from collections.abc import Callable, Collection
from typing import NamedTuple

from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import SILENCE_S
from airfare.protocol.transport.constants import MIN_RETRY_S, NOTICE_S
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.message import Displaced, Poll
from airfare.protocol.transport.peer import Peer


class Notice(NamedTuple):
    is_free: bool
    until: float


class Duplicates:
    def __init__(self, epoch: int, clock: Clock, peers: Collection[Peer], changed: Callable[[], None]) -> None:
        """`changed` is called when `stands_by` changes."""
        self.stands_by = False
        self.must_start_afresh = False
        self._takes_name_back = False  # whether that is why it must
        self.took_name_back = False  # whether that is how this epoch began
        self._clock, self._peers, self._changed = clock, peers, changed
        self._has_given_way = False  # to a box that took its name back, at any time since this process started
        self._hears_an_older_box = False
        self._notices: dict[Peer, Notice] = {}
        self._heard_twice_at: dict[Peer, float] = {}
        self._review_s = SILENCE_S * (1 + epoch % 1000 / 1000)  # differs, or two boxes could start afresh together
        self._alarm = Alarm(clock, self._review)

    def follow(self, earlier: "Duplicates") -> None:
        """Carries on from the relay's last epoch, when it has started afresh."""
        self.took_name_back, self._has_given_way = earlier._takes_name_back, earlier._has_given_way

    def names(self) -> list[str]:
        """Returns the neighbours' names that a second box is known to use."""
        now = self._clock.now
        twice = [peer for peer, at in self._heard_twice_at.items() if now < at + NOTICE_S]
        return [peer.name for peer in self._peers if peer.alive and (peer.stands_by or peer in twice)]

    def on_former_epoch(self, peer: Peer, epoch: int, polls: list[Poll], is_final: bool) -> None:
        """Tells a box that another has displaced it here. If that `is_final`, it must not take its name back."""
        if any(poll.stands_by for poll in polls):
            self._heard_twice_at[peer] = self._clock.now
        peer.check_if_quiet()
        peer.handshake.on_possible_restart()
        notice = Displaced(epoch, peer.stands_by or not peer.alive, peer.took_name_back or is_final)
        peer.post([notice], Urgency.PROMPT)

    def on_notice(self, peer: Peer, notice: Displaced) -> None:
        self._notices[peer] = Notice(notice.is_free, self._clock.now + NOTICE_S)
        self._update()
        self._has_given_way |= notice.took_name_back

    def on_radio(self, hears_an_older_box: bool) -> None:
        """Two boxes that hear each other are rivals that cannot be neighbours, so the newer stands by in any case."""
        self._hears_an_older_box = hears_an_older_box
        self._update()

    def _update(self) -> None:
        stands_by = bool(self._notices) or self._hears_an_older_box
        if stands_by != self.stands_by:
            self.stands_by = stands_by
            self._poll_all()
            self._changed()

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
        if self._notices and not self._hears_an_older_box:
            is_free = all(notice.is_free for notice in self._notices.values())
            is_needed = any(peer.link and peer.reachable and peer not in self._notices for peer in self._peers)
            self._takes_name_back = is_needed and not (is_free or self._has_given_way)
            self.must_start_afresh = is_free or self._takes_name_back
        self._update()
        if self.must_start_afresh:
            self._alarm.within(MIN_RETRY_S)  # The relay does so when it next wakes.
        elif self.stands_by:
            self._poll_all()
