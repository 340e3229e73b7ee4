"""An air that loses datagrams in bursts, and a count of what relays send into it."""

from itertools import combinations, pairwise
from random import Random
from typing import NamedTuple

from airfare.model.stream import State
from airfare.protocol.ports import Send
from airfare_lab.scenario import Control, Hearing
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, rates, start

BURST_S = 0.03  # on average, which takes two or three copies of one datagram
SETTLE_S = 30


class Bursts:
    """Gilbert's channel: each direction between two relays is deaf for a share of the time."""

    def __init__(self, loss, seed):
        self._mean_s = {True: BURST_S, False: BURST_S * (1 - loss) / loss}
        self._rng = Random(seed)
        self._spells = {}  # whether each direction is deaf, and until when

    def loses(self, now, direction):
        deaf, until = self._spells.get(direction, (True, now))
        while until <= now:
            deaf = not deaf
            until += self._rng.expovariate(1 / self._mean_s[deaf])
        self._spells[direction] = deaf, until
        return deaf


class Outcome(NamedTuple):
    datagrams_per_s: float  # from each relay
    stalls_per_min: float  # of each stream


def path(hops):
    relays = [f"r{n}" for n in range(hops + 1)]
    links = [link(ends, channel=n) for n, ends in enumerate(pairwise(relays))]
    return links, [(relays[0], relays[-1])], ()


def cell(links):
    """Links that carry one stream each, and whose relays all hear each other."""
    pairs = [(f"a{n}", f"b{n}") for n in range(links)]
    others = [two for two in combinations([name for pair in pairs for name in pair], 2) if two not in pairs]
    return [link(pair) for pair in pairs], pairs, tuple(Hearing(*two, 1) for two in others)


def play(shape, hop_ms, loss, seconds, seed=1):
    """The loss begins once the streams run, and is measured after relays have had time to notice it."""
    links, streams, hears = shape
    starts = [start(0, ends, f"s{n}") for n, ends in enumerate(streams)]
    begin = 5 + SETTLE_S
    control = Control(hop_ms, hop_ms / 8)
    simulation = Simulation(mesh(links, *starts, hears=hears, control=control, duration_s=begin + seconds, seed=seed))
    bursts, sent_at = Bursts(loss, seed), []

    def meddle(name, transmit):
        def send(now, send):
            sent_at.append(now)
            transmit(now, Send(send.datagram, tuple(to for to in send.to if not bursts.loses(now, (name, to)))))

        return send

    simulation.run_until(5)
    for name, host in simulation.hosts.items():
        host.transmitter.send = meddle(name, host.transmitter.send)
    lines = simulation.finish()
    changes = [change for each in starts for change in pairwise(rates(lines, each.stream))]
    stalls = sum(old.state is State.ACTIVE and new.state is State.STALLED and new.t > begin for old, new in changes)
    datagrams = sum(t > begin for t in sent_at)
    return Outcome(datagrams / seconds / len(simulation.hosts), stalls / len(starts) / seconds * 60)
