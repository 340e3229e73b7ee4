"""The parts of the gate's tree: links, the households on them, and those households' own radios."""

import math
from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple, TypeAlias

from airfare.gate.capacity import Capacity
from airfare.gate.classes import Terms
from airfare.gate.classifier import LinkBytes
from airfare.gate.delays import Panel, Witness
from airfare.gate.numbers import Direction
from airfare.gate.shares import Group, Share
from airfare.model.households import ListedHousehold
from airfare.radio.linux.kernel import Address

HEADERS = 1.045  # A plan counts payload, and HTB counts frames.


class Hop(NamedTuple):
    """What is known of one link on a household's way, without measuring it."""

    name: str
    stated_kbps: tuple[float, float] = math.inf, math.inf  # of frames, by direction
    learns: bool = True
    router: Address | None = None  # at its far end. If there is none, the households behind it are probed
    is_stated: bool = False  # Its households are then known to share it, so one's own queue is told from the link's.
    half_duplex: bool = False  # These three are as in `StatedLink`.
    channel: str | None = None
    is_station: bool = False


class Charge(NamedTuple):
    """The bytes of one link's own households, and what each of them takes of some capacity."""

    link: "Link"
    direction: Direction
    cost: float


@dataclass(slots=True)
class Meter:
    """One direction of a link."""

    counted: LinkBytes  # for its own households, as of the last step
    own_kbps: float = 0  # in that step
    own_elastic_kbps: float = 0  # the part that is not calls or acknowledgements
    own_cost: float = 1  # of those bytes on average. It is more if some have gone to slow stations
    kbps: float = 0  # with all the links beyond it
    charges: list[Charge] = field(default_factory=list)  # all that takes its capacity
    charged_kbit: float = 0  # in all, as of the last step
    charged_elastic_kbit: float = 0
    # What probes have shown of the link's own queue.
    delay_s: float | None = None
    queued_s: float = 0  # in all
    fades: int = 0
    least_kbps: float = math.inf  # the capacity in the worst of them
    faded_at: float = -math.inf  # when it was last seen in one


@dataclass(eq=False, slots=True)
class Link:
    hop: Hop
    number: int
    parent: "Link | None"
    groups: tuple[Group, ...]  # by direction
    meters: tuple[Meter, ...]  # likewise
    router: Witness | None
    children: dict[str, "Link"] = field(default_factory=dict)
    households: dict["Household", None] = field(default_factory=dict)  # in a fixed order, so that a run can be repeated
    has_classes: bool = False  # Until it has, its streams pass straight through the queue.
    draining: int = 0  # households that have left it, and whose queues are still there
    panel: Panel = field(default_factory=Panel)

    @property
    def capacities(self) -> tuple[Capacity, Capacity]:
        return self.groups[0].capacity, self.groups[1].capacity

    @property
    def is_in_use(self) -> bool:
        return bool(self.households) or any(each.is_in_use for each in self.children.values())

    def may_carry(self, way: Container[str]) -> bool:
        """Whether a household with these links on its way may be behind it. One router can have several addresses."""
        *_, first = self.way()
        return first.hop.is_stated or first.hop.name in way

    def way(self) -> Iterator["Link"]:
        """From this one back to the gate."""
        link: Link | None = self
        while link:
            yield link
            link = link.parent

    def descendants(self) -> Iterator["Link"]:
        """Each comes after its parent, and this one is first."""
        yield self
        for child in self.children.values():
            yield from child.descendants()


@dataclass(eq=False, slots=True)
class Household:
    listed: ListedHousehold
    number: int
    link: Link
    shares: tuple[Share, ...]  # by direction
    witness: Witness
    words: list[int]  # its counters, as of the last step
    busy_at: float
    terms: list[Terms | None] = field(default_factory=lambda: [None, None])  # for which its classes were made
    station: "Station | None" = None
    is_stray: bool = False  # It has been found behind its link, and the files put it elsewhere.
    booked_kbps: float = 0  # while it attends a meeting


@dataclass(eq=False, slots=True)
class Station:
    """A household's own radio. There is one only while it has a figure, or may have a queue of its own."""

    household: Household
    capacities: tuple[Capacity, ...]  # by direction
    needed_until: float = -math.inf
    panel: Panel = field(default_factory=Panel)

    @property
    def parent(self) -> Link:
        return self.household.link


Node: TypeAlias = Link | Station


def witnesses_behind(node: Node) -> Iterator[Witness]:
    if isinstance(node, Station):
        yield node.household.witness
        return
    for link in node.descendants():
        yield from filter(None, (link.router, *(home.witness for home in link.households)))
