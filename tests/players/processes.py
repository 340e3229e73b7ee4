"""Programs that end with the run."""

import asyncio
import os
import signal
import socket
import subprocess
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from pathlib import Path

from tests.daemon.rooftops import AIRFARE

NGINX = """daemon off; master_process off; pid {folder}/nginx.pid; error_log stderr;
events {{}}
http {{
  access_log off;
  types {{ application/dash+xml mpd; application/vnd.apple.mpegurl m3u8; video/mp4 m4s; }}
  add_header Access-Control-Allow-Origin * always;
  server {{
    listen {port};
    root {root};
    # GStreamer does not know a manifest with so long a first tag, and so could not be compared at all.
    sub_filter_types application/dash+xml;
    sub_filter 'xsi:schemaLocation="urn:mpeg:DASH:schema:MPD:2011 {schema}"' '';
    location = /time {{ return 200 $time_iso8601; }}
  }}
}}"""
SCHEMA = "http://standards.iso.org/ittf/PubliclyAvailableStandards/MPEG-DASH_schema_files/DASH-MPD.xsd"


@contextmanager
def running(command: Sequence[object], log: Path, **options) -> Iterator[subprocess.Popen]:
    with log.open("ab") as output:
        options = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output} | options
        with subprocess.Popen([str(word) for word in command], start_new_session=True, **options) as process:
            try:
                yield process
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)


@asynccontextmanager
async def origin(source: object, relay: str, port: int, log: Path, *options: str) -> AsyncIterator[subprocess.Popen]:
    with running(
        [AIRFARE, "origin", source, "--relay", relay, "--port", port, "--host=0.0.0.0", *options], log
    ) as process:
        await _listening(port)
        yield process


@asynccontextmanager
async def nginx(root: Path, folder: Path) -> AsyncIterator[int]:
    port = free_port()
    (folder / "nginx.conf").write_text(NGINX.format(folder=folder, port=port, root=root, schema=SCHEMA))
    with running(["nginx", "-c", folder / "nginx.conf"], folder / "nginx.log"):
        await _listening(port)
        yield port


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


async def _listening(port: int) -> None:
    async with asyncio.timeout(60):
        while True:
            with suppress(OSError):
                return socket.create_connection(("127.0.0.1", port)).close()
            await asyncio.sleep(0.1)
