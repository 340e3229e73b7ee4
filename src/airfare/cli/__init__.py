"""The `airfare` command. Each command imports what it needs when it runs, so a relay never loads the lab."""

import typer

from airfare.cli import doctor, emulate, gate, judge, packets, relay, scenarios, simulate, stream, video
from airfare.lab.files import BadFile

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
app.command()(relay.relay)
app.command()(gate.gate)
app.add_typer(stream.app, name="stream")
app.command()(stream.why)
app.add_typer(video.app)
app.add_typer(emulate.app)
app.add_typer(scenarios.app)
app.add_typer(simulate.app)
app.add_typer(judge.app)
app.command()(packets.packets)
app.add_typer(doctor.app)


@app.callback()
def airfare() -> None:
    """Fair video rates on a community wireless mesh."""


def main() -> None:
    try:
        app()
    except BadFile as error:
        typer.echo(f"airfare: {error}", err=True)
        raise SystemExit(2) from None
    except ModuleNotFoundError as error:
        mend = "pip install '.[lab,video]'"
        typer.echo(
            f"airfare: this command needs {error.name}, which a relay does without. In a clone: {mend}", err=True
        )
        raise SystemExit(2) from None
