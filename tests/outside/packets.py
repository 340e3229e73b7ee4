"""What routers do with the packets of senders that obey their grants, and of senders that do not."""

import asyncio
import signal
from contextlib import AsyncExitStack
from functools import partial
from statistics import median

from .directed import NEWS, chain, enter, link, mesh
from .flows import LAYER_MARKS, Flow, expect_rate, flowing, layers, span, steady
from .record import Stream
from .routers import BUFFER_S, HEADERS, Routers, routers
from .stage import Ladder, Run, Stage
from .timely import RESUME_S, STALL_S

RUNS: list[Run] = []
on = partial(enter, RUNS, launch=routers)

BASE_MARK, CS6, EF = LAYER_MARKS[0], 48, 46
QUEUE_S, BURST_S, REPAIR_S = 0.1, 0.25, 5
NEARLY = 0.93
"""A window of a few seconds may fall this far short of a rate, since our senders are not on time to the millisecond."""


def of(stage: Stage) -> Routers:
    assert isinstance(stage.mesh, Routers)
    return stage.mesh


async def admit(stage: Stage, name: str, ends: str, ladder: Ladder, household: int = 0, **packets: object) -> Stream:
    """The last arguments tell the relay which packets are the stream's."""
    stream = stage.name(name, *ends, ladder)
    stream.further_terms = {"to": of(stage).address(ends[1], household), **packets}
    if "port" in packets:  # The start is made on the router, and the packets come from the host behind it.
        stream.further_terms["source"] = of(stage).address(ends[0])
    stage.observe(await stage.ask_to_start(stream) is not None, f"{name} was refused")
    return stream


def udp(port: int, **more: object) -> dict:
    return {"protocol": "udp", "destination_port": port, **more}


def granted(stage: Stage, stream: Stream) -> float:
    """What a sender that keeps the rules may send now."""
    following = next((each for each in reversed(stage.record.followings) if each.stream == stream.name), None)
    return following.grants[-1][1].kbps if following and following.grants and following.closed > stage.now() else 0


async def expect_held_to(stage: Stage, flow: Flow, kbps: float, what: str, after_s: float = 1) -> None:
    expect_rate(stage, flow.kbps(*await span(stage, after_s, 3)), NEARLY * kbps, HEADERS * kbps, what)


@on(mesh(*chain("abc", 20)))
async def packets_held_to_a_grant(stage: Stage) -> None:
    """The sender tries 6 Mbps, whatever it is granted."""
    stream = await admit(stage, "s", "ac", NEWS[:3], match=udp(6000))
    await stage.expect_active([stream], after_s=5, least_kbps=2000)
    async with flowing(stage, "ac", 6000, steady(6000, EF)) as flow:
        first_second = await span(stage, 0, 1)
        expect_rate(stage, flow.kbps(*first_second), 0, 2000 * HEADERS * (1 + BURST_S), "its first second")
        for kbps in 2000, 500, 1000:
            await stage.cap(stream, kbps)
            await expect_held_to(stage, flow, kbps, f"a grant of {kbps} kbps")
            delay_s = median(flow.delays_s(stage.now() - 3, stage.now()))
            stage.in_time(delay_s, QUEUE_S, f"at {kbps} kbps, the wait in the queue")

        async def expect_no_grant(kbps: float, state: str) -> None:
            window = await span(stage, STALL_S + 1, 3)
            expect_rate(stage, flow.kbps(*window), NEARLY * kbps, 6100, f"while {state}, it")
            marks = {arrival.dscp for arrival in flow.between(*window)}
            stage.observe(marks == {0}, f"while {state}, its packets had the marks {marks}")

        async with stage.saboteur.dead(["c"]):
            await expect_no_grant(6000, "stalled")
        await expect_held_to(stage, flow, 1000, "after the stall, it", after_s=RESUME_S)
        async with stage.saboteur.faded("b", "c", 0.02):
            await expect_no_grant(400, "preempted")


@on(mesh(*chain("abc", 10)))
async def layers_of_a_deaf_sender(stage: Stage) -> None:
    """It sends all four layers throughout. A dead relay's router goes on forwarding, so only the home can drop them."""
    stream = await admit(stage, "s", "ac", NEWS[:4], port=6000)
    await stage.expect_active([stream], after_s=8, least_kbps=4000)
    async with flowing(stage, "ac", 6000, layers(NEWS[:4], lambda: 4000)) as flow:

        async def expect_layers(count: int, after_s: float, what: str, for_s: float = 2) -> None:
            marks = {arrival.marked for arrival in flow.between(*await span(stage, after_s, for_s))}
            stage.observe(marks == set(LAYER_MARKS[:count]), f"{what}, the layers with the marks {marks} arrived")

        await expect_layers(4, 1, "with the whole grant")
        async with stage.saboteur.faded("b", "c", 0.15):
            await expect_layers(2, 2.1, "in a fade")
        await expect_layers(4, 20, "after the fade")
        await stage.cap(stream, 1000)
        await expect_layers(2, 1, "under a cap")
        lost = flow.lost(BASE_MARK, 0, stage.now() - 1)
        stage.observe(not lost, f"{lost} packets of the base layer were lost")
        async with stage.saboteur.faded("b", "c", 0.04):
            await expect_layers(0, STALL_S + 1, "while it was preempted")
        await expect_layers(2, RESUME_S, "after the preemption")
        async with stage.saboteur.dead(["b"]):
            await expect_layers(0, STALL_S, "while it was stalled")
            await stage.saboteur.crash(["a"], 1)
            await expect_layers(0, 0, "while its restarted home waited for its replica", for_s=12)
        await expect_layers(2, RESUME_S, "after the stall")


_THIN_LAYERS = [(30, 50.0), (60, 65.0), (100, 78.0), (140, 86.0)]


@on(mesh(*chain("abcdefg", 100), link("gh", 12)))
async def eighty_streams_through_a_fade(stage: Stage) -> None:
    """The seventh link loses 60% in a second. Its buffer may not overflow, nor hold a packet for over 0.5 s."""
    streams = await asyncio.gather(*(admit(stage, f"s{n}", "ah", _THIN_LAYERS, port=6000 + n) for n in range(80)))
    async with AsyncExitStack() as stack:
        flows = []
        for n, stream in enumerate(streams):
            obey = layers(_THIN_LAYERS, partial(granted, stage, stream))
            flows.append(await stack.enter_async_context(flowing(stage, "ah", 6000 + n, obey, tick_s=0.04)))
            await asyncio.sleep(0.013)
        for _ in range(3):
            before = await span(stage, 27, 3)
            expect_rate(stage, sum(flow.kbps(*before) for flow in flows), 9000, 12_000, "before the fade, the link")
            for factor, seconds in (0.88, 0.25), (0.76, 0.25), (0.64, 0.25), (0.52, 0.25), (0.4, 8):
                with stage.saboteur.noted("fade", ["g", "h"], factor=factor):
                    await stage.mesh.order("/fades", a="g", b="h", factor=factor)
                    await asyncio.sleep(seconds)
            await stage.mesh.order("/fades", a="g", b="h", factor=1)
            during = before[1], stage.now() - 1
            lost = sum(flow.lost(BASE_MARK, *during) for flow in flows)
            stage.observe(not lost, f"{lost} packets of base layers were lost")
            delay_s = max(delay_s for flow in flows for delay_s in flow.delays_s(*during))
            stage.in_time(delay_s, BUFFER_S, "the slowest packet")
    stage.observe(not of(stage).overflows("g", "h"), "the link's buffer overflowed")


@on(mesh(*chain("abc", 30)))
async def matches_that_overlap(stage: Stage) -> None:
    source = of(stage).address("a")
    for name, kbps, match in (
        ("any-port", 500, {"protocol": "udp"}),
        ("one-port", 2000, udp(6001)),
        ("short-prefix", 700, udp(6002, source="10.0.0.0/8")),
        ("long-prefix", 1400, udp(6002, source=f"{source}/32")),
        ("twin", 800, udp(6003)),
        ("other-twin", 900, udp(6003)),
    ):
        await admit(stage, name, "ac", [(kbps, 50.0)], match=match)

    async def expect(port: int, kbps: int) -> None:
        async with flowing(stage, "ac", port, steady(3000)) as flow:
            await expect_held_to(stage, flow, kbps, f"port {port}", after_s=2)

    await asyncio.gather(expect(6000, 500), expect(6001, 2000), expect(6002, 1400), expect(6003, 1700))
    for name in "long-prefix", "twin":
        await stage.stop(stage.record.streams[name])
    await asyncio.gather(expect(6002, 700), expect(6003, 900))


@on(mesh(*chain("abc", 6)))
async def flood_of_marked_packets(stage: Stage) -> None:
    """A stream wants 94% of the link, and has 91%. A household sends twice that, marked as control, voice and base."""
    ladder = [(1000, 50.0), (5455, 85.0), (5640, 90.0)]
    stream = await admit(stage, "s", "ac", ladder, port=6000)
    await stage.expect_active([stream], after_s=8, least_kbps=5455)
    async with (
        flowing(stage, "ac", 6000, layers(ladder, lambda: granted(stage, stream))) as video,
        flowing(stage, "ac", 6001, lambda: dict.fromkeys([CS6, EF, BASE_MARK], 4000)) as flood,
        flowing(stage, "ac", 6002, steady(40, CS6), size=100, from_the_router=True) as routing,
    ):
        with stage.expecting([stream], "active", least_kbps=5455):
            window = await span(stage, 2, 50)
        await asyncio.sleep(1)
        marks = {arrival.dscp for arrival in flood.between(*window)}
        stage.observe(marks == {0}, f"the flood kept the marks {marks}")
        expect_rate(stage, flood.kbps(*window), NEARLY * 0.05 * 6000, 6000, "traffic with no grant")
        expect_rate(stage, video.kbps(*window), NEARLY * 5455, 6000, "the stream")
        lost = video.lost(BASE_MARK, *window), routing.lost(CS6, *window)
        stage.observe(lost == (0, 0), f"of the base layer and the routing daemon's packets, {lost} were lost")
        stage.in_time(median(routing.delays_s(*window)), 0.02, "a routing daemon's packet")


@on(mesh(*chain("abc", 20)))
async def rules_in_the_kernel(stage: Stage) -> None:
    """They are deleted, the relay is stopped, an operator's own queue is put in, and then the relay only observes."""
    mesh, run = of(stage), partial(of(stage).run, "a")
    stream = await admit(stage, "s", "ac", [(1000, 50.0)], match=udp(6000))
    routes = await run("ip route show table main", "ip rule")

    async def restart(queue: str, *commands: str) -> None:
        with stage.saboteur.noted("crash", ["a"]):
            mesh.signal(["a"], signal.SIGTERM)
            await asyncio.sleep(3)
            left = await run("nft list tables", "ip -brief link show type ifb")
            stage.observe(not left, f"a relay that has stopped left {left}")
            found = await run("tc qdisc show dev to-b root")
            stage.observe(found.startswith(f"qdisc {queue} "), f"a relay that has stopped left {found}")
            await run(*commands)
            await stage.saboteur.crash(["a"], 0)
        await stage.expect_active([stream], after_s=RESUME_S, for_s=0.5)

    async with flowing(stage, "ac", 6000, steady(4000, EF)) as flow:
        for command in "nft flush ruleset", "nft flush table inet airfare", "tc qdisc del dev to-b root":
            await asyncio.sleep(stage.rng.uniform(1, 5))
            await run(command)
            since, _ = await span(stage, 0, REPAIR_S + 3)
            free = [n / 10 for n in range(75) if flow.kbps(since + n / 10, since + n / 10 + 0.5) > 3000]
            stage.in_time(max(free, default=0) + 0.3, REPAIR_S, f"the repair after `{command}`")
            await expect_held_to(stage, flow, 1000, f"after `{command}`, the stream", after_s=0)
        await restart(
            "noqueue 0:",
            "tc qdisc add dev to-b root handle 1: htb default 10",
            "tc class add dev to-b parent 1: classid 1:10 htb rate 15mbit quantum 1500",
            # An IFB device flags its packets to skip the next tc action. Unless one uses the flag up, it crosses the
            # veth, and the packets then miss the ingress hook by which the air forwards them.
            "tc filter add dev to-b parent 1: u32 match u32 0 0 flowid 1:10 action mirred egress mirror dev lo",
        )
        await expect_held_to(stage, flow, 1000, "beside an operator's queue, the stream")
        stage.observe("htb 1:" in await run("tc qdisc show dev to-b root"), "the operator's queue has gone")
        mesh.settings = dict.fromkeys("abc", "observe_only = true")
        await stage.saboteur.crash(["b", "c"], 0)
        await restart("htb 1:")
        await expect_held_to(stage, flow, 4000, "past relays that only observe, the sender")
        marks = {arrival.dscp for arrival in flow.between(stage.now() - 3, stage.now())}
        stage.observe(marks == {EF}, f"relays that only observe changed a mark to {marks}")
    stage.observe(await run("ip route show table main", "ip rule") == routes, "a route has changed")
