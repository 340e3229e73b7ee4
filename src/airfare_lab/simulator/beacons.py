"""A simulated radio's surveys. It sends no beacons, but works out when each neighbour's last one would have come.

A beacon gets through whenever its sender runs and is in reach. The hazards that lose datagrams spare it, so a loss of
the beacons too is a partition.
"""

import math
from bisect import bisect_right

from msgspec.structs import replace

from airfare.protocol.ports import Survey
from airfare.radio.beacons import AGES_S, BeaconFilter
from airfare.radio.script import READINGS_PER_S, Script, Steps, Surveyor


class BeaconSurveyor:
    def __init__(self, script: Script) -> None:
        self._surveyor, self._filter = Surveyor(script), BeaconFilter()
        self._script = script
        self._in_range: Survey | None = None
        self._switched_on_at = math.inf
        self.due = -math.inf
        self.next_hop = self._surveyor.next_hop

    def follow(self, script: Script) -> None:
        self._surveyor.follow(script)
        self._script, self.due = script, -math.inf

    def read(self, now: float) -> Survey | None:
        t = math.floor(now * READINGS_PER_S + 1e-6) / READINGS_PER_S
        self._switched_on_at = min(self._switched_on_at, t)
        in_range = self._surveyor.read(now) or self._in_range
        assert in_range
        self._in_range = replace(in_range, healed=frozenset())
        ages_s, next_change = {}, math.inf
        for name, beacons in self._script.beacons.items():
            last_at, changes_at = self._last_beacon(beacons, t)
            ages_s[name] = t - last_at
            next_change = min(next_change, changes_at)
        self.due = self._surveyor.due
        if next_change < self.due:
            reading = max(math.ceil(next_change * READINGS_PER_S - 1e-6), round(t * READINGS_PER_S) + 1)
            self.due = reading / READINGS_PER_S
        return self._filter.survey(in_range, ages_s)

    def _last_beacon(self, beacons: Steps, t: float) -> tuple[float, float]:
        """Returns when a neighbour's last beacon came, and the next time at which the survey may change for it."""
        step = bisect_right(beacons.changes, t)
        flips_at = beacons.changes[step] if step < len(beacons.changes) else math.inf
        if beacons.values[step]:
            return t, flips_at
        last_at = beacons.changes[step - 1] if step else -math.inf
        if last_at <= self._switched_on_at:
            return -math.inf, flips_at
        return last_at, min([flips_at, *(last_at + age_s for age_s in AGES_S if t - last_at < age_s)])
