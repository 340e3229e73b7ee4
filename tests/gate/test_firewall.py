"""The operator's own firewall and queues, beside a relay's and a gate's rules in a real kernel."""

import re
from ipaddress import ip_network
from itertools import product

import pytest

from airfare.radio.linux import enforcer as enforcer_module
from airfare.radio.linux.shaping.classes import STREAMS, UNCLASSED, UNGRANTED, class_id
from tests.gate.test_gateway import is_gated
from tests.gate.test_listing import HEAD
from tests.gate.test_plans import list_households
from tests.radio.linux.plain.chains import chain, download, household, start_relays
from tests.radio.linux.roofs import wait
from tests.radio.linux.test_enforcer import PORT, V4, V6, applied, bench, comes_to_pass, grant, matched, session, thin
from tests.radio.linux.traffic import until

__all__ = ["bench"]
pytestmark = pytest.mark.realtime

FRAME_BYTES = 1242  # of `Traffic`
OWN_QUEUE = "tc qdisc add dev {} root handle 1: tbf rate 100mbit burst 64k latency 50ms"
BUSY_GATEWAY = """
[[radio.plain_links]]
name = "dale"
prefixes = ["10.64.0.0/16"]
mbps = 20
[[gate.households]]
prefix = "10.64.0.0/16"
length = 24
ipv6_prefix = "fd64::/48"
[[gate.households]]
prefix = "10.65.0.0/16"
length = 24
uploads_to = "10.0.0.9"
"""


@pytest.mark.parametrize("options", ["", "--stateless"])
def test_a_firewall_that_was_saved_at_a_busy_gateway_loads_without_airfare_and_cuts_nobody_off(roofs, options):
    chain(roofs, "Ab")
    gateway, ends = roofs["a"], [household(roofs, "ab", n) for n in (7, 8)]
    gateway.namespace.run(OWN_QUEUE.format("to-b"), "nft add table ip own")
    gateway.configure(BUSY_GATEWAY)
    list_households(gateway, HEAD + "School,10.64.7.0/24,10,\n")
    start_relays(roofs, "Ab")
    gateway.start_gate()
    wait(lambda: is_gated(gateway), "the gate")
    running = download(roofs, *ends[1])
    wait(lambda: roofs.status("a")["gate"]["report"]["managed"], "a household to be counted")
    saved = "flush ruleset", gateway.namespace.run(f"nft {options} list ruleset")
    assert "fwd to" in saved[1]
    for process in gateway.gate, gateway.relay:
        process.terminate(), process.wait()
    gateway.namespace.run("nft flush ruleset")
    gateway.namespace.feed("nft -f -", saved)
    assert "table ip own" in gateway.namespace.run("nft list tables")
    before = running.received
    wait(lambda: running.received > before + 10_000_000, "the download to go on")


@pytest.mark.parametrize(("to", "source"), [(V4, "10.0.0.1"), (V6, "fd00::1")])
def test_the_rules_for_every_kind_of_match_take_its_packets_and_load_from_a_saved_firewall(
    bench, namespace, to, source
):
    def prefixes(address):
        return [str(ip_network((address, length), strict=False)) for length in (0, 16, 24)] + [address]

    async def story(enforcer):
        enforcer.resume([])
        traffic = bench.traffic(to)
        for near, far, protocol in product(prefixes(source), prefixes(to), (None, "udp")):
            each = matched("s", 4000, to, source=near, destination=far, protocol=protocol)
            enforcer.grant(each.stream, each.grant)
            await applied(enforcer)
            namespace().feed("nft -f -", [bench.here.run("nft list ruleset")])
            [its_class] = re.findall(r"class htb (af:1\w{3})", bench.here.run("tc class show dev mesh0"))
            before = bench.sent_bytes(its_class)
            await send_ten(traffic)
            assert bench.sent_bytes(its_class) >= before + 10 * FRAME_BYTES

    bench.run(story)


@pytest.mark.parametrize("table", ["airfare_plain", "af_mesh0"])
def test_a_running_relay_removes_a_saved_rule_that_diverts_to_a_device_that_is_gone(bench, monkeypatch, table):
    async def story(enforcer):
        await applied(enforcer)
        hook = "type filter hook egress device mesh0 priority 0"
        bench.here.feed("nft -f -", [f"table netdev {table} {{ chain detour {{ {hook}; drop; }}; }}"])
        await until(lambda: table not in bench.here.run("nft list tables"), "it to go", 10)

    monkeypatch.setattr(enforcer_module, "CHECK_S", 600)
    bench.run(story)


def class_by_firewall(bench, hook, also=""):
    """The operator's queue has the class 1:10 for our household, and 1:99 for all else."""
    bench.here.run(
        "tc qdisc add dev mesh0 root handle 1: htb default 99",
        "tc class add dev mesh0 parent 1: classid 1:10 htb rate 15mbit quantum 1514",
        "tc class add dev mesh0 parent 1: classid 1:99 htb rate 1mbit",
    )
    rule = f"ip daddr {V4} meta priority set 1:10 {also}"
    bench.here.feed("nft -f -", [f"table ip own {{ chain plans {{ type filter hook {hook}; {rule}; }}; }}"])


async def send_ten(traffic):
    before = len(traffic.arrivals())
    for _ in range(10):
        traffic.send(0)
    await until(lambda: len(traffic.arrivals()) == before + 10, "the packets")


@pytest.mark.parametrize("hook", ["output priority mangle", "postrouting priority mangle"])
def test_a_packet_has_both_its_class_in_the_operators_queue_and_its_class_in_ours(bench, hook):
    async def story(enforcer):
        enforcer.resume([session(4000)])
        await applied(enforcer)
        await send_ten(bench.traffic())
        await send_ten(bench.traffic(port=PORT + 1))
        assert bench.sent_bytes("1:10") == 20 * FRAME_BYTES
        assert bench.sent_bytes(class_id(STREAMS.start), "af_mesh0") == 10 * FRAME_BYTES
        assert bench.sent_bytes(class_id(UNGRANTED), "af_mesh0") >= 10 * FRAME_BYTES

    class_by_firewall(bench, hook)
    bench.run(story)


@pytest.mark.parametrize(("hook", "also"), [("output priority 0", "meta mark set 7"), ("postrouting priority 0", "")])
def test_a_packet_that_the_firewall_also_marks_or_classes_late_keeps_its_class_and_stays_under_the_pace(
    bench, hook, also
):
    async def story(enforcer):
        await applied(enforcer)
        await send_ten(bench.traffic())
        assert bench.sent_bytes("1:10") == 10 * FRAME_BYTES <= bench.sent_bytes(class_id(UNCLASSED), "af_mesh0")

    class_by_firewall(bench, hook, also)
    bench.run(story)


@pytest.mark.parametrize("change", ["flush ruleset", "insert rule inet airfare leaving accept", "the saved file"])
def test_rules_that_another_program_removes_or_changes_come_back_without_waiting_for_a_check(
    bench, monkeypatch, change
):
    async def story(enforcer):
        enforcer.resume([session(4000)])
        await comes_to_pass(traffic := bench.traffic(), 4)
        saved = "flush ruleset", bench.here.run("nft list ruleset")
        enforcer.resume([session(1000)])
        await comes_to_pass(traffic, 2)
        bench.here.feed("nft -f -", saved if change == "the saved file" else [change])
        await comes_to_pass(traffic, 2)

    monkeypatch.setattr(enforcer_module, "CHECK_S", 600)
    bench.run(story)


def test_a_detour_that_is_set_down_is_built_again(bench, monkeypatch):
    async def story(enforcer):
        enforcer.resume([session(1000)])
        await comes_to_pass(traffic := bench.traffic(), 2)
        bench.here.run("ip link set af_mesh0 down")
        await comes_to_pass(traffic, 2)

    monkeypatch.setattr(enforcer_module, "CHECK_S", 0.2)
    bench.here.run(OWN_QUEUE.format("mesh0"))
    bench.run(story)


def test_a_leftover_table_whose_chains_have_other_priorities_is_replaced_at_once(bench):
    async def story(enforcer):
        grant(enforcer, 500)
        enforcer.thin(thin(None))
        await applied(enforcer)
        assert enforcer.shapes
        await comes_to_pass(bench.traffic(), 1)

    hooked = "chain leaving { type filter hook postrouting priority -150; }"
    old = "chain transit { accept; }; chain own_streams { accept; }"
    bench.here.feed("nft -f -", [f"table inet airfare {{ {old}; {hooked}; }}"])
    bench.run(story)
