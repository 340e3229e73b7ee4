"""A member who holds the key may do harm, but may not end a relay, or make it send what no other can read."""

import math
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from airfare.protocol.guarding.flow import Flow
from airfare.protocol.ports import Send
from airfare.protocol.transport.datagram import Dropped, Header, Keyring, header_of
from airfare.protocol.transport.message import Topic
from airfare.protocol.wire import Filed, Forecast, Kind, Route, encode, link_of, tag_of
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.host import KEYS
from tests.protocol.meshes import epoch_of, link, mesh, message_in, start

KEYRING = Keyring(KEYS)
TAGS = [tag_of(name) for name in "abcm"]
INTEGERS = [
    *range(-1, max(Kind) + 2),
    *(32, 33, 6400, -6400, 2**31, 2**32, 2**63 - 1, 2**64 - 1, -(2**63)),
    *TAGS,
]
LINKS = [msgspec.msgpack.decode(encode(link_of(guard, receiver))) for guard in TAGS for receiver in TAGS]
FLOATS = [0.0, -1.0, 5e-324, 1e-9, 1e7, 1e308, math.inf, -math.inf, math.nan]
STRINGS = ["", *"abcm", "s", "stopped", "active", "x" * 64, "\N{GRINNING FACE}" * 64, "x" * 900]


def opened(datagram, epoch):
    KEYRING.check(datagram, epoch)
    return message_in(datagram)


def mutate(rng, value):
    """Changes one thing, most often deep inside and to another of its type, so that the message can still be read."""
    if isinstance(value, list | dict) and value and rng.random() < 0.93:
        keys = list(value) if isinstance(value, dict) else range(len(value))
        (key,) = rng.choices(keys, [len(encode(value[key])) ** 0.7 for key in keys])
        value[key] = mutate(rng, value[key])
        return value
    if isinstance(value, list):
        return rng.choice([[], value[1:], value[::-1], value * 2, value * 9])
    if isinstance(value, bytes) and rng.random() < 0.9:
        return rng.choice([rng.choice(LINKS), rng.choice(LINKS), rng.choice(INTEGERS), value[1:], b"\xff" * 16])
    if isinstance(value, bool):
        return not value
    if isinstance(value, int) and rng.random() < 0.9:
        return rng.choice([rng.choice(INTEGERS), rng.randrange(5), min(value + 1, 2**63), value // 2])
    return rng.choice({float: FLOATS, str: STRINGS}.get(type(value), [*FLOATS, None, 1, 2**64 - 1]))


def turn_traitor(host, rng, share, worth_it=lambda message: True):
    """Some of its messages are changed before they are sealed."""
    transmit = host.transmitter.send

    def send(now, send):
        datagram = send.datagram
        if rng.random() < share and worth_it(message_in(datagram)):
            message = msgspec.msgpack.decode(encode(message_in(datagram)))
            for _ in range(rng.randrange(1, 4)):
                message = mutate(rng, message)
            tag, counter = tag_of(host.name), header_of(datagram).counter
            datagram = KEYRING.seal(Header(tag, epoch_of(host), counter), encode(message))
        if len(datagram) <= 1400:
            transmit(now, Send(datagram, send.to))

    host.transmitter.send = send


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(20))
def test_no_stake_or_claim_ends_a_relay(seed):
    starts = [start(0, ends, ends, "news") for ends in ("ac", "ca", "mc", "bm", "am")]
    simulation, rng = Simulation(mesh([link("am", 12), link("mb", 12), link("bc", 12)], *starts)), Random(seed)
    simulation.run_until(5)
    turn_traitor(simulation.hosts["m"], rng, 0.7, lambda message: any(map(about_deals, message.parts)))
    simulation.finish()


def about_deals(part):
    return any(isinstance(entry, Forecast | Filed) for entry in getattr(part, "entries", ()))


@pytest.mark.parametrize(
    "entry",
    [
        [Kind.PROGRESS, 0, 2**64 - 1],
        [Kind.FLOW_SPEC, 1, 0, 0, ["a", "s", "b", None, 0, 0.0, [500, 100], [0]]],
        [Kind.FLOW_SPEC, 1, 0, 0, ["a", "s", "b", None, 0, math.nan, [500], []]],
        [Kind.HEARING, 1, "\N{GRINNING FACE}" * 64, []],
        [Kind.PAGE, 2**20, 0, 0, True, b""],
    ],
    ids=["a page with no next", "falling rates", "no rank", "a wide name", "a slot beyond the window"],
)
def test_an_entry_that_could_not_be_used_or_passed_on_is_malformed(entry):
    def sealed(*entries):
        return KEYRING.seal(Header(1, 1, 1), encode([0, [], [[0, Topic.ADVERTISEMENT, 1, 0, 1, 0, entries]]]))

    opened(sealed(), 1)
    with pytest.raises(Dropped, match="malformed"):
        opened(sealed(entry), 1)


def test_a_route_that_names_nobody_does_not_end_the_home_at_its_next_start(monkeypatch):
    route = Flow.route

    def lie(flow):
        return Route(flow.opened.slot, flow.opened.serial, ()) if flow.relay == "m" else route(flow)

    monkeypatch.setattr(Flow, "route", lie)
    Simulation(mesh(["am", "mb"], start(0, "ab"), start(5, "ab", "next"), duration_s=8)).finish()


def test_an_ask_with_the_last_version_does_not_make_the_next_hop_unreadable(monkeypatch):
    onward_ask = Flow.onward_ask

    def lie(flow, slot, serial):
        ask = onward_ask(flow, slot, serial)
        return replace(ask, version=2**53 - 1) if flow.relay == "m" else ask

    monkeypatch.setattr(Flow, "onward_ask", lie)
    simulation = Simulation(mesh(["ab", "mb"], start(0, "ab"), start(3, "mb", "false"), duration_s=8))
    simulation.watch(lambda host, output: isinstance(output, Send) and opened(output.datagram, epoch_of(host)))
    simulation.finish()
