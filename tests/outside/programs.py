"""The origin and the map, each as its own process beside real relays, as viewers and operators see them."""

import asyncio
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing, suppress
from functools import partial
from urllib.parse import quote

from . import web
from .access import lock
from .directed import NEWS, chain, enter, link, mesh
from .mesh import listens
from .rooftops import rooftops
from .stage import Run, Stage
from .timely import FORGIVEN_S

IDLE_S = 15
SEGMENTS = 60
RENDITIONS = {"low": 400, "high": 1600}
RUNS: list[Run] = []
on = partial(enter, RUNS, watched=False)


def spare_port(stage: Stage) -> int:
    return max(stage.mesh.ports.values()) + 1


@asynccontextmanager
async def program(stage: Stage, *arguments: object, port: int = 0) -> AsyncIterator[asyncio.subprocess.Process]:
    """By default it listens on the spare port. It is killed at the end."""
    port, output = port or spare_port(stage), stage.mesh.folder / f"{arguments[0]}.log"
    with output.open("a") as log:
        command = sys.executable, "-m", "airfare", *map(str, arguments), f"--port={port}"
        process = await asyncio.create_subprocess_exec(*command, stdout=log, stderr=log)
    try:
        while not await listens(port):
            assert process.returncode is None, output.read_text()
            await asyncio.sleep(0.1)
        yield process
        stage.observe("Traceback" not in output.read_text(), output.read_text())
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()


def film_origin(stage: Stage, relay_port: int | None = None):
    """It serves one film, in segments of 2 s."""
    film = stage.mesh.folder / "television/film"
    film.mkdir(parents=True, exist_ok=True)
    (film.parent / "private.mp4").write_bytes(b"private")
    variants = (f"#EXT-X-STREAM-INF:BANDWIDTH={kbps * 1000}\n{name}.m3u8\n" for name, kbps in RENDITIONS.items())
    (film / "manifest.m3u8").write_text("#EXTM3U\n" + "".join(variants))
    for name, kbps in RENDITIONS.items():
        segments = "".join(f"#EXTINF:2,\n{name}-{n}.ts\n" for n in range(SEGMENTS))
        (film / f"{name}.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n{segments}#EXT-X-ENDLIST\n")
        for n in range(SEGMENTS):
            (film / f"{name}-{n}.ts").write_bytes(bytes([n]) * kbps * 250)
    relay = f"--relay=http://127.0.0.1:{relay_port or stage.mesh.ports['a']}"
    return program(stage, "origin", film.parent, relay, "--subnet=10.0.0.0/8=c", "--trust-proxy=127.0.0.1")


async def _get(stage: Stage, household: int, path: str) -> tuple[int, bytes]:
    address = f"X-Forwarded-For: 10.0.0.{household}\r\n"
    with suppress(*web.BROKEN):
        async with asyncio.timeout(40), web.opened(spare_port(stage), "GET", path, headers=address) as (status, body):
            return status, await body.read()
    return 0, b""


async def _watch(stage: Stage, household: int, segments: int, screen: str = "") -> int:
    """Plays the lowest rendition in real time. Returns the first status other than 200, if there is one."""
    for path in "manifest.m3u8", "low.m3u8":
        if (status := (await _get(stage, household, f"{screen}/film/{path}"))[0]) != 200:
            return status
    for n in range(segments):
        (status, body), _ = await asyncio.gather(_get(stage, household, f"{screen}/film/low-{n}.ts"), asyncio.sleep(2))
        if status != 200:
            return status
        stage.observe(body == bytes([n]) * RENDITIONS["low"] * 250, f"segment {n} came as {len(body)} other bytes")
    return 200


async def _streams(stage: Stage) -> list[str]:
    _, listing = await web.fetch(stage.mesh.ports["a"], "GET", "/v1/streams")
    return [each["stream"]["name"] for each in listing if each["grant"]["state"] != "stopped"]


@on(mesh(link("ab"), link("bc", 2)))
async def origin_that_is_killed(stage: Stage) -> None:
    """Three households fill the path, and a fourth is turned away. The three get their air back after the restart."""
    async with film_origin(stage):
        viewers = asyncio.gather(*(_watch(stage, household, 6) for household in (1, 2, 3)))
        await asyncio.sleep(5)
        statuses = [await _watch(stage, 4, 1), *await viewers]
        stage.observe(statuses == [503, 200, 200, 200], f"a fourth household and the three got {statuses}")

    async def come_back(household: int) -> None:
        with stage.within(30, "playing again"), suppress(TimeoutError):
            async with asyncio.timeout(40):
                while await _watch(stage, household, 1) != 200:
                    await asyncio.sleep(2)

    async with film_origin(stage):
        await asyncio.gather(*map(come_back, (1, 2, 3)))


@on(mesh(*chain("abc", 10)))
async def households_at_an_origin(stage: Stage) -> None:
    """One stream for three screens, 410 after an operator's stop, and none left after a relay's outage."""
    async with film_origin(stage):
        statuses = await asyncio.gather(*(_watch(stage, 1, 3, f"/screen/{screen}") for screen in "xyz"))
        streams = await _streams(stage)
        stage.observe(statuses == [200] * 3 and len(streams) == 1, f"three screens got {statuses}, on {streams}")
        _, metrics = await _get(stage, 9, "/metrics")
        stage.observe(b"10.0.0.1" not in metrics and b"film" not in metrics, "a metric names a viewer or a title")
        status, _ = await _get(stage, 1, "/film/../private.mp4")
        stage.observe(status != 200, "a video that belongs to no title is served")

        await web.fetch(stage.mesh.ports["a"], "DELETE", f"/v1/streams/{quote(streams[0], safe='')}")
        await asyncio.sleep(1)
        status = await _watch(stage, 1, 1, "/screen/x")
        stage.observe(status == 410, f"after an operator's stop, the viewer got {status}")

        await asyncio.gather(*(_watch(stage, household, 2) for household in (2, 3)))
        died_at = stage.now()
        async with stage.saboteur.dead(["a"]):
            await asyncio.sleep(IDLE_S + 10)
            statuses = [(await _get(stage, 4, "/health"))[0], await _watch(stage, 4, 1)]
            stage.observe(statuses == [503, 503], f"with no relay, the health check and a new viewer got {statuses}")
        backoff_s = stage.now() - died_at  # A player's TCP may wait for as long as the outage has lasted.
        await asyncio.sleep(backoff_s + IDLE_S + 10)
        streams = await _streams(stage)
        stage.observe(not streams, f"viewers who left while the relay was down still have {streams}")


@on(mesh(*chain("abc", 10)))
async def household_that_comes_back_to_no_path(stage: Stage) -> None:
    """Its earlier stream has stopped. Like any other it must get 503, and not a 200 whose body never comes."""
    async with film_origin(stage):
        await _watch(stage, 1, 2)
        await asyncio.sleep(IDLE_S + 5)
        stage.observe(not await _streams(stage), "its stream has not stopped")
        async with stage.saboteur.dead(["c"]):
            await asyncio.sleep(3)
            status, body = await _get(stage, 1, "/film/low-3.ts")
            stage.observe(status == 503, f"with no path, it got {status or 'no whole answer'} and {len(body)} bytes")


async def _claim_to_shape(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Passes a connection on to a relay, and changes only its word that it shapes no traffic."""

    async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with closing(sink), suppress(*web.BROKEN):
            while data := await source.read(2**16):
                sink.write(data.replace(b'"shapes":false', b'"shapes":true '))

    with closing(writer), suppress(*web.BROKEN):
        from_relay, to_relay = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(copy(reader, to_relay), copy(from_relay, writer))


@on(mesh(*chain("abc", 10)))
async def viewer_while_a_relay_that_shapes_is_down(stage: Stage) -> None:
    """The origin leaves the pacing to such a relay, and serves a stream that is still starting. But none will start."""
    port = spare_port(stage) + 1
    proxy = await asyncio.start_server(partial(_claim_to_shape, stage.mesh.ports["a"]), "127.0.0.1", port)
    with closing(proxy):
        async with film_origin(stage, port):
            stage.observe(await _watch(stage, 1, 2) == 200, "the first viewer could not watch")
            async with stage.saboteur.dead(["a"]):
                await asyncio.sleep(IDLE_S)
                status, body = await _get(stage, 2, "/film/high-0.ts")
                stage.observe(status == 503, f"a new viewer got {status} and {len(body)} bytes, with no stream")


@on(mesh(*chain("abc", 10)))
async def viewer_beside_a_greedy_address(stage: Stage) -> None:
    """It asks for very deep paths on 120 connections, for 20 s. The viewer's ten segments must come in real time.

    A pause of over 1.05 s would also stall every stream of the origin's, so no small answer may take as long.
    """

    async def pester() -> None:
        while True:
            with suppress(*web.BROKEN):
                async with web.kept_alive(spare_port(stage), "X-Forwarded-For: 10.0.0.66\r\n") as ask:
                    while True:
                        await ask("GET", "/a" * 2000 + "/x.ts")
                        await asyncio.sleep(0.01)
            await asyncio.sleep(0.01)

    async def browse() -> None:
        while True:
            with stage.within(FORGIVEN_S, "a bystander's manifest"):
                await _get(stage, 2, "/film/manifest.m3u8")
            await asyncio.sleep(0.5)

    async with film_origin(stage):
        await _watch(stage, 1, 2)
        pests = [stage.meanwhile(browse()), *(stage.meanwhile(pester()) for _ in range(120))]
        with stage.within(24, "20 s of video"):
            status = await _watch(stage, 1, 10)
        stage.observe(status == 200, f"the viewer got {status}")
        for pest in pests:
            pest.cancel()


@on(mesh(*chain("abc"), link("ad"), link("ae")), launch=rooftops)
async def map_of_a_troubled_mesh(stage: Stage) -> None:
    """One relay is dead, and one asks for a token that the map has not got. The dead one outlasts the map's restart."""
    stream = await stage.admit("s", "a", "c", NEWS)
    arguments = "map", f"127.0.0.1:{stage.mesh.ports['a']}", "--state-file", stage.mesh.folder / "map.json"

    async def expect(**healths: str) -> None:
        for _ in range(20):
            await asyncio.sleep(1)
            _, view = await web.fetch(spare_port(stage), "GET", "/api/view")
        shown = {relay["id"]: relay["health"] for relay in view["mesh"]["relays"]}
        stage.observe(shown == dict.fromkeys("abcde", "up") | healths, f"the map shows {shown}, and not {healths}")

    await asyncio.sleep(1)
    with stage.expecting([stream], "active"):
        async with program(stage, *arguments):
            await expect()
            await stage.saboteur.kill("d")
            await lock(stage, "e")
            await expect(d="down", e="unreadable")
            await asyncio.sleep(25)
        async with program(stage, *arguments):
            await expect(d="down", e="unreadable")
