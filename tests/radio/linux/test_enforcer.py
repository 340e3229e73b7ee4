"""The real kernel, on one veth pair."""

import asyncio
import contextlib
import json
import re
import select
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import uvloop
from msgspec.structs import replace

from airfare.model.marks import MARKS, traffic_class
from airfare.model.status import SessionStatus
from airfare.model.stream import Borrowing, Grant, Match, State, Stream
from airfare.protocol.ports import Crossing, GroupCost, PathCosts, Thin
from airfare.radio.frames import Frame, FrameKind
from airfare.radio.linux import enforcer as enforcer_module
from airfare.radio.linux.enforcer import TcEnforcer
from airfare.radio.linux.netlink import Netlink
from airfare.radio.linux.observer import Observer
from airfare.radio.linux.wire import Wire
from airfare.radio.settings import InterfaceSettings, LinuxSettings
from tests.radio.linux import netlink_faults as faults
from tests.radio.linux.roofs import udp_socket, wrap
from tests.radio.linux.traffic import Download, Traffic, until

pytestmark = pytest.mark.realtime

LADDER = ((500, 50.0), (1000, 60.0), (2000, 70.0), (4000, 80.0))
SETTINGS = LinuxSettings((InterfaceSettings("mesh0"),))
V4, V6, PORT = "10.0.0.2", "fd00::2", 5000
UDP_SEGMENT = 103


class Bench:
    def __init__(self, here, there, stack):
        self.here, self.there, self._stack = here, there, stack
        here.join("mesh0", there, "mesh0")
        for host, each in enumerate((here, there), 1):
            each.run(f"ip address add 10.0.0.{host}/24 dev mesh0", f"ip address add fd00::{host}/64 dev mesh0")

    def traffic(self, address=V4, port=PORT):
        return self._stack.enter_context(contextlib.closing(Traffic(self.here, self.there, address, port)))

    def download(self, address=V4, port=PORT):
        return self._stack.enter_context(contextlib.closing(Download(self.here, self.there, address, port)))

    def mark_on_arrival(self, port, traffic_class):
        with self.there.entered(), socket.socket(type=socket.SOCK_DGRAM) as sink:
            sink.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
            sink.bind((V4, port))
            sink.settimeout(10)
            with self.here.entered(), socket.socket(type=socket.SOCK_DGRAM) as source:
                source.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, traffic_class)
                source.sendto(b"x", (V4, port))
            return sink.recvmsg(1, 64)[1][0][2][0] >> 2

    def sent_bytes(self, class_id, device="mesh0"):
        return int(self.here.run(f"tc -s class show dev {device} classid {class_id}").split(" Sent ")[1].split()[0])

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
    return SessionStatus(Stream(name, to, LADDER, 0, port=port), None, Grant(name, (1, 1), state, kbps))


def grant(enforcer, *arguments, **options):
    granted = session(*arguments, **options)
    enforcer.grant(granted.stream, granted.grant)


def matched(name, kbps, to=V4, **match):
    return SessionStatus(
        Stream(name, to, LADDER, 0, match=Match(**match)), None, Grant(name, (1, 1), State.ACTIVE, kbps)
    )


def borrowing(name, kbps, port, borrows):
    each = matched(name, kbps, protocol="tcp", destination_port=port, borrows=borrows)
    return replace(each, grant=replace(each.grant, path=("here", "there")))


def thin(layers, to=V4):
    return Thin("far", "news", to, PORT, "next", layers, LADDER[layers - 1][0] if layers else layers)


async def applied(enforcer):
    done = asyncio.Event()
    enforcer.when_applied(done.set)
    await done.wait()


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


def test_a_cut_loses_no_base_packet_behind_a_key_frame_and_the_queue_shrinks_once_that_has_left(bench, monkeypatch):
    def limit_shown():
        return re.search(r"limit (\w+)", bench.here.run("tc -raw qdisc show dev mesh0 parent af:1000"))[1]

    async def story(enforcer):
        traffic = bench.traffic()
        enforcer.resume([session(500)])
        await comes_to_pass(traffic, 1)
        short = limit_shown()
        grant(enforcer, 4000)
        await applied(enforcer)
        assert limit_shown() != short
        bench.here.run("tc class change dev mesh0 parent af:1 classid af:1000 htb rate 8kbit")  # holds the frame
        first = traffic.sent[0]
        for _ in range(120):
            traffic.send(0)
        await asyncio.sleep(0.2)
        grant(enforcer, 500)
        await applied(enforcer)
        for _ in range(10):
            traffic.send(0)
        await until(lambda: not traffic.lost(0, range(first, traffic.sent[0])), "every base packet", 10)
        await until(lambda: limit_shown() == short, "the queue to shrink")

    monkeypatch.setattr(enforcer_module, "CHECK_S", 1.0)
    bench.run(story)


@pytest.mark.parametrize("greedy", [False, True])
def test_a_queue_that_a_cut_left_long_catches_up_unless_its_sender_overflows_it(bench, monkeypatch, greedy):
    def is_catching_up():
        return "rate 562Kbit" in bench.here.run("tc class show dev mesh0 classid af:1000")

    async def story(enforcer):
        traffic = bench.traffic()
        enforcer.resume([session(4000)])
        await applied(enforcer)
        bench.here.run("tc class change dev mesh0 parent af:1 classid af:1000 htb rate 530kbit")  # holds the frame
        grant(enforcer, 500)
        for _ in range(400 if greedy else 170):
            traffic.send(0)
        playing = asyncio.create_task(traffic.play(LADDER, lambda: 4000 if greedy else 500, marked_as=0))
        await applied(enforcer)
        if greedy:
            for _ in range(40):
                await asyncio.sleep(0.1)
                assert not is_catching_up()
        else:
            await until(is_catching_up, "it to catch up")
        playing.cancel()
        await until(lambda: not is_catching_up(), "its grant")

    monkeypatch.setattr(enforcer_module, "CHECK_S", 1.0)
    bench.run(story)


def test_a_change_of_rules_keeps_the_table_and_its_hook(bench):
    """Packets that pass while the kernel swaps tables miss their streams' rules."""

    def handles():
        listing = bench.here.run("nft --handle list table inet airfare")
        return re.findall(r"(?:table inet airfare|chain leaving) { # handle (\d+)", listing)

    async def story(enforcer):
        enforcer.resume([session(2000)])
        await applied(enforcer)
        before = handles()
        grant(enforcer, 500)
        await comes_to_pass(bench.traffic(), 1)
        assert before and handles() == before

    bench.run(story)


def test_grants_starts_and_stops_change_no_rule(bench):
    """A packet that is inside a rule while the kernel replaces it can lose its mark."""

    def rules():
        return re.findall(r"(?m)^\t\t.* # handle \d+$", bench.here.run("nft --handle list ruleset"))

    async def story(enforcer):
        enforcer.resume([session(2000)])
        await applied(enforcer)
        before = rules()
        for change in (500,), (1000, State.ACTIVE, V4, PORT + 1), (0, State.STOPPED):
            grant(enforcer, *change)
            await applied(enforcer)
        await comes_to_pass(bench.traffic(port=PORT + 1), 2)
        assert before and rules() == before

    bench.run(story)


@pytest.mark.parametrize("to", [V4, V6])
@pytest.mark.parametrize("is_detoured", [False, True])
def test_an_interface_that_is_named_by_its_altname_is_shaped(bench, to, is_detoured):
    async def story(enforcer):
        enforcer.resume([matched("film", 1000, to, protocol="tcp")])
        await applied(enforcer)
        assert enforcer.shapes
        await bench.download(to).settles_at(1000)

    bench.here.run("ip link property add dev mesh0 altname uphill")
    if is_detoured:
        bench.here.run("tc qdisc add dev mesh0 root handle 1: tbf rate 50mbit burst 50000 limit 100000")
    bench.run(story, TcEnforcer(LinuxSettings((InterfaceSettings("uphill"),))))


@pytest.mark.parametrize(("to", "sender"), [(V4, "10.8.0.2"), (V6, "fd08::2")])
def test_all_fragments_of_a_datagram_go_in_its_streams_class(bench, namespace, to, sender):
    async def story(enforcer):
        enforcer.resume([matched("camera", 4000, to, protocol="udp", destination_port=PORT)])
        await applied(enforcer)
        with udp_socket(camera, to) as source, udp_socket(bench.there, to) as sink:
            sink.bind((to, PORT))
            for _ in range(10):
                source.sendto(bytes(4000), (to, PORT))
                await until(lambda: select.select([sink], [], [], 0)[0] and sink.recv(4000), "the datagram", 10)
        assert int(re.search(r"Sent (\d+)", bench.here.run("tc -s class show dev mesh0 classid af:1000"))[1]) > 40_000

    bench.here.join("lan", camera := namespace(), "eth0")
    bench.here.set("ipv4/ip_forward", 1), bench.here.set("ipv6/conf/all/forwarding", 1)
    router, length = sender[:-1] + "1", 64 if ":" in to else 24
    bench.here.run(f"ip address add {router}/{length} dev lan")
    camera.run(f"ip address add {sender}/{length} dev eth0", f"ip route add {to} via {router}")
    bench.there.run(f"ip route add {sender} via {to[:-1]}1")
    bench.run(story)


def test_a_relay_does_not_say_that_it_shapes_while_another_table_undoes_its_rules(bench, monkeypatch):
    async def story(enforcer):
        assert not enforcer.shapes
        bench.here.run("nft delete table inet other")
        await until(lambda: enforcer.shapes, "it to see packets")
        bench.here.feed("nft -f -", [other])
        await until(lambda: not enforcer.shapes, "it to notice")

    other = "table inet other { chain later { type filter hook postrouting priority 0; meta priority set none; }; }"
    bench.here.feed("nft -f -", [other])
    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.2)
    bench.run(story)


@pytest.mark.parametrize(("cap", "kbps"), [(2500, 2500), (None, 10_000)])
def test_a_stream_borrows_no_more_than_its_cap(bench, cap, kbps):
    async def story(enforcer):
        enforcer.resume([borrowing("film", 2000, PORT, Borrowing.FIRST)])
        enforcer.path_costs(PathCosts("film", (GroupCost(1, 1 / 10_000, spare=0.8, shared=1),), cap))
        await applied(enforcer)
        await bench.download().settles_at(kbps)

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
        await until(
            lambda: re.search(r"rate 1\d\dKbit", bench.here.run("tc class show dev mesh0 classid af:1")), "the pace"
        )
        await asyncio.sleep(0.2)
        for _ in range(500):
            traffic.send(0)
        with bench.there.entered():
            far = Wire(7401)
            far.move(None, json.loads(bench.there.run("ip -json link show mesh0"))[0]["ifindex"])
        with wire.socket, far.socket:
            wire.send(
                json.loads(bench.here.run("ip -json link show mesh0"))[0]["ifindex"],
                Frame(FrameKind.CONTROL, None, b"x"),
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
        bench.here.run("nft flush ruleset")
        await comes_to_pass(traffic, 1)

    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.2)
    bench.run(story)


def test_anothers_queue_stays_and_still_carries_the_traffic_that_is_enforced_before_it(bench):
    async def story(enforcer):
        enforcer.resume([session(500), matched("film", 2000, protocol="tcp")])
        await comes_to_pass(bench.traffic(), 1)
        download = bench.download()
        await download.settles_at(2000)
        assert json.loads(bench.here.run("tc -json -s qdisc show dev mesh0 root"))[0]["bytes"] > 400_000

    bench.here.run("tc qdisc add dev mesh0 root handle 1: tbf rate 50mbit burst 50000 limit 100000")
    bench.here.run("tc qdisc add dev mesh0 ingress")
    bench.run(story)
    assert bench.qdiscs() == ["tbf", "ingress"]
    assert "ifb" not in bench.here.run("ip -details link") and not bench.here.run("nft list ruleset")


@pytest.mark.parametrize(("to", "prefix"), [(V4, "10.0.0.0/24"), (V6, "fd00::/64")])
def test_tcp_gets_the_grant_of_the_narrowest_stream_that_matches_it(bench, monkeypatch, to, prefix):
    async def story(enforcer):
        film = matched("film", 4000, to, protocol="tcp", source=prefix, destination_port=PORT)
        enforcer.resume([matched("household", 2000, to, destination=prefix), film])
        await until(lambda: enforcer.delivered_kbps("film") == 0, "the rules")
        await asyncio.gather(bench.download(to).settles_at(4000), bench.download(to, PORT + 1).settles_at(2000))
        await until(lambda: enforcer.delivered_kbps("film") == pytest.approx(4000, rel=0.1), "the delivered rate")

    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.5)
    bench.run(story)


@pytest.mark.parametrize("mtu", [1500, 9000])
def test_a_slow_streams_short_queue_takes_jumbo_frames_and_offloaded_packets(bench, mtu):
    async def story(enforcer):
        enforcer.resume([matched("slow", 250, protocol="udp", destination_port=PORT)])
        await applied(enforcer)
        with udp_socket(bench.here, V4) as source, udp_socket(bench.there, V4) as sink:
            sink.bind((V4, PORT))
            source.setsockopt(socket.SOL_UDP, UDP_SEGMENT, mtu - 28)
            source.sendto(bytes(8000), (V4, PORT))
            await until(lambda: select.select([sink], [], [], 0)[0], "its packet", 10)

    for each in bench.here, bench.there:
        each.run(f"ip link set mesh0 mtu {mtu}")
    bench.run(story)


OUTSIZES_THE_QUEUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="all its segments are queued at once")


@pytest.mark.parametrize("kbps", [300, 500, pytest.param(2000, marks=OUTSIZES_THE_QUEUE)])
def test_an_offloaded_burst_of_a_fifth_of_a_second_arrives_whole(bench, kbps):
    async def story(enforcer):
        def all_have_arrived():
            with contextlib.suppress(BlockingIOError):
                while True:
                    arrived.extend(sink.recv(65_536))
            return len(arrived) == len(burst)

        burst, arrived = bytes(kbps * 125 // 5), bytearray()
        enforcer.resume([matched("quic", kbps, protocol="udp", destination_port=PORT)])
        await applied(enforcer)
        with udp_socket(bench.here, V4) as source, udp_socket(bench.there, V4) as sink:
            sink.bind((V4, PORT))
            source.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 1200)
            source.sendto(burst, (V4, PORT))
            await until(all_have_arrived, "the whole burst", 10)

    bench.run(story)


def test_only_granted_traffic_enters_the_mesh_with_a_mark(bench):
    async def story(enforcer):
        enforcer.resume([session(500), matched("quic", 500, protocol="udp", destination_port=PORT + 1)])
        with contextlib.closing(Traffic(bench.here, bench.there, V4, PORT)) as traffic:
            await comes_to_pass(traffic, 1)
        marks = [bench.mark_on_arrival(PORT + each, traffic_class(0)) for each in range(3)]
        assert marks == [MARKS[0], MARKS[1], 0]

    bench.run(story)


def test_a_rule_that_the_kernel_refuses_leaves_the_others_in_force(bench, caplog):
    async def story(enforcer):
        enforcer.thin(Thin("far", "odd", V4, 70_000, "next", 1, 500))
        enforcer.resume([session(500), session(1e30, port=PORT + 1)])
        await comes_to_pass(bench.traffic(), 1)
        assert "70000" in caplog.text

    bench.run(story)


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


def test_a_wild_cost_from_another_relay_leaves_the_queue_standing(bench, caplog):
    async def story(enforcer):
        enforcer.resume([borrowing("film", 4000, PORT, Borrowing.FIRST), session(500, port=PORT + 1)])
        await comes_to_pass(traffic := bench.traffic(port=PORT + 1), 1)
        enforcer.path_costs(PathCosts("film", (GroupCost(1, 1e-40, spare=1, shared=1),)))
        await until(
            lambda: re.search(r"ceil \d{5}Mbit", bench.here.run("tc class show dev mesh0 classid af:1000")), "the loan"
        )
        await comes_to_pass(traffic, 1)
        assert "disturbed" not in caplog.text

    bench.run(story)


def test_a_download_borrows_the_airtime_of_a_resting_film_and_gives_it_back(bench):
    """The film's path takes twice the airtime of the download's."""

    async def story(enforcer):
        enforcer.resume(
            [borrowing("film", 4000, PORT, Borrowing.FIRST), borrowing("file", 1000, PORT + 1, Borrowing.LAST)]
        )
        for name, mbps in ("film", 10), ("file", 20):
            enforcer.path_costs(PathCosts(name, (GroupCost(1, 1 / (1000 * mbps), spare=0, shared=1),)))
        await until(lambda: "htb" in bench.qdiscs(), "the rules")
        download = bench.download(port=PORT + 1)
        await download.settles_at(1000 + 2 * 4000)
        await asyncio.gather(bench.download().settles_at(4000), download.settles_at(1000))

    bench.run(story)


def test_thinning_one_stream_leaves_the_layers_of_another_to_the_same_port(bench):
    def crossing(name, layers):
        return Crossing("far", name, V4, PORT, "previous", "next", layers, LADDER[layers - 1][0])

    async def story(enforcer):
        traffic = bench.traffic()
        enforcer.cross([crossing("news", 4), crossing("camera", 3)], ())
        enforcer.thin(thin(0))
        await comes_to_pass(traffic, 3)
        enforcer.cross([crossing("news", 4)], ())
        await comes_to_pass(traffic, 0)

    bench.run(story)


@pytest.mark.parametrize("program", ["tc", "nft"])
def test_a_rule_that_could_not_be_made_is_reported_and_made_later(bench, monkeypatch, tmp_path, caplog, program):
    async def story(enforcer):
        enforcer.resume([session(1000)])
        await until(lambda: "not shaped" in caplog.text or "not enforced" in caplog.text, "the failure")
        await until(lambda: not enforcer.shapes, "it to say so")
        failing.unlink()
        await until(lambda: enforcer.shapes, "the repair")
        assert "rate 1060Kbit" in bench.here.run("tc class show dev mesh0 classid af:1000")
        await comes_to_pass(bench.traffic(), 2)

    def garbled(request):
        is_its_class = request.kind == faults.NEW_CLASS and faults.handle_of(0x1000) in request.body
        return request._replace(body=request.body[:20]) if is_its_class else request

    (failing := tmp_path / "failing").touch()
    if program == "nft":
        wrap(program, f'case "$script" in *af:1000*) test -e {failing} && exit 1;; esac', tmp_path, monkeypatch)
    else:
        faults.before_each_batch(monkeypatch, lambda requests: failing.exists() and list(map(garbled, requests)))
    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.2)
    bench.run(story)


@pytest.mark.parametrize("table", ["inet airfare", "inet airfare_demotion", "inet airfare_lease", "netdev af_mesh0"])
def test_rules_come_back_after_their_table_is_flushed(bench, monkeypatch, table):
    def rules():
        listed = bench.here.run("nft --terse list ruleset").partition(f"table {table} {{")[2].partition("\ntable")[0]
        return sorted(filter(None, map(str.strip, listed.splitlines())))

    async def story(enforcer):
        enforcer.cross([], ())
        await until(lambda: rules() and "chain passing" in bench.here.run("nft list ruleset"), "the rules")
        before = rules()
        bench.here.run(f"nft flush table {table}")
        await until(lambda: rules() == before, "the rules to come back")

    bench.here.run("tc qdisc add dev mesh0 root handle 1: tbf rate 50mbit burst 50000 limit 100000")
    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.2)
    bench.run(story)


@pytest.mark.parametrize(
    "command",
    [
        "tc class del dev mesh0 classid af:1000",
        "tc class del dev mesh0 classid af:6",
        "tc class change dev mesh0 classid af:1 htb rate 100kbit",
        "nft flush set inet airfare mesh",
        "nft flush set inet airfare layered",
        "nft flush set inet airfare_lease mesh",
    ],
)
def test_a_class_or_an_element_comes_back_after_it_is_deleted_or_changed(bench, monkeypatch, command):
    def state():
        listed = bench.here.run("tc class show dev mesh0")
        sets = "airfare mesh", "airfare layered", "airfare_lease mesh"
        rates = sorted(re.findall(r"htb (af:\w+) .*(rate \w+) .*(ceil \w+)", listed))
        return rates, [bench.here.run(f"nft list set inet {each}") for each in sets]

    async def story(enforcer):
        enforcer.resume([session(1000)])
        await applied(enforcer)
        before = state()
        bench.here.run(command)
        assert state() != before
        await asyncio.sleep(0.5)
        await until(lambda: state() == before, "it to come back")

    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.2)
    bench.run(story)


def test_a_thin_does_not_wait_for_a_change_of_classes(bench, monkeypatch, tmp_path):
    """A class needs the kernel's network lock, which any driver or program may hold."""

    async def story(enforcer):
        locked.touch()
        try:
            enforcer.pace("mesh0", 50_000)
            await until(waiting.exists, "the classes to wait")
            enforcer.thin(thin(1))
            await comes_to_pass(bench.traffic(), 1)
        finally:
            locked.unlink()

    def wait_for_the_lock(requests):
        while requests[0].kind in faults.TRAFFIC_CONTROL and locked.exists():
            waiting.touch()
            time.sleep(0.1)

    locked, waiting = tmp_path / "locked", tmp_path / "waiting"
    faults.before_each_batch(monkeypatch, wait_for_the_lock)
    bench.run(story)


def test_neither_a_thin_nor_a_lower_pace_waits_for_a_check_of_the_rules(bench, monkeypatch, tmp_path):
    """On a busy machine a check can take as long as a fade takes to fill the radio's buffer."""

    async def story(enforcer):
        locked.touch()
        try:
            await until(lambda: (tmp_path / "tc").exists() and (tmp_path / "nft").exists(), "the checks")
            enforcer.thin(thin(1))
            enforcer.pace("mesh0", 4000)
            await comes_to_pass(bench.traffic(), 1)
            await until(lambda: "rate 4" in bench.here.run("tc class show dev mesh0 classid af:1"), "the pace", 10)
        finally:
            locked.unlink()

    def hold_up(reading):
        while locked.exists():
            (tmp_path / reading).touch()
            time.sleep(0.1)

    locked, dump = tmp_path / "locked", Netlink.dump
    faults.before_each_batch(monkeypatch, lambda requests: requests[0].kind == faults.GET_CLASS and hold_up("tc"))
    monkeypatch.setattr(Netlink, "dump", lambda *arguments: hold_up("nft") or dump(*arguments))
    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.2)
    bench.run(story)


def test_a_thin_does_not_wait_for_a_thread_that_is_waiting_for_the_network_lock(bench):
    """The event loop of a router with one core has five threads, and each interface can hold up two or three."""

    async def story(enforcer):
        loop, released = asyncio.get_running_loop(), threading.Event()
        loop.set_default_executor(ThreadPoolExecutor(1))
        loop.run_in_executor(None, released.wait)
        try:
            enforcer.thin(thin(1))
            await comes_to_pass(bench.traffic(), 1)
        finally:
            released.set()

    bench.run(story)


def crash_with(bench, *sessions):
    async def crash():
        enforcer, applied = TcEnforcer(SETTINGS), asyncio.Event()
        await enforcer.open()
        enforcer.resume(sessions)
        enforcer.when_applied(applied.set)
        await applied.wait()

    with bench.here.entered():
        uvloop.run(crash())


def test_a_restarted_relay_changes_its_streams_classes_in_place_and_repeats_no_others(bench, monkeypatch):
    """Each command waits for the kernel's network lock, and a stream whose class is deleted is not shaped."""

    async def story(enforcer):
        sent.clear()
        enforcer.resume([session(1000)])
        enforcer.when_applied((applied := asyncio.Event()).set)
        await applied.wait()
        assert [each.kind for each in sent if each.kind in faults.TRAFFIC_CONTROL] == [
            faults.DELETE_QDISC,  # Its queue may hold another stream's packets.
            faults.NEW_CLASS,
            faults.NEW_QDISC,
        ]
        assert "rate 1060Kbit" in bench.here.run("tc class show dev mesh0 classid af:1000")

    crash_with(bench, session(500))
    faults.before_each_batch(monkeypatch, (sent := []).extend)
    bench.run(story)


def test_a_restarted_relay_with_hundreds_of_streams_deletes_no_class_while_they_resume(bench, monkeypatch):
    """The kernel walks through all of an interface's classes to delete or add one."""

    def films(kbps):
        return [matched(f"film {n}", kbps, protocol="tcp", destination_port=PORT + n) for n in range(300)]

    async def story(enforcer):
        sent.clear()
        enforcer.resume([])
        await applied(enforcer)
        for film in films(1000):
            enforcer.grant(film.stream, film.grant)
        await applied(enforcer)
        assert faults.DELETE_CLASS not in {each.kind for each in sent}
        listing = bench.here.run("tc class show dev mesh0")
        assert (listing.count("rate 1060Kbit"), listing.count("rate 530Kbit")) == (300, 0)

    crash_with(bench, *films(500))
    faults.before_each_batch(monkeypatch, (sent := []).extend)
    bench.run(story)


def test_a_restarted_relay_never_shapes_one_stream_to_the_grant_of_another(bench, monkeypatch, tmp_path):
    """It numbers their classes afresh, and `nft` is slow to replace the rules that have the old numbers."""

    async def story(enforcer):
        greedy = bench.traffic()
        playing = asyncio.create_task(greedy.play(LADDER, lambda: 4000, marked_as=0))
        began = time.time()
        enforcer.resume([session(4000, port=PORT + 1), session(500)])
        await applied(enforcer)
        playing.cancel()
        assert greedy.kbps(began, time.time()) < 1.5 * 500

    crash_with(bench, session(500), session(4000, port=PORT + 1))
    wrap("nft", 'case "$script" in *"airfare leaving"*|*af:1000*) sleep 1;; esac', tmp_path, monkeypatch)
    bench.run(story)


def test_a_stalled_stream_is_still_dropped_while_its_home_is_slow_to_catch_up(bench, monkeypatch):
    async def story(enforcer):
        enforcer.when_applied((applied := asyncio.Event()).set)
        await applied.wait()
        traffic = bench.traffic()
        for _ in range(30):
            assert not await traffic.layers_that_pass(4)

    crash_with(bench, session(0, State.STALLED))
    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.2)
    bench.run(story)


def test_a_stream_that_was_active_is_dropped_until_its_home_has_caught_up_and_others_are_thinned(bench, monkeypatch):
    async def story(enforcer):
        own, passing = bench.traffic(), bench.traffic(V6)
        for layers in 1, 3:
            enforcer.thin(thin(layers, V6))
            await comes_to_pass(passing, layers)
            assert not await own.layers_that_pass(4)
        enforcer.resume([])
        await comes_to_pass(own, 4)

    crash_with(bench, session(1000))
    bench.run(story)


def test_a_stream_that_is_started_while_its_home_catches_up_has_its_grant(bench):
    async def story(enforcer):
        grant(enforcer, 1000, port=PORT + 1)
        enforcer.thin(thin(1, V6))
        await comes_to_pass(bench.traffic(port=PORT + 1), 2)
        assert not await bench.traffic().layers_that_pass(4)

    crash_with(bench, session(1000), session(500, port=PORT + 1))
    bench.run(story)


def test_a_thin_names_no_interface_by_its_index(bench, monkeypatch, tmp_path):
    """To parse an index, `nft` lists the interfaces, and so waits for the kernel's network lock."""

    async def story(enforcer):
        enforcer.cross([], ())
        enforcer.thin(thin(1))
        await comes_to_pass(bench.traffic(), 1)
        assert not re.search(r"\b[io]if\b", scripts.read_text())

    wrap("nft", f'echo "$script" >> {(scripts := tmp_path / "scripts")}', tmp_path, monkeypatch)
    bench.run(story)


def test_a_slow_batch_of_many_commands_is_not_given_up(bench, monkeypatch, tmp_path):
    async def story(enforcer):
        assert enforcer.shapes

    def delay_the_first(requests):
        if requests[0].kind == faults.NEW_CLASS and delays:
            time.sleep(delays.pop())

    delays = [3.5]
    faults.before_each_batch(monkeypatch, delay_the_first)
    bench.run(story)


def test_one_grant_among_a_thousand_changes_one_class_and_one_element(bench, monkeypatch):
    async def story(enforcer):
        enforcer.resume([session(500, port=PORT + each) for each in range(1000)])
        await applied(enforcer)
        faults.before_each_batch(monkeypatch, (sent := []).extend)
        grant(enforcer, 1000, port=PORT + 7)
        await applied(enforcer)
        assert [each.kind for each in sent if each.kind in faults.TRAFFIC_CONTROL] == [faults.NEW_CLASS]
        changes = [each for each in sent if each.kind != 0x0A0D]  # A check may be reading elements meanwhile.
        assert [len(each.body) < 200 for each in changes if b"airfare\0" in each.body] == [True, True]

    bench.run(story)


def test_grants_thins_starts_stops_and_checks_run_no_program(bench, monkeypatch, caplog):
    async def story(enforcer):
        enforcer.resume([session(2000), matched("film", 500, protocol="tcp")])
        await applied(enforcer)
        with monkeypatch.context() as patch:
            patch.setattr("subprocess.run", lambda *arguments, **_: pytest.fail(f"it ran {arguments}"))
            for change in (0, State.STOPPED), (1000, State.ACTIVE, V4, PORT + 1), (500, State.ACTIVE, V4, PORT + 1):
                grant(enforcer, *change)
                await applied(enforcer)
            enforcer.resume([matched("other film", 500, "10.0.0.3", protocol="tcp")])
            enforcer.thin(thin(2, V6))
            enforcer.demote("mesh0", True)
            await asyncio.sleep(0.5)
            enforcer.demote("mesh0", False)
            await comes_to_pass(bench.traffic(port=PORT + 1), 1)
            await comes_to_pass(bench.traffic(V6), 2)
        assert enforcer.shapes and "disturbed" not in caplog.text

    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.1)
    bench.run(story)
