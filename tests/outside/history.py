"""A record, sorted for judging: each stream's story, and what was broken when."""

import math
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import combinations

import msgspec

from .record import Exchange, Fault, Following, Grant, Record, Stream
from .valley import REROUTE_S, Pair, hops

LEVER_S = 0.1
"""In the emulator, a fade, a partition or a heal takes effect this much later."""
SKEW_S = 0.02
"""Between our clock and the scenario's."""
AWAY_S = 1
"""A client that lets this long pass between two tries was not waiting meanwhile."""
MOST_OUTAGES = 6
"""With more at once, as in a power cut, routes are not worked out."""


@dataclass(frozen=True)
class Sighting:
    """A grant, which the home gave out at some time between `asked` and `t`."""

    asked: float
    t: float
    grant: Grant


@dataclass
class Story:
    stream: Stream
    requests: list[Exchange] = field(default_factory=list)
    followings: list[Following] = field(default_factory=list)
    sightings: list[Sighting] = field(default_factory=list)

    def asked(self, verb: str) -> list[Exchange]:
        return [request for request in self.requests if request.verb == verb]

    def first_ok(self, verb: str) -> float:
        return min((request.ended for request in self.asked(verb) if request.result == "ok"), default=math.inf)

    @property
    def refusals(self) -> list[Exchange]:
        """But for those that a stop asked for."""
        return [request for request in self.requests if request.result == "refused" and not request.cancelled]

    @cached_property
    def admitted(self) -> float:
        return self.first_ok("start")

    @cached_property
    def followed(self) -> float:
        """When a follower first had a grant."""
        return min((following.grants[0][0] for following in self.followings if following.grants), default=math.inf)

    @cached_property
    def stopping(self) -> float:
        return min((request.sent for request in self.asked("stop")), default=math.inf)

    @cached_property
    def over(self) -> float:
        """When the client learnt that the stream had been refused, or had ended."""
        refusals = [request.ended for request in self.requests if request.result == "refused"]
        return min(refusals + [s.t for s in self.sightings if s.grant.state == "stopped"], default=math.inf)

    @cached_property
    def applied(self) -> list[tuple[float, Grant | None]]:
        """What a follower that keeps the three rules has in force, from each time on. None is a broken connection."""
        events = [(t, grant, following) for following in self.followings for t, grant in following.grants]
        events += [(following.closed, None, following) for following in self.followings]
        steps, version, connected = [(0.0, None)], (0, 0), set()
        for t, grant, following in sorted(events, key=lambda event: event[0]):
            if grant is None:
                connected.discard(id(following))
                if not connected and steps[-1][1]:
                    steps.append((t, None))
            else:
                connected.add(id(following))
                if grant.version > version:
                    version = grant.version
                    steps.append((t, grant))
        return steps

    def during(self, since: float, until: float) -> list[Grant | None]:
        """All that was in force at some moment of that time."""
        first, last = (bisect_right(self.applied, t, key=lambda step: step[0]) for t in (since, until))
        return [grant for _, grant in self.applied[max(0, first - 1) : last]]

    def states(self, since: float, until: float) -> set[str]:
        return {grant.state if grant else "stalled" for grant in self.during(since, until)}

    def active_at(self, t: float) -> Grant | None:
        grant = self.applied[bisect_right(self.applied, t, key=lambda step: step[0]) - 1][1]
        return grant if grant and grant.state == "active" else None

    def unserved_until(self, t: float, end: float) -> float:
        """When the stream next runs, or else the end."""
        runs = (since for since, grant in self.applied if t < since and grant and grant.state == "active")
        return min(next(runs, end), end)

    def last_active(self, t: float) -> tuple[float, Grant] | None:
        """The last moment, up to `t`, at which the stream was active, and its grant then."""
        for since, grant in reversed(self.applied):
            if since <= t and grant and grant.state == "active":
                return t, grant
            t = min(t, since)
        return None

    @cached_property
    def _caps(self) -> list[tuple[float, float, float, float | None]]:
        """For each cap, across its retries: when it was sent, first acknowledged, and done with, and its rate."""
        errands: dict[int, list[Exchange]] = {}
        for request in self.asked("cap"):
            errands.setdefault(request.errand, []).append(request)
        return [
            (
                tries[0].sent,
                min((each.ended for each in tries if each.result == "ok"), default=math.inf),
                tries[-1].ended,
                tries[0].body["kbps"],
            )
            for tries in errands.values()
        ]

    def caps_between(self, since: float, until: float) -> list[float | None]:
        """The caps that may be in force: all sent by `until`, but those that a later one had replaced by `since`.

        Caps that overlap may take effect in either order. One that was given up may not undo one that was sent later.
        """
        newest = max((sent for sent, acknowledged, _, _ in self._caps if acknowledged <= since), default=None)
        caps = [kbps for sent, _, done, kbps in self._caps if sent <= until and (newest is None or done > newest)]
        return [None, *caps] if newest is None else caps

    @cached_property
    def absences(self) -> list[tuple[float, float]]:
        """The spans in which nobody followed the stream, or tried to."""
        spans, last = [], self.requests[0].sent
        for following in self.followings:
            spans.append((last, following.opened))
            last = max(last, following.closed)
        return [(since, until) for since, until in (*spans, (last, math.inf)) if until - since > AWAY_S]


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.valley = record.valley
        self.stories = {name: Story(stream) for name, stream in record.streams.items()}
        self.phantoms: list[tuple[str, Sighting]] = []
        """Grants for streams that no client has asked for."""
        self._groups: dict[tuple[int, ...], list[frozenset[Pair]]] = {}
        for exchange in record.exchanges:
            if exchange.stream:
                self.stories[exchange.stream].requests.append(exchange)
            for grant in _grants_in(exchange):
                sighting = Sighting(exchange.sent, exchange.ended, msgspec.convert(grant, Grant))
                if story := self.stories.get(grant["stream"]):
                    story.sightings.append(sighting)
                else:
                    self.phantoms.append((grant["stream"], sighting))
        for following in record.followings:
            story = self.stories[following.stream]
            story.followings.append(following)
            story.sightings += [Sighting(following.opened, t, grant) for t, grant in following.grants]
        for story in self.stories.values():
            story.sightings.sort(key=lambda sighting: sighting.t)

    def looks(self, verb: str) -> list[Exchange]:
        return [exchange for exchange in self.record.exchanges if exchange.verb == verb and exchange.status == 200]

    def faults(self, since: float, until: float) -> Iterator[Fault]:
        return (fault for fault in self.record.faults if fault.began <= until and since <= fault.ended + LEVER_S)

    def broken(self, relays: Iterable[str], since: float, until: float) -> bool:
        """Whether any of these relays, or a link among them, was out of order at some moment."""
        relays = set(relays)
        return any(breaks(fault, relays) for fault in self.faults(since, until) if not self._between_rivals(fault))

    def _between_rivals(self, fault: Fault) -> bool:
        """A loss between two relays that only overhear each other breaks no link."""
        return fault.harm == "loss" and frozenset(fault.relays) not in self.valley.link_at

    def route(self, stream: Stream) -> list[str]:
        return self.valley.routes[stream.home][stream.to]

    def route_steady(self, stream: Stream, since: float, until: float) -> bool:
        """A cheapest route stays the cheapest whatever fails beside it."""
        return not (self.valley.reroutes and self.broken(self.route(stream), since - REROUTE_S, until))

    def routes(self, stream: Stream, since: float, until: float) -> set[tuple[str, ...]]:
        """Every route that the stream may have had in that time, with () for none. It needs `routes_known`."""
        if self.route_steady(stream, since, until):
            return {tuple(self.route(stream))}
        lasting, passing = self._outages(since - REROUTE_S, until)
        choices = (some for count in range(len(passing) + 1) for some in combinations(passing, count))
        return {self.valley.route_without(lasting.union(*some), stream.home, stream.to) for some in choices}

    def whole_route(self, stream: Stream, since: float, until: float) -> tuple[str, ...]:
        """The stream's route if it had one and the same, unbroken, throughout. Otherwise ()."""
        route, *others = self.routes(stream, since, until)
        is_too_long = len(route) - 1 > self.valley.max_hops
        return () if others or is_too_long or self.broken(route, since, until) else route

    def routes_known(self, since: float, until: float) -> bool:
        return not self.valley.reroutes or len(self._outages(since - REROUTE_S, until)[1]) <= MOST_OUTAGES

    def _outages(self, since: float, until: float) -> tuple[set[Pair], set[frozenset[Pair]]]:
        """The links that were out throughout, and the sets that were for a while. Routing ignores a wrong key."""
        lasting: set[Pair] = set()
        passing = set()
        for fault in self.faults(since, until):
            links = frozenset(link.ends for link in self.valley.links if breaks(fault, set(link.ends)))
            if fault.harm == "crash" and len(fault.relays) > 1:
                passing |= {frozenset(link for link in links if relay in link) for relay in fault.relays}
            elif fault.began + LEVER_S <= since and until <= fault.ended and fault.harm != "wrong key":
                lasting |= links
            elif links:
                passing.add(links)
        return lasting, passing

    def disk_failed(self, relays: set[str], since: float, until: float) -> bool:
        return any(f.harm == "failing disk" and relays & set(f.relays) for f in self.faults(since, until))

    def datagrams_lost(self, relays: set[str], since: float, until: float) -> bool:
        return any(f.harm == "loss" and relays & set(f.relays) for f in self.faults(since, until))

    def every_copy_lost(self, home: str, since: float, until: float) -> bool:
        """Whether the home and all its neighbours lost their disks together. One by one, each can catch up."""
        losses = [fault for fault in self.faults(since, until) if fault.disk != "kept"]
        together = ({f.relays[0] for f in losses if f.began <= last.began <= f.ended} for last in losses)
        return any(self.valley.near(home, 1) <= relays for relays in together)

    def capacities(self, link: Pair, since: float, until: float) -> list[float]:
        """Every capacity that the link may have had in that time."""
        fades = [f for f in self.faults(since, until) if f.harm == "fade" and link == set(f.relays)]
        throughout = any(fade.began + LEVER_S <= since and until <= fade.ended for fade in fades)
        factors = [fade.factor for fade in fades] + [1] * (not throughout)
        return [factor * kbps for factor in factors for kbps in self.valley.kbps(link, since - SKEW_S, until + SKEW_S)]

    def best(self, group: Iterable[Pair], since: float, until: float) -> dict[Pair, float]:
        return {link: max(self.capacities(link, since, until)) for link in group}

    def worst(self, group: Iterable[Pair], since: float, until: float) -> dict[Pair, float]:
        """The lowest capacities above 0. A link that was down throughout carries nothing, and so loads no group."""
        return {link: min(filter(None, self.capacities(link, since, until)), default=math.inf) for link in group}

    def lasting_groups(self, since: float, until: float) -> list[frozenset[Pair]]:
        """The groups of the conflicts that lasted. Hearing ends at a partition, and over a link that is down."""
        faults = [fault for fault in self.faults(since, until) if fault.harm not in ("crash", "pause", "loss")]
        if (key := tuple(map(id, faults))) not in self._groups:
            self._groups[key] = self._groups_despite(faults)
        return self._groups[key]

    def _groups_despite(self, faults: list[Fault]) -> list[frozenset[Pair]]:
        unheard = [set(fault.relays) for fault in faults if fault.harm == "unheard"]
        splits = [fault for fault in faults if fault.harm != "fade"]
        heard = {(link.ends, link.channel) for link in self.valley.links if not cuts(faults, link.ends)}
        overheard = (hearing for hearing in self.valley.overheard if hearing[0] not in unheard)
        heard |= {(pair, channel) for pair, channel in overheard if not cuts(splits, pair)}
        return self.valley.groups_given(frozenset(heard))

    def before_break(self, path: Sequence[str], since: float, until: float) -> Sequence[str]:
        """A path, up to its first link that was broken at some moment."""
        faults = list(self.faults(since, until))
        return next((path[: n + 1] for n, hop in enumerate(hops(path)) if cuts(faults, hop)), path)

    def groups_on(self, path: Sequence[str]) -> list[frozenset[Pair]]:
        links = set(hops(path))
        return [group for group in self.valley.groups if not links.isdisjoint(group)]


def breaks(fault: Fault, relays: set[str]) -> bool:
    victims = set(fault.relays)
    match fault.harm:
        case "crash" | "pause":
            return bool(relays & victims)
        case "partition" | "wrong key":
            return bool(relays & victims and relays - victims)
        case "fade":
            return fault.factor == 0 and victims <= relays
        case "loss":
            return victims <= relays
    return False


def cuts(faults: Iterable[Fault], pair: Pair) -> bool:
    return any(breaks(fault, set(pair)) for fault in faults)


def _grants_in(exchange: Exchange) -> list[dict]:
    if exchange.verb == "list" and exchange.status == 200:
        return [session["grant"] for session in exchange.answer]
    return [exchange.answer["grant"]] if exchange.result and exchange.answer["grant"] else []
