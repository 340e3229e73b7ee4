"""Gives an emulated radio the hearing of a rooftop's, which knows of a neighbour only from its beacons.

| a neighbour's last beacon was   | the survey                                           |
| ------------------------------- | ---------------------------------------------------- |
| under `ALIVE_S` ago             | lists it as beaconing                                |
| under `HEARING_S` ago           | lists it as heard                                    |
| up to `LOST_LINK_S` before that | lists its link as down                               |
| earlier, or never               | leaves it out, although the link is in the scenario  |
"""

import math
from collections.abc import Mapping

from msgspec.structs import replace

from airfare.protocol.ports import ALIVE_S, Link, Survey
from airfare.radio.discovery import HEARING_S
from airfare.radio.neighbourhood import LOST_LINK_S

AGES_S = ALIVE_S, HEARING_S, HEARING_S + LOST_LINK_S
"""The ages of a neighbour's last beacon at which the survey changes."""


class BeaconFilter:
    """It lasts from a relay's start until its crash."""

    def __init__(self) -> None:
        self._last: Survey | None = None
        self._unheard: frozenset[str] = frozenset()  # those in range, at the last survey

    def survey(self, in_range: Survey, ages_s: Mapping[str, float]) -> Survey | None:
        """Returns what the radio knows of the relays `in_range`, unless that is no news.

        `ages_s` has the age of each neighbour's last beacon.
        """
        hears = frozenset(heard for heard in in_range.hears if ages_s.get(heard[0], math.inf) < HEARING_S)
        names = frozenset(name for name, _ in hears)
        links = {
            name: link if link.is_tail or name in names else Link(link.channel, 0)
            for name, link in in_range.links.items()
            if link.is_tail or ages_s.get(name, math.inf) < HEARING_S + LOST_LINK_S
        }
        beaconing = frozenset(name for name in names if ages_s[name] < ALIVE_S)
        healed = names & (self._unheard | in_range.healed)
        self._unheard = frozenset(name for name, _ in in_range.hears) - names
        last = self._last
        self._last = replace(in_range, links=links, hears=hears, beaconing=beaconing, healed=frozenset())
        return replace(self._last, healed=healed) if healed or self._last != last else None
