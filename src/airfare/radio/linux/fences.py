"""Gives each interface's `Fence` its load and its neighbours' bids, and turns its share of the air into a pace."""

from collections.abc import Iterator, Sequence

from msgspec import Struct

from airfare.protocol.ports import Crossing
from airfare.radio.fence import Bid, Load
from airfare.radio.linux.interface import Interface
from airfare.radio.linux.shaping.pace import PACE_HEADERS, is_household

NO_BID = Bid()
LEAST_PACE_KBPS = 128
"""Control traffic ignores the pace, but HTB charges for it. Under a lower one, that debt could last for a minute."""


class _Carried(Struct):
    """The streams on one link."""

    granted_kbps: float = 0  # to apps
    borrowers: int = 0
    is_fragile: bool = False


class Fences:
    def __init__(self, interfaces: Sequence[Interface]) -> None:
        self._interfaces = interfaces
        self._carried: dict[str, _Carried] = {}  # by neighbour

    def note(self, crossings: Sequence[Crossing]) -> None:
        """A stream that is stalled or preempted sends nothing, so it must not hold anyone back."""
        running = [each for each in crossings if each.layers]
        self._carried = {each.next_hop: _Carried() for each in running}
        for each in running:
            carried = self._carried[each.next_hop]
            carried.granted_kbps += 0 if is_household(each.borrows, each.base_kbps) else each.kbps
            carried.borrowers += each.borrows
            carried.is_fragile |= not each.borrows

    def pace_kbps(self, now: float, interface: Interface) -> float | None:
        """Moves the interface's fence, and returns how fast it may send. None means as fast as it can."""
        links, fence, fastest_kbps = interface.radio_kbps, interface.fence, interface.fastest_kbps()
        carried = [(each, links[name]) for name, each in self._carried.items() if name in links]
        granted_kbps = sum(each.granted_kbps for each, _ in carried)
        load = Load(
            other=max(interface.sent_kbps / PACE_HEADERS - fence.margin * granted_kbps, 0) / max(fastest_kbps, 1),
            reserved=sum(each.granted_kbps / kbps for each, kbps in carried if kbps),
            borrowers=sum(each.borrowers for each, _ in carried),
            is_fragile=any(each.is_fragile for each, _ in carried),
        )
        fence.step(now, load, list(self._bids_around(now, interface)) if links else ())
        interface.neighbourhood.discovery.announce(fence.bid)
        if fence.spare is None or not interface.settings.pace or interface.unmeasured():
            return interface.pace_kbps()
        return min(max(fence.margin * granted_kbps + fence.spare * fastest_kbps, LEAST_PACE_KBPS), fastest_kbps)

    def _bids_around(self, now: float, interface: Interface) -> Iterator[Bid]:
        """Two radios of one relay that are on the same channel share the air, with all that either of them hears."""
        for each in self._interfaces:
            if each is interface or (each.channel is not None and each.channel == interface.channel):
                if each is not interface:
                    yield each.fence.bid or NO_BID
                for neighbour in each.neighbours.values():
                    yield (neighbour.bid and neighbour.standing_bid(now)) or NO_BID
