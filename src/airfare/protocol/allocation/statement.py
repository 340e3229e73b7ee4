"""A zone's part of the problem that a pool of zones solves together: its full groups, and the streams that cross them.

A statement has nothing that follows from prices, from senders' choices or from other zones' rulings. So it stays the
same while the zones bargain.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from operator import ge, lt
from typing import Annotated, NamedTuple, TypeAlias

from msgspec import Meta

from airfare.model.ladder import MAX_KBPS, MAX_LAYERS, MIN_KBPS
from airfare.protocol.allocation import constants as c
from airfare.protocol.allocation.books import Link, Path
from airfare.protocol.allocation.crowd import foremost
from airfare.protocol.allocation.zone import Zone
from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.encoding import Count, Value, tag_of
from airfare.protocol.wire.values import LogScaled
from airfare.protocol.worker import breathe

Airtime: TypeAlias = Annotated[float, Meta(ge=0, le=1e18)]
SomeLayers: TypeAlias = Annotated[int, Meta(ge=1, le=MAX_LAYERS)]


class Demand(Value, frozen=True):
    """A stream that runs in the zone."""

    id: Count
    rates: tuple[Annotated[float, Meta(ge=MIN_KBPS, le=MAX_KBPS)], ...]
    slopes: tuple[LogScaled, ...]
    most: SomeLayers
    is_ruled: bool  # by this zone. If no zone rules it, it keeps the layers that it was last known to have

    def __post_init__(self) -> None:
        is_rising = all(map(lt, self.rates, self.rates[1:]))
        if not (is_rising and self.most <= len(self.rates) == len(self.slopes) + 1 <= MAX_LAYERS):
            raise ValueError("not a ladder")


class Constraint(NamedTuple):
    room: Airtime  # beside the base layers
    shares: tuple[Airtime, ...]  # that one kbps of each demand takes


class Statement(Value, frozen=True):
    demands: Annotated[tuple[Demand, ...], Meta(max_length=c.MAX_STATED_STREAMS)]
    constraints: Annotated[tuple[Constraint, ...], Meta(max_length=c.MAX_STATED_GROUPS)]

    def __post_init__(self) -> None:
        if any(len(each.shares) != len(self.demands) for each in self.constraints):
            raise ValueError("a constraint has a share for each demand")


def id_of(path: Path) -> int:
    """Returns the number by which every zone knows a path."""
    return tag_of(f"{path.facts.terms.home} {path.facts.terms.path_id}")


def most_stated_streams(zone: Zone) -> int:
    return c.MAX_STATED_STREAMS if len(zone.groups) <= c.FEW_GROUPS else c.FEW_STATED_STREAMS


def state(zone: Zone, may_rise: Callable[[Path], bool]) -> Statement | None:
    """Returns None for a zone that has too many groups, or a crowd of streams among which none stand out."""
    paths = [path for path in zone.paths.values() if path.facts.standing and (path.ceiling or path.kept)]
    unstated: list[Path] = []
    if len(paths) > most_stated_streams(zone):
        stated = dict.fromkeys(foremost(paths))
        paths, unstated = list(stated), [path for path in paths if path not in stated]
        if sum([path.stake for path in unstated]) >= sum([path.stake for path in paths]):
            return None
    links: defaultdict[int, dict[Link, None]] = defaultdict(dict)
    by_id: dict[int, Demand] = {}
    for path in sorted(paths, key=lambda path: (id_of(path), path.ceiling)):  # A flow's leftovers are a path too.
        demand = _demand(path, may_rise)
        by_id[demand.id] = demand
        links[demand.id] |= dict.fromkeys(path.route.links)
    demands = list(by_id.values())
    upper_kbps = [each.rates[each.most - 1] - each.rates[0] for each in demands]
    tightest: list[Constraint] = []
    for new in _constraints(zone, {demand: links[demand.id] for demand in demands}, unstated):
        breathe()
        may_fill = sum([kbps * share for kbps, share in zip(upper_kbps, new.shares, strict=True)]) > new.room
        if may_fill and not any(_implies(old, new) for old in tightest):
            tightest = [*[old for old in tightest if not _implies(new, old)], new]
    return Statement(tuple(demands), tuple(sorted(tightest))) if len(tightest) <= c.MAX_STATED_GROUPS else None


def _demand(path: Path, may_rise: Callable[[Path], bool]) -> Demand:
    terms, most = path.facts.terms, min(path.facts.top, path.curve.top) if path.ceiling else path.kept
    if path.ceiling and most > 1 and not may_rise(path):
        most = min(most, path.kept)
    return Demand(id_of(path), tuple(map(float, terms.rates)), terms.slopes, max(most, 1), path.ceiling > 0)


def _constraints(zone: Zone, routes: Mapping[Demand, Iterable[Link]], unstated: list[Path]) -> list[Constraint]:
    """Returns one for each group at capacities that no wobble goes below, and another for any ceiling of its radios."""
    firm = {link: link.firm_kbps(zone.clock.now) for link in zone.links.values() if link.cost}
    unstated_kbps: defaultdict[Link, float] = defaultdict(float)
    for path in unstated:
        for link in path.route.links:
            unstated_kbps[link] += path.curve.kbps[1]
    constraints = []
    for group in zone.groups:
        breathe()
        capacities = {link: firm[link] for link in group.links if link in firm}
        ceilings = {link: link.facts.ceiling_kbps or kbps for link, kbps in capacities.items()}
        for limit, kbps in (MAX_LOAD - 5e-13, capacities), (1, ceilings):
            shares = tuple([sum([1 / kbps[link] for link in its if link in kbps], 0.0) for its in routes.values()])
            bases = sum([share * demand.rates[0] for share, demand in zip(shares, routes, strict=True)])
            bases += sum([unstated_kbps[link] / kbps[link] for link in kbps])
            constraints.append(Constraint(max(limit - bases, 0.0), shares))
    return constraints


def _implies(one: Constraint, other: Constraint) -> bool:
    return one.room <= other.room and all(map(ge, one.shares, other.shares))
