"""Bounds the channels that one household can have its village take, since each gets a share of one stream."""

import time
from typing import NamedTuple

from airfare_video.viewers.household import Household

CHANNELS_A_HOUSEHOLD = 2
"""One to watch, and one that it has just left."""
SPONSORED_S = 25.0
"""The village goes on fetching a channel for 10 s after its last request, and the town keeps its share for 15 s."""


class Sponsor(NamedTuple):
    household: Household
    asked_at: float


class Sponsors:
    """Each channel that a village takes counts against one household that watches it. All others watch it for free."""

    def __init__(self) -> None:
        self._by_channel: dict[str, Sponsor] = {}

    def admits(self, channel: str, household: Household) -> bool:
        """Call it for each request. It says whether the village is to serve that channel to this household."""
        now = time.monotonic()
        self._by_channel = {its: each for its, each in self._by_channel.items() if now < each.asked_at + SPONSORED_S}
        if sponsor := self._by_channel.get(channel):
            if sponsor.household is not household:
                return True
        elif sum(each.household is household for each in self._by_channel.values()) >= CHANNELS_A_HOUSEHOLD:
            return False
        self._by_channel[channel] = Sponsor(household, now)
        return True
