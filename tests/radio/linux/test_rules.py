"""Real relays: the kernel's rules match the grants, from the first one on and after a crash."""

import asyncio
import shutil
import signal
import time

import pytest

from airfare.model.stream import Result
from airfare.radio.discovery import HEARING_S
from tests.radio.linux.netlink_faults import before_classes_change
from tests.radio.linux.roofs import (
    FIRST_LANES,
    LADDER,
    at_the_top,
    received_kbps,
    receives_the_top,
    start,
    stream,
    wait,
    wrap,
)
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime


def test_the_first_grants_of_a_relay_that_has_just_started_are_enforced_at_once(roofs, tmp_path, monkeypatch):
    """Here the kernel takes 3 s over the classes that every interface has, as it does on a busy machine."""
    before_classes_change("time.sleep(3)", tmp_path, monkeypatch, number=FIRST_LANES[-1])
    roofs.wire("a", "b")
    roofs.route("ab")
    for rooftop in roofs.values():
        rooftop.start_relay()

    async def story(client):
        await start(client, stream("deaf", roofs["b"].v4, LADDER[:2]))
        assert f"af:{FIRST_LANES[-1]:x}" in roofs["a"].namespace.run("tc class show dev to-b")
        return await received_kbps(roofs.traffic(roofs["a"].namespace, roofs["b"].namespace, roofs["b"].v4))

    assert roofs.play("a", story) < 1200


def test_a_stream_that_only_passes_through_is_not_held_to_the_grant_of_another_to_the_same_port(roofs):
    """Two cameras, at a and at b, send to one recorder's port at c. The one at b is capped to its base layer."""
    roofs.wire("a", "b"), roofs.wire("b", "c")
    roofs.route("abc")
    roofs.start()
    recorder = roofs["c"].v4

    async def near(client):
        await start(client, stream("near", recorder))
        assert (await client.cap("near", 500)).result is Result.OK
        await until(lambda: "rate 530Kbit" in roofs["b"].namespace.run("tc class show dev to-c"), "its class")

    async def far(client):
        async with at_the_top(client, "far", recorder):
            await receives_the_top(roofs.traffic(roofs["a"].namespace, roofs["c"].namespace, recorder))

    roofs.play("b", near)
    roofs.play("a", far)


def test_a_relay_that_is_still_catching_up_does_not_keep_the_rules_from_before_its_crash(roofs, tmp_path):
    """It crashes in a fade, and is back with an empty disk while one of its replicas is off. The fade then ends."""
    (figure := tmp_path / "mbps").write_text("1\n")
    roofs.wire("a", "b"), roofs.wire("b", "c", f'capacity_file = "{figure}"'), roofs.wire("b", "d")
    roofs.route("abc")
    roofs.start()
    wait(lambda: "rate 1" in roofs["b"].namespace.run("tc class show dev to-c classid af:1"), "its pace")
    time.sleep(2)  # for its replicas to learn of each other
    roofs.crash("b"), roofs.crash("d")
    shutil.rmtree(roofs["b"].folder / "data")
    figure.write_text("40\n")
    roofs["b"].start_relay()
    wait(lambda: roofs.status("b").get("neighbours", {}).get("c"), "b to be back")

    async def story(client):
        async with at_the_top(client, "news", roofs["c"].v4):
            await asyncio.sleep(6)  # more than the time between two checks of the rules
            await receives_the_top(roofs.traffic(roofs["a"].namespace, roofs["c"].namespace, roofs["c"].v4))

    roofs.play("a", story)


def test_a_home_that_is_still_catching_up_puts_its_table_back_after_a_firewall_reload(roofs):
    def has_its_hook():
        return "chain leaving {\n\t\ttype filter hook" in roofs["a"].namespace.run("nft list ruleset")

    async def story(client):
        async with at_the_top(client, "news", roofs["b"].v4):
            await until(lambda: "goto grant" in roofs["a"].namespace.run("nft list ruleset"), "its stream's rule")
            roofs.crash("c"), roofs.crash("a")

    roofs.wire("a", "b"), roofs.wire("a", "c")
    roofs.route("ab")
    roofs.start()
    roofs.play("a", story)
    roofs["a"].start_relay()
    wait(lambda: roofs.status("a").get("shapes"), "it to shape")
    roofs["a"].namespace.run("nft flush ruleset")
    wait(has_its_hook, "its table")
    assert not roofs.status("a")["ready"]


def test_a_relay_whose_nft_fails_does_not_tell_senders_that_it_shapes(roofs, tmp_path, monkeypatch):
    """As on a kernel that lacks a module of nftables. The origin stops pacing when it reads `shapes`."""
    wrap(
        "nft", "ip link show to-b > /dev/null 2>&1 && echo 'Error: Not supported' >&2 && exit 1", tmp_path, monkeypatch
    )
    roofs.wire("a", "b")
    roofs.start()
    wait(lambda: "grants are not enforced" in (roofs["a"].folder / "relay.log").read_text(), "its complaint")
    wait(lambda: roofs.status("a").get("shapes") is False, "it to say so")
    wait(lambda: not trusts(roofs["b"]), "its neighbour to check its marks")


def trusts(rooftop):
    return "elements" in rooftop.namespace.run("nft list set inet airfare_demotion trusted_macs")


def test_a_crashed_relay_that_is_restarted_to_observe_touches_no_packet(roofs):
    roofs.wire("a", "b", "mbps = 1")
    roofs.route("ab")
    roofs.start()
    wait(lambda: roofs.status("a").get("shapes"), "its rules")
    roofs.crash("a")
    roofs.observe("a")
    roofs["a"].start_relay()
    wait(lambda: roofs.status("a").get("ready"), "it to be back")
    assert "htb" not in roofs["a"].namespace.run("tc qdisc show dev to-b root")
    assert "airfare" not in roofs["a"].namespace.run("nft list tables")


def test_a_sender_hears_of_a_raise_only_once_the_kernel_has_it_and_of_a_cut_at_once(roofs, tmp_path, monkeypatch):
    """A class needs the kernel's network lock, which any driver or program may hold."""
    locked, waiting = tmp_path / "locked", tmp_path / "waiting"
    waits = f"while os.path.exists('{locked}'): open('{waiting}', 'w').close(); time.sleep(0.1)"
    before_classes_change(waits, tmp_path, monkeypatch)
    roofs.wire("a", "b")
    roofs.route("ab")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", roofs["b"].v4) as sender:
            locked.touch()
            await client.cap("news", 500)
            await until(lambda: sender.grant.kbps == 500 and waiting.exists(), "the cut")
            await client.cap("news", None)
            while (await client.sessions())[0].grant.kbps <= 500:
                await asyncio.sleep(0.05)
            await asyncio.sleep(0.3)
            assert sender.grant.kbps <= 500
            locked.unlink()
            await until(lambda: sender.grant.kbps == LADDER[-1][0], "the raise")

    try:
        roofs.play("a", story)
    finally:
        locked.unlink(missing_ok=True)


def test_the_marks_of_a_relay_are_trusted_only_from_when_its_rules_are_made_until_it_stops(
    roofs, tmp_path, monkeypatch
):
    """Before and after, its machine forwards whatever its households have marked."""
    (locked := tmp_path / "locked").touch()
    waits = f"while 'to-b' in interfaces and os.path.exists('{locked}'): time.sleep(0.1)"
    before_classes_change(waits, tmp_path, monkeypatch)
    roofs.wire("a", "b")
    for rooftop in roofs.values():
        rooftop.start_relay()
    try:
        wait(lambda: "a" in roofs.status("b").get("neighbours", {}), "them to meet")
        wait(lambda: "chain passing" in roofs["b"].namespace.run("nft list ruleset"), "the border")
        time.sleep(0.5)
        assert not trusts(roofs["b"]) or "airfare" in roofs["a"].namespace.run("nft list tables")
    finally:
        locked.unlink()
    wait(lambda: trusts(roofs["b"]), "its marks to be trusted")
    roofs["a"].relay.terminate()
    roofs["a"].relay.wait()
    asyncio.run(until(lambda: not trusts(roofs["b"]), "its marks to be checked again", HEARING_S / 2))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the relay knows of a fade beyond a bridged radio")
def test_a_fade_costs_no_base_packet_although_the_relay_before_it_is_paused(roofs):
    air, a, b = roofs.namespace(), roofs["a"], roofs["b"]
    (figure := roofs.folder / "mbps").write_text("10\n")
    air.run("ip link add air type bridge mcast_snooping 0", "ip link set air up")
    for here, there in (a, b), (b, a):
        here.namespace.join(f"to-{there.name}", air, f"at-{here.name}")
        here.add(f"to-{there.name}", f'channel = 149\ncapacity_file = "{figure}"\nlearn = false')
        air.run(f"ip link set at-{here.name} master air")
    roofs.route("ab")
    roofs.start()

    async def story(client):
        async with at_the_top(client, "news", b.v4):
            news = roofs.traffic(a.namespace, b.namespace, b.v4)
            a.relay.send_signal(signal.SIGSTOP)
            try:
                air.run("tc qdisc add dev at-b root tbf rate 1060kbit burst 20000 limit 100000")
                figure.write_text("1\n")
                await received_kbps(news)
            finally:
                a.relay.send_signal(signal.SIGCONT)
            await asyncio.sleep(1.5)
            assert not news.lost(0, range(news.sent[0]))

    roofs.play("a", story)
