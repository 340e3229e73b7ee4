"""A steward solves the joint problem of the zones whose bulletins it has, to guide its bargains.

Its neighbours may know slightly different zones, so the result binds nobody. But zones that share many streams know
nearly the same, and those are the ones whose bargains would not settle by themselves.
"""

from airfare.protocol.allocation import joint
from airfare.protocol.allocation.allocator import Allocator
from airfare.protocol.allocation.fallback import report_failure
from airfare.protocol.allocation.statement import Statement
from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.worker import Worker
from airfare.protocol.zones.constants import ADVICE_S


class Adviser:
    def __init__(self, clock: Clock, allocator: Allocator) -> None:
        self._clock, self._allocator = clock, allocator
        self._statements: list[Statement] = []
        self._layers: dict[int, int] = {}
        self._solver = Worker(clock)  # which is not the steward's own, so that no cut waits for it
        self._solve_alarm = Alarm(clock, lambda: self._solver.decide(self._solve))
        self._advise_alarm = Alarm(clock, lambda: allocator.worker.decide(self._advise))

    def close(self) -> None:
        self._solve_alarm.cancel()
        self._advise_alarm.cancel()
        self._solver.close()

    def consider(self, statements: list[Statement]) -> None:
        """Bulletins arrive one by one, so it solves only once they have stopped changing."""
        statements = [statement for statement in statements if statement.constraints]
        if statements != self._statements:
            self._statements = statements
            self._solve_alarm.move(self._clock.now + ADVICE_S)

    def _solve(self) -> None:
        try:
            layers = joint.best_layers(self._statements) if len(self._statements) > 1 else {}
        except Exception:
            report_failure()
            layers = {}
        if layers or self._layers:
            self._layers = layers
            self._advise_alarm.within(0)

    def _advise(self) -> None:
        self._allocator.pooling.advise(self._layers)
        self._allocator.wake()
