"""A relay's processor. Its work is counted and never timed, so that a run stays repeatable."""

import gc
import sys
from collections.abc import Callable, Sequence
from types import FrameType
from typing import TypeVar, TypeVarTuple

from airfare_lab.simulator.hazards import SlowProcessor

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")
_SAMPLE_S, _SAMPLE_EVENTS, _SAMPLE_CALLS = 0.008, 50, 16_000  # a server's time for so many events, or so many calls
_ONCE_IN_A_PROCESS = frozenset({"__subclasscheck__", "__subclasshook__", "_check_methods"})  # Python caches these


class Processor:
    """Computing takes no time, except while a `SlowProcessor` hazard lasts."""

    def __init__(self, hazards: Sequence[SlowProcessor]) -> None:
        self.hazards: list[SlowProcessor] = []
        self._counts_calls = False
        self._steps = 0
        self._calls = 0
        for hazard in hazards:
            self.add(hazard)

    def add(self, hazard: SlowProcessor) -> None:
        self.hazards.append(hazard)
        if hazard.call_s:
            self._counts_calls = True
            _empty_caches()

    def run(self, step: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> _Result:
        """Has the relay take one step: an input, or a poll."""
        self._steps += 1
        if not self._counts_calls:
            return step(*arguments)
        profiler, was_collecting = sys.getprofile(), gc.isenabled()
        gc.disable()  # A collection runs others' callbacks and finalizers, at times that no seed decides.
        sys.setprofile(self._count_call)
        try:
            return step(*arguments)
        finally:
            sys.setprofile(profiler)
            if was_collecting:
                gc.enable()

    def charge(self, now: float, outputs: int) -> float:
        """Returns the seconds to charge for the work since the last charge, plus this many outputs."""
        seconds = self.owed(now, outputs)
        self._steps = self._calls = 0
        return seconds

    def owed(self, now: float, outputs: int) -> float:
        """Returns what `charge` would. Its own arithmetic is not counted."""
        if not self.hazards:
            return 0.0
        profiler = sys.getprofile()
        sys.setprofile(None)
        events, calls = self._steps + outputs, self._calls
        lasting = (hazard for hazard in self.hazards if hazard.begin <= now < hazard.end)
        seconds = sum(min(events * each.event_s + calls * each.call_s, each.longest_s) for each in lasting)
        sys.setprofile(profiler)
        return seconds

    def speed(self, now: float) -> float:
        """Returns its share of a server's core, by what it would charge for one sample of work."""
        lasting = (each for each in self.hazards if each.is_measured and each.begin <= now < each.end)
        costs = (min(_SAMPLE_EVENTS * each.event_s + _SAMPLE_CALLS * each.call_s, each.longest_s) for each in lasting)
        return _SAMPLE_S / max(sum(costs), _SAMPLE_S)

    def _count_call(self, frame: FrameType, event: str, argument: object) -> None:
        """Python reports each turn of a generator as a call, so a search through a table counts by its length."""
        if event in ("call", "c_call") and frame.f_code.co_name not in _ONCE_IN_A_PROCESS:
            self._calls += 1


def _empty_caches() -> None:
    """A hit saves calls, so what an earlier run has left in the protocol's caches would change this run's timing."""
    for name, module in list(sys.modules.items()):
        if name.startswith("airfare.protocol."):
            for each in vars(module).values():
                if hasattr(each, "cache_clear"):
                    each.cache_clear()
