"""One ceiling covers all of a listed household's packets, in a real kernel, at a relay that has no `gate` table."""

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


def flood(roofs, host, addresses, sinks):
    """Returns how many packets arrive in these namespaces, and in how many seconds."""
    roofs.start()
    wait(lambda: roofs.status("a")["gate"]["report"] and roofs.status("a")["gate"]["running"], "the plans")
    counting = "type filter hook prerouting priority 0; udp dport 9 counter"
    with udp_socket(host, addresses[0]) as out:
        out.setblocking(True)

        def has_classes():
            for to in addresses:
                out.sendto(bytes(200), (to, 10))
            return roofs.status("a")["gate"]["report"]["links"]

        wait(has_classes, "the household's classes")
        time.sleep(1)
        for each in sinks:
            each.feed("nft -f -", [f"table ip own {{ chain c {{ {counting}; }}; }}"])
        began = time.monotonic()
        for count, to in enumerate(addresses * SENT):
            out.sendto(bytes(PACKET_BYTES - 28), (to, 9))
            time.sleep(0.02 * (count % 20 == 0))
    time.sleep(1)
    counts = [int(each.run("nft list table ip own").split("counter packets ")[1].split()[0]) for each in sinks]
    return sum(counts), time.monotonic() - began


def is_held_to(kbps, passed, seconds):
    return 0.3 < passed * PACKET_BYTES / (kbps * 125 * seconds) < 1.07 + 3 * PACKET_BYTES / (kbps * 125 * seconds)


@pytest.mark.parametrize(("to", "is_held"), [("10.64.7.2", True), ("10.64.8.2", False)])
def test_a_flood_to_a_lan_that_is_named_as_an_interface_passes_only_up_to_its_households_ceiling(roofs, to, is_held):
    roofs.wire("a", "b")
    host, _ = roofs.household("a", to[:-1] + "0/24")
    roofs["a"].add(f"lan{to.split('.')[2]}", "mbps = 1000")
    list_households(roofs["a"], FILE)
    passed, seconds = flood(roofs, roofs.household("a", "198.51.100.0/24")[0], [to], [host])
    assert is_held_to(100, passed, seconds) if is_held else passed > 0.9 * SENT


def test_one_ceiling_covers_two_prefixes_that_leave_by_two_interfaces(roofs):
    for name, subnet in ("b", "10.64.7.0/24"), ("c", "10.64.8.0/24"):
        roofs.wire("a", name), roofs.route("a" + name, subnet)
    list_households(roofs["a"], HEAD + "Mill,10.64.7.0/24 10.64.8.0/24,5,\n")
    internet, _ = roofs.household("a", "198.51.100.0/24")
    sinks = [roofs[name].namespace for name in "bc"]
    assert is_held_to(5000, *flood(roofs, internet, ["10.64.7.2", "10.64.8.2"], sinks))


@pytest.mark.parametrize(
    ("hook", "rule"),
    [
        ("forward", "meta mark set 7"),
        ("forward", "meta priority set 100:10"),
        ("postrouting", "meta priority set 1:10"),
        ("forward", "meta priority set 1:10 meta mark set 7"),
    ],
)
def test_two_prefixes_share_one_ceiling_whatever_mark_and_class_the_firewall_gives(roofs, hook, rule):
    roofs.wire("a", "b"), roofs.route("ab", "10.64.7.0/24"), roofs.route("ab", "10.65.0.1")
    list_households(roofs["a"], FILE)
    own = f"table ip plans {{ chain c {{ type filter hook {hook} priority 0; udp dport 9 {rule} ; }}; }}"
    roofs["a"].namespace.feed("nft -f -", [own])
    internet, _ = roofs.household("a", "198.51.100.0/24")
    assert is_held_to(100, *flood(roofs, internet, ["10.64.7.2", "10.65.0.1"], [roofs["b"].namespace]))
