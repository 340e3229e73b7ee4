"""Gives each interface's `Fence` its load and its neighbours' bids, and turns its share of the air into a pace.

HTB counts bytes, and a byte takes more airtime on a slower link. So where a radio's links differ, its pace is for the
worst mix of neighbours that `shaping/tiers.py` allows. Where the kernel cannot sort packets, that is the slowest link.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from operator import add, attrgetter

from msgspec import Struct

from airfare.protocol.ports import LinkUse
from airfare.radio.capacity.estimator import THROTTLES_S
from airfare.radio.capacity.shown import YIELDING_S, Fenced, ShownSpeed
from airfare.radio.fence import FIRST_WEIGHT, FULL, Bid, Fence, Load
from airfare.radio.linux.datapath.receivers import Received
from airfare.radio.linux.interface import Interface
from airfare.radio.linux.shaping.carried import Carried
from airfare.radio.linux.shaping.pace import PACE_HEADERS
from airfare.radio.linux.shaping.tiers import Tier, fitting_kbps, tier_of, tiers_of

NO_BID = Bid()
LEAST_PACE_KBPS = 128
"""Control traffic ignores the pace, but HTB charges for it. Under a lower one, that debt could last for a minute."""
LEAP = 0.25  # of the airtime that streams may take at once. A smaller rise waits for the next regular look
COUNT_S, COUNT_S_PER_LINK = 0.1, 0.002  # between readings of that mix. A hub reads it less often, to bound the cost.

OTHER_ROUTERS = ""  # stands for all the routers in reach that are not known by name
IDLE_KBPS, IDLE_S = 100, 10.0  # A link that has carried less than this for so long is idle.


class _Sent(Struct):
    """What one radio has just been sending, in payload."""

    granted_kbps: float = 0  # within apps' grants and their margin
    unused: float = 0  # the airtime of the rest of those
    other: float = 0  # the airtime of all else
    other_kbps: dict[str, float] = {}  # the rates of that, by neighbour, if they are known


class _Mix(Struct):
    """The rates of the frames that one radio has just been sending, by neighbour."""

    kbps: dict[str, float] = {}
    tiers: dict[str, int] = {}
    slower_kbps: dict[str, float] = {}  # of the traffic with no grant in the slower tiers
    unfenced_until: float = 0


class Fences:
    def __init__(self, interfaces: Sequence[Interface]) -> None:
        self._interfaces = interfaces
        self._carried: dict[str, Carried] = {}  # by neighbour
        self._reserved_kbps: dict[str, float] = {}  # likewise, as of the last survey
        self._mixes: dict[Interface, _Mix] = {}  # where they must be counted
        self._has_mixes = asyncio.Event()

    async def keep_counting(self, sent_kbps: Callable[[str, Mapping[bytes, int]], Awaitable[Received]]) -> None:
        """Runs for ever. `sent_kbps` reads an interface's rates by MAC address, and sets their tiers."""
        while await self._has_mixes.wait():
            for interface, mix in list(self._mixes.items()):
                macs = interface.absent_macs | interface.macs
                speeds = _links_of(interface, attrgetter("settled_kbps"))
                tiers = {name: tier for name, tier in tiers_of(speeds).items() if macs.get(name)}
                received = await sent_kbps(interface.settings.name, {macs[name]: each for name, each in tiers.items()})
                mix.kbps, mix.slower_kbps = (_by_neighbour(interface, by_mac) for by_mac in received)
                mix.tiers = tiers if mix.kbps else {}
            await asyncio.sleep(max(COUNT_S, COUNT_S_PER_LINK * sum(len(each.heard) for each in self._mixes)))
            if not self._mixes:
                self._has_mixes.clear()

    def lag_behind(self, uses: Mapping[str, LinkUse]) -> bool:
        """Whether a reservation has leapt since the last call, so that a sender may be waiting for the fences."""
        before = self._reserved_kbps
        self._reserved_kbps = {name: use.reserved_kbps for name, use in uses.items() if not use.lent}
        return any(
            kbps - before.get(name, 0) > LEAP * each.fence.step_share * each.radio_kbps[name]
            for name, kbps in self._reserved_kbps.items() - before.items()
            for each in self._interfaces
            if name in each.radio_kbps
        )

    def note(self, carried: Mapping[str, Carried]) -> None:
        """The links through one plain router share its air."""
        routers = {link: router.name for each in self._interfaces for link, router in each.plain_routers.items()}
        self._carried = {}
        for link, streams in carried.items():
            name = routers.get(link, link)
            self._carried[name] = Carried._make(map(add, streams, self._carried.get(name, Carried())))

    def pace(self, now: float, interface: Interface) -> tuple[float | None, dict[int, float]]:
        """Moves the interface's fence. Returns how fast it may send, or None for no limit, and its tiers' ceilings."""
        links, fence = _links_of(interface), interface.fence
        fastest_kbps = links.get(OTHER_ROUTERS) or interface.fastest_kbps()
        figures = _figures_of(interface)
        carried = [(each, figures[name]) for name, each in self._carried.items() if name in figures]
        granted_kbps = sum(each.granted_kbps for each, _ in carried)
        sent = self._sent(interface, granted_kbps)
        padding_kbps, trying = _padding_of(interface, figures)
        load = Load(
            other=sent.other,
            reserved=sum(each.granted_kbps / kbps for each, kbps in carried if kbps) + trying,
            borrowers=sum(each.borrowers for each, _ in carried),
            is_fragile=any(each.fragile for each, _ in carried),
            busy=min((interface.sent_kbps / PACE_HEADERS + padding_kbps) / max(fastest_kbps, 1), 1),
        )
        fence.step(now, load, bids := list(self._bids_around(now, interface)) if links else [])
        interface.neighbourhood.discovery.announce(fence.bid)
        interface.neighbourhood.fenced = _fenced(fence, load, bids, is_paced=interface.settings.pace)
        unmeasured = interface.unmeasured()
        if fence.spare is None or not interface.settings.pace or unmeasured >= links.keys():
            self._mixes.pop(interface, None)
            return interface.pace_kbps(), {}
        if interface not in self._mixes and (unmeasured or min(links.values()) < fastest_kbps):
            self._mixes[interface] = _Mix()
            self._has_mixes.set()
        if unmeasured and self._has_used(now, self._mixes[interface], unmeasured):
            return None, {}
        airtime = fence.spare + sent.unused
        tiers = _tiers(self._mixes.get(interface) or _Mix(), links, sent, airtime)
        kbps = min(sent.granted_kbps + fitting_kbps(airtime, tiers.values()), self._shown_kbps(interface))
        ceilings = {number: tier.ceiling_kbps for number, tier in tiers.items() if number}
        return min(max(kbps, fence.margin * granted_kbps, LEAST_PACE_KBPS), fastest_kbps), ceilings

    def _shown_kbps(self, interface: Interface) -> float:
        """What its busy links have shown that they carry, and a step more. What goes to no neighbour is not limited."""
        shown, margin = interface.neighbourhood.shown, interface.fence.margin
        if not shown or _figures_of(interface).keys() - shown.keys():
            return math.inf
        granted = {name: margin * self._carried.get(name, Carried()).granted_kbps for name in shown}
        spares = {name: each.most_kbps(granted[name]) - granted[name] for name, each in shown.items()}
        busy_kbps = sum(kbps for name, kbps in spares.items() if shown[name].is_busy)
        return sum(granted.values()) + (busy_kbps or min(spares.values()))

    def _has_used(self, now: float, mix: _Mix, unmeasured: set[str]) -> bool:
        """A guess is no reason to slow anyone, so a link with no figure lifts the fence, but only while it is used."""
        if any(mix.kbps.get(name, 0) > IDLE_KBPS or name in self._carried for name in unmeasured):
            mix.unfenced_until = now + IDLE_S
        return now < mix.unfenced_until

    def _sent(self, interface: Interface, granted_kbps: float) -> _Sent:
        links, margin = _links_of(interface), interface.fence.margin
        if not ((mix := self._mixes.get(interface)) and mix.kbps):
            other_kbps = max(interface.sent_kbps / PACE_HEADERS - margin * granted_kbps, 0)
            slowest_kbps = min(links.values()) if links and interface.fence.bid else interface.fastest_kbps()
            return _Sent(margin * granted_kbps, 0, other_kbps / max(slowest_kbps, 1))
        sent = _Sent()
        for name in mix.kbps.keys() | self._carried.keys():
            if link_kbps := links.get(name):
                kbps = mix.kbps.get(name, 0) / PACE_HEADERS
                allowed_kbps = margin * self._carried[name].granted_kbps if name in self._carried else 0
                sent.granted_kbps += min(kbps, allowed_kbps)
                sent.unused += max(allowed_kbps - kbps, 0) / link_kbps
                sent.other_kbps[name] = max(kbps - allowed_kbps, 0)
                sent.other += sent.other_kbps[name] / link_kbps
        return sent

    def _bids_around(self, now: float, interface: Interface) -> Iterator[Bid]:
        """Two radios of one relay that are on the same channel share the air, with all that either of them hears."""
        for each in self._interfaces:
            if each is interface or (each.channel is not None and each.channel == interface.channel):
                if each is not interface:
                    yield each.fence.bid or NO_BID
                for neighbour in each.neighbours.values():
                    yield (neighbour.bid and neighbour.standing_bid(now)) or NO_BID


def _tiers(mix: _Mix, links: Mapping[str, float], sent: _Sent, airtime: float) -> dict[int, Tier]:
    """Tier 0 has the links whose packets are not sorted, and no ceiling."""
    members: dict[int, list[str]] = {}
    for name in links:
        members.setdefault(mix.tiers.get(name, 0), []).append(name)
    tiers = {0: Tier(max(min((links[name] for name in members.pop(0, ())), default=1), 1), math.inf)}
    for number, names in members.items():
        sorted_kbps = sum(mix.slower_kbps.get(name, 0) for name in names) / PACE_HEADERS
        unsorted_kbps = max(sum(sent.other_kbps.get(name, 0) for name in names) - sorted_kbps, 0)
        tiers[number] = tier_of([links[name] for name in names], sorted_kbps, unsorted_kbps, airtime)
    return tiers


def _fenced(fence: Fence, load: Load, heard: Sequence[Bid], *, is_paced: bool) -> Fenced | None:
    if fence.spare is None or fence.bid is None:
        return None
    has_downloads = any(each.weight >= FIRST_WEIGHT for each in (fence.bid, *heard))
    yielding_s = has_downloads * (YIELDING_S if is_paced else THROTTLES_S)
    busy, reserved = sum(each.busy for each in heard), sum(each.reserved for each in heard)
    return Fenced(load.other >= FULL * fence.spare, yielding_s, busy, 1 - reserved, fence.spare)


def _padding_of(interface: Interface, figures: Mapping[str, float]) -> tuple[float, float]:
    """The rate of a trial's padding, and the airtime that downloads must leave it as if it were a grant."""
    if (turn := interface.neighbourhood.trials.turn) is None:
        return 0, 0
    return turn.trial.arrived_kbps, turn.trial.next_kbps / (figures.get(turn.neighbour) or math.inf)


def _links_of(interface: Interface, speed: Callable[[ShownSpeed], float] = attrgetter("kbps")) -> Mapping[str, float]:
    """The speeds by which traffic with no grant is paced."""
    links, shown = _figures_of(interface), interface.neighbourhood.shown
    slower = {name: speed(each) for name, each in shown.items() if speed(each) < links.get(name, 0)}
    return {**links, **slower} if slower else links


def _figures_of(interface: Interface) -> Mapping[str, float]:
    """A router whose relay has never been heard has no name, so it is taken to have the capacity file's best figure."""
    links, pace_kbps = interface.radio_kbps, interface.pace_kbps() or 0
    if links and interface.absent_kbps:
        links = interface.absent_kbps | links
    is_faster = links and not interface.settings.mbps and pace_kbps > interface.fastest_kbps()
    return links | {OTHER_ROUTERS: pace_kbps} if is_faster else links


def _by_neighbour(interface: Interface, by_mac: Mapping[bytes, float]) -> dict[str, float]:
    macs = interface.absent_macs | interface.macs
    named = {name: kbps for name, mac in macs.items() if (kbps := by_mac.get(mac))}
    measured = {mac for name, mac in macs.items() if name in interface.radio_kbps or name in interface.absent_kbps}
    return named | {OTHER_ROUTERS: sum(by_mac[mac] for mac in by_mac.keys() - measured)} if by_mac else {}
