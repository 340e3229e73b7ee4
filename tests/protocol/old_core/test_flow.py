"""A cut on its way home."""

import pytest

from airfare.protocol.constants import CUT_BY_S, HOP_S
from airfare.protocol.ports import Send, Thin
from airfare.protocol.transport.feed import COPIES, Urgency
from airfare.protocol.transport.message import Delta
from airfare.protocol.wire import Offer
from airfare_lab.simulator import Simulation
from tests.protocol.meshes import link, mesh, message_in, start


def offers_in(send):
    deltas = [part for part in message_in(send.datagram).parts if isinstance(part, Delta)]
    return [entry for delta in deltas for entry in delta.entries if isinstance(entry, Offer)]


def outputs_of_the_last_guard(capacity):
    links = [link("ab"), link("bc", channel=2), link("cd", channel=3), link("de", capacity, channel=4)]
    simulation, outputs = Simulation(mesh(links, start(0, "ae", "s", "news"), duration_s=10)), []
    simulation.watch(lambda host, output: host.name == "d" and outputs.append((simulation.now, output)))
    simulation.finish()
    return outputs, [(t, offer) for t, output in outputs if isinstance(output, Send) for offer in offers_in(output)]


@pytest.mark.parametrize("after_s", [0.1, 0.5, 3])
def test_a_cut_is_urgent_and_thins_even_if_the_sender_has_yet_to_say_that_it_went_up(after_s):
    confirmed_at = next(t for t, offer in outputs_of_the_last_guard(40)[1] if offer.reserved == 4)
    outputs, offers = outputs_of_the_last_guard(((0, 40), (confirmed_at + after_s, 1.5)))
    cuts = [t for t, offer in offers if offer.limit.layers == 2]
    assert cuts[COPIES[Urgency.URGENT] - 1] < cuts[0] + 0.1 < confirmed_at + after_s + CUT_BY_S - 2 * HOP_S
    assert next(t for t, output in outputs if isinstance(output, Thin)) < confirmed_at + after_s + 0.2
    assert [output.kbps for _, output in outputs if isinstance(output, Thin)][-2:] == [1000, None]
