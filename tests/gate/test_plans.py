"""Listed households' ceilings and weights, in a real kernel, with real downloads."""

import asyncio
import contextlib
import re
import signal
import socket
import time

import pytest

from tests.gate.test_fail_open import FREED_S, UNSHAPED_KBPS, doctor, kbps_on_the_wire
from tests.gate.test_listing import HEAD, LIBREQOS, many
from tests.gate.test_shared_air import expect_no_loss_in_the_last_flood
from tests.gate.test_shares import download
from tests.radio.linux.plain.chains import chain, household, start_relays
from tests.radio.linux.roofs import PATIENCE_S, udp_socket, wait
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime

WITH_AND_WITHOUT = pytest.mark.parametrize("has_gate", [True, False], ids=["with a gate", "with only a relay"])
UDP_SEGMENT = 103
HOSTILE = '<b>"; flush ruleset; $(x) %s \\'


def list_households(rooftop, text):
    (rooftop.folder / "households.csv").write_text(text)
    if "[households]" not in rooftop.config.read_text():
        rooftop.configure('[households]\nfile = "households.csv"')
    if hasattr(rooftop, "relay"):
        rooftop.relay.send_signal(signal.SIGHUP)


def start_the_gate(rooftop):
    rooftop.start_gate()
    wait(lambda: "sharing among" in (rooftop.folder / "gate.log").read_text(), "the gate to start")


def village(roofs, text, has_gate, numbers=(7, 8)):
    """Returns a function for each household at b, which starts a download from the gateway a."""
    roofs.wire("a", "b", "mbps = 20")
    ends = [roofs.household("b", f"10.64.{n}.0/24") for n in numbers]
    roofs.route("ab", "10.64.0.0/16"), roofs.route("ba")
    list_households(roofs["a"], text)
    roofs["a"].configure("[gate]" * has_gate)
    roofs.start()
    if has_gate:
        start_the_gate(roofs["a"])
    return [lambda end=end: download(roofs, roofs["a"].namespace, *end) for end in ends]


async def rates(downloads):
    await asyncio.sleep(5)
    found = await asyncio.gather(*(each.kbps(6) for each in downloads))
    print(found)
    return found


@WITH_AND_WITHOUT
def test_one_ceiling_covers_all_of_a_households_prefixes_and_its_neighbour_gets_the_rest(roofs, has_gate):
    name = HOSTILE.replace('"', '""')
    text = many(3000) + f'"{name}",10.64.7.0/24 10.64.9.2,5,\nFarm,10.64.8.0/24,,\n'
    starters = village(roofs, text, has_gate, (7, 9, 8))

    async def story(_):
        first, second, farm = await rates([begin() for begin in starters])
        assert first + second == pytest.approx(5000, rel=0.07)
        assert first + second + farm >= 0.9 * UNSHAPED_KBPS
        assert "flush" not in roofs["a"].namespace.run("nft list ruleset")

    roofs.play("a", story)


@WITH_AND_WITHOUT
@pytest.mark.parametrize("weights", [(3, 1), (1, 0.5)], ids=str)
def test_households_share_a_full_link_by_their_weights(roofs, has_gate, weights):
    starters = village(roofs, HEAD + "School,10.64.7.0/24,,{}\nFarm,10.64.8.0/24,,{}\n".format(*weights), has_gate)

    async def story(_):
        school, farm = await rates([begin() for begin in starters])
        assert school / farm == pytest.approx(weights[0] / weights[1], rel=0.1)
        assert school + farm >= 0.9 * UNSHAPED_KBPS

    roofs.play("a", story)


@WITH_AND_WITHOUT
def test_weights_hold_at_a_later_hop_by_its_price_or_by_that_relays_own_file(roofs, has_gate):
    roofs.wire("a", "b"), roofs.wire("b", "c", "mbps = 20")
    ends = [roofs.household("c", f"10.64.{n}.0/24") for n in (7, 8)]
    roofs.route("abc", "10.64.0.0/16"), roofs.route("cba")
    list_households(roofs["a" if has_gate else "b"], HEAD + "School,10.64.7.0/24,,3\nFarm,10.64.8.0/24,,\n")
    roofs["a"].configure("[gate]" * has_gate)
    roofs.start()
    if has_gate:
        start_the_gate(roofs["a"])

    async def story(_):
        ports = (443,) if has_gate else (443, 444)  # A lone connection can idle while it repairs a loss.
        downloads = [download(roofs, roofs["a"].namespace, *each, port) for port in ports for each in ends]
        found = await rates(downloads)
        school, farm = sum(found[::2]), sum(found[1::2])
        assert school / farm == pytest.approx(3, rel=0.1)

    roofs.play("a", story)


@WITH_AND_WITHOUT
def test_a_reload_changes_a_ceiling_and_a_bad_file_changes_nothing_even_after_a_restart(roofs, has_gate):
    begin, _ = village(roofs, HEAD + "Mill,10.64.7.0/24,3,\n", has_gate)
    gateway = roofs["a"]

    async def holds_at(kbps):
        await asyncio.sleep(5)
        assert await kbps_on_the_wire(roofs["b"], "to-a", 4) * 1448 / 1514 == pytest.approx(kbps, rel=0.07)

    async def story(_):
        begin()
        await asyncio.sleep(3)
        await holds_at(3000)
        list_households(gateway, HEAD + "Mill,10.64.7.0/24,9,\n")
        await holds_at(9000)
        list_households(gateway, HEAD + "Mill,10.64.7.0/24,1,\nFarm,10.64.8/24,,\n")
        await until(lambda: "line 3: '10.64.8/24' is not an address" in roofs.get("a", "/v1/settings"), "the refusal")
        assert "it has refused a file, and uses the old one" in doctor(gateway)
        await holds_at(9000)
        roofs.crash("a")
        await asyncio.sleep(FREED_S)
        assert await kbps_on_the_wire(roofs["b"], "to-a", 1) > UNSHAPED_KBPS
        gateway.start_relay()
        await until(lambda: roofs.status("a").get("ready"), "the restart", PATIENCE_S)
        await holds_at(9000)
        list_households(gateway, HEAD)
        await holds_at(UNSHAPED_KBPS)
        assert roofs.status("a")["shapes"] and "refused" not in roofs.get("a", "/v1/settings")
        assert "disturbed" not in (gateway.folder / "relay.log").read_text()

    roofs.play("a", story)


def test_a_household_that_has_only_a_name_shares_equally_with_one_that_is_not_listed(roofs):
    starters = village(roofs, HEAD + "School,10.64.7.0/24 10.64.9.0/24,,\n", False, (7, 9, 8))

    async def story(_):
        first, second, farm = await rates([begin() for begin in starters])
        assert first + second == pytest.approx(farm, rel=0.15)

    roofs.play("a", story)


def test_weights_hold_behind_the_fence_of_a_plain_link_that_a_reload_has_added(roofs):
    chain(roofs, "Ab")
    ends = [household(roofs, "ab", n) for n in (7, 8)]
    start_relays(roofs, "Ab")
    roofs["a"].configure('[[radio.plain_links]]\nname = "dale"\nprefixes = ["10.64.0.0/16"]\nmbps = 20\nlearn = false')
    list_households(roofs["a"], HEAD + "School,10.64.7.0/24,,3\nFarm,10.64.8.0/24,,\n")

    async def story(_):
        school, farm = await rates([download(roofs, roofs["a"].namespace, *end) for end in ends])
        assert school / farm == pytest.approx(3, rel=0.1)
        assert school + farm == pytest.approx(UNSHAPED_KBPS, rel=0.1)

    roofs.play("a", story)


def test_a_flood_to_a_household_with_a_plan_on_a_radios_slower_link_costs_no_base_packet(roofs):
    list_households(roofs["c"], f"{HEAD}Farm,{roofs['d'].v4},100,\n")
    expect_no_loss_in_the_last_flood(roofs, "learn = false", "d 20\n200\n", (2, 2), (1.5, 5))


def test_a_gateway_holds_a_household_to_the_upload_ceiling_in_a_libreqos_file(roofs):
    roofs.wire("a", "b", "mbps = 20")
    host, _ = roofs.household("b", "10.64.7.0/24")
    roofs.route("ab", "10.64.0.0/16"), roofs.route("ba")
    list_households(roofs["a"], LIBREQOS + "1,Mill,1,Router,AP,,10.64.7.2,,1,1,15,4,,\n")
    roofs.start()
    roofs.play("a", lambda _: download(roofs, host, roofs["a"].namespace, roofs["a"].v4).settles_at(4000))


def test_3000_households_that_all_draw_at_once_each_get_their_ceiling(roofs):
    """To spare the processor, only 500 are then sent twice their ceiling, and the kernel cuts each send into nine."""
    roofs.wire("a", "b", "mbps = 5000")
    internet, _ = roofs.household("a", "198.51.100.0/24")
    roofs.route("ab", "10.65.0.0/16")
    roofs["b"].namespace.run("ip route add blackhole 10.65.0.0/16")
    addresses = [f"10.65.{n >> 8}.{n & 255}" for n in range(3000)]
    measured = addresses[5::6]
    list_households(roofs["a"], HEAD + "".join(f"House,{address},0.1,\n" for address in addresses))
    roofs.start()
    out = roofs.stack.enter_context(udp_socket(internet, addresses[0]))
    out.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1400)

    def flood(homes, seconds, size):
        for due_at in (began := time.monotonic(), *(began + n / 2 for n in range(1, 2 * seconds + 1))):
            time.sleep(max(due_at - time.monotonic(), 0))
            for address in homes:
                with contextlib.suppress(BlockingIOError):
                    out.sendto(bytes(9 * size), (address, 6000))

    def arrived_bytes():
        listing = roofs["b"].namespace.run("nft list set ip tally homes")
        return time.monotonic(), dict(re.findall(r"(10\.65\.\S+) counter packets \d+ bytes (\d+)", listing))

    def rates_kbps(seconds):
        """Of frames. A listing of the classes is slow, and skips some while the gate adds more."""
        began, before = arrived_bytes()
        flood(measured, seconds, 1400)
        ended, after = arrived_bytes()
        return sorted((int(after[n]) - int(before[n])) * 1442 / 1428 / 125 / (ended - began) for n in measured)

    tally = f"set homes {{ type ipv4_addr; counter; elements = {{ {', '.join(measured)} }}; }}"
    counting = "chain c { type filter hook prerouting priority 0; ip daddr @homes; }"
    roofs["b"].namespace.feed("nft -f -", ["table ip tally {", tally, counting, "}"])

    def classed():
        return set(re.findall(r"htb (\S+) .* ceil 104496bit", roofs["a"].namespace.run("tc class show dev afh_down")))

    began = time.monotonic()
    wait(lambda: flood(addresses, 3, 110) or len(classed()) == 3000, "their classes")
    print(f"all had classes within {time.monotonic() - began:.0f} s")
    flood(measured, 1, 1400)
    kbps = rates_kbps(6)
    print(kbps[0], kbps[-1])
    assert kbps[0] >= 85 and kbps[-1] <= 112
    assert asyncio.run(kbps_on_the_wire(roofs["b"], "to-a", 1)) <= len(measured) * 112


def test_a_reload_changes_a_links_figure_and_names_the_setting_that_needs_a_restart(roofs):
    begin, _ = village(roofs, HEAD, False)
    config = roofs["a"].config

    async def story(client):
        await (mill := begin()).settles_at(UNSHAPED_KBPS)
        config.write_text(config.read_text().replace("mbps = 20", "mbps = 8").replace('name = "a"', 'name = "z"'))
        assert "its files have changed since it read them" in doctor(roofs["a"])
        roofs["a"].relay.send_signal(signal.SIGHUP)
        await mill.settles_at(UNSHAPED_KBPS * 8 / 20)
        assert (await client.settings()).needs_restart == ("name",)
        assert "it needs a restart to change name" in doctor(roofs["a"])

    roofs.play("a", story)


def test_an_upload_ceiling_holds_toward_a_listed_household_that_has_no_ceiling(roofs):
    roofs.wire("a", "b", "mbps = 20")
    (mill, _), farm = roofs.household("b", "10.64.7.0/24"), roofs.household("a", "10.64.8.0/24")
    roofs.route("ab", "10.64.7.0/24"), roofs.route("ba", "10.64.8.0/24")
    list_households(roofs["a"], "name,prefixes,ceiling,weight,upload ceiling\nM,10.64.7.0/24,,,4\nF,10.64.8.0/24,,,\n")
    roofs.start()
    roofs.play("a", lambda _: download(roofs, mill, *farm).settles_at(4000))
