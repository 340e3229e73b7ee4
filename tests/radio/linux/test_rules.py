"""Real relays: the kernel's rules match the grants, from the first one on and after a crash."""

import shutil
import time

import pytest

from airfare.model.stream import Result
from tests.radio.linux.roofs import LADDER, at_the_top, received_kbps, receives_the_top, start, stream, wait, wrap
from tests.radio.linux.traffic import until

pytestmark = pytest.mark.realtime


def test_the_first_grants_of_a_relay_that_has_just_started_are_enforced_at_once(roofs, tmp_path, monkeypatch):
    """Here `tc` takes 3 s over the classes that every interface has, as it does on a busy machine."""
    wrap("tc", 'case "$script" in *"classid af:23f "*) sleep 3;; esac', tmp_path, monkeypatch)
    roofs.wire("a", "b")
    roofs.route("ab")
    for rooftop in roofs.values():
        rooftop.start_relay()

    async def story(client):
        await start(client, stream("deaf", roofs["b"].v4, LADDER[:2]))
        assert "af:23f" in roofs["a"].namespace.run("tc class show dev to-b")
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
            await receives_the_top(roofs.traffic(roofs["a"].namespace, roofs["c"].namespace, roofs["c"].v4))

    roofs.play("a", story)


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
    return "ether saddr" in rooftop.namespace.run("nft list table inet airfare_border")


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
