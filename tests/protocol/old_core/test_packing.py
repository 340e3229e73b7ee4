"""Packing: everything arrives, in messages that fit, and news that several need is sent once."""

from airfare.protocol.ports import Send
from airfare.protocol.transport.feed import COPIES, Urgency
from airfare.protocol.transport.message import Delta, Multicast
from airfare.protocol.wire import Capacity
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, message_in, start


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
