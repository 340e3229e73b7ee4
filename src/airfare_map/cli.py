"""`airfare map`."""

from pathlib import Path
from typing import Annotated

import typer

from airfare.errors import UserError
from airfare.model.text import read_text

app = typer.Typer()

PORT = 7470
BUDGET_KBPS = 200


@app.command("map")
def map_(
    relays: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[ADDRESS]...", help="One or two relays, as HOST or HOST:PORT.", show_default="this one"
        ),
    ] = None,
    token_file: Annotated[Path | None, typer.Option(help="A file with the relays' read-only token.")] = None,
    token: Annotated[str | None, typer.Option(envvar="AIRFARE_TOKEN", help="Or the token itself.")] = None,
    positions: Annotated[Path | None, typer.Option(help="A NetJSON or meshviewer file with relays' locations.")] = None,
    # Gains: a restarted map still shows relays that are down; that gain was not measured. Off because it needs a place
    # to write. Turn it on for a map that runs as a service. It has no journal entry of its own;
    # journal/a-map-of-a-real-mesh.md describes the map.
    state_file: Annotated[Path | None, typer.Option(help="Remember the relays here, across restarts.")] = None,
    budget_kbps: Annotated[int, typer.Option(min=8, help="The most traffic that the map may cause.")] = BUDGET_KBPS,
    title: Annotated[str, typer.Option(help="The mesh's name, for the page.")] = "",
    host: Annotated[str, typer.Option(help="Where the page listens. It has no login.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65_535, help="0 takes a free one.")] = PORT,
) -> None:
    """Serve a live map of a running mesh. It finds the other relays from those that you name, and only reads."""
    import asyncio
    import signal
    import socket
    from contextlib import suppress

    import uvloop

    from airfare.daemon.logs import logging_at
    from airfare.daemon.open_files import raise_file_limit
    from airfare_map.positions import Positions
    from airfare_map.server import MapServer, Settings

    async def serve() -> None:
        work = asyncio.create_task(MapServer(settings).run(listener))
        for number in signal.SIGINT, signal.SIGTERM:
            asyncio.get_running_loop().add_signal_handler(number, work.cancel)
        with suppress(asyncio.CancelledError):
            await work

    urls = [relay_url(address) for address in relays or ["127.0.0.1"]]
    token = _read_token(token_file) if token_file else token
    settings = Settings(urls, token, budget_kbps, title, Positions(positions), state_file)
    try:
        listener = socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET)
    except OSError as error:
        raise UserError(f"cannot listen on {host} port {port}: {error.strerror}") from error
    typer.echo(f"The map is at http://{f'[{host}]' if ':' in host else host}:{listener.getsockname()[1]}")
    raise_file_limit()
    with logging_at("info"):
        uvloop.run(serve())


def relay_url(address: str) -> str:
    """Takes a URL, or a host with or without a port. An IPv6 address needs brackets only if a port follows it."""
    from yarl import URL

    from airfare.daemon.config import API_PORT

    if "://" in address:
        return address.rstrip("/")
    try:
        url = URL(f"http://[{address}]" if address.count(":") > 1 and "[" not in address else f"http://{address}")
        return str(url.with_port(url.explicit_port or API_PORT))
    except ValueError as error:
        raise UserError(f"{address} is not an address like 10.0.0.1 or mill.mesh:7400") from error


def _read_token(path: Path) -> str:
    try:
        token = read_text(path).strip()
    except OSError as error:
        raise UserError(f"cannot read {path}: {error.strerror}") from error
    if not (token.isascii() and token.isprintable()):
        raise UserError(f"{path} must hold one line of ASCII characters")
    return token
