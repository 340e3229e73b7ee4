"""Aims faults at a link's steward, at its successors and at the relays on the way to it, just as they are needed."""

from functools import partial
from itertools import pairwise
from random import Random
from typing import NamedTuple

import networkx as nx

from airfare_lab.chaos.blows import INSTANT_S, Blows
from airfare_lab.chaos.timetable import Span
from airfare_lab.scenario import Start
from airfare_lab.simulator import Simulation

HEAD_START_S = 0.5
"""A fault may come this long before its occasion, so that the steward is gone and nobody knows it yet."""
DECISION_HOPS = 8
"""The time, in hops, that news takes to reach a steward and its decision to come back. A start has two such rounds."""
SUCCESSION_S = 10.0  # how long chaos looks out for a successor
LOOK_EVERY_S = 0.05


class Radio(NamedTuple):
    """A relay on one channel, where it has one steward."""

    relay: str
    channel: int


class Ambushes:
    """Reads who is a steward from the relays' status, at the moment of each fault."""

    def __init__(self, simulation: Simulation, blows: Blows, rng: Random, may_starve: bool) -> None:
        self._simulation, self._blows, self._rng, self._may_starve = simulation, blows, rng, may_starve
        links = simulation.scenario.links
        self._links = nx.Graph([(link.a, link.b, {"channel": link.channel, "cost": link.cost}) for link in links])

    def plan_act(self, act: Span, repair_at: float) -> None:
        """Plans an act. Faults that outlast it end at `repair_at`."""
        self._simulation.at(act[0], partial(self._blows.begin_act, act[1], repair_at))
        for _ in range(self._rng.choice([1, 2, 3, 5])):
            plans = [self._plan_for_a_fade, self._plan_for_a_start, self._plan_for_a_change_of_hearing]
            self._rng.choice(plans)(act)

    # Occasions

    def _plan_for_a_fade(self, act: Span) -> None:
        self._simulation.at(self._rng.uniform(act[0], act[1] - 2 * HEAD_START_S), self._fade)

    def _fade(self) -> None:
        """Fades a busy link: either so that upper layers must go, or so deeply that streams are preempted."""
        rng, t = self._rng, self._simulation.now + HEAD_START_S
        guard, receiver = rng.choice(self._busy_hops() or list(self._links.edges))
        rng.choice([self._blows.fade, self._blows.squeeze])(guard, receiver, t)
        self._plan_strike(self._radio(guard, receiver), t, DECISION_HOPS)

    def _plan_for_a_start(self, act: Span) -> None:
        events = self._simulation.scenario.events
        if starts := [each for each in events if isinstance(each, Start) and act[0] <= each.t < act[1]]:
            start = self._rng.choice(starts)
            hops = list(pairwise(nx.shortest_path(self._links, start.home, start.to, weight="cost")))
            self._plan_strike(self._radio(*self._rng.choice(hops)), start.t, 2 * (len(hops) + DECISION_HOPS))
        else:
            self._plan_for_a_fade(act)

    def _plan_for_a_change_of_hearing(self, act: Span) -> None:
        changes = [(t, each) for each in self._simulation.scenario.hears for span in each.spans or () for t in span]
        if changes := [(t, hearing) for t, hearing in changes if act[0] < t < act[1]]:
            t, hearing = self._rng.choice(changes)
            self._plan_strike(Radio(self._rng.choice([hearing.a, hearing.b]), hearing.channel), t, DECISION_HOPS)
        else:
            self._plan_for_a_fade(act)

    # Strikes

    def _plan_strike(self, radio: Radio, occasion: float, hops: int) -> None:
        rng = self._rng
        after_s = -HEAD_START_S * rng.random() if rng.random() < 0.25 else hops * self._blows.hop_s * rng.random() ** 2
        self._simulation.at(max(occasion + after_s, 0), partial(self._strike, radio))

    def _strike(self, radio: Radio) -> None:
        steward = self._steward_of(radio) or radio.relay
        if self._rng.random() < 0.3 and (way := self._way(radio, steward)):
            near, far = self._rng.choice(way)
            if near == radio.relay or self._rng.random() < 0.3:
                self._blows.sever(near, far, self._simulation.now)
            else:
                self._hit(near)
            self._follow_up(radio, steward)
        else:
            self._hit_steward(radio, steward)

    def _hit_steward(self, radio: Radio, steward: str) -> None:
        self._hit(steward)
        self._follow_up(radio, steward)

    def _follow_up(self, radio: Radio, steward: str) -> None:
        """Half of the time, watches one of the steward's other members, and hits whoever serves that one next."""
        radios = [radio] if radio.relay != steward else [Radio(name, radio.channel) for name in self._links]
        members = [each for each in radios if each.relay != steward and self._steward_of(each) == steward]
        if members and self._rng.random() < 0.5:
            self._await_successor(self._rng.choice(members), steward, self._simulation.now + SUCCESSION_S)

    def _await_successor(self, radio: Radio, former: str, until: float) -> None:
        simulation, successor = self._simulation, self._steward_of(radio)
        if successor and successor != former:
            after_s = self._rng.choice([0, DECISION_HOPS * self._blows.hop_s * self._rng.random()])
            simulation.at(simulation.now + after_s, partial(self._hit_steward, radio, successor))
        elif simulation.now < until:
            simulation.at(simulation.now + LOOK_EVERY_S, partial(self._await_successor, radio, former, until))

    def _hit(self, relay: str) -> None:
        starves = self._may_starve and self._rng.random() < 0.7
        (self._blows.starve if starves else self._blows.hit)(relay, self._simulation.now + INSTANT_S)

    # Who is where

    def _busy_hops(self) -> list[tuple[str, str]]:
        grants = (each.follower.grant for host in self._simulation.hosts.values() for each in host.senders.values())
        return [hop for grant in grants if grant and grant.kbps for hop in pairwise(grant.path)]

    def _radio(self, guard: str, receiver: str) -> Radio:
        return Radio(guard, self._links.edges[guard, receiver]["channel"])

    def _steward_of(self, radio: Radio) -> str | None:
        host = self._simulation.hosts[radio.relay]
        return host.relay.status().stewards.get(radio.channel) if host.relay and host.running else None

    def _way(self, radio: Radio, steward: str) -> list[tuple[str, str]]:
        """Returns the hops of a shortest way to the steward on the radio's channel, which its mail probably takes."""
        links = nx.Graph([(a, b) for a, b, channel in self._links.edges(data="channel") if channel == radio.channel])
        links.add_nodes_from([radio.relay, steward])
        if not nx.has_path(links, radio.relay, steward):
            return []
        return list(pairwise(self._rng.choice(sorted(nx.all_shortest_paths(links, radio.relay, steward)))))
