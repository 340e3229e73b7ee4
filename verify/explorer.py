"""A breadth-first explorer: it visits every state that a model can reach, and checks each one.

The search is breadth first so that the first failure it finds has the shortest possible trace.
"""

import time
from collections import deque
from collections.abc import Hashable, Iterable
from dataclasses import dataclass
from typing import Any, Generic, Protocol, TypeVar

State = TypeVar("State", bound=Hashable)
Item = TypeVar("Item")


class Model(Protocol[State]):
    """One case to explore. It must be picklable, since cases run in processes of their own."""

    @property
    def name(self) -> str: ...

    def initial(self) -> Iterable[State]: ...

    def moves(self, state: State) -> Iterable[tuple[object, State]]:
        """Yields each possible next step, as a label for the trace and the state that follows.

        A label is a string, or a tuple of words, which is cheaper to make. An AssertionError from the code under
        test is a failure too.
        """

    def check(self, state: State) -> None:
        """Asserts the invariants."""


@dataclass(frozen=True)
class Failure:
    reason: str
    trace: tuple[str, ...]  # the labels of the moves that lead to it
    state: str

    def __str__(self) -> str:
        steps = [f"{number:4}. {label}" for number, label in enumerate(self.trace, 1)]
        return "\n".join([self.reason, *steps, f"      ends in {self.state}"])


@dataclass(frozen=True)
class Result:
    name: str
    states: int
    seconds: float
    failure: Failure | None


def put(items: tuple[Item, ...], index: int, item: Item) -> tuple[Item, ...]:
    """Returns a copy with one item replaced."""
    return (*items[:index], item, *items[index + 1 :])


def explore(model: Model[Any]) -> Result:
    began = time.process_time()
    search = _Search(model)
    failure = search.run()
    return Result(model.name, len(search.parents), time.process_time() - began, failure)


class _Search(Generic[State]):
    def __init__(self, model: Model[State]) -> None:
        self.model = model
        self.parents: dict[State, State | None] = dict.fromkeys(model.initial())

    def run(self) -> Failure | None:
        frontier = deque(self.parents)
        while frontier:
            state = frontier.popleft()
            try:
                self.model.check(state)
                for _, successor in self.model.moves(state):
                    if successor not in self.parents:
                        self.parents[successor] = state
                        frontier.append(successor)
            except AssertionError as error:
                return Failure(str(error) or "an assertion failed", self._trace_to(state), repr(state))
        return None

    def _trace_to(self, state: State) -> tuple[str, ...]:
        """Rebuilds the labels of the moves that lead to a state. The search does not keep them, to save memory."""
        labels = []
        while (parent := self.parents[state]) is not None:
            label = next(label for label, successor in self.model.moves(parent) if successor == state)
            labels.append(" ".join(map(str, label)) if isinstance(label, tuple) else str(label))
            state = parent
        return tuple(reversed(labels))
