"""Neighbours that run other versions."""

from msgspec import to_builtins

from airfare.protocol.constants import UNREADABLE_S
from airfare.protocol.ports import Send
from airfare.protocol.transport import datagram
from airfare.protocol.transport.datagram import Header, Keyring, header_of, message_in
from airfare.protocol.transport.message import FORMAT, Ack, Delta, Message, Multicast, Poll, Pong, Topic, decode
from airfare.protocol.wire import Capacity, Gone, encode
from airfare_lab.simulator import Simulation
from airfare_lab.simulator.host import KEYS
from tests.protocol.meshes import epoch_of, mesh, start

GOLDEN = "0a00000001000000030000000000000002930791922409939501020005c3950203c2c0c295030804c202cdbe388f08982f4d3f9b10ba"


def test_the_layout_of_a_datagram_has_not_changed():
    message = Message(7, ((36, 9),), (Ack(Topic.FLOWS, 0, 5, True), Poll(3), Pong(8, 4)))
    assert Keyring([b"key"]).seal(Header(1, 2, 3), encode(message)).hex() == GOLDEN
    assert Keyring([b"key"]).open(bytes.fromhex(GOLDEN), 2) == message


def test_unknown_fields_parts_topics_and_entries_are_skipped():
    known = Capacity(5, 100), Gone((99, 0, 0))
    entries = [[99, "a new kind"], [*to_builtins(known[0]), "a new field"], known[1]]
    parts = [
        [0, Topic.VIEW, 1, 0, 3, 0, entries, "a new field"],
        [0, 99, 1, 0, 3, 0, entries],
        [99, "a new part"],
        [4, Topic.VIEW, 1, [[7, 0, 3, 0]], entries],
        Poll(1),
    ]
    read = Delta(Topic.VIEW, 1, 0, 3, 0, known), Multicast(Topic.VIEW, 1, ((7, 0, 3, 0),), known), Poll(1)
    assert decode(encode([7, [], parts, "a new field"])) == Message(7, (), read)


def test_a_member_that_writes_another_format_is_reported_until_it_is_rolled_back(monkeypatch):
    simulation = Simulation(mesh(["ab", "bc"], start(0, "ac"), duration_s=100))
    host = simulation.hosts["c"]
    transmit = host.transmitter.send

    def in_the_next_format(now, send):
        header = header_of(send.datagram)._replace(epoch=epoch_of(host))
        body = encode(message_in(send.datagram))
        with monkeypatch.context() as patch:
            patch.setattr(datagram, "FORMAT", FORMAT + 1)
            transmit(now, Send(Keyring(KEYS).seal(header, body), send.to))

    simulation.run_until(3)
    assert simulation.relay("b").status().formats == {"a": FORMAT, "c": FORMAT}
    host.transmitter.send = in_the_next_format
    simulation.run_until(6)
    status = simulation.relay("b").status()
    assert (status.unreadable, "incompatible" in status.dropped) == (("c",), True)
    host.transmitter.send = transmit
    simulation.run_until(7 + UNREADABLE_S)
    assert simulation.relay("b").status().unreadable == ()
