"""Real relays: which class a later relay gives to packets with the mark that films share with fifth layers."""

import asyncio
import re
import socket
import time

import pytest

from airfare.model.marks import traffic_class
from airfare.model.stream import Borrowing, Match, Stream
from airfare.radio.linux.shaping.classes import FILMS, GRANTED, class_id
from tests.radio.linux.roofs import PORT, start, udp_socket
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime

SUBNET = "10.64.1.0/24"
FILM_PORT, PACKETS, PACKET_BYTES = 443, 100, 1200


@pytest.mark.parametrize(
    ("is_to_the_viewer", "port", "expected"),
    [(True, FILM_PORT, FILMS[0]), (False, FILM_PORT, FILMS[0]), (True, PORT, GRANTED)],
    ids=["udp-film", "film-to-a-prefix", "fifth-layer"],
)
def test_a_film_never_shares_the_queue_of_upper_layers_at_a_later_relay(roofs, is_to_the_viewer, port, expected):
    roofs.wire("a", "b"), roofs.wire("b", "c")
    _, viewer = roofs.household("c", SUBNET)
    roofs.route("abc"), roofs.route("abc", SUBNET)
    roofs.start()
    later = roofs["b"].namespace

    def sent_bytes():
        counted = re.search(r"Sent (\d+)", later.run(f"tc -s class show dev to-c classid {class_id(expected)}"))
        return int(counted[1]) if counted else 0

    def knows_both():
        rules = later.run("nft list table inet airfare")
        has_class = class_id(FILMS[0]) in later.run("tc class show dev to-c")
        return has_class and class_id(FILMS[0]) in rules and (port != PORT or f"{PORT} : goto by_layer" in rules)

    async def story(client):
        match = Match("udp", destination=SUBNET, destination_port=FILM_PORT, borrows=Borrowing.FIRST)
        to = viewer if is_to_the_viewer else "10.64.1.77"
        await start(client, Stream("film", to, ((1500, 50.0),), time.time(), match=match))
        ladder = tuple((400 * n, 50.0 + n) for n in range(1, 6))
        await start(client, Stream("news", viewer, ladder, time.time(), port=PORT))
        await until(knows_both, "the later relay's rules", 30)
        before = sent_bytes()
        with udp_socket(roofs["a"].namespace, viewer) as out:
            out.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, traffic_class(4))
            for _ in range(2 * PACKETS):
                out.sendto(bytes(PACKET_BYTES), (viewer, port))
                await asyncio.sleep(0.01)
        assert sent_bytes() - before >= PACKETS * PACKET_BYTES

    roofs.play("a", story)


def test_a_film_to_a_second_ipv6_address_is_sent_in_its_class(roofs):
    prefix, first, viewer = "fd64:1::/64", "fd64:1::1", "fd64:1::2"
    roofs.wire("a", "b"), roofs.wire("b", "c")
    roofs["b"].namespace.set("ipv6/conf/all/forwarding", 1)
    for address in first, viewer:
        roofs["c"].namespace.run(f"ip address add {address}/128 dev lo")
    for here, there in "ab", "bc":
        roofs[there].namespace.run(f"ip address add fe80::{there}/64 dev to-{here} nodad")
        roofs[here].namespace.run(f"ip route add {prefix} via fe80::{there} dev to-{there}")
    roofs.start()
    later, film = roofs["b"].namespace, class_id(FILMS[0])

    def has_class():
        return film in later.run("tc class show dev to-c") and film in later.run("nft list table inet airfare")

    async def story(client):
        match = Match("udp", destination=prefix, destination_port=FILM_PORT, borrows=Borrowing.FIRST)
        await start(client, Stream("film", first, ((1500, 50.0),), time.time(), match=match))
        await until(has_class, "the later relay's rules", 30)
        with udp_socket(roofs["a"].namespace, viewer) as out:
            for _ in range(2 * PACKETS):
                out.sendto(bytes(PACKET_BYTES), (viewer, FILM_PORT))
                await asyncio.sleep(0.01)
        counted = re.search(r"Sent (\d+)", later.run(f"tc -s class show dev to-c classid {film}"))
        assert int(counted[1]) >= PACKETS * PACKET_BYTES

    roofs.play("a", story)
