"""Runs the simulator's hosts in lock step with ns-3.

Each side runs a step in turn. A frame reaches its reader one step after ns-3 delivers it, so neither side ever needs
the other's future.
"""

import math
from collections.abc import Callable
from contextlib import closing
from functools import partial

from airfare.protocol.relay import Relay
from airfare.radio.capacity.estimator import Estimator
from airfare_lab import air, record
from airfare_lab.scenario import WARM_UP_S, Scenario
from airfare_lab.simulator.hazards import NO_HAZARDS
from airfare_lab.simulator.shard import Shard, merge
from airfare_lab.wifi.medium import MARKED, Medium, Queues
from airfare_lab.wifi.ns3 import Ns3
from airfare_lab.wifi.rooftop import Rooftop
from airfare_lab.wifi.video import Video

STEPS_PER_S = 200
STEPS_PER_COUNT = 20  # between readings of the drivers' counters
IN_TIME_S = 1  # a packet that takes longer is lost


class World:
    """One run, to step through and look into. It must be closed."""

    def __init__(
        self,
        scenario: Scenario,
        queues: Queues = MARKED,
        make_estimator: type[Estimator] = Estimator,
    ) -> None:
        """`queues` and `make_estimator` are for trying other designs than the relay's own."""
        self._scenario = scenario
        self._ns3 = Ns3(scenario.seed, scenario.rts, scenario.minstrel)
        try:
            self.medium = Medium(self._ns3, scenario, queues)
        except BaseException:
            self.close()
            raise
        scripts = air.scripts(scenario)
        self.rooftops = {
            name: Rooftop(script, self.medium, scenario.seed, make_estimator) for name, script in scripts.items()
        }
        self._shard = Shard(scenario, NO_HAZARDS, scripts, [list(scripts)], 0, Relay, self.rooftops)
        for name, host in self._shard.hosts.items():
            self.rooftops[name].host = host
        self._video = Video(self._ns3, self.medium, scenario)
        self._followed = dict.fromkeys(scripts, 0)  # how many of each host's lines the video has followed
        self._measured: list[record.Line] = []
        self._steps = round(-WARM_UP_S * STEPS_PER_S)

    def run_until(self, t: float) -> None:
        while self._steps < t * STEPS_PER_S:
            self._step()

    def finish(self) -> list[record.Line]:
        """Runs to the scenario's end, and returns the record. The last packets are given their time to arrive."""
        end = self._scenario.duration_s
        self.run_until(end)
        logs = self._shard.finish()
        self.medium.run_until(end + IN_TIME_S)
        if end >= 1:
            self._measured += self._video.tally(math.floor(end) - 1)
        return merge(self._scenario.events, {**logs, "": self._measured}, end)

    def close(self) -> None:
        self._ns3.close()

    def _step(self) -> None:
        self._steps += 1
        end = self._steps / STEPS_PER_S
        self._shard.run_until(end)
        for name, host in self._shard.hosts.items():
            for line in host.lines[self._followed[name] :]:
                self._video.follow(line)
            self._followed[name] = len(host.lines)
        for t, antenna, flight in self.medium.run_until(end):
            rooftop, at = self.rooftops[antenna.relay], max(t + 1 / STEPS_PER_S, end)
            rooftop.host.at(at, partial(rooftop.receive, at, antenna, flight))
        if self._steps % STEPS_PER_COUNT == 0 and not self._scenario.bridged:
            counters = self.medium.counters()
            for rooftop in self.rooftops.values():
                rooftop.counters = counters
        if self._steps % STEPS_PER_S == 0:
            self._close_second(self._steps // STEPS_PER_S)

    def _close_second(self, t: int) -> None:
        self.medium.forget_flights(t)
        airtimes = self.medium.control_airtime(t)
        if t > 0:
            self._measured += [record.Airtime(t, relay, round(share, 5)) for relay, share in airtimes.items()]
        if t > IN_TIME_S:
            self._measured += self._video.tally(t - IN_TIME_S - 1)


def simulate(scenario: Scenario, progress: Callable[[float], None] = lambda t: None) -> list[record.Line]:
    """Raises CannotPlay. The same scenario always gives the same record."""
    with closing(World(scenario)) as world:
        for second in range(math.ceil(-WARM_UP_S), math.ceil(scenario.duration_s)):
            world.run_until(second)
            progress(second)
        return world.finish()
