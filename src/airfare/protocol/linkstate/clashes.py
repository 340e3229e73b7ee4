"""Finds two relays whose names have the same tag. On the wire they look like one, so each hides the other's links.

A relay that sees such a clash on a channel is in doubt there: nothing is raised on its links until one is renamed.
"""

from collections.abc import Callable, Collection, Iterable, Iterator

from airfare.protocol.transport.peers import Peers


class Clashes:
    def __init__(self, peers: Peers, on_change: Callable[[], None]) -> None:
        """`on_change` is called when the first clash has appeared, or the last has gone."""
        self._peers, self._on_change = peers, on_change
        self._ignored: frozenset[str] = frozenset()
        self._advertised: dict[int, list[str]] = {}  # the names of each tag that has several

    def __bool__(self) -> bool:
        return bool(self._ignored or self._advertised)

    def __iter__(self) -> Iterator[tuple[str, str]]:
        """Yields each name that should be changed, with the name that has the same tag."""
        for name in sorted(self._ignored):
            yield name, self._peers.namesake_of(name) or name
        for first, *others in self._advertised.values():
            yield from ((name, first) for name in others)

    @property
    def tags(self) -> Collection[int]:
        """The tags that stand for more than one relay in the link state."""
        return self._advertised.keys()

    def on_ignored(self, names: Iterable[str]) -> None:
        """Notes the relays that the radio hears, but that cannot be neighbours because their tags are taken."""
        had_any, self._ignored = bool(self), frozenset(names)
        if bool(self) != had_any:
            self._on_change()

    def on_advertised(self, tag: int, names: set[str]) -> None:
        """Notes all the names that the link state now gives for a tag."""
        had_any = bool(self)
        known = self._peers.name_of(tag)
        ordered = [known, *sorted(names - {known})] if known else sorted(names)
        if len(ordered) > 1:
            self._advertised[tag] = ordered
        else:
            self._advertised.pop(tag, None)
        if bool(self) != had_any:
            self._on_change()
