"""The command that tells an operator whether airfare would help."""

from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from airfare.calls import Token, call
from airfare_lab.cli.options import Gateways, Links, MapFile, RadioMbps, UplinkMbps, cores

VIEWERS_PER_ROOF = 0.4
MOST_VIEWERS = 20_000
CHANNELS = 4


def plan(
    map_file: MapFile,
    out: Annotated[Path, typer.Option(help="The page to write.")] = Path("plan.html"),
    viewers: Annotated[
        int | None,
        typer.Option(min=1, max=MOST_VIEWERS, help="How many watch at once.", show_default="4 for every 10 roofs"),
    ] = None,
    downloads: Annotated[
        int | None, typer.Option(min=0, max=MOST_VIEWERS, help="How many download at once.", show_default="none")
    ] = None,
    calls: Annotated[
        int | None, typer.Option(min=0, max=MOST_VIEWERS, help="How many video calls there are.", show_default="none")
    ] = None,
    history: Annotated[
        list[str] | None,
        typer.Option(metavar="URL", help="A gateway's API. Take those numbers from its busiest hour of the week."),
    ] = None,
    token: Token = None,
    gateways: Gateways = None,
    uplink_mbps: UplinkMbps = None,
    links: Links = None,
    radio_mbps: RadioMbps = None,
    channels: Annotated[int, typer.Option(min=1, max=8, help="Channels for the radios that state none.")] = CHANNELS,
    seed: Annotated[int, typer.Option(min=0, help="Another seed draws other viewers and other interference.")] = 1,
) -> None:
    """Say whether airfare would help on your mesh, and what to do first. Writes a page with a map."""
    from rich.console import Console

    from airfare_lab import files
    from airfare_lab.generate import Stated, read_map
    from airfare_lab.plan.answer import GUESSED_UPLINKS, GUESSED_VIEWERS, answer
    from airfare_lab.plan.evening import Crowd, draw_evening
    from airfare_lab.plan.forecast import forecast
    from airfare_lab.plan.loads import crowd_of
    from airfare_lab.plan.page import page

    if out.suffix.lower() not in (".html", ".htm"):  # This also keeps the page from replacing the map.
        raise typer.BadParameter("it must end in .html", param_hint="--out")
    files.check_writable(out)
    mesh = read_map(map_file, Stated(gateways or (), links, radio_mbps))
    guesses = []
    crowd = Crowd(min(round(VIEWERS_PER_ROOF * (len(mesh.roofs) + len(mesh.cut_off))), MOST_VIEWERS))
    if history:
        crowd, note = crowd_of(mesh, [call(url, token, lambda client: client.busiest_hour()) for url in history])
        guesses.append(note)
    elif viewers is None:
        guesses.append(f"{GUESSED_VIEWERS}: {crowd.viewers:,}.")
    if not history and downloads is None and calls is None:
        guesses.append("Guessed that nobody downloads or calls.")
    stated = {"viewers": viewers, "downloads": downloads, "calls": calls}
    crowd = replace(crowd, **{name: count for name, count in stated.items() if count is not None})  # type: ignore[arg-type]
    if uplink_mbps is None:
        guesses.append(f"{GUESSED_UPLINKS}.")
    with Console(stderr=True).status("Forecasting"):
        found = forecast(draw_evening(mesh, crowd, channels, uplink_mbps, seed), cores(None))
    sections = answer(replace(mesh, notes=(*guesses, *mesh.notes)), found)
    files.write_bytes(out, page(map_file.name, mesh, found, sections).encode())
    typer.echo("\n".join([*map(str, sections), f"The page with the map is {out}"]))
