"""Requests that no honest client sends."""

import asyncio
import re
from contextlib import ExitStack, suppress
from pathlib import Path

from . import web
from .stage import Stage

CONNECTIONS = 250
HUGE_HEAD = b"GET / HTTP/1.1\r\n" + b"".join(b"h%d: %b\r\n" % (n, b"x" * 8000) for n in range(120))
MOST_GROWTH_MB = 30
"""docs/api.md allows each connection 16 KiB of headers, which is 4 MB in all. They send 240 MB."""


async def ask_for_a_port_too_high(stage: Stage) -> None:
    body = {"to": "b.lan", "ladder": [[500, 50]], "port": 65_536}
    status, answer = await web.fetch(stage.mesh.ports["a"], "PUT", "/v1/streams/high", body)
    stage.observe(status == 400, f"a port over 65,535 got {status}: {answer}")


async def flood_with_expect_headers(stage: Stage) -> None:
    """A stranger with no token tries to keep its connections by `Expect:`, and to park huge headers on them."""
    port = max(stage.mesh.ports.values()) + 1
    (stage.mesh.folder / "api.token").write_text("s" * 32)
    async with stage.mesh.by_hand("lone", port, api='token_file = "api.token"') as pid:
        before_mb = resident_mb(pid)
        for expectation in ("x", "100-continue"):
            with ExitStack() as connections:
                for _ in range(CONNECTIONS):
                    reader, writer = await asyncio.open_connection("127.0.0.1", port)
                    connections.callback(_reset, writer)
                    with suppress(*web.BROKEN):
                        writer.write(f"GET /v1/status HTTP/1.1\r\nHost: a\r\nExpect: {expectation}\r\n\r\n".encode())
                        answer = await asyncio.wait_for(reader.read(4096), 2)
                        stage.observe(b" 200 " not in answer, f"a stranger was told {answer!r}")
                        writer.write(HUGE_HEAD)
                await asyncio.sleep(1)
                grown_mb = resident_mb(pid) - before_mb
                stage.observe(grown_mb < MOST_GROWTH_MB, f"`Expect: {expectation}` took {grown_mb:.0f} MB")
        status, _ = await web.fetch(port, "GET", "/v1/status")
        stage.observe(status == 401, f"after the flood, a stranger got {status}")


def _reset(writer: asyncio.StreamWriter) -> None:
    writer.transport.abort()


def resident_mb(pid: int, figure: str = "VmRSS") -> float:
    """`VmHWM` is the most that it has ever had."""
    return int(re.findall(rf"{figure}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1024
