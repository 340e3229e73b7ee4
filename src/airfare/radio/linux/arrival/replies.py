"""When a viewer behind plain routers counts as cut off. Nothing here does any I/O.

Silence to pings is not enough, since a firewall may drop only those. Nor is an end of the viewer's own packets, which
may have taken another way back. But if both end together while the stream goes on, the way there has broken.
"""

import math
from dataclasses import dataclass

STEADY_S = 3.0  # for which a viewer must have been sending, so that the few packets of a handshake do not count
PAUSE_S = 8.0  # the longest between a steady viewer's packets. RTCP's reports come every 2.5 to 7.5 s.


@dataclass(slots=True)
class Replies:
    """What has come back from the viewer of one stream."""

    is_cut_off: bool = False
    _steady_since: float = math.inf
    _replied_at: float = -math.inf
    _unanswered_since: float = math.inf  # when the first packet was sent after that
    _fell_silent_at: float = math.inf

    def is_talking(self, now: float) -> bool:
        return now - self._replied_at <= PAUSE_S

    def note(self, now: float, *, was_sent_to: bool, has_replied: bool, is_silent: bool, is_absent: bool) -> None:
        """It `is_silent` if it has stopped answering pings, and `is_absent` if its router cannot find it."""
        self._fell_silent_at = min(self._fell_silent_at, now) if is_silent else math.inf
        if has_replied:
            if now - self._replied_at > PAUSE_S:
                self._steady_since = now
            self._replied_at, self._unanswered_since, self.is_cut_off = now, math.inf, False
            return
        if was_sent_to:
            self._unanswered_since = min(self._unanswered_since, now)
        was_steady = self._replied_at - self._steady_since >= STEADY_S
        ended_together = was_steady and abs(self._fell_silent_at - self._replied_at) <= PAUSE_S + STEADY_S
        has_ceased = ended_together and now - self._unanswered_since >= PAUSE_S
        self.is_cut_off = (is_absent or has_ceased) and (was_sent_to or self.is_cut_off)
