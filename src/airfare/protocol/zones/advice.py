"""A steward solves the joint problem of the zones whose bulletins it has, to guide its bargains.

Its neighbours may know slightly different zones, so the result binds nobody. But zones that share many streams know
nearly the same, and those are the ones whose bargains would not settle by themselves.
"""

from collections.abc import Callable
from typing import TypeAlias

from airfare.protocol.allocation import joint
from airfare.protocol.allocation.allocator import Allocator
from airfare.protocol.allocation.fallback import report_failure
from airfare.protocol.allocation.statement import Statement
from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.worker import Worker
from airfare.protocol.zones.constants import ADVICE_S

Problem: TypeAlias = tuple[Statement, ...]
Layers: TypeAlias = dict[int, int]
Client: TypeAlias = Callable[[Layers], None]


class Solver:
    """Solves for all of a relay's stewards, since those of its channels mostly have the same problem.

    Each gets a quick result, and then the best. It has a worker of its own, so that no cut waits for it.
    """

    def __init__(self, clock: Clock) -> None:
        self._worker = Worker(clock)
        self._alarm = Alarm(clock, lambda: self._worker.decide(self._solve))
        self._problems: dict[Client, Problem] = {}  # oldest first
        self._in_hand: Problem | None = None
        self._quick_result: Layers | None = None  # of that problem

    def ask(self, client: Client, problem: Problem) -> None:
        self._problems[client] = problem
        if problem == self._in_hand and self._quick_result is not None:
            client(self._quick_result)
        self._alarm.within(0)

    def withdraw(self, client: Client) -> None:
        """A problem that nobody has any more is given up, since a slow processor can take seconds to finish it."""
        self._problems.pop(client, None)
        if self._in_hand and self._in_hand not in self._problems.values():
            self._worker.close()
            self._in_hand = self._quick_result = None
            self._alarm.within(0)

    def _solve(self) -> None:
        while self._problems:
            problem = self._in_hand = next(iter(self._problems.values()))
            try:
                self._quick_result = joint.quick_layers(problem)
                self._tell(problem, self._quick_result)
                best = joint.best_layers(problem)
            except Exception:
                report_failure()
                best = {}
            self._tell(problem, best)
            self._problems = {client: each for client, each in self._problems.items() if each != problem}
            self._in_hand = self._quick_result = None

    def _tell(self, problem: Problem, layers: Layers) -> None:
        for client, each in self._problems.items():
            if each == problem:
                client(layers)


class Adviser:
    def __init__(self, clock: Clock, allocator: Allocator, solver: Solver) -> None:
        self._clock, self._allocator, self._solver = clock, allocator, solver
        self._problem: Problem = ()
        self._layers: Layers = {}
        self._ask_alarm = Alarm(clock, self._ask)
        self._advise_alarm = Alarm(clock, lambda: allocator.worker.decide(self._advise))

    def close(self) -> None:
        self._ask_alarm.cancel()
        self._advise_alarm.cancel()
        self._solver.withdraw(self._take)

    def consider(self, statements: list[Statement]) -> None:
        """Bulletins arrive one by one, so it solves only once they have stopped changing."""
        problem = tuple([statement for statement in statements if statement.constraints])
        if problem != self._problem:
            self._problem = problem
            self._solver.withdraw(self._take)
            self._ask_alarm.move(self._clock.now + ADVICE_S)

    def _ask(self) -> None:
        if len(self._problem) > 1:
            self._solver.ask(self._take, self._problem)
        else:
            self._take({})

    def _take(self, layers: Layers) -> None:
        if layers or self._layers:
            self._layers = layers
            self._advise_alarm.within(0)

    def _advise(self) -> None:
        self._allocator.pooling.advise(self._layers)
        self._allocator.wake()
