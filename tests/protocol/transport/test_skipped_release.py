"""A relay that is restarted two releases on, beside a neighbour that had known it."""

from functools import partial

import pytest

from airfare.protocol.ports import Send
from airfare.protocol.transport.datagram import HAS_EPOCH, header_of, message_in
from airfare.protocol.transport.message import FORMAT
from airfare.protocol.wire import encode
from airfare_lab.scenario import Crash, Restart
from tests.protocol.meshes import epoch_of
from tests.protocol.transport.test_versions import rivals, sealed_by


def translate(host, transmit, now, send):
    """From 20.5 s on, ab and cd cannot read each other. A datagram has its sender's epoch only if it had it anyway."""
    number, side = (1, "ab") if host.name in "ab" else (2, "cd")
    others = tuple(name for name in send.to if name not in side and now >= 20.5)
    header, body = header_of(send.datagram)._replace(epoch=epoch_of(host)), encode(message_in(send.datagram))
    transmit(now, Send(sealed_by([FORMAT + number], header, body, bool(send.datagram[0] & HAS_EPOCH)), others))
    transmit(now, Send(send.datagram, tuple(name for name in send.to if name not in others)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its neighbour goes on omitting its epoch")
def test_a_relay_that_has_skipped_a_release_notices_the_neighbour_that_it_cannot_read():
    upgrade = Crash(20, "c"), Crash(20, "d"), Restart(20.5, "c"), Restart(20.5, "d")
    simulation = rivals(["ab", "cd"], ["ac"], *upgrade, duration_s=60)
    for host in simulation.hosts.values():
        host.transmitter.send = partial(translate, host, host.transmitter.send)
    simulation.finish()
    assert [simulation.relay(name).status().unreadable for name in "ac"] == [("c",), ("a",)]
    assert (simulation.grant("ab").kbps, simulation.grant("cd").kbps) == (1600, 1600)
