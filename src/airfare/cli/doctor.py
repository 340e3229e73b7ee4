"""`airfare doctor`."""

from pathlib import Path
from typing import Annotated

import typer

app = typer.Typer()

COLOURS = {"ok": "green", "warn": "yellow", "fail": "red"}


@app.command()
def doctor(
    config: Annotated[Path, typer.Option(help="The relay's configuration.")] = Path("/etc/airfare/relay.toml"),
) -> None:
    """Check this machine's configuration, interfaces, routes, key, clock and disk, and say how to mend each."""
    from airfare.daemon.doctor import examine
    from airfare.radio.linux.findings import Level

    failed = False
    for finding in examine(config):
        failed |= finding.level is Level.FAIL
        level = typer.style(f"{finding.level:4}", fg=COLOURS[finding.level], bold=True)
        typer.echo(f"{level}  {finding.subject:8} {finding.fact}")
        if finding.mend:
            typer.echo(f"{'':14} -> {finding.mend}")
    raise typer.Exit(int(failed))
