"""Real relays in the simulator, with strings on the choices that must not matter to safety."""

import math
from contextlib import AbstractContextManager, ExitStack
from functools import partial
from random import Random
from typing import Any, Self
from unittest.mock import patch

from airfare.protocol.allocation.draft import Draft
from airfare.protocol.allocation.policy import Policy
from airfare.protocol.clock import Alarm
from airfare.protocol.relay import Relay
from airfare.protocol.transport.peer import Peer
from airfare.protocol.wire import Terms
from airfare.protocol.zones import constants
from airfare.protocol.zones.channel import Channel
from airfare.protocol.zones.messages import Letter
from airfare.protocol.zones.post import Post
from airfare.protocol.zones.routes import Zone
from airfare_lab.scenario import Scenario
from airfare_lab.simulator import Simulation

CLOCKS = ("DARK_BASES_S", "DEAD_S", "CHECK_S", "PRESSED_CHECK_S")
OBEY_WITHIN_S = 0.2


def without_clocks() -> AbstractContextManager[Any]:
    """Stewards neither check on their members nor take a silent rival for dead."""
    return patch.dict(vars(constants), {name: 1000 * getattr(constants, name) for name in CLOCKS})


class Puppets(ExitStack):
    """Use it in a `with` statement. Stewards are named by their relays, and each order applies on all channels."""

    def __init__(self, scenario: Scenario) -> None:
        super().__init__()
        self.scenario, self.rng = scenario, Random(scenario.seed)
        self.picks: dict[str, str] = {}  # while it is empty, relays hold their own elections
        self.muted: set[tuple[str, str]] = set()
        self.departures: list[tuple[str, str]] = []  # all so far. A steward that leaves its own zone ends its term
        self.bad_moods = 0.0  # the share of the time for which a relay mishandles a session's letters

    def __enter__(self) -> Self:
        self.enter_context(patch("airfare.protocol.zones.zones.Channel", partial(_ObedientChannel, self)))
        self.enter_context(patch("airfare.protocol.zones.zones.Post", partial(_CarelessPost, self)))
        self.simulation = Simulation(self.scenario, make_relay=partial(Relay, policy=_GreedyPolicy()))
        return self

    def pick(self, relay: str, steward: str) -> None:
        """The steward takes office. A relay that cannot reach it is its own steward meanwhile."""
        self.picks = self.picks | {relay: steward}

    def mute(self, relay: str, steward: str) -> None:
        """All the relay's own letters to this steward are lost, and it hears no summons to join the zone."""
        self.muted = self.muted | {(relay, steward)}

    def unmute(self, relay: str, steward: str) -> None:
        self.muted = self.muted - {(relay, steward)}

    def leave(self, relay: str, steward: str) -> None:
        """The relay gives the steward up, and is a member again once it has had an answer."""
        if relay != steward:
            self.departures.append((relay, steward))

    def end_term(self, steward: str) -> None:
        self.departures.append((steward, steward))

    def let_go(self) -> None:
        self.picks, self.muted, self.bad_moods = {}, set(), 0


class _GreedyPolicy(Policy):
    """Every stream asks for all its layers at every plan, so any air that a steward overlooks is taken at once."""

    def choose(self, terms: Terms, price: float, wanted: int) -> int:
        return len(terms.rates)

    def plan(self, draft: Draft) -> None:
        for path in draft.paths:
            loads = draft.loads_with(path, path.ceiling, draft.loads)
            if all(load <= limit for load, limit in zip(loads, draft.limits, strict=True)):
                draft.move(path, path.ceiling)

    def search(self, draft: Draft) -> None:
        """There is nothing more to take."""


class _ObedientChannel(Channel):
    def __init__(self, puppets: Puppets, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._puppets, self._name = puppets, self._transit.peers.name
        self._picks, self._muted, self._departures = puppets.picks, puppets.muted, len(puppets.departures)
        self._look = Alarm(self._clock, self._obey)
        self._look.within(OBEY_WITHIN_S * puppets.rng.random())

    def _obey(self) -> None:
        puppets = self._puppets
        for relay, steward in puppets.departures[self._departures :]:
            for zone in self._zones.values() if relay == self._name else ():
                if zone is self._office and steward == relay:
                    zone.route = None
                    self.review_soon()
                elif zone.steward == steward and zone.id in self.memberships:
                    self.memberships[zone.id].is_doubted = True
                    self.rejoin(zone)
        if self._picks is not puppets.picks or self._muted is not puppets.muted:
            self.review_soon()
        self._picks, self._muted, self._departures = puppets.picks, puppets.muted, len(puppets.departures)
        self._look.within(OBEY_WITHIN_S)

    def _elect(self) -> Zone | None:
        if not self._picks:
            return super()._elect()
        self._forget_failures()
        if self._office and not self._office.route:
            self._host.leave_office(self._office)
            self._office = None
        trusted = [zone for zone in self._zones.values() if not zone.is_ours and self._is_trusted(zone)]
        picked = next((zone for zone in trusted if zone.steward == self._picks.get(self._name)), None)
        if not self._office and (self._name in self._picks.values() or not picked):
            self._office = self._host.take_office(self.number, self._host.seniority)
        return picked or self._office

    def _is_sought_in(self, zone: Zone) -> bool:
        return (self._name, zone.steward) not in self._puppets.muted and super()._is_sought_in(zone)

    def _anchors_in_earshot(self, zone: Zone) -> list[Peer]:
        return [] if (self._name, zone.steward) in self._puppets.muted else super()._anchors_in_earshot(zone)


class _CarelessPost(Post):
    """Delays, repeats and loses the letters that it passes on, in a mood that changes for each session."""

    def __init__(self, puppets: Puppets, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._puppets = puppets
        self._moods: dict[tuple[int, int], tuple[float, str]] = {}

    def send(self, letter: Letter) -> None:
        zone, is_our_own = self._routes.by_id.get(letter.zone), letter.hops_left == constants.MAX_MAIL_HOPS
        if zone and is_our_own and (self._peers.name, zone.steward) in self._puppets.muted:
            return
        mood, rng = self._mood(letter), self._puppets.rng
        if mood == "good":
            super().send(letter)
        elif mood != "deaf":
            for delay_s in [0.6] if mood == "slow" else [rng.random() for _ in range(rng.randint(1, 2))]:
                Alarm(self._clock, partial(super().send, letter)).within(delay_s)

    def _mood(self, letter: Letter) -> str:
        now, rng, way = self._clock.now, self._puppets.rng, (letter.zone, letter.session)
        until, mood = self._moods.get(way, (-math.inf, "good"))
        if now >= until:
            is_bad = rng.random() < self._puppets.bad_moods
            mood = rng.choice(["slow", "scrambled", "scrambled", "deaf"]) if is_bad else "good"
            self._moods[way] = now + rng.uniform(0.2, 2), mood
        return mood
