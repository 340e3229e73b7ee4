"""Which streams one relay takes for lost, by the kernel's counters and the previous relay's reports."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace

import pytest

from airfare.model.marks import ADAPTIVE_MARK, MARKS
from airfare.model.stream import DeadEnd, Packets
from airfare.protocol.ports import RouteQuery
from airfare.radio.linux.arrival import counters, spots, watch
from airfare.radio.linux.kernel import Kernel
from airfare.radio.linux.shaping.unshaped import Unshaped
from airfare_lab.packets.rooftop import attach
from tests.radio.linux.roofs import PORT, udp_socket, wall
from tests.radio.linux.test_enforcer import V4, V6, applied, bench, matched, session

__all__ = ["bench"]
pytestmark = pytest.mark.realtime


@pytest.fixture
def lost_after(bench, monkeypatch):
    """Calls `send` between the readings of four seconds, on a clock of its own, beside a running enforcer."""

    def run(queries, send, sessions=(), reported=0):
        clock, found = SimpleNamespace(now=0.0), []
        monkeypatch.setattr(watch, "time", SimpleNamespace(monotonic=lambda: clock.now))
        routing = SimpleNamespace(queries=set(queries), hop_of=lambda _: None, note_news=lambda: None)
        routing.links_to = lambda _: []
        routing.unconfirmed, routing.version, routing.can_count = set(), 0, True
        routing.unshaped = Unshaped()
        reports = {(each.previous_hop, spots.Key.of(each).digest()): reported for each in queries}

        async def story(enforcer):
            enforcer.resume(sessions)
            await applied(enforcer)
            with contextlib.closing(Kernel()) as kernel:
                watching = watch.Watch(routing, kernel, SimpleNamespace(take=lambda: reports), may_count=True)
                watching.mesh = ["mesh0"]
                for _ in range(8):
                    await watching.take_turn()
                    clock.now += 0.5
                    for _ in range(10):
                        send()
                    await asyncio.sleep(0.01)
                    found.append([watching.is_lost(each, DeadEnd.LOOKING) for each in queries])

        bench.run(story)
        run.unconfirmed = [each in routing.unconfirmed for each in queries]
        assert found[-1] == [any(ever) for ever in zip(*found, strict=True)]
        return found[-1]

    return run


def at_home(*sessions):
    return [RouteQuery(each.stream.to, None, each.stream.packets) for each in sessions]


def send_to(out, *addresses):
    for each in addresses:
        with contextlib.suppress(PermissionError):
            out.sendto(bytes(1200), each)


@pytest.mark.parametrize("to", [V4, V6])
@pytest.mark.parametrize(
    ("hook", "rule", "kind", "is_dropped"),
    [
        ("output priority 0", "udp dport 5000 drop", "filter", True),
        ("output priority 0", "udp dport 5001 drop", "filter", False),
        ("output priority 0", "udp dport 5000 numgen inc mod 5 != 4 drop", "filter", False),
        ("output priority -100", "udp dport 5000 dnat to :5002", "nat", False),
        ("output priority raw", "udp dport 5000 drop", "filter", True),
        ("output priority raw", "udp dport 5000 numgen inc mod 5 != 4 drop", "filter", False),
        ("output priority raw", "udp dport 5000 udp dport set 5002", "filter", False),
        ("output priority raw", "udp dport 5000 udp sport set 80", "filter", False),
        ("output priority raw", "udp dport 5000 udp sport set 80 udp dport set 5002", "filter", False),
    ],
    ids=["all", "another's", "most", "translated", "all early", "most early", "rewritten", "source rewritten", "both"],
)
def test_a_stream_counts_as_dropped_only_if_none_of_its_own_packets_passes(
    bench, lost_after, to, hook, rule, kind, is_dropped
):
    wall(bench.here, hook, rule, kind)
    ours, traffics = session(4000, to=to), [bench.traffic(to), bench.traffic(to, 5001)]
    assert lost_after(at_home(ours), lambda: [each.send(0) for each in traffics], [ours]) == [is_dropped]


def test_an_early_drop_of_one_viewers_packets_is_noticed_although_their_socket_serves_another(bench, lost_after):
    wall(bench.here, "output priority raw", "udp dport 5000 drop")
    sessions = [session(4000, port=port) for port in (5000, 5001)]
    with udp_socket(bench.here, V4) as out:
        out.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, MARKS[0] << 2)
        assert lost_after(at_home(*sessions), lambda: send_to(out, (V4, 5000), (V4, 5001)), sessions) == [True, False]


def test_a_senders_small_tcp_packets_do_not_hide_the_drop_of_its_stream(bench, lost_after):
    wall(bench.here, "output priority 0", f"udp dport {PORT} drop")
    sessions = [session(4000, port=PORT), matched("film", 4000, protocol="tcp", destination_port=443)]

    def send():
        with socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as tcp:
            tcp.connect_ex((V4, 443))
        send_to(out, (V4, PORT))

    with udp_socket(bench.here, V4) as out:
        assert lost_after(at_home(*sessions), send, sessions) == [True, False]


def test_nat_that_changes_a_streams_source_port_is_no_drop(bench, lost_after):
    wall(bench.here, "postrouting priority srcnat", "udp sport 8000 masquerade to :80", "nat")
    ours = matched("quic", 4000, protocol="udp", source_port=8000)
    with udp_socket(bench.here, V4) as out:
        out.bind(("", 8000))
        out.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, ADAPTIVE_MARK << 2)
        assert lost_after(at_home(ours), lambda: send_to(out, (V4, 9)), [ours]) == [False]


@pytest.mark.parametrize("hook", ["output priority 0", "postrouting priority 500"])
def test_a_home_notices_that_its_firewall_drops_a_stream_with_a_match(bench, lost_after, hook):
    wall(bench.here, hook, f"udp dport {PORT} drop")
    ours = matched("film", 4000, protocol="udp", destination_port=PORT)
    with udp_socket(bench.here, V4) as out:
        assert lost_after(at_home(ours), lambda: send_to(out, (V4, PORT)), [ours]) == [True]


@pytest.mark.parametrize(
    ("sender", "is_lost"),
    [("camera", True), ("neighbour", False), ("forger", False)],
    ids=["its sender", "another address", "its address from another LAN"],
)
def test_only_its_senders_own_dropped_packets_stall_a_stream(bench, namespace, lost_after, sender, is_lost):
    bench.here.set("ipv4/ip_forward", 1)
    wall(bench.here, "prerouting priority raw", f"udp dport {PORT} drop")
    lan, other = namespace(), namespace()
    camera = attach(bench.here, lan, "lan1", "10.64.1.0/24")
    attach(bench.here, other, "lan2", "10.64.2.0/24")
    lan.run("ip address add 10.64.1.3/24 dev eth0"), other.run(f"ip address add {camera}/32 dev eth0")
    with udp_socket(other if sender == "forger" else lan, V4) as out:
        out.bind(("10.64.1.3" if sender == "neighbour" else camera, 0))
        query = RouteQuery(V4, None, Packets("udp", None, PORT, None, camera))
        assert lost_after([query], lambda: send_to(out, (V4, PORT))) == [is_lost]


PASSING = RouteQuery("10.0.0.1", "previous", Packets("udp", None, PORT))


@pytest.mark.parametrize(
    ("arrives", "rule", "is_lost"),
    [(False, "accept", True), (True, "accept", False), (True, "udp dport 5004 redirect to :5005", False)],
    ids=["none comes", "they come with no mark", "they are forwarded to another port"],
)
def test_a_stream_is_lost_if_none_of_the_reported_packets_leaves(bench, lost_after, arrives, rule, is_lost):
    wall(bench.here, "prerouting priority dstnat", rule, "nat")
    with udp_socket(bench.there, V4) as out:
        assert lost_after([PASSING], lambda: arrives and send_to(out, ("10.0.0.1", PORT)), reported=10) == [is_lost]


def test_reports_stall_nothing_while_the_counters_are_being_flushed(bench, lost_after):
    with udp_socket(bench.there, V4) as out:
        turns = iter(range(1000))

        def send():
            if next(turns) % 10 == 0:
                bench.here.run(f"nft flush table {counters.TABLE}")
            send_to(out, ("10.0.0.1", PORT))

        assert lost_after([PASSING], send, reported=10) == [False]


def test_reports_stall_nothing_where_a_flowtable_takes_packets_past_the_counters(lost_after, monkeypatch):
    monkeypatch.setattr(counters, "offloaded_devices", lambda _: {"mesh0"})
    assert lost_after([PASSING], lambda: None, reported=10) == [False]
    assert lost_after.unconfirmed == [False]


@pytest.mark.parametrize("verdict", ["drop", "accept"])
def test_a_firewalls_drop_is_noticed_beside_a_flowtable(bench, lost_after, monkeypatch, verdict):
    monkeypatch.setattr(counters, "offloaded_devices", lambda _: {"mesh0"})
    wall(bench.here, "input priority 0", f"udp dport {PORT} {verdict}")
    with udp_socket(bench.there, V4) as out:
        assert lost_after([PASSING], lambda: send_to(out, ("10.0.0.1", PORT)), reported=10) == [False]
    assert lost_after.unconfirmed == [verdict == "drop"]


VAGUE_STARTS = {
    "nothing": (V4, None),
    "only a protocol": (V4, Packets("udp")),
    "only its sender": (V4, Packets(source="10.64.1.2/32")),
    "no sender": (V4, Packets("udp", None, PORT)),
    "a prefix of senders": (V4, Packets("udp", None, PORT, None, "10.64.1.0/24")),
    "a prefix of viewers": (V4, Packets("udp", None, PORT, "10.0.0.0/28")),
    "a prefix and no port": (V4, Packets(destination="10.0.0.0/28")),
    "a prefix of IPv6": (V6, Packets("udp", None, PORT, "fd00::/64")),
    "another of its sender's addresses": (V6, Packets("udp", None, PORT, None, "fd01::99")),
    "its sender's IPv4 address": (V6, Packets("udp", None, PORT, None, "10.64.1.2")),
}


@pytest.fixture
def lan(bench, namespace):
    bench.here.set("ipv4/ip_forward", 1), bench.here.set("ipv6/conf/all/forwarding", 1)
    attach(bench.here, host := namespace(), "lan1", "10.64.1.0/24")
    bench.here.run("ip address add fd01::1/64 dev lan1 nodad")
    host.run("ip address add fd01::2/64 dev eth0 nodad", "ip -6 route replace default via fd01::1")
    return host


@pytest.mark.parametrize("rule", ["drop", "numgen inc mod 5 != 4 drop"], ids=["all", "most"])
@pytest.mark.parametrize(("to", "packets"), VAGUE_STARTS.values(), ids=VAGUE_STARTS)
def test_a_stream_whose_packets_may_be_a_strangers_is_unconfirmed_and_keeps_its_rate_if_none_passes(
    bench, lan, lost_after, to, packets, rule
):
    wall(bench.here, "forward priority 0", f"udp dport {PORT} {rule}")
    with udp_socket(lan, to) as out:
        assert lost_after([RouteQuery(to, None, packets)], lambda: send_to(out, (to, PORT))) == [False]
    assert lost_after.unconfirmed == [rule == "drop"]


@pytest.mark.parametrize(
    ("packets", "size", "every", "is_unconfirmed"),
    [
        (None, 60, 1, True),
        (None, 1200, 5, True),
        (None, 60, 5, False),
        (Packets("udp", None, PORT), 60, 5, False),
        (Packets("tcp"), 1200, 1, False),
        (Packets(source="10.64.2.0/24"), 1200, 1, False),
    ],
    ids=["a call", "slow video", "a scan", "a scan of its port", "another protocol", "another sender"],
)
def test_only_dropped_packets_that_may_be_its_own_make_a_stream_unconfirmed(
    bench, lan, lost_after, packets, size, every, is_unconfirmed
):
    wall(bench.here, "forward priority 0", "drop")
    query, turns = RouteQuery(V4, None, packets), iter(range(1000))
    with udp_socket(lan, V4) as out:
        assert lost_after([query], lambda: next(turns) % every or out.sendto(bytes(size), (V4, PORT))) == [False]
    assert lost_after.unconfirmed == [is_unconfirmed]
