"""Strangers, the read-only token, web pages, wrong requests and the command line, beside a stream that must go on."""

import asyncio
import os
import subprocess
import sys
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from socket import socket

from . import web
from .directed import NEWS, chain, enter, link, mesh
from .record import Stream
from .rooftops import Rooftops, rooftops
from .stage import Run, Stage
from .strangers import HUGE_HEAD, resident_mb
from .timely import RESUME_S

FULL, READ = (f"Authorization: Bearer {letter * 32}\r\n" for letter in "fr")
MEMORY_MB = 200
RUNS: list[Run] = []
on = partial(enter, RUNS, launch=rooftops)

CHANGES = (
    ("PUT", "/v1/streams/new", {"to": "c.lan", "ladder": NEWS}),
    ("PUT", "/v1/streams/s/cap", {"kbps": 500}),
    ("DELETE", "/v1/streams/s", None),
    ("GET", "/v1/streams/s/grants", None),
    ("GET", "/v1/grants", None),
)
READINGS = "/v1/streams", "/v1/streams/s", "/v1/streams/s/why", "/v1/status", "/v1/summary", "/metrics"


async def lock(stage: Stage, relay: str) -> None:
    """Restarts the relay with both tokens, so that a caller on loopback is as much a stranger as one on the mesh."""
    assert isinstance(stage.mesh, Rooftops)
    for name, header in ("full", FULL), ("read", READ):
        (stage.mesh.folder / name).write_text(header.split()[-1])
    stage.mesh.api_settings[relay] = 'token_file = "../full"\nread_token_file = "../read"'
    stage.clients.headers[relay] = FULL
    await stage.saboteur.crash([relay], 0)


async def running_stream(stage: Stage) -> Stream:
    stream = stage.name("s", "a", "c", NEWS)
    await stage.clients.ask_patiently(stream, "start", stream.terms)
    stage.meanwhile(stage.clients.follow(stream, shares_a_socket=False, shows_version=True))
    await asyncio.sleep(RESUME_S)
    return stream


async def _expect(stage: Stage, expected: int, method: str, path: str, body: object = None, headers: str = "") -> None:
    status = 0
    with suppress(*web.BROKEN):
        async with web.opened(stage.mesh.ports["a"], method, path, body, headers) as (status, _):
            pass
    stage.observe(status == expected, f"{method} {path} with {headers!r} got {status}, and not {expected}")


async def _only_the_stream_is_listed(stage: Stage) -> None:
    _, listing = await web.fetch(
        stage.mesh.ports["a"], "GET", "/v1/streams", headers=stage.clients.headers.get("a", "")
    )
    found = [(each["stream"]["name"], each["cap"], each["grant"]["state"]) for each in listing]
    stage.observe(found == [("s", None, "active")], f"requests that were turned away left {found}")


@on(mesh(*chain("abc")))
async def tokens(stage: Stage) -> None:
    await lock(stage, "a")
    with stage.expecting([await running_stream(stage)], "active", least_kbps=8000):
        for stranger in "", "Authorization: Bearer " + "x" * 32 + "\r\n":
            await _expect(stage, 200, "GET", "/healthz", headers=stranger)
            for request in (*CHANGES, *(("GET", path, None) for path in READINGS)):
                await _expect(stage, 401, *request, stranger)
        for request in CHANGES:
            await _expect(stage, 403, *request, READ)
        for path in READINGS:
            await _expect(stage, 200, "GET", path, headers=READ)
        await _only_the_stream_is_listed(stage)


@on(mesh(*chain("abc")))
async def wrong_requests(stage: Stage) -> None:
    """Each gets its documented status, and changes nothing. A web page may not follow a stream."""
    stream = await running_stream(stage)
    with stage.expecting([stream], "active", least_kbps=8000):
        await _expect(stage, 409, "PUT", "/v1/streams/s", stream.terms | {"to": "b.lan"})
        await _expect(stage, 404, "PUT", "/v1/streams/other/cap", {"kbps": 500})
        await _expect(stage, 422, "PUT", "/v1/streams/s/cap", {"kbps": 499})
        await _expect(stage, 413, "PUT", "/v1/streams/big", stream.terms | {"to": "x" * 17_000})
        for name in "x" * 65, "%00", "%C3%A9":
            await _expect(stage, 400, "PUT", f"/v1/streams/{name}", stream.terms)
        for ladder in [], [[0, 50]], [[500, 50], [400, 60]], [[500, 50], [600, 40]], [[n, n] for n in range(1, 34)]:
            await _expect(stage, 400, "PUT", "/v1/streams/odd", stream.terms | {"ladder": ladder})
        for page in "Origin: http://evil.example\r\nSec-Fetch-Site: cross-site\r\n", "Sec-Fetch-Site: cross-site\r\n":
            await _expect(stage, 403, "GET", "/v1/streams/s/grants", headers=page)
        await _only_the_stream_is_listed(stage)


@asynccontextmanager
async def connections(stage: Stage, count: int) -> AsyncIterator[list[socket]]:
    """They are made and closed in a thread, so that our own followers are not held up."""
    stack, port = ExitStack(), stage.mesh.ports["a"]
    try:
        yield await asyncio.to_thread(lambda: [stack.enter_context(web.abrupt(port)) for _ in range(count)])
    finally:
        await asyncio.to_thread(stack.close)


async def send(sockets: list[socket], data: bytes) -> None:
    """As much as each will take at once. Our own followers get their turns in between."""
    for n, connection in enumerate(sockets):
        with suppress(OSError):
            connection.setblocking(False)
            connection.send(data)
        if n % 20 == 0:
            await asyncio.sleep(0)


@on(mesh(*chain("abc")), watched=False)
async def greedy_reader(stage: Stage) -> None:
    """The read-only token parks huge headers on 250 connections, and then scrapes on 4,000."""
    await lock(stage, "a")
    with stage.expecting([await running_stream(stage)], "active"):
        async with connections(stage, 250) as readers:
            await send(readers, web.request("GET", "/v1/status", None, READ))
            await asyncio.sleep(1)
            for first in range(0, len(HUGE_HEAD), 100_000):
                await send(readers, HUGE_HEAD[first : first + 100_000])
                await asyncio.sleep(0.2)
            used_mb = resident_mb(stage.mesh.pids["a"])
            stage.observe(used_mb < MEMORY_MB, f"the relay has {used_mb:.0f} MB, and 1.1.0 allowed {MEMORY_MB}")
        async with connections(stage, 4000) as readers:
            for _ in range(2):
                await send(readers, 3 * web.request("GET", "/metrics", None, READ))
                await asyncio.sleep(4)


@on(mesh(*chain("abc")), watched=False)
async def stranger_who_drips(stage: Stage) -> None:
    """The relay has a quarter of a processor. A stranger adds single bytes to 500 long heads, and sends odd headers."""
    await lock(stage, "a")
    with stage.expecting([await running_stream(stage)], "active"):
        async with stage.saboteur.slowed("a", 0.25), connections(stage, 500) as strangers:
            await asyncio.sleep(1)
            await send(strangers, b"x\n" * 7500)
            for _ in range(50):
                await send(strangers, b"x")
                await asyncio.sleep(0.12)
        async with connections(stage, 20) as strangers:
            await send(strangers, b"GET / HTTP/1.1\r\nHost: a\r\nExpect: \xff\r\n\r\n")
            await asyncio.sleep(3)


@on(mesh(link("ab"), link("bc", back=0.4)), watched=False)
async def tiny_base_layer(stage: Stage) -> None:
    """The relay before its last link dies. No other may die of the seat that is left."""
    body = {"to": "c.lan", "ladder": [[5e-324, 50]]}
    await web.fetch(stage.mesh.ports["a"], "PUT", "/v1/streams/tiny", body)
    await asyncio.sleep(2)
    await stage.saboteur.crash(["b"], 4)
    await stage.saboteur.revive()


async def airfare(*arguments: object, **environment: str) -> tuple[int, str]:
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "airfare", *map(str, arguments)),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=os.environ | environment,
    )
    try:
        output, _ = await asyncio.wait_for(process.communicate(), 45)
    except TimeoutError:
        process.kill()
        output, _ = await process.communicate()
    return await process.wait(), output.decode()


@on(mesh(*chain("abc")), watched=False)
async def exit_statuses(stage: Stage) -> None:
    """Of `airfare stream`, and of a relay with a misspelt or impossible setting."""
    url = f"http://127.0.0.1:{stage.mesh.ports['a']}"
    for expected, command in (
        (0, "start news --to c.lan --ladder 500:55,1000:70"),
        (0, "cap news 500"),
        (1, "cap news 100"),
        (1, "cap other 500"),
        (1, "start huge --to c.lan --ladder 500000:55"),
        (2, "start odd --to c.lan --ladder 500:55,400:70"),
        (0, "stop news"),
    ):
        status, output = await airfare("stream", *command.split(), AIRFARE_RELAY=url)
        stage.observe(status == expected, f"`airfare stream {command}` exits with {status}: {output}")
    async with stage.saboteur.dead(["a"]):
        status, output = await airfare("stream", "stop", "news", AIRFARE_RELAY=url)
        stage.observe(status == 2, f"with no answer, `airfare stream stop` exits with {status}: {output}")
        config: Path = stage.mesh.disk("a") / "relay.toml"
        good = config.read_text()
        for name, bad in ("abandon_aftr_s", "abandon_aftr_s = 3"), ("abandon_after_s", "abandon_after_s = -1"):
            config.write_text(good.replace("abandon_after_s = 300", bad))
            status, output = await airfare("relay", "--config", config)
            stage.observe(status == 2 and name in output, f"with `{bad}`, the relay exits with {status}: {output}")


@on(mesh(*chain("abc")))
async def bad_files(stage: Stage) -> None:
    """A key file turns invalid while the relay runs. Then its database is overwritten, and it recovers its stream."""
    stream, key = await running_stream(stage), stage.mesh.key_file.read_text()
    await stage.cap(stream, 1000)
    with stage.expecting([stream], "active"):
        await stage.mesh.give_keys(["a"], "not a key")
        await asyncio.sleep(4)
    await stage.mesh.give_keys(["a"], key.strip())
    await stage.saboteur.crash(["a"], 0, "damaged", {"airfare.db": stage.rng.randbytes(20_000)})
    await stage.expect_active([stream], after_s=RESUME_S)
    stage.observe((stage.mesh.disk("a") / "damaged-airfare.db").exists(), "the damaged database was not kept")
