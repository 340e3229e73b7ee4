"""The commands that make video and serve it."""

import shlex
from collections.abc import Iterator
from contextlib import contextmanager
from ipaddress import IPv4Network, IPv6Network, ip_network
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal
from urllib.parse import quote

import typer

from airfare.cli.stream import HOME, Token

if TYPE_CHECKING:
    from airfare.video.library import Library

app = typer.Typer()


@app.command()
def ladder(
    video: Annotated[Path, typer.Argument(exists=True, dir_okay=False, help="Anything that ffmpeg can read.")],
    out: Annotated[Path | None, typer.Option(help="A new or empty folder.", show_default="named as VIDEO")] = None,
    segment_s: Annotated[float, typer.Option(min=0.5, max=6, help="The length of a segment.")] = 2.0,
    preset: Annotated[Literal["veryfast", "fast", "medium", "slow"], typer.Option(help="x264's effort.")] = "medium",
) -> None:
    """Encode a video from 0.5 to 8 Mbps as DASH, measure each rendition with VMAF, and write its ladder."""
    from airfare.video import ffmpeg
    from airfare.video.encode import Encoder
    from airfare.video.progress import progress_bar
    from airfare.video.title import LADDER

    folder = out or Path(video.stem)
    with _one_line_errors(), progress_bar() as on_progress:
        layers = Encoder(ffmpeg.probe(video), segment_s, preset).make_title(folder, on_progress)
    typer.echo("   kbps   VMAF")
    for kbps, quality in layers:
        typer.echo(f"{kbps:7g} {quality:6.1f}  {'#' * round(quality / 2.5)}")
    typer.echo(
        f"Wrote the renditions, and {folder / LADDER}. To serve them:\n  airfare origin {shlex.quote(str(folder))}"
    )


@app.command()
def origin(
    folder: Annotated[Path, typer.Argument(exists=True, file_okay=False, help="One title, or a tree of them.")],
    relay: Annotated[str, typer.Option(envvar="AIRFARE_RELAY", help="The API of the relay beside the origin.")] = HOME,
    token: Token = None,
    host: Annotated[str, typer.Option(help="The address to serve at.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65535, help="0 takes a free one.")] = 7480,
    subnet: Annotated[list[str] | None, typer.Option(metavar="CIDR=RELAY", help="Where viewers are.")] = None,
    any_relay: Annotated[bool, typer.Option("--any-relay", help="Let viewers say where: /to/RELAY/...")] = False,
    priority: Annotated[int, typer.Option(min=-(2**31), max=2**31 - 1, help="Higher is kept longer.")] = 0,
    weight: Annotated[float, typer.Option(min=1e-6, max=1e6, help="Scales the streams' utility.")] = 1.0,
    idle_s: Annotated[float, typer.Option(min=10, help="A viewer that fetches nothing for so long has left.")] = 15,
) -> None:
    """Serve DASH, on demand or live, at the rates that the mesh grants to each viewer."""
    import logging

    import uvloop

    from airfare.daemon.logs import is_our_fault
    from airfare.daemon.main import raise_file_limit
    from airfare.video.library import Library
    from airfare.video.origin import Audience, Origin
    from airfare.video.serving import serve
    from airfare.video.viewer import Terms

    def announce(url: str) -> None:
        typer.echo(f"Serving at {url}")
        _list_titles(library, f"{url}/to/RELAY" if any_relay else url)

    async def run() -> None:
        from airfare.client import Client

        async with Client(relay, token) as client:
            await serve(Origin(library, client, audience, Terms(priority, weight, idle_s)).app(), host, port, announce)

    library, audience = Library(folder), Audience(dict(map(_read_subnet, subnet or ())), any_relay)
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", datefmt="%X")
    logging.getLogger("aiohttp.server").addFilter(is_our_fault)
    raise_file_limit()
    with _one_line_errors():
        uvloop.run(run())


@contextmanager
def _one_line_errors() -> Iterator[None]:
    from airfare.video.errors import VideoError

    try:
        yield
    except (VideoError, OSError) as error:
        typer.echo(f"airfare: {error}", err=True)
        raise typer.Exit(2) from None


def _read_subnet(text: str) -> tuple[IPv4Network | IPv6Network, str]:
    cidr, _, relay = text.partition("=")
    try:
        if not relay:
            raise ValueError("expected something like 10.4.7.0/24=mill")
        return ip_network(cidr), relay
    except ValueError as error:
        raise typer.BadParameter(str(error), param_hint="--subnet") from None


def _list_titles(library: "Library", url: str) -> None:
    from airfare.video.errors import VideoError
    from airfare.video.title import read_title

    manifests = library.manifests()
    if not manifests:
        typer.echo("  There is no .mpd manifest yet. `airfare ladder` makes one.")
    for manifest in manifests:
        typer.echo(f"  {url}/{quote(str(manifest.relative_to(library.folder)))}")
        try:
            if not read_title(manifest).manifest.has_audio:
                typer.echo("    It has no audio, so dash.js will ignore the suggested bitrate. It is still paced.")
        except VideoError as error:
            typer.echo(f"    It cannot be served: {error}")
