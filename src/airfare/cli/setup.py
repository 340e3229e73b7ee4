"""`airfare keygen` and `airfare setup`."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated

import typer

from airfare.daemon import setup as steps
from airfare.daemon.config import (
    DATA_DIR,
    SERVICE_CONFIG,
    ApiSettings,
    ConfigError,
    load_config,
    read_keys,
    read_tokens,
)
from airfare.daemon.devices import shared_disk
from airfare.errors import UserError

SERVICE_KEY = SERVICE_CONFIG.with_name("mesh.key")
INTERFACE_HELP = f"An interface that leads to other relays: {steps.INTERFACE_EXAMPLE}. Repeatable."
PREFIX_HELP = "On a gateway, a block of public addresses that belongs to the mesh. Repeatable."
SECOND_DISK_HELP = "On a gateway with no other relay in reach, a folder on another disk for a second copy."
ONE_DISK_HELP = "Let such a gateway do without a second copy. It then loses its streams with its disk."
NEW_HELP = "Whether no relay has ever run under this name, or this one is back after losing its disk."
NEW_QUESTION = "Is this a new relay? Answer no if it has run under this name before, and has lost its disk"

app = typer.Typer()


@app.command()
def keygen(file: Annotated[Path, typer.Argument(help="Where to write it.")] = SERVICE_KEY) -> None:
    """Make the secret key that all relays of a mesh share. Do this once for the whole mesh."""
    if file.exists():
        raise UserError(f"{file} exists, and a new key would cut this relay off from its mesh")
    with _plain_errors():
        steps.write_key(file)
    typer.echo(f"Wrote a new mesh key to {file}.")
    typer.echo("Keep it secret. Copy it to each of the other relays, and give it to `airfare setup --key FILE` there.")


@app.command()
def setup(
    name: Annotated[str | None, typer.Option(help="The relay's name, which must be unique in the mesh.")] = None,
    interface: Annotated[list[str] | None, typer.Option(metavar="NAME[:KEY=VALUE,...]", help=INTERFACE_HELP)] = None,
    # Gains: a new relay serves at once, where a start could otherwise wait for ten minutes. Neither answer is assumed,
    # because a lost disk that passed for a new one would lose confirmed changes. Turn it on only if no relay has ever
    # run under this name. See journal/a-package.md.
    new: Annotated[bool | None, typer.Option("--new/--lost-disk", help=NEW_HELP, show_default=False)] = None,
    key: Annotated[Path | None, typer.Option(help="A copy of the mesh key, to install on this relay.")] = None,
    # Gains: in a fade no base packet was lost, against 33 of 371, and a greedy sender that was granted 1,000 kbps got
    # 1,027, not 4,013. Off so that a first install touches no packet. Turn it on once the capacities that the relay
    # reports look right. See journal/enforcing-grants-with-tc.md.
    enforce: Annotated[bool, typer.Option("--enforce", help="Shape traffic, instead of only observing it.")] = False,
    location: Annotated[str | None, typer.Option(metavar="LAT,LON", help="Where the map draws it.")] = None,
    mesh_prefix: Annotated[list[str] | None, typer.Option(metavar="PREFIX", help=PREFIX_HELP)] = None,
    read_token: Annotated[Path | None, typer.Option(help="A file with a token that lets the map read it.")] = None,
    config: Annotated[Path, typer.Option(help="The configuration file to write.")] = SERVICE_CONFIG,
    data_dir: Annotated[Path | None, typer.Option(help="Where it saves streams.", show_default=str(DATA_DIR))] = None,
    second_data_dir: Annotated[Path | None, typer.Option(help=SECOND_DISK_HELP)] = None,
    # Gains: a gateway with no neighbour and no second disk takes streams. Off because it loses them with its disk. Turn
    # it on if its senders can start their streams again. See journal/a-second-disk.md.
    one_disk: Annotated[bool, typer.Option("--one-disk", help=ONE_DISK_HELP)] = False,
) -> None:
    """Make this machine a relay, and start it. It asks for whatever the options leave out."""
    with _plain_errors():
        if config.exists():
            if name or interface or enforce or location or mesh_prefix or read_token or second_data_dir or one_disk:
                raise UserError(f"{config} exists: edit it, or remove it to set this relay up again")
            text, settings = None, load_config(config)
            if data_dir and data_dir.resolve() != settings.data_dir.resolve():
                raise UserError(f"{config} exists, and its data_dir is {settings.data_dir}: edit that there")
        else:
            name = name or typer.prompt("This relay's name, which must be unique in the mesh")
            interface = interface or typer.prompt(f"Its mesh interfaces, such as {steps.INTERFACE_EXAMPLE}").split()
            text, settings = steps.draft_config(
                config,
                name,
                interface,
                data_dir or DATA_DIR,
                enforce=enforce,
                location=location,
                readable=read_token is not None,
                mesh_prefixes=mesh_prefix or (),
                second_data_dir=second_data_dir,
                one_disk=one_disk,
            )
        keys = _keys_to_install(key, settings.key_file)
        token = read_tokens(ApiSettings(read_token_file=read_token)).read
        if new is None:
            new = typer.confirm(NEW_QUESTION, default=None)
        if settings.second_data_dir and (trouble := shared_disk(*settings.data_dirs)):
            raise UserError(trouble)
        for folder in settings.data_dirs if new else ():
            steps.check_unused(folder)

        if keys:
            steps.write_key(settings.key_file, keys)
        if token and (token_file := settings.api.read_token_file):
            token_file.unlink(missing_ok=True)
            steps.write_secret(token_file, f"{token}\n")
        steps.prepare_disk(settings.data_dir, new)
        if settings.second_data_dir:
            steps.make_data_dir(settings.second_data_dir)
        if text:
            steps.write_config(config, text)
            typer.echo(f"Wrote {config}.")
        if new and (settings.one_disk or settings.second_data_dir):
            typer.echo(f"{settings.name} is new, so it accepts streams as soon as a router in reach answers.")
        elif new:
            typer.echo(f"{settings.name} is new, so it accepts streams as soon as another relay answers.")
            typer.echo(f"If no other relay is in reach, set second_data_dir or one_disk in {config}.")
        elif settings.second_data_dir:
            typer.echo(f"{settings.name} recovers its saved streams from {settings.second_data_dir} or its neighbours.")
        else:
            typer.echo(f"{settings.name} accepts streams once it has recovered its saved ones from its neighbours.")
            typer.echo("If it has never had a neighbour that runs a relay, start it once with --trust-disk.")
        if config == SERVICE_CONFIG and steps.start_service():
            typer.echo("It is running, and will start at every boot. Check it with: airfare doctor")
        else:
            typer.echo(f"Start it with: airfare relay --config {config}")


def _keys_to_install(given: Path | None, installed: Path) -> list[bytes]:
    """Returns the keys to write, which are none if the relay already has the mesh key."""
    if not installed.exists():
        if given is None:
            raise UserError(
                f"there is no mesh key in {installed}. On the first relay of a mesh, run `airfare keygen`."
                " On any other, copy that relay's key here, and add --key FILE"
            )
        return read_keys(given)
    present = read_keys(installed)
    if given and read_keys(given) != present:
        raise UserError(f"{installed} holds another key than {given}: remove it if that is the wrong one")
    return []


@contextmanager
def _plain_errors() -> Iterator[None]:
    try:
        yield
    except ConfigError as error:
        raise UserError(str(error)) from None
    except OSError as error:
        advice = "; run this as root" if isinstance(error, PermissionError) else ""
        raise UserError(f"cannot write {error.filename}: {error.strerror}{advice}") from None
