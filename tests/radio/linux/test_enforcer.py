"""Real `tc`, on one veth pair."""

import asyncio
import contextlib
import json
import time

import pytest
import uvloop

from airfare.model.status import Session
from airfare.model.stream import Grant, State, Stream
from airfare.protocol.ports import Thin
from airfare.radio.linux import enforcer as enforcer_module
from airfare.radio.linux.enforcer import Observer, TcEnforcer
from airfare.radio.linux.wire import EVERYONE, Kind, Wire
from airfare.radio.settings import InterfaceSettings, LinuxSettings
from tests.radio.linux.traffic import Traffic, until

pytestmark = pytest.mark.realtime

LADDER = ((500, 50.0), (1000, 60.0), (2000, 70.0), (4000, 80.0))
SETTINGS = LinuxSettings((InterfaceSettings("mesh0"),))
V4, V6, PORT = "10.0.0.2", "fd00::2", 5000


class Bench:
    def __init__(self, here, there, stack):
        self.here, self.there, self._stack = here, there, stack
        here.join("mesh0", there, "mesh0")
        for host, each in enumerate((here, there), 1):
            each.run(f"ip address add 10.0.0.{host}/24 dev mesh0", f"ip address add fd00::{host}/64 dev mesh0")

    def traffic(self, address=V4, port=PORT):
        return self._stack.enter_context(contextlib.closing(Traffic(self.here, self.there, address, port)))

    def qdiscs(self):
        return [each["kind"] for each in json.loads(self.here.run("tc -json qdisc show dev mesh0"))]

    def run(self, story, enforcer=None):
        async def main(enforcer):
            await enforcer.open()
            try:
                await story(enforcer)
            finally:
                await enforcer.close()

        with self.here.entered():
            uvloop.run(main(enforcer or TcEnforcer(SETTINGS)))


@pytest.fixture
def bench(namespace):
    with contextlib.ExitStack() as stack:
        yield Bench(namespace(), namespace(), stack)


def session(kbps, state=State.ACTIVE, to=V4, port=PORT):
    name = f"{to} {port}"
    return Session(Stream(name, to, LADDER, 0, port=port), None, Grant(name, (1, 1), state, kbps))


def grant(enforcer, *arguments, **options):
    granted = session(*arguments, **options)
    enforcer.grant(granted.stream, granted.grant)


def thin(layers, to=V4):
    return Thin("far", "news", to, PORT, "next", layers, LADDER[layers - 1][0] if layers else layers)


async def comes_to_pass(traffic, layers):
    for _ in range(100):
        if (passed := await traffic.layers_that_pass(len(LADDER))) == list(range(layers)):
            return
    pytest.fail(f"layers {passed} pass, not the first {layers}")


@pytest.mark.parametrize("to", [V4, V6])
def test_thinning_drops_the_top_layers_of_one_stream_and_no_other(bench, to):
    async def story(enforcer):
        thinned, other = bench.traffic(to), bench.traffic(to, PORT + 1)
        for layers in 2, 1, 3, 0, None:
            enforcer.thin(thin(layers, to))
            await comes_to_pass(thinned, 4 if layers is None else layers)
            assert await other.layers_that_pass(4) == [0, 1, 2, 3]

    bench.run(story)


def test_no_base_packet_is_lost_while_the_rules_change(bench):
    async def story(enforcer):
        traffic = bench.traffic()
        enforcer.resume([session(2000)])
        await comes_to_pass(traffic, 3)
        first = traffic.sent[0]
        playing = asyncio.create_task(traffic.play(LADDER, lambda: 4000))
        for turn in range(40):
            enforcer.thin(thin([1, 3, None][turn % 3]))
            grant(enforcer, LADDER[turn % 4][0])
            await asyncio.sleep(0.03)
        playing.cancel()
        await until(lambda: not traffic.lost(0, range(first, traffic.sent[0])), "every base packet", 3)

    bench.run(story)


@pytest.mark.parametrize("to", [V4, V6])
def test_a_sender_that_marks_everything_as_base_is_held_to_its_grant(bench, to):
    async def story(enforcer):
        traffic = bench.traffic(to)
        enforcer.resume([session(1000, to=to)])
        await comes_to_pass(traffic, 2)
        playing = asyncio.create_task(traffic.play(LADDER, lambda: 4000, marked_as=0))
        await asyncio.sleep(1.5)
        playing.cancel()
        assert 900 < traffic.kbps(time.time() - 1, time.time()) < 1060

    bench.run(story)


def test_stalled_and_preempted_streams_are_silenced_until_they_come_back(bench):
    async def story(enforcer):
        traffic = bench.traffic()
        enforcer.resume([])
        for state, kbps, layers in [
            (State.STALLED, 0, 0),
            (State.ACTIVE, 1000, 2),
            (State.STOPPED, 0, 4),
            (State.PREEMPTED, 0, 0),
            (State.ACTIVE, 500, 1),
            (State.STOPPED, 0, 4),
        ]:
            grant(enforcer, kbps, state)
            await comes_to_pass(traffic, layers)

    bench.run(story)


def test_control_datagrams_pass_a_full_queue_of_video(bench):
    async def story(enforcer):
        traffic, wire = bench.traffic(), Wire(7401)
        enforcer.pace("mesh0", 100)
        enforcer.resume([])
        await until(lambda: "htb" in bench.qdiscs(), "the rules")
        await asyncio.sleep(0.2)
        for _ in range(500):
            traffic.send(0)
        with bench.there.entered():
            far = Wire(7401)
            far.move(None, json.loads(bench.there.run("ip -json link show mesh0"))[0]["ifindex"])
        with wire.socket, far.socket:
            wire.send(
                json.loads(bench.here.run("ip -json link show mesh0"))[0]["ifindex"], EVERYONE, Kind.CONTROL, b"x"
            )
            await until(lambda: list(far.arrivals()), "the datagram")
        assert len(traffic.arrivals()) < 50

    bench.run(story)


def test_rules_outlive_a_crash_and_are_then_reconciled(bench):
    kept, ended = bench.traffic(), bench.traffic(port=PORT + 1)

    async def crash():
        enforcer = TcEnforcer(SETTINGS)
        await enforcer.open()
        enforcer.resume([session(500), session(500, port=PORT + 1)])
        await comes_to_pass(ended, 1)

    async def story(enforcer):
        await asyncio.sleep(0.2)
        assert await ended.layers_that_pass(4) == [0]
        enforcer.resume([session(1000)])
        await comes_to_pass(kept, 2)
        await comes_to_pass(ended, 4)

    with bench.here.entered():
        uvloop.run(crash())
    bench.run(story)
    assert bench.qdiscs() == ["noqueue"]


def test_rules_that_someone_deletes_come_back(bench, monkeypatch):
    async def story(enforcer):
        traffic = bench.traffic()
        enforcer.resume([session(500)])
        await comes_to_pass(traffic, 1)
        bench.here.run("tc qdisc del dev mesh0 root")
        await comes_to_pass(traffic, 1)

    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.2)
    bench.run(story)


def test_anothers_queue_is_left_alone_and_reported(bench, caplog):
    async def story(enforcer):
        enforcer.resume([session(500)])
        await until(lambda: "not ours (tbf 1:)" in caplog.text, "the complaint")

    bench.here.run("tc qdisc add dev mesh0 root handle 1: tbf rate 1mbit burst 5000 limit 5000")
    bench.run(story)
    assert bench.qdiscs() == ["tbf"]


def test_anothers_ingress_rules_stay_beside_ours(bench):
    async def story(enforcer):
        enforcer.resume([session(500)])
        await comes_to_pass(bench.traffic(), 1)

    bench.here.run("tc qdisc add dev mesh0 clsact")
    bench.run(story)
    assert bench.qdiscs() == ["noqueue", "clsact"]


def test_seven_hundred_streams_each_get_their_rule(bench):
    async def story(enforcer):
        enforcer.resume([session(1000, port=PORT + each) for each in range(700)])
        await comes_to_pass(bench.traffic(port=PORT + 699), 2)

    bench.run(story)


def test_observing_changes_nothing(bench, caplog):
    async def story(enforcer):
        grant(enforcer, 500)
        enforcer.thin(thin(1))
        assert await bench.traffic().layers_that_pass(4) == [0, 1, 2, 3]
        assert bench.qdiscs() == ["noqueue"]

    caplog.set_level("INFO")
    bench.run(story, Observer())
    assert "would thin news from far to 500 kbps" in caplog.text
