"""A zone's side of a pool: it states the zone's part of the joint problem, and gives its paths the solution."""

import math
from collections.abc import Callable, Mapping

from airfare.model.ladder import MAX_LAYERS
from airfare.protocol.allocation import constants as c
from airfare.protocol.allocation.books import Path
from airfare.protocol.allocation.joint import Award, Part
from airfare.protocol.allocation.statement import id_of, state
from airfare.protocol.allocation.zone import Zone
from airfare.protocol.constants import MAX_LOAD


class Agreement:
    def __init__(self, zone: Zone, may_rise: Callable[[Path], bool]) -> None:
        self._zone, self._may_rise = zone, may_rise
        self._awards: Mapping[int, Award] = {}
        self.is_possible = True  # whether the steward searches at all, and has the processor time for it

    @property
    def stands(self) -> bool:
        return bool(self._awards)

    @property
    def is_needed(self) -> bool:
        return any(group.is_planned for group in self._zone.groups)

    @property
    def needs_advice(self) -> bool:
        return any(path.proposed for path in self._zone.paths.values())

    @property
    def still_at(self) -> float:
        """When the zone's air will have been still for long enough to take part in a pool."""
        calm_since = [max(link.stirred_at, link.readings.calm_since) for link in self._zone.links.values()]
        return max(calm_since, default=-math.inf) + c.STILL_S if self.is_possible else math.inf

    def part(self) -> Part | None:
        if (statement := state(self._zone, self._may_rise)) is None:
            return None
        layers = {id_of(path): path.kept for path in self._zone.paths.values()}
        layers |= {each: award.layers for each, award in self._awards.items()}
        return Part(statement, tuple([layers[demand.id] for demand in statement.demands]), self.stands)

    def advise(self, layers: Mapping[int, int]) -> None:
        for path in self._zone.paths.values():
            path.advised = layers.get(id_of(path), MAX_LAYERS)

    def adopt(self, awards: Mapping[int, Award]) -> None:
        """With no awards, the agreement ends."""
        zone, self._awards = self._zone, awards
        loads = dict.fromkeys(zone.groups, 0.0)
        for path in zone.paths.values():
            path.agreed, path.is_held_back = 0, False
            if award := awards.get(id_of(path)):
                path.forget_search()
                path.agreed = min(award.layers, path.curve.top)
                if path.agreed > 1:  # Its zones' prices must add up to one at which its sender wants these layers.
                    path.highest_price = path.curve.slopes[path.agreed] / c.OFFER_WORTH / award.zones
                for group, share in path.route.shares.items():
                    loads[group] += share * path.curve.kbps[path.agreed]
            zone.changed[path] = None
        for path in zone.paths.values():
            if 0 < path.agreed < min(path.facts.top, path.curve.top):
                more = path.curve.kbps[path.agreed + 1] - path.curve.kbps[path.agreed]
                shares = path.route.shares.items()
                path.is_held_back = any(loads[group] + more * share > MAX_LOAD / c.WOBBLE for group, share in shares)
