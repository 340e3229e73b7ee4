import asyncio
import time

import pytest

from airfare.protocol.ports import Send
from airfare.radio.base import clock
from airfare.radio.emulated import EmulatedRadio, FixedAir
from airfare.radio.settings import EmulatedSettings, PeerAddress
from airfare_lab.emulator.layout import find_ports

pytestmark = pytest.mark.realtime

SENT = 1000


class Ear(list):
    def surveyed(self, survey):
        pass

    def received(self, datagrams):
        self.extend((int(number), time.monotonic() - float(at)) for number, at in map(bytes.split, datagrams))


def test_copies_are_delayed_lost_duplicated_and_reordered_and_outlive_their_sender():
    async def run():
        port, heard = find_ports(None, range(2), "127.0.0.1", "127.0.0.1"), Ear()
        control = {"hop_delay_ms": 100, "jitter_ms": 20, "loss": 0.3, "duplicate": 0.2}
        a = EmulatedRadio(EmulatedSettings(port, **control), FixedAir("a", {"b": PeerAddress("127.0.0.1", port + 1)}))
        b = EmulatedRadio(EmulatedSettings(port + 1, **control), FixedAir("b", {}))
        await a.open(Ear())
        await b.open(heard)
        for number in range(SENT):
            a.send(Send(f"{number} {time.monotonic()}".encode(), ("b", "out of reach")))
            await asyncio.sleep(0.001)
        await a.close()
        await asyncio.sleep(0.5)
        await b.close()
        return heard

    numbers, delays = zip(*asyncio.run(run()), strict=True)
    assert min(delays) >= 0.099
    assert len(set(numbers)) / SENT == pytest.approx(0.7, abs=0.08)
    assert len(numbers) / len(set(numbers)) == pytest.approx(1.2, abs=0.08)
    assert list(numbers) != sorted(numbers)
    assert max(numbers) > SENT - 20


def test_a_lazy_datagram_waits_to_be_fetched_and_a_copy_goes_only_to_those_who_missed_the_original():
    async def run():
        port, heard = find_ports(None, range(2), "127.0.0.1", "127.0.0.1"), Ear()
        peers = {"b": PeerAddress("127.0.0.1", port + 1)}
        a = EmulatedRadio(EmulatedSettings(port, hop_delay_ms=50), FixedAir("a", peers))
        b = EmulatedRadio(EmulatedSettings(port + 1, hop_delay_ms=50), FixedAir("b", {}))
        await a.open(Ear())
        await b.open(heard)
        sent_at = clock()
        for send in (Send(b"lazy", ("b",), lazy=True), *[Send(b"1 0", ("b",))] * 4):
            a.send(send)
        await asyncio.sleep(0.5)
        unread = b.unread()
        await a.close()
        await b.close()
        return heard, [(at >= sent_at + 0.049, datagram) for at, datagram in unread]

    heard, unread = asyncio.run(run())
    assert [number for number, _ in heard] == [1]
    assert unread == [(True, b"lazy")]
