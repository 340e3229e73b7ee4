"""A bystander downloads video as fast as it may, while others treat the origin badly. It must keep 90% of its rate.

Its rate is first measured beside one honest viewer at another address, behind the same link of 8.8 Mbps.
"""

import asyncio
import itertools
import time
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import aiohttp

from airfare.client import Client
from airfare.model.stream import Grant
from airfare_lab.emulator import Mesh
from tests.players import footage
from tests.players.meshes import AMPLE_MBPS, TRUNK, valley
from tests.players.servers import free_port, nginx, origin
from tests.players.trial import in_words, note_grants

SHARED_MBPS = 8.8
SETTLE_S, MEASURE_S = 12, 15
LEAST_SHARE = 0.9
OTHERS = [f"house-{number}" for number in range(1, 21)]
SEGMENT = "film/chunk-stream7-00001.m4s"
LONG_SEGMENTS = 40_000

Get = Callable[..., Awaitable[None]]


async def _watch(get: Get, screen: str = "only") -> None:
    await get(f"screen/{screen}/film/manifest.mpd")
    while True:
        await get(f"screen/{screen}/{SEGMENT}")


async def _many_screens(get: Get) -> None:
    await asyncio.gather(*(_watch(get, str(screen)) for screen in range(16)))


async def _start_and_leave(get: Get) -> None:
    for screen in itertools.count():
        await get(f"screen/{screen}/film/manifest.mpd")
        await get(f"screen/{screen}/film/manifest.mpd", method="POST")


async def _flood_of_manifests(get: Get) -> None:
    async def ask(screen: int) -> None:
        for number in itertools.count():
            await get(f"screen/{screen}-{number}/film/long.m3u8?{screen}-{number}")

    await asyncio.gather(*map(ask, range(100)))


async def _twenty_on_a_long_playlist(get: Get) -> None:
    async def watch(house: str) -> None:
        for name in ("long-master.auto.m3u8", "long-master.m3u8.track-auto.m3u8", "long.m3u8"):
            await get(f"film/{name}", house=house)
        for number in itertools.count():
            await get(f"film/long-master.m3u8.track-auto-{number}.ts", house=house)
            await asyncio.sleep(1)

    await asyncio.gather(_watch(get), *map(watch, OTHERS))


TROUBLES = {
    "one honest viewer": _watch,
    "one address with 16 screens": _many_screens,
    "one address that starts and leaves in a loop": _start_and_leave,
    "one address that asks for a long playlist on 100 connections": _flood_of_manifests,
    "twenty more viewers, of a long playlist": _twenty_on_a_long_playlist,
}


def run(folder: Path) -> bool:
    """Prints a table, and says whether it passed."""
    folder.mkdir(parents=True)
    with Mesh(valley(["shared", *OTHERS], AMPLE_MBPS, SHARED_MBPS)) as mesh:
        rates = asyncio.run(_measure(mesh, folder))
    return min(rates) >= LEAST_SHARE * rates[0] > 0


async def _measure(mesh: Mesh, folder: Path) -> list[float]:
    async with AsyncExitStack() as stack:
        await mesh.start()
        root, port = stack.enter_context(footage.television()), free_port()
        _write_long_title(root / "film")
        server = f"http://127.0.0.1:{await stack.enter_async_context(nginx(root, folder))}"
        options = "--any-relay", "--trust-proxy=127.0.0.1"
        serving = origin(server, mesh.url(TRUNK[0]), port, folder / "origin.log", *options)
        process = await stack.enter_async_context(serving)
        http = await stack.enter_async_context(aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)))
        await mesh.until(0)
        grants: list[tuple[float, Grant]] = []
        stack.callback(asyncio.create_task(note_grants(mesh, lambda to: grants if to == "shared" else [])).cancel)

        def getter(address: str, received: list[int]) -> Get:
            async def get(path: str, method: str = "GET", house: str = "shared") -> None:
                url, headers = f"http://127.0.0.1:{port}/to/{house}/{path}", {"X-Forwarded-For": address}
                async with http.request(method, url, headers=headers, auto_decompress=False) as response:
                    async for chunk in response.content.iter_any():
                        received[0] += len(chunk)
                await asyncio.sleep(0 if response.ok else 0.1)

            return get

        print("\n| beside | the bystander's Mbps | the others' Mbps | the origin's peak MB |\n" + "| --- " * 4 + "|")
        rates = []
        for number, (name, trouble) in enumerate(TROUBLES.items()):
            theirs, ours = [0], [0]
            tasks = [asyncio.create_task(trouble(getter(f"10.2.1.{number}", theirs)))]
            await asyncio.sleep(SETTLE_S / 2)
            tasks.append(asyncio.create_task(_watch(getter(f"10.2.2.{number}", ours))))
            await asyncio.sleep(SETTLE_S)
            theirs[0], ours[0], began = 0, 0, time.monotonic()
            await asyncio.sleep(MEASURE_S)
            our_mbps, their_mbps = (8e-6 * each[0] / (time.monotonic() - began) for each in (ours, theirs))
            rates.append(our_mbps)
            print(f"| {name} | {our_mbps:.2f} | {their_mbps:.2f} | {_peak_mb(process.pid)} |", flush=True)
            for task in tasks:
                task.cancel()
                with suppress(asyncio.CancelledError):
                    await task
            (folder / f"{name}.story").write_text("".join(f"{at - began:6.1f} {it}\n" for at, it in in_words(grants)))
            async with Client(mesh.url(TRUNK[0])) as home:
                while any(session.grant.kbps for session in await home.sessions()):
                    await asyncio.sleep(1)
            grants.clear()
        return rates


def _write_long_title(folder: Path) -> None:
    """A day's recording, in a playlist of 3 MB. Every segment is the same file."""
    (folder / "same.ts").write_bytes(bytes(100_000))
    segments = "".join(f"#EXTINF:2.000,\nsame.ts?part={number:050}\n" for number in range(LONG_SEGMENTS))
    (folder / "long.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n{segments}#EXT-X-ENDLIST\n")
    variants = (f"#EXT-X-STREAM-INF:BANDWIDTH={kbps}000\nlong.m3u8?{kbps}\n" for kbps in (400, 800))
    (folder / "long-master.m3u8").write_text("#EXTM3U\n" + "".join(variants))


def _peak_mb(pid: int) -> int:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(status["VmHWM"].split()[0]) // 1000
