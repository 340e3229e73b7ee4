"""Tells by how much a relay's links have faded since before it restarted.

What a restarted relay owes (`base_loads.py`) is airtime, at the capacities of before. If a link has faded since, its
seats need more, and only the link's ends can measure that. So a relay saves the highest capacity of each busy link, and
after a restart its polls give the lowest share of that which any of them has left.
"""

import math
from collections.abc import Callable, Iterable
from typing import TypeAlias

from msgspec import DecodeError, msgpack

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import BEAT_S, OWED_S, PERMILLE, WOBBLE
from airfare.protocol.disk import Disk
from airfare.protocol.linkstate.messages import ChannelLoads
from airfare.protocol.transport.feed import Urgency
from airfare.protocol.transport.peers import Peers

DISK_KEY = "busy links"
KEPT_S = OWED_S + 2  # after a restart, or after the last link has turned idle. Neighbours know our age to the second

Capacities: TypeAlias = dict[tuple[int, int], float]
"""Kbps, by the tag of a link's other end and its channel."""

_decode = msgpack.Decoder(list[tuple[tuple[int, int], float]]).decode


class Fades:
    def __init__(self, peers: Peers, disk: Disk, on_change: Callable[[], None]) -> None:
        self.left: ChannelLoads = ()  # in thousandths. A channel is missing if its fades are unknown
        self._peers, self._disk, self._on_change = peers, disk, on_change
        try:
            self._before: Capacities = dict(_decode(disk.image.get(DISK_KEY, b"\x90")))
        except DecodeError as error:
            raise ValueError(f"the busy links are damaged: {error}") from None
        self._saved = dict(self._before)
        self._highest: Capacities = {}  # of the links that are busy now
        self._tell_alarm = Alarm(peers.clock, self._tell)
        self._expiry = Alarm(peers.clock, self._expire)
        self._erasure = Alarm(peers.clock, self._erase)
        if self._before:
            self._expiry.within(KEPT_S)

    def set_busy(self, channel: int, neighbours: Iterable[int]) -> None:
        """Notes the neighbours to which, or from which, a link on this channel has a base budget."""
        others = {place: kbps for place, kbps in self._highest.items() if place[1] != channel}
        self._highest = others | {(tag, channel): self._highest.get((tag, channel), 0) for tag in neighbours}
        self.measure()

    def measure(self) -> None:
        """Takes in the radio's readings. A link that is down may have faded to anything before it went."""
        self._highest = {place: max(kbps, self._kbps(*place)) for place, kbps in self._highest.items()}
        if any(kbps > WOBBLE * self._saved.get(place, 0) for place, kbps in self._highest.items()):
            self._save()
        if self._saved and not (self._highest or self._before):
            self._erasure.within(KEPT_S)
        else:
            self._erasure.cancel()
        left: dict[int, int] = {}
        for (tag, channel), before in self._before.items():
            kbps = self._kbps(tag, channel)
            share = math.ceil(PERMILLE * kbps / before) if 0 < kbps < before else PERMILLE
            left[channel] = min(left.get(channel, PERMILLE), share)
        for place in filter(self._is_down, self._before):
            left.pop(place[1], None)
        if tuple(left.items()) != self.left:
            self.left = tuple(left.items())
            self._tell_alarm.within(BEAT_S)
            self._on_change()

    def _save(self) -> None:
        """A channel whose links have all turned idle keeps an empty entry, which tells it from one that is unknown."""
        idle: Capacities = {(0, channel): 0 for _, channel in self._saved}
        busy = {place: max(kbps, self._before.get(place, 0)) for place, kbps in self._highest.items()}
        self._saved = idle | self._before | busy
        self._disk.put(DISK_KEY, list(self._saved.items()))

    def _erase(self) -> None:
        self._saved = {}
        self._disk.put(DISK_KEY, None)

    def _kbps(self, tag: int, channel: int) -> float:
        peer = self._peers.by_tag.get(tag)
        return peer.link.kbps if peer and peer.link and peer.link.channel == channel else 0

    def _is_down(self, place: tuple[int, int]) -> bool:
        """A link that the radio does not list is not down, since its other end may have yet to boot."""
        tag, channel = place
        peer = self._peers.by_tag.get(tag)
        return bool(peer and peer.link and peer.link.channel == channel and not peer.link.kbps)

    def _tell(self) -> None:
        """Polls the neighbours for as long as a link is faded, because nothing acknowledges the figures in a poll."""
        faded = {channel for channel, share in self.left if WOBBLE * share < PERMILLE}
        if near := [peer for peer in self._peers if peer.alive and peer.channels & faded]:
            self._peers.send(near, (), [self._peers.poll()], Urgency.SOON)
        if faded:
            self._tell_alarm.within(2 * BEAT_S)

    def _expire(self) -> None:
        self._before = {}
        self.measure()
