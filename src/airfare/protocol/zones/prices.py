"""The prices of a relay's links, as stewards last gave them. They are saved, and a new steward resumes from them."""

import math
from collections import deque
from collections.abc import Iterable
from typing import TypeAlias

from msgspec import DecodeError, msgpack

from airfare.protocol.clock import Alarm
from airfare.protocol.disk import Disk
from airfare.protocol.encoding import prefix_of, tag_of
from airfare.protocol.transport.peer import Peer
from airfare.protocol.transport.peers import Peers
from airfare.protocol.zones.constants import (
    AWAITED_PRICE_S,
    DORMANT_S,
    SAVE_CHANGE,
    SAVE_PERIOD_S,
    SAVE_SAMPLES,
    UNUSED_PRICE_S,
)

Prices: TypeAlias = dict[tuple[int, int], float]
"""The sum of the prices of a link's groups, by its channel and the prefix of its receiver's tag."""

_decode = msgpack.Decoder(list[tuple[int, tuple[int, ...], float]]).decode
"""The disk has rows of a channel, some links and their price. It names a link by the prefixes of its ends' tags."""


class LinkPrices:
    def __init__(self, peers: Peers, disk: Disk, neighbours: Iterable[str]) -> None:
        """`neighbours` are those from before the restart. Each may yet bring back the streams that were priced."""
        self._clock, self._prefix, self._disk = peers.clock, prefix_of(peers.tag), disk
        self._prices: Prices = {}
        try:
            saved = _decode(disk.image.get("prices", b"\x90"))
        except DecodeError as error:
            raise ValueError(f"the prices are damaged: {error}") from None
        for channel, links, price in saved:
            for guard, receiver in (divmod(link, 2**32) for link in links):
                if guard == self._prefix:
                    self._prices[channel, receiver] = self._prices.get((channel, receiver), 0) + price
        self._awaited = {prefix_of(tag_of(name)) for name in neighbours} | {to for _, to in self._prices}
        self._expires_at = dict.fromkeys(self._prices, self._clock.now + AWAITED_PRICE_S)
        self._busy: set[tuple[int, int]] = set()  # the links with streams, whose prices wait for those to resume
        self._saved, self._saved_at = dict(self._prices), self._clock.now - SAVE_PERIOD_S
        self._samples = deque([self._saved] * SAVE_SAMPLES, SAVE_SAMPLES)
        self._sampling = Alarm(self._clock, self._sample)
        self._expiry = Alarm(self._clock, self._expire)
        self._expiry.by(min(self._expires_at.values(), default=math.inf))

    @property
    def by_channel(self) -> dict[int, float]:
        """The price of each channel's dearest link."""
        return _by_channel(self._prices)

    @property
    def total(self) -> float:
        return _total(self._prices)

    def of(self, channel: int, peer: Peer) -> float:
        return self._prices.get((channel, prefix_of(peer.tag)), 0.0)

    def set(self, channel: int, peer: Peer, price: float) -> None:
        self._expires_at.pop((channel, prefix_of(peer.tag)), None)
        if self._prices.pop((channel, prefix_of(peer.tag)), 0) != price:
            self._sampling.within(1)
        if price:
            self._prices[channel, prefix_of(peer.tag)] = price

    def on_heard(self, peer: Peer) -> None:
        neighbour = prefix_of(peer.tag)
        if self._awaited == {neighbour}:
            latest = self._clock.now + UNUSED_PRICE_S
            self._expires_at = {link: min(at, latest) for link, at in self._expires_at.items()}
            self._expiry.by(latest)
        self._awaited.discard(neighbour)

    def on_busy(self, channel: int, peer: Peer) -> None:
        self._busy.add((channel, prefix_of(peer.tag)))

    def on_idle(self, channel: int, peer: Peer) -> None:
        self._busy.discard(link := (channel, prefix_of(peer.tag)))
        if link in self._prices:
            self._expiry.by(self._expires_at.setdefault(link, self._clock.now + DORMANT_S))

    def _expire(self) -> None:
        for link in [link for link, at in self._expires_at.items() if at <= self._clock.now]:
            if link in self._busy:
                self._expires_at[link] = self._clock.now + DORMANT_S
            else:
                del self._prices[link], self._expires_at[link]
                self._sampling.within(1)
        self._expiry.by(min(self._expires_at.values(), default=math.inf))

    def _sample(self) -> None:
        """Saves the median of the last few seconds, because prices spike briefly when groups change."""
        self._samples.append(dict(self._prices))
        median = sorted(self._samples, key=_total)[SAVE_SAMPLES // 2]
        if _have_moved(self._saved, median) and self._clock.now >= self._saved_at + SAVE_PERIOD_S:
            self._saved, self._saved_at = median, self._clock.now
            rows = [(channel, (self._prefix << 32 | to,), price) for (channel, to), price in median.items()]
            self._disk.put("prices", rows)
        if any(_have_moved(self._saved, each) for each in self._samples):
            self._sampling.within(1)


def _by_channel(prices: Prices) -> dict[int, float]:
    return {channel: price for (channel, _), price in sorted(prices.items(), key=lambda each: each[1])}


def _total(prices: Prices) -> float:
    return sum(_by_channel(prices).values())


def _have_moved(old: Prices, new: Prices) -> bool:
    return old.keys() != new.keys() or any(not 1 / SAVE_CHANGE <= new[key] / old[key] <= SAVE_CHANGE for key in old)
