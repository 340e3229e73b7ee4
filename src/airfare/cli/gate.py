"""`airfare gate`."""

from pathlib import Path
from typing import Annotated

import typer


def gate(config: Annotated[Path, typer.Option(help="The relay's TOML file, which has a `gate` table.")]) -> None:
    """Share the mesh among households, at the relay where their traffic enters the mesh. SIGTERM stops it."""
    from airfare.daemon.config import ConfigError
    from airfare.daemon.gate import run_gate

    try:
        run_gate(config)
    except ConfigError as error:
        typer.echo(f"airfare: {config}: {error}", err=True)
        raise typer.Exit(2) from None
