"""The two servers that the players fetch from: airfare's origin, and nginx."""

import asyncio
import atexit
import socket
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from airfare_lab.harness.nginx import configure_nginx
from airfare_lab.harness.processes import Process, running
from tests.daemon.rooftops import AIRFARE

SERVER = """
listen {port};
root {root};
add_header Access-Control-Allow-Origin * always;
# GStreamer does not know a manifest with so long a first tag, and so could not be compared at all.
sub_filter_types application/dash+xml;
sub_filter 'xsi:schemaLocation="urn:mpeg:DASH:schema:MPD:2011 {schema}"' '';
location = /time {{ return 200 $time_iso8601; }}
"""
SCHEMA = "http://standards.iso.org/ittf/PubliclyAvailableStandards/MPEG-DASH_schema_files/DASH-MPD.xsd"


@asynccontextmanager
async def origin(source: object, relay: str, port: int, log: Path, *options: str) -> AsyncIterator[Process]:
    with running(
        [AIRFARE, "origin", source, "--relay", relay, "--port", port, "--host=0.0.0.0", *options], log
    ) as process:
        await asyncio.wait_for(_listening(port, process, log), 600)
        yield process


@asynccontextmanager
async def nginx(root: Path, folder: Path) -> AsyncIterator[int]:
    port = free_port()
    command = configure_nginx(folder, SERVER.format(port=port, root=root, schema=SCHEMA))
    with running(command, log := folder / "nginx.log") as process:
        await asyncio.wait_for(_listening(port, process, log), 600)
        yield port


def free_port() -> int:
    """One that the kernel gives to nobody who asks for port 0, for as long as this process lives.

    A port is free for others once its probe is closed. But servers may share a port with a socket that is only bound.
    """
    atexit.register((holder := socket.socket()).close)
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("0.0.0.0", 0))
    return holder.getsockname()[1]


async def _listening(port: int, process: Process, log: Path) -> None:
    while process.poll() is None:
        with suppress(OSError):
            return socket.create_connection(("127.0.0.1", port)).close()
        await asyncio.sleep(0.1)
    raise RuntimeError(f"The server has ended: {log.read_text()}")
