"""Sums up the streams on each link, and works only on those that have changed. Nothing here does any I/O."""

from collections.abc import Sequence
from operator import add, attrgetter, sub
from typing import NamedTuple

from airfare.protocol.ports import Crossing


class Carried(NamedTuple):
    """The streams on one link. The rates are whole, so that no rounding error builds up."""

    streams: int = 0
    reserved_kbps: int = 0  # by the streams that do not borrow, and by films' base layers
    upper_kbps: int = 0  # by films, above their base layers
    # A stream that is stalled or preempted sends nothing, so it must not hold anyone back. The rest leave those out.
    granted_kbps: int = 0
    borrowers: int = 0
    fragile: int = 0  # the streams that do not borrow


NOTHING = Carried()


class CarriedStreams:
    def __init__(self) -> None:
        self.by_neighbour: dict[str, Carried] = {}
        self._by_identity: dict[int, Crossing] = {}
        self._paths: dict[tuple[str, str, str], tuple[Crossing, ...]] = {}  # of each stream on each link

    def follow(self, crossings: Sequence[Crossing]) -> bool:
        """Returns whether any is new or gone. It tells them by identity, which takes no look at the others."""
        before, present = self._by_identity, dict(zip(map(id, crossings), crossings, strict=True))
        self._by_identity, changed = present, before.keys() ^ present.keys()
        for identity in changed:
            crossing = present.get(identity) or before[identity]
            key, name = (crossing.home, crossing.stream, crossing.next_hop), crossing.next_hop
            old = self._paths.pop(key, ())
            new = (*old, crossing) if identity in present else tuple(each for each in old if each is not crossing)
            sums = Carried._make(map(add, self.by_neighbour.pop(name, NOTHING), map(sub, _carried(new), _carried(old))))
            if new:
                self._paths[key] = new
            if sums != NOTHING:
                self.by_neighbour[name] = sums
        return bool(changed)


def _carried(paths: Sequence[Crossing]) -> Carried:
    """A stream that is changing its route may cross the link on both paths, and counts by the faster."""
    if not paths:
        return NOTHING
    path = max(paths, key=attrgetter("kbps", "layers"))
    runs, kbps = path.layers > 0, round(path.kbps)
    upper_kbps = kbps - round(path.base_kbps) if path.borrows else 0
    return Carried(1, kbps - upper_kbps, upper_kbps, kbps * runs, runs and path.borrows, runs and not path.borrows)
