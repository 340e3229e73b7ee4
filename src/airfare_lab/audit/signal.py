"""Step functions of time. Each promise is written as arithmetic on them, so that it is checked at every instant."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import reduce
from math import inf
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Array: TypeAlias = NDArray[np.float64]
Span: TypeAlias = tuple[float, float]

DIGITS = 6  # times are rounded to microseconds, so that 0.1 + 2.0 is the instant 2.1
INSTANT_S = 10.0**-DIGITS


@dataclass(frozen=True, slots=True, eq=False)
class Signal:
    """`values[i]` holds from `times[i]` until the next time. `times[0]` is minus infinity. Truth is 1 or 0."""

    times: Array
    values: Array

    @staticmethod
    def of(first: float, steps: Iterable[tuple[float, float]] = ()) -> "Signal":
        """Builds a signal from steps sorted by time. Of several steps at one instant, the last counts."""
        times, values = np.array([(-inf, first), *steps], dtype=np.float64).T
        times = times.round(DIGITS)
        last = np.append(times[1:] != times[:-1], True)
        return _merged(times[last], values[last])

    @staticmethod
    def during(begin: float, end: float = inf) -> "Signal":
        return Signal.of(0, [(begin, 1), (end, 0)] if end < inf else [(begin, 1)]) if begin < end else NEVER

    @property
    def changes(self) -> Array:
        return self.times[1:]

    def at(self, t: float) -> float:
        return float(self.values[self._index(t)])

    def sample(self, times: Array) -> Array:
        return self.values[self.times.searchsorted(times, "right") - 1]

    def between(self, begin: float, end: float) -> Array:
        """Every value taken from `begin` to `end`, both included."""
        return self.values[self._index(begin) : self._index(max(begin, end)) + 1]

    def always(self, begin: float, end: float) -> bool:
        return bool(self.between(begin, end).all())

    def ever(self, begin: float = -inf, end: float = inf) -> bool:
        return bool(self.between(begin, end).any())

    def true_until(self, t: float) -> float:
        """The first instant from `t` on at which it is zero."""
        first = self._index(t)
        zeros = np.flatnonzero(self.values[first:] == 0)
        return max(t, float(self.times[first + zeros[0]])) if len(zeros) else inf

    def spans(self) -> Iterator[Span]:
        """The stretches in which it is not zero."""
        truth = self > 0
        edges = [*truth.times.tolist(), inf]
        return ((edges[i], edges[i + 1]) for i in np.flatnonzero(truth.values))

    def integral(self, begin: float, end: float) -> float:
        return float(np.diff(np.append(self.times, inf).clip(begin, end)) @ self.values)

    def highest(self, last_s: float) -> "Signal":
        """At each instant, the highest value of the last `last_s` seconds."""
        return self._over_window(np.maximum, last_s)

    def lowest(self, last_s: float) -> "Signal":
        return self._over_window(np.minimum, last_s)

    def steady(self, last_s: float) -> "Signal":
        """True where it has not changed in the last `last_s` seconds."""
        return combine(np.equal, self.highest(last_s), self.lowest(last_s))

    def scaled(self, factor: float) -> "Signal":
        return self if factor == 1 else _merged(self.times, self.values * factor)

    def ahead(self, by_s: float) -> "Signal":
        """At each instant, the value that it will have `by_s` seconds later."""
        return Signal((self.times - by_s).round(DIGITS), self.values)

    def equals(self, value: float) -> "Signal":
        return _merged(self.times, self.values == value)

    def __gt__(self, value: float) -> "Signal":
        return _merged(self.times, self.values > value)

    def __invert__(self) -> "Signal":
        return self.equals(0)

    def __and__(self, other: "Signal") -> "Signal":
        return least((self, other))

    def __or__(self, other: "Signal") -> "Signal":
        return greatest((self, other))

    def __mul__(self, other: "Signal") -> "Signal":
        return combine(np.multiply, self, other)

    def __truediv__(self, other: "Signal") -> "Signal":
        """Divides the signals. The result is zero where `other` is zero."""
        return combine(lambda a, b: np.divide(a, b, out=np.zeros_like(a), where=b != 0), self, other)

    def _index(self, t: float) -> int:
        return int(self.times.searchsorted(round(t, DIGITS), "right")) - 1

    def _over_window(self, pick: np.ufunc, last_s: float) -> "Signal":
        if len(self.times) == 1:
            return self
        forgotten = (self.times + last_s).round(DIGITS)  # when each step's predecessor leaves the window
        times = np.union1d(self.times, forgotten)
        bounds = np.column_stack((forgotten.searchsorted(times, "right") - 1, self.times.searchsorted(times, "right")))
        return _merged(times, pick.reduceat(np.append(self.values, 0), bounds.ravel())[::2])


def _merged(times: Array, values: NDArray[Any]) -> Signal:
    new = np.ones(len(times), dtype=bool)
    new[1:] = values[1:] != values[:-1]
    return Signal(times[new], values[new].astype(np.float64))


NEVER = Signal.of(0)
ALWAYS = Signal.of(1)


def instants(signals: Sequence[Signal]) -> Array:
    """The times of all their steps."""
    return np.unique(np.concatenate([signal.times for signal in signals]))


def combine(function: Callable[..., NDArray[Any]], *signals: Signal) -> Signal:
    times = instants(signals)
    return _merged(times, function(*(signal.sample(times) for signal in signals)))


def _fold(operation: np.ufunc, signals: Iterable[Signal], empty: Signal) -> Signal:
    parts = list(signals) or [empty]
    if len(parts) == 1:
        return parts[0]
    times = instants(parts)
    return _merged(times, reduce(operation, (part.sample(times) for part in parts)))


def total(signals: Iterable[Signal]) -> Signal:
    return _fold(np.add, signals, NEVER)


def greatest(signals: Iterable[Signal]) -> Signal:
    """Returns the pointwise maximum, which for boolean signals means "any of them"."""
    return _fold(np.maximum, signals, NEVER)


def least(signals: Iterable[Signal]) -> Signal:
    """Returns the pointwise minimum, which for boolean signals means "all of them"."""
    return _fold(np.minimum, signals, ALWAYS)
