"""Divides an interface's pace among the classes that are sure of a rate. Nothing here does any I/O.

HTB gives each class its own rate even beyond its parent's, so those rates must fit in the pace together. Grants come
first. Calls and other traffic are sure of what the grants leave, up to their shares.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import TypeAlias

from msgspec import Struct
from msgspec.structs import replace

from airfare.protocol.ports import Crossing
from airfare.radio.linux.datapath.htb import SEGMENT_ABOVE_BYTES
from airfare.radio.linux.shaping.carried import Carried

HEADERS = 1.06  # rates count payload, and HTB counts frames: enough for full TCP segments, and UDP of 1,050 bytes
PACE_HEADERS = 1514 / 1472  # a link's figure is the payload of full UDP frames, as `iperf3 -u` reports it
UNPACED_KBPS = 20_000_000
UNGRANTED_PERCENT, SMALL_PERCENT = 5, 10  # of the pace
CONTROL_PERCENT = 1  # likewise. It is for control traffic and address resolution
LEAST_SPARE_PERCENT = 1
GRANTED_SHARE = 0.91  # of the pace: the most payload that leaves those shares, once its headers are added

StreamKey: TypeAlias = tuple[str, str]
"""A stream's home, and its name there."""


class LaneCounts(Struct, frozen=True):
    """How many lanes of each kind an interface has. These are the few with which a relay starts."""

    fresh: int = 16
    steady: int = 32


class Pace(Struct, frozen=True):
    """How fast an interface sends, and what the streams that leave by it have reserved."""

    kbps: float = UNPACED_KBPS
    reserved_kbps: float = 0  # by the streams that do not borrow, and by films' base layers
    upper_kbps: float = 0  # by films, above their base layers
    films: Mapping[int, tuple[float, float]] = {}  # the parts of those two that pass through, by class
    ungranted_kbps: float = math.inf  # the most for traffic with no grant, while it is throttled
    lanes: LaneCounts = LaneCounts()
    tiers: Mapping[int, float] = {}  # the most for such traffic in each tier of slower links that it has ever had
    splits_above_bytes: int = SEGMENT_ABOVE_BYTES  # A borrower's offloaded packets are split if they are larger.

    def carrying(
        self, links: Collection[Carried], passing: Collection[Crossing], film_classes: Mapping[StreamKey, int]
    ) -> "Pace":
        """A film that is changing its route may cross the link on both paths, and counts by the faster."""
        films_paths = (each for each in passing if (each.home, each.stream) in film_classes)
        streams = {(each.home, each.stream): each for each in sorted(films_paths, key=lambda each: each.kbps)}
        films: defaultdict[int, tuple[float, float]] = defaultdict(lambda: (0, 0))
        for key in streams.keys() & film_classes.keys():
            (base_kbps, above_kbps), each = films[film_classes[key]], streams[key]
            films[film_classes[key]] = base_kbps + each.base_kbps, above_kbps + each.kbps - each.base_kbps
        reserved_kbps, upper_kbps = sum(each.reserved_kbps for each in links), sum(each.upper_kbps for each in links)
        return replace(self, reserved_kbps=reserved_kbps, upper_kbps=upper_kbps, films=dict(films))

    @property
    def shares(self) -> tuple[object, ...]:
        """All that the classes depend on, besides the pace itself."""
        return self.spare_percent, self.kept_percent, self.passing_kbps()

    @property
    def stream_terms(self) -> tuple[int, int]:
        """All that the classes of the streams from here depend on."""
        return self.kept_percent, self.splits_above_bytes

    @property
    def spare_percent(self) -> int:
        """For other traffic and small packets: never nothing, and whole, so that a class seldom changes."""
        left = math.floor(self._left_percent - self._percent(self.upper_kbps))
        return min(max(left, LEAST_SPARE_PERCENT), UNGRANTED_PERCENT + SMALL_PERCENT)

    @property
    def kept_percent(self) -> int:
        """How much of its grant above its base layer a film is sure of. That is all of it, except as a fade begins."""
        room, wanted = max(self._left_percent - LEAST_SPARE_PERCENT, 0), self._percent(self.upper_kbps)
        return 100 if wanted <= room else math.floor(100 * room / wanted)

    def passing_kbps(self) -> dict[int, float]:
        """What each passing film is sure of, by class. In a deep fade they all share what other streams leave."""
        bases_percent = self._percent(sum(base_kbps for base_kbps, _ in self.films.values()))
        fitting = max(1 + self._left_percent / bases_percent, 0) if bases_percent and self._left_percent < 0 else 1
        kept = self.kept_percent / 100
        return {number: fitting * (base + kept * upper) for number, (base, upper) in self.films.items()}

    @property
    def _left_percent(self) -> float:
        return 100 - CONTROL_PERCENT - self._percent(self.reserved_kbps)

    def _percent(self, payload_kbps: float) -> float:
        return 100 * payload_kbps * HEADERS / (self.kbps * PACE_HEADERS)
