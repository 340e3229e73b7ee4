"""One bucket covers all of a listed household's packets, in a real kernel."""

import time

import pytest

from tests.gate.test_listing import HEAD
from tests.gate.test_plans import list_households
from tests.radio.linux.roofs import udp_socket, wait

pytestmark = pytest.mark.realtime

FILE = """name,prefixes,ceiling,weight,upload ceiling
Roof,10.64.7.0/24 fd64:0:0:700::/56 10.65.0.1 fd65::1,0.1,,0.1
Farm,10.64.8.0/24,1000,,
"""
SENT, PACKET_BYTES = 2000, 1400
MARKING = "table ip marks { chain c { type filter hook forward priority 0; meta mark set 7; }; }"


def flood(roofs, host, *addresses, rounds=1):
    """Returns how many packets pass the gateway's rules, and in how many seconds."""
    roofs.start()
    gateway = roofs["a"].namespace
    wait(lambda: "listed4" in gateway.run("nft list ruleset"), "the rules")
    counting = "type filter hook postrouting priority 500; udp dport 9 meta mark 0-7 counter"
    gateway.feed("nft -f -", [f"table ip own {{ chain c {{ {counting}; }}; }}"])
    began = time.monotonic()
    with udp_socket(host, addresses[0]) as out:
        out.setblocking(True)
        for _ in range(rounds):
            for to in addresses * SENT:
                out.sendto(bytes(PACKET_BYTES - 28), (to, 9))
            seconds = time.monotonic() - began
            time.sleep(0.4)
    return int(gateway.run("nft list table ip own").split("counter packets ")[1].split()[0]), seconds


def most_packets(kbps, seconds):
    """A full bucket has the burst after a rest, and 1.5 s of the ceiling."""
    return (500_000 + 1.07 * kbps * 125 * (seconds + 1.5)) / PACKET_BYTES


@pytest.mark.parametrize(
    ("source", "to", "is_held"),
    [
        pytest.param("internet", "10.64.7.2", True, id="on the gateway's own LAN"),
        pytest.param("roof", "10.64.8.2", True, id="an upload to a household with a ceiling"),
        pytest.param("next door", "10.64.7.2", False, id="between two LANs"),
        pytest.param("internet", "10.64.8.2", False, id="under its ceiling"),
    ],
)
def test_a_flood_passes_the_rules_only_up_to_its_households_ceiling(roofs, source, to, is_held):
    roofs.wire("a", "b"), roofs.route("ab", "10.64.8.0/24")
    subnets = {"internet": "198.51.100.0/24", "roof": "10.64.7.0/24", "next door": "10.64.9.0/24"}
    hosts = {name: roofs.household("a", subnet)[0] for name, subnet in subnets.items()}
    list_households(roofs["a"], FILE)
    passed, seconds = flood(roofs, hosts[source], to)
    assert 300 < passed < most_packets(100, seconds) if is_held else passed > 0.9 * SENT
    roofs.namespace().feed("nft -f -", [roofs["a"].namespace.run("nft list ruleset")])


def test_one_ceiling_covers_two_prefixes_that_leave_by_two_interfaces(roofs):
    for name, subnet in ("b", "10.64.7.0/24"), ("c", "10.64.8.0/24"):
        roofs.wire("a", name), roofs.route("a" + name, subnet)
    list_households(roofs["a"], HEAD + "Mill,10.64.7.0/24 10.64.8.0/24,5,\n")
    internet, _ = roofs.household("a", "198.51.100.0/24")
    passed, seconds = flood(roofs, internet, "10.64.7.2", "10.64.8.2", rounds=16)
    assert 1000 < passed < most_packets(5000, seconds)


@pytest.mark.parametrize(
    ("hook", "rule"),
    [
        ("forward", "meta priority set 100:10"),
        ("postrouting", "meta priority set 1:10"),
        ("forward", "meta priority set 1:10 meta mark set 7"),
    ],
)
def test_a_class_that_the_firewall_chooses_lifts_no_ceiling(roofs, hook, rule):
    roofs.wire("a", "b"), roofs.route("ab", "10.64.7.0/24")
    list_households(roofs["a"], FILE)
    own = f"table ip plans {{ chain c {{ type filter hook {hook} priority 0; udp dport 9 {rule} ; }}; }}"
    roofs["a"].namespace.feed("nft -f -", [own])
    passed, seconds = flood(roofs, roofs.household("a", "198.51.100.0/24")[0], "10.64.7.2")
    assert 300 < passed < most_packets(100, seconds)
    roofs.namespace().feed("nft -f -", [roofs["a"].namespace.run("nft list ruleset")])


def marked_packets_that_reach_the_lan(roofs, subnet):
    roofs.wire("a", "b"), roofs.household("a", "10.64.7.0/24")
    list_households(roofs["a"], FILE + "Shop,203.0.113.0/24,1000,,\n")
    roofs["a"].namespace.feed("nft -f -", [MARKING])
    passed, _ = flood(roofs, roofs.household("a", subnet)[0], "10.64.7.2")
    roofs.namespace().feed("nft -f -", [roofs["a"].namespace.run("nft list ruleset")])
    return passed


def test_a_firewall_mark_lifts_no_ceiling_on_the_gateways_own_lan(roofs):
    assert 300 < marked_packets_that_reach_the_lan(roofs, "198.51.100.0/24") < SENT / 2


@pytest.mark.parametrize("subnet", ["10.64.9.0/24", "203.0.113.0/24"])
def test_a_firewall_mark_puts_no_ceiling_between_two_lans(roofs, subnet):
    assert marked_packets_that_reach_the_lan(roofs, subnet) > 0.9 * SENT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a household's bucket is named by the mark")
def test_marked_packets_to_two_prefixes_share_one_ceiling(roofs):
    roofs.wire("a", "b"), roofs.route("ab", "10.64.7.0/24"), roofs.route("ab", "10.65.0.1")
    list_households(roofs["a"], FILE)
    roofs["a"].namespace.feed("nft -f -", [MARKING])
    passed, _ = flood(roofs, roofs.household("a", "198.51.100.0/24")[0], "10.64.7.2", "10.65.0.1")
    assert passed < most_packets(100, 15)
