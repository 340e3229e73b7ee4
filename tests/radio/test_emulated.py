import asyncio
import socket
import time

import pytest

from airfare.protocol.ports import Send
from airfare.radio.base import clock
from airfare.radio.emulated import MAX_HELD_BYTES, STAMP, EmulatedRadio, FixedAir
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


def test_a_flooded_radio_holds_no_more_than_a_socket_would_and_reads_on_once_it_has_room():
    frame = STAMP.pack(-1) + bytes(1400)  # It is lazy, so it is held until it is fetched.

    class Bell(asyncio.Event):
        def surveyed(self, survey):
            pass

        def received(self, datagrams):
            self.set()

    async def run():
        port, bell, held = find_ports(None, range(1), "127.0.0.1", "127.0.0.1"), Bell(), []
        radio = EmulatedRadio(EmulatedSettings(port), FixedAir("a", {}))
        await radio.open(bell)
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp:
            for _ in range(2):
                for _ in range(100):
                    for _ in range(50):
                        udp.sendto(frame, ("127.0.0.1", port))
                    bell.clear()
                    await bell.wait()
                held.append(sum(len(datagram) for _, datagram in radio.unread()))
        await radio.close()
        return held

    assert all(0.9 * MAX_HELD_BYTES < size <= MAX_HELD_BYTES for size in asyncio.run(run()))


def test_a_radio_lists_a_neighbour_only_while_its_beacons_come(monkeypatch):
    """The times are shortened, and only their order is checked."""
    for name, seconds in {"HEARING_S": 1.2, "ALIVE_S": 0.6, "AGES_S": (0.6, 1.2)}.items():
        monkeypatch.setattr(f"airfare.radio.beacons.{name}", seconds)
        monkeypatch.setattr(f"airfare.radio.emulated.{name}", seconds)
    monkeypatch.setattr("airfare.radio.emulated.SETTLE_S", 0.3)
    monkeypatch.setattr("airfare.radio.emulated.BEACON_S", 0.1)

    class Surveys(asyncio.Queue):
        surveyed = asyncio.Queue.put_nowait

        async def show(self, is_heard, is_beaconing):
            async with asyncio.timeout(20):
                while True:
                    survey = await self.get()
                    if (("b", 1) in survey.hears, "b" in survey.beaconing) == (is_heard, is_beaconing):
                        return survey

    def radio(name, port, other, its_port):
        peers = {other: PeerAddress("127.0.0.1", its_port, channel=1, mbps=10)}
        return EmulatedRadio(EmulatedSettings(port), FixedAir(name, peers))

    async def run():
        port, surveys = find_ports(None, range(2), "127.0.0.1", "127.0.0.1"), Surveys()
        a, b = radio("a", port, "b", port + 1), radio("b", port + 1, "a", port)
        await a.open(surveys)
        assert (await surveys.show(False, False)).links["b"].kbps == 0
        await b.open(Ear())
        found = await surveys.show(True, True)
        assert (found.links["b"].kbps, found.healed) == (10_000, {"b"})
        await b.close()
        assert (await surveys.show(False, False)).links["b"].kbps == 0
        await a.close()

    asyncio.run(run())
