"""`airfare packets`."""

import signal
import tempfile
from pathlib import Path
from typing import Annotated, Literal

import typer

EQUAL_KBPS = 12_000  # the best of those that journal/a-mesh-that-carries-packets.md tried


def packets(
    only: Annotated[Literal["none", "equal", "airfare"] | None, typer.Option(help="Play just one row.")] = None,
    seed: Annotated[int, typer.Option(min=1, help="Of the radios.")] = 1,
    equal_kbps: Annotated[int, typer.Option(min=100, help="The total that equal shaping shares out.")] = EQUAL_KBPS,
    keep: Annotated[Path | None, typer.Option(help="A new folder, to keep the logs in.")] = None,
) -> None:
    """Play a busy evening of real players, downloads and a call on 802.11, with and without airfare. It needs root."""
    from airfare_lab.packets.compare import compare, failures, table
    from airfare_lab.packets.evening import Sharing
    from airfare_lab.wifi.ns3 import CannotPlay

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    outcomes, sharings = {}, [Sharing[only.upper()]] if only else list(Sharing)
    try:
        with tempfile.TemporaryDirectory(prefix="airfare-packets-") as scratch:
            for sharing, outcome in compare(sharings, (keep or Path(scratch)).resolve(), seed, equal_kbps):
                outcomes[sharing] = outcome
                typer.echo(f"Played {sharing}; ns-3 was at most {1000 * outcome.lag.worst_s:.0f} ms behind.", err=True)
    except (CannotPlay, FileExistsError) as error:
        typer.echo(f"airfare: {error}", err=True)
        raise typer.Exit(2) from None
    typer.echo(table(outcomes))
    failed = list(failures(outcomes))
    for failure in failed:
        typer.echo(f"FAILED: {failure}")
    raise typer.Exit(bool(failed))
