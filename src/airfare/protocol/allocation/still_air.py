"""Decides when a zone whose air is still bargains with other zones, and when it searches by itself."""

import math

from airfare.protocol.allocation import constants as c
from airfare.protocol.allocation.bargain import Bargain, searched_paths
from airfare.protocol.allocation.books import Path
from airfare.protocol.allocation.draft import Draft
from airfare.protocol.allocation.policy import Policy
from airfare.protocol.allocation.search import search


class StillAir:
    def __init__(self, policy: Policy) -> None:
        self._policy = policy
        self.bargain = Bargain()
        self._search_at = -math.inf
        self._searched: object = None  # what the last search was given

    def plan(self, draft: Draft) -> None:
        every = {path: _highest(path) for path in searched_paths(draft)}
        if not self.bargain.step(draft, every):
            self._policy.plan(draft)
            highest = {path: every[path] for path in draft.paths if path in every}
            given = {
                path: (most, path.ceiling, path.facts.allowed_elsewhere, path.facts.rent, draft.shares(path.route))
                for path, most in highest.items()
            }
            problem = given, draft.limits, draft.excess(draft.groups) > 0
            if draft.now >= self._search_at and problem != self._searched:
                gap_s = min(c.SEARCH_GAP_PER_LAYER_S * sum(highest.values()), c.SEARCH_GAP_S)
                try:
                    search(draft, highest)
                finally:
                    self._search_at = max(draft.now + gap_s, draft.rested_at)
                self._searched = problem


def _highest(path: Path) -> int:
    return max(min(path.facts.top, path.curve.top, path.radio_limit), path.target)
