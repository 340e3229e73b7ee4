"""Carries the fades of a tower's sectors from that tower's relay to the gateway. Nothing here does any I/O.

The tower's relay drains its sectors' queues, so the gateway's probes show nothing of them. It names the faded ones in
its beacons and greetings. A relay believes only a neighbour that is on the way to a link, so no news goes in a circle.
"""

import math
from collections.abc import Iterable, Mapping

from airfare.model.gate import Fade
from airfare.radio.discovery import BEACON_S, MAX_FADES, Self
from airfare.radio.linux.plain.stated import StatedTails, link_limit

PAGE_S = 2 * BEACON_S  # More fades than a beacon holds take turns of this length.


class FarFades:
    def __init__(self) -> None:
        self._heard: dict[str, tuple[Fade, float]] = {}  # by link, each with the time at which it lapses

    @property
    def known(self) -> dict[str, Fade]:
        return {name: fade for name, (fade, _) in self._heard.items()}

    def hear(self, now: float, stated: StatedTails, neighbours: Iterable[Self]) -> None:
        self._heard = {name: each for name, each in self._heard.items() if now < each[1]}
        for says in neighbours:
            for number, fade in says.fades:
                link = stated.numbered.get(number)
                if link and any(each.tail == says.name for each in stated.way(link.tail)[:-1]):
                    self._heard[link.name] = fade, now + (says.fade_pages - 1) * (PAGE_S + BEACON_S)

    def page(self, now: float, own: Mapping[str, Fade]) -> tuple[tuple[tuple[int, Fade], ...], int]:
        """Returns what to tell the neighbours now, and the number of such pages."""
        fades = sorted((self.known | dict(own)).items())
        pages = max(math.ceil(len(fades) / MAX_FADES), 1)
        return tuple((link_limit(name), fade) for name, fade in fades[int(now / PAGE_S) % pages :: pages]), pages
