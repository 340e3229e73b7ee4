"""Lets a crowd of stalled streams resume at their base layers, and rise only once the others are back.

Otherwise the first to resume take upper layers, which must be cut again for each later one, and prices move all the
while. That work would compete with the streams and the starts that are still waiting, at every relay on their paths.
"""

import math
from itertools import islice

from airfare.protocol.clock import Alarm, Clock
from airfare.protocol.sessions.account import Account
from airfare.protocol.sessions.constants import LONGEST_HOLD_S, RISE_GAP_S, RISE_SLICE, STAMPEDE, STAMPEDE_ENDS_S
from airfare.protocol.sessions.session import SessionPhase


class Stampede:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._stalled: dict[Account, bool] = {}  # whether each is held to its base layer
        self._resumed: dict[Account, float] = {}  # when each of those resumed, oldest first
        self._last_resumed_at = -math.inf
        self._alarm = Alarm(clock, self._let_some_rise)

    def top_of(self, account: Account) -> int:
        """Returns the most layers that a stream may ask for now."""
        self.note_phase(account)  # After a restart, it is stalled before its first step.
        return min(account.top, 1) if self._stalled.get(account) or account in self._resumed else account.top

    def note_phase(self, account: Account) -> None:
        if account.session.phase is SessionPhase.STALLED:
            was_held = self._resumed.pop(account, None) is not None or self._stalled.get(account, False)
            self._stalled[account] = was_held or len(self._stalled) >= STAMPEDE
        elif self._stalled.pop(account, False):
            self._resumed[account] = self._last_resumed_at = self._clock.now
            self._alarm.within(RISE_GAP_S)

    def forget(self, account: Account) -> None:
        self._stalled.pop(account, None)
        self._resumed.pop(account, None)

    def _let_some_rise(self) -> None:
        now = self._clock.now
        is_over = now >= self._last_resumed_at + STAMPEDE_ENDS_S
        for account, resumed_at in list(islice(self._resumed.items(), RISE_SLICE)):
            if is_over or now >= resumed_at + LONGEST_HOLD_S:
                del self._resumed[account]
                account.wake.within(0)
        if self._resumed:
            self._alarm.within(RISE_GAP_S)
