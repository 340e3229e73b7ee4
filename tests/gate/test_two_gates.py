"""Real gates at a and c, whose relays send into one channel with a queue of a quarter of a second.

internet - a - b - household    household - d - c - internet
"""

import asyncio
import contextlib
import signal
import time
from itertools import product
from statistics import median

import pytest

from airfare.model.marks import VOICE_MARK
from airfare.radio.linux.shaping.lanes import CALL_BYTES, QUIC_PORT, VOICE_PER_S
from tests.gate.test_fail_open import FREED_S, UNSHAPED_KBPS, share_a_channel
from tests.gate.test_listing import HEAD
from tests.gate.test_shared_air import RADIO_PACKETS
from tests.radio.linux.roofs import Marks, wait
from tests.radio.linux.traffic import Download

pytestmark = pytest.mark.realtime

SETTLE_S, WATCH_S = 27, 10  # A household counts as a download after 8 s, and comes down to its ceiling over 12 s.


def two_gates(roofs):
    """Returns the ends of each gate's path. The household behind a has three times the weight of the other."""
    share_a_channel(roofs, "abcd", "", RADIO_PACKETS)
    lans = {name: f"10.64.{number}.0/24" for number, name in enumerate("abcd")}
    hosts = {name: roofs.household(name, lan) for name, lan in lans.items()}
    for here, there in product("abcd", repeat=2):
        for prefix in (roofs[there].v4, lans[there]) if here != there else ():
            roofs[here].namespace.run(f"ip route add {prefix} via {roofs[there].v4} dev wlan0 onlink")
    for gateway, row in ("a", f"School,{lans['b']},,3"), ("c", f"Farm,{lans['d']},,"):
        (roofs[gateway].folder / "households.csv").write_text(f"{HEAD}{row}\n")
        roofs[gateway].configure('[households]\nfile = "households.csv"\n[gate]')
    roofs.start()
    for gateway in roofs["a"], roofs["c"]:
        gateway.start_gate()
        wait(lambda gateway=gateway: "afh_up" in gateway.namespace.run("ip link"), "the gate")
    return (hosts["a"], hosts["b"]), (hosts["c"], hosts["d"])


def downloading(roofs, sender, receiver):
    return roofs.stack.enter_context(contextlib.closing(Download(sender[0], *receiver, 443, b"cubic")))


@pytest.mark.parametrize("step", [1, -1], ids=["downloads", "uploads"])
def test_two_gates_share_a_channel_by_weight_and_keep_its_queue_short(roofs, step):
    paths = two_gates(roofs)

    async def story(_):
        transfers = [downloading(roofs, *ends[::step]) for ends in paths]
        await asyncio.sleep(SETTLE_S)
        probes = roofs.traffic(roofs["b"].namespace, roofs["d"].namespace, roofs["d"].v4)
        playing = asyncio.create_task(probes.play(((100, 50.0),), lambda: 100))
        school, farm = await asyncio.gather(*(each.kbps(WATCH_S) for each in transfers))
        playing.cancel()
        wait_s = median(probes.delays_s(0, range(probes.sent[0] - 5)))
        print(f"{school:.0f} and {farm:.0f} kbps, with a wait of {wait_s:.3f} s")
        assert school / farm == pytest.approx(3, rel=0.25)
        assert school + farm > 0.7 * UNSHAPED_KBPS and wait_s < 0.1

    roofs.play("a", story)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=lambda each: each.name)
def test_a_household_is_held_to_no_price_5_s_after_a_fault_of_its_gateways_relay(roofs, fault):
    paths = two_gates(roofs)

    async def story(_):
        school, farm = (downloading(roofs, *ends) for ends in paths)
        await asyncio.sleep(SETTLE_S)
        assert await farm.kbps(2) < 0.4 * UNSHAPED_KBPS
        roofs["c"].relay.send_signal(fault)
        school.close()
        await asyncio.sleep(FREED_S)
        assert await farm.kbps(3) >= 0.9 * UNSHAPED_KBPS

    try:
        roofs.play("a", story)
    finally:
        roofs["c"].relay.send_signal(signal.SIGCONT)


def test_a_calls_packets_take_the_voice_queue_from_where_they_enter_and_a_flood_of_them_does_not(roofs):
    roofs.wire("a", "b"), roofs.route("ab"), roofs.route("ba", subnet := "10.64.1.0/24")
    host, _ = roofs.household("a", subnet)
    roofs.start()
    call, quic = (Marks(roofs.stack, host, roofs["b"].namespace, roofs["b"].v4, port) for port in (5004, QUIC_PORT))

    async def story(_):
        await call.comes_to_keep(0)
        assert await call.arriving(0, size=172) == [VOICE_MARK]
        assert await call.arriving(VOICE_MARK, size=CALL_BYTES) == await quic.arriving(VOICE_MARK, size=40) == [0]
        began = time.monotonic()
        marks = await call.arriving(0, 1000, size=172)
        assert marks.count(VOICE_MARK) <= VOICE_PER_S * (2 + time.monotonic() - began)

    roofs.play("a", story)
