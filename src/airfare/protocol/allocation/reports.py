"""Describes groups to those outside the steward: to users, to guards, and to the homes of streams that borrow."""

from collections import Counter, defaultdict
from functools import cache
from typing import NamedTuple
from zlib import crc32

from airfare.model.stream import Cause, GroupStatus, Learned, Why
from airfare.protocol.allocation.books import Group, Link, Path, paths_in
from airfare.protocol.allocation.constants import MAX_LENDING_GROUPS, MAX_REPORTED_GROUPS, SHARED_STEP, SPARE_STEP
from airfare.protocol.allocation.facts import LinkLoad
from airfare.protocol.constants import MAX_GROUP_BYTES, MAX_LOAD
from airfare.protocol.encoding import LINK_BYTES
from airfare.protocol.wire import GroupAir, to_log_scale

SATED_WEIGHT, HUNGRY_WEIGHT = 1, 8  # A sated player still needs a loan, to see that a better picture would fit.
NO_LOAD = LinkLoad((), 0, 0, 0)


class Lending(NamedTuple):
    name: int  # the same at every steward
    borrowers: Counter[str]  # the sum of their weights at each home
    reserved: dict[str, float]  # the airtime of each home's borrowers
    shared: int  # the percentage of the airtime that other streams do not reserve


class Reports:
    """The descriptions as of one plan. Each group's is worked out once, and only if it is needed."""

    def __init__(self, channel: int) -> None:
        self._channel = channel
        self._status, self._lending = cache(self._describe), cache(_lending)

    def forget(self) -> None:
        self._status.cache_clear()
        self._lending.cache_clear()

    def load_of(self, link: Link) -> LinkLoad:
        if not link.groups:
            return NO_LOAD
        fullest = sorted(link.groups, key=lambda group: -group.load.kept)[:MAX_REPORTED_GROUPS]
        seats = max([0, *[group.load.seats for group in link.groups]])  # Rounding can take a sum below zero.
        applying = max([seats, *[group.load.seats + group.load.applying for group in link.groups]]) - seats
        return LinkLoad(tuple(map(self._status, fullest)), seats, applying, link.price, len(link.groups))

    def cause(self, path: Path) -> Cause:
        """Returns the cause of a path's obstacle, or else the group that limits it most."""
        if path.obstacle:
            why, group = Why.FULL, path.blocked_in
        else:
            groups = path.route.shares
            why, group = Why.LIMITED, max(groups, key=lambda g: (g.price * groups[g], g.load.kept), default=None)
        links = (link for part in (path, *path.stream.paths) for link in part.route.links)  # They are judged together.
        link = next((link.facts for link in links if group and link in group.links), None)
        if group is None or link is None:
            return Cause(Why.BUSY if path.obstacle else why)  # Without one, the path would wait for this zone's answer.
        learned = Learned(round(link.kbps), round(link.guess_kbps)) if link.guess_kbps else None
        return Cause(why, link.guard, link.receiver, self._status(group), learned)

    def spare_air(self, path: Path) -> tuple[GroupAir, ...]:
        """Homes share a group's spare airtime in proportion to their borrowers' weights."""
        shares, home, airs = path.route.shares, path.facts.terms.home, []
        for group in sorted(filter(shares.get, shares), key=lambda group: -group.load.kept)[:MAX_LENDING_GROUPS]:
            name, borrowers, reserved, shared = self._lending(group)
            left = (MAX_LOAD - group.load.kept) * borrowers[home] / borrowers.total()
            spare, lendable = _percent(left, SPARE_STEP), _percent(left + reserved[home], SPARE_STEP)
            airs.append(GroupAir(spare, name, to_log_scale(1000 * shares[group]), shared, lendable))
        return tuple(sorted(airs, key=lambda air: (air.spare, air.group)))

    def _describe(self, group: Group) -> GroupStatus:
        """Lists as many of the group's busiest links as fit in `MAX_GROUP_BYTES`."""
        names, room = [], MAX_GROUP_BYTES
        for link in sorted(group.links, key=lambda link: -max(link.air.kept, link.air.seats + link.air.applying)):
            room -= len(link.facts.guard.encode()) + len(link.facts.receiver.encode()) + 5
            if room < 0:
                break
            if link.paths:
                names.append((link.facts.guard, link.facts.receiver))
        load, price = group.load, float(f"{group.price:.4g}")
        return GroupStatus(self._channel, tuple(names), round(load.kept, 4), price, round(load.seats, 4))


def _lending(group: Group) -> Lending:
    borrowers = [path for path in paths_in([group]) if path.facts.terms.borrows]
    reserved: defaultdict[str, float] = defaultdict(float)
    for path in borrowers:
        reserved[path.facts.terms.home] += path.curve.kbps[path.kept] * path.route.shares[group]
    weights: Counter[str] = Counter()
    for path in borrowers:
        weights[path.facts.terms.home] += SATED_WEIGHT if path.facts.is_sated else HUNGRY_WEIGHT
    limit = group.links[0].facts.limit  # The same links' first hops may be a group too.
    return Lending(
        crc32(
            b"".join([link.facts.id.to_bytes(LINK_BYTES) for link in group.links]), 0 if limit is None else limit + 1
        ),
        weights,
        reserved,
        _percent(1 - group.load.kept + sum(reserved.values()) + 1e-9, SHARED_STEP),
    )


def _percent(share: float, step: int) -> int:
    return int(100 * min(max(share, 0), 1) // step) * step
