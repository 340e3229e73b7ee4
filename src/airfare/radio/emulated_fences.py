"""Makes streams on an emulated radio wait for fences, as on a rooftop, although no other traffic needs fencing in.

A radio that has sent a stream for a second has a fence that stands, so small starts there can skip the wait.
"""

from collections import defaultdict
from collections.abc import Mapping

from msgspec.structs import replace

from airfare.model.stream import MAX_CHANNEL
from airfare.protocol.ports import LinkUse, Survey
from airfare.radio.fence import Fence, Load

MOVE_S = 0.25  # the least time between two looks at the relay's streams


class EmulatedFences:
    def __init__(self) -> None:
        self.due = 0.0  # when to call `move` next, if the relay is doing anything
        self._fences: defaultdict[int, Fence] = defaultdict(Fence)  # by channel
        self._channels: dict[str, int] = {}  # of the links that are no cables

    def added_to(self, survey: Survey) -> Survey:
        self._channels = {name: link.channel for name, link in survey.links.items() if link.channel <= MAX_CHANNEL}
        steps = {name: self._fences[channel].step_share for name, channel in self._channels.items()}
        links = {name: replace(link, step_share=steps.get(name)) for name, link in survey.links.items()}
        return replace(survey, links=links)

    def move(self, now: float, uses: Mapping[str, LinkUse]) -> bool:
        """Returns whether the relay needs a new survey."""
        self.due = now + MOVE_S
        fragile = {self._channels.get(name) for name, use in uses.items() if not use.lent}
        before = [fence.step_share for fence in self._fences.values()]
        for channel, fence in self._fences.items():
            if channel in fragile or fence.bid:
                fence.step(now, Load(is_fragile=channel in fragile), ())
        return before != [fence.step_share for fence in self._fences.values()]
