"""Runs inside the guest that boot.sh starts, whose kernel has CAKE and fq_codel."""

import contextlib
import json

from airfare_lab.harness.namespace import Namespace
from tests.radio.linux.test_enforcer import PORT, Bench, applied, comes_to_pass, crash_with, matched, session
from tests.radio.linux.traffic import until

PATIENCE_S = 180  # an emulated processor is slow to load modules


def test_an_interface_that_sqm_has_set_up_is_enforced_and_keeps_its_cake(caplog):
    async def story(enforcer):
        enforcer.resume([session(500), matched("film", 1000, protocol="tcp")])
        await until(lambda: enforcer.delivered_kbps("film") is not None, "the rules", PATIENCE_S)
        await comes_to_pass(bench.traffic(), 1)
        await bench.download().settles_at(1000)
        assert json.loads(bench.here.run("tc -json -s qdisc show dev mesh0 root"))[0]["bytes"] > 200_000
        assert "fq_codel" in bench.here.run("tc qdisc show dev af_mesh0")
        assert enforcer.shapes and "disturbed" not in caplog.text

    async def after_a_crash(enforcer):
        enforcer.resume([session(500, port=PORT + 1)])
        await applied(enforcer)
        await comes_to_pass(bench.traffic(port=PORT + 1), 1)
        assert "fq_codel" in bench.here.run("tc qdisc show dev af_mesh0")
        assert enforcer.shapes and "disturbed" not in caplog.text

    with contextlib.ExitStack() as stack:
        bench = Bench(*(stack.enter_context(contextlib.closing(Namespace())) for _ in range(2)), stack)
        bench.here.run(
            "tc qdisc add dev mesh0 root cake bandwidth 20mbit",
            "ip link add ifb4mesh0 up type ifb",
            "tc qdisc add dev ifb4mesh0 root cake bandwidth 20mbit ingress",
            "tc qdisc add dev mesh0 ingress",
            "tc filter add dev mesh0 parent ffff: u32 match u32 0 0 action mirred egress redirect dev ifb4mesh0",
        )
        bench.run(story)
        crash_with(bench, session(1000))  # The next run adopts the detour and its fq_codel queues.
        bench.run(after_a_crash)
        assert bench.qdiscs() == ["cake", "ingress"]
