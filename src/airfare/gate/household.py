"""What a household has drawn lately, and what follows from it. Nothing here does any I/O."""

import math
from collections import deque
from enum import Enum, auto
from ipaddress import ip_network
from itertools import islice
from statistics import fmean

from msgspec import Struct

from airfare.gate.settings import GateSettings, Pool
from airfare.model.ladder import Kbps
from airfare.model.stream import Match

SAMPLE_S = 1.0
HEAVY_SAMPLES = 2
USE_SAMPLES = 10  # long enough for a player that fetches a segment and then rests
QUIET_SHARE = 0.25  # of the heavy rate
HEADROOM = 3.5  # of a cap over the use: the next rendition is twice as large, players want more, and layers are steps
RAISE_BY, LOWER_BY = 1.5, 1.25  # a cap is saved on several disks, so it moves only by these factors or more


class Household(Struct, frozen=True, cache_hash=True):
    """One direction of one household's traffic."""

    pool: Pool
    address: str  # the first of its prefix

    @property
    def prefix(self) -> str:
        return f"{self.address}/{self.pool.length}"

    @property
    def to(self) -> str:
        """An address by which relays can find the way. Linux may not route a subnet's very first."""
        network = ip_network(self.prefix)
        return self.pool.uploads_to or str(network[min(1, network.num_addresses - 1)])

    @property
    def match(self) -> Match:
        if self.pool.uploads_to:
            return Match(source=self.prefix, destination="::/0" if ":" in self.address else "0.0.0.0/0")
        return Match(destination=self.prefix)


class Demand(Enum):
    HEAVY = auto()  # it should have a stream
    MODERATE = auto()  # it keeps a stream if it has one
    QUIET = auto()


class Usage:
    def __init__(self, settings: GateSettings) -> None:
        self.granted_kbps: Kbps = 0
        self._heavy_kbps = settings.heavy_kbps
        self._quiet_samples = math.ceil(settings.quiet_s / SAMPLE_S)
        self._drawn: deque[float] = deque(maxlen=max(self._quiet_samples, USE_SAMPLES))  # newest first
        self._granted: deque[Kbps] = deque(maxlen=USE_SAMPLES)

    def sample(self, kbps: float) -> None:
        self._drawn.appendleft(kbps)
        self._granted.appendleft(self.granted_kbps)

    @property
    def demand(self) -> Demand:
        if sum(islice(self._drawn, HEAVY_SAMPLES)) >= HEAVY_SAMPLES * self._heavy_kbps:
            return Demand.HEAVY
        quiet = self._mean(self._quiet_samples) < QUIET_SHARE * self._heavy_kbps
        return Demand.QUIET if quiet else Demand.MODERATE

    def next_cap(self, cap: Kbps | None) -> Kbps | None:
        """Gives back air that has been granted throughout and left unused, and makes room as the use grows."""
        wanted = math.ceil(HEADROOM * max(self._mean(USE_SAMPLES), self._heavy_kbps))
        if cap is not None and wanted >= RAISE_BY * cap:
            return wanted
        unused = LOWER_BY * wanted <= min(self._granted)
        return wanted if unused and (cap is None or LOWER_BY * wanted <= cap) else cap

    def _mean(self, samples: int) -> float:
        return fmean(islice(self._drawn, samples))
