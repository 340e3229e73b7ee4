"""What a guard has lately announced of one flow. Its rivals may still believe any of it."""

from collections import deque

from airfare.protocol.constants import BID_SPREAD_S, SPREAD_S
from airfare.protocol.kernel.cuts import Lag
from airfare.protocol.wire import FlowState


class History:
    def __init__(self, first: FlowState) -> None:
        self.latest = first
        self._earlier: deque[tuple[float, FlowState]] = deque()  # each with the time at which it was replaced

    def add(self, now: float, state: FlowState) -> None:
        while self._earlier and self._earlier[0][0] <= now - BID_SPREAD_S:
            self._earlier.popleft()
        self._earlier.append((now, self.latest))
        self.latest = state

    def lag(self, now: float, bid: int) -> Lag:
        """How far a rival's view may be behind ours, in which the stream bids `bid`."""
        known_layers = min([state.kept for state in self._since(now - SPREAD_S)])
        highest_bid = max([state.bid for state in self._since(now - BID_SPREAD_S)])
        return Lag(known_layers, highest_bid - bid)

    def _since(self, time: float) -> list[FlowState]:
        return [self.latest, *[state for replaced_at, state in self._earlier if replaced_at > time]]
