"""Notices when a relay is too slow to tell each of its senders of a cut in time.

Choosing and sending cuts takes time for each stream, and a processor can slow down after it has admitted them. So a
home that is in arrears says so in its heartbeats, and all its senders keep to their base layers until it has caught up.
That costs the same for any number of streams. If even one step takes too long, they do so for want of a heartbeat.
"""

import math

from airfare.model.stream import UNSURE_S
from airfare.protocol.constants import ARREARS_S, LAST_WORD_S


class Arrears:
    def __init__(self) -> None:
        self.has_any = False
        self.is_open = False  # whether a long step has left work, and every step since
        self._urgent_since = math.inf  # since when every step has left urgent work undone

    def on_work_left(
        self, now: float, step_s: float, has_urgent_work: bool, has_input: bool, overload_ends_by: float
    ) -> None:
        """`overload_ends_by` is the deadline of an overload nearby that no steward has settled.

        A cut that was sent again is no longer urgent, so arrears last until all input has been read. Senders that a
        long step has left without a heartbeat must not rise after it, since a cut may have waited through that step.
        """
        self.is_open = True
        self._urgent_since = min(self._urgent_since, now) if has_urgent_work else math.inf
        is_late = now >= min(self._urgent_since + ARREARS_S, overload_ends_by - LAST_WORD_S)
        self.has_any = is_late or step_s >= UNSURE_S or (self.has_any and (has_urgent_work or has_input))
