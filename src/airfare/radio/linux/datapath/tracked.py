"""A mapping that remembers which keys have changed, so that its reader never has to scan it."""

from collections.abc import Iterator, MutableMapping
from typing import TypeVar

K = TypeVar("K")
V = TypeVar("V")


class Tracked(MutableMapping[K, V]):
    """Assigning an equal value is no change. It can have only one reader, since `take_changed` forgets the changes."""

    def __init__(self) -> None:
        self._values: dict[K, V] = {}
        self._changed: set[K] = set()

    def take_changed(self) -> set[K]:
        """The keys that have been added, changed or removed since the last call."""
        changed, self._changed = self._changed, set()
        return changed

    def __setitem__(self, key: K, value: V) -> None:
        if key not in self._values or self._values[key] != value:
            self._values[key] = value
            self._changed.add(key)

    def __delitem__(self, key: K) -> None:
        del self._values[key]
        self._changed.add(key)

    def __getitem__(self, key: K) -> V:
        return self._values[key]

    def __contains__(self, key: object) -> bool:
        return key in self._values

    def __iter__(self) -> Iterator[K]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)
