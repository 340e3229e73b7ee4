"""Each household has one share of a full link, however many there are, and whatever addresses and servers it uses."""

import asyncio
import contextlib
import re

import pytest

from tests.gate.test_fail_open import UNSHAPED_KBPS, report
from tests.gate.test_gateway import is_gated
from tests.radio.linux.roofs import PATIENCE_S, udp_socket, wait
from tests.radio.linux.traffic import Download, until

pytestmark = pytest.mark.realtime

DUAL_STACK = '[[gate.households]]\nprefix = "10.64.0.0/10"\nlength = 24\nipv6_prefix = "fd64::/42"'


def download(roofs, source, sink, address, port=443):
    return roofs.stack.enter_context(contextlib.closing(Download(source, sink, address, port, b"cubic")))


def classes_of(rooftop, interface):
    return len(re.findall("^class htb", rooftop.namespace.run(f"tc class show dev {interface}"), re.MULTILINE))


def test_a_relay_starts_with_few_queues_and_comes_to_give_each_of_200_households_an_equal_share(roofs):
    """Every other household is sent twice as much, so two that shared a queue would not get the same as the rest."""
    roofs.wire("a", "b", "mbps = 20")
    internet, _ = roofs.household("a", "198.51.100.0/24")
    roofs.route("ab", "10.65.0.0/24")
    roofs["b"].namespace.run("ip route add local 10.65.0.0/24 dev lo")
    roofs.start()
    assert classes_of(roofs["a"], "to-b") < 70
    out = roofs.stack.enter_context(udp_socket(internet, "10.65.0.1"))
    sinks = {f"10.65.0.{n}": roofs.stack.enter_context(udp_socket(roofs["b"].namespace, "")) for n in range(1, 201)}
    for address, sink in sinks.items():
        sink.bind((address, 6000))

    async def received(seconds, size):
        counts = dict.fromkeys(sinks, 0)
        for _ in range(seconds * 20):
            for address in [*sinks, *list(sinks)[::2]]:
                out.sendto(bytes(size), (address, 6000))
            await asyncio.sleep(0.05)
            for address, sink in sinks.items():
                with contextlib.suppress(BlockingIOError):
                    while True:
                        counts[address] += len(sink.recv(1400))
        return sorted(counts.values())

    asyncio.run(received(17, size=100))  # Lanes are added meanwhile, and no queue forms.
    shares = asyncio.run(received(20, size=1400))
    print(f"the shares were {shares[:5]} to {shares[-1]} bytes")
    assert shares[4] >= 0.8 * shares[-1]  # Two pairs may share a lane by chance.


def test_a_household_that_draws_from_eight_servers_has_one_share_at_a_relay_beyond_the_gateway(roofs):
    roofs.wire("a", "b"), roofs.wire("b", "c", "mbps = 20")
    servers = [roofs.household("a", f"198.51.{100 + n}.0/24")[0] for n in range(8)]
    greedy, modest = (roofs.household("c", f"10.64.{n}.0/24") for n in (7, 8))
    roofs.route("abc", "10.64.0.0/16"), roofs.route("cba", "default")
    roofs.start()

    async def story(_):
        downloads = [download(roofs, servers[0], *modest), *(download(roofs, each, *greedy) for each in servers)]
        await asyncio.sleep(3)
        one, *eight = await asyncio.gather(*(each.kbps(6) for each in downloads))
        assert min(one, sum(eight)) >= 0.9 * UNSHAPED_KBPS / 2

    roofs.play("a", story)


def test_a_households_ipv4_and_ipv6_have_one_share_between_them(roofs):
    roofs.wire("a", "b", "mbps = 20")
    a, b = roofs["a"], roofs["b"]
    (both, address), other = (roofs.household("b", f"10.64.{n}.0/24") for n in (7, 8))
    roofs.route("ab", "10.64.0.0/16"), roofs.route("ba")
    b.namespace.set("ipv6/conf/all/forwarding", 1)
    b.namespace.run("ip address add fe80::b/64 dev to-a", "ip address add fd64:0:0:700::1/64 dev lan7")
    a.namespace.run("ip address add fe80::a/64 dev to-b", "ip route add fd64::/42 via fe80::b dev to-b")
    b.namespace.run(f"ip route add {a.v6} via fe80::a dev to-a")
    both.run("ip address add fd64:0:0:700::2/64 dev eth0", "ip route add default via fd64:0:0:700::1")
    a.configure(f"[gate]\nheavy_kbps = 130\n{DUAL_STACK}")
    roofs.start()
    a.start_gate()
    wait(lambda: is_gated(a), "the gate")

    async def story(client):
        ends = other, (both, address), (both, "fd64:0:0:700::2")
        downloads = [download(roofs, a.namespace, *each) for each in ends]
        await until(lambda: report(roofs)["managed"] == 2, "their classes", PATIENCE_S)
        await asyncio.sleep(10)
        one, ipv4, ipv6 = await asyncio.gather(*(each.kbps(6) for each in downloads))
        assert ipv4 + ipv6 == pytest.approx(one, rel=0.15) and min(ipv4, ipv6) > 0
        assert one + ipv4 + ipv6 >= 0.9 * UNSHAPED_KBPS
        assert not await client.sessions()

    roofs.play("a", story)


def test_a_download_goes_on_when_a_fast_link_fades_with_offloaded_packets_in_its_queue(roofs):
    (figure := roofs.folder / "mbps").write_text("300\n")
    roofs.wire("a", "b", f'capacity_file = "{figure}"')
    household = roofs.household("b", "10.64.7.0/24")
    roofs.route("ab", "10.64.0.0/16"), roofs.route("ba")
    roofs.start()

    async def story(_):
        running = download(roofs, roofs["a"].namespace, *household)
        await asyncio.sleep(3)
        figure.write_text("20\n")
        await running.settles_at(UNSHAPED_KBPS)

    roofs.play("a", story)
