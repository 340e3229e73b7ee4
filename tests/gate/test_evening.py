"""The small case of `make packets`: three relays and a gate on trunks of 20 Mbps, judged at the receivers."""

import asyncio
import contextlib
import math
import time

import pytest

from airfare.client import Client, Sender
from airfare.model.stream import Borrowing, Match, Result, Stream
from airfare.radio.linux.shaping.classes import class_id
from airfare_lab.packets.mesh import Mesh
from airfare_lab.packets.receivers import Call
from airfare_lab.packets.rooftop import API
from airfare_lab.packets.script import Habit, Plan, Script, Trunk
from tests.radio.linux.namespaces import require
from tests.radio.linux.roofs import FIRST_LANES, start, udp_socket
from tests.radio.linux.traffic import PAYLOAD_BYTES, Download, Traffic, until

pytestmark = pytest.mark.realtime

LADDER = ((500, 50.0), (4000, 70.0), (7350, 96.0))
FILM_PORT, FILE_PORT = 7480, 443
LINK_MBPS = 20
SCRIPT = Script(
    duration_s=60,
    gateways=("town",),
    trunks=(Trunk(("town", "ridge"), LINK_MBPS), Trunk(("ridge", "dale"), LINK_MBPS)),
    households=(Plan("dale", Habit.WATCH), *[Plan("dale", Habit.DOWNLOAD)] * 4),
)
SLOW_FIRST_HOP = (Trunk(("town", "dale"), 6),)
SLOW_SECOND_HOP = (Trunk(("town", "ridge"), 50), Trunk(("ridge", "dale"), 6))
CALL_S = 0.15


async def shaped_households(client):
    return (await client.status()).gate.report.managed


async def fill_the_link(downloads, kbps):
    async def it_is_full():
        return sum(await asyncio.gather(*(each.kbps(2) for each in downloads))) > 0.85 * kbps

    await eventually(it_is_full, "the downloads to fill the link")


async def eventually(check, what):
    give_up_at = time.monotonic() + 60
    while not await check():
        assert time.monotonic() < give_up_at, f"waited a minute for {what}"
        await asyncio.sleep(0.2)


async def flood_with_small_packets(mesh):
    with udp_socket(mesh.internet, mesh.households[0].address) as out:
        while True:
            for each in mesh.households * 2:
                out.sendto(bytes(270), (each.address, 9))
            await asyncio.sleep(0.02)


async def evening(mesh, stack, client):
    def download(household, port=FILE_PORT):
        flow = Download(mesh.internet, household.namespace, household.address, port)
        return stack.enter_context(contextlib.closing(flow))

    async def each_download_gets_its_share():
        received = await asyncio.gather(*(each.kbps(2) for each in downloads))
        print(f"received {received}")
        return received == pytest.approx([(0.95 * LINK_MBPS * 1000 - LADDER[-1][0]) / len(downloads)] * 4, rel=0.1)

    async def the_link_is_full():
        received = await asyncio.gather(*(each.kbps() for each in downloads))
        return await shaped_households(client) == len(downloads) and sum(received) > 0.85 * LINK_MBPS * 1000

    async def the_call_is_prompt():
        since = time.time()
        await asyncio.sleep(2.5)
        delays = [delay for at, delay in call.delays.items() if since <= at < since + 2]
        print(f"the call's worst delay is {max(delays):.3f} s")
        return max(delays) < 0.05

    async def the_gate_is_missed():
        return not (await client.status()).gate.running

    viewer, *others = mesh.households
    downloads = [download(household) for household in others]
    await eventually(the_link_is_full, "the downloads to fill the link")

    film = Stream("film", viewer.address, LADDER, time.time(), match=Match("tcp", destination_port=FILM_PORT))
    async with Sender(client, film.name) as sender:
        assert (await sender.start(film)).result is Result.OK
        await until(lambda: sender.grant.kbps == LADDER[-1][0], "the film's top layer")
        watching = download(viewer, FILM_PORT)
        await watching.settles_at(LADDER[-1][0])
        await eventually(each_download_gets_its_share, "each download to get its share of the rest")
        call = Call(mesh.internet, others[0].namespace, others[0].address)
        talking = asyncio.create_task(call.talk())
        await eventually(the_call_is_prompt, "a call to pass its own household's download")
        talking.cancel()

        late = download(viewer)
        for is_gated in True, False:
            await late.kbps(3)  # for TCP to settle
            film_kbps, *rest = await asyncio.gather(*(each.kbps(6) for each in (watching, late, *downloads)))
            print(f"the film got {film_kbps}, and the downloads {rest}")
            assert film_kbps >= 0.95 * LADDER[-1][0]
            assert min(rest) >= 0.045 * LINK_MBPS * 1000  # 5% in frames is 4.9% in TCP's payload, less what it repeats
            assert sum(rest) >= 0.9 * (0.95 * LINK_MBPS * 1000 - LADDER[-1][0])
            if is_gated:
                mesh.gateways[0].gate.kill()
                await eventually(the_gate_is_missed, "the relay to miss its gate")


def play(tmp_path, script, story):
    async def run(mesh, stack):
        await mesh.start_airfare()
        async with Client(API) as client:
            await story(mesh, stack, client)

    require()
    with contextlib.ExitStack() as stack:
        mesh = Mesh(stack, tmp_path, script)
        mesh.route()
        with mesh.gateways[0].namespace.entered():
            asyncio.run(run(mesh, stack))


def test_a_film_and_a_call_are_protected_beside_four_downloads_that_never_ask_even_when_the_gate_dies(tmp_path):
    play(tmp_path, SCRIPT, evening)


def second_hop_filled_by(kbps):
    return SLOW_SECOND_HOP[0], Trunk(("ridge", "dale"), round(kbps / 905, 3))


def delays_of_a_call(tmp_path, trunks, at_their_start=False):
    """In order, over 10 s beside four downloads."""
    delays = []

    async def story(mesh, stack, client):
        if at_their_start and trunks is SLOW_SECOND_HOP:  # A call must not depend on how short the lanes' queues are.
            deep = (f"qdisc replace dev to-dale parent {class_id(lane)} pfifo limit 1000" for lane in FIRST_LANES)
            mesh.rooftops["ridge"].namespace.feed("tc -batch -", deep)
        flows = (Download(mesh.internet, each.namespace, each.address, FILE_PORT) for each in mesh.households)
        downloads = [stack.enter_context(contextlib.closing(each)) for each in flows]
        if not at_their_start:
            await fill_the_link(downloads, 1000 * trunks[-1].mbps)
            await asyncio.sleep(20)  # for the gate to see that they are downloads, and the queues to drain
        call = Call(mesh.internet, mesh.households[0].namespace, mesh.households[0].address)
        talking, since = asyncio.create_task(call.talk()), time.time()
        await asyncio.sleep(11)
        talking.cancel()
        delays.extend(sorted(delay for at, delay in call.delays.items() if at < since + 10))
        print(f"the call's median delay is {delays[len(delays) // 2]:.3f} s, and its worst {delays[-1]:.3f} s")

    households = (Plan("dale", Habit.WATCH),) * 4
    play(tmp_path, Script(duration_s=60, gateways=("town",), trunks=trunks, households=households), story)
    return delays


def test_a_call_does_not_wait_behind_downloads_at_the_gateway(tmp_path):
    delays = delays_of_a_call(tmp_path, SLOW_FIRST_HOP, at_their_start=True)
    assert delays[len(delays) * 9 // 10] < CALL_S


def test_a_call_does_not_wait_behind_downloads_that_have_filled_a_slow_link(tmp_path):
    delays = delays_of_a_call(tmp_path, second_hop_filled_by(4 * 1250))
    assert delays[len(delays) * 9 // 10] < CALL_S


def test_a_call_does_not_wait_behind_downloads_that_are_starting(tmp_path):
    assert delays_of_a_call(tmp_path, SLOW_SECOND_HOP, at_their_start=True)[-1] < CALL_S


@pytest.mark.parametrize("layers", [2, 6])
def test_upper_layers_do_not_wait_behind_downloads_at_a_later_relay(tmp_path, layers):
    """A copy with no grant takes its 5% there. The sixth layer has the same mark as the downloads.

    With a weight of 1, the top layer would be worth no more than the downloads', and might not be granted.
    """
    ladder = tuple((1200 * n / layers, 50.0 + n) for n in range(1, layers + 1))
    trunks = second_hop_filled_by(1200 + 4 * 1000)

    async def story(mesh, stack, client):
        town, dale = mesh.gateways[0], mesh.rooftops["dale"]
        async with Sender(client, "news") as sender:
            await start(sender, Stream("news", dale.v4, ladder, time.time(), weight=100, port=5004))
            await until(lambda: sender.grant.kbps == 1200, "the top layer")
            ends = [(mesh.internet, each.namespace, each.address) for each in mesh.households]
            ends.append((town.namespace, dale.namespace, dale.v4))
            downloads = [stack.enter_context(contextlib.closing(Download(*each, FILE_PORT, b"cubic"))) for each in ends]
            news = stack.enter_context(contextlib.closing(Traffic(town.namespace, dale.namespace, dale.v4, 5004)))
            # If it made up for a pause of this process, it would exceed its grant, and wait in its own queue.
            playing = asyncio.create_task(news.play(ladder, lambda: sender.grant.kbps, catch_up_s=0.02))
            await fill_the_link(downloads, 1000 * trunks[-1].mbps - 1200)
            await asyncio.sleep(20)  # for TCP to fill the queue
            first, packets = news.sent[layers - 1], 5 * 1200 / layers * 125 / PAYLOAD_BYTES
            await until(lambda: news.sent[layers - 1] >= first + packets, "5 s of the top layer")
            playing.cancel()
            await asyncio.sleep(1)
        delays = sorted(news.delays_s(layers - 1, range(first, news.sent[layers - 1])))
        print(f"the top layer's median delay is {delays[len(delays) // 2]:.3f} s, and its worst {delays[-1]:.3f} s")
        assert delays[len(delays) * 9 // 10] < 0.1 and delays[-1] < math.inf

    households = (Plan("dale", Habit.WATCH),) * 4
    play(tmp_path, Script(duration_s=60, gateways=("town",), trunks=trunks, households=households), story)


@pytest.mark.parametrize(
    "trunks",
    [(Trunk(("town", "dale"), 3),), (Trunk(("town", "ridge"), 50), Trunk(("ridge", "dale"), 3))],
    ids=["first hop", "second hop"],
)
def test_a_flood_of_small_packets_takes_nothing_from_the_base_layer_of_a_film_that_borrows(tmp_path, trunks):
    """A stranger on the internet sends each household as much as passes for calls, and a copy takes its own share."""
    base_kbps = 2750

    async def story(mesh, stack, client):
        async def it_has_its_base_layer():
            print(kbps := await watching.kbps(8))
            return kbps >= 0.97 * base_kbps

        viewer, town, dale = mesh.households[0], mesh.gateways[0], mesh.rooftops["dale"]
        match = Match("tcp", destination_port=FILM_PORT, borrows=Borrowing.FIRST)
        async with Sender(client, "film") as sender:
            await start(sender, Stream("film", viewer.address, ((base_kbps, 50.0),), time.time(), match=match))
            ends = (mesh.internet, viewer.namespace, viewer.address), (town.namespace, dale.namespace, dale.v4)
            watching, _ = (stack.enter_context(contextlib.closing(Download(*each, FILM_PORT))) for each in ends)
            flooding = asyncio.create_task(flood_with_small_packets(mesh))
            await asyncio.sleep(10)  # for the bursts to be used up
            await eventually(it_has_its_base_layer, "the film to have its base layer")
            flooding.cancel()

    households = (Plan("dale", Habit.WATCH),) * 6
    play(tmp_path, Script(duration_s=60, gateways=("town",), trunks=trunks, households=households), story)


def test_a_film_keeps_its_base_layer_at_a_later_relay_beside_other_films_downloads_and_small_packets(tmp_path):
    base_kbps = 3000

    async def story(mesh, stack, client):
        def download(household, port):
            flow = Download(mesh.internet, household.namespace, household.address, port, b"cubic")
            return stack.enter_context(contextlib.closing(flow))

        async def it_has_its_base_layer():
            print(kbps := await watching.kbps(12))
            return kbps >= 0.97 * base_kbps

        match = Match("tcp", destination_port=FILM_PORT, borrows=Borrowing.FIRST)
        async with contextlib.AsyncExitStack() as senders:
            for each, kbps in zip(mesh.households, (base_kbps, 400, 400, 400), strict=False):
                sender = await senders.enter_async_context(Sender(client, each.address))
                await start(sender, Stream(each.address, each.address, ((kbps, 50.0),), time.time(), match=match))
            watching, *_ = [download(each, FILM_PORT) for each in mesh.households[:4]]
            for each in mesh.households[:5]:
                download(each, FILE_PORT)
            flooding = asyncio.create_task(flood_with_small_packets(mesh))
            await asyncio.sleep(20)  # for the gate to see that they are downloads, and for them to fill the queue
            await eventually(it_has_its_base_layer, "the film to have its base layer")
            flooding.cancel()

    households = (Plan("dale", Habit.WATCH),) * 6
    play(tmp_path, Script(duration_s=60, gateways=("town",), trunks=SLOW_SECOND_HOP, households=households), story)
