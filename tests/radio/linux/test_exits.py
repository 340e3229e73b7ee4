"""A stream with a `match` has its class only on the interface that it leaves by, and no new route frees it."""

import asyncio
import re
import time
from random import Random

import pytest
from msgspec.structs import replace

from airfare.client import Sender
from airfare.model.stream import Borrowing, Match, State, Stream
from airfare.radio.linux.enforcer import TcEnforcer
from airfare.radio.linux.interface import Inlet
from airfare.radio.linux.shaping import numbers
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


def wanted(grants, reaching):
    """The rate of each running stream's class on each interface, by its port. No history has a part in it."""
    running = (each for each in grants if each.grant.kbps)
    return {
        each.stream.match.destination_port: dict.fromkeys(reaching[each.grant.path[1]], round(1.06 * each.grant.kbps))
        for each in running
    }


def in_the_kernel(bench):
    rules, found = bench.here.run("nft list table inet airfare"), {}
    listings = {name: bench.here.run(f"tc class show dev {name}") for name in ("mesh0", "mesh1")}
    for port, number in re.findall(r"tcp \. (\d+) : (af:\w+)", rules):
        rates = {name: re.search(rf"class htb {number} .*? rate (\d+)Kbit", each) for name, each in listings.items()}
        found[int(port)] = {name: int(rate[1]) for name, rate in rates.items() if rate}
        assert set(re.findall(rf'{number} \. "(\w+)"', rules)) == found[int(port)].keys()
    return found


def test_the_kernel_has_what_is_wanted_after_any_history_of_grants_moves_and_crashes(fork, monkeypatch):
    random, grants, reaching = Random(0), {}, {"hub0": ["mesh0"], "hub1": ["mesh1"]}

    def tell_links(enforcer):
        enforcer.cross([], [Inlet(hub, each, bytes(6), True) for hub, names in reaching.items() for each in names])

    async def story(enforcer):
        monkeypatch.setattr(enforcer, "remove_rules", lambda: asyncio.sleep(0))  # so that it ends as in a crash
        tell_links(enforcer)
        enforcer.resume(list(grants.values()))
        for _ in range(12):
            for port in random.sample(range(PORT, PORT + 12), 4):
                state = random.choice([State.ACTIVE] * 3 + [State.STALLED, State.STOPPED])
                match = {"protocol": "tcp", "destination_port": port}
                each = through(random.randrange(2), matched(str(port), random.choice([500, 1000, 2000]), **match))
                each = replace(
                    each, grant=replace(each.grant, state=state, kbps=each.grant.kbps * (state is State.ACTIVE))
                )
                enforcer.grant(each.stream, each.grant)
                grants[port] = each
            reaching[random.choice(list(reaching))] = random.choice([["mesh0"], ["mesh1"], ["mesh0", "mesh1"]])
            tell_links(enforcer)
            await applied(enforcer)
            assert in_the_kernel(fork) == wanted(grants.values(), reaching)

    monkeypatch.setattr(numbers, "FEW_CLASSES", 2)  # so that classes are reused and inherited
    monkeypatch.setattr(numbers, "RESTING", 1)
    for _ in range(3):
        fork.run(story, enforcer_at_the_fork())
