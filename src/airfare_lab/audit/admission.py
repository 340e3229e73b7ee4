"""The promises about starts: none is `squeezed` in, and none meets a needless `refusal`.

A stream is `squeezed` in if base layers, with its own, overload one of its groups when it is admitted. Active
streams count, and so do seats. A stalled or preempted stream has a seat for 10 s, unless it is being stopped.

A `refusal` is needless if, from 6 s before the start, its route was whole, and admitted base layers with its own would
have loaded its groups to 0.90 or less at the worst. A route that takes over 1.44 s may be refused, and
whatever a hop's round trip takes beyond 360 ms counts in full.
"""

from collections.abc import Iterator
from functools import cached_property
from math import inf

from airfare.model.stream import State
from airfare_lab.audit.air import Path
from airfare_lab.audit.bases import BaseLoads
from airfare_lab.audit.load import Loads
from airfare_lab.audit.run import CEILING, ROUNDING, Breach, Flow, Run, sum_by_link
from airfare_lab.audit.signal import INSTANT_S, NEVER, Signal, greatest, total
from airfare_lab.audit.streams import History

MEMORY_S = 6.0  # how far back "at the worst" looks
ROOMY = 0.90  # a start that would load its groups to this or less must be admitted
PROMISED_HOP_MS, SLOWEST_ROUTE_MS = 180, 1440  # a slower route is promised nothing but a refusal
READING_S = 0.1  # a home learns that a route has been withdrawn at its next reading, within this time
SEAT_S = 10.0  # a stream's airtime is kept from new starts for this long after it was last active
SEAT_KNOWN_S = 3.0  # a seat is kept on the links that were up from this long before then, even if a relay was not


def refusal(run: Run, bases: BaseLoads) -> Iterator[Breach]:
    for stream in run.streams.values():
        span = stream.opening.sent - MEMORY_S, stream.opening.answered
        if stream.refused and stream.route.whole.always(*span) and not _is_too_slow(run, stream):
            admitted = [rival for rival in bases.rivals(stream, span) if not rival.refused]
            load = bases.at_the_peak(stream, span, admitted, enough=ROOMY)
            if load <= ROOMY:
                yield Breach(span[1], f"{stream.name} was refused, though base layers load its groups to {load:.3f}")


def _is_too_slow(run: Run, stream: History) -> bool:
    control = run.air.scenario.control
    hops = max(len(path) - 1 for path, when in stream.route.paths.items() if when.at(stream.opening.sent))
    hop_ms = control.hop_delay_ms + control.jitter_ms
    return hops * max(hop_ms, 2 * hop_ms - PROMISED_HOP_MS) > SLOWEST_ROUTE_MS


class Admissions:
    """The base layers that a start must fit beside, with the grace of `overload`."""

    def __init__(self, run: Run, loads: Loads) -> None:
        self._run = run
        self._loads = loads

    def squeezed(self) -> Iterator[Breach]:
        for stream in self._run.streams.values():
            t = stream.admitted
            if t >= self._run.duration_s:
                continue
            path = stream.rates[0].path if stream.rates[0].state is State.ACTIVE else None
            load = self._load_on(stream, path) if path else self._least_load_since_it_asked(stream)
            if load > CEILING + ROUNDING:
                yield Breach(t, f"{stream.name} was admitted, and base layers load a group to {load:.3f}")

    def _load_on(self, stream: History, path: Path) -> float:
        """Returns the load at a stream's admission. Its base layer counts even if it goes inactive in that instant."""
        t = stream.admitted
        groups = [group for group in self._loads.groups_on(path) if group.present.at(t)]
        links = set().union(*(group.links for group in groups)) & self._taken.keys()
        airtime = {link: self._taken[link].at(t) for link in links}
        if not stream.paths[path].at(t):
            for link, stretch in self._run.air.crossings(path):
                own = self._loads.airtime(link, Signal.of(stream.base_kbps * stretch))
                airtime[link] = airtime.get(link, 0) + own.at(t)
        return max((sum(airtime.get(link, 0) for link in group.links) for group in groups), default=0.0)

    def _least_load_since_it_asked(self, stream: History) -> float:
        """Returns the lowest load while a start was pending, since its room may have gone while it was being saved."""
        asking = Signal.during(stream.opening.sent, stream.admitted + INSTANT_S)
        least = inf
        for path, routed in stream.route.paths.items():
            kbps = dict(self._running)
            for link, stretch in self._run.air.crossings(path):
                kbps[link] = total([kbps.get(link, NEVER), Signal.of(stream.base_kbps * stretch)])
            groups = self._loads.groups_on(path)
            links = set().union(*(group.links for group in groups)) & kbps.keys()
            airtime = {link: self._loads.airtime(link, kbps[link]) for link in links}
            load = greatest(group.load(airtime) for group in groups)
            tried = routed.highest(READING_S) & asking
            least = min([least, *(load.between(begin, end - INSTANT_S).min() for begin, end in tried.spans())])
        return least

    @cached_property
    def _running(self) -> dict[int, Signal]:
        """The kbps of active streams' base layers on each link."""
        return self._loads.by_link(lambda flow: flow.on.scaled(flow.stream.base_kbps))

    @cached_property
    def _taken(self) -> dict[int, Signal]:
        """The airtime of active streams' base layers and of seats, on each link."""
        seats = (seat for flow in self._run.flows for seat in self._seats(flow))
        kbps = sum_by_link([*self._running.items(), *seats])
        return {link: self._loads.airtime(link, its) for link, its in kbps.items()}

    def _seats(self, flow: Flow) -> Iterator[tuple[int, Signal]]:
        """The kbps that are kept on each link for a stream that has just been stalled or preempted.

        Once it has another route, that is only on the links that its home can still reach.
        """
        stream, air = flow.stream, self._run.air
        routed = stream.route.paths.get(flow.path, NEVER) | ~greatest(stream.route.paths.values())  # or not at all
        for _, left in flow.on.spans():
            if left >= min(stream.stop.sent, self._run.duration_s):
                continue
            known_from = left - SEAT_KNOWN_S
            back = (~stream.active).true_until(left)
            end, rerouted_at = min(left + SEAT_S, back, stream.stop.sent), routed.true_until(known_from)
            for hop, (link, stretch) in enumerate(air.crossings(flow.path)):
                owed_until = max(rerouted_at, air.whole(flow.path[: hop + 2]).true_until(known_from))
                kept = Signal.during(left, min(end, owed_until, air.up[link].true_until(known_from)))
                yield link, kept.scaled(stream.base_kbps * stretch)
