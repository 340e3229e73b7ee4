"""Viewers who try to make `airfare origin` fetch what it should not, or to keep it from serving others."""

import asyncio
import posixpath
import re
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import dataclass
from functools import partial
from urllib.parse import unquote

from . import web
from .stage import Stage
from .strangers import resident_mb

HEAD = b"#EXTM3U\n#EXT-X-TARGETDURATION:2\n"
SHORT = HEAD + b"#EXTINF:2,\na.ts\n#EXT-X-ENDLIST\n"
PLAYLISTS = {
    "/videos/spaces.m3u8": HEAD + b"#EXTINF:2,\na" + b" " * 60_000 + b"b.ts\n#EXT-X-ENDLIST\n",
    "/videos/long.m3u8": HEAD + (b"#EXTINF:2,\n%b.ts\n" % (b"a" * 60)) * 40_000 + b"#EXT-X-ENDLIST\n",
}
ESCAPES = ["/notes.txt#.ts", "/notes.txt;.ts", "/%2e%2e/a.ts", "/.%09./admin/a.ts"]
ESCAPES += [f"/a.ts?airfare-{key}=/.%09./admin/reboot%23.m3u8" for key in ("title", "key")]
PIECES = ["/", ".", "..", "#", "?", ";", "\\", "%", "a", "notes.txt", ".ts", ".m3u8", "?airfare-key=/"]
PIECES += ["%2e", "%2f", "%23", "%3f", "%3b", "%09", "%0a", "%00", "%20", "%5c", "%252e", "%2523", "%c0%ae"]
PROMPT_S = 1
MOST_GROWTH_MB = 150
"""A hundred copies of the long playlist would be 300 MB."""


@dataclass
class Origin:
    port: int
    pid: int
    asked: list[str]
    """The target of each request that has reached the server behind it."""

    async def get(self, target: str, address: str = "10.0.0.1") -> int:
        """The status, or 0 if there is none. The target is sent as it is, which no client library would do."""
        with suppress(*web.BROKEN, IndexError):
            reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
            with closing(writer):
                writer.write(f"GET /to/b{target} HTTP/1.0\r\nX-Forwarded-For: {address}\r\n\r\n".encode())
                status = int((await reader.readline()).split()[1])
                while await reader.read(2**16):
                    pass
                return status
        return 0


async def _serve(asked: list[str], reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """It has every file that it is asked for. The first answer for drips.m3u8 never ends."""
    with closing(writer), suppress(*web.BROKEN):
        target = (await reader.readuntil(b"\r\n\r\n")).split(b" ")[1].decode(errors="replace")
        drips = target.endswith("drips.m3u8") and target not in asked
        asked.append(target)
        writer.write(b"HTTP/1.0 200 OK\r\n\r\n" + PLAYLISTS.get(target.partition("?")[0], SHORT))
        while drips:
            writer.write(b"#\n")
            await writer.drain()
            await asyncio.sleep(1)


@asynccontextmanager
async def origin_before_a_server(stage: Stage) -> AsyncIterator[Origin]:
    asked: list[str] = []
    port = max(stage.mesh.ports.values()) + 1
    async with await asyncio.start_server(partial(_serve, asked), "127.0.0.1", port + 1):
        command = [sys.executable, "-m", "airfare", "origin", f"http://127.0.0.1:{port + 1}/videos/", f"--port={port}"]
        command += [f"--relay=http://127.0.0.1:{stage.mesh.ports['a']}", "--any-relay", "--trust-proxy=127.0.0.1"]
        with (stage.mesh.folder / "origin.log").open("w") as log:
            process = await asyncio.create_subprocess_exec(*command, stdout=log, stderr=log)
        try:
            origin = Origin(port, process.pid, asked)
            while await origin.get("/honest.m3u8") != 200:
                assert process.returncode is None
                await asyncio.sleep(0.2)
            yield origin
        finally:
            if process.returncode is None:
                process.kill()
            await process.wait()


async def ask_for_other_files(stage: Stage, origin: Origin) -> None:
    """However a server cuts, decodes and resolves what it is asked for, that must be media in the origin's folder."""
    drawn = ("/" + "".join(stage.rng.choices(PIECES, k=stage.rng.randint(1, 6))) for _ in range(1500))
    for target in [*ESCAPES, *(start + stage.rng.choice([".ts", ".m3u8"]) for start in drawn)]:
        status = await origin.get(target)
        stage.observe(status not in (0, 500), f"{target} got the status {status}")
    stage.observe(len(origin.asked) > 20, "too few requests reached the server to prove anything")
    for target in origin.asked:
        path = target
        for _ in range(3):
            path = unquote(re.split(r"[?#;\0]", path)[0]).replace("\\", "/")
            path = posixpath.normpath(re.sub(r"[\t\n]", "", path))
            kept = path.startswith("/videos/") and path.endswith((".ts", ".m3u8"))
            stage.observe(kept, f"the server was asked for {target}")


async def _serves_a_bystander(stage: Stage, origin: Origin, trouble: str) -> None:
    began = stage.now()
    status = await origin.get("/honest.m3u8", "10.0.0.2")
    took_s = stage.now() - began
    stage.observe(status == 200 and took_s < PROMPT_S, f"beside {trouble}, a viewer got {status} after {took_s:.1f} s")


async def ask_for_a_long_playlist(stage: Stage, origin: Origin) -> None:
    await _serves_a_bystander(stage, origin, "nobody")
    before_mb = resident_mb(origin.pid)
    flood = [asyncio.create_task(origin.get(f"/long.m3u8?{n}", "10.0.0.3")) for n in range(100)]
    for _ in range(15):
        await asyncio.sleep(1)
        await _serves_a_bystander(stage, origin, "a flood of requests for a long playlist")
        grown_mb = resident_mb(origin.pid) - before_mb
        stage.observe(grown_mb < MOST_GROWTH_MB, f"one address took {grown_mb:.0f} MB")
    for request in flood:
        request.cancel()


async def ask_for_a_playlist_that_drips(stage: Stage, origin: Origin) -> None:
    """docs/video.md gives a server 30 s for a manifest."""
    first = asyncio.create_task(origin.get("/drips.m3u8", "10.0.0.4"))
    await asyncio.sleep(15)
    later = asyncio.create_task(origin.get("/drips.m3u8", "10.0.0.5"))
    await asyncio.sleep(17)
    statuses = [None if request.cancel() else request.result() for request in (first, later)]
    stage.observe(statuses == [504, 200], f"the first viewer of a playlist that drips, and a later one, got {statuses}")


async def ask_for_a_playlist_of_spaces(stage: Stage, origin: Origin) -> None:
    request = asyncio.create_task(origin.get("/spaces.m3u8", "10.0.0.6"))
    await asyncio.sleep(0.3)
    await _serves_a_bystander(stage, origin, "a playlist of spaces")
    await request
