"""Guards race for the same air while an adversary chooses what becomes of each datagram."""

import math
from random import Random

import pytest

from airfare.model.stream import State
from airfare.protocol.constants import PROBE_S, SILENCE_S
from airfare.protocol.linkstate.database import LinkState
from airfare.protocol.ports import Send
from airfare.protocol.transport.message import Delta, Poll, Pong
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Hearing, Stop
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, message_in, start

LADDERS = {
    "trickle": ((10, 50.0),),
    "half": ((500, 50.0),),
    "steps": ((100, 20.0), (300, 50.0), (600, 70.0), (900, 90.0)),
}


class Adversary:
    """Each way between two relays has moods: instant, slow, scrambled or deaf. It spares a neighbour that is late."""

    def __init__(self, simulation, seed):
        self._simulation, self._rng, self._moods = simulation, Random(seed), {}
        for host in simulation.hosts.values():
            host.transmitter.send = self._meddler(host, host.transmitter.send)

    def _meddler(self, host, transmit):
        def send(now, send):
            for to in sorted(send.to):
                for delay in self.delays(now, host.name, to, send.datagram):
                    host.at(now + delay, lambda to=to: transmit(self._simulation.now, Send(send.datagram, (to,))))

        return send

    def delays(self, now, writer, reader, datagram):
        rng, longest = self._rng, SILENCE_S * 0.6
        until, mood = self._moods.get((writer, reader), (-1e9, None))
        if now >= until:
            mood = "instant" if mood == "deaf" else rng.choice(["instant", "instant", "slow", "scrambled", "deaf"])
            self._moods[writer, reader] = now + rng.uniform(0.3, 1) * longest, mood
        if self._overdue(writer, reader) or self._overdue(reader, writer):
            mood = "instant"
        copies = [rng.uniform(0, 2 * longest) for _ in range(rng.randrange(3))]
        return {"instant": [0], "slow": [longest / 2], "scrambled": copies, "deaf": []}[mood]

    def _overdue(self, neighbour, relay):
        peer = self._simulation.relay(relay)._roles.peers.by_name.get(neighbour)
        return bool(peer) and self._simulation.hosts[relay].clock - (peer.liveness.due_at - PROBE_S) > SILENCE_S * 0.6


class Trapper(Adversary):
    """Holds up the budgets on their way to the receivers, and then keeps them from the guards that hear those."""

    def delays(self, now, writer, reader, datagram):
        if not 3 <= now < 3.8 or not any(isinstance(part, Delta) for part in message_in(datagram).parts):
            return [0]
        if writer.isupper():
            return [0] if reader == writer.lower() else []
        return [0.3] if reader == writer.upper() else [0]


class Hider(Adversary):
    """For most of a silence, loses each message in which n tells a unasked that it is busy on channel 1."""

    def delays(self, now, writer, reader, datagram):
        message = message_in(datagram)
        telling = dict(message.positions).get(1) and not any(isinstance(part, Pong) for part in message.parts)
        return [] if (writer, reader) == ("n", "a") and 9 <= now < 9.8 and telling else [0.02]


def race(seed, links, hears, events, duration_s=14, adversary=Adversary):
    """Capacities and conflicts never change, so any overload is the allocator's own doing."""
    scenario = mesh(links, *events, hears=tuple(hears), ladders=LADDERS, control=Control(1), duration_s=duration_s)
    simulation = Simulation(scenario)
    simulation.run_until(0)
    adversary(simulation, seed)
    broken = check(scenario, simulation.finish())
    assert broken.keys().isdisjoint({"overload", "squeezed", "base", "version"}), broken
    return simulation


def active(simulation, streams):
    return sum(bool(grant := simulation.grant(stream)) and grant.state is State.ACTIVE for stream in streams)


def three_links(seed, adversary=Adversary):
    rng, pairs = Random(seed), ["aA", "bB", "cC"]
    hears = [Hearing(*pair, 1) for pair in ("aB", "bC", "cA")]
    starts = [start(3 + rng.uniform(0, 0.1), pair, pair, "half") for pair in pairs]
    starts += [start(0, pair, f"{pair} first", "trickle") for pair in pairs if seed % 4]
    return active(race(seed, [link(pair, 1.2) for pair in pairs], hears, starts, 11, adversary), pairs)


def hidden_rivals(seed):
    rng, pairs = Random(seed), ["aA", "bB"]
    starts = [start(1 + rng.uniform(0, 1), pair, pair, "half") for pair in pairs]
    return active(race(seed, [link(pair, 0.9) for pair in pairs], [Hearing("A", "B", 1)], starts), pairs)


def test_the_trap_of_three_links_catches_only_guards_that_read_before_their_receivers_have_stored(monkeypatch):
    assert three_links(1, Trapper) == 2
    monkeypatch.setattr(LinkState, "stored_round", lambda *_: math.inf)
    with pytest.raises(AssertionError, match="overload"):
        three_links(1, Trapper)


def test_the_adversary_catches_a_guard_that_does_not_wait_for_its_echo(monkeypatch):
    monkeypatch.setattr(LinkState, "echoed_round", lambda *_: math.inf)
    with pytest.raises(AssertionError, match="overload"):
        for seed in range(500):
            hidden_rivals(seed)


@pytest.mark.parametrize("after_s", [0.1, 0.3, 0.5])
def test_an_answer_to_a_poll_on_one_channel_does_not_pass_for_having_been_heard_on_another(after_s):
    links = [link("aA", 0.9), link("nN", 0.9), link("aB", channel=2), link("nM", channel=2)]
    before = start(0, "aA", "a1", "trickle"), start(0, "aB", "a2", "trickle"), start(1, "nN", "n1", "trickle")
    rivals = start(9, "nN", "n", "half"), start(9.05, "nM", "n2", "half"), start(9 + after_s, "aA", "a", "half")
    hears = [Hearing("a", "n", channel) for channel in (1, 2)]
    assert active(race(0, links, hears, (*before, Stop(5, "n1"), *rivals), adversary=Hider), "an") == 1


class Drowner(Adversary):
    """From 3 s on, loses the first eight polls from a to b, as Wi-Fi does when b is beside a busy sender."""

    polls_left = 8

    def delays(self, now, writer, reader, datagram):
        polling = any(isinstance(part, Poll) for part in message_in(datagram).parts)
        if (writer, reader) == ("a", "b") and now >= 3 and polling and self.polls_left:
            self.polls_left -= 1
            return []
        return [0]


def test_on_fast_hops_a_neighbour_that_misses_poll_after_poll_holds_a_start_up_only_briefly():
    starts = start(0, "bB", "rival", "trickle"), start(0, "aA", "first", "trickle"), start(3, "aA", "late", "half")
    scenario = mesh(
        [link("aA", 0.6), link("bB", 9)], *starts, hears=(Hearing("a", "b", 1),), ladders=LADDERS, control=Control(1)
    )
    simulation = Simulation(scenario)
    simulation.run_until(0)
    adversary = Drowner(simulation, seed=0)
    simulation.run_until(4.5)
    assert (adversary.polls_left, active(simulation, ["late"])) == (0, 1)
