"""`airfare relay`."""

from pathlib import Path
from typing import Annotated

import typer


def relay(
    config: Annotated[Path, typer.Option(help="The relay's TOML file.")],
    trust_disk: Annotated[
        bool,
        typer.Option(
            "--trust-disk",
            help="For this start only, vouch that the disk is current, and do not wait for witnesses to say so."
            " Use it to found a mesh, or when the witnesses are gone for good. Never put it in a service file.",
        ),
    ] = False,
) -> None:
    """Run one relay. SIGTERM stops it, and SIGHUP rereads its keys."""
    from airfare.daemon.config import ConfigError, load_config
    from airfare.daemon.main import run_relay
    from airfare.daemon.store import StoreError
    from airfare.radio.base import RadioError

    try:
        run_relay(load_config(config), trust_disk=trust_disk)
    except (ConfigError, RadioError, StoreError) as error:
        typer.echo(f"airfare: {config}: {error}", err=True)
        raise typer.Exit(2) from None
