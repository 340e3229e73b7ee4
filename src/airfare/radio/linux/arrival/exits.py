"""Whether the machines to which streams leave the mesh are there: the viewers on a LAN, or the routers before them.

The kernel can deliver nothing to a machine that answers neither ARP nor neighbour discovery, and no firewall drops
those. A machine is asked only while packets go to it, or after it has failed to answer, so no idle phone is woken.
"""

import math
import time
from collections.abc import Collection
from functools import partial

from airfare.radio.linux.datapath.channel import Channel
from airfare.radio.linux.kernel import KernelRoute
from airfare.radio.linux.netlink import ROUTE, Netlink
from airfare.radio.linux.presence import ask_again, look_up

ASK_S = 3.0  # since a machine that gets packets last answered. The kernel by itself would wait for up to 50 s.
ABSENT_S = 2.0  # for which the kernel has asked in vain
OLD_NEWS_S = 7.0  # after which a failure no longer counts, if nothing has asked again
LOOKS_AT_ONCE = 256  # in one turn, besides those at the machines that are in doubt


class Exits:
    """Each is a way whose `gateway` is the machine itself."""

    def __init__(self, *, may_ask: bool) -> None:
        self.absent: set[KernelRoute] = set()
        self._may_ask = may_ask
        self._channel = Channel(ROUTE)  # The neighbour table can wait for the kernel's network lock.
        self._unanswered_since: dict[KernelRoute, float] = {}
        self._waiting: list[KernelRoute] = []

    async def look(self, exits: Collection[KernelRoute], busy: Collection[KernelRoute]) -> None:
        self._waiting = self._waiting or list(exits)
        in_turn = [self._waiting.pop() for _ in self._waiting[:LOOKS_AT_ONCE]]
        due = [each for each in {*in_turn, *self._unanswered_since} if each in exits]
        unanswered = await self._channel.read(partial(self._find_unanswered, due, busy)) if due else []
        now, since = time.monotonic(), self._unanswered_since
        self._unanswered_since = {each: min(since.get(each, math.inf), now) for each in unanswered}
        self.absent = {each for each, at in self._unanswered_since.items() if now - at >= ABSENT_S}

    def _find_unanswered(
        self, exits: Collection[KernelRoute], busy: Collection[KernelRoute], netlink: Netlink
    ) -> list[KernelRoute]:
        unanswered = []
        for way in exits:
            if not (way.gateway and (entry := look_up(way.interface, way.gateway, netlink))):
                continue
            is_being_asked = self._may_ask and way in self._unanswered_since
            is_unanswered = not entry.is_resolved and (is_being_asked or entry.changed_s < OLD_NEWS_S)
            if is_unanswered:
                unanswered.append(way)
            if self._may_ask and (is_unanswered or (way in busy and ASK_S <= entry.confirmed_s < math.inf)):
                ask_again(entry, netlink)
        return unanswered
