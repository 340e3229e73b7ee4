"""Prices on disk, so that a relay resumes from them."""

from msgspec import DecodeError, msgpack

from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.constants import PRICE_PERIOD_S, SAVE_CHANGE, SAVE_PERIOD_S, WARM_S
from airfare.protocol.disk import Disk
from airfare.protocol.groups import Members
from airfare.protocol.guard import Guard

_decode_prices = msgpack.Decoder(list[tuple[int, Members, float]]).decode


class PriceBook:
    """Saves the guards' prices when they have moved, and hands them back after a restart."""

    def __init__(self, clock: Clock, disk: Disk, guards: dict[int, Guard]) -> None:
        self._clock, self._disk, self._guards = clock, disk, guards
        self.loaded: dict[int, dict[Members, float]] = {}
        try:
            for channel, members, price in _decode_prices(disk.image.get("prices", b"\x90")):
                self.loaded.setdefault(channel, {})[members] = price
        except DecodeError as error:
            raise ValueError(f"the prices are damaged: {error}") from None
        self._saved_total, self._saved_at = self.total, clock.now - SAVE_PERIOD_S
        self._alarm = Alarm(clock, self._save)
        if self.loaded:
            Alarm(clock, self._let_go).within(WARM_S)

    @property
    def total(self) -> float:
        return sum(price for _, _, price in self._prices())

    def on_reprice(self) -> None:
        self._alarm.by(max(self._clock.now, self._saved_at + SAVE_PERIOD_S))

    def _prices(self) -> list[tuple[int, Members, float]]:
        """Until it has groups again, a channel's prices are the ones that were loaded."""
        books = self.loaded | {channel: guard.prices for channel, guard in self._guards.items() if not guard.saved}
        return [(channel, *priced) for channel, prices in books.items() for priced in prices.items() if priced[1]]

    def _let_go(self) -> None:
        for prices in self.loaded.values():
            prices.clear()
        self._alarm.within(PRICE_PERIOD_S)

    def _save(self) -> None:
        total = self.total
        if not self._saved_total / SAVE_CHANGE <= total <= self._saved_total * SAVE_CHANGE:
            self._saved_total, self._saved_at = total, self._clock.now
            self._disk.put("prices", self._prices())
