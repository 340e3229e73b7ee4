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


@app.command()
def check(
    config: Annotated[Path, typer.Option(help="The relay's configuration.")] = Path("/etc/airfare/relay.toml"),
    households: Annotated[Path | None, typer.Option(help="Check this file in place of the configured one.")] = None,
) -> None:
    """Check the settings, keys and households before a reload, and print their fingerprints."""
    from airfare.daemon.config import ConfigError, load_config, read_keys, read_tokens
    from airfare.daemon.settings import describe, read_listing
    from airfare.errors import UserError

    try:
        settings = load_config(config)
    except ConfigError as error:
        raise UserError(f"{config}: {error}") from None
    try:
        read_tokens(settings.api)
        keys, listing = read_keys(settings.key_file), read_listing(settings, households)
    except ConfigError as error:
        raise UserError(str(error)) from None
    found, links = describe(settings, keys, listing), len(listing.households.tree.links)
    stated = f" and {links:,} stated links" if links else ""
    typer.echo(f"{settings.name} is in order, with {found.households:,} listed households{stated}.")
    for note in listing.notes:
        typer.echo(note)
    typer.echo(f"Fingerprints: key {', '.join(found.keys)}; common settings {found.common}; own settings {found.own}.")
