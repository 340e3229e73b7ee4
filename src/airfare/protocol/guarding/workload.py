"""Limits a guard's flows to as many as its processor can plan for.

A plan is one step, in which no heartbeat is sent. If plans keep outlasting the neighbours' timeout, every path is
broken before it has been reserved again, and no stream ever runs. So the relay starts afresh with fewer flows. The rest
are stalled as `busy` until plans are short again.
"""

import math

from airfare.protocol.constants import LONG_PLAN_S, LONG_PLANS, LONG_PLANS_APART, PLAN_TARGET_S, WORKLOAD_REVIEW_S


class Workload:
    """One for each channel. It outlives the roles, since a relay forgets those when it starts afresh."""

    def __init__(self) -> None:
        self.most_flows = math.inf
        self.must_shed = False  # whether the guard has more flows than that
        self._long_plans, self._long_plan_ended_at = 0, -math.inf
        self._longest_s, self._review_at = 0.0, -math.inf  # the longest plan since the last review

    def on_plan(self, now: float, flows: int, took_s: float) -> None:
        self._longest_s = max(self._longest_s, took_s)
        if took_s >= LONG_PLAN_S:
            self._on_long_plan(now, flows, took_s)
        elif now >= self._review_at:
            self.most_flows = max(self.most_flows, _flows_in_time(flows, self._longest_s))
            self._longest_s, self._review_at = took_s, now + WORKLOAD_REVIEW_S

    def _on_long_plan(self, now: float, flows: int, took_s: float) -> None:
        """One or two may only have been interrupted by a pause."""
        is_in_a_row = now < self._long_plan_ended_at + LONG_PLANS_APART * took_s
        self._long_plans = self._long_plans + 1 if is_in_a_row else 1
        self._long_plan_ended_at, self._review_at = now + took_s, now + took_s + WORKLOAD_REVIEW_S
        if self._long_plans >= LONG_PLANS and flows > (most := _flows_in_time(flows, took_s)):
            self.most_flows, self.must_shed = most, True


def _flows_in_time(flows: int, took_s: float) -> float:
    return max(flows * PLAN_TARGET_S // took_s, 1) if took_s else math.inf
