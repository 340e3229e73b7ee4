"""What a link would carry with the air to itself, as far as its driver or its operator knows."""

import math
from collections import deque

BITRATE_SHARE = 0.92  # of the modulation's rate, the most that is left for payload
# a smaller change is wobble. Passing it on would cost control traffic, and keep the mesh from a steady state
NEWS = 1.2
FALL_S = 0.35  # for which a change must last
RISE_S = 1.5
LEAST_FIGURES = 3  # must show a change too, since a relay at rest reads only one a second


class Guess:
    """Follows a figure that may move with every frame, in steps that are few and prompt."""

    def __init__(self, kbps: float) -> None:
        self.kbps = kbps
        self.fell_at = -math.inf
        self.falling = False  # the latest figure is far lower, but has not lasted long enough to be believed
        self._figures: deque[tuple[float, float]] = deque()

    def follow(self, now: float, claimed_kbps: float, bitrate_kbps: float) -> None:
        figure = min(claimed_kbps, BITRATE_SHARE * bitrate_kbps) if bitrate_kbps else claimed_kbps
        self._figures.append((now, figure))
        while len(self._figures) > LEAST_FIGURES and self._figures[0][0] < now - RISE_S:
            self._figures.popleft()
        if figure == self.kbps and all(kbps == figure for _, kbps in self._figures):
            self.falling = False
            return
        latest_first = enumerate(reversed(self._figures))
        highest_lately = max(kbps for n, (t, kbps) in latest_first if t >= now - FALL_S or n < LEAST_FIGURES)
        figures = sorted(kbps for _, kbps in self._figures)
        usual = figures[len(figures) // 3]
        if highest_lately * NEWS < self.kbps:
            self.kbps, self.fell_at = highest_lately, now
        elif min(usual, highest_lately) > self.kbps * NEWS or figures[0] == figures[-1]:
            self.kbps = usual
        self.falling = figure * NEWS < self.kbps
