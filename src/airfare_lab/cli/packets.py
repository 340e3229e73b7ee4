"""`airfare packets`."""

import signal
import tempfile
from pathlib import Path
from typing import Annotated

import typer

EVENINGS = ["valley", "crowded", "storm", "ford"]
ROWS = "none", "fixed", "fixed-viewers", "autorate", "autorate-viewers", "airfare"


def packets(
    evenings: Annotated[list[str] | None, typer.Argument(help="Files, or names such as valley and storm.")] = None,
    only: Annotated[list[str] | None, typer.Option(help=f"Play just these rows: {', '.join(ROWS)}.")] = None,
    seed: Annotated[int, typer.Option(min=1, help="Of the radios, in the first run.")] = 1,
    runs: Annotated[int, typer.Option(min=1, help="Of each row. The table has their means.")] = 1,
    tcp: Annotated[str | None, typer.Option(help="The servers' congestion control, such as reno.")] = None,
    keep: Annotated[Path | None, typer.Option(help="A folder for the logs. Its runs are not played again.")] = None,
    plot: Annotated[Path | None, typer.Option(help="Draw the viewers' VMAF, as PNG or SVG.")] = None,
) -> None:
    """Play evenings of real players, downloads and a call on 802.11, under airfare and its rivals. It needs root."""
    from airfare_lab.packets.compare import Run, failures, play, table
    from airfare_lab.packets.plot import draw
    from airfare_lab.packets.script import Sharing, load
    from airfare_lab.wifi.ns3 import CannotPlay

    if unknown := set(only or ()) - set(ROWS):
        raise typer.BadParameter(f"there is no row {unknown.pop()}", param_hint="--only")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sharings, results, failed = [Sharing(row) for row in only or ROWS], {}, False
    try:
        scripts = {Path(evening).stem: load(evening) for evening in evenings or EVENINGS}
        with tempfile.TemporaryDirectory(prefix="airfare-packets-") as scratch:
            for name, script in scripts.items():
                folder = (keep or Path(scratch)).resolve() / "-".join(filter(None, (name, tcp)))
                planned = [Run(row, n, folder / f"{row}-{n}") for n in range(seed, seed + runs) for row in sharings]
                for run in play(script, planned, tcp):
                    lag_ms = 1000 * run.outcome().lag.worst_s
                    typer.echo(f"Played {name}, {run.folder.name}. ns-3 was at most {lag_ms:.0f} ms behind.", err=True)
                results[name] = {row: [run.outcome() for run in planned if run.sharing is row] for row in sharings}
                typer.echo(f"\n{name}\n\n{table(results[name])}")
                for failure in failures(script, results[name]):
                    typer.echo(f"FAILED: {failure}")
                    failed = True
    except (CannotPlay, FileExistsError) as error:
        typer.echo(f"airfare: {error}", err=True)
        raise typer.Exit(2) from None
    if plot:
        draw(results, plot)
    raise typer.Exit(failed)
