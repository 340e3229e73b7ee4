"""The `airfare` command. It has the relay's subcommands, and those of any optional package that is installed."""

from importlib import import_module
from importlib.util import find_spec
from typing import Annotated, Any

import typer
from typer.core import TyperGroup

from airfare import __version__
from airfare.cli import bookings, doctor, gate, history, links, radios, relay, setup, stream
from airfare.errors import UserError

OPTIONAL_PACKAGES = ("airfare_video", "airfare_map", "airfare_lab")
"""Each of these packages has its commands in `cli.app`. A relay needs none of them."""

PANELS = {
    "Set up a mesh": ("plan", "keygen", "setup", "check", "radios"),
    "Look after it": ("links", "why", "worst", "doctor", "map", "booking", "stream"),
    "Run its services": ("relay", "gate", "origin", "ladder"),
    "For developers": ("lab",),
}


class _OperatorFirst(TyperGroup):
    """It lists only the commands in `PANELS`. The lab's are listed under `lab`, and also run without that word."""

    def list_commands(self, ctx: Any) -> list[str]:
        panels = {name: panel for panel, names in PANELS.items() for name in names if name in self.commands}
        for name, panel in panels.items():
            self.commands[name].rich_help_panel = panel  # type: ignore[attr-defined]
        return list(panels)


app = typer.Typer(cls=_OperatorFirst, no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
app.command()(relay.relay)
app.command()(gate.gate)
app.add_typer(stream.app, name="stream")
app.add_typer(bookings.app, name="booking")
app.command()(stream.why)
app.command()(history.worst)
app.command()(links.links)
app.command()(radios.radios)
app.add_typer(setup.app)
app.add_typer(doctor.app)
for package in filter(find_spec, OPTIONAL_PACKAGES):
    app.add_typer(import_module(f"{package}.cli").app)
if not find_spec("airfare_lab"):

    @app.command(context_settings={"allow_extra_args": True, "ignore_unknown_options": True}, add_help_option=False)
    def plan() -> None:
        """Say whether airfare would help on your mesh. Run it to learn how to install it."""
        raise UserError(
            "plan needs SciPy, which a relay's package leaves out. On any computer, in a clone of the project, run:\n"
            "  python3 -m venv .venv && .venv/bin/pip install '.[lab]' && .venv/bin/airfare plan --help"
        )


def _print_version(asked: bool) -> None:
    if asked:
        typer.echo(f"airfare {__version__}")
        raise typer.Exit


@app.callback()
def airfare(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    """Fair video rates on a community wireless mesh."""


def main() -> None:
    try:
        app()
    except UserError as error:
        typer.echo(f"airfare: {error}", err=True)
        raise SystemExit(2) from None
    except ModuleNotFoundError as error:
        mend = "pip install '.[lab,video]'"
        typer.echo(
            f"airfare: this command needs {error.name}, which a relay does without. In a clone: {mend}", err=True
        )
        raise SystemExit(2) from None
