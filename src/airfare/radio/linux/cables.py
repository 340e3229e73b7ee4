"""Makes all the links that leave by one cable share it, as through a switch or a plain router. It does no I/O.

The cable is a limit that each of them is under. A steward shares a limit among the links of its own channel. It cannot
see those of other channels, so what they have reserved is taken off beforehand. That refuses starts and lowers upper
layers. It preempts nobody for another channel's streams, whose ranks are not known here.
"""

from collections import Counter
from collections.abc import Mapping

from msgspec.structs import replace

from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.ports import Link, LinkUse
from airfare.radio.linux.plain.stated import cable_limit

RESUMING = 1.01  # A preempted stream comes back only with a little room to spare.


def sharing_a_cable(
    name: str, kbps: float | None, links: Mapping[str, Link], uses: Mapping[str, LinkUse]
) -> Mapping[str, Link]:
    if not kbps or len(links) < 2:
        return links
    number, bases, reserved = cable_limit(name), Counter[int](), Counter[int]()
    for each in links.keys() & uses.keys():
        bases[links[each].channel] += round(uses[each].base_kbps / MAX_LOAD)
        reserved[links[each].channel] += round(uses[each].reserved_kbps / MAX_LOAD)

    def limited(link: Link) -> Link:
        own = bases[link.channel]
        limit_kbps = kbps - (bases.total() - own) if bases.total() <= kbps else min(RESUMING * own, kbps)
        limit_kbps = max(limit_kbps, 1)
        equal_kbps = own + (kbps - bases.total()) / max(len(+bases), 1)
        upper_kbps = max(kbps - (reserved.total() - reserved[link.channel]), equal_kbps, 0)
        parts = ((number, round(1 - MAX_LOAD * upper_kbps / limit_kbps, 2)),) if upper_kbps < limit_kbps else ()
        shared = *link.shared_limits, (number, round(limit_kbps))
        return replace(link, shared_limits=shared, households_parts=link.households_parts + parts)

    return {each: limited(link) for each, link in links.items()}
