"""Runs an origin until it is told to stop."""

import asyncio
import signal
import socket
import sys
from collections.abc import AsyncIterator, Callable
from contextlib import aclosing, asynccontextmanager, suppress
from dataclasses import replace
from pathlib import Path

from yarl import URL

from airfare.client import Client
from airfare.client.partings import PARTING_S
from airfare.serving import serving
from airfare_video.errors import VideoError
from airfare_video.origin.app import Origin, Settings
from airfare_video.sources.folder import Folder
from airfare_video.sources.server import Server
from airfare_video.sources.source import Source
from airfare_video.tasks import beside

MACHINE_ID = Path("/etc/machine-id")
BUSY_S = 70.0
"""Beside a relay that has just died, a home may say for a minute to ask again for a start."""
THREAD_SWITCH_S = 0.0005
"""How long a thread that works on a long manifest may keep the event loop waiting, at each of its system calls."""


async def serve(
    where: str, relay: str, token: str | None, settings: Settings, address: tuple[str, int], say: Callable[[str], None]
) -> None:
    """`where` is a folder or a URL. Raises VideoError."""
    sys.setswitchinterval(THREAD_SWITCH_S)
    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    # The next run stops what this one leaves, so it need not wait for a relay that cannot save.
    async with _source(where, settings) as source, Client(relay, token, busy_s=BUSY_S, closing_s=PARTING_S) as client:
        terms = replace(settings.terms, origin=lasting_name(client.url, *address))
        origin = Origin(source, client, replace(settings, terms=terms))
        async with serving(origin.app(), *address, public=origin.public) as port, beside(origin.stop_strays()):
            url = str(URL.build(scheme="http", host=address[0], port=port))
            say(f"Serving at {url}")
            root = f"{url}/to/RELAY" if settings.places.any_relay else url
            for title in await origin.listings():
                say(f"  {title.name}: " + "  ".join(f"{root}/{url}" for url in sorted({title.manifest, title.hls})))
                say(f"    for players that never adapt: {root}/{title.auto}")
            await stop.wait()


def lasting_name(relay: str, host: str, port: int) -> str:
    """Names the place that the origin listens at, where no two can run at once. It is empty if that is not known.

    Machines and containers that share a relay may have one host name, or even one image, but not one address too.
    """
    with suppress(OSError, ValueError):
        url = URL(relay)
        family, *_, destination = socket.getaddrinfo(url.host, url.port, type=socket.SOCK_DGRAM)[0]
        with socket.socket(family, socket.SOCK_DGRAM) as probe:
            probe.connect(destination)  # This sends nothing.
            machine = MACHINE_ID.read_text().strip() if MACHINE_ID.exists() else ""
            return f"{machine} {socket.gethostname()} {probe.getsockname()[0]} {host} {port}" if port else ""
    return ""


@asynccontextmanager
async def _source(where: str, settings: Settings) -> AsyncIterator[Source]:
    if "://" in where:
        async with aclosing(Server(where, settings.other_bitrates)) as server:
            yield server
    elif settings.village_cache_bytes or settings.other_bitrates:
        raise VideoError("--in-village and --other-bitrates need the URL of a server, and not a folder")
    elif Path(where).is_dir():
        yield Folder(Path(where))
    else:
        raise VideoError(f"{where} is neither a folder nor a URL")
