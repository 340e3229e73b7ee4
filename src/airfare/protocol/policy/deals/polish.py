"""A better choice of steps, by forcing one in and mending the rest. It is at its best where groups are sparse."""

from collections.abc import Generator
from random import Random

from airfare.protocol.constants import POLISH_SLICE, POLISH_TRIES, POLISH_WORK
from airfare.protocol.policy.deals.knapsack import FIELD, Knapsack


def polish(knapsack: Knapsack, chosen: list[int]) -> Generator[None, None, list[int]]:
    """Gives each stream's step. It yields after every few milliseconds of work."""
    packing, work = Packing(knapsack, chosen), 0
    for _ in range(POLISH_TRIES * len(chosen)):
        packing.try_a_change()
        if packing.work > POLISH_WORK:
            break
        if packing.work > work + POLISH_SLICE:
            work = packing.work
            yield
    return packing.chosen


class Packing:
    def __init__(self, knapsack: Knapsack, chosen: list[int]) -> None:
        self._knapsack, self._steps, self.chosen = knapsack, knapsack.steps, chosen
        self._random = Random(0).random  # the one method whose numbers no version of Python may change
        self._used = knapsack.empty + sum(steps[step].air for steps, step in zip(self._steps, chosen, strict=True))
        self._rivals = [{each for group in rooms for each in knapsack.members[group]} for rooms in knapsack.rooms]
        self._gain = 0.0
        self.work = self._enough = 0

    def try_a_change(self) -> None:
        """One that takes more than a slice of work is given up."""
        chosen, used, self._gain, self._enough = self.chosen.copy(), self._used, 0.0, self.work + POLISH_SLICE
        stream = int(self._random() * len(chosen))
        self._move(stream, int(self._random() * len(self._steps[stream])))
        if self.chosen[stream] != chosen[stream]:
            lowered = self._make_room(stream) if self.chosen[stream] > chosen[stream] else [stream]
            self._fill(sorted(set[int]().union(*[self._rivals[each] for each in lowered]) - {stream}))
        if self._gain <= 0 or self.work >= self._enough:
            self.chosen, self._used = chosen, used

    def _make_room(self, stream: int) -> list[int]:
        """Returns the streams that it has lowered."""
        lowered = []
        while self.work < self._enough and (overload := self._used & self._knapsack.overload):
            members = self._knapsack.members[overload.bit_length() // FIELD - 1]
            others = [each for each in members if self.chosen[each] and each != stream]
            lowered.append(min(others, key=lambda each: self._worth(each, self.chosen[each])))
            self._move(lowered[-1], self.chosen[lowered[-1]] - 1)
        return lowered

    def _fill(self, streams: list[int]) -> None:
        while self.work < self._enough and (streams := [each for each in streams if self._can_rise(each)]):
            best = max(streams, key=lambda each: self._worth(each, self.chosen[each] + 1))
            self._move(best, self.chosen[best] + 1)

    def _can_rise(self, stream: int) -> bool:
        steps, step = self._steps[stream], self.chosen[stream]
        self.work += 1
        if step + 1 == len(steps):
            return False
        return not (self._used + steps[step + 1].air - steps[step].air) & self._knapsack.overload

    def _worth(self, stream: int, step: int) -> float:
        """Utility for a kbps, blurred so that tries differ."""
        low, high = self._steps[stream][step - 1 : step + 1]
        self.work += 1
        return self._random() * (high.utility - low.utility) / (high.kbps - low.kbps or 1)

    def _move(self, stream: int, step: int) -> None:
        old, new = self._steps[stream][self.chosen[stream]], self._steps[stream][step]
        self.chosen[stream] = step
        self._used += new.air - old.air
        self._gain += new.utility - old.utility
        self.work += 4
