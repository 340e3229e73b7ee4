"""Directed cases, each of which once broke a promise. Every other check is applied to them too."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import pairwise

from . import strangers, timely, viewers, web
from .history import LEVER_S
from .record import Expectation, Stream
from .stage import Run, Stage
from .timely import RESUME_S
from .valley import Link, Valley, draw_valley, draw_wobble

NEWS = [(500, 55.0), (1000, 70.0), (2000, 82.0), (4000, 91.0), (8000, 96.0)]
SMALL = [(500, 50.0), (1000, 60.0)]
LARGE = [(500, 30.0), (3500, 70.0)]
BASE_ONLY = SMALL[:1]
STEADY_STATE_S = 42
SERVES_WITHIN_S = 315
SENDER_S = 0.15
"""A sender may take this long to slow down, so it must be told that much before an overload's 2 s are over."""
RUNS: list[Run] = []

Play = Callable[[Stage], Awaitable[None]]


def enter(runs: list[Run], valley: Valley | Callable[[random.Random], Valley], **options) -> Callable[[Play], Play]:
    def register(play: Play) -> Play:
        draw = valley if callable(valley) else lambda _: valley
        runs.append(Run(play.__name__.replace("_", "-"), draw, play, **options))
        return play

    return register


on = partial(enter, RUNS)


def mesh(*links: Link, **control: float) -> Valley:
    return Valley(sorted({relay for link in links for relay in link.ends}), list(links), [], False, **control)


def link(ends: str | tuple[str, str], mbps: float = 40, channel: int | None = None, **details) -> Link:
    """Unless it is given a channel, it shares the air with no other."""
    a, b = ends
    return Link(a, b, channel or _CHANNELS.setdefault((a, b), 100 + len(_CHANNELS)), mbps, 10, **details)


_CHANNELS: dict[tuple[str, str], int] = {}


def chain(relays: str, mbps: float = 40, channel: int | None = None) -> list[Link]:
    return [link(ends, mbps, channel) for ends in pairwise(relays)]


def wobble(by: float) -> tuple[float, ...]:
    return draw_wobble(random.Random(1), by)


# Preemption and admission


@on(mesh(*chain("abcdef", 20, channel=36)))
async def six_relay_chain(stage: Stage) -> None:
    """The large stream cannot fit, so the small one must run, in every trial."""
    large = await stage.admit("large", "d", "c", [(2000, 50.0)], priority=1)
    small = await stage.admit("small", "f", "e", [(300, 50.0)])
    for _ in range(12):
        await stage.expect_active([large, small], after_s=5, for_s=stage.rng.uniform(0.5, 1.5))
        async with stage.saboteur.faded("c", "d", 0.05):
            await asyncio.sleep(2.1)
            with stage.expecting([large], "preempted"):
                await stage.expect_active([small], after_s=3, for_s=6)


@on(mesh(*chain("abcd", 20, channel=36)))
async def brief_dips(stage: Stage) -> None:
    streams = [await stage.admit(f"s{n}", *ends, NEWS) for n, ends in enumerate(["ad", "da", "bc"])]
    for _ in range(12):
        async with stage.saboteur.faded("b", "c", 0.02):
            await asyncio.sleep(0.12)
        await stage.expect_active(streams, after_s=5, for_s=stage.rng.uniform(0.5, 1.5))


@on(mesh(*chain("abc"), link("cd", 10)))
async def starts_while_a_home_restarts(stage: Stage) -> None:
    """The home is down for 0.1 s. Starts of a higher priority must not get its streams' air."""
    seated = [await stage.admit(f"s{n}", "a", "d", [(2000, 50.0)]) for n in range(4)]

    async def intrude(name: str, home: str, after_s: float) -> None:
        await asyncio.sleep(after_s)
        stream = await stage.start(name, home, "d", [(2000, 50.0)], priority=5)
        stage.observe(stream is None, f"{name} was admitted to a full link")

    for trial in range(5):
        await stage.expect_active(seated, after_s=1, for_s=4)
        intruders = [intrude(f"rival{trial}-{n}", "abc"[n % 3], n * 0.15) for n in range(30)]
        with stage.expecting(seated, "active", "stalled"):
            await asyncio.gather(stage.saboteur.crash(["a"], 0), asyncio.sleep(RESUME_S), *intruders)


@on(mesh(*chain("abcd"), link("de", 0.8), *chain("efg"), link("ax"), link("ay")))
async def start_behind_a_lost_start(stage: Stage) -> None:
    """The relays beyond a crash keep a seat for a start that is never admitted. The next must not be refused for it.

    The home has further neighbours, since it answers no start while its only replica is dead.
    """
    for trial, crash_after_s in enumerate([0.7, 0.9, 1.1]):
        lost = asyncio.create_task(stage.start(f"lost{trial}", "a", "e", BASE_ONLY))
        await asyncio.sleep(crash_after_s)
        async with stage.saboteur.dead(["b"]):
            await asyncio.sleep(0.9)
            streams = [await stage.start(f"next{trial}", "g", "d", BASE_ONLY), await lost]
        stage.observe(any(streams), "there was room for one of two starts, and both were refused")
        await asyncio.gather(*map(stage.stop, filter(None, streams)))
        await asyncio.sleep(20)


@on(mesh(link("ab", 4.5, 36), link("cb", 4.5, 36), link("bd"), link("be", 3)))
async def base_layer_behind_a_budget(stage: Stage) -> None:
    """While a stream is preempted, a rival at another relay takes its air. It must make way for its return."""
    returning = await stage.admit("returning", "a", "d", [(1000, 50.0)])
    await stage.admit("rival", "c", "e", NEWS)
    await stage.admit("local", "c", "b", NEWS)
    for _ in range(6):
        async with stage.saboteur.faded("b", "d", 0.01):
            await asyncio.sleep(2.1)
            with stage.expecting([returning], "preempted"):
                await asyncio.sleep(stage.rng.uniform(12, 16))
        await stage.expect_active([returning], after_s=RESUME_S)


@on(mesh(*chain("abc"), link("cd", 10, wobble=(1, 1.0075, 1, 0.9925))))
async def stream_at_the_edge_of_fitting(stage: Stage) -> None:
    """Its base layer's load wobbles between 94.1% and 95.5%. It must not stop and start with every ripple."""
    stream = await stage.admit("edge", "a", "d", BASE_ONLY)
    async with stage.saboteur.faded("c", "d", 0.05 / 0.948):
        await asyncio.sleep(120)
    await stage.expect_active([stream], after_s=RESUME_S)
    states = [grant.state for _, grant in stage.grants(stream)]
    times = sum(pair == ("active", "preempted") for pair in pairwise(states))
    stage.observe(times <= 2, f"it was preempted {times} times in two minutes")


# Overloads

_ARMS = [["hub", *(f"{arm}{hop}" for hop in range(hops))] for hops, arm in enumerate("abcde", 1)]
_TIGHT_MBPS = 4.25


@on(mesh(*(link(ends, _TIGHT_MBPS if ends[1] == arm[-1] else 40) for arm in _ARMS for ends in pairwise(arm))))
async def one_fall_after_another(stage: Stage) -> None:
    """A slight fall is followed by one that undoes its cut. The two together get only 2 s, on paths of 1 to 5 hops."""

    async def fall_twice(stream: Stream, ends: list[str], after_s: float) -> None:
        await stage.expect_active([stream], after_s=30, for_s=stage.rng.uniform(0.5, 1), least_kbps=4000)
        async with stage.saboteur.faded(*ends, 4.1 / _TIGHT_MBPS):
            first = stage.now() + LEVER_S
            await asyncio.sleep(after_s)
            async with stage.saboteur.faded(*ends, 2.05 / _TIGHT_MBPS):
                second = stage.now() + LEVER_S
                await asyncio.sleep(4)
        fits = (t for t, grant in stage.grants(stream) if t > first and grant.kbps <= (2000 if t < second else 1000))
        took_s = next(fits, stage.now()) - first
        stage.in_time(took_s, 2 - SENDER_S, f"with falls {after_s} s apart, the cut for {ends}", only_late=False)

    async def play(arm: list[str]) -> None:
        stream = await stage.admit(f"to-{arm[-1]}", "hub", arm[-1], NEWS)
        for after_s in (0.3, 0.6, 0.8, 1.0, 1.2, 1.4, 1.6):
            await fall_twice(stream, arm[-2:], after_s)

    await asyncio.gather(*map(play, _ARMS))


# The optimum


@on(mesh(link("ab"), link("bc", 4.5, wobble=wobble(0.005))))
async def wobbling_link(stage: Stage) -> None:
    """Only one of the two upper layers fits, and the small one comes first."""
    await stage.admit("small", "a", "c", SMALL)
    await stage.admit("large", "a", "c", LARGE)
    await stage.steady_state(STEADY_STATE_S)


@on(mesh(link("ab", 10, wobble=wobble(0.009)), link("bc")))
async def stalled_streams_do_not_bid(stage: Stage) -> None:
    await asyncio.gather(*(stage.admit(f"s{n}", "a", "c", NEWS) for n in range(14)))
    await asyncio.sleep(10)
    await stage.saboteur.kill("c")
    await asyncio.sleep(30)
    newcomer = await stage.admit("newcomer", "a", "b", NEWS)
    await stage.steady_state(STEADY_STATE_S)
    await stage.expect_active([newcomer], after_s=0, least_kbps=8000)


@on(mesh(link("ac"), link("bc"), link("cd", 4.5), link("de")))
async def deals_between_homes(stage: Stage) -> None:
    """Prices alone cannot find this optimum, and the streams go to addresses, as all do here."""
    await stage.admit("small", "a", "e", SMALL)
    await stage.admit("large", "b", "d", LARGE)
    await stage.steady_state(STEADY_STATE_S)


@on(mesh(link("ab", 20, 36, back=0.25), link("bc", 12, 36, back=2), link("cd", 20, 36)))
async def lopsided_links(stage: Stage) -> None:
    for n, ends in enumerate(["ab", "ba", "ca", "bd", "db"]):
        await stage.admit(f"s{n}", *ends, NEWS)
    await stage.steady_state(STEADY_STATE_S)
    async with stage.saboteur.faded("a", "b", 0.5):
        await stage.steady_state(STEADY_STATE_S)


# Sessions


async def make_changes(stage: Stage) -> list[Stream]:
    """A stop, a cap and a start, of which a disk from 10 s ago knows nothing. Returns the streams that go on."""
    stopped, capped = [await stage.admit(name, "h", "x", NEWS) for name in ("stopped", "capped")]
    await asyncio.sleep(14)
    await stage.stop(stopped)
    await stage.cap(capped, 1000)
    started = await stage.admit("started", "h", "x", NEWS)
    await asyncio.sleep(1.5)  # By now every replica has them, and not only a majority.
    return [capped, started]


@on(mesh(link("hx"), link("hy"), link("hz")))
async def old_disk_and_empty_witnesses(stage: Stage) -> None:
    """The only intact copy is at the replica that boots 6 s late."""
    streams, crash = await make_changes(stage), stage.saboteur.crash
    await asyncio.gather(crash(["h"], 1, "old"), crash(["x"], 1, "empty"), crash(["y"], 1, "empty"), crash(["z"], 7))
    await stage.expect_active(streams, after_s=RESUME_S)


@on(mesh(link("hx"), link("hy"), link("hn", channel=36, found_at=24), link("nm")))
async def empty_home_meets_a_stranger(stage: Stage) -> None:
    """For 20 s, its radio finds only a neighbour that it has never met.

    A relay of `airfare up` knows of its links that are down, as a real one would not. So this one is run by hand.
    """
    streams, saboteur, ports = await make_changes(stage), stage.saboteur, stage.mesh.ports
    stranger = f'{{host = "127.0.0.1", port = {ports["n"]}, channel = 36, mbps = 40}}'
    async with saboteur.faded("h", "x", 0), saboteur.faded("h", "y", 0):
        with saboteur.noted("crash", ["h"], disk="empty"):
            await stage.mesh.order("/faults", do="crash", relay="h")
            await asyncio.sleep(max(1, 25 - stage.now()))
            for path in stage.mesh.disk("h").glob("airfare.db*"):
                path.unlink()
            async with stage.mesh.by_hand("h", ports["h"], radio=f"hop_delay_ms = 150\npeers.n = {stranger}"):
                await asyncio.sleep(20)
                status = (await stage.clients.look("h", "status")).answer
                stage.observe(status["neighbours"] == {"n": True}, f"it should hear the stranger alone: {status}")
            await stage.mesh.order("/faults", do="restart", relay="h")
    await stage.expect_active(streams, after_s=RESUME_S)


@on(mesh(*(link("h" + neighbour) for neighbour in "vwxyz")))
async def two_of_five_neighbours_dead(stage: Stage) -> None:
    """Both were replicas. The home replaces them by itself, so well that it can then lose its disk.

    With an empty disk it must not answer while a neighbour is dead, even if its senders show their versions.
    """
    stage.senders_show_versions = True
    await stage.admit("first", "h", "v", NEWS)
    dead = (await stage.clients.look("h", "status")).answer["replicas"][:2]
    alive = min(set("vwxyz").difference(dead))
    running = await stage.admit("running", "h", alive, NEWS)
    await asyncio.sleep(2)
    async with stage.saboteur.dead(dead):
        died_at = stage.now()
        with stage.expecting([running], "active"):
            await stage.cap(running, 1000)
            took_s = stage.now() - died_at
            stage.in_time(took_s, 15, "the cap")
            later = await stage.admit("later", "h", alive, NEWS)
        await stage.saboteur.crash(["h"], 1, "empty")
        with stage.expecting([running, later], "stalled"):
            await asyncio.sleep(20)
    await stage.expect_active([running, later], after_s=RESUME_S)


@on(mesh(link("ha"), link("hb")))
async def empty_disk_after_a_stop(stage: Stage) -> None:
    """The sender was away when an operator stopped its stream, and so agrees with the replica that was dead."""
    clients, saboteur, stream = stage.clients, stage.saboteur, stage.name("stopped", "h", "b", NEWS)
    await clients.ask_patiently(stream, "start", stream.terms)
    follower = stage.meanwhile(clients.follow(stream, shares_a_socket=False, shows_version=True))
    await asyncio.sleep(5)
    async with saboteur.dead(["b"]):
        follower.cancel()
        _, last_seen = stage.grants(stream)[-1]
        await stage.stop(stream)
        clients.versions[stream.name] = last_seen.version
        losses = asyncio.gather(saboteur.crash(["a"], 40), saboteur.crash(["h"], 2, "empty"))
        await asyncio.sleep(1)
    follower = stage.meanwhile(clients.follow(stream, shares_a_socket=False, shows_version=True))
    await losses
    await asyncio.wait([follower], timeout=RESUME_S)
    stage.observe(follower.done(), "the sender was never told of the stop")


@on(mesh(link("hx"), link("hy"), link("hz"), link("hn", channel=36, found_at=24), link("nm")))
async def start_after_trust_disk(stage: Stage) -> None:
    """The home goes on from an empty disk, and restarts just as its old replicas return with newer versions."""
    saboteur, ports = stage.saboteur, stage.mesh.ports
    for _ in range(2):
        await asyncio.sleep(4)
        await saboteur.crash(["h"], 0)
    await asyncio.sleep(4)
    peer = f'{{host = "127.0.0.1", port = {ports["n"]}, channel = 36, mbps = 40, reaches = ["n.lan"]}}'
    async with saboteur.dead(list("xyz")):
        with saboteur.noted("crash", ["h"], disk="empty"):
            await stage.mesh.order("/faults", do="crash", relay="h")
            await asyncio.sleep(25 - stage.now())
            for path in stage.mesh.disk("h").glob("airfare.db*"):
                path.unlink()
        async with stage.mesh.by_hand("h", ports["h"], "--trust-disk", radio=f"hop_delay_ms = 150\npeers.n = {peer}"):
            await asyncio.sleep(3)
            stream = await stage.admit("new", "h", "n", NEWS)
            await stage.expect_active([stream], after_s=1)
            crash = asyncio.create_task(saboteur.crash(["h"], 2))
    await crash
    await stage.expect_active([stream], after_s=RESUME_S, for_s=10)


ASKED_SOON: list[tuple[float, float | None]] = [(0.5, 0), (0.9, 0), (1.3, 0), (2.5, 0), (1.3, 0.6), (1.3, 1), (1.3, 2)]
ASKED_LATE: list[tuple[float, float | None]] = [(1.3, 10), (2.5, 60), (1.3, None), (2.5, None)]


async def _lose_a_start_in_a_crash(
    stage: Stage, trials: list[tuple[float, float | None]], hangs_up: bool = False
) -> None:
    """Each trial says when the home dies, and how long after its restart the sender asks again, if it ever does."""
    lost_oks = []

    async def ask_again(stream: Stream, errand: int, late_s: float | None) -> bool | None:
        if late_s is None:
            return await asyncio.sleep(30)
        await asyncio.sleep(1 + late_s if late_s else 0)
        with stage.within(timely.ANSWER_S, f"the answer to {stream.name}"):
            return await stage.ask_to_start(stream, errand) is not None

    for trial, (crash_after_s, late_s) in enumerate(trials):
        first, lost_ok = stage.name(f"first{trial}", "a", "c", BASE_ONLY, priority=1), None
        if hangs_up:
            errand = await stage.clients.ask_and_hang_up(first, "start", first.terms)
            await asyncio.sleep(crash_after_s - 0.1)
        else:
            errand, lost_ok = await stage.clients.ask_and_lose_the_answer(first, crash_after_s)
        async with stage.saboteur.dead(["a"]):
            await asyncio.sleep(18)
            other = await stage.admit(f"other{trial}", "b", "c", BASE_ONLY)
            again = asyncio.create_task(ask_again(first, errand, late_s))
            await asyncio.sleep(1)
        back_at, is_ok = stage.now(), await again
        lost_oks.append(had_ok := lost_ok is not None and await lost_ok)
        was_saved = await settle_interrupted_start(stage, first, other, back_at, had_ok)
        stage.observe(is_ok in (None, was_saved), f"{first.name} was answered otherwise than it was listed")
        stage.observe(not (hangs_up and was_saved), f"{first.name} was saved although its sender had hung up")
    assert hangs_up or any(lost_oks), "no start is known to have been saved before its crash"


async def settle_interrupted_start(stage: Stage, first: Stream, other: Stream, back_at: float, had_ok: bool) -> bool:
    """Returns whether the start was saved. If so it has its rank, and otherwise it has disturbed nobody. Stops both."""
    await asyncio.sleep(RESUME_S)
    was_saved = had_ok or any(t > back_at for t in stage.listed_at(first, "active"))
    if was_saved:
        with stage.expecting([other], "preempted"):
            await asyncio.sleep(3)
        stage.observe(max(stage.listed_at(first, "active"), default=0) > stage.now() - 3, f"{first.name} does not run")
    else:
        stage.record.expectations.append(Expectation(other.name, back_at, stage.now(), ("active",)))
    await asyncio.gather(stage.stop(other), stage.stop(first))
    await asyncio.sleep(5)
    return was_saved


@on(mesh(*chain("wab"), link("bc", 0.8)))
async def start_asked_again_after_a_crash(stage: Stage) -> None:
    """Its home dies before, while or after saving it, and a stream of a lower rank gets its air meanwhile."""
    await _lose_a_start_in_a_crash(stage, ASKED_SOON)


@on(mesh(*chain("wab"), link("bc", 0.8)))
async def start_asked_again_much_later(stage: Stage) -> None:
    """The same, with a sender that stays away for longer than an answer may take."""
    await _lose_a_start_in_a_crash(stage, ASKED_LATE)


@on(mesh(*chain("wab"), link("bc", 0.8)))
async def start_asked_again_after_a_hang_up(stage: Stage) -> None:
    """The same, with a sender that has hung up. Its start is not saved, so listings change nothing."""
    await _lose_a_start_in_a_crash(stage, ASKED_SOON, hangs_up=True)


@on(mesh(*chain("wab"), link("bc", 0.8)))
async def start_asked_again_long_after_a_hang_up(stage: Stage) -> None:
    await _lose_a_start_in_a_crash(stage, ASKED_LATE, hangs_up=True)


@on(mesh(*chain("wab"), link("bc", 0.8)))
async def start_listed_and_asked_again(stage: Stage) -> None:
    """It is saved and listed, but its `ok` is lost. After the crash it has its rank, and is answered in time."""
    for trial, late_s in enumerate([0, 2, 10]):
        first = stage.name(f"first{trial}", "a", "c", BASE_ONLY, priority=1)
        errand, lost_ok = await stage.clients.ask_and_lose_the_answer(first, 4)
        assert await lost_ok and stage.listed_at(first, "active"), "it was not saved and listed before its crash"
        async with stage.saboteur.dead(["a"]):
            await asyncio.sleep(18)
            other = await stage.admit(f"other{trial}", "b", "c", BASE_ONLY)
            await asyncio.sleep(1)
        back_at = stage.now()
        await asyncio.sleep(1 + late_s)
        with stage.within(timely.ANSWER_S, f"the answer to {first.name}"):
            is_ok = await stage.ask_to_start(first, errand) is not None
        stage.observe(is_ok, f"{first.name} was refused after it had been listed")
        await settle_interrupted_start(stage, first, other, back_at, had_ok=True)


async def _admit_after_a_long_recovery(stage: Stage, to: str, back_at: float) -> Stream:
    stage.clients.say_new = True
    stream = await stage.admit("new", "h", to, NEWS)
    took_s = stage.now() - back_at
    stage.in_time(took_s, SERVES_WITHIN_S, "the home's first start")
    return stream


@on(mesh(link("hx"), link("hy")))
async def follower_of_a_lost_commit(stage: Stage) -> None:
    """Every disk comes back old, which is more than the ledger allows. The sender is told so, and the home goes on."""
    stage.senders_show_versions = True
    capped = await stage.admit("capped", "h", "x", NEWS)
    await asyncio.sleep(14)
    await stage.cap(capped, 1000)
    await asyncio.sleep(1)
    await asyncio.gather(*(stage.saboteur.crash([relay], 1, "old") for relay in "hxy"))
    with stage.expecting([capped], "stalled", "stopped"):
        back_at = stage.now()
        new = await _admit_after_a_long_recovery(stage, "x", back_at)
        await stage.expect_active([new], after_s=1, for_s=5)
        while stage.grants(capped)[-1][1].state != "stopped" and stage.now() < back_at + SERVES_WITHIN_S:
            await asyncio.sleep(0.1)
    _, last = stage.grants(capped)[-1]
    stage.observe(last.state == "stopped" and last.cause["why"] == "lost", f"the sender's last grant is {last}")


@on(mesh(*(link("h" + neighbour) for neighbour in "wxyz")), longest_s=660)
async def follower_with_no_version(stage: Stage) -> None:
    """Two of four replicas stay dead after a power cut. A follower that shows no version keeps its stream."""
    await asyncio.sleep(5)
    *dead, alive = (await stage.clients.look("h", "status")).answer["replicas"][:3]
    stream = await stage.admit("followed", "h", alive, NEWS)
    await asyncio.sleep(2)
    restart = asyncio.create_task(stage.saboteur.crash(sorted(set(stage.valley.relays).difference(dead)), 1))
    async with stage.saboteur.dead(dead):
        await restart
        new = await _admit_after_a_long_recovery(stage, alive, back_at=stage.now())
        await stage.expect_active([stream, new], after_s=RESUME_S)


@on(partial(draw_valley, size=60), watched=False)
async def a_rooftop_stays_dark(stage: Stage) -> None:
    """Within 30 s of a power cut, every home that has a live neighbour takes changes again."""
    graph, relays = stage.valley.graph, stage.valley.relays
    streams = await asyncio.gather(*(stage.admit(f"s-{home}", home, min(graph[home]), BASE_ONLY) for home in relays))

    async def change(stream: Stream, kbps: int, back_at: float) -> None:
        await stage.cap(stream, kbps)
        stage.in_time(stage.now() - back_at, 30, f"the first cap at {stream.home}")
        await stage.clients.look(stream.home, "list")

    for trial, dark in enumerate(stage.rng.sample([relay for relay in relays if graph.degree[relay] > 1], 3)):
        await asyncio.sleep(15)
        lit = [relay for relay in relays if relay != dark]
        darkness = asyncio.create_task(stage.saboteur.crash([dark], 36))
        await stage.saboteur.crash(lit, 1)
        connected = [stream for stream in streams if stream.home != dark and set(graph[stream.home]) != {dark}]
        await asyncio.gather(darkness, *(change(stream, 600 + trial, stage.now()) for stream in connected))
    await stage.expect_active(streams, after_s=15)


# A busy home

_DISHES = [link(ends, 1000) for n in range(5) for ends in pairwise(["gateway", *(f"v{n}-{hop}" for hop in range(4))])]


@on(mesh(*_DISHES))
async def crowd_at_a_gateway(stage: Stage) -> None:
    """It takes 400 starts in 10 s, and no sender stalls."""

    async def watch(n: int) -> None:
        await asyncio.sleep(n / 40)
        stream = await stage.admit(f"s{n}", "gateway", f"v{n % 5}-{stage.rng.randrange(1, 4)}", NEWS)
        await stage.expect_active([stream], after_s=1, for_s=30)

    await asyncio.gather(*map(watch, range(400)))


@on(mesh(link("ab", 1000)), watched=False)
async def busy_home_pauses(stage: Stage) -> None:
    """It has 3,500 streams, which take 7% of the air."""

    async def start_some(first: int) -> list[Stream]:
        return [await stage.admit(f"s{n}", "a", "b", [(10, 50.0), (20, 60.0)]) for n in range(first, first + 35)]

    streams = [stream for some in await asyncio.gather(*map(start_some, range(0, 3500, 35))) for stream in some]
    await stage.expect_active(streams, after_s=5)
    await stage.saboteur.pause(1.5, 1.5, "a")
    await stage.expect_active(streams, after_s=RESUME_S, for_s=5)
    await stage.clients.look("a", "list")


# A slow relay


@on(mesh(*chain("abcdefghi"), loss=0.01))
async def crash_after_a_stutter(stage: Stage) -> None:
    """Pauses in a row could pass for a slow hop, and stretch the timeouts. The stall must come as soon as ever."""
    stream = await stage.admit("far", "a", "i", SMALL)
    for pauses, crash_after_s in [(8, 12), (8, 3), (25, 4)]:
        await stage.expect_active([stream], after_s=15)
        for _ in range(pauses):
            await stage.saboteur.pause(0.9, 0.9, "b")
            await asyncio.sleep(0.02)
        await asyncio.sleep(crash_after_s)
        await stage.saboteur.crash(["b"], 6)


async def _flood_a_slow_relay(stage: Stage, ends: str) -> None:
    running = [await stage.admit(f"running{n}", "a", "d", NEWS) for n in range(5)]
    await asyncio.sleep(15)

    async def fade() -> None:
        await asyncio.sleep(3)
        async with stage.saboteur.faded("c", "d", 0.3):
            await asyncio.sleep(10)

    with stage.expecting(running, "active"):
        async with stage.saboteur.slowed("b", 0.1):
            flood = (stage.admit(f"s{n}", *ends, [(10, 50.0), (20, 60.0)]) for n in range(600))
            _, *newcomers = await asyncio.gather(fade(), *flood)
            await stage.expect_active(newcomers, after_s=1, for_s=20)
        await asyncio.sleep(15)
    async with web.opened(stage.mesh.ports["b"], "GET", "/healthz") as (status, body):
        stage.observe(status == 200, f"with its processor back, the relay says {await body.read()!r}")


@on(mesh(*chain("abc", 1000), link("cd", 20)), watched=False)
async def flood_across_a_slow_relay(stage: Stage) -> None:
    """It has a tenth of a processor, and 600 starts come at once. No stream and no cut may wait for them."""
    await _flood_a_slow_relay(stage, "ac")


@on(mesh(*chain("abc", 1000), link("cd", 20)), watched=False)
async def flood_ahead_of_a_cut(stage: Stage) -> None:
    """The same, but the starts come from the same neighbour as the cut, which must overtake them."""
    await _flood_a_slow_relay(stage, "ca")


# Edges


@on(mesh(link("ab")), watched=False)
async def hostile_requests(stage: Stage) -> None:
    await strangers.ask_for_a_port_too_high(stage)
    await strangers.flood_with_expect_headers(stage)


@on(mesh(link("ab")), watched=False)
async def hostile_viewers(stage: Stage) -> None:
    async with viewers.origin_before_a_server(stage) as origin:
        await viewers.ask_for_other_files(stage, origin)
        await viewers.ask_for_a_long_playlist(stage, origin)
        await viewers.ask_for_a_playlist_that_drips(stage, origin)
        await viewers.ask_for_a_playlist_of_spaces(stage, origin)


@on(mesh(*chain("abcdefghi"), hop_delay_ms=500))
async def half_a_second_a_hop(stage: Stage) -> None:
    """Starts over one hop are admitted, and run. News of a fade might not cross a second in time."""
    await asyncio.sleep(5)
    streams = await asyncio.gather(stage.admit("out", "a", "b", NEWS), stage.admit("back", "d", "c", NEWS))
    await stage.expect_active(streams, after_s=1, for_s=20)


@on(mesh(*chain("abcdefghi"), hop_delay_ms=180, jitter_ms=0, loss=0))
async def fade_on_the_eighth_hop(stage: Stage) -> None:
    """The sender slows within 2 s, even if a relay pauses with the news."""
    stream = await stage.admit("far", "a", "i", NEWS)
    for relay, after_s in [(None, 0), ("h", 0.1), ("h", 0.08), ("g", 0), ("g", 0.3), ("d", 0.8), ("b", 1.1)]:
        await stage.expect_active([stream], after_s=20, for_s=stage.rng.uniform(0.5, 1), least_kbps=2000)
        async with stage.saboteur.faded("h", "i", 0.05):
            faded_at = stage.now() + 0.1
            if relay:
                await asyncio.sleep(0.1 + after_s)
                stage.meanwhile(stage.saboteur.pause(1, 1, relay))
            await asyncio.sleep(faded_at + 2 - stage.now())
            with stage.expecting([stream], "active", "stalled", most_kbps=1000):
                await asyncio.sleep(2.46 if relay else 2)
