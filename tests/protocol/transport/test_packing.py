"""Packing: everything arrives, in messages that fit, and news that several need is sent once."""

from hypothesis import given
from hypothesis import strategies as st

from airfare.protocol.ports import Send
from airfare.protocol.schema import SCHEMA
from airfare.protocol.transport.datagram import ROOM
from airfare.protocol.transport.feed import COPIES, Urgency
from airfare.protocol.transport.message import Delta, Multicast, Topic
from airfare.protocol.transport.packing import bodies, multicasts
from airfare.protocol.wire import Capacity, Hearing
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, message_in, start

NUMBERS = st.integers(0, 2**53 - 1)


@given(st.lists(st.tuples(NUMBERS, NUMBERS, NUMBERS), min_size=1, max_size=200), st.integers(0, 224))
def test_each_reader_finds_its_own_delta_in_multicasts_that_fit(numbers, size):
    entries = (Hearing(1, "a", (2**31,) * size),)
    deltas = [(2**32 - 1 - n, Delta(Topic.VIEW, 165, *each, entries)) for n, each in enumerate(numbers)]
    sealed = bodies(0, (), list(multicasts(deltas)))
    assert all(len(body) <= ROOM for body in sealed)
    sent = [SCHEMA.decode(body) for body in sealed]
    for to, delta in deltas:
        assert [found for message in sent for part in message.parts if (found := part.delta_for(to))] == [delta]


def test_a_hub_tells_all_its_guards_of_a_hidden_fade_at_once():
    links = [*(link(spoke + "h") for spoke in "abcd"), link("hx"), link("xy", ((0, 40), (8, 30)))]
    starts = [start(0, ends, ends) for ends in ("ah", "bh", "ch", "dh", "xy")]
    simulation, told = Simulation(mesh(links, *starts, duration_s=9)), []

    def watch(host, output):
        for part in message_in(output.datagram).parts if host.name == "h" and isinstance(output, Send) else ():
            if isinstance(part, Delta | Multicast) and Capacity in map(type, part.entries):
                told.append(sorted(output.to))

    simulation.run_until(7.9)
    simulation.watch(watch)
    simulation.finish()
    assert told == [list("abcd")] * COPIES[Urgency.URGENT]
