"""Slows one interface's traffic with no grant while it makes apps' streams queue in the air. Nothing here does I/O.

`fence` prevents that in advance, but only where an interface is paced and knows its group's load. This reacts instead,
so it also works on a Wi-Fi card, beside borrowers, and on a link that carries no stream. It needs a link that learns.
"""

import math

from airfare.radio.capacity.pressure import Pressure
from airfare.radio.linux.shaping.pace import UNGRANTED_PERCENT

CUTS = {Pressure.QUEUING: 0.85, Pressure.CONGESTED: 0.6}  # as factors of what that traffic sends
CUT_TAKES_S = 0.7  # to show in the queue, and for word of that to come back
RISE, QUICK_RISE = 1.04, 1.3  # factors for each second. The first fills no queue before the next cut can act
HOLD_S = 2.0  # after a cut, with no rise. It may have ended just under what fits, and the queue then drains slowly
WARY_S = 14.0  # after a cut. If a longer calm has not ended, the air has more room than it had
UNDO_S = 2.0  # Cuts that are closer than this have one cause, and a false alarm within it undoes them all.
PRICED_BURST = 2.5  # Households that pay prices send up to this many times their mean rate, as players fetch.
USED = 0.5  # A limit rises only while this share of it is used. Otherwise each new download would find it too high.


class Throttle:
    def __init__(self) -> None:
        self.kbps = math.inf
        self._pressure, self._link_kbps = Pressure.NONE, math.inf
        self._cut_at = self._stepped_at = -math.inf
        self._uncut_kbps = math.inf  # before the latest run of cuts
        self._last_sent_kbps = self._priced_kbps = 0.0
        self._calm_s = 0.0  # for how long the limit has been used since its last cut

    @property
    def is_busy(self) -> bool:
        """Whether it needs to `step`."""
        return self._pressure in CUTS or self.kbps < math.inf

    def note(self, pressure: Pressure, link_kbps: float, priced_kbps: float = 0) -> None:
        """Takes the worst pressure nearby, what the fastest link is said to carry, and what can be left to prices."""
        self._pressure, self._link_kbps, self._priced_kbps = pressure, link_kbps, priced_kbps

    def step(self, now: float, sent_kbps: float) -> None:
        seconds, self._stepped_at = now - self._stepped_at, now
        # One reading may span a pause of the sender, and a cut from that would be far too deep.
        recent_kbps, self._last_sent_kbps = max(sent_kbps, self._last_sent_kbps), sent_kbps
        least_kbps = max(UNGRANTED_PERCENT / 100 * self._link_kbps, PRICED_BURST * self._priced_kbps)
        if now > self._cut_at + UNDO_S:
            self._uncut_kbps = self.kbps
        elif self._pressure is Pressure.FALSE_ALARM:
            self.kbps = max(self.kbps, self._uncut_kbps)
        if self._pressure not in CUTS:
            used_s = min(seconds, 1) if sent_kbps >= USED * self.kbps else 0
            self._calm_s += used_s
            if self._calm_s > HOLD_S:
                self.kbps *= (RISE if self._calm_s < WARY_S else QUICK_RISE) ** used_s
        elif now >= self._cut_at + CUT_TAKES_S and sent_kbps > least_kbps:
            self.kbps = max(CUTS[self._pressure] * min(self.kbps, recent_kbps), least_kbps)
            self._cut_at, self._calm_s = now, 0
        self.kbps = max(self.kbps, PRICED_BURST * self._priced_kbps)
        if self._pressure is Pressure.NONE or self.kbps > self._link_kbps:
            self.kbps = math.inf
