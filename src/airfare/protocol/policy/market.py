"""What policy remembers of one group: its price, whether it is calm, and how full it is allowed to get."""

import math

from airfare.protocol.constants import DORMANT_S, FADE_MARGIN, LIMIT
from airfare.protocol.linkstate.demand import BusyLink
from airfare.protocol.linkstate.loads import Group
from airfare.protocol.policy.deals.calm import Calm, planned_kbps

NOTHING = 1e-9  # of a load: sums that are kept up step by step do not come back to exactly zero


class Market:
    def __init__(self, group: Group, now: float) -> None:
        self.group = group
        self.price = 0.0  # utility per unit of airtime
        self.calm = Calm()
        self.asked_at = now  # when some stream last had air here, or asked for some
        self.target = LIMIT  # the load up to which new layers are offered
        self.load = group.load  # at the capacities that it plans with

    def review(self, now: float) -> None:
        """After the group has been weighed."""
        if self.group.load.asked > NOTHING:
            self.asked_at = now
        self.calm.watch(now, self.group.links)
        if self.calm.holds:
            self.load, self.target = self.group.load_at(planned_kbps), LIMIT
        else:
            self.load, self.target = self.group.load, LIMIT - self._fade_margin()

    def is_dormant(self, now: float) -> bool:
        """All its streams have stalled. They will come back all at once, so its price is kept for them."""
        return self.group.load.asked <= NOTHING and now < self.asked_at + DORMANT_S

    def capacity(self, link: BusyLink) -> int:
        """With which layers above the base are offered."""
        return planned_kbps(link) if self.calm.holds else link.capacity

    def _fade_margin(self) -> float:
        """Room for the group's usual fading. The less air the base layers leave, the more picture a margin costs."""
        load, links = self.group.load, self.group.links
        variance = sum([(link.totals.asked / link.capacity) ** 2 * link.variance for link in links])
        above_base = max(0, 1 - load.base / LIMIT)
        return FADE_MARGIN * math.sqrt(variance) / max(load.asked, LIMIT) * above_base**2
