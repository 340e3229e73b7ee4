"""Notices when households that have no stream keep taking much of what a queue sends. Nothing here does any I/O.

Their lanes have four times the turn of a download that has a stream. That suits pages, but beside other downloads, as
behind a relay that has stopped, it would leave the managed ones a quarter of their share.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from airfare.radio.linux.shaping.classes import FRESH_LANES, ROOT, SMALL, UNGRANTED, Classes
from airfare.radio.linux.shaping.tiers import tier_mask

READ_S = 1.0
GREEDY_SHARE, GREEDY_READINGS = 0.25, 2  # They are rivals once they have had this share at so many readings in a row,
MODEST_SHARE = 0.05  # and until they have under this.
MOST_FRESH_LANES = 256  # that are read. Beyond these, pages count as rivals too.


class Rivals:
    def __init__(self, classes: Classes) -> None:
        self._classes = classes
        self._sent_bytes: Mapping[int, int] = {}
        self._greedy_readings = 0

    def watched(self) -> list[int]:
        """The classes to read for `note`."""
        if not self._classes.has_borrowers:
            return []
        pace = self._classes.pace
        fresh = [lane ^ mask for mask in (0, *map(tier_mask, pace.tiers)) for lane in FRESH_LANES[: pace.lanes.fresh]]
        return [ROOT, UNGRANTED, SMALL, *fresh[:MOST_FRESH_LANES]]

    def note(self, sent_bytes: Mapping[int, int]) -> bool:
        """Takes their running totals. Returns whether the classes must change."""
        gains = {number: count - self._sent_bytes.get(number, count) for number, count in sent_bytes.items()}
        total, self._sent_bytes, pace = gains.pop(ROOT, 0), sent_bytes, self._classes.pace
        steady = gains.pop(UNGRANTED, 0) - sum(gains.values())  # by the other lanes and the listed households
        self._greedy_readings = self._greedy_readings + 1 if steady > GREEDY_SHARE * total else 0
        has_rivals = self._greedy_readings >= GREEDY_READINGS or (pace.has_rivals and steady > MODEST_SHARE * total)
        self._classes.pace = replace(pace, has_rivals=has_rivals)
        return has_rivals != pace.has_rivals
