"""The best choice of layers for a cluster's claims, by a beam search that is guided by prices.

Every home must come to the same answer, so it uses no clock, no chance, and only arithmetic that IEEE 754 pins down.
"""

import math
from collections.abc import Generator, Iterator, Sequence
from typing import TypeAlias

from airfare.protocol.constants import MAX_BEAM, PRICING_DECAY, PRICING_GAIN, PRICING_STEPS, SEARCH_WORK
from airfare.protocol.wire import Claim, Stake

Group: TypeAlias = tuple[int, int]
Picks: TypeAlias = tuple[int, "Picks"] | None
"""The layers chosen so far, the latest first."""
Beam: TypeAlias = dict[int, tuple[float, float, Picks]]
"""By the air that is used: how much the choices so far promise, their utility, and what they are."""

FULL = 1 << 48  # a group's room. All groups' loads are fields of one integer, so a layer is tried by one addition
FIELD = 51  # bits, of which the highest is set by an overload
EMPTY = (1 << FIELD - 1) - 1 - FULL
MASK = (1 << FIELD) - 1


def search(claims: Sequence[Claim]) -> Generator[None, None, dict[int, int]]:
    """Gives each stream's number of layers. It yields after every few milliseconds of work."""
    members: dict[Group, list[Claim]] = {}
    for claim in claims:
        for stake in claim.stakes:
            members.setdefault(stake.key, []).append(claim)
    prices = yield from _price(claims, members)
    shifts = {group: FIELD * n for n, group in enumerate(members)}
    overload = sum(1 << shift + FIELD - 1 for shift in shifts.values())
    width = min(2 + SEARCH_WORK // sum(len(claim.layers) for claim in claims), MAX_BEAM)
    beam: Beam = {sum(EMPTY << shift for shift in shifts.values()): (0.0, 0.0, None)}
    order = list(_order(members, prices))
    for claim, closed in order:
        yield
        wasted = [(shifts[group], prices[group] / FULL) for group in closed]
        beam = _prune(_extend(beam, list(_steps(claim, prices, shifts)), overload, wasted), width)
    (_, _, picks), layers = max(beam.values(), key=lambda state: state[1]), {}
    while picks:
        layers[order.pop()[0].stream], picks = picks
    return layers


def _price(claims: Sequence[Claim], members: dict[Group, list[Claim]]) -> Generator[None, None, dict[Group, float]]:
    """The mesh's own law, on paper and with no delay. A price is for all of a group's room."""
    prices = {group: math.fsum(claim.layers[-1][1] for claim in its) / 4 for group, its in members.items()}
    ladders, gain = [(claim, _fitting(claim)) for claim in claims], PRICING_GAIN
    for _ in range(PRICING_STEPS):
        yield
        loads = dict.fromkeys(prices, 0.0)
        for claim, layers in ladders:
            bid = _bid(claim, prices)
            _, kbps = max([(utility - bid * kbps, kbps) for kbps, utility in layers])
            for stake in claim.stakes:
                loads[stake.key] += kbps / stake.room
        for group, load in loads.items():
            step = gain * max(-0.5, min(load - 1, 0.5))
            prices[group] *= (1 + step) / (1 - step)
        gain *= PRICING_DECAY
    return prices


def _fitting(claim: Claim) -> list[tuple[float, float]]:
    room = min([stake.room for stake in claim.stakes])
    return [(kbps, utility) for kbps, utility in claim.layers if kbps <= room]


def _bid(claim: Claim, prices: dict[Group, float]) -> float:
    return math.fsum([prices[stake.key] / stake.room for stake in claim.stakes])


def _order(members: dict[Group, list[Claim]], prices: dict[Group, float]) -> Iterator[tuple[Claim, list[Group]]]:
    """Each claim, with the groups that it is the last of. Small and dear groups end first, large steps first."""
    left = {group: {claim.stream: claim for claim in claims} for group, claims in members.items()}
    while left:
        group = max(left, key=lambda group: prices[group] / len(left[group]) ** 2)
        for claim in sorted(left[group].values(), key=lambda claim: _stake(claim, group).room / claim.layers[1][0]):
            for stake in claim.stakes:
                del left[stake.key][claim.stream]
            closed = [stake.key for stake in claim.stakes if not left[stake.key]]
            for each in closed:
                del left[each]
            yield claim, closed


def _stake(claim: Claim, group: Group) -> Stake:
    return next(stake for stake in claim.stakes if stake.key == group)


def _steps(claim: Claim, prices: dict[Group, float], shifts: dict[Group, int]) -> Iterator[tuple[int, float, float]]:
    """For each number of layers that could fit: its air, its utility less that air's price, and its utility."""
    bid = _bid(claim, prices)
    for kbps, utility in _fitting(claim):
        air = sum(int(kbps / stake.room * FULL) << shifts[stake.key] for stake in claim.stakes)
        yield air, utility - bid * kbps, utility


def _extend(beam: Beam, steps: list[tuple[int, float, float]], overload: int, wasted: list[tuple[int, float]]) -> Beam:
    """By one more stream. Air that is left in a group with no more streams to come is `wasted`, at that price."""
    others = ~sum(MASK << shift for shift, _ in wasted)
    extended: Beam = {}
    for before, (promise, utility, picks) in beam.items():
        for layers, (air, profit, more) in enumerate(steps, 1):
            used, score = before + air, promise + profit
            if used & overload:
                break
            for shift, price in wasted:
                score -= price * (EMPTY + FULL - (used >> shift & MASK))
            used &= others
            if used not in extended or extended[used][0] < score:
                extended[used] = score, utility + more, (layers, picks)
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
