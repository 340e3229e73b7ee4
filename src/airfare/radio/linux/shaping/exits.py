"""Decides on which interfaces a stream from here has its class. Nothing here does any I/O.

To add or delete a class, Linux walks through all the classes of the machine, so a gateway cannot afford one for each
stream on each interface. A stream with a `match` has its class only on the interfaces that reach its first hop.
If its route moves to another, nftables holds it to its base layer there until its grant names the new path.

A layered stream cannot slow down, so it has its class on every interface. So has one whose first hop is unknown.
"""

from collections.abc import Iterable, Mapping, Sequence

from airfare.radio.linux.datapath.ruleset import MESH, Chain, NamedSet, Ruleset
from airfare.radio.linux.datapath.tracked import Tracked
from airfare.radio.linux.shaping.classes import DROP, GRANTED, OFFLOADED_BYTES, STREAMS, Shaper, class_id, class_span
from airfare.radio.linux.shaping.pace import HEADERS
from airfare.radio.linux.shaping.rules import HOOK_PRIORITY

_RULES = (
    f"meta priority != {class_span(STREAMS)} accept",
    f"oifname != {MESH} accept",
    "meta priority . oifname @exits accept",
    "meta priority @layered accept",
    f"meta priority @beyond_base meta priority set {class_id(DROP)} accept",
    f"meta priority set {class_id(GRANTED)}",
)


class Exits:
    def __init__(self, interfaces: Iterable[str]) -> None:
        self.shapers: dict[str, dict[int, Shaper]] = {name: {} for name in interfaces}
        """The streams' classes on each interface, as of the last `place`."""
        self._reaching: dict[str | None, tuple[str, ...]] = {}  # the interfaces, by neighbour
        self._moved: set[str | None] = set()  # the neighbours whose interfaces have changed since then
        self._names: Mapping[str, str] = {}
        self._exits, self._beyond_base = Tracked[str, str](), Tracked[str, str]()
        self._elements: dict[int, tuple[str, ...]] = {}  # by class: its key in the second set, and those in the first
        sets = {
            "exits": NamedSet("type classid . ifname;", self._exits),
            "beyond_base": NamedSet("type classid; limit rate over 1 bytes/second burst 1 bytes;", self._beyond_base),
        }
        # It needs the classifier's table.
        self.rules = Ruleset({"rerouted": Chain(_RULES, f"postrouting priority {HOOK_PRIORITY + 5}")}, sets)

    def note(self, links: Sequence[tuple[str, str]]) -> bool:
        """Takes each neighbour with an interface that reaches it. Returns whether `place` has anything to do.

        A neighbour that is out of reach keeps its interfaces for as long as a stream has it as its first hop.
        """
        found: dict[str | None, tuple[str, ...]] = {}
        for neighbour, interface in sorted(set(links)):
            found[neighbour] = *found.get(neighbour, ()), interface
        used = {each.first_hop for shapers in self.shapers.values() for each in shapers.values()}
        self._moved |= {neighbour for neighbour, _ in found.items() - self._reaching.items()}
        self._reaching = {name: each for name, each in self._reaching.items() if name in used} | found
        return bool(self._moved)

    def of(self, shaper: Shaper) -> tuple[str, ...]:
        return (not shaper.layered and self._reaching.get(shaper.first_hop)) or tuple(self.shapers)

    def place(self, shapers: Mapping[int, Shaper], changed: set[int], names: Mapping[str, str]) -> set[int]:
        """Takes all the shapers, those that have changed, and nftables' name for each interface.

        Returns the numbers whose classes may have changed on any interface.
        """
        if names != self._names:
            changed = changed | shapers.keys()
        elif self._moved:
            changed = changed | {number for number, each in shapers.items() if each.first_hop in self._moved}
        self._moved, self._names = set(), names
        for number in changed:
            for placed in self.shapers.values():
                placed.pop(number, None)
            for interface in self.of(shapers[number]) if number in shapers else ():
                self.shapers[interface][number] = shapers[number]
        return changed

    def note_made(self, numbers: Iterable[int]) -> None:
        """The kernel has these classes where they were placed, so `rules` may let packets go to them."""
        for number in numbers:
            if old := self._elements.pop(number, ()):
                del self._beyond_base[old[0]]
                for key in old[1:]:
                    del self._exits[key]
            placed = {name: shapers[number] for name, shapers in self.shapers.items() if number in shapers}
            if (shaper := next(iter(placed.values()), None)) and not shaper.layered:
                bytes_per_s = round(min(shaper.base_kbps, shaper.kbps) * HEADERS * 125) or 1
                limit = f"{class_id(number)} limit rate over {bytes_per_s} bytes/second burst {OFFLOADED_BYTES} bytes"
                exits = [f'{class_id(number)} . "{self._names[name]}"' for name in placed]
                self._beyond_base[limit], self._elements[number] = "", (limit, *exits)
                self._exits.update(dict.fromkeys(exits, ""))
