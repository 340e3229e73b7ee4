"""Lets a model use the product's own mutable objects as immutable states.

A state is reached by replaying its events on a new object. States that look the same are one `Node`, and each step
from a node is made only once. So the real code runs some thousands of times, however many worlds its states are in.
"""

from collections.abc import Callable, Hashable
from typing import Any, Generic, Protocol, TypeAlias, TypeVar

import msgspec

View_co = TypeVar("View_co", covariant=True)


class Event:
    """A call of one of a machine's methods. Equal events are one object, which makes them quick to compare."""

    __slots__ = ("arguments", "method")

    def __init__(self, method: str, arguments: tuple[Hashable, ...]) -> None:
        self.method, self.arguments = method, arguments

    def __repr__(self) -> str:
        return " ".join([self.method, *map(_brief, self.arguments)])


_EVENTS: dict[tuple[str, tuple[Hashable, ...]], Event] = {}


def event(method: str, *arguments: Hashable) -> Event:
    return _EVENTS.get((method, arguments)) or _EVENTS.setdefault((method, arguments), Event(method, arguments))


class Machine(Protocol[View_co]):
    def state(self) -> object:
        """Returns everything on which the machine's future depends."""

    def view(self) -> View_co:
        """Returns what the model needs to know of it."""


class Node(Generic[View_co]):
    __slots__ = ("_history", "_make", "_next", "_siblings", "view")

    def __init__(self, make: Callable[[], Machine[View_co]], view: View_co) -> None:
        self.view, self._make = view, make
        self._history: tuple[Event, ...] = ()
        self._next: dict[Event, Node[View_co]] = {}
        self._siblings: dict[Hashable, Node[View_co]] = {}

    def __repr__(self) -> str:
        return repr(self.view)

    def after(self, step: Event) -> "Node[View_co]":
        return self._next.get(step) or self._next.setdefault(step, self._replay((*self._history, step)))

    def _replay(self, history: tuple[Event, ...]) -> "Node[View_co]":
        machine = self._make()
        for step in history:
            getattr(machine, step.method)(*step.arguments)
        key = frozen(machine.state(), {})
        if (node := self._siblings.get(key)) is None:
            node = self._siblings[key] = Node(self._make, machine.view())
            node._history, node._siblings = history, self._siblings
        return node


def first_node(make: Callable[[], Machine[View_co]]) -> Node[View_co]:
    return Node(make, make().view())


Seen: TypeAlias = dict[int, int]


def frozen(value: Any, seen: Seen) -> Hashable:
    """Returns a value that is equal for two graphs of objects only if they have the same shape and contents."""
    if value is None or isinstance(value, int | float | str | msgspec.Struct | msgspec.UnsetType):
        return value
    if isinstance(value, tuple | list):
        return tuple([frozen(each, seen) for each in value])
    if isinstance(value, dict):
        return tuple([(frozen(key, seen), frozen(each, seen)) for key, each in value.items()])
    if id(value) in seen:
        return "the same as", seen[id(value)]
    seen[id(value)] = len(seen)
    if hasattr(value, "state"):
        return frozen(value.state(), seen)
    return frozen([getattr(value, name) for name in getattr(value, "__slots__", None) or vars(value)], seen)


_SHOWN = ("stamp", "stamps", "has_contact", "tenure", "version", "route", "promise", "reserved")


def _brief(value: object) -> str:
    """Leaves the fields that have no part in safety out of a trace."""
    if isinstance(value, tuple):
        return f"({' '.join(map(_brief, value))})"
    if not isinstance(value, msgspec.Struct):
        return str(value)
    fields = [f"{name}={_brief(getattr(value, name))}" for name in _SHOWN if hasattr(value, name)]
    return f"{type(value).__name__}({' '.join(fields)})"
