"""Finds two relays that have the same tag. On the wire they look like one, until `transport/namesakes.py` parts them.

A relay that sees such a clash on a channel is in doubt there: nothing is raised on its links meanwhile.
If the clash cuts it off from a neighbour, it cannot see that one's streams, so its links carry only base layers.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

from airfare.protocol.clock import Alarm
from airfare.protocol.constants import SAME_NAME_S, WARNED_S
from airfare.protocol.transport.peers import Peers
from airfare.protocol.wire import Hearing, ends_of, tag_of


class Overlap(NamedTuple):
    """Several runs under one name. They are a restart, unless they go on for `SAME_NAME_S`."""

    runs: frozenset[int]
    since: float


class Clashes:
    def __init__(self, peers: Peers, on_change: Callable[[], None]) -> None:
        """`on_change` is called when a clash that we see has appeared or gone."""
        self.tags: set[int] = set()  # that stand for more than one relay in our link state
        self.names: dict[int, set[str]] = {}  # all that the link state gives for each tag
        self.copies: dict[int, Collection[Hearing]] = {}  # the same, with whom each hears
        self._peers, self._on_change = peers, on_change
        self._overlaps: dict[int, Overlap] = {}  # by tag
        self._reports: dict[int, set[int]] = {}  # by relay: the tags that clash in its link state
        self._ignores = self._is_ignored = False
        self._warning_ends = Alarm(peers.clock, lambda: self.on_warning(False))
        self._overlap_alarm = Alarm(peers.clock, lambda: self._review(list(self._overlaps)))

    def __bool__(self) -> bool:
        return self.cut_off or bool(self.tags)

    @property
    def cut_off(self) -> bool:
        """Whether a clash keeps us from exchanging tables with a relay that we hear."""
        return self._ignores or self._is_ignored

    @property
    def reported(self) -> set[int]:
        """The tags that clash here or nearby. Who sees a clash may be a neighbour of neither relay."""
        return self.tags.union(*self._reports.values())

    def on_ignored(self, ignores: bool) -> None:
        """Notes whether the radio hears a relay that cannot be a neighbour, because its tag is taken."""
        self._ignores = ignores
        self._on_change()

    def on_warning(self, is_ignored: bool = True) -> None:
        """Notes that a neighbour ignores us, because it hears our namesake, or that it has ceased to."""
        was_ignored, self._is_ignored = self._is_ignored, is_ignored
        if is_ignored:
            self._warning_ends.move(self._peers.clock.now + WARNED_S)
        if was_ignored != is_ignored:
            self._on_change()

    def on_advertised(self, tag: int, copies: Collection[Hearing]) -> None:
        """Notes all that the link state now says under a tag."""
        self.names[tag] = {each.name for each in copies}
        self.copies[tag] = copies
        if not copies:
            del self.names[tag], self.copies[tag]
        runs = frozenset(each.run for each in copies if each.run)  # a relay of 1.0.0 drops the field
        if len(runs) < 2:
            self._overlaps.pop(tag, None)
        elif tag not in self._overlaps or self._overlaps[tag].runs != runs:
            self._overlaps[tag] = Overlap(runs, self._peers.clock.now)
        self._reports.pop(tag, None)
        if report := {clashing for each in copies for clashing in each.clashing}:
            self._reports[tag] = report
            self._peers.listener.on_clash()
        self._review([tag])

    def _review(self, tags: Iterable[int]) -> None:
        for tag in tags:
            names, known = self.names.get(tag, ()), self._peers.name_of(tag)
            clashes = len({*names, known} - {None}) > 1
            if overlap := self._overlaps.get(tag):
                if self._peers.clock.now < overlap.since + SAME_NAME_S:
                    self._overlap_alarm.by(overlap.since + SAME_NAME_S)
                else:
                    clashes = True
            if clashes != (tag in self.tags):
                self.tags ^= {tag}
                self._on_change()
                self._peers.listener.on_clash()


class ToldApart:
    """Who hears whom, with a number of its own for each name that shares a tag. Groups need that to be right.

    Another relay means those of them that hear it. If none does, it may mean any. Those that are cut off may hear each
    other without listing it, and so are left as one.
    """

    def __init__(self, hears: Mapping[int, Collection[int]], clashes: Clashes) -> None:
        self._namesakes: dict[
            int, Mapping[int, Collection[int]]
        ] = {}  # by tag, and then by number: whom that one hears
        for tag in clashes.tags:
            names = sorted(clashes.names.get(tag, ()))
            if len(names) > 1 and not any(copy.cut_off for copy in clashes.copies[tag]):
                self._namesakes[tag] = {
                    n << 32 | tag: {heard for copy in clashes.copies[tag] if copy.name == name for heard in copy.hears}
                    for n, name in enumerate(names)
                }
        self.hears = {
            number: [meant for other in heard for meant in self._meant(other, by=tag)]
            for tag in hears.keys() | self._namesakes.keys()
            for number, heard in (self._namesakes.get(tag) or {tag: hears[tag]}).items()
        }

    def ends(self, link: int) -> list[int]:
        guard, receiver = ends_of(link)
        return [*self._meant(guard, by=receiver), *self._meant(receiver, by=guard)]

    def _meant(self, tag: int, by: int) -> list[int]:
        namesakes = self._namesakes.get(tag) or {tag: set()}
        return [number for number, heard in namesakes.items() if by in heard] or list(namesakes)


def same_hash(relays: Iterable[tuple[str, int]]) -> dict[str, str]:
    """Given relays' names and tags, returns each name that should be changed, with another that has its hash."""
    by_hash: dict[int, list[str]] = defaultdict(list)
    for name, _ in sorted(set(relays)):
        by_hash[tag_of(name)].append(name)
    return {name: first for first, *others in by_hash.values() for name in others}
