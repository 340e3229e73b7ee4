"""Small meshes of real relays in the simulator. With one-letter relays, "ab" names a link or a stream's ends."""

from itertools import pairwise

from airfare.protocol.ports import Send
from airfare.protocol.schema import SCHEMA
from airfare.protocol.transport import datagram
from airfare_lab import record
from airfare_lab.audit import check
from airfare_lab.scenario import Control, Link, Scenario, Site, Start
from airfare_lab.simulator import Simulation

LADDERS = {"news": ((500, 55.0), (1000, 70.0), (2000, 82.0), (4000, 91.0)), "flat": ((500, 50.0),)}


def link(ends, mbps=40, cost=1, channel=1, back=1.0):
    return Link(ends[0], ends[1], channel, cost, mbps if isinstance(mbps, tuple) else ((0, mbps),), back)


def chain(relays, mbps=40):
    return [link(ends, mbps) for ends in pairwise(relays)]


def start(t, ends, name="s", ladder="flat", priority=0, weight=1.0):
    return Start(t, name, ends[0], ends[1], ladder, priority, weight)


def mesh(links, *events, **more):
    """It has no fences unless they are asked for, so that a test's times are those of the stewards alone."""
    links = tuple(link(each) if isinstance(each, str) else each for each in links)
    relays = tuple(map(Site, sorted({end for each in links for end in (each.a, each.b)})))
    usual = {"duration_s": 40, "control": Control(150, 20), "ladders": LADDERS, "fences": False}
    return Scenario(relays=relays, links=links, events=tuple(sorted(events, key=lambda event: event.t)), **usual | more)


def kept_promises(scenario, **options):
    simulation = Simulation(scenario, **options)
    lines = simulation.finish()
    broken = check(scenario, lines)
    assert not broken, broken
    assert not any("malformed" in host.relay.status().dropped for host in simulation.hosts.values() if host.relay)
    return simulation, lines


def epoch_of(host):
    return host.relay._roles.peers.epoch


def message_in(sent):
    return datagram.message_in(sent, SCHEMA)


def entries_of(kind, sent):
    parts = message_in(sent).parts
    return [entry for part in parts for entry in getattr(part, "entries", ()) if isinstance(entry, kind)]


def watch_entries(simulation, relay, kind):
    """Returns a list that fills with the entries of this kind that a relay sends, each with its time."""
    sent = []

    def note(host, output):
        if host.name == relay and isinstance(output, Send):
            sent.extend((simulation.now, entry) for entry in entries_of(kind, output.datagram))

    simulation.watch(note)
    return sent


def replies(lines):
    return [line for line in lines if isinstance(line, record.Reply)]


def rates(lines, stream):
    return [line for line in lines if isinstance(line, record.Rate) and line.stream == stream]


def wait(simulation, seconds):
    simulation.run_until(simulation.now + seconds)


def ask(simulation, relay, *requests):
    """Sends requests together, past the scenario's senders, and runs until all are answered. Returns the last reply."""
    answers = {}
    for index, request in enumerate(requests):
        simulation.hosts[relay].ask(request, lambda reply, index=index: answers.setdefault(index, reply))
    give_up_at = simulation.now + 10
    while len(answers) < len(requests):
        assert simulation.now < give_up_at, "every request is answered within 10 s"
        wait(simulation, 0.01)
    return answers[len(requests) - 1]
