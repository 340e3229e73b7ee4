"""A stream with a `match` has its class only on the interface that it leaves by, and no new route frees it."""

import asyncio
import re
import time

import pytest
from msgspec.structs import replace

from airfare.client import Sender
from airfare.model.stream import Borrowing, Match, Stream
from airfare.radio.linux.enforcer import TcEnforcer
from airfare.radio.linux.interface import Inlet
from airfare.radio.settings import InterfaceSettings, LinuxSettings
from tests.radio.linux import netlink_faults as faults
from tests.radio.linux.roofs import LADDER, PATIENCE_S, PORT, TOP, receives_the_top, start
from tests.radio.linux.test_enforcer import applied, bench, matched, session
from tests.radio.linux.traffic import until

__all__ = ["bench"]
pytestmark = pytest.mark.realtime

INLETS = [Inlet(f"hub{n}", f"mesh{n}", bytes([2, 0, 0, 0, 0, n]), is_trusted=True) for n in range(2)]


@pytest.fixture
def fork(bench):
    """The bench, with a second link. Its traffic still takes the first."""
    bench.here.join("mesh1", bench.there, "mesh1")
    return bench


def enforcer_at_the_fork():
    enforcer = TcEnforcer(LinuxSettings((InterfaceSettings("mesh0"), InterfaceSettings("mesh1"))))
    enforcer.cross([], INLETS)
    return enforcer


def through(hub, status):
    return replace(status, grant=replace(status.grant, path=("here", f"hub{hub}")))


def streams_classes(bench):
    listings = (bench.here.run(f"tc class show dev mesh{n}") for n in range(2))
    return [len(re.findall(r"class htb af:[1-3]\w{3} ", each)) for each in listings]


def test_a_stream_has_a_class_where_it_leaves_and_a_layered_one_has_it_everywhere(fork):
    async def story(enforcer):
        enforcer.resume([through(1, matched("film", 1000, protocol="tcp")), through(1, session(1000))])
        await applied(enforcer)
        assert streams_classes(fork) == [1, 2]
        enforcer.cross([], INLETS[:1])  # Its first hop is out of reach.
        await applied(enforcer)
        assert streams_classes(fork) == [1, 2]
        enforcer.cross([], [replace(INLETS[1], interface="mesh0")])
        await applied(enforcer)
        assert streams_classes(fork) == [2, 1] and enforcer.shapes

    fork.run(story, enforcer_at_the_fork())


@pytest.mark.parametrize("borrows", [Borrowing.NEVER, Borrowing.FIRST])
def test_a_stream_whose_route_has_moved_gets_its_base_layer_and_no_more(fork, namespace, borrows):
    async def story(enforcer):
        enforcer.resume([through(1, matched("camera", 2000, protocol="udp", borrows=borrows))])
        await applied(enforcer)
        namespace().feed("nft -f -", [fork.here.run("nft list ruleset")])
        playing = asyncio.create_task((traffic := fork.traffic()).play(LADDER, lambda: TOP))
        await asyncio.sleep(3)
        playing.cancel()
        assert 450 < traffic.kbps(traffic.played_at - 2, traffic.played_at) < 600

    fork.run(story, enforcer_at_the_fork())


def test_a_restarted_gateway_neither_adds_nor_deletes_a_class_for_its_streams(fork, monkeypatch):
    films = [through(n % 3 // 2, matched(str(n), 500, protocol="tcp", destination_port=PORT + n)) for n in range(300)]

    async def crash(enforcer):
        enforcer.resume(films)
        await applied(enforcer)
        monkeypatch.setattr(enforcer, "remove_rules", lambda: asyncio.sleep(0))

    async def story(enforcer):
        faults.before_each_batch(monkeypatch, (sent := []).extend)
        enforcer.resume(films[::-1])
        await applied(enforcer)
        assert faults.DELETE_CLASS not in {each.kind for each in sent}
        assert streams_classes(fork) == [200, 100]

    fork.run(crash, enforcer_at_the_fork())
    fork.run(story, enforcer_at_the_fork())


@pytest.mark.parametrize("new_route", ["acb", "ab"])
def test_a_stream_has_its_whole_grant_again_after_its_route_has_moved_to_another_interface(roofs, new_route):
    for ends in "ab", "ac", "cb":
        roofs.wire(*ends)
    roofs.route("ab" if new_route == "acb" else "acb")
    roofs.start()

    async def story(client):
        traffic = roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4)
        async with Sender(client, "camera") as sender:
            await start(sender, Stream("camera", roofs["b"].v4, LADDER, time.time(), match=Match("udp")))
            await until(lambda: sender.grant.kbps == TOP, "the top layer", PATIENCE_S)
            roofs.route(new_route)
            await until(lambda: (sender.grant.path, sender.grant.kbps) == (tuple(new_route), TOP), "the new path")
            await receives_the_top(traffic)

    roofs.play("a", story)
