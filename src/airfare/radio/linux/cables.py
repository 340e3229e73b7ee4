"""Makes all the links that leave by one cable share it, as through a switch or a plain router. It does no I/O.

The cable is a limit that each of them is under. A steward shares a limit among the links of its own channel. It cannot
see those of other channels, so what they have reserved is taken off beforehand.
"""

from collections import Counter
from collections.abc import Mapping

from msgspec.structs import replace

from airfare.protocol.constants import MAX_LOAD
from airfare.protocol.ports import Link, LinkUse
from airfare.radio.linux.plain.stated import cable_limit


def sharing_a_cable(
    interface: str, kbps: float | None, links: Mapping[str, Link], uses: Mapping[str, LinkUse]
) -> Mapping[str, Link]:
    if not kbps or len(links) < 2:
        return links
    number, bases, reserved = cable_limit(interface), Counter[int](), Counter[int]()
    for name in links.keys() & uses.keys():
        bases[links[name].channel] += round(uses[name].base_kbps / MAX_LOAD)
        reserved[links[name].channel] += round(uses[name].reserved_kbps / MAX_LOAD)

    def limited(link: Link) -> Link:
        # If starts on two channels were admitted in the same moment and do not fit, the lower channel's stay.
        own, before = bases[link.channel], sum(each for channel, each in bases.items() if channel < link.channel)
        limit_kbps = max(kbps - (bases.total() - own), min(own + 1, kbps - before), 1)
        equal_kbps = own + (kbps - bases.total()) / max(len(+bases), 1)
        upper_kbps = max(kbps - (reserved.total() - reserved[link.channel]), equal_kbps, 0)
        parts = ((number, round(1 - MAX_LOAD * upper_kbps / limit_kbps, 2)),) if upper_kbps < limit_kbps else ()
        shared = *link.shared_limits, (number, round(limit_kbps))
        return replace(link, shared_limits=shared, households_parts=link.households_parts + parts)

    return {name: limited(link) for name, link in links.items()}
