"""A real relay behind a radio that rewrites MAC addresses, with a stranger on the same link."""

import socket
import time

import pytest

from tests.radio.linux.roofs import wait

pytestmark = pytest.mark.realtime

RADIO, STRANGER = "02:00:00:00:00:99", "02:00:00:00:00:66"
IPV6, BEACON_AT = 0x86DD, 14 + 40 + 8


def test_a_stranger_who_forges_and_replays_a_neighbours_beacons_is_never_trusted(roofs):
    roofs.wire("a", "b")
    radio = f'type filter hook ingress device "to-a" priority 0; ether saddr != {STRANGER} ether saddr set {RADIO};'
    roofs["b"].namespace.feed("nft -f -", [f"table netdev radio {{ chain rewriting {{ {radio} }}; }}"])
    roofs.start()

    def trusted():
        return roofs["b"].namespace.run("nft list ruleset").partition("set trusted_macs")[2].partition("}")[0]

    def packet_socket(name, interface):
        with roofs[name].namespace.entered():
            made = roofs.stack.enter_context(socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
            made.bind((interface, IPV6))
        return made

    wait(lambda: RADIO in trusted(), "the radio")
    ear, mouth = packet_socket("b", "to-a"), packet_socket("a", "to-b")
    ear.settimeout(5)
    stranger, beacons, until = bytes.fromhex(STRANGER.replace(":", "")), [], time.monotonic() + 8
    while time.monotonic() < until:
        frame = ear.recv(2048)
        if frame[6:12] != stranger and frame[20] == socket.IPPROTO_UDP and frame[BEACON_AT] == 0:
            replay = frame[:6] + stranger + frame[12:60] + bytes(2) + frame[BEACON_AT:]
            beacons += [replay, replay[: BEACON_AT + 1] + b"fake" + replay[BEACON_AT + 5 :]]
            for each in beacons:
                mouth.send(with_checksum(each))
            assert RADIO in (now := trusted()) and STRANGER not in now
    assert STRANGER in roofs["b"].namespace.run("nft list ruleset"), "its frames did not arrive"


def with_checksum(frame):
    udp = frame[54:]
    summed = frame[22:54] + len(udp).to_bytes(4) + socket.IPPROTO_UDP.to_bytes(4) + udp + bytes(len(udp) % 2)
    return frame[:60] + (0xFFFF - int.from_bytes(summed) % 0xFFFF).to_bytes(2) + frame[62:]
