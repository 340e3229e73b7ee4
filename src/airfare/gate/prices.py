"""How a group's price follows its load, and what a household gets at a price. Nothing here does any I/O.

A price is the utility of one more kbps. A household takes the rate at which its own curve is that steep, and utility
is the logarithm of quality, as it is for streams. So a film keeps more of its rate than a download does as the price
rises: where a download gets 5 Mbps a film may fetch at 6.6, and where a download gets 1 a film may fetch at 3.
"""

import math
from bisect import bisect
from dataclasses import dataclass
from itertools import pairwise

from airfare.model.ladder import Ladder

TARGET_LOAD = 0.98  # of a group's capacity
MOST_EXCESS = 1.0  # in the logarithm of the load, for one step
GAIN = 0.7  # for each round of feedback. Above 1.57, prices would swing
LEAST_HELD = 0.15  # of a load. If less of it follows the price, steps are no larger for that


@dataclass(slots=True)
class Load:
    kbps: float = 0
    held_kbps: float = 0  # the part from households that want their whole share
    paid: float = 0  # each of those rates times the price of its whole path, added up


class Curves:
    def __init__(self, curve: Ladder, film_weight: float, download_weight: float) -> None:
        self._download_weight, self.favours_films = download_weight, download_weight < film_weight
        self.top_kbps = curve[-1][0]
        rates, prices = [], list[float]()
        for (low_kbps, low), (high_kbps, high) in pairwise(curve):
            price = film_weight * math.log(high / low) / (high_kbps - low_kbps)
            if price > 0 and (not prices or -math.log(price) > prices[-1]):  # Only a concave curve has one answer.
                rates.append(math.log(low_kbps * high_kbps) / 2)
                prices.append(-math.log(price))
        self._log_rates = rates or [math.log(curve[0][0])]
        self._log_cheapness = prices or [math.log(curve[0][0] / film_weight)]

    def download_kbps(self, price: float) -> float:
        return self._download_weight / price if price else math.inf

    def download_price(self, kbps: float) -> float:
        """The price at which a download gets this rate."""
        return self._download_weight / kbps

    def film_price(self, kbps: float) -> float:
        log_rate, known, rates = math.log(kbps), self._log_cheapness, self._log_rates
        if (place := bisect(rates, log_rate)) == 0:
            cheapness = known[0] + log_rate - rates[0]
        elif place == len(rates):
            cheapness = known[-1] + 2 * (log_rate - rates[-1])
        else:
            part = (log_rate - rates[place - 1]) / (rates[place] - rates[place - 1])
            cheapness = known[place - 1] + part * (known[place] - known[place - 1])
        return max(math.exp(-cheapness), self.download_price(kbps))

    def film_kbps(self, price: float) -> float:
        """A household that may be watching never gets less than a download would."""
        if not price:
            return math.inf
        cheapness, known, rates = -math.log(price), self._log_cheapness, self._log_rates
        if (place := bisect(known, cheapness)) == 0:
            log_rate = rates[0] + cheapness - known[0]
        elif place == len(known):
            log_rate = rates[-1] + (cheapness - known[-1]) / 2
        else:
            part = (cheapness - known[place - 1]) / (known[place] - known[place - 1])
            log_rate = rates[place - 1] + part * (rates[place] - rates[place - 1])
        return max(math.exp(log_rate), self.download_kbps(price))

    def next_price(self, price: float, load: Load, capacity_kbps: float, rounds: float) -> float:
        """`rounds` is the time since the last step, over the time that a new price takes to show in the load.

        A step is in proportion to what the group's households pay for their whole paths. One that is held to its share
        moves by no larger a factor than that price does, and the others do not move.
        So one gain is stable for any number of households and of relays at which they enter, at any capacity.
        """
        if capacity_kbps == math.inf:
            return 0.0
        excess = math.log(max(load.kbps, 1e-3) / (TARGET_LOAD * capacity_kbps))
        excess /= max(load.held_kbps / max(load.kbps, 1e-3), LEAST_HELD)
        step = math.expm1(GAIN * min(rounds, 1) * min(max(excess, -MOST_EXCESS), MOST_EXCESS))
        paid = load.paid / load.held_kbps if load.held_kbps else price
        return max(price + step * max(paid, self._download_weight / capacity_kbps), 0)
