"""One bucket covers all of a listed household's packets, in a real kernel."""

import time

import pytest

from tests.gate.test_plans import list_households
from tests.radio.linux.roofs import udp_socket, wait

pytestmark = pytest.mark.realtime

FILE = "name,prefixes,ceiling,weight,upload ceiling\nRoof,10.64.7.0/24,0.1,,0.1\nFarm,10.64.8.0/24,1000,,\n"
SENT = 2000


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
    hosts, gateway = {name: roofs.household("a", subnet)[0] for name, subnet in subnets.items()}, roofs["a"].namespace
    list_households(roofs["a"], FILE)
    roofs.start()
    wait(lambda: "buckets" in gateway.run("nft list ruleset"), "the rules")
    counting = "type filter hook postrouting priority 500; udp dport 9 meta mark 0 counter"
    gateway.feed("nft -f -", [f"table ip own {{ chain c {{ {counting}; }}; }}"])
    began = time.monotonic()
    with udp_socket(hosts[source], to) as out:
        out.setblocking(True)
        for _ in range(SENT):
            out.sendto(bytes(1372), (to, 9))
    passed = int(gateway.run("nft list table ip own").split("counter packets ")[1].split()[0])
    most = 400 + 10 * (time.monotonic() - began)
    assert 300 < passed < most if is_held else passed > 0.9 * SENT
    roofs.namespace().feed("nft -f -", [gateway.run("nft list ruleset")])
