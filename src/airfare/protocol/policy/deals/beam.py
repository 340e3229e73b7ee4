"""A first choice of steps, by a beam search that is guided by prices. It is at its best where groups are crowded."""

import math
from collections.abc import Generator, Iterator
from typing import TypeAlias

from airfare.protocol.constants import BEAM_WORK, MAX_BEAM, PRICING_DECAY, PRICING_GAIN, PRICING_STEPS
from airfare.protocol.policy.deals.knapsack import FIELD, FULL, LAST, MASK, Knapsack

Picks: TypeAlias = tuple[int, int, "Picks"] | None
"""A stream, its step, and the picks before that one."""
Beam: TypeAlias = dict[int, tuple[float, float, Picks]]
"""By the air that is used: how much the picks so far promise, their utility, and what they are."""


def choose(knapsack: Knapsack) -> Generator[None, None, list[int]]:
    """Gives each stream's step. It yields after every few milliseconds of work."""
    prices = yield from _price(knapsack)
    width = min(2 + BEAM_WORK // sum(map(len, knapsack.steps)), MAX_BEAM)
    beam: Beam = {knapsack.empty: (0.0, 0.0, None)}
    for stream, ended in _order(knapsack, prices):
        yield
        beam = _prune(_extend(knapsack, prices, beam, stream, ended), width)
    (_, _, picks), chosen = max(beam.values(), key=lambda state: state[1]), [0] * len(knapsack.steps)
    while picks:
        stream, chosen[stream], picks = picks
    return chosen


def _price(knapsack: Knapsack) -> Generator[None, None, list[float]]:
    """The mesh's own law, on paper and with no delay. A price is for all of a group's room."""
    prices = [math.fsum(knapsack.steps[stream][-1].utility for stream in each) / 4 for each in knapsack.members]
    gain = PRICING_GAIN
    for _ in range(PRICING_STEPS):
        yield
        loads = [0.0] * len(prices)
        for steps, rooms in zip(knapsack.steps, knapsack.rooms, strict=True):
            bid = _bid(rooms, prices)
            _, kbps = max([(step.utility - bid * step.kbps, step.kbps) for step in steps])
            for group, room in rooms.items():
                loads[group] += kbps / room
        for group, load in enumerate(loads):
            error = gain * max(-0.5, min(load - 1, 0.5))
            prices[group] *= (1 + error) / (1 - error)
        gain *= PRICING_DECAY
    return prices


def _bid(rooms: dict[int, float], prices: list[float]) -> float:
    return math.fsum([prices[group] / room for group, room in rooms.items()])


def _order(knapsack: Knapsack, prices: list[float]) -> Iterator[tuple[int, list[int]]]:
    """Each stream, with the groups that it is the last of. Small and dear groups go first, and large steps."""
    left = {group: set(streams) for group, streams in enumerate(knapsack.members)}
    while left:
        group = max(left, key=lambda group: prices[group] / len(left[group]) ** 2)
        sizes = {each: knapsack.steps[each][:2][-1].kbps / knapsack.rooms[each][group] for each in sorted(left[group])}
        for stream in sorted(sizes, key=sizes.__getitem__, reverse=True):
            for each in knapsack.rooms[stream]:
                left[each].remove(stream)
            ended = [each for each in knapsack.rooms[stream] if not left[each]]
            for each in ended:
                del left[each]
            yield stream, ended


def _extend(knapsack: Knapsack, prices: list[float], beam: Beam, stream: int, ended: list[int]) -> Beam:
    """Picks promise their utility less the price of their air, and of what is left in groups that have ended."""
    bid = _bid(knapsack.rooms[stream], prices)
    wasted = [(FIELD * group, prices[group] / FULL) for group in ended]
    others = ~sum(MASK << shift for shift, _ in wasted)
    extended: Beam = {}
    for before, (promise, total, picks) in beam.items():
        for step, (kbps, utility, air) in enumerate(knapsack.steps[stream]):
            used, score = before + air, promise + utility - bid * kbps
            if used & knapsack.overload:
                break
            for shift, price in wasted:
                score -= price * (LAST - (used >> shift & MASK))
            used &= others
            if used not in extended or extended[used][0] < score:
                extended[used] = score, total + utility, (stream, step, picks)
    return extended


def _prune(beam: Beam, width: int) -> Beam:
    """Half are the most promising. The rest are spread over all utilities, for one huge step can distort a price."""
    if len(beam) <= width:
        return beam
    states, half = sorted(beam.items(), key=lambda item: -item[1][0]), width // 2
    utilities = [utility for _, utility, _ in beam.values()]
    low, band = min(utilities), (max(utilities) - min(utilities)) / half or 1
    spread = {(item[1][1] - low) // band: item for item in reversed(states[half:])}
    return dict([*states[:half], *spread.values()])
