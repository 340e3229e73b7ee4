"""Plain annealing, which lost. It can stand in for `protocol/policy/deals/search.py` as of `4ad72fa`.

Every home must come to the same answer. So the search is seeded, reads no clock, and uses only the arithmetic that
IEEE 754 pins down: a random threshold stands in for the usual exponential.
"""

from collections.abc import Generator, Sequence
from random import Random
from typing import NamedTuple

from airfare.protocol.wire import Claim

MOVES_PER_STREAM = 1500
MAX_MOVES = 200_000
MIN_MOVES = 20_000
COOLING_STEPS = 50
HOT = 1
COOLING = 0.88

# The loads of all groups are bit fields of one integer, so that one addition loads a whole path.
FULL = 1 << 48  # a group's room
FIELD = 51  # bits for each group
OVERFLOW = 1 << FIELD - 1  # the bit that is set in the field of an overloaded group


class Option(NamedTuple):
    """A number of layers for one stream. Option 0 is its base layer, which adds nothing and takes no room."""

    utility: float
    air: int


def search(claims: Sequence[Claim]) -> Generator[None, None, dict[int, int]]:
    """Gives each stream's number of layers. It yields after every few milliseconds of work."""
    knapsack = Knapsack(claims)
    best, most = knapsack.chosen.copy(), knapsack.utility
    moves = min(MOVES_PER_STREAM * len(claims), MAX_MOVES) // COOLING_STEPS
    steps = sorted(options[-1].utility / len(options) for options in knapsack.options)
    for _ in range(max(1, MIN_MOVES // (moves * COOLING_STEPS))):
        temperature = HOT * steps[-1]
        for _ in range(COOLING_STEPS):
            for _ in range(moves):
                knapsack.try_a_move(temperature)
                if knapsack.utility > most:
                    best, most = knapsack.chosen.copy(), knapsack.utility
            temperature *= COOLING
            yield
    return {claim.stream: option + 1 for claim, option in zip(claims, best, strict=True)}


class Knapsack:
    """A choice of one option for each stream, which always fits. Streams and groups are numbered from 0."""

    def __init__(self, claims: Sequence[Claim]) -> None:
        members: dict[tuple[int, int], list[int]] = {}
        for stream, claim in enumerate(claims):
            for stake in claim.stakes:
                members.setdefault(stake.key, []).append(stream)
        shifts = {key: FIELD * group for group, key in enumerate(members)}
        self.options = [_options(claim, shifts) for claim in claims]
        self.chosen = [0] * len(claims)
        self.utility = 0.0
        self._members = list(members.values())
        self._overflow = sum(OVERFLOW << shift for shift in shifts.values())
        self._loads = sum(OVERFLOW - 1 - FULL << shift for shift in shifts.values())
        self._random = Random(0).random  # the one method whose numbers no version of Python may change

    def try_a_move(self, temperature: float) -> None:
        """Gives one stream another option, and lowers random rivals until it fits. A small loss is accepted."""
        random, chosen = self._random, self.chosen
        stream = int(random() * len(chosen))
        options = self.options[stream]
        option = int(random() * len(options))
        old, new = options[chosen[stream]], options[option]
        gain, least_gain = new.utility - old.utility, -temperature * random()
        loads = self._loads + new.air - old.air
        moved = {stream: option}
        while gain > least_gain and (overloads := loads & self._overflow):
            members = self._members[overloads.bit_length() // FIELD - 1]
            rival = members[int(random() * len(members))]
            level = moved.get(rival, chosen[rival])
            if level:
                moved[rival] = level - 1
                new, old = self.options[rival][level - 1 : level + 1]
                gain += new.utility - old.utility
                loads += new.air - old.air
        if gain > least_gain:
            self._loads = loads
            self.utility += gain
            for each, option in moved.items():
                chosen[each] = option


def _options(claim: Claim, shifts: dict[tuple[int, int], int]) -> list[Option]:
    """Those that would fit if every other stream had only its base layer."""
    least_room = min(stake.bps for stake in claim.stakes)
    return [
        Option(utility, sum(int(1000 * kbps / stake.bps * FULL) << shifts[stake.key] for stake in claim.stakes))
        for kbps, utility in claim.layers
        if 1000 * kbps <= least_room
    ]
