"""Knows which rendition a player holds a part of, when it asks for the rest of a download that was cut.

The request does not say, and several players may share one screen name. So the rest is sent only if every copy of that
segment that anyone could hold is on record, and all are of one rendition. Otherwise the whole segment is sent.
"""

import math
import time

REMEMBERED_SEGMENTS = 16
RESUMED_WITHIN_S = 30.0
"""A player whose connection is cut has asked for the rest by this time, if it ever does."""


class Resumes:
    def __init__(self, forgot_at: float = -math.inf) -> None:
        """Before `forgot_at`, segments may have gone to this screen of which there is no record."""
        self._renditions: dict[int, int | None] = {}  # by segment number; None if it could be any of several
        self._forgotten = range(0)
        self._complete_from = forgot_at + RESUMED_WITHIN_S
        self.has_sent_unchosen = False
        """Whether a file went out as it is, under a name that the origin may later choose under."""
        self.opened: str | None = None
        """The latest file that was asked for from its beginning, and went out as it is."""

    @property
    def has_chosen(self) -> bool:
        return bool(self._renditions)

    @property
    def has_sent(self) -> bool:
        return self.has_chosen or self.has_sent_unchosen

    @property
    def is_complete(self) -> bool:
        """Whether every player that held a part of a segment before this record began has asked for the rest."""
        return time.monotonic() >= self._complete_from

    def rendition(self, number: int) -> int | None:
        """That of every copy of the segment which has gone out, if it is known."""
        return self._renditions.get(number)

    def doubt(self) -> None:
        """Another record of this screen has been lost, which may have had other copies of the same files."""
        self._renditions = dict.fromkeys(self._renditions)
        self._complete_from = time.monotonic() + RESUMED_WITHIN_S

    def note(self, number: int, rendition: int | None) -> None:
        """A player has a part of this segment, or is about to. None says that its rendition is not known."""
        if number in self._renditions:
            is_known = self._renditions[number] == rendition
        else:
            is_known = number not in self._forgotten and self.is_complete
        self._renditions[number] = rendition if is_known else None
        if len(self._renditions) > REMEMBERED_SEGMENTS:
            del self._renditions[oldest := next(iter(self._renditions))]
            ends = (oldest, self._forgotten[0], self._forgotten[-1]) if self._forgotten else (oldest,)
            self._forgotten = range(min(ends), max(ends) + 1)
