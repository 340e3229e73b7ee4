"""A second look at a calm group: a fill in order can leave out one large step for small ones that are worth less."""

from typing import TypeAlias

from airfare.protocol.constants import MAX_TRADES, TRADE_GAIN
from airfare.protocol.neighbourhood.market import Bidder, Costs

Step: TypeAlias = tuple[Bidder, int]
"""A stream and a number of layers."""


class Trades:
    """Fills the group again with one step put first. A step's value is its worth times its airtime."""

    def __init__(self, counted: list[Step], costs: Costs, room: float, bonus: int) -> None:
        """Only the `counted` steps take any of the `room` above the base layers."""
        self._counted, self._room = counted, room
        self._airtimes = {b: [cost * (kbps - b.terms.rates[0]) for kbps in b.terms.rates] for b, cost in costs.items()}
        self._values = {bidder: [cost * value for value in bidder.values(bonus)] for bidder, cost in costs.items()}
        self._value, self._levels = self._fill([])

    def pay(self, steps: list[Step]) -> dict[Step, float]:
        """Those of the steps that would add to the group's value if they came first, and its value then."""
        skipped = [(b, n) for b, n in steps if n > self._levels[b] and self._airtimes[b][n - 1] <= self._room]
        values = {step: self._fill([step])[0] for step in skipped[:MAX_TRADES]}
        return {step: value for step, value in values.items() if value > self._value * TRADE_GAIN}

    def _fill(self, first: list[Step]) -> tuple[float, dict[Bidder, int]]:
        levels, free = dict.fromkeys(self._values, 1), self._room
        for bidder, number in first + self._counted:
            airtimes = self._airtimes[bidder]
            if 0 < (more := airtimes[number - 1] - airtimes[levels[bidder] - 1]) <= free:
                levels[bidder], free = number, free - more
        return sum([self._values[bidder][number - 1] for bidder, number in levels.items()]), levels
