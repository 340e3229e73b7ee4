"""Real relays: a layered stream's rules follow its sender, and hold while its home catches up."""

import asyncio
import contextlib
import signal
import socket
import time

import pytest
from msgspec.structs import replace

from airfare.client import Client, Rejected
from airfare.model.marks import MARKS
from airfare.model.stream import Result
from airfare.radio.linux.enforcer import CHECK_S
from airfare_lab.packets.rooftop import attach
from tests.radio.linux.roofs import (
    LADDER,
    PATIENCE_S,
    PORT,
    TOP,
    Marks,
    at_the_top,
    received_kbps,
    receives_the_top,
    start,
    stream,
    wait,
)
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime

BASE, TOP_MARK = MARKS[0], MARKS[3]


@contextlib.contextmanager
def marks(source, viewer):
    with contextlib.ExitStack() as stack:
        yield Marks(stack, source, viewer.namespace, viewer.v4, PORT)


def move(camera, address):
    camera.run("ip -4 address flush dev eth0", f"ip address add {address}/24 dev eth0")
    camera.run("ip route replace default via 10.64.1.1")


def test_a_camera_that_repeats_its_start_from_a_new_address_has_its_grant_even_after_a_power_cut(roofs):
    roofs.wire("a", "b")
    roofs.route("ab")
    a, b, (camera, first) = roofs["a"], roofs["b"], roofs.household("a", "10.64.1.0/24")
    (a.folder / "token").write_text(token := "t" * 32)
    (a.folder / "token").chmod(0o600)
    a.configure('[api]\nhost = "0.0.0.0"\ntoken_file = "token"')
    a.start_relay(), b.start_relay()

    async def start_from(address):
        move(camera, address)
        async with Client("http://10.64.1.1:7400", token=token, patience_s=PATIENCE_S) as client:
            await start(client, stream("news", b.v4))
            await client.cap("news", 500)

    async def has_its_grant(address):
        move(camera, address)
        await until(lambda: "goto grant1" in a.namespace.run("nft list ruleset"), "its cap", PATIENCE_S)
        with marks(camera, b) as sent:
            await sent.comes_to_keep(BASE)
            assert not await sent.arriving(TOP_MARK)

    async def story():
        for address in first, "10.64.1.3":
            await start_from(address)
            await has_its_grant(address)
        roofs.crash("a")
        a.namespace.run("nft flush ruleset")
        a.start_relay()
        await has_its_grant("10.64.1.3")
        await has_its_grant(first)
        move(camera, "10.64.1.4")
        with marks(camera, b) as stranger:
            assert set(await stranger.arriving(BASE, 10)) == {0}

    with camera.entered():
        asyncio.run(story())


def open_to_the_lan(roofs):
    """Starts a, whose API any machine with the token may use, and b."""
    roofs.wire("a", "b"), roofs.route("ab")
    a, b = roofs["a"], roofs["b"]
    a.namespace.run("ip address add fd00::1/64 dev to-b nodad")
    b.namespace.run("ip address add fd00::2/64 dev to-a nodad")
    (a.folder / "token").write_text(token := "t" * 32)
    (a.folder / "token").chmod(0o600)
    a.configure('[api]\nhost = "0.0.0.0"\ntoken_file = "token"')
    a.start_relay(), b.start_relay()
    return token


def test_an_ipv6_sender_behind_a_router_must_give_its_source_and_then_has_its_grant_to_itself(roofs):
    router, _ = roofs.household("a", "10.64.1.0/24")
    attach(router, camera := roofs.namespace(), "lan", "10.64.2.0/24")
    a, token = roofs["a"].namespace, open_to_the_lan(roofs)
    for each in a, router:
        each.set("ipv4/ip_forward", 1), each.set("ipv6/conf/all/forwarding", 1)
    for machine, address, device in (a, "1::1", "lan1"), (router, "1::2", "eth0"), (router, "2::1", "lan"):
        machine.run(f"ip address add fd64:{address}/64 dev {device} nodad")
    a.run("ip route add 10.64.2.0/24 via 10.64.1.2", "ip route add fd64:2::/64 via fd64:1::2")
    router.run("ip route add default via fd64:1::1")
    camera.run("ip address add fd64:2::2/64 dev eth0 nodad", "ip route add default via fd64:2::1")

    async def story():
        async with Client("http://10.64.1.1:7400", token=token, patience_s=PATIENCE_S) as client:
            with pytest.raises(Rejected, match=r"behind a router.*\?source="):
                await client.start(stream("news", "fd00::2"))
            await start(client, replace(stream("news", "fd00::2"), source="fd64:2::2"))
        sent = Marks(roofs.stack, camera, roofs["b"].namespace, "fd00::2", PORT)
        await sent.comes_to_keep(BASE)
        camera.run("ip address add fd64:2::3/64 dev eth0 nodad", "ip address del fd64:2::2/64 dev eth0")
        assert set(await sent.arriving(BASE, 10)) == {0}

    with camera.entered():
        asyncio.run(story())


@pytest.mark.parametrize("is_a_tunnel", [False, True], ids=["a proxy at the home", "a tunnel from the camera"])
def test_a_start_through_a_proxy_that_names_no_client_must_give_its_source(roofs, is_a_tunnel):
    camera, address = roofs.household("a", "10.64.1.0/24")
    token = open_to_the_lan(roofs)

    async def copy(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(65536):
                writer.write(data)

    async def forward(reader, writer):
        with roofs["a"].namespace.entered():
            onward = socket.create_connection(("127.0.0.1", 7400))
        from_home, to_home = await asyncio.open_connection(sock=onward)
        await asyncio.gather(copy(reader, to_home), copy(from_home, writer))

    async def story():
        with (camera if is_a_tunnel else roofs["a"].namespace).entered():
            listener = socket.create_server(("", 7443))
        url = "http://127.0.0.1:7443" if is_a_tunnel else "http://10.64.1.1:7443"
        async with (
            await asyncio.start_server(forward, sock=listener),
            Client(url, token=token, patience_s=PATIENCE_S) as client,
        ):
            with pytest.raises(Rejected, match=r"through a proxy.*\?source="):
                await client.start(stream("news", roofs["b"].v4))
            await start(client, replace(stream("news", roofs["b"].v4), source=address))
        with marks(camera, roofs["b"]) as sent:
            await sent.comes_to_keep(BASE)

    with camera.entered():
        asyncio.run(story())


def test_another_machine_on_an_ipv6_senders_lan_cannot_use_its_grant(roofs):
    roofs.wire("a", "b")
    a, b, (camera, _) = roofs["a"], roofs["b"], roofs.household("a", "10.64.1.0/24")
    a.namespace.set("ipv6/conf/all/forwarding", 1)
    a.namespace.run("ip address add fd64::1/64 dev lan1 nodad", "ip address add fd00::1/64 dev to-b nodad")
    b.namespace.run("ip address add fd00::2/64 dev to-a nodad")
    camera.run("ip address add fd64::2/64 dev eth0 nodad", "ip route add default via fd64::1")
    (a.folder / "token").write_text(token := "t" * 32)
    (a.folder / "token").chmod(0o600)
    a.configure('[api]\nhost = "::"\ntoken_file = "token"')
    a.start_relay(), b.start_relay()

    async def story():
        async with Client("http://[fd64::1]:7400", token=token, patience_s=PATIENCE_S) as client:
            await start(client, stream("news", "fd00::2"))
        sent = Marks(roofs.stack, camera, b.namespace, "fd00::2", PORT)
        await sent.comes_to_keep(BASE)
        roofs.namespace().feed("nft -f -", [a.namespace.run("nft list ruleset")])
        camera.run("ip address add fd64::3/64 dev eth0 nodad", "ip address del fd64::2/64 dev eth0")
        await sent.comes_to_keep(BASE)  # as from a temporary address
        camera.run("ip link set eth0 address 02:00:00:00:00:99")
        assert set(await sent.arriving(BASE, 10)) == {0}

    with camera.entered():
        asyncio.run(story())


@pytest.mark.parametrize("fault", ["restart", "power cut", "crash, and then a firewall reload"])
def test_a_stalled_stream_is_dropped_while_its_home_catches_up_without_its_old_rules(roofs, fault):
    roofs.wire("a", "b"), roofs.wire("a", "c")
    roofs.route("ab")
    roofs.start()
    a, b = roofs["a"], roofs["b"]

    async def shaping():
        await until(lambda: roofs.status("a").get("shapes"), "its rules", PATIENCE_S)

    async def story(client):
        async with at_the_top(client, "news", b.v4):
            roofs.crash("c")
            a.relay.terminate() if fault == "restart" else a.relay.kill()
            a.relay.wait()
            if fault == "power cut":
                a.namespace.run("nft flush ruleset")
            a.start_relay()
            await shaping()
            if "reload" in fault:
                a.namespace.run("nft flush ruleset")
                await until(lambda: "transit" in a.namespace.run("nft list ruleset"), "its table", PATIENCE_S)
            with marks(a.namespace, b) as sent:
                assert not await sent.arriving(BASE, 3)
                assert not roofs.status("a")["ready"]
                roofs["c"].start_relay()
                await sent.comes_to_keep(BASE)

    roofs.play("a", story)


@pytest.fixture
def camera(roofs):
    """It is the sender of a stream from a to b."""
    roofs.wire("a", "b")
    roofs.route("ab")
    host, address = roofs.household("a", "10.64.1.0/24")
    roofs.start()
    roofs.play("a", lambda client: start(client, replace(stream("news", roofs["b"].v4), source=address)))
    with marks(host, roofs["b"]) as sent:
        asyncio.run(sent.comes_to_keep(BASE))
    return host


def test_a_camera_has_its_grant_as_soon_as_its_lan_is_up_again(roofs, camera):
    roofs["a"].namespace.run("ip link set lan1 down")
    time.sleep(CHECK_S + 1)
    roofs["a"].relay.send_signal(signal.SIGSTOP)  # so that it cannot mend anything in time
    roofs["a"].namespace.run("ip link set lan1 up")
    camera.run("ip route replace default via 10.64.1.1")
    try:
        with marks(camera, roofs["b"]) as sent:
            assert set(asyncio.run(sent.arriving(BASE, 10))) == {BASE}
    finally:
        roofs["a"].relay.send_signal(signal.SIGCONT)


def test_the_rules_follow_a_cameras_route_without_waiting_for_their_check(roofs, camera):
    """As at a gateway, where the route moves to the uplink and back. Five checks would take 20 s at least."""
    rooftop, began = roofs["a"].namespace, time.monotonic()
    roofs.household("a", "10.64.2.0/24")
    for lan in ("lan2", "lan1") * 2 + ("lan2",):
        rooftop.run(f"ip route replace 10.64.1.2 dev {lan}")
        wait(lambda lan=lan: lan in rooftop.run("nft list table inet airfare"), "its rule")
    assert time.monotonic() - began < 3 * CHECK_S


def test_a_senders_packets_are_held_to_each_ladder_that_it_revises_its_stream_to(roofs):
    async def story(client):
        async with at_the_top(client, "news", c.v4) as sender:
            assert (await sender.revise(LADDER[:1], 1)).result is Result.OK
            assert await received_kbps(traffic, 2) < 1.3 * LADDER[0][0]
            assert (await sender.revise(LADDER, 1)).result is Result.OK
            await until(lambda: sender.grant.kbps == TOP, "the top layer", PATIENCE_S)
            await receives_the_top(traffic)

    roofs.wire("a", "b"), roofs.wire("b", "c")
    roofs.route("abc")
    roofs.start()
    a, c = roofs["a"], roofs["c"]
    traffic = roofs.traffic(a.namespace, c.namespace, c.v4)
    roofs.play("a", story)
