"""When a guard pins a stream to its base layer, for an overload that no steward has dealt with."""

import math
from dataclasses import dataclass
from typing import NamedTuple

from airfare.protocol.flows.flow import Flow
from airfare.protocol.zones.constants import STARVED_NOTICE_S
from airfare.protocol.zones.membership import Membership
from airfare.protocol.zones.shedding import coming_layers


class Fall(NamedTuple):
    """A fall that no steward has settled, as a guard hands it to a new one."""

    at: float  # the earliest time at which it may have begun
    to: int  # the tag of the link's receiver
    rivals_load: float  # the base layers on the other links of its fullest group, by the last steward's news


@dataclass(slots=True)
class Deadlines:
    """The times by which overloads must end."""

    own: float = math.inf  # for a fall of the guard's own link
    notice: float = math.inf  # the same, if rivals have to make room for it
    rivals: float = math.inf  # from the notices that stand
    senders_know: bool = False  # whether the relays before this one on its channel have those notices too

    @property
    def is_set(self) -> bool:
        return min(self.own, self.rivals) < math.inf

    def of(self, flow: Flow, owner: Membership | None, is_starved: bool) -> float:
        """Returns the last moment at which a cut reaches the flow's sender in time.

        Among starved relays no steward can be relied on, and a notice may have waited for a long step.
        """
        if owner and not is_exposed(flow, owner):
            return self.own - flow.delay_s if is_starved else math.inf
        is_left_to_sender = self.senders_know and flow.sender and flow.opened.channel == flow.channel
        if is_left_to_sender:
            return self.own - flow.delay_s
        has_waited = is_starved and self.notice == math.inf  # Otherwise it is probably the guard's own.
        return min(self.own, self.rivals - has_waited * STARVED_NOTICE_S) - flow.delay_s


def is_exposed(flow: Flow, membership: Membership) -> bool:
    """Whether a guard could cut the flow sooner than that steward, or could outlive it."""
    zone = membership.zone.id
    return coming_layers(flow) > 0 and not any(each.has_contact and each.zone == zone for each in flow.opened.stamps)
