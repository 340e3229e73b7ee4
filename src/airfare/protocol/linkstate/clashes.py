"""Finds two relays whose names have the same tag. On the wire they look like one, so each hides the other's links.

A relay that sees such a clash on a channel is in doubt there: nothing is raised on its links until one is renamed.
If the clash cuts it off from a neighbour, it cannot see that one's streams, so its links carry only base layers.
"""

from collections.abc import Callable, Collection, Iterable, Iterator

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import WARNED_S
from airfare.protocol.transport.peers import Peers


class Clashes:
    def __init__(self, peers: Peers, on_change: Callable[[], None]) -> None:
        """`on_change` is called when a clash has appeared or gone."""
        self._peers, self._on_change = peers, on_change
        self._ignored: frozenset[str] = frozenset()
        self._advertised: dict[int, list[str]] = {}  # the names of each tag that has several
        self._warned_by: str | None = None  # a neighbour that hears our namesake
        self._warning_ends = Alarm(peers.clock, lambda: self.on_warning(None))

    def __bool__(self) -> bool:
        return self.cut_off or bool(self._advertised)

    def __iter__(self) -> Iterator[tuple[str, str]]:
        """Yields each name that should be changed, with the name that has the same tag."""
        for name in sorted(self._ignored):
            yield name, self._peers.namesake_of(name) or name
        for first, *others in self._advertised.values():
            yield from ((name, first) for name in others)
        if self._warned_by:
            yield self._peers.name, f"that of another neighbour of {self._warned_by}"

    @property
    def cut_off(self) -> bool:
        """Whether a clash keeps us from exchanging tables with a relay that we hear."""
        return bool(self._ignored or self._warned_by)

    @property
    def tags(self) -> Collection[int]:
        """The tags that stand for more than one relay in the link state."""
        return self._advertised.keys()

    def on_ignored(self, names: Iterable[str]) -> None:
        """Notes the relays that the radio hears, but that cannot be neighbours because their tags are taken."""
        self._ignored = frozenset(names)
        self._on_change()

    def on_warning(self, neighbour: str | None) -> None:
        """Notes that a neighbour ignores us, because it hears our namesake, or with None that it has ceased to."""
        was_warned, self._warned_by = self._warned_by is not None, neighbour
        if neighbour:
            self._warning_ends.move(self._peers.clock.now + WARNED_S)
        if was_warned != (neighbour is not None):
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
