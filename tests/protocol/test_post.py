"""Packing: everything arrives, in letters that fit, and news that several need is sent once."""

from hypothesis import given
from hypothesis import strategies as st

from airfare.lab.simulator import Simulation
from airfare.protocol.ports import Send
from airfare.protocol.transport.datagram import ROOM, letter_in
from airfare.protocol.transport.feed import COPIES, Urgency
from airfare.protocol.transport.post import circulars, letters, span_for
from airfare.protocol.wire import Capacity, Delta, Hearing, Multicast, Topic, encode
from tests.protocol.meshes import link, mesh, start

NUMBERS = st.integers(0, 2**53 - 1)


@given(st.lists(st.tuples(NUMBERS, NUMBERS, NUMBERS), min_size=1, max_size=200), st.integers(0, 224))
def test_each_reader_finds_its_own_span_in_circulars_that_fit(numbers, size):
    entries = (Hearing(1, "a", (2**31,) * size),)
    spans = [(2**32 - 1 - n, Delta(Topic.VIEW, 165, *each, entries)) for n, each in enumerate(numbers)]
    sent = list(letters(0, (), list(circulars(spans))))
    assert all(len(encode(letter)) <= ROOM for letter in sent)
    for to, span in spans:
        assert [found for letter in sent for part in letter.parts if (found := span_for(to, part))] == [span]


def test_a_hub_tells_all_its_guards_of_a_hidden_fade_at_once():
    links = [*(link(spoke + "h") for spoke in "abcd"), link("hx"), link("xy", ((0, 40), (8, 30)))]
    starts = [start(0, ends, ends) for ends in ("ah", "bh", "ch", "dh", "xy")]
    simulation, told = Simulation(mesh(links, *starts, duration_s=9)), []

    def watch(host, output):
        for part in letter_in(output.datagram).parts if host.name == "h" and isinstance(output, Send) else ():
            if isinstance(part, Delta | Multicast) and isinstance(part.entries[-1], Capacity):
                told.append(sorted(output.to))

    simulation.run_until(7.9)
    simulation.watch(watch)
    simulation.finish()
    assert told == [list("abcd")] * COPIES[Urgency.URGENT]
